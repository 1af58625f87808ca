#include "tools/import/shared_rows.h"

#include <simdjson.h>
#include <xxhash.h>

#include <algorithm>

#include "tools/import/edge_rows.h"

namespace epochgraph {
namespace {

// These bound the memory and the time. Rows are sampled by hash, so equal rows are kept together.
constexpr std::size_t kMaxProjectionCount = 8;
constexpr std::uint64_t kMaxSampledRowCount = 1'000'000;
constexpr std::size_t kMaxComparedFileCount = 8;
constexpr std::size_t kMaxTimestampCount = 8;
constexpr std::size_t kMaxRangeTestCount = 256;
// The parts of one table share about as many rows by chance as they repeat within themselves.
constexpr std::size_t kMinSharedToRepeatedRatio = 10;
// An equal row may be a recurring one, so one in this many rows of a file, or of a range of time,
// must be shared.
constexpr std::size_t kSimilarityDivisor = 4;

}  // namespace

SharedRowFinder::PropertyNames SharedRowFinder::list_common_names(FileIndexPair pair) const {
  PropertyNames names;
  std::ranges::set_intersection(files_.at(pair.first).names, files_.at(pair.second).names,
                                std::inserter(names, names.end()));
  return names;
}

void SharedRowFinder::add_file(std::size_t file_index, const CsvHeader& header,
                               std::uint32_t type_hash, std::int64_t row_count) {
  row_count_ += row_count;
  File& file = files_[file_index];
  file.type_hash = type_hash;
  PropertyNames timestamp_names;
  for (std::size_t index = header.get_key_count(); index < header.get_targets().size(); ++index) {
    const PropertyDefinition& property = header.get_targets()[index];
    if (!header.find_column(property.name)) continue;
    file.names.insert(property.name);
    if (property.type == ScalarType::kTimestamp) timestamp_names.insert(property.name);
  }
  for (const auto& [other_index, other] : files_) {
    if (other_index == file_index || other.type_hash != type_hash) continue;
    PropertyNames names = list_common_names({file_index, other_index});
    const auto is_equal = [&](const Projection& projection) {
      return projection.type_hash == type_hash && projection.names == names;
    };
    if (!names.empty() && std::ranges::none_of(projections_, is_equal) &&
        std::cmp_less(std::ranges::count(projections_, type_hash, &Projection::type_hash),
                      kMaxProjectionCount)) {
      PropertyNames common_timestamp_names;
      for (const std::string& name : timestamp_names) {
        if (names.contains(name) && common_timestamp_names.size() < kMaxTimestampCount)
          common_timestamp_names.insert(name);
      }
      projections_.push_back({type_hash, std::move(names), std::move(common_timestamp_names), {}});
    }
    // `other` was compared with the earlier files, and is compared with the later ones.
    if (other.names == file.names) break;
  }
}

void SharedRowFinder::add_row(std::size_t file_index, const std::vector<CsvCell>& cells,
                              std::string_view event) {
  const auto file = files_.find(file_index);
  if (file == files_.end()) return;
  thread_local simdjson::dom::parser parser;
  simdjson::dom::object properties;
  if (parser.parse(event.data(), event.size())["props"].get(properties) != simdjson::SUCCESS)
    return;
  const std::uint64_t endpoint_hash = hash_numbered_row(cells, event).endpoint_hash;
  for (Projection& projection : projections_) {
    if (projection.type_hash != file->second.type_hash ||
        !std::ranges::includes(file->second.names, projection.names)) {
      continue;
    }
    std::uint64_t hash = endpoint_hash;
    for (const std::string& name : projection.names) {
      simdjson::dom::element value;
      const std::string text =
          properties[name].get(value) == simdjson::SUCCESS ? simdjson::minify(value) : "null";
      hash = XXH3_64bits_withSeed(text.data(), text.size(), hash);
    }
    if (hash % (row_count_ / kMaxSampledRowCount + 1) != 0) continue;
    SampledRow row{hash, file_index, {}};
    for (const std::string& name : projection.timestamp_names) {
      std::int64_t time_ms = 0;
      const bool has_value = properties[name].get(time_ms) == simdjson::SUCCESS;
      row.times_ms.push_back(has_value ? std::optional(time_ms) : std::nullopt);
    }
    const std::lock_guard lock(mutex_);
    projection.rows.push_back(std::move(row));
  }
}

bool SharedRowFinder::shares_time_range(const std::vector<SampledRow>& rows, FileIndexPair pair,
                                        std::size_t timestamp_index) {
  std::vector<std::int64_t> shared_times;
  const SampledRow* first_file_row = nullptr;
  for (const SampledRow& row : rows) {
    if (row.file_index == pair.first) first_file_row = &row;
    const std::optional<std::int64_t>& time_ms = row.times_ms[timestamp_index];
    if (row.file_index == pair.second && time_ms && first_file_row != nullptr &&
        first_file_row->hash == row.hash) {
      shared_times.push_back(*time_ms);
    }
  }
  if (shared_times.size() < kMinSharedToRepeatedRatio) return false;
  // The middle half, since rows that are equal by chance would widen the range.
  std::ranges::sort(shared_times);
  const std::size_t outer_count = shared_times.size() / 4;
  const std::int64_t min_time = shared_times[outer_count];
  const std::int64_t max_time = shared_times[shared_times.size() - 1 - outer_count];
  const auto count_rows = [&](std::size_t file_index) {
    return static_cast<std::size_t>(std::ranges::count_if(rows, [&](const SampledRow& row) {
      const std::optional<std::int64_t>& time_ms = row.times_ms[timestamp_index];
      return row.file_index == file_index && time_ms >= min_time && time_ms <= max_time;
    }));
  };
  return (shared_times.size() - 2 * outer_count) * kSimilarityDivisor >=
         std::min(count_rows(pair.first), count_rows(pair.second));
}

std::optional<SharedRowFinder::FileIndexPair> SharedRowFinder::compare_files(
    Projection& projection) const {
  auto& rows = projection.rows;
  std::ranges::sort(rows, {}, &SampledRow::get_key);
  std::map<std::size_t, std::size_t> repeated_counts;
  for (std::size_t index = 1; index < rows.size(); ++index) {
    if (rows[index].get_key() == rows[index - 1].get_key())
      ++repeated_counts[rows[index].file_index];
  }
  rows.erase(std::ranges::unique(rows, {}, &SampledRow::get_key).begin(), rows.end());
  std::map<std::size_t, std::size_t> distinct_counts;
  std::map<FileIndexPair, std::size_t> shared_counts;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const auto [hash, file_index] = rows[index].get_key();
    ++distinct_counts[file_index];
    const std::size_t end_index = std::min(rows.size(), index + 1 + kMaxComparedFileCount);
    for (std::size_t next = index + 1; next < end_index && rows[next].hash == hash; ++next)
      ++shared_counts[{file_index, rows[next].file_index}];
  }
  std::size_t range_test_count = 0;
  for (const auto& [pair, shared_count] : shared_counts) {
    const std::size_t repeated_count = repeated_counts[pair.first] + repeated_counts[pair.second];
    const std::size_t distinct_count =
        std::min(distinct_counts[pair.first], distinct_counts[pair.second]);
    if (shared_count < kMinSharedToRepeatedRatio * (repeated_count + 1) ||
        list_common_names(pair) != projection.names) {
      continue;
    }
    if (shared_count * kSimilarityDivisor >= distinct_count) return pair;
    if (++range_test_count > kMaxRangeTestCount) continue;
    for (std::size_t index = 0; index < projection.timestamp_names.size(); ++index) {
      if (shares_time_range(rows, pair, index)) return pair;
    }
  }
  return std::nullopt;
}

std::optional<SharedRowFinder::FileIndexPair> SharedRowFinder::find_file_pair() {
  for (Projection& projection : projections_) {
    if (const auto pair = compare_files(projection)) return pair;
  }
  return std::nullopt;
}

}  // namespace epochgraph
