#include "tools/import/key_type_lookup.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "tools/json_document.h"

namespace epochgraph {
namespace {

// All three apply to each edge type. With more combinations of types, nothing is looked up.
constexpr std::size_t kMaxSampledBlockCount = 16;
constexpr std::size_t kMaxSampledRowCount = 1024;
constexpr std::size_t kMaxCombinationCount = 64;

constexpr std::size_t kRowsPerQuery = 64;

using KeyTypes = std::map<std::uint64_t, ScalarType>;
// By KeyColumn::name_hash. The first type is the one with which the files were validated.
using CandidateTypes = std::map<std::uint64_t, std::vector<ScalarType>>;

// Up to `max_count` evenly spaced indexes below `size`, with the first and the last.
std::vector<std::size_t> sample_indexes(std::size_t size, std::size_t max_count) {
  std::vector<std::size_t> indexes(std::min(size, max_count));
  for (std::size_t index = 1; index < indexes.size(); ++index)
    indexes[index] = index * (size - 1) / (indexes.size() - 1);
  return indexes;
}

// Text may have had a dropped property, which an export of release 0.3.0 does not show.
std::vector<ScalarType> list_possible_types(const KeyColumn& key) {
  if (key.type != ScalarType::kString) return {key.type, ScalarType::kString};
  return {key.type, ScalarType::kInt, ScalarType::kFloat, ScalarType::kBool,
          ScalarType::kTimestamp};
}

// For each sampled block and row: the ids of the endpoints and of the edge, separated by commas.
using EdgeKeys = std::vector<std::vector<std::string>>;

struct StoredRow {
  std::size_t file_index = 0;
  std::set<std::size_t> combination_indexes;  // Those under whose ids the graph has the row.
};

// Some rows of the files of one edge type.
class RowSample {
 public:
  RowSample(const ImportFiles& files, const Schema& schema, const CsvOptions& options)
      : files_(files), schema_(schema), options_(options) {}

  void add_block(BlockTask task) { blocks_.push_back(std::move(task)); }

  // Empty if a row is invalid with `types`.
  EdgeKeys format_edge_keys(KeyTypes types) const {
    CsvOptions options = options_;
    types.merge(options.key_types);
    options.key_types = std::move(types);
    EdgeKeys keys;
    const Status status = catch_error([&] {
      for (const BlockTask& task : blocks_)
        keys.push_back(sample_edge_keys(files_.convert_block(task, schema_, options)));
    });
    if (!status && status.get_error().code != ErrorCode::kInvalidRequest) get_or_throw(status);
    return status ? keys : EdgeKeys();
  }

  // All ids of a row are looked up in one epoch, so a concurrent write favors no combination.
  std::vector<StoredRow> find_stored_rows(const std::vector<KeyTypes>& combinations,
                                          EdgeProbe& edges) const {
    std::vector<EdgeKeys> keys;
    for (const KeyTypes& types : combinations) keys.push_back(format_edge_keys(types));
    std::vector<StoredRow> rows;
    if (keys.empty()) return rows;
    for (std::size_t block = 0; block < keys.front().size(); ++block) {
      const std::size_t file_index = blocks_[block].file_index;
      std::map<std::size_t, StoredRow> block_rows;
      for (std::size_t row = 0; row < keys.front()[block].size(); row += kRowsPerQuery) {
        for (const std::uint64_t number : edges.find_edges(
                 files_.get_header(file_index).get_source(), format_query_keys(keys, block, row))) {
          block_rows.try_emplace(number / keys.size(), StoredRow{file_index})
              .first->second.combination_indexes.insert(number % keys.size());
        }
      }
      for (auto& [row, stored_row] : block_rows) rows.push_back(std::move(stored_row));
    }
    return rows;
  }

 private:
  // The argument of EdgeProbe::find_edges. `keys` has an element for each combination.
  static std::string format_query_keys(const std::vector<EdgeKeys>& keys, std::size_t block,
                                       std::size_t first_row) {
    std::string json;
    for (std::size_t combination = 0; combination < keys.size(); ++combination) {
      if (keys[combination].empty()) continue;
      const std::vector<std::string>& rows = keys[combination][block];
      for (std::size_t row = first_row; row < std::min(rows.size(), first_row + kRowsPerQuery);
           ++row)
        json += fmt::format("{}[{},{}]", json.empty() ? "" : ",", rows[row],
                            row * keys.size() + combination);
    }
    return '[' + json + ']';
  }

  std::vector<std::string> sample_edge_keys(const std::string& events) const {
    const std::vector<std::string> lines = absl::StrSplit(events, '\n', absl::SkipEmpty());
    std::vector<std::string> keys;
    for (const std::size_t index :
         sample_indexes(lines.size(), kMaxSampledRowCount / blocks_.size())) {
      const JsonDocument event(lines[index]);
      keys.push_back(fmt::format("{},{},{}", simdjson::minify(event["from"]["id"]),
                                 simdjson::minify(event["to"]["id"]),
                                 simdjson::minify(event["id"])));
    }
    return keys;
  }

