// The ThreadRuntime of one simulated process. Each thread is a fiber that runs inside tasks of the
// process's loop, so it is deterministic, and pauses and stops with the process.
//
// Simulated time cannot pass outside such a thread. A join from there kills the thread instead: its
// current wait throws, and so does each later one.
#pragma once

#include "io/thread_runtime.h"

namespace epochgraph {

// Ownership: `loop` outlives it, and it outlives its threads and condition variables.
class SimulatedThreads final : public ThreadRuntime {
 public:
  explicit SimulatedThreads(EventLoop& loop) : loop_(loop) {}

  std::unique_ptr<Thread> start_thread(Task work) override;
  std::unique_ptr<ConditionVariable> create_condition_variable() override;
  void sleep_for(Duration duration) override { wait_for_wakeup(duration); }
  MonotonicTime get_time() const override { return loop_.get_time(); }
  Duration get_wall_time() const override { return loop_.get_wall_time() * 1ms; }
  std::uint64_t generate_random() override { return loop_.generate_random(); }
  void print_diagnostic(std::string_view line) override;

 private:
  class FiberThread;
  class FiberConditionVariable;

  void wait_for_wakeup(std::optional<Duration> timeout);

  EventLoop& loop_;
  FiberThread* running_thread_ = nullptr;
};

}  // namespace epochgraph
