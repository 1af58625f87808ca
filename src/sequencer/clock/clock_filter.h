// One sequencer's time: its monotonic clock plus an offset, which follows the wall clock only after
// a step has persisted (journal/design/clock-steps.md). Epoch time cannot decrease and expires
// edges, so a wrong step forward could never be undone. It therefore needs the operator, unless it
// may be the downtime of a reboot.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"
#include "model/schema.h"

namespace epochgraph {

// Smaller differences between clocks are not reported.
inline constexpr std::int64_t kClockToleranceMs = 1000;
// Leaves room for a delayed update of a peer's clock.
inline constexpr std::int64_t kMaxHealthySkewMs = 2 * kClockToleranceMs;
// A step is adopted once it has persisted for its own length, or for this long.
inline constexpr std::int64_t kStepDelayMs = 30'000;
// No smaller step forward counts as large, whatever the schema.
inline constexpr std::int64_t kMinLargeStepMs = 60'000;

// The largest step forward that is adopted after a reboot without a confirmation.
std::int64_t compute_max_step_ms(const Schema& schema);

struct ClockReading {
  std::int64_t uptime_ms = 0;
  TimestampMs wall_time = 0;
};

class ClockFilter {
 public:
  // The filter's time is the uptime plus `offset_ms`. The wall clock was `downtime_ms` ahead of
  // that when the host had booted.
  explicit ClockFilter(std::int64_t offset_ms = 0, std::int64_t downtime_ms = 0)
      : offset_ms_(offset_ms),
        max_earlier_offset_ms_(offset_ms),
        downtime_offset_ms_(offset_ms + downtime_ms) {}

  // `epoch_time` is that of a committed epoch. The part of a step up to it can do no harm.
  // `measured_time`, another member's, limits the downtime; see MemberClock::get_measured_time.
  void record_reading(const ClockReading& reading, TimestampMs epoch_time, std::int64_t max_step_ms,
                      std::optional<TimestampMs> measured_time = std::nullopt);

  std::int64_t get_offset_ms() const { return offset_ms_; }
  // Whether the downtime still makes a step forward plausible.
  bool has_pending_downtime() const {
    return downtime_offset_ms_ - std::max(max_earlier_offset_ms_, offset_ms_) > kMaxHealthySkewMs;
  }
  // For how long the wall clock has shown the step that is not adopted; 0 without one.
  std::int64_t compute_step_age_ms(const ClockReading& reading) const;
  // See ClockStatus::recent_step_ms.
  std::int64_t get_recent_step_ms() const { return recent_step_ms_; }

 private:
  struct PendingStep {
    std::int64_t offset_ms = 0;
    std::int64_t start_uptime_ms = 0;
  };

  std::int64_t offset_ms_;
  // A step up to the first takes back a step backward, and one up to the second only adds the
  // downtime. Beyond both, the monotonic clock contradicts the wall clock.
  std::int64_t max_earlier_offset_ms_;
  std::int64_t downtime_offset_ms_;
  std::optional<PendingStep> pending_step_;
  std::int64_t recent_step_ms_ = 0;
  std::int64_t recent_step_uptime_ms_ = 0;
};

}  // namespace epochgraph
