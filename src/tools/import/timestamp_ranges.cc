#include "tools/import/timestamp_ranges.h"

#include <xxhash.h>

#include <algorithm>
#include <charconv>

#include "base/json_writer.h"
#include "base/time.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxRangeCount = 8;

// `json` starts with the value.
std::optional<TimestampMs> read_json_timestamp(std::string_view json) {
  if (json.starts_with('"')) {
    const Result<TimestampMs> time = parse_timestamp(json.substr(1, json.find('"', 1) - 1));
    return time ? std::optional(*time) : std::nullopt;
  }
  TimestampMs time = 0;
  if (std::from_chars(json.begin(), json.end(), time).ec != std::errc()) return std::nullopt;
  return time;
}

bool is_empty_range(const TimestampRange& range) { return range.min_time > range.max_time; }

}  // namespace

TimestampRangeCollector::TimestampRangeCollector(const CsvHeader& header) {
  for (const PropertyDefinition& property : header.get_targets()) {
    if (property.type != ScalarType::kTimestamp || !header.find_column(property.name) ||
        ranges_.size() == kMaxRangeCount) {
      continue;
    }
    std::string key;
    JsonWriter(key).write_string(property.name);
    json_keys_.push_back(key + ":");
    ranges_.push_back({XXH32(property.name.data(), property.name.size(), 0)});
  }
}

void TimestampRangeCollector::add_event(std::string_view event) {
  for (std::size_t index = 0; index < ranges_.size(); ++index) {
    // The properties come last, and a string cannot hold the key's unescaped quote.
    const std::size_t offset = event.rfind(json_keys_[index]);
    if (offset == event.npos) continue;
    const auto time = read_json_timestamp(event.substr(offset + json_keys_[index].size()));
    if (!time) continue;
    ranges_[index].min_time = std::min(ranges_[index].min_time, *time);
    ranges_[index].max_time = std::max(ranges_[index].max_time, *time);
  }
}

void merge_timestamp_ranges(const std::vector<TimestampRange>& other,
                            std::vector<TimestampRange>& ranges) {
  if (ranges.empty()) ranges = other;
  for (std::size_t index = 0; index < other.size(); ++index) {
    ranges[index].min_time = std::min(ranges[index].min_time, other[index].min_time);
    ranges[index].max_time = std::max(ranges[index].max_time, other[index].max_time);
  }
}

PeriodOverlap compare_periods(const std::vector<TimestampRange>& left,
                              const std::vector<TimestampRange>& right) {
  bool has_overlap = false;
  bool has_gap = false;
  for (const TimestampRange& range : left) {
    const auto other = std::ranges::find(right, range.name_hash, &TimestampRange::name_hash);
    if (other == right.end() || is_empty_range(range) || is_empty_range(*other)) continue;
    const bool is_disjoint = range.max_time < other->min_time || range.min_time > other->max_time;
    (is_disjoint ? has_gap : has_overlap) = true;
  }
  if (!has_overlap) return PeriodOverlap::kNone;
  return has_gap ? PeriodOverlap::kSome : PeriodOverlap::kAll;
}

bool are_ranges_contained(const std::vector<TimestampRange>& inner,
                          const std::vector<TimestampRange>& outer) {
  bool has_varying_property = false;
  for (const TimestampRange& range : inner) {
    bool has_property = false;
    bool contains_min = false;
    bool contains_max = false;
    for (const TimestampRange& other : outer) {
      if (other.name_hash != range.name_hash || is_empty_range(range) || is_empty_range(other))
        continue;
      has_property = true;
      contains_min |= other.min_time <= range.min_time && range.min_time <= other.max_time;
      contains_max |= other.min_time <= range.max_time && range.max_time <= other.max_time;
      has_varying_property |= other.min_time < other.max_time || range.min_time < range.max_time;
    }
    if (has_property && !(contains_min && contains_max)) return false;
  }
  return has_varying_property;
}

}  // namespace epochgraph
