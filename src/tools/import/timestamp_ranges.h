// The period that a numbered file covers. Without a query, it is the only sign of an excerpt.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "tools/import/csv_header.h"

namespace epochgraph {

// Of one property; inclusive, and empty by default. Stored in stream names.
struct TimestampRange {
  std::uint32_t name_hash = 0;
  std::int64_t min_time = INT64_MAX;
  std::int64_t max_time = INT64_MIN;
};

// Measures the ranges of a file's first timestamp properties, as many as fit in a stream's name.
class TimestampRangeCollector {
 public:
  explicit TimestampRangeCollector(const CsvHeader& header);

  // `event` is a line from CsvEventMapping::convert_block.
  void add_event(std::string_view event);
  const std::vector<TimestampRange>& get_ranges() const { return ranges_; }

 private:
  std::vector<std::string> json_keys_;  // Of each range, with the colon.
  std::vector<TimestampRange> ranges_;
};

// `other` is from the same file.
void merge_timestamp_ranges(const std::vector<TimestampRange>& other,
                            std::vector<TimestampRange>& ranges);
// For how many of the properties that have values in both files the ranges overlap.
enum class PeriodOverlap : std::uint8_t { kNone, kSome, kAll };
PeriodOverlap compare_periods(const std::vector<TimestampRange>& left,
                              const std::vector<TimestampRange>& right);
// Whether each bound of `inner` lies within a range of `outer`, which joins those of several files.
// Properties that `outer` lacks are ignored, and constant properties do not suffice.
bool are_ranges_contained(const std::vector<TimestampRange>& inner,
                          const std::vector<TimestampRange>& outer);

}  // namespace epochgraph
