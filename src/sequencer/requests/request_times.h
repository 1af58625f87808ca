// The values of request_time that the leader accepts, and those that it must refuse.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/request_events.h"

namespace epochgraph {

// The two times that a client's clock may follow. Neither is known to be the right one.
struct RequestClocks {
  TimestampMs epoch_time = 0;
  // That of most sequencers' wall clocks. Absent if it agrees with `epoch_time`.
  std::optional<TimestampMs> wall_time;
};

inline bool is_request_time_near(TimestampMs request_time, TimestampMs time) {
  return std::abs(request_time - time) <= kRequestTimeToleranceMs;
}

// Contains every request_time of `group`, because they were all near one time.
inline format::StoredTimeRange get_time_range(const format::StoredRequestGroup& group) {
  return {group.max_request_time_ms - 2 * kRequestTimeToleranceMs, group.max_request_time_ms};
}

// A set of times. One upper bound would not do: after a correction of the clocks, the times of
// earlier requests lie ahead of those of new ones.
class RequestTimeSet {
 public:
  static constexpr std::size_t kMaxRangeCount = 64;

  RequestTimeSet() = default;
  // `ranges` is a result of get_ranges.
  explicit RequestTimeSet(std::vector<format::StoredTimeRange> ranges)
      : ranges_(std::move(ranges)) {}
  // `text` is a value of kBackupRequestTimeKey. Skips its malformed parts.
  static RequestTimeSet parse_ranges(std::string_view text);
  std::string format_ranges() const;

  // Above kMaxRangeCount, the set also gains the times between two of its ranges, but neither
  // `epoch_time` nor the time after `range`.
  void add_range(format::StoredTimeRange range, TimestampMs epoch_time);
  void add_set(const RequestTimeSet& other, TimestampMs epoch_time);

  std::optional<format::StoredTimeRange> find_range(TimestampMs time) const;
  // Disjoint and ascending.
  const std::vector<format::StoredTimeRange>& get_ranges() const { return ranges_; }

 private:
  std::vector<format::StoredTimeRange> ranges_;
};

}  // namespace epochgraph
