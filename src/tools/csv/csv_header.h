// Finds the header of a CSV file and its dialect, and checks its columns against the schema.
// Failures throw an ErrorException that names the file, the line and the column.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tools/csv/csv_columns.h"
#include "tools/csv/csv_summary_rows.h"
#include "tools/csv/csv_values.h"

namespace epochgraph {

struct ColumnTimestampFormat {
  std::string column;  // A header's name or a property.
  TimestampFormat format;
};

struct ColumnTimeZone {
  std::string column;  // As in ColumnTimestampFormat.
  absl::TimeZone zone;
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

// One value of --header or --no-header.
struct HeaderDeclaration {
  std::string scope;  // As in ScopedColumns.
  bool has_header = true;
};

// The meaning of a quoted null marker in a string column.
enum class QuotedNullPolicy : std::uint8_t { kRefuse, kText, kNull };

struct CsvOptions {
  std::string encoding;  // Of the files that `file_encodings` lacks.
  std::vector<FileEncoding> file_encodings;
  bool has_quoting = true;
  // A quoted cell may have a line break, and a pair of literal backslashes.
  bool is_quoting_confirmed = false;
  std::optional<char> delimiter;  // Detected from the header if absent.
  bool has_backslash_escapes = false;
  bool detects_backslash_escapes = true;  // From the start of each file.
  QuotedNullPolicy quoted_null = QuotedNullPolicy::kRefuse;
  std::vector<HeaderDeclaration> header_declarations;
  std::optional<bool> trims_spaces;  // Around unquoted text. As in the header if absent.
  bool skips_titles = false;         // Even a valid row is skipped above the header.
  bool are_rows_literal = false;  // No row below the header is a header, title or separator line.
  std::vector<ColumnRule> column_rules;
  std::vector<ScopedColumns> id_columns;  // For edge files without the id column of their type.
  bool is_text_literal = false;           // Skips the checks of csv_suspect_text.h.
  SummaryRowPolicy summary_rows = SummaryRowPolicy::kRefuse;
  bool omits_null_properties = false;  // Otherwise a null clears the stored value.
  bool keeps_stored_ttl = false;       // That includes a null in the property of a ttl.
  // Whether Parquet values become ids as in release 0.3.0: for all ids, or if that is absent, for
  // those whose IdColumn::owner_hash is listed.
  std::optional<bool> has_legacy_ids;
  std::set<std::uint64_t> legacy_id_owners;
  bool has_legacy_values = false;  // Properties are read as in that release too.
  // By KeyColumn::name_hash: the type as which a column of --id-from is hashed, if not its own.
  std::map<std::uint64_t, ScalarType> key_types;
  CsvValueFormat value_format;
  std::vector<ColumnTimestampFormat> column_formats;  // Replace the formats of `value_format`.
  std::vector<ColumnTimeZone> column_zones;           // Replace its zone.

  // Whether a row that may be a header, title or separator line is data instead of an error.
  bool loads_ambiguous_rows() const { return are_rows_literal || is_text_literal; }
};

enum class HeaderMatch : std::uint8_t {
  kNone,
  kRepeated,   // Concatenated files repeat their header.
  kAmbiguous,  // Either data, or a header with other columns, order or spelling.
};

// The beginning of a file's text.
struct FileStart {
  std::string_view text;
  bool is_whole_file = false;
};

class CsvHeader {
 public:
  // `schema` and `options` outlive this object.
  CsvHeader(ImportSource source, const Schema& schema, const CsvOptions& options,
            const FileStart& start);
  // For a file that declares its columns, and has rows instead of lines.
  CsvHeader(ImportSource source, const Schema& schema, const CsvOptions& options,
            std::span<const std::string> column_names);
  CsvHeader(const CsvHeader&) = delete;
  CsvHeader& operator=(const CsvHeader&) = delete;

