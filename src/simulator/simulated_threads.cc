#include "simulator/simulated_threads.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <vector>

#include "base/check.h"
#include "base/work_budget.h"
#include "simulator/fiber.h"

namespace epochgraph {
namespace {

// Not a std::exception, so that no handler of errors catches it.
struct ThreadKilled {};

}  // namespace

class SimulatedThreads::FiberThread final : public Thread {
 public:
  FiberThread(SimulatedThreads& runtime, Task work)
      : runtime_(runtime), fiber_([this, work = std::move(work)]() mutable {
          try {
            if (!is_killed_) work();
          } catch (const ThreadKilled&) {
            return;
          }
        }) {
    schedule_wakeup(0ns);
  }

  ~FiberThread() override {
    joining_thread_ = runtime_.running_thread_;
    while (!fiber_.is_finished() && joining_thread_ != nullptr && !joining_thread_->is_killed_)
      joining_thread_->fiber_.suspend_execution();
    joining_thread_ = nullptr;
    is_killed_ = true;
    if (!fiber_.is_finished()) run_until_suspended();
    runtime_.loop_.cancel_timer(timer_);
  }

  void schedule_wakeup(Duration delay) {
    runtime_.loop_.cancel_timer(timer_);
    timer_ = runtime_.loop_.start_timer(delay, [this] { run_until_suspended(); });
  }

  void wait_for_wakeup(std::optional<Duration> timeout) {
    if (!is_killed_) {
      if (timeout) schedule_wakeup(*timeout);
      fiber_.suspend_execution();
    }
    if (is_killed_) throw ThreadKilled();
  }

 private:
  void run_until_suspended() {
    const WorkBudget loop_work = thread_charged_work;
    ThreadRuntime* caller_runtime = std::exchange(current_thread_runtime, &runtime_);
    FiberThread* caller = std::exchange(runtime_.running_thread_, this);
    fiber_.resume_execution();
    runtime_.running_thread_ = caller;
    current_thread_runtime = caller_runtime;
    thread_charged_work = loop_work;
    if (fiber_.is_finished() && joining_thread_ != nullptr) joining_thread_->schedule_wakeup(0ns);
  }

  SimulatedThreads& runtime_;
  Fiber fiber_;
  TimerId timer_;
  FiberThread* joining_thread_ = nullptr;
  bool is_killed_ = false;
};

class SimulatedThreads::FiberConditionVariable final : public ConditionVariable {
 public:
  explicit FiberConditionVariable(SimulatedThreads& runtime) : runtime_(runtime) {}

  void notify_all() override {
    for (FiberThread* thread : waiting_threads_) thread->schedule_wakeup(0ns);
  }

  bool wait_until(std::unique_lock<std::mutex>& lock, absl::FunctionRef<bool()> condition,
                  std::optional<Duration> timeout) override {
    const MonotonicTime deadline = runtime_.get_time() + timeout.value_or(0ns);
    FiberThread* thread = waiting_threads_.emplace_back(runtime_.running_thread_);
    const absl::Cleanup remove_thread = [&] { std::erase(waiting_threads_, thread); };
    while (!condition()) {
      if (timeout) timeout = deadline - runtime_.get_time();
      if (timeout && *timeout <= 0ns) return false;
      lock.unlock();
      runtime_.wait_for_wakeup(timeout);
      lock.lock();
    }
    return true;
  }

 private:
  SimulatedThreads& runtime_;
  std::vector<FiberThread*> waiting_threads_;
};

std::unique_ptr<Thread> SimulatedThreads::start_thread(Task work) {
  return std::make_unique<FiberThread>(*this, std::move(work));
}

std::unique_ptr<ConditionVariable> SimulatedThreads::create_condition_variable() {
  return std::make_unique<FiberConditionVariable>(*this);
}

void SimulatedThreads::print_diagnostic(std::string_view line) { spdlog::info("{}", line); }

void SimulatedThreads::wait_for_wakeup(std::optional<Duration> timeout) {
  GRAPH_CHECK(running_thread_ != nullptr,
              "a task of the event loop has called a blocking function");
  running_thread_->wait_for_wakeup(timeout);
}

}  // namespace epochgraph
