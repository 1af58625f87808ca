// The leader's choice of epoch timestamps, and its judgement of whether they are right.
#pragma once

#include <optional>
#include <string_view>

#include "base/result.h"
#include "base/time.h"
#include "model/schema.h"
#include "sequencer/clock/time_state.h"

namespace epochgraph {

// What the voters' clocks show. A majority time is the latest that a majority has reached.
struct GroupTime {
  // Absent unless a majority has a verified clock; see MemberClock.
  std::optional<TimestampMs> majority_time;
  // The latest time of a verified clock.
  std::optional<TimestampMs> latest_time;
  TimestampMs majority_wall_time = 0;
  // The bounds of the majority's wall time, whatever the clocks of the voters that are down show.
  TimestampMs min_wall_time = kMinTimestampMs;
  TimestampMs max_wall_time = kMaxTimestampMs;
  // The age of the step that has brought this member's wall clock to the majority's, if any.
  std::int64_t step_age_ms = 0;
  // Whether some voter has sent this process no clock yet.
  bool has_unknown_clock = false;

  bool is_majority_running() const { return min_wall_time > kMinTimestampMs; }
};

class EpochClock {
 public:
  // `timestamp` is that of the log's last entry, or 0 in a new cluster.
  void set_timestamp(TimestampMs timestamp) { timestamp_ = timestamp; }
  TimestampMs get_timestamp() const { return timestamp_; }

  // Returns the next epoch's timestamp, which is at least `min_timestamp`. `previous` is the log's
  // state at the last timestamp.
  TimestampMs advance_timestamp(const GroupTime& group, TimestampMs min_timestamp,
                                MonotonicTime now, const TimeState& previous = {});
  // Each epoch adds at least 1 ms, so epochs are spaced while their time is ahead of the clocks.
  MonotonicTime get_min_seal_time() const { return min_seal_time_; }
  // That of the last timestamp that advance_timestamp returned.
  const TimeState& get_state() const { return state_; }
  // The wall clocks minus that timestamp.
  std::int64_t get_gap_ms() const { return -lead_ms_; }
  // For an unconfirmed time. Fails if it is so far ahead of the clocks that an edge of the present
  // would expire before they have caught up.
  Status check_edge_lifetimes(const Schema& schema) const;
  // Fails if epoch time is ahead of the clocks, and `records` has an edge that was timed by the
  // clocks and would expire early. Applies from the first epoch after the clocks were corrected.
  Status check_edge_times(std::string_view records, const Schema& schema) const;
  // For a step of a bulk load, whose edges the leader does not see. Fails if epoch time is ahead of
  // the clocks, and `schema` has a TTL.
  Status check_load_time(const Schema& schema) const;

 private:
  TimestampMs estimate_wall_time(const GroupTime& group, const TimeState& previous,
                                 MonotonicTime now) const;

  TimestampMs timestamp_ = 0;
  std::int64_t lead_ms_ = 0;  // `timestamp_` minus the wall clocks.
  std::optional<MonotonicTime> advance_time_;
  MonotonicTime min_seal_time_ = MonotonicTime::min();
  // Since when the wall clocks have differed from the timestamps.
  std::optional<MonotonicTime> gap_start_time_;
  TimeState state_;
};

}  // namespace epochgraph