  const ImportSource& get_source() const { return source_; }
  // The keys, then the properties.
  const std::vector<PropertyDefinition>& get_targets() const { return targets_; }
  std::size_t get_key_count() const { return key_count_; }
  // The file's own columns, then one for each of get_partition_cells.
  const std::vector<CsvColumn>& get_columns() const { return columns_; }
  std::span<const CsvColumn> get_stored_columns() const {
    return std::span(columns_).first(columns_.size() - partition_cells_.size());
  }
  // The values of the file's directories whose names it has no column for.
  const std::vector<CsvCell>& get_partition_cells() const { return partition_cells_; }
  std::optional<std::size_t> find_column(std::string_view target_name) const;
  // The columns that the latest_by rules of other columns name. They must have a value.
  const std::vector<std::size_t>& get_order_columns() const { return order_columns_; }
  std::optional<std::size_t> find_ttl_column() const;
  // The columns that an option names by header, target or #N; or else those with a similar header.
  std::vector<std::size_t> select_columns(std::string_view option_name,
                                          const std::string& name) const;
  // Whether the edges' ids come from --id-from.
  bool has_derived_ids() const { return has_derived_ids_; }
  // The columns of --id-from other than the endpoints, ordered by name.
  const std::vector<std::size_t>& get_id_columns() const { return id_columns_; }

  CsvDialect get_dialect() const { return dialect_; }
  // Whether spaces around unquoted text are padding. Unknown without a header or an option.
  std::optional<bool> is_space_padded() const;
  // Whether no name is unquoted, so that the quotes around a value say nothing about it.
  bool is_quoted() const { return is_quoted_; }
  // The offset of the header in the FileStart.
  std::size_t get_offset() const { return offset_; }
  // The size of the FileStart up to the first record after the header.
  std::size_t get_size() const { return size_; }
  // Non-empty records above the header, such as a title.
  std::size_t get_skipped_record_count() const { return skipped_record_count_; }

  // The label of the nodes whose ids `column` holds, if any.
  std::optional<std::string> find_id_label(const CsvColumn& column) const;
  // The zone that the column's Neo4j options name, or else --timezone COLUMN=ZONE.
  std::optional<absl::TimeZone> find_time_zone(std::size_t column_index) const;

  HeaderMatch compare_with_row(const std::vector<CsvCell>& cells) const;
  // Whether `cells` equal a record above the header, such as a title or `sep=;`.
  bool is_repeated_title(const std::vector<CsvCell>& cells) const;
  // Whether `cells` could be the title of a concatenated file, if a header follows them.
  bool may_be_title(const std::vector<CsvCell>& cells) const;

  // Fails for a quoted line break unless an option allows it, and then sets `column_index`.
  Status check_line_breaks(const std::vector<CsvCell>& cells, std::size_t& column_index) const;
  // Such as "line 7" or "row 7".
  std::string format_position(std::uint64_t line) const;
  [[noreturn]] void throw_at(std::uint64_t line, std::optional<std::size_t> column_index,
                             std::string_view message) const;

 private:
  void resolve_source(const Schema& schema);
  void resolve_header_declaration();
  void find_header(std::string_view file_start);
  void add_partition_columns();
  void resolve_columns(const Schema& schema);
  bool has_words_as_int_ids() const;
  bool has_rule_for_later_position() const;
  void check_positional_header(std::string_view file_start) const;
  std::size_t count_key_columns(const std::vector<CsvColumn>& columns) const;
  void check_key_columns(std::uint64_t line) const;
  void resolve_id_columns();
  void resolve_order_columns();
  void check_columns(std::uint64_t line) const;
  void check_neo4j_columns(std::uint64_t line, const Schema& schema) const;
  void read_titles(std::string_view text);
  void skip_separator_line(std::string_view file_start);

  const ImportSource source_;
  const CsvOptions& options_;
  const EdgeTypeDefinition* edge_type_ = nullptr;
  std::vector<PropertyDefinition> targets_;
  std::size_t key_count_ = 0;

  CsvDialect dialect_;
  bool is_space_padded_ = false;
  bool is_quoted_ = false;
  std::uint64_t line_ = 1;                        // 0 if the file has no lines.
  std::vector<std::vector<std::string>> titles_;  // The non-blank cells of each.
  std::optional<bool> is_header_present_;         // As declared by --header or --no-header.
  std::size_t offset_ = 0;
  std::size_t size_ = 0;
  std::size_t skipped_record_count_ = 0;
  std::vector<CsvColumn> columns_;
  std::vector<CsvCell> partition_cells_;      // They point into `source_`.
  std::vector<std::size_t> node_id_columns_;  // "id" of a node file, or "from" and "to".
  std::vector<std::size_t> order_columns_;
  bool has_derived_ids_ = false;
  std::vector<std::size_t> id_columns_;
};

bool is_blank_cell(const CsvCell& cell);
// Whether `cells` are a line that draws a table, such as `| --- | --- |` or `----+----`.
bool is_separator_record(const std::vector<CsvCell>& cells);
bool is_empty_record(const std::vector<CsvCell>& cells);

}  // namespace epochgraph
