#include "sequencer/clock/clock_filter.h"

#include <algorithm>
#include <cstdlib>

namespace epochgraph {
namespace {

// Covers the reboot of a host.
constexpr std::int64_t kMaxStepMs = 600'000;
// A wrong step takes at most this fraction of an edge's lifetime.
constexpr std::int64_t kTtlDivisor = 100;
constexpr std::int64_t kStepReportMs = 600'000;

}  // namespace

std::int64_t compute_max_step_ms(const Schema& schema) {
  std::int64_t max_step_ms = kMaxStepMs;
  for (const auto& type : schema.edge_types) {
    if (type.ttl) max_step_ms = std::min(max_step_ms, type.ttl->duration_ms / kTtlDivisor);
  }
  return std::max(max_step_ms, kMinLargeStepMs);
}

std::int64_t ClockFilter::compute_step_age_ms(const ClockReading& reading) const {
  if (!pending_step_ || std::abs(reading.wall_time - reading.uptime_ms - pending_step_->offset_ms) >
                            kClockToleranceMs)
    return 0;
  return reading.uptime_ms - pending_step_->start_uptime_ms;
}

void ClockFilter::record_reading(const ClockReading& reading, TimestampMs epoch_time,
                                 std::int64_t max_step_ms,
                                 std::optional<TimestampMs> measured_time) {
  const auto& [uptime_ms, wall_time] = reading;
  if (uptime_ms - recent_step_uptime_ms_ > kStepReportMs) recent_step_ms_ = 0;
  const std::int64_t offset_ms = wall_time - uptime_ms;
  const std::int64_t step_ms = offset_ms - offset_ms_;
  if (step_ms == 0) return pending_step_.reset();
  if (!pending_step_ || std::abs(offset_ms - pending_step_->offset_ms) > kClockToleranceMs) {
    // One reading is no evidence: the process may have been paused between its two clock reads.
    pending_step_ = {offset_ms, uptime_ms};
    return;
  }
  if (std::abs(step_ms) > kClockToleranceMs && std::abs(step_ms) >= std::abs(recent_step_ms_)) {
    recent_step_ms_ = step_ms;
    recent_step_uptime_ms_ = uptime_ms;
  }
  const std::int64_t effective_step_ms =
      step_ms < 0 ? step_ms : std::clamp<std::int64_t>(wall_time - epoch_time, 0, step_ms);
  max_earlier_offset_ms_ = std::max(max_earlier_offset_ms_, offset_ms_);
  std::int64_t downtime_offset_ms = downtime_offset_ms_;
  // A measured time that the log has passed is that of a clock which has stood still.
  if (measured_time && *measured_time >= epoch_time - kMaxHealthySkewMs)
    downtime_offset_ms = std::min(downtime_offset_ms, *measured_time - uptime_ms);
  const bool is_plausible =
      offset_ms - std::max(max_earlier_offset_ms_, downtime_offset_ms) <= kMaxHealthySkewMs;
  if (effective_step_ms > (is_plausible ? max_step_ms : kMaxHealthySkewMs)) {
    // The other members' time is no guess, so this one need not stay behind it.
    if (epoch_time - uptime_ms - offset_ms_ > kClockToleranceMs)
      offset_ms_ = epoch_time - uptime_ms;
    return;
  }
  const std::int64_t delay_ms = std::min(std::abs(effective_step_ms), kStepDelayMs);
  if (uptime_ms - pending_step_->start_uptime_ms < delay_ms) return;
  offset_ms_ = offset_ms;
  pending_step_.reset();
}

}  // namespace epochgraph
