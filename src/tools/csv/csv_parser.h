// RFC 4180 records with any one-byte delimiter, and LF, CRLF or CR line endings. A quote is special
// only at the start of a cell, after optional spaces. The text can be cut into blocks of whole
// records, which are then parsed in parallel. A byte order mark before a record, as concatenated
// files have, is skipped.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace epochgraph {

struct CsvDialect {
  char delimiter = ',';
  // In a quoted cell, a backslash escapes a quote or a backslash, as Spark writes them.
  bool has_backslash_escapes = false;
  bool has_quoting = true;  // Otherwise a quote is an ordinary character.
};

struct CsvCell {
  std::string_view text;  // Without the enclosing quotes, and with escapes undone.
  bool is_quoted = false;
};

class CsvParser {
 public:
  // `text` starts at a record and outlives the parser.
  CsvParser(std::string_view text, CsvDialect dialect) : text_(text), dialect_(dialect) {}

  bool is_at_end() const { return offset_ == text_.size(); }
  // The offset of the next record.
  std::size_t get_offset() const { return offset_; }
  // Parses the next record. The cells are valid until the next call. On failure, `cells` holds
  // the cells before the malformed one.
  Status parse_record(std::vector<CsvCell>& cells);

 private:
  Result<CsvCell> parse_quoted_cell(std::size_t quote_offset);

  std::string_view text_;
  CsvDialect dialect_;
  std::size_t offset_ = 0;
  std::deque<std::string> unescaped_texts_;
};

// The size of the longest prefix of `text` that certainly consists of whole records, whatever
// follows.
std::size_t find_last_record_end(std::string_view text, CsvDialect dialect);
// Whether the whole records of `text` are malformed without backslash escapes, and valid with them.
// A value beyond `column_count` cells makes a record malformed. Unless `is_whole_file`, the last
// record may be cut off, and counts against neither dialect.
bool needs_backslash_escapes(std::string_view text, char delimiter, std::size_t column_count,
                             bool is_whole_file);
std::uint64_t count_line_breaks(std::string_view text);
// Removes spaces, tabs and no-break spaces from both ends.
std::string_view trim_spaces(std::string_view text);

}  // namespace epochgraph
