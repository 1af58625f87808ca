#include "io/thread_runtime.h"

#include <fmt/core.h>

#include <condition_variable>
#include <random>
#include <thread>

#include "io/pool_thread.h"

namespace epochgraph {
namespace {

class SystemThread final : public Thread {
 public:
  explicit SystemThread(Task work) : thread_(std::move(work)) {}

 private:
  PoolThread thread_;
};

class SystemConditionVariable final : public ConditionVariable {
 public:
  void notify_all() override { variable_.notify_all(); }
  bool wait_until(std::unique_lock<std::mutex>& lock, absl::FunctionRef<bool()> condition,
                  std::optional<Duration> timeout) override {
    if (timeout) return variable_.wait_for(lock, *timeout, condition);
    variable_.wait(lock, condition);
    return true;
  }

 private:
  std::condition_variable variable_;
};

class SystemRuntime final : public ThreadRuntime {
 public:
  std::unique_ptr<Thread> start_thread(Task work) override {
    return std::make_unique<SystemThread>(std::move(work));
  }
  std::unique_ptr<ConditionVariable> create_condition_variable() override {
    return std::make_unique<SystemConditionVariable>();
  }
  void sleep_for(Duration duration) override { std::this_thread::sleep_for(duration); }
  MonotonicTime get_time() const override { return std::chrono::steady_clock::now(); }
  Duration get_wall_time() const override {
    return std::chrono::system_clock::now().time_since_epoch();
  }
  std::uint64_t generate_random() override {
    std::random_device device;
    return std::uniform_int_distribution<std::uint64_t>()(device);
  }
  void print_diagnostic(std::string_view line) override { fmt::print(stderr, "{}\n", line); }
};

}  // namespace

ThreadRuntime& get_thread_runtime() {
  static SystemRuntime system_runtime;
  return current_thread_runtime != nullptr ? *current_thread_runtime : system_runtime;
}

}  // namespace epochgraph
