#include "cli/text_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

namespace epochgraph {
namespace {

// A wider cell overflows its column, so that one long value does not pad every row.
constexpr std::size_t kMaxColumnWidth = 120;
constexpr std::string_view kLeftToRightMark = "\xe2\x80\x8e";

// Whether the first character of `text` is in the inclusive range. UTF-8 sorts by code point.
bool starts_in_range(std::string_view text, std::string_view first, std::string_view last) {
  return text >= first && text.substr(0, last.size()) <= last;
}

// Embeddings and overrides (U+202A to U+202E) and isolates (U+2066 to U+2069) can reverse any text.
std::optional<unsigned> find_leading_bidi_control(std::string_view text) {
  if (text.size() < 3 || text[0] != '\xe2') return std::nullopt;
  const unsigned code_point = 0x2000U | (text[1] & 0x3fU) << 6 | (text[2] & 0x3fU);
  const bool is_control = (code_point >= 0x202a && code_point <= 0x202e) ||
                          (code_point >= 0x2066 && code_point <= 0x2069);
  return is_control ? std::optional(code_point) : std::nullopt;
}

// The Unicode blocks of right-to-left scripts, and the right-to-left mark.
bool starts_right_to_left(std::string_view text) {
  return starts_in_range(text, "\u0590", "\u08ff") || text.starts_with("\xe2\x80\x8f") ||
         starts_in_range(text, "\ufb1d", "\ufdff") || starts_in_range(text, "\ufe70", "\ufefe") ||
         starts_in_range(text, "\U00010800", "\U00010fff") ||
         starts_in_range(text, "\U0001e800", "\U0001efff");
}

// A terminal with bidirectional layout would move the following digits and cells to the left of
// right-to-left text. Marks end such text at the end of its JSON string or cell.
std::string enclose_right_to_left_text(std::string_view cell) {
  std::string text;
  bool is_open = false;
  for (std::size_t index = 0; index < cell.size(); ++index) {
    if (cell[index] == '"' && std::exchange(is_open, false)) text += kLeftToRightMark;
    is_open |= (cell[index] & 0x80) != 0 && starts_right_to_left(cell.substr(index));
    text += cell[index];
  }
  if (is_open) text += kLeftToRightMark;
  if (text.size() > cell.size()) text.insert(0, kLeftToRightMark);
  return text;
}

}  // namespace

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const auto byte = static_cast<unsigned char>(text[index]);
    const auto next_byte =
        static_cast<unsigned char>(index + 1 < text.size() ? text[index + 1] : 0);
    if (byte == '\n' || byte == '\t' || byte == '\r') {
      escaped += byte == '\n' ? "\\n" : byte == '\t' ? "\\t" : "\\r";
    } else if (byte < 0x20 || byte == 0x7f) {
      escaped += fmt::format("\\u{:04x}", byte);
    } else if (byte == 0xc2 && next_byte >= 0x80 && next_byte < 0xa0) {
      escaped += fmt::format("\\u{:04x}", next_byte);
      ++index;
    } else if (const auto code_point = find_leading_bidi_control(text.substr(index))) {
      escaped += fmt::format("\\u{:04x}", *code_point);
      index += 2;
    } else {
      escaped.push_back(text[index]);
    }
  }
  return escaped;
}

void print_error(std::string_view message) {
  std::string text;
  for (std::size_t begin = 0; begin <= message.size();) {
    const std::size_t end = std::min(message.find('\n', begin), message.size());
    text += escape_control_characters(message.substr(begin, end - begin)) + '\n';
    begin = end + 1;
  }
  fmt::print(stderr, "error: {}", text);
}

void print_json(std::string_view json) { fmt::print("{}\n", escape_control_characters(json)); }

std::size_t measure_display_width(std::string_view text) {
  // fmt pads by display width, so the padding that it adds reveals that width.
  const std::size_t padded_width = text.size() + 1;
  return padded_width - (fmt::formatted_size("{:<{}}", text, padded_width) - text.size());
}

std::string format_table(std::vector<std::vector<std::string>> rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (std::vector<std::string>& row : rows) {
    for (std::size_t column = 0; column < widths.size(); ++column) {
      row[column] = escape_control_characters(row[column]);
      widths[column] =
          std::clamp(measure_display_width(row[column]), widths[column], kMaxColumnWidth);
    }
  }
  std::string table;
  for (const std::vector<std::string>& row : rows) {
    for (std::size_t column = 0; column + 1 < widths.size(); ++column) {
      const std::size_t width = std::min(measure_display_width(row[column]), widths[column]);
      table.append(enclose_right_to_left_text(row[column])).append(widths[column] - width, ' ');
      table += " | ";
    }
    table += enclose_right_to_left_text(row.back()) + "\n";
    if (&row != &rows.front()) continue;
    for (const std::size_t& width : widths)
      table += std::string(width, '-') + (&width == &widths.back() ? "\n" : "-+-");
  }
  return table;
}

}  // namespace epochgraph
