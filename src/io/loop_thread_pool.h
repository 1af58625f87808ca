// Runs event loops on a few more threads than there are loops. While a loop is loaded, the standby
// threads check it every 1 to 25 ms. If it has work but its thread
// does not return from waiting, a standby takes over the whole loop, with its connections and
// timers, and the stalled thread becomes a standby. So a loop runs on one thread at a time, but its
// tasks must keep nothing in thread-local variables for later tasks. The standbys also measure how
// late threads wake up, for LongPollPolicy. See journal/design/loop-takeover.md. Threads: any.
// Ownership: the loops outlive the pool.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <vector>

#include "io/epoll_event_loop.h"
#include "io/long_poll_policy.h"
#include "io/pool_thread.h"
#include "io/spare_cpu_meter.h"
#include "io/thread_scheduling.h"

namespace epochgraph {

class LoopThreadPool {
 public:
  // The second one covers a stall of the first, and a stall that begins during another.
  static constexpr std::size_t kStandbyCount = 2;

  struct Callbacks {
    // Runs on a thread whenever it begins to run a loop.
    std::function<void(std::size_t loop_index)> attach_thread;
    // Runs after a loop's stop_with_failure, on its last thread.
    std::function<void(const Error& error)> handle_failure;
  };

  // Starts the threads, or throws std::system_error. No loop is loaded at first.
  LoopThreadPool(const std::vector<EpollEventLoop*>& loops, const std::string& thread_name,
                 Callbacks callbacks);
  // Stops the loops, and waits for the threads.
  ~LoopThreadPool() { stop_threads(); }

  // While no loop is loaded, the standbys sleep and no loop polls for long.
  void set_loaded(const EpollEventLoop& loop, bool is_loaded);

  std::uint64_t get_takeover_count() const { return takeover_count_; }
  std::uint64_t get_wake_up_count() const { return wake_up_count_; }
  std::uint64_t get_late_wake_up_count() const { return late_wake_up_count_; }

 private:
  struct LoopState {
    EpollEventLoop& loop;
    std::atomic<bool> is_loaded = false;  // Written under mutex_.
  };

  void stop_threads();
  // Without `loop_index`, the thread starts as a standby.
  void run_thread(std::optional<std::size_t> loop_index);
  // Returns the index of the loop that the calling thread has taken over, unless the pool stops.
  std::optional<std::size_t> wait_for_takeover();
  std::size_t count_loaded_loops() const;
  void update_policy(MonotonicTime now);

  const Callbacks callbacks_;
  std::deque<LoopState> loops_;
  std::atomic<std::uint64_t> takeover_count_ = 0;
  std::atomic<std::uint64_t> wake_up_count_ = 0;
  std::atomic<std::uint64_t> late_wake_up_count_ = 0;
  std::atomic<bool> has_stall_ = false;  // Since the last sample.
  std::atomic<Duration> check_interval_ = LongPollPolicy::kQuietCheckInterval;
  // A CPU quota stops the standbys too, and their work counts against it. So while it throttles the
  // process, they only take samples.
  std::atomic<bool> is_throttled_ = false;

  std::mutex mutex_;
  std::condition_variable load_changed_;
  std::atomic<bool> is_stopping_ = false;  // Written under mutex_.

  std::mutex policy_mutex_;  // Guards the members below. Its holder may stall, so none waits.
  LongPollPolicy policy_{count_available_cpus()};
  SpareCpuMeter cpu_meter_;
  SchedulingSample totals_;  // At the last sample.
  MonotonicTime sample_time_;
  std::minstd_rand random_generator_{std::random_device()()};

  std::deque<PoolThread> threads_;
};

}  // namespace epochgraph
