#include "sequencer/clock/clock_filter.h"

#include <algorithm>
#include <cstdlib>

namespace epochgraph {
namespace {

constexpr std::int64_t kStepDelayMs = 30'000;
// A larger step forward expires more edges, so it waits longer: 26 minutes for a year.
constexpr std::int64_t kLargeStepDelayDivisor = 20'000;
constexpr std::int64_t kStepReportMs = 600'000;

}  // namespace

std::int64_t compute_step_delay_ms(std::int64_t step_ms) {
  return std::min(std::abs(step_ms), std::max(kStepDelayMs, step_ms / kLargeStepDelayDivisor));
}

void ClockFilter::record_reading(const ClockReading& reading, TimestampMs epoch_time) {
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
  if (uptime_ms - pending_step_->start_uptime_ms < compute_step_delay_ms(effective_step_ms)) return;
  offset_ms_ = offset_ms;
  pending_step_.reset();
}

}  // namespace epochgraph
