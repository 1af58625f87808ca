#include "sequencer/clock/epoch_clock.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "model/record.h"
#include "sequencer/clock/clock_filter.h"

namespace epochgraph {
namespace {

// A burst of epochs may take epoch time this far ahead of the clocks.
constexpr std::int64_t kMaxLeadMs = 20;
// The most by which one gap raises the time offset: six hours without power, and the hosts' boot.
constexpr std::int64_t kMaxOffsetIncreaseMs = (6h + 30min) / 1ms;
// The read time may be this far ahead of the clocks, so that jitter rarely changes the time offset.
constexpr std::int64_t kMaxReadLeadMs = 50;

// A gap that outlasts this is one that the members do not adopt; see kStepDelayMs.
Duration compute_max_step_duration(std::int64_t gap_ms) {
  return (std::min(std::abs(gap_ms), kStepDelayMs) + 2 * kClockToleranceMs) * 1ms;
}

// `gap_ms` is the wall clocks minus the new timestamp. With `min_offset_ms`, the read time would
// be 1 ms after that of the previous epoch.
TimeState make_unconfirmed_state(const TimeState& previous, std::int64_t gap_ms,
                                 std::int64_t min_offset_ms) {
  if (gap_ms <= 0 || gap_ms > previous.last_offset_ms + kMaxOffsetIncreaseMs)
    return {.is_unconfirmed = true, .last_offset_ms = previous.last_offset_ms};
  std::int64_t offset_ms = previous.offset_ms;
  if (offset_ms < gap_ms || offset_ms > gap_ms + kMaxReadLeadMs) offset_ms = gap_ms;
  // Only a correction of the clocks makes the read time decrease.
  if (min_offset_ms - gap_ms <= kClockToleranceMs) offset_ms = std::max(offset_ms, min_offset_ms);
  return {.is_unconfirmed = true, .offset_ms = offset_ms, .last_offset_ms = offset_ms};
}

// For a new leader, if the gap gives no offset, so that the log does not have its size. The gap
// continues unless the running voters exclude it.
TimestampMs estimate_unlogged_wall_time(const GroupTime& group, const TimeState& previous,
                                        TimestampMs timestamp) {
  if (!group.is_majority_running()) return group.majority_wall_time;
  for (const TimestampMs time :
       {group.majority_wall_time, group.max_wall_time, group.min_wall_time}) {
    const std::int64_t gap_ms = time - timestamp;
    if (gap_ms < -kMinLargeStepMs || gap_ms > previous.last_offset_ms + kMaxOffsetIncreaseMs)
      return time;
  }
  return group.majority_wall_time;
}

Error make_early_expiry_error(std::int64_t lead_ms, const EdgeTypeDefinition& type) {
  return make_error(ErrorCode::kUnavailable,
                    "epoch time is {} s ahead of most sequencers' clocks, so new {} edges would "
                    "expire early; correct the clocks or, if they are right, restore a backup "
                    "into a new cluster",
                    lead_ms / 1000, type.name);
}

}  // namespace

// A voter that is down votes for epoch time, which must not end a gap. While the time is
// unconfirmed, the estimate therefore changes only as far as the running voters prove it wrong.
TimestampMs EpochClock::estimate_wall_time(const GroupTime& group, const TimeState& previous,
                                           MonotonicTime now) const {
  if (!previous.is_unconfirmed) return group.majority_wall_time;
  if (previous.offset_ms == 0 && !advance_time_)
    return estimate_unlogged_wall_time(group, previous, timestamp_);
  const std::int64_t gap_ms = previous.offset_ms > 0 ? previous.offset_ms : -lead_ms_;
  const std::int64_t elapsed_ms =
      now.time_since_epoch() / 1ms - advance_time_.value_or(now).time_since_epoch() / 1ms;
  return std::clamp(timestamp_ + gap_ms + elapsed_ms, group.min_wall_time, group.max_wall_time);
}

TimestampMs EpochClock::advance_timestamp(const GroupTime& group, TimestampMs min_timestamp,
                                          MonotonicTime now, const TimeState& previous) {
  const TimestampMs wall_time = estimate_wall_time(group, previous, now);
  const TimestampMs min_read_time = timestamp_ + previous.offset_ms + 1;
  TimestampMs time = timestamp_;
  if (group.majority_time) {
    time = *group.majority_time;
  } else if (group.latest_time) {
    time = std::min(*group.latest_time, group.majority_wall_time);
  } else if (timestamp_ == 0 || group.majority_wall_time - timestamp_ <= kMinLargeStepMs) {
    // No monotonic clock has measured the downtime.
    time = group.majority_wall_time;
  }
  // Epoch time that is ahead of the clocks runs at half speed, so that they catch up while edges
  // and old epochs still expire.
  const std::int64_t min_advance_ms = advance_time_ ? (now - *advance_time_) / 2ms : 0;
  timestamp_ =
      std::max({timestamp_ + std::max<std::int64_t>(min_advance_ms, 1), time, min_timestamp});
  // Epoch time that has caught up with the clocks continues from the last read time.
  if (min_read_time - timestamp_ <= 2 * kMaxReadLeadMs)
    timestamp_ = std::max(timestamp_, min_read_time);
  const bool is_first_epoch = !std::exchange(advance_time_, now);
  min_seal_time_ = timestamp_ - time > kMaxLeadMs ? now + 2ms : now;

  lead_ms_ = timestamp_ - wall_time;
  if (lead_ms_ >= -kMaxHealthySkewMs && lead_ms_ <= kMinLargeStepMs) {
    gap_start_time_.reset();
  } else if (!gap_start_time_) {
    // A change of the leader does not restart the delay of a step.
    gap_start_time_ = is_first_epoch ? now - group.step_age_ms * 1ms : now;
  }
  const bool is_unconfirmed =
      gap_start_time_ && (previous.is_unconfirmed || !group.majority_time ||
                          now - *gap_start_time_ > compute_max_step_duration(lead_ms_));
  state_ = is_unconfirmed ? make_unconfirmed_state(previous, -lead_ms_, min_read_time - timestamp_)
                          : TimeState();
  return timestamp_;
}

Status EpochClock::check_edge_lifetimes(const Schema& schema) const {
  for (const auto& type : schema.edge_types) {
    // At half speed, the lead lasts for twice its length.
    if (!type.ttl || type.ttl->duration_ms >= 2 * lead_ms_) continue;
    return make_early_expiry_error(lead_ms_, type);
  }
  return {};
}

Status EpochClock::check_load_time(const Schema& schema) const {
  if (lead_ms_ <= kMaxHealthySkewMs) return {};
  for (const auto& type : schema.edge_types) {
    if (type.ttl) return make_early_expiry_error(lead_ms_, type);
  }
  return {};
}

Status EpochClock::check_edge_times(std::string_view records, const Schema& schema) const {
  if (lead_ms_ <= kMaxHealthySkewMs) return {};
  Record record;
  for (ByteReader reader(records); reader.is_ok() && !reader.is_at_end();) {
    // The batch's validation refuses a malformed record.
    if (!decode_record(reader.read_string(), record) ||
        record.operation != Operation::kUpsertEdge ||
        record.edge_type.value >= schema.edge_types.size()) {
      continue;
    }
    const EdgeTypeDefinition& type = schema.edge_types[record.edge_type.value];
    if (!type.ttl) continue;
    const auto update =
        std::ranges::find(record.properties, type.ttl->property, &PropertyUpdate::property);
    if (update == record.properties.end() || update->value.type != ScalarType::kTimestamp) continue;
    const TimestampMs edge_time = update->value.bits;
    // An edge that is closer to epoch time shows that its producer agrees with that.
    const bool follows_clocks = edge_time < timestamp_ - lead_ms_ / 2;
    const bool is_live_by_clocks = edge_time > timestamp_ - lead_ms_ - type.ttl->duration_ms;
    // At half speed, epoch time advances by the lead until the clocks have caught up.
    const bool expires_during_lead = edge_time < timestamp_ + lead_ms_ - type.ttl->duration_ms;
    if (follows_clocks && is_live_by_clocks && expires_during_lead) {
      return make_early_expiry_error(lead_ms_, type);
    }
  }
  return {};
}

}  // namespace epochgraph
