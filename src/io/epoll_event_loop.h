// The production EventLoop, which also watches file descriptors.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "io/busy_poll_policy.h"
#include "io/event_loop.h"
#include "io/file_descriptor.h"
#include "io/iteration_monitor.h"
#include "io/timer_queue.h"

namespace epochgraph {

class WorkerPool;

// The owner of a watched descriptor. It calls remove_watcher before it is destroyed.
class DescriptorWatcher {
 public:
  virtual ~DescriptorWatcher() = default;
  // `events` are level-triggered EPOLL* flags.
  virtual void handle_events(std::uint32_t events) = 0;
  // Called once after request_flush.
  virtual void flush_output() {}
};

// Threads: the loop's, except post_task, request_stop and those that say otherwise.
class EpollEventLoop final : public EventLoop {
 public:
  // Worker threads start on first use; WorkerQueue::kCompute grows to `compute_thread_count`.
  explicit EpollEventLoop(std::size_t compute_thread_count = 4);
  ~EpollEventLoop() override;

  MonotonicTime get_time() const override;
  MonotonicTime get_iteration_time() const override { return iteration_time_; }
  BootTime get_boot_time() const override;
  TimestampMs get_wall_time() const override;
  std::uint64_t generate_random() override { return random_generator_(); }
  TimerId start_timer(Duration delay, Task task) override;
  void cancel_timer(TimerId timer) override { timers_.cancel_timer(timer); }
  void defer_task(Task task) override { deferred_tasks_.push_back(std::move(task)); }
  void post_background_task(Task task) override { background_tasks_.push_back(std::move(task)); }
  void run_on_worker(WorkerQueue queue, Task work, Task completion) override;
  void stop_with_failure(std::string_view reason) override;

  // Runs until request_stop or stop_with_failure. May be called again after request_stop.
  Status run_until_stopped();
  // Like run_until_stopped, but returns nullopt if another thread has taken over the loop.
  std::optional<Status> run_until_taken_over();
  // For any other thread, during run_until_taken_over. Succeeds if the loop has work, but its
  // thread still waits after `delay`, for which the caller spins. The caller is then the loop's
  // thread, and calls run_until_taken_over.
  bool try_take_over(Duration delay);
  // Runs iterations until `condition` holds. Returns false after `timeout`, or if stopped.
  bool run_until(absl::AnyInvocable<bool()> condition, Duration timeout);
  // Joins the workers and destroys all pending tasks; the loop never runs again. Call it before
  // destroying the objects that tasks refer to.
  void discard_pending_tasks();
  // Also safe in a signal handler.
  void request_stop();
  void post_task(Task task) override;

  // Under load, the loop then polls briefly before it sleeps.
  void enable_busy_polling() { busy_poll_policy_.emplace(); }
  void disable_busy_polling() { busy_poll_policy_.reset(); }
  // While both are set, the loop polls for milliseconds before it sleeps. For any thread.
  void set_long_polling_allowed(bool is_allowed) { is_long_polling_allowed_ = is_allowed; }
  void set_long_polling_enabled(bool is_enabled) { is_long_polling_enabled_ = is_enabled; }
  bool is_long_polling() const { return is_long_polling_allowed_ && is_long_polling_enabled_; }
  // The time spent polling, without that in which the kernel ran other threads instead, and the
  // part of it that a hypervisor withheld. For any thread.
  Duration get_busy_poll_time() const { return Duration(busy_poll_ns_); }
  Duration get_stolen_poll_time() const { return Duration(stolen_poll_ns_); }
  // The CPU time of the loop's threads while they ran it, without polling.
  Duration get_work_cpu_time() const;
  std::uint64_t get_latch_sleep_count() const { return latch_sleep_count_; }

  // Starts watching `descriptor`, or changes its `events`.
  void watch_descriptor(int descriptor, std::uint32_t events, DescriptorWatcher& watcher);
  void remove_watcher(int descriptor);
  // Calls the watcher's flush_output in this iteration's flush phase.
  void request_flush(int descriptor) { flush_requests_.push_back(descriptor); }

