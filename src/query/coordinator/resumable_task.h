// The result of a coroutine that pauses with `co_await std::suspend_always()`. It starts paused,
// and an exception propagates to the caller of resume_task, which must then discard the task.
#pragma once

#include <coroutine>
#include "base/check.h"

namespace epochgraph {

class ResumableTask {
 public:
  struct promise_type {
    ResumableTask get_return_object() { return ResumableTask(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    void return_void() { has_returned = true; }
    void unhandled_exception() { throw; }

    bool has_returned = false;
  };

  ResumableTask(const ResumableTask&) = delete;
  ResumableTask& operator=(const ResumableTask&) = delete;
  ~ResumableTask() { handle_.destroy(); }

  // Runs to the next pause. Returns true once the coroutine has ended.
  bool resume_task() {
    if (!handle_.done()) handle_.resume();
    GRAPH_CHECK(!handle_.done() || handle_.promise().has_returned,
                "a task was resumed after an exception had ended it");
    return handle_.done();
  }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit ResumableTask(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Runs `task` to its end inside another ResumableTask, which pauses whenever `task` does.
#define AWAIT_TASK(task)                                                \
  do {                                                                  \
    ResumableTask awaited_task = (task);                                \
    while (!awaited_task.resume_task()) co_await std::suspend_always(); \
  } while (false)

}  // namespace epochgraph
