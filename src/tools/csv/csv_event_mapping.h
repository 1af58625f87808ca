// Turns the rows of a CSV file into events.
// Failures throw an ErrorException that names the file, the line and the column.
// Threads: a mapping is immutable, so blocks can be converted concurrently.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "tools/csv/csv_header.h"
#include "tools/import/derived_edge_key.h"

namespace epochgraph {

// Whole records of a file, after its header.
struct CsvBlock {
  std::string text;
  std::uint64_t first_line = 1;
};

// What can only be judged together with other blocks. Each line is that of the first such record.
struct CsvBlockObservations {
  std::uint64_t double_backslash_line = 0;     // In a quoted cell, read as two backslashes.
  bool contradicts_backslash_escapes = false;  // A writer with them would escape a quoted cell.
  bool starts_with_header = false;
  std::uint64_t skipped_title_line = 0;  // A repeated title that no header follows in the block.
  std::uint64_t final_title_line = 0;    // The last row, if CsvHeader::may_be_title.
};

// Receives each row with a derived id. `offset` is that of the row in its block.
using EdgeDigestVisitor = std::function<void(const EdgeDigest& digest, std::size_t offset)>;

class CsvEventMapping {
 public:
  // `file_start` is the beginning of the file's text. `schema` and `options` outlive the mapping.
  CsvEventMapping(const ImportSource& source, const Schema& schema, const CsvOptions& options,
                  std::string_view file_start);

  const CsvHeader& get_header() const { return header_; }

  // Appends one JSON line per data row to `events`, and returns their number. The first one has
  // `first_seq`.
  std::uint64_t convert_block(const CsvBlock& block, std::uint64_t first_seq, std::string& events,
                              const EdgeDigestVisitor& visitor = nullptr,
                              CsvBlockObservations* observations = nullptr) const;
  [[noreturn]] void refuse_title(std::uint64_t line) const;

 private:
  // One value of an event, and the JSON text before it.
  struct EventField {
    std::string prefix;
    std::optional<std::size_t> column_index;  // Absent for a derived id.
    ScalarType type = ScalarType::kNull;
    bool is_key = false;
    std::size_t max_text_bytes = 0;
    CsvValueFormat format;
    bool is_order_property = false;
  };

  void plan_event_fields();
  void plan_id_fields();
  CsvValueFormat select_value_format(std::size_t column_index) const;
  void check_titles(std::string_view text);
  // False also if `cells` do not fit the header's columns.
  bool has_valid_node_ids(const std::vector<CsvCell>& cells) const;
  Status check_suspect_text(const CsvCell& cell, bool is_id) const;
  // Whether a column of numbers or timestamps has a valid value, which a header's name is not.
  bool has_numeric_value(const std::vector<CsvCell>& cells) const;
  // On failure, these set `column_index`.
  Result<bool> is_data_row(const std::vector<CsvCell>& cells, std::size_t& column_index) const;
  Status check_cells(const std::vector<CsvCell>& cells, std::size_t& column_index) const;
  Status read_edge_key(const std::vector<CsvCell>& cells, DerivedEdgeKey& key,
                       std::size_t& column_index) const;
  Status append_event(const std::vector<CsvCell>& cells, DerivedEdgeKey& key, std::string& events,
                      std::size_t& column_index) const;
  Result<Scalar> parse_field(const EventField& field, CsvCell cell) const;

  const CsvOptions& options_;
  const CsvHeader header_;
  std::vector<EventField> fields_;
  std::vector<EventField> id_fields_;  // Of CsvHeader::get_id_columns.
  std::string event_suffix_;
  bool has_numeric_title_ = false;  // A title has_numeric_value.
};

}  // namespace epochgraph
