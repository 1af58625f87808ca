#include "sequencer/requests/request_times.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace epochgraph {

using format::StoredTimeRange;

RequestTimeSet RequestTimeSet::parse_ranges(std::string_view text) {
  RequestTimeSet times;
  for (const absl::string_view part :
       absl::StrSplit(absl::string_view(text.data(), text.size()), ',')) {
    const std::size_t separator = part.find(':');
    StoredTimeRange range{.first_ms = kMinTimestampMs};
    const bool has_first = separator != absl::string_view::npos;
    if ((!has_first || absl::SimpleAtoi(part.substr(0, separator), &range.first_ms)) &&
        absl::SimpleAtoi(part.substr(has_first ? separator + 1 : 0), &range.last_ms) &&
        range.first_ms <= range.last_ms) {
      times.add_range(range, kMinTimestampMs);
    }
  }
  return times;
}

std::string RequestTimeSet::format_ranges() const {
  std::string text;
  for (const auto& [first_ms, last_ms] : ranges_)
    text += fmt::format("{}{}:{}", text.empty() ? "" : ",", first_ms, last_ms);
  return text;
}

void RequestTimeSet::add_range(StoredTimeRange range, TimestampMs epoch_time) {
  const auto begin =
      std::ranges::lower_bound(ranges_, range.first_ms, {}, &StoredTimeRange::last_ms);
  const auto end = std::ranges::upper_bound(ranges_, range.last_ms, {}, &StoredTimeRange::first_ms);
  if (begin != end) {
    range = {std::min(range.first_ms, begin->first_ms),
             std::max(range.last_ms, std::prev(end)->last_ms)};
  }
  ranges_.insert(ranges_.erase(begin, end), range);
  if (ranges_.size() <= kMaxRangeCount) return;
  const auto lower = std::ranges::adjacent_find(
      ranges_, [&](const StoredTimeRange& left, const StoredTimeRange& right) {
        return left.last_ms != range.last_ms &&
               (epoch_time <= left.last_ms || epoch_time >= right.first_ms);
      });
  lower->last_ms = std::next(lower)->last_ms;
  ranges_.erase(std::next(lower));
}

void RequestTimeSet::add_set(const RequestTimeSet& other, TimestampMs epoch_time) {
  for (const StoredTimeRange& range : other.ranges_) add_range(range, epoch_time);
}

std::optional<StoredTimeRange> RequestTimeSet::find_range(TimestampMs time) const {
  const auto range = std::ranges::lower_bound(ranges_, time, {}, &StoredTimeRange::last_ms);
  if (range == ranges_.end() || range->first_ms > time) return std::nullopt;
  return *range;
}

}  // namespace epochgraph
