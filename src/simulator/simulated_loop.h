// The EventLoop of one simulated process. Destroying it destroys its pending tasks.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/work_budget.h"
#include "io/event_loop.h"
#include "simulator/random.h"
#include "simulator/scheduler.h"

namespace epochgraph {

// Properties of a simulated machine, which a test may change at any time.
struct MachineConditions {
  // Duration of one task of WorkerQueue::kLog or kBulk.
  Duration min_disk_latency = 100us;
  Duration max_disk_latency = 1ms;
  // How long the current iteration appears to have lasted, in every task.
  Duration iteration_duration{};
  Duration wall_clock_offset{};
  // The monotonic clock's reading at the start of the simulation.
  Duration monotonic_clock_offset = 1000s;
};

class SimulatedLoop final : public EventLoop {
 public:
  // The wall time of a correct clock at the start of a simulation: 2027-01-01T00:00:00Z.
  static constexpr TimestampMs kStartWallTime = 1'798'761'600'000;

  // The arguments outlive the loop.
  SimulatedLoop(Scheduler& scheduler, Random& random, const MachineConditions& conditions)
      : scheduler_(scheduler), random_(random), conditions_(conditions) {}

  MonotonicTime get_time() const override;
  MonotonicTime get_iteration_time() const override {
    return get_time() - conditions_.iteration_duration;
  }
  BootTime get_boot_time() const override { return {"simulated", get_time().time_since_epoch()}; }
  TimestampMs get_wall_time() const override;
  std::uint64_t generate_random() override { return random_.draw_bits(); }
  TimerId start_timer(Duration delay, Task task) override;
  void cancel_timer(TimerId timer) override { tasks_.erase(timer); }
  void defer_task(Task task) override { start_timer(0ns, std::move(task)); }
  void post_task(Task task) override;
  void post_background_task(Task task) override;
  void run_on_worker(WorkerQueue queue, Task work, Task completion) override;
  void stop_with_failure(std::string_view reason) override;

  // From now on `worker` pauses, resumes and stops with this loop, as a thread of its process.
  void add_worker_loop(SimulatedLoop& worker);

  // Runs `task` now, or after resume_tasks if the loop is paused.
  void run_io_handler(Task task);
  void pause_tasks();
  void resume_tasks();
  bool is_paused() const { return is_paused_; }
  // Stops the loop and destroys its pending tasks.
  void discard_tasks();

  // The most work that one task has charged, without that of its worker threads.
  WorkBudget get_max_task_work() const { return max_task_work_; }
  bool is_stopped() const { return main_loop_->stop_reason_.has_value(); }
  const std::optional<std::string>& get_stop_reason() const { return main_loop_->stop_reason_; }

 private:
  struct WorkerTask {
    Task work;
    Task completion;
  };

  void run_timer(TimerId timer);
  void start_next_background_task();
  void start_next_disk_task(WorkerQueue queue);

  Scheduler& scheduler_;
  Random& random_;
  const MachineConditions& conditions_;
  // Scheduled callbacks hold a weak reference, since they may outlive the loop.
  std::shared_ptr<SimulatedLoop*> self_ = std::make_shared<SimulatedLoop*>(this);
  SimulatedLoop* main_loop_ = this;
  std::vector<SimulatedLoop*> worker_loops_;
  TimerId last_timer_;
  std::map<TimerId, Task> tasks_;
  std::deque<Task> background_tasks_;
  std::array<std::deque<WorkerTask>, 2> disk_tasks_;  // Indexed by WorkerQueue.
  Duration last_post_time_{};                         // When the newest task of post_task runs.
  WorkBudget max_task_work_ = 0;
  bool is_paused_ = false;
  std::deque<TimerId> overdue_timers_;
  std::optional<std::string> stop_reason_;
};

}  // namespace epochgraph