  const ImportFiles& files_;
  const Schema& schema_;
  const CsvOptions& options_;
  std::vector<BlockTask> blocks_;
};

// Removes the types that are invalid, or give the ids of an earlier one.
void remove_redundant_types(const RowSample& sample, CandidateTypes& candidates) {
  const EdgeKeys current_keys = sample.format_edge_keys({});
  for (auto& [name_hash, types] : candidates) {
    std::set<EdgeKeys> known_keys{EdgeKeys(), current_keys};
    std::vector<ScalarType> distinct_types{types.front()};
    for (const ScalarType type : std::span(types).subspan(1)) {
      if (known_keys.insert(sample.format_edge_keys({{name_hash, type}})).second)
        distinct_types.push_back(type);
    }
    types = std::move(distinct_types);
  }
  std::erase_if(candidates, [](const auto& entry) { return entry.second.size() == 1; });
}

// The first one has the first type of each column.
std::vector<KeyTypes> list_combinations(const CandidateTypes& candidates) {
  if (candidates.empty()) return {};
  std::vector<KeyTypes> combinations(1);
  for (const auto& [name_hash, types] : candidates) {
    if (combinations.size() * types.size() > kMaxCombinationCount) return {};
    for (const KeyTypes& prefix : std::exchange(combinations, {})) {
      for (const ScalarType type : types) combinations.emplace_back(prefix)[name_hash] = type;
    }
  }
  return combinations;
}

KeyTypes select_stored_types(const RowSample& sample, const CandidateTypes& candidates,
                             EdgeProbe& edges) {
  std::map<std::uint64_t, std::map<ScalarType, std::uint64_t>> max_counts;
  const std::vector<KeyTypes> combinations = list_combinations(candidates);
  const std::vector<StoredRow> rows = sample.find_stored_rows(combinations, edges);
  for (std::size_t index = 0; index < combinations.size(); ++index) {
    const std::uint64_t count = std::ranges::count_if(
        rows, [&](const StoredRow& row) { return row.combination_indexes.contains(index); });
    for (const auto& [name_hash, type] : combinations[index])
      max_counts[name_hash][type] = std::max(max_counts[name_hash][type], count);
  }
  KeyTypes stored_types;
  for (const auto& [name_hash, counts] : max_counts) {
    const auto get_count = [](const auto& entry) { return entry.second; };
    const auto [type, count] = *std::ranges::max_element(counts, {}, get_count);
    // Text may have the ids of a dropped type in these rows, but not in later ones.
    const bool is_unchanged_text =
        type == ScalarType::kString && type == candidates.at(name_hash).front();
    if (std::ranges::count(counts, count, get_count) == 1 && !is_unchanged_text)
      stored_types[name_hash] = type;
  }
  return stored_types;
}

// Calls `visitor` for each edge type that has edges, with the possible types of its key columns
// that `is_selected`.
void visit_samples(const ImportFiles& files, const Schema& schema, const CsvOptions& options,
                   EdgeProbe& edges,
                   absl::FunctionRef<bool(const KeyColumn&, const CsvColumn&)> is_selected,
                   absl::FunctionRef<void(const RowSample&, const CandidateTypes&)> visitor) {
  std::map<std::string, CandidateTypes> candidates;  // By edge type.
  for (const FileSummary& file : files.summarize_files()) {
    const std::string& edge_type = file.header->get_source().name;
    for (const KeyColumn& key : file.key_columns) {
      if (is_selected(key, file.header->get_columns()[key.column_index]) &&
          edges.has_edge(edge_type) == true) {
        candidates[edge_type].emplace(key.name_hash, list_possible_types(key));
      }
    }
  }
  std::set<std::size_t> block_indexes;
  for (const auto& [edge_type, columns] : candidates) {
    const std::vector<std::size_t> indexes = files.list_derived_id_blocks(edge_type);
    for (const std::size_t index : sample_indexes(indexes.size(), kMaxSampledBlockCount))
      block_indexes.insert(indexes[index]);
  }
  if (block_indexes.empty()) return;
  std::map<std::string, RowSample> samples;
  for (BlockTask& task : files.read_blocks(block_indexes)) {
    const std::string& edge_type = files.get_header(task.file_index).get_source().name;
    samples.try_emplace(edge_type, files, schema, options).first->second.add_block(std::move(task));
  }
  for (const auto& [edge_type, sample] : samples) {
    remove_redundant_types(sample, candidates.at(edge_type));
    visitor(sample, candidates.at(edge_type));
  }
}

}  // namespace

KeyTypes look_up_key_types(const ImportFiles& files, const Schema& schema,
                           const CsvOptions& options, const ImportRecords& records,
                           EdgeProbe& edges) {
  const auto is_unknown = [&](const KeyColumn& key, const CsvColumn& column) {
    return !records.has_key_record(key) && (key.type != ScalarType::kString || column.name.empty());
  };
  KeyTypes stored_types;
  visit_samples(files, schema, options, edges, is_unknown,
                [&](const RowSample& sample, const CandidateTypes& candidates) {
                  stored_types.merge(select_stored_types(sample, candidates, edges));
                });
  return stored_types;
}

void check_assumed_key_types(const ImportFiles& files, const Schema& schema,
                             const CsvOptions& options, const ImportRecords& records,
                             EdgeProbe& edges) {
  const auto is_assumed = [&](const KeyColumn& key, const CsvColumn& /*column*/) {
    return records.has_assumed_record(key);
  };
  const auto check_sample = [&](const RowSample& sample, const CandidateTypes& candidates) {
    for (const StoredRow& row : sample.find_stored_rows(list_combinations(candidates), edges)) {
      if (row.combination_indexes.contains(0)) continue;
      files.get_header(row.file_index)
          .throw_at(0, std::nullopt,
                    "version 0.3.0 loaded rows of this file while a column of --id-from had "
                    "another type than in later imports, so they would be stored twice; leave "
                    "out the rows that it loaded or delete their edges, or pass --new-ids if "
                    "these are other rows");
    }
  };
  visit_samples(files, schema, options, edges, is_assumed, check_sample);
}

}  // namespace epochgraph
