// Finds the header of a CSV file, matches its columns with the schema, and turns rows into events.
// Failures throw an ErrorException that names the file, the line and the column.
// Threads: a mapping is immutable, so blocks can be converted concurrently.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/csv_summary_rows.h"
#include "cli/csv_values.h"
#include "model/schema.h"

namespace epochgraph {

// One file of --nodes or --edges.
struct ImportSource {
  std::string path;
  std::string name;        // The label or the edge type.
  std::string from_label;  // Empty for nodes.
  std::string to_label;

  bool is_edge_file() const { return !from_label.empty(); }
};

struct CsvOptions {
  std::string encoding;
  std::optional<char> delimiter;  // Detected from the header if absent.
  // From a header's name to a property, "id", "from" or "to". An empty value skips the column.
  std::map<std::string, std::string> column_names;
  bool numbers_rows = false;  // For an edge file without the id column that its type needs.
  SummaryRowPolicy summary_rows = SummaryRowPolicy::kRefuse;
  CsvValueFormat value_format;
};

// Whole records of a file, after its header.
struct CsvBlock {
  std::string text;
  std::uint64_t first_line = 1;
};

class CsvEventMapping {
 public:
  // `file_start` is the beginning of the file's text. `schema` and `options` outlive the mapping.
  CsvEventMapping(const ImportSource& source, const Schema& schema, const CsvOptions& options,
                  std::string_view file_start);

  char get_delimiter() const { return delimiter_; }
  // The size of `file_start` up to the first record after the header.
  std::size_t get_header_size() const { return header_size_; }
  // Non-empty records above the header, such as a title.
  std::size_t get_skipped_record_count() const { return skipped_record_count_; }
  // Whether the entry `file_column` of CsvOptions::column_names applies to this file.
  bool is_column_renamed(const std::string& file_column) const;

  // Appends one JSON line per non-empty row to `events`, and returns their number. The first one
  // has `first_seq`, and the id `first_row_number` if rows are numbered.
  std::uint64_t convert_block(const CsvBlock& block, std::uint64_t first_seq,
                              std::int64_t first_row_number, std::string& events) const;

 private:
  struct Column {
    std::string header;
    std::string name;  // Empty if the column is not loaded.
    ScalarType type = ScalarType::kNull;
    bool is_skipped = false;
    std::optional<std::string> rename_key;  // Its entry of CsvOptions::column_names.
  };
  // One value of an event, and the JSON text before it.
  struct EventField {
    std::string prefix;
    std::optional<std::size_t> column_index;  // Absent for the row number.
    ScalarType type = ScalarType::kNull;
    bool is_key = false;
  };

  void resolve_source(const Schema& schema);
  void find_header(std::string_view file_start);
  std::vector<Column> match_columns(const std::vector<CsvCell>& cells) const;
  std::size_t count_key_columns(const std::vector<Column>& columns) const;
  void check_columns(std::uint64_t line) const;
  void plan_event_fields(std::uint64_t line);
  std::optional<std::size_t> find_column(std::string_view name) const;
  // On failure, sets `column_index`.
  Status append_event(std::vector<CsvCell>& cells, std::int64_t row_number, std::string& events,
                      std::size_t& column_index) const;
  [[noreturn]] void throw_at(std::uint64_t line, std::optional<std::size_t> column_index,
                             std::string_view message) const;

  const ImportSource source_;
  const CsvOptions& options_;
  const EdgeTypeDefinition* edge_type_ = nullptr;
  std::vector<PropertyDefinition> targets_;  // The keys, then the properties.
  std::size_t key_count_ = 0;

  char delimiter_ = ',';
  bool is_space_padded_ = false;
  std::size_t header_size_ = 0;
  std::size_t skipped_record_count_ = 0;
  std::vector<Column> columns_;
  std::vector<EventField> fields_;
  std::string event_suffix_;
};

}  // namespace epochgraph