  // True after stop_with_failure: a watcher then stops dispatching its buffered input.
  bool has_failed() const { return failure_reason_.has_value(); }
  // The total time spent waiting for events.
  Duration get_idle_time() const { return idle_time_; }
  std::uint64_t get_iteration_count() const { return iteration_count_; }
  // The loop's streams count their system calls that send data.
  void record_send() { ++send_count_; }
  std::uint64_t get_send_count() const { return send_count_; }
  const IterationMonitor& get_iteration_monitor() const { return iteration_monitor_; }

 private:
  static constexpr std::size_t kMaxEventsPerPoll = 1024;

  using EventArray = std::array<epoll_event, kMaxEventsPerPoll>;

  // These two return false if another thread has taken over the loop.
  bool run_iteration(MonotonicTime latest_wake_time);
  // Sets events_, event_count_ and iteration_time_.
  bool wait_for_events(MonotonicTime latest_wake_time);
  // Returns true if the calling thread has ended the wait, and so owns the loop.
  bool try_end_wait(std::uint64_t wait_phase);
  // These three use only atomic and constant members, because their caller does not own the loop.
  int poll_events(EventArray& events, Duration timeout);
  int spin_for_events(EventArray& events, MonotonicTime end_time, std::uint64_t wait_phase);
  bool has_ready_work() const;
  void attach_cpu_clock();
  void record_iteration(MonotonicTime start_time, MonotonicTime end_time);
  void take_posted_tasks(std::vector<Task>& tasks);
  void run_posted_tasks();
  void run_due_timers();
  void run_deferred_tasks();
  void flush_watchers();
  void run_background_tasks();
  void wake_loop();
  DescriptorWatcher* find_watcher(int descriptor) const;

  FileDescriptor epoll_descriptor_;
  FileDescriptor wake_descriptor_;
  EventArray events_{};
  int event_count_ = 0;
  std::vector<DescriptorWatcher*> watchers_;  // Indexed by descriptor.
  std::vector<int> flush_requests_;
  TimerQueue timers_;
  std::vector<Task> deferred_tasks_;
  std::vector<Task> running_tasks_;
  std::deque<Task> background_tasks_;
  std::array<std::unique_ptr<WorkerPool>, 6> worker_pools_;  // Indexed by WorkerQueue.

  std::mutex posted_mutex_;
  std::vector<Task> posted_tasks_;  // Guarded by posted_mutex_.
  std::atomic<bool> has_posted_tasks_ = false;
  std::atomic<bool> is_waiting_ = false;
  std::atomic<bool> is_stop_requested_ = false;
  // Even during a wait for events, when no thread owns the loop. The thread that increments an even
  // value owns all non-atomic members and all objects of the loop, until it increments it again.
  std::atomic<std::uint64_t> phase_ = 1;
  std::atomic<MonotonicTime> wake_time_;  // Of the current wait.
  std::atomic<bool> is_long_polling_allowed_ = false;
  std::atomic<bool> is_long_polling_enabled_ = false;
  std::atomic<std::int64_t> busy_poll_ns_ = 0;
  std::atomic<std::int64_t> stolen_poll_ns_ = 0;
  std::atomic<bool> has_precise_poll_ = true;

  std::optional<std::string> failure_reason_;
  std::optional<BusyPollPolicy> busy_poll_policy_;
  std::optional<MonotonicTime> sleep_time_;  // The start of the current wait, if it may block.
  std::optional<clockid_t> cpu_clock_;       // Of the loop's thread.
  Duration cpu_clock_offset_{};
  std::uint64_t latch_sleep_count_ = 0;
  // Set while overdue timers wait for input that accumulated during a stall of the process.
  std::optional<MonotonicTime> catch_up_deadline_;
  MonotonicTime iteration_time_;
  Duration idle_time_{};
  std::uint64_t iteration_count_ = 0;
  std::uint64_t send_count_ = 0;
  IterationMonitor iteration_monitor_;
  MonotonicTime next_stall_log_time_;
  std::mt19937_64 random_generator_;
};

}  // namespace epochgraph
