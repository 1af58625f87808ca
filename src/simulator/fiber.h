// A function with a stack of its own, which runs on the caller's thread until it suspends itself.
#pragma once

#include <ucontext.h>

#include "io/event_loop.h"

namespace epochgraph {

class Fiber {
 public:
  // `work` does not throw, and does not suspend inside a catch block.
  explicit Fiber(Task work);
  // Requires is_finished.
  ~Fiber();
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;

  // Returns when `work` suspends or ends. The caller may be another fiber.
  void resume_execution();
  // Called by `work`.
  void suspend_execution();
  bool is_finished() const { return is_finished_; }

 private:
  static void run_work() noexcept;

  Task work_;
  void* stack_;
  ucontext_t context_{};
  ucontext_t caller_context_{};
  bool is_finished_ = false;
  // For the sanitizers.
  [[maybe_unused]] const void* caller_stack_ = nullptr;
  [[maybe_unused]] std::size_t caller_stack_bytes_ = 0;
  [[maybe_unused]] void* sanitizer_fiber_ = nullptr;
  [[maybe_unused]] void* caller_sanitizer_fiber_ = nullptr;
};

}  // namespace epochgraph
