// The CSV files of one import, read twice in the same blocks: to validate, count and fingerprint
// them, then to produce their events. Both passes run on several threads, and throw the
// ErrorException of the earliest block that fails.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tools/import/csv_event_mapping.h"
#include "tools/import/edge_rows.h"
#include "tools/import/timestamp_ranges.h"

namespace epochgraph {

struct ImportedEvents {
  std::size_t thread_index = 0;
  std::string_view lines;
  std::uint64_t last_seq = 0;
  std::uint64_t event_count = 0;
};

// The rows whose ids are row numbers.
struct NumberedRows {
  struct File {
    std::size_t file_index = 0;
    std::string path;
    std::uint32_t type_hash = 0;
    std::int64_t row_offset = 0;  // The earlier rows of the same edge type.
    std::int64_t row_count = 0;
    // Of the first and last row. The last is inverted, so that it equals only last rows.
    std::array<std::uint32_t, 2> outer_row_hashes{};
    RowSample sample;
    std::vector<TimestampRange> timestamp_ranges;
  };
  std::int64_t number_count = 0;  // Of the edge type with the most rows.
  std::uint64_t content_hash = 0;
  std::vector<std::uint32_t> type_hashes;
  std::vector<File> files;
};

// The rows of one file's RowSample::event_hashes.
struct SampledRows {
  const CsvHeader* header = nullptr;
  std::map<std::uint64_t, std::string> events;        // By event_hash.
  std::map<std::uint64_t, std::string> outer_events;  // Those of head_hashes and tail_hashes.
};

class ImportFiles {
 public:
  // Checks every file's header. A directory stands for its files, and an empty file is skipped.
  // `schema` and `options` outlive this object.
  ImportFiles(const std::vector<ImportSource>& sources, const Schema& schema,
              const CsvOptions& options, std::size_t thread_count);

  void validate_rows();

  // The methods below require validate_rows.
  std::uint64_t get_row_count() const { return row_count_; }
  NumberedRows describe_numbered_rows() const;
  // One for each edge type whose id columns hold numbers.
  std::vector<EdgeIdRange> list_id_ranges() const;
  // Reads the files again. Maps each of `hashes` that is the cell_hash, event_hash or
  // hash_numbered_event of a numbered row to the index of the first such file.
  absl::flat_hash_map<std::uint64_t, std::size_t> find_numbered_rows(
      const absl::flat_hash_set<std::uint64_t>& hashes) const;
  // Reads the files again. Returns the paths of two files, of which the first has the first two or
  // last two rows of the second in succession, starts with its last row, or shares many rows.
  std::optional<std::array<std::string, 2>> find_overlapping_files(const NumberedRows& rows) const;
  // Reads the blocks of `file` again.
  SampledRows read_sampled_rows(const NumberedRows::File& file) const;
  // Reads the blocks of `file` again. Maps each of `row_indexes` to the event_hash of that row.
  std::map<std::int64_t, std::uint64_t> read_row_hashes(
      const NumberedRows::File& file, const std::set<std::int64_t>& row_indexes) const;
  void set_first_row_number(std::int64_t number) { first_row_number_ = number; }
  // Equal for two imports exactly if they produce the same events from the same blocks.
  std::string compute_fingerprint() const;
  // Calls `consumer` concurrently for each block with an event at or after `first_seq`. Calls
  // begin in seq order.
  void produce_events(std::uint64_t first_seq,
                      absl::FunctionRef<void(const ImportedEvents&)> consumer) const;

 private:
  struct BlockSummary {
    std::size_t file_index = 0;
    std::uint64_t row_count = 0;
    std::uint64_t text_hash = 0;
    std::uint64_t event_hash = 0;
    std::uint64_t first_seq = 0;
    std::int64_t row_offset = 0;  // The earlier rows of the same label or edge type.
    std::array<std::uint32_t, 2> outer_row_hashes{};  // Of the first and last row, if numbered.
    RowSample sample;                                 // If numbered.
    std::vector<TimestampRange> timestamp_ranges;     // If numbered.
    EdgeIdRange id_range;                             // If not numbered.
    CsvBlockObservations observations;
  };
  struct BlockTask;
  class BlockReader;

  void add_source(ImportSource source, const Schema& schema);
  void add_file(const ImportSource& source, const Schema& schema);
  void check_observations() const;
  void process_blocks(
      absl::FunctionRef<void(const BlockTask&, std::size_t thread_index)> process) const;

  std::vector<ImportSource> sources_;
  std::vector<std::size_t> argument_indexes_;  // Of each source, in the constructor's `sources`.
  const CsvOptions& options_;
  std::int64_t first_row_number_ = 1;
  const std::size_t thread_count_;
  std::deque<CsvEventMapping> mappings_;  // Of each source.
  std::vector<BlockSummary> blocks_;
  std::uint64_t row_count_ = 0;
};

}  // namespace epochgraph
