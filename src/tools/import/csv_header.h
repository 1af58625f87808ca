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

struct FileEncoding {
  std::string scope;  // A label, an edge type, or the path or name of a file or directory.
  std::string encoding;
};

// One value of --id-from.
struct ScopedColumns {
  std::string scope;  // If empty, it applies to the files that no other value's scope has.
  std::vector<std::string> names;
};

struct CsvOptions {
  std::string encoding;  // Of the files that `file_encodings` lacks.
  std::vector<FileEncoding> file_encodings;
  bool has_quoting = true;
  // A quoted cell may span lines that look like rows, and have a pair of literal backslashes.
  bool is_quoting_confirmed = false;
  std::optional<char> delimiter;       // Detected from the header if absent.
  bool has_backslash_escapes = false;  // Otherwise detected from the start of each file.
  std::vector<ColumnRule> column_rules;
  std::vector<ScopedColumns> id_columns;  // For edge files without the id column of their type.
  bool is_text_literal = false;           // Skips the checks of csv_suspect_text.h.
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
  // Whether the edges' ids come from --id-from.
  bool has_derived_ids() const { return has_derived_ids_; }
  // The columns of --id-from other than the endpoints, ordered by name.
  const std::vector<std::size_t>& get_id_columns() const { return id_columns_; }

  CsvDialect get_dialect() const { return dialect_; }
  bool is_space_padded() const { return is_space_padded_; }
  // Whether every name is quoted, so that the quotes around a value say nothing about it.
  bool is_quoted() const { return is_quoted_; }
  // The size of `file_start` up to the first record after the header.
  std::size_t get_size() const { return size_; }
  // Non-empty records above the header, such as a title.
  std::size_t get_skipped_record_count() const { return skipped_record_count_; }

  // The non-blank cells of each record above the header.
  const std::vector<std::vector<std::string>>& get_titles() const { return titles_; }

  // Whether the start of the file has a --null text without quotes.
  bool has_unquoted_null() const { return has_unquoted_null_; }
  // The label of the nodes whose ids `column` holds, if any.
  std::optional<std::string> find_id_label(const CsvColumn& column) const;
  // The zone that the column's Neo4j options name.
  std::optional<absl::TimeZone> find_time_zone(std::size_t column_index) const;

  HeaderMatch compare_with_row(const std::vector<CsvCell>& cells) const;
  // Whether `cells` equal a record above the header, such as a title or `sep=;`.
  bool is_repeated_title(const std::vector<CsvCell>& cells) const;
  // Whether `cells` could be the title of a concatenated file, if a header follows them.
  bool may_be_title(const std::vector<CsvCell>& cells) const;

  [[noreturn]] void throw_at(std::uint64_t line, std::optional<std::size_t> column_index,
                             std::string_view message) const;

 private:
  void resolve_source(const Schema& schema);
  // Returns the header's line.
  std::uint64_t find_header(std::string_view file_start);
  std::size_t count_key_columns(const std::vector<CsvColumn>& columns) const;
  void check_key_columns(std::uint64_t line) const;
  void resolve_id_columns();
  std::size_t find_id_column(const std::string& name) const;
  void check_columns(std::uint64_t line) const;
  void check_neo4j_columns(std::uint64_t line, const Schema& schema) const;
  void read_titles(std::string_view text);
  void read_first_rows(std::string_view file_start);

  const ImportSource source_;
  const CsvOptions& options_;
  const EdgeTypeDefinition* edge_type_ = nullptr;
  std::vector<PropertyDefinition> targets_;
  std::size_t key_count_ = 0;

  CsvDialect dialect_;
  bool is_space_padded_ = false;
  bool is_quoted_ = false;
  bool has_unquoted_null_ = false;
  std::uint64_t line_ = 1;
  std::vector<std::vector<std::string>> titles_;  // The non-blank cells of each.
  std::size_t size_ = 0;
  std::size_t skipped_record_count_ = 0;
  std::vector<CsvColumn> columns_;
  bool has_derived_ids_ = false;
  std::vector<std::size_t> id_columns_;
  std::string first_key_header_;  // The name in the file of "id" or "from".
};

bool is_blank_cell(const CsvCell& cell);
// Whether `cells` are a line that draws a table, such as `| --- | --- |` or `----+----`.
bool is_separator_record(const std::vector<CsvCell>& cells);
bool has_unquoted_null_text(const std::vector<CsvCell>& cells, const CsvValueFormat& format);
bool is_empty_record(const std::vector<CsvCell>& cells);

}  // namespace epochgraph
