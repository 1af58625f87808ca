// The leader's choice of epoch timestamps, and its judgement of whether they are right.
#pragma once

#include <optional>
#include <string_view>

#include "base/result.h"
#include "base/time.h"
#include "model/schema.h"

namespace epochgraph {

// What the voters' clocks show. A majority time is the latest that a majority has reached.
struct GroupTime {
  // Absent unless a majority has a verified clock; see MemberClock.
  std::optional<TimestampMs> majority_time;
  // The latest time of a verified clock.
  std::optional<TimestampMs> latest_time;
  TimestampMs majority_wall_time = 0;
};

class EpochClock {
 public:
  // `timestamp` is that of the log's last entry, or 0 in a new cluster.
  void set_timestamp(TimestampMs timestamp) { timestamp_ = timestamp; }
  TimestampMs get_timestamp() const { return timestamp_; }

  // Returns the next epoch's timestamp, which is at least `min_timestamp`.
  TimestampMs advance_timestamp(const GroupTime& group, TimestampMs min_timestamp,
                                MonotonicTime now);
  // Each epoch adds at least 1 ms, so epochs are spaced while their time is ahead of the clocks.
  MonotonicTime get_min_seal_time() const { return min_seal_time_; }
  // Whether the last timestamp may be far from the true time. `was_unconfirmed` is the log's
  // judgement of the previous one.
  bool is_unconfirmed(bool was_unconfirmed) const {
    return has_unexplained_gap_ || (was_unconfirmed && gap_start_time_);
  }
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
  TimestampMs timestamp_ = 0;
  std::int64_t lead_ms_ = 0;  // `timestamp_` minus the wall clocks.
  std::optional<MonotonicTime> advance_time_;
  MonotonicTime min_seal_time_ = MonotonicTime::min();
  // Since when the wall clocks have differed from the timestamps.
  std::optional<MonotonicTime> gap_start_time_;
  bool has_unexplained_gap_ = false;
};

}  // namespace epochgraph
