#include "tools/csv/csv_parser.h"

#include <algorithm>

#include "base/text.h"

namespace epochgraph {
namespace {

constexpr std::size_t kNotFound = std::string_view::npos;

bool is_line_break(char character) { return character == '\n' || character == '\r'; }

// Whether the character at `offset`, inside a quoted cell, escapes the next one.
bool is_escape(std::string_view text, std::size_t offset, CsvDialect dialect) {
  const std::string_view pair = text.substr(offset, 2);
  return pair == R"("")" || (dialect.has_backslash_escapes && (pair == R"(\")" || pair == R"(\\)"));
}

// Returns the offset of the quote that closes the cell opened at `opening_offset`.
std::size_t find_closing_quote(std::string_view text, std::size_t opening_offset,
                               CsvDialect dialect) {
  for (std::size_t offset = opening_offset + 1;; ++offset) {
    offset =
        dialect.has_backslash_escapes ? text.find_first_of("\"\\", offset) : text.find('"', offset);
    if (offset == kNotFound) return offset;
    if (is_escape(text, offset, dialect)) {
      ++offset;
    } else if (text[offset] == '"') {
      return offset;
    }
  }
}

bool are_records_valid(std::string_view text, CsvDialect dialect, std::size_t column_count) {
  std::vector<CsvCell> cells;
  for (CsvParser parser(text, dialect); !parser.is_at_end();) {
    if (!parser.parse_record(cells)) return false;
    for (std::size_t index = column_count; index < cells.size(); ++index) {
      if (!trim_spaces(cells[index].text).empty()) return false;
    }
  }
  return true;
}

bool is_opening_quote(std::string_view text, std::size_t offset, char delimiter) {
  while (offset > 0 && text[offset - 1] == ' ') --offset;
  if (offset > 0 && text[offset - 1] == delimiter) return true;
  if (offset >= 3 && strip_byte_order_mark(text.substr(offset - 3, 3)).empty()) offset -= 3;
  return offset == 0 || is_line_break(text[offset - 1]);
}

}  // namespace

Status CsvParser::parse_record(std::vector<CsvCell>& cells) {
  cells.clear();
  if (!unescaped_texts_.empty()) unescaped_texts_.clear();
  offset_ = text_.size() - strip_byte_order_mark(text_.substr(offset_)).size();
  while (true) {
    std::size_t end = offset_;
    while (end < text_.size() && text_[end] == ' ') ++end;
    if (end < text_.size() && text_[end] == '"' && dialect_.has_quoting) {
      const Result<CsvCell> cell = parse_quoted_cell(end);
      RETURN_IF_ERROR(cell);
      cells.push_back(*cell);
    } else {
      while (end < text_.size() && text_[end] != dialect_.delimiter && !is_line_break(text_[end]))
        ++end;
      cells.push_back({text_.substr(offset_, end - offset_)});
      offset_ = end;
    }
    if (is_at_end()) return {};
    const char terminator = text_[offset_++];
    if (terminator == dialect_.delimiter) continue;
    if (terminator == '\r' && !is_at_end() && text_[offset_] == '\n') ++offset_;
    return {};
  }
}

Result<CsvCell> CsvParser::parse_quoted_cell(std::size_t quote_offset) {
  const std::size_t closing_offset = find_closing_quote(text_, quote_offset, dialect_);
  if (closing_offset == kNotFound)
    return make_error(
        ErrorCode::kInvalidRequest,
        "the opening quote is never closed; pass --quoting none if quotes are ordinary text");
  offset_ = std::min(text_.find_first_not_of(' ', closing_offset + 1), text_.size());
  if (!is_at_end() && text_[offset_] != dialect_.delimiter && !is_line_break(text_[offset_])) {
    return make_error(ErrorCode::kInvalidRequest,
                      "text follows the closing quote; a quote inside a quoted cell is written "
                      "twice, or after a backslash with --backslash-escapes; pass --quoting none "
                      "if quotes are ordinary text");
  }
  const std::string_view contents =
      text_.substr(quote_offset + 1, closing_offset - quote_offset - 1);
  if (contents.find('"') == kNotFound && !dialect_.has_backslash_escapes) {
    return CsvCell{contents, true};
  }
  std::string& unescaped = unescaped_texts_.emplace_back();
  for (std::size_t index = 0; index < contents.size(); ++index) {
    if (is_escape(contents, index, dialect_)) ++index;
    unescaped.push_back(contents[index]);
  }
  return CsvCell{unescaped, true};
}

std::size_t find_last_record_end(std::string_view text, CsvDialect dialect) {
  // A final CR may be the first half of CRLF.
  if (text.ends_with('\r')) text.remove_suffix(1);
  std::size_t record_end = 0;
  for (std::size_t unquoted_begin = 0; unquoted_begin < text.size();) {
    std::size_t quote_offset = dialect.has_quoting ? text.find('"', unquoted_begin) : kNotFound;
    while (quote_offset != kNotFound && !is_opening_quote(text, quote_offset, dialect.delimiter)) {
      quote_offset = text.find('"', quote_offset + 1);
    }
    std::size_t offset = std::min(quote_offset, text.size());
    while (offset > unquoted_begin && !is_line_break(text[offset - 1])) --offset;
    if (offset > unquoted_begin) record_end = offset;
    const std::size_t closing_offset =
        quote_offset == kNotFound ? kNotFound : find_closing_quote(text, quote_offset, dialect);
    if (closing_offset == kNotFound) break;
    unquoted_begin = closing_offset + 1;
  }
  return record_end;
}

bool needs_backslash_escapes(std::string_view text, char delimiter, std::size_t column_count,
                             bool is_whole_file) {
  if (text.find(R"(\")") == kNotFound) return false;
  const auto is_valid = [&](CsvDialect dialect) {
    const std::size_t size = is_whole_file ? text.size() : find_last_record_end(text, dialect);
    return are_records_valid(text.substr(0, size), dialect, column_count);
  };
  return is_valid({delimiter, true}) && !is_valid({delimiter});
}

std::uint64_t count_line_breaks(std::string_view text) {
  // The compiler vectorizes only a loop of constant length. The import's reader is serial.
  constexpr std::size_t kGroupBytes = 128;
  std::uint64_t count = 0;
  std::string_view rest = text;
  for (; rest.size() >= kGroupBytes; rest.remove_prefix(kGroupBytes)) {
    std::uint8_t group_count = 0;
    for (std::size_t index = 0; index < kGroupBytes; ++index)
      group_count += rest[index] == '\n' ? 1 : 0;
    count += group_count;
  }
  count += std::ranges::count(rest, '\n');
  for (std::size_t offset = text.find('\r'); offset != kNotFound;
       offset = text.find('\r', offset + 1)) {
    if (offset + 1 == text.size() || text[offset + 1] != '\n') ++count;
  }
  return count;
}

std::string_view trim_spaces(std::string_view text) {
  constexpr std::string_view kNoBreakSpace = "\xc2\xa0";
  while (text.starts_with(' ') || text.starts_with('\t') || text.starts_with(kNoBreakSpace)) {
    text.remove_prefix(text[0] == kNoBreakSpace[0] ? kNoBreakSpace.size() : 1);
  }
  while (text.ends_with(' ') || text.ends_with('\t') || text.ends_with(kNoBreakSpace)) {
    text.remove_suffix(text.back() == kNoBreakSpace[1] ? kNoBreakSpace.size() : 1);
  }
  return text;
}

}  // namespace epochgraph
