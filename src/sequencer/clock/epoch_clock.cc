#include "sequencer/clock/epoch_clock.h"

#include <algorithm>

#include "base/bytes.h"
#include "model/record.h"
#include "sequencer/clock/clock_filter.h"

namespace epochgraph {
namespace {

// The members adopt a small step after kStepDelayMs, so a gap that outlasts this is a large one.
constexpr Duration kMaxStepDuration = (kStepDelayMs + 2 * kClockToleranceMs) * 1ms;
// A burst of epochs may take epoch time this far ahead of the clocks.
constexpr std::int64_t kMaxLeadMs = 20;

Error make_early_expiry_error(std::int64_t lead_ms, const EdgeTypeDefinition& type) {
  return make_error(ErrorCode::kUnavailable,
                    "epoch time is {} s ahead of most sequencers' clocks, so new {} edges would "
                    "expire early; correct the clocks or, if they are right, restore a backup "
                    "into a new cluster",
                    lead_ms / 1000, type.name);
}

}  // namespace

TimestampMs EpochClock::advance_timestamp(const GroupTime& group, TimestampMs min_timestamp,
                                          MonotonicTime now) {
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
  advance_time_ = now;
  min_seal_time_ = timestamp_ - time > kMaxLeadMs ? now + 2ms : now;

  lead_ms_ = timestamp_ - group.majority_wall_time;
  if (lead_ms_ >= -kMaxHealthySkewMs && lead_ms_ <= kMinLargeStepMs) {
    gap_start_time_.reset();
  } else if (!gap_start_time_) {
    gap_start_time_ = now;
  }
  has_unexplained_gap_ =
      gap_start_time_ && (!group.majority_time || now - *gap_start_time_ > kMaxStepDuration);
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
