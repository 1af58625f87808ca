// What Spark and pandas record about a file's values in the key-value metadata of its footer.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace epochgraph {

// A RangeIndex of pandas, whose values are in no column chunk.
struct IndexRange {
  std::int64_t start = 0;
  std::int64_t step = 0;

  std::int64_t get_value(std::uint64_t row_index) const {
    return static_cast<std::int64_t>(start + static_cast<__int128>(step) * row_index);
  }
  bool operator==(const IndexRange&) const = default;
};

struct ParquetColumn {
  std::string name;
  std::string unsupported_type;  // See ParquetInputColumn.
  bool is_int96 = false;
  bool is_utc_int96 = false;
  // Its dates and instants follow the Julian calendar before 1582-10-15.
  bool has_hybrid_calendar = false;
  bool is_writer_in_utc = false;
  std::optional<IndexRange> index_range;
  bool operator==(const ParquetColumn&) const = default;
};

using MetadataFinder = absl::FunctionRef<std::optional<std::string_view>(std::string_view key)>;

void apply_spark_metadata(MetadataFinder find_metadata, std::vector<ParquetColumn>& columns);
// Appends a column for a named RangeIndex. Throws an ErrorException for malformed metadata.
void add_pandas_index(const std::string& path, MetadataFinder find_metadata,
                      std::uint64_t row_count, std::vector<ParquetColumn>& columns);

// Returns the time that has the same date and time of day in the Gregorian calendar as `time` has
// in the hybrid one, or nullopt if that depends on the zone rules of the column's writer.
std::optional<TimestampMs> rebase_hybrid_time(const ParquetColumn& column, TimestampMs time,
                                              bool is_date);

}  // namespace epochgraph
