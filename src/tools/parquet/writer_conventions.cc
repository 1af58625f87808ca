#include "tools/parquet/writer_conventions.h"

#include <absl/time/civil_time.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/result.h"

namespace epochgraph {
namespace {

constexpr std::int64_t kMillisecondsPerDay = 86'400'000;
constexpr absl::CivilDay kUnixEpochDay(1970, 1, 1);
constexpr auto kUtcZoneNames =
    std::to_array<std::string_view>({"UTC", "Etc/UTC", "GMT", "Etc/GMT", "Z", "+00:00"});

// Returns the major and the minor version, and 0 for a part that is absent.
std::pair<int, int> parse_version(std::string_view text) {
  std::pair<int, int> version;
  const char* end = std::from_chars(text.begin(), text.end(), version.first).ptr;
  if (end != text.end()) std::from_chars(end + 1, text.end(), version.second);
  return version;
}

ParquetColumn parse_range_index(std::string name, simdjson::dom::element index,
                                std::uint64_t row_count) {
  const IndexRange range{index["start"], index["step"]};
  const __int128 distance = static_cast<__int128>(index["stop"].get_int64().value()) - range.start;
  const bool has_all_rows =
      range.step != 0 && std::max<__int128>(0, (distance + range.step - (range.step > 0 ? 1 : -1)) /
                                                   range.step) == row_count;
  // pyarrow keeps the metadata when it filters or partitions a table.
  return {.name = std::move(name),
          .unsupported_type =
              has_all_rows ? "" : "a pandas index whose range is not that of the file's rows",
          .index_range = range};
}

}  // namespace

// As DataSourceUtils.getRebaseSpec of Spark, whose early versions wrote only their row metadata.
void apply_spark_metadata(MetadataFinder find_metadata, std::vector<ParquetColumn>& columns) {
  const std::optional<std::string_view> version = find_metadata("org.apache.spark.version");
  if (!version && !find_metadata("org.apache.spark.sql.parquet.row.metadata")) return;
  const std::string_view zone = find_metadata("org.apache.spark.timeZone").value_or("");
  for (ParquetColumn& column : columns) {
    column.is_utc_int96 = column.is_int96;
    column.has_hybrid_calendar =
        parse_version(version.value_or("")) < std::pair(3, column.is_int96 ? 1 : 0) ||
        find_metadata(column.is_int96 ? "org.apache.spark.legacyINT96"
                                      : "org.apache.spark.legacyDateTime");
    column.is_writer_in_utc = std::ranges::count(kUtcZoneNames, zone) > 0;
  }
}

void add_pandas_index(const std::string& path, MetadataFinder find_metadata,
                      std::uint64_t row_count, std::vector<ParquetColumn>& columns) {
  const std::optional<std::string_view> text = find_metadata("pandas");
  if (!text) return;
  try {
    // Only one field is validated, because Python writes NaN into others.
    const simdjson::padded_string json(*text);
    simdjson::ondemand::parser lazy_parser;
    simdjson::ondemand::document document = lazy_parser.iterate(json);
    auto field = document["index_columns"];
    if (field.error() == simdjson::NO_SUCH_FIELD) return;
    simdjson::dom::parser parser;
    const simdjson::dom::array indexes =
        parser.parse(std::string(simdjson::to_json_string(field).value()));
    for (const simdjson::dom::element index : indexes) {
      // A string names a stored column, and an index without a name numbers the rows.
      if (index.is_string() || index["name"].is_null()) continue;
      const simdjson::dom::element name = index["name"];
      const std::string name_text =
          name.is_string() ? std::string(name.get_string().value()) : simdjson::minify(name);
      if (std::ranges::count(columns, name_text, &ParquetColumn::name) == 0)
        columns.push_back(parse_range_index(name_text, index, row_count));
    }
  } catch (const simdjson::simdjson_error& error) {
    throw_error(ErrorCode::kInvalidRequest,
                "{}: cannot read the index in the footer's pandas metadata: {}; write the file "
                "with index=True",
                path, error.what());
  }
}

std::optional<TimestampMs> rebase_hybrid_time(const ParquetColumn& column, TimestampMs time,
                                              bool is_date) {
  const std::int64_t day = time / kMillisecondsPerDay - (time % kMillisecondsPerDay < 0 ? 1 : 0);
  // Before 1900, Java's two libraries of time zones disagree about the offsets.
  if (day >= absl::CivilDay(1900, 1, 1) - kUnixEpochDay) return time;
  if (!is_date && !column.is_writer_in_utc) return std::nullopt;
  if (day >= absl::CivilDay(1582, 10, 15) - kUnixEpochDay) return time;
  // The Julian year 0 began in March on the Gregorian February 28. Each fourth year has 366 days.
  const std::int64_t day_count = day - (absl::CivilDay(0, 2, 28) - kUnixEpochDay);
  if (day_count < 0) return time;
  const std::int64_t year = (4 * day_count + 3) / 1461;
  const absl::CivilDay date = absl::CivilDay(year, 3, 1) + (day_count - 1461 * year / 4);
  return time + (date - kUnixEpochDay - day) * kMillisecondsPerDay;
}

}  // namespace epochgraph
