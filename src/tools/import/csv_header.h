// Finds the header of a CSV file and its dialect, and checks its columns against the schema.
// Failures throw an ErrorException that names the file, the line and the column.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tools/import/csv_columns.h"
#include "tools/import/csv_summary_rows.h"
#include "tools/import/csv_values.h"

namespace epochgraph {

struct ColumnTimestampFormat {
  std::string column;  // A header's name or a property.
  TimestampFormat format;

  bool is_for_column(const CsvColumn& other) const {
    return are_names_similar(column, other.header) || column == other.name;
  }
};

struct CsvOptions {
  std::string encoding;
  std::optional<char> delimiter;       // Detected from the header if absent.
  bool has_backslash_escapes = false;  // Otherwise detected from the start of each file.
  std::vector<ColumnRule> column_rules;
  bool numbers_rows = false;     // For an edge file without the id column that its type needs.
  bool is_text_literal = false;  // Skips the checks of csv_suspect_text.h.
  SummaryRowPolicy summary_rows = SummaryRowPolicy::kRefuse;
  CsvValueFormat value_format;
  std::vector<ColumnTimestampFormat> column_formats;  // Replace the formats of `value_format`.
};

enum class HeaderMatch : std::uint8_t {
  kNone,
  kRepeated,   // Concatenated files repeat their header.
  kDifferent,  // A header with other columns or another order.
  kAmbiguous,  // The file's only column has its own name as a value.
};

class CsvHeader {
 public:
  // `file_start` is the beginning of the file's text. `schema` and `options` outlive this object.
  CsvHeader(ImportSource source, const Schema& schema, const CsvOptions& options,
            std::string_view file_start);

  const ImportSource& get_source() const { return source_; }
  // The keys, then the properties.
  const std::vector<PropertyDefinition>& get_targets() const { return targets_; }
  std::size_t get_key_count() const { return key_count_; }
  const std::vector<CsvColumn>& get_columns() const { return columns_; }
  std::optional<std::size_t> find_column(std::string_view target_name) const;

  CsvDialect get_dialect() const { return dialect_; }
  bool is_space_padded() const { return is_space_padded_; }
  // Whether every name is quoted, so that the quotes around a value say nothing about it.
  bool is_quoted() const { return is_quoted_; }
  // The size of `file_start` up to the first record after the header.
  std::size_t get_size() const { return size_; }
  // Non-empty records above the header, such as a title.
  std::size_t get_skipped_record_count() const { return skipped_record_count_; }

  HeaderMatch compare_with_row(const std::vector<CsvCell>& cells) const;

  [[noreturn]] void throw_at(std::uint64_t line, std::optional<std::size_t> column_index,
                             std::string_view message) const;

 private:
  void resolve_source(const Schema& schema);
  // Returns the header's line.
  std::uint64_t find_header(std::string_view file_start);
  std::size_t count_key_columns(const std::vector<CsvColumn>& columns) const;
  void check_key_columns(std::uint64_t line) const;
  void check_columns(std::uint64_t line) const;

  const ImportSource source_;
  const CsvOptions& options_;
  const EdgeTypeDefinition* edge_type_ = nullptr;
  std::vector<PropertyDefinition> targets_;
  std::size_t key_count_ = 0;

  CsvDialect dialect_;
  bool is_space_padded_ = false;
  bool is_quoted_ = false;
  std::size_t size_ = 0;
  std::size_t skipped_record_count_ = 0;
  std::vector<CsvColumn> columns_;
  std::string first_key_header_;  // The name in the file of "id" or "from".
};

bool is_blank_cell(const CsvCell& cell);
bool is_empty_record(const std::vector<CsvCell>& cells);

}  // namespace epochgraph
