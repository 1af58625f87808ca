// Decides when a subscription whose epochs arrive late should try another member.
// An epoch's delay is its arrival time minus its timestamp. The clocks differ by an unknown offset,
// so the lag is the excess over the shortest delay. A wrong estimate costs only trials.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace epochgraph::storage {

class DeliveryLagMonitor {
 public:
  // `wall_time` gives the first estimate of the offset, for a member that lags from the start.
  DeliveryLagMonitor(MonotonicTime now, TimestampMs wall_time)
      : min_delay_ms_(compute_delay_ms(now, wall_time) + kInitialDelayMs),
        check_time_(now),
        lag_time_(now) {}

  // `timestamp` is that of a delivery's last epoch. Returns true if a trial is due.
  bool record_delivery(TimestampMs timestamp, MonotonicTime now) {
    const std::int64_t delay_ms = compute_delay_ms(now, timestamp);
    min_delay_ms_ = std::min(min_delay_ms_, delay_ms);
    if (delay_ms - min_delay_ms_ < kMaxLagMs) {
      // After a new estimate of the offset, a short lag does not show that a trial has helped.
      if (interval_ < kMaxInterval || now - lag_time_ >= kMaxInterval) interval_ = kMinInterval;
      check_time_ = now;
      checked_delay_ms_ = delay_ms;
      return false;
    }
    lag_time_ = now;
    if (now - check_time_ < interval_) return false;
    const Duration elapsed = now - std::exchange(check_time_, now);
    const std::int64_t decrease_ms = std::exchange(checked_delay_ms_, delay_ms) - delay_ms;
    if (decrease_ms > elapsed / kCatchUpDivisor / 1ms) return false;
    // No member is faster, so the cause is this server's link or a clock.
    if (interval_ == kMaxInterval) min_delay_ms_ = delay_ms;
    interval_ = std::min(2 * interval_, kMaxInterval);
    return true;
  }

 private:
  // Below the default target_lag_ms, at which the throttle keeps a replica that closing needs.
  static constexpr std::int64_t kMaxLagMs = 300;
  // A commit and a delivery between distant sites.
  static constexpr std::int64_t kInitialDelayMs = 200;
  // A trial may repeat a whole window of epochs, so those that do not help become rare.
  static constexpr Duration kMinInterval = 500ms;
  static constexpr Duration kMaxInterval = 64s;
  // A subscription is catching up if its delay falls by this fraction of the elapsed time.
  static constexpr int kCatchUpDivisor = 10;

  static std::int64_t compute_delay_ms(MonotonicTime now, TimestampMs timestamp) {
    return now.time_since_epoch() / 1ms - std::clamp(timestamp, kMinTimestampMs, kMaxTimestampMs);
  }

  std::int64_t min_delay_ms_;
  MonotonicTime check_time_;
  std::int64_t checked_delay_ms_ = min_delay_ms_;  // At check_time_.
  MonotonicTime lag_time_;                         // Of the last delivery that lagged.
  Duration interval_ = kMinInterval;
};

}  // namespace epochgraph::storage
