// Small helpers over EventLoop for the components of the storage role.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "io/event_loop.h"

namespace epochgraph::storage {

// A restartable timer with a fixed task. Destroying it cancels it, also from inside the task.
class OwnedTimer {
 public:
  OwnedTimer(EventLoop& loop, Task task)
      : loop_(loop), task_(std::make_shared<Task>(std::move(task))) {}
  ~OwnedTimer() { cancel_timer(); }
  OwnedTimer(const OwnedTimer&) = delete;
  OwnedTimer& operator=(const OwnedTimer&) = delete;

  bool is_running() const { return timer_ != TimerId(); }
  void start_if_idle(Duration delay) {
    if (is_running()) return;
    timer_ = loop_.start_timer(delay, [this] {
      timer_ = TimerId();
      const std::shared_ptr<Task> task = task_;
      (*task)();
    });
  }
  void restart_timer(Duration delay) {
    cancel_timer();
    start_if_idle(delay);
  }
  void cancel_timer() {
    if (is_running()) loop_.cancel_timer(std::exchange(timer_, TimerId()));
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<Task> task_;
  TimerId timer_;
};

// Turns the tasks that it wraps into no-ops when it is destroyed.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;

  template <typename Function>
  auto wrap_task(Function function) const {
    return [token = std::weak_ptr(token_),
            function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

// Runs `work` on a worker, then passes its return value to `completion` on the loop.
template <typename Work, typename Completion>
void run_for_result(EventLoop& loop, WorkerQueue queue, Work work, Completion completion) {
  auto result = std::make_shared<std::optional<decltype(work())>>();
  loop.run_on_worker(
      queue, [result, work = std::move(work)]() mutable { result->emplace(work()); },
      [result, completion = std::move(completion)]() mutable { completion(std::move(**result)); });
}

// Paces one or more streams of batches to a total rate.
class RateLimiter {
 public:
  // `bytes_per_second` 0 means no limit.
  explicit RateLimiter(std::int64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  void set_rate(std::int64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  // Returns the delay after which a batch of `byte_count` bytes may proceed.
  Duration reserve_bytes(MonotonicTime now, std::size_t byte_count) {
    if (bytes_per_second_ == 0 || is_suspended_) return {};
    const MonotonicTime start_time = std::max(next_time_, now);
    next_time_ =
        start_time + Duration(1s) * static_cast<std::int64_t>(byte_count) / bytes_per_second_;
    return start_time - now;
  }

 private:
  std::int64_t bytes_per_second_;
  MonotonicTime next_time_;
  bool is_suspended_ = false;
};

}  // namespace epochgraph::storage
