// Decides when batched messages are written. A write and the wake-up of its receiver cost far more
// than the messages in it, so a server that is busy, or on a slow network, has a budget of writes
// per second. Within the budget nothing waits; above it, the delay grows with the number of busy
// peers. See journal/design/flush-policy.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace epochgraph {

class WritePacer {
 public:
  // The full budget is one write per `write_spacing`. On a fast network it is phased in while the
  // loop's utilization is at least `utilization_percent`, and `max_delay` bounds the wait.
  WritePacer(Duration write_spacing, Duration max_delay, std::int64_t utilization_percent)
      : write_spacing_(write_spacing),
        max_delay_(max_delay),
        utilization_percent_(std::min<std::int64_t>(utilization_percent, 100)) {}

  // The earliest time for the next round of writes.
  MonotonicTime get_release_time() const { return release_time_; }

  void record_writes(MonotonicTime now, std::size_t write_count) {
    const bool is_network_slow = round_trip_time_ > max_delay_;
    const Duration spacing = is_network_slow ? write_spacing_ : write_spacing_ * level_ / kMaxLevel;
    const MonotonicTime start_time = std::max(release_time_, now - kBurstWriteCount * spacing);
    const MonotonicTime budget_time = start_time + static_cast<std::int64_t>(write_count) * spacing;
    // On a slow network a longer wait adds little to a round, and packets cost more.
    release_time_ = std::min(budget_time, now + std::clamp(round_trip_time_ / 2, max_delay_,
                                                           kMaxDelayFactor * max_delay_));
  }

  // `idle_time` is the loop's total so far.
  void record_idle_time(MonotonicTime now, Duration idle_time) {
    const Duration window = now - window_start_time_;
    if (window < kUtilizationWindow) return;
    const Duration busy_time = window - (idle_time - window_start_idle_time_);
    const bool is_busy = busy_time >= window / 100 * utilization_percent_;
    level_ = std::clamp<std::int64_t>(level_ + (is_busy ? 1 : -1), 0, kMaxLevel);
    window_start_time_ = now;
    window_start_idle_time_ = idle_time;
  }

  // One sample per connection; the pacer keeps a moving average.
  void record_round_trip(Duration sample) {
    round_trip_time_ =
        round_trip_time_ == Duration() ? sample : (7 * round_trip_time_ + sample) / 8;
  }

 private:
  // Unused budget accumulates up to this many writes, so that a lone query's rounds never wait.
  static constexpr std::int64_t kBurstWriteCount = 128;
  static constexpr std::int64_t kMaxDelayFactor = 4;
  static constexpr std::int64_t kMaxLevel = 16;
  static constexpr Duration kUtilizationWindow = 5ms;

  const Duration write_spacing_;
  const Duration max_delay_;
  const std::int64_t utilization_percent_;
  std::int64_t level_ = kMaxLevel;  // The share of `write_spacing_` that applies.
  MonotonicTime window_start_time_;
  Duration window_start_idle_time_{};
  Duration round_trip_time_{};
  MonotonicTime release_time_;
};

}  // namespace epochgraph
