// The files of one import, read twice in the same blocks: to validate, count and fingerprint
// them, then to produce their events. Both passes run on several threads, and throw the
// ErrorException of the earliest block that fails.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tools/import/event_mapping.h"

namespace epochgraph {

struct BlockTask;

struct ImportedEvents {
  std::size_t thread_index = 0;
  std::string_view lines;
  std::uint64_t last_seq = 0;
  std::uint64_t event_count = 0;
  bool is_last_of_group = true;
};

// What validation has shown of one file. It points into its ImportFiles.
struct FileSummary {
  const CsvHeader* header = nullptr;
  std::uint64_t row_count = 0;
  std::vector<std::string> summed_properties;
  std::vector<KeyColumn> key_columns;
  std::uint64_t id_checksum = 0;  // Of the ids from --id-from, with their endpoints.
  std::vector<IdColumn> id_columns;
  bool has_changed_value = false;  // As in CsvBlockObservations.
  // Those of an import of only this file, and of one that ends with it.
  std::string fingerprint;
  std::string prefix_fingerprint;
  std::uint64_t first_line_hash = 0;  // Of its first block's bytes before a line break.
};

class ImportFiles {
 public:
  // Checks every file's header. A directory stands for its files, and an empty file is skipped.
  // `schema` and `options` outlive this object.
  ImportFiles(const std::vector<ImportSource>& sources, const Schema& schema,
              const CsvOptions& options, std::size_t thread_count);

  std::size_t get_thread_count() const { return thread_count_; }
  const CsvHeader& get_header(std::size_t file_index) const {
    return mappings_[file_index]->get_header();
  }
  bool keeps_stored_ttl() const { return options_.keeps_stored_ttl; }
  // Whether the ids of any file's edges come from --id-from.
  bool has_derived_ids() const;
  // The name of a property with the rule `sum` that a column adds to, if there is one.
  std::optional<std::string> find_summed_property() const;
  void validate_rows();

  // The methods below require validate_rows.
  std::uint64_t get_row_count() const { return row_count_; }
  // Equal for two imports exactly if they produce the same events from the same blocks.
  std::string compute_fingerprint() const;
  // For each file, what its blocks contribute to the fingerprint.
  using EventHashes = std::vector<std::vector<std::uint64_t>>;
  EventHashes list_event_hashes() const;
  // Of those with a row.
  std::vector<FileSummary> summarize_files() const;
  // Calls `consumer` concurrently for each block with an event at or after `first_seq`. Calls
  // begin in seq order, except that one thread gets each group of `group_size` consecutive blocks.
  void produce_events(std::uint64_t first_seq,
                      absl::FunctionRef<void(const ImportedEvents&)> consumer,
                      std::size_t group_size = 1) const;
  // The indexes of the blocks with rows of `edge_type` whose ids come from --id-from.
  std::vector<std::size_t> list_derived_id_blocks(const std::string& edge_type) const;
  // Reads the files again. The result is in no particular order.
  std::vector<BlockTask> read_blocks(const std::set<std::size_t>& indexes) const;
  // The events of a result of read_blocks under `options`, which differ only in their key_types.
  std::string convert_block(const BlockTask& task, const Schema& schema,
                            const CsvOptions& options) const;

 private:
  struct BlockSummary {
    std::size_t file_index = 0;
    std::uint64_t row_count = 0;
    std::uint64_t text_hash = 0;
    std::uint64_t first_line_hash = 0;
    std::uint64_t event_hash = 0;
    std::uint64_t first_seq = 0;
    std::uint64_t id_checksum = 0;
    CsvBlockObservations observations;
  };

  void add_parts(std::vector<ImportSource> parts, const Schema& schema);
  void add_file(const ImportSource& source, const Schema& schema);
  void check_observations() const;
  // Reads the files again, and compares the rows whose EdgeDigest starts with one of `hashes`.
  void refuse_duplicate_edges(const absl::flat_hash_set<std::uint64_t>& hashes) const;
  void process_blocks(
      std::size_t group_size,
      absl::FunctionRef<void(const BlockTask&, std::size_t thread_index)> process) const;

  const CsvOptions& options_;
  const std::size_t thread_count_;
  std::vector<std::unique_ptr<EventMapping>> mappings_;  // Of each file that is not empty.
  std::vector<std::uint64_t> file_sizes_;
  std::vector<std::size_t> argument_indexes_;  // Of each file, in the constructor's `sources`.
  std::vector<BlockSummary> blocks_;
  std::uint64_t row_count_ = 0;
};

}  // namespace epochgraph
