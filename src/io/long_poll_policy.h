// Decides whether the loaded workers of a process poll for milliseconds instead of sleeping. A busy
// hypervisor delays a virtual CPU that wakes up, and hardly one that keeps running. Polling takes
// a CPU for each worker, so it needs late wake-ups, withheld time and spare CPUs. It performs no
// I/O. See journal/design/late-wake-ups.md.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace epochgraph {

// The measurements of one interval.
struct SchedulingSample {
  std::size_t loaded_loop_count = 0;
  std::size_t wake_up_count = 0;
  std::size_t late_wake_up_count = 0;  // Later than kLateWakeUpDelay.
  Duration poll_time{};                // Of all loops.
  Duration stolen_poll_time{};         // The part that a hypervisor withheld.
  double spare_cpu_count = 0;          // See SpareCpuMeter.
  bool has_stall = false;              // A wake-up was later than kStallDelay.
  double withheld_share = 0;           // See SpareCpuMeter.
};

class LongPollPolicy {
 public:
  static constexpr Duration kInterval = 250ms;
  static constexpr Duration kLateWakeUpDelay = 500us;
  static constexpr Duration kStallDelay = 10ms;
  static constexpr Duration kQuietCheckInterval = 5ms;

  explicit LongPollPolicy(std::size_t cpu_count);

  bool should_poll() const { return is_polling_; }
  // Of the standby threads. Their wake-ups delay other threads, so they are frequent only while the
  // host is slow and has spare CPUs.
  Duration get_check_interval() const { return check_interval_; }
  // Called every kInterval while a loop is loaded. `random_fraction` is uniform in [0, 1).
  void record_sample(const SchedulingSample& sample, double random_fraction);

 private:
  static constexpr Duration kMinRetryDelay = 500ms;

  const double min_spare_cpu_count_;
  std::size_t loaded_loop_count_ = 0;
  bool is_polling_ = false;
  Duration check_interval_ = kQuietCheckInterval;
  Duration slow_time_left_{};  // For which the host still counts as slow.
  // Moving averages.
  double late_share_ = 0;
  double withheld_share_ = 0;
  double stolen_share_ = 0;
  Duration poll_duration_{};  // Since the polling began.
  Duration time_to_retry_{};
  Duration retry_delay_ = kMinRetryDelay;
};

}  // namespace epochgraph
