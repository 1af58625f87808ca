#include "tools/csv/csv_suspect_text.h"

#include <algorithm>
#include <array>

#include "base/text.h"
#include "tools/csv/csv_parser.h"

namespace epochgraph {
namespace {

// Of databases, data frames, programming languages and spreadsheets.
constexpr auto kNullMarkers = std::to_array<std::string_view>(
    {"",       "\\N",   "NULL",    "null",   "Null",  "(null)",  "(NULL)",    "<null>",
     "[NULL]", "None",  "none",    "NONE",   "nil",   "<nil>",   "undefined", "NaN",
     "nan",    "NAN",   "NaT",     "NA",     "<NA>",  "N/A",     "n/a",       "#N/A",
     "#NULL!", "#REF!", "#VALUE!", "#NAME?", "#NUM!", "#DIV/0!", "(blank)",   "-"});

// Removes the leading digits of `text`, and returns their number.
std::size_t skip_digits(std::string_view& text) {
  std::size_t count = 0;
  while (count < text.size() && text[count] >= '0' && text[count] <= '9') ++count;
  text.remove_prefix(count);
  return count;
}

// Matches 12.0, 4.11111E+15, 4,1e15 and 4E+15, but not the hexadecimal 4e15.
bool is_float_spelling_of_integer(std::string_view text) {
  if (text.starts_with('-')) text.remove_prefix(1);
  const std::size_t digit_count = skip_digits(text);
  if (digit_count > 0 && text == ".0") return true;
  if (digit_count != 1) return false;
  const bool has_fraction = text.starts_with('.') || text.starts_with(',');
  if (has_fraction) text.remove_prefix(1);
  skip_digits(text);
  if (!text.starts_with('E') && !text.starts_with('e')) return false;
  const bool has_sign = text.substr(1).starts_with('+');
  text.remove_prefix(has_sign ? 2 : 1);
  return (has_fraction || has_sign) && skip_digits(text) > 0 && text.empty();
}

}  // namespace

bool is_null_marker(std::string_view text) {
  // Most ids have a digit, and only a spreadsheet's error does among the markers.
  const auto is_digit = [](char character) { return character >= '0' && character <= '9'; };
  return (text.starts_with('#') || std::ranges::none_of(text, is_digit)) &&
         std::ranges::find(kNullMarkers, text) != kNullMarkers.end();
}

Status check_id_text(std::string_view text) {
  const std::string_view trimmed = trim_spaces(text);
  const bool is_missing = is_null_marker(trimmed);
  if (!is_missing && !is_float_spelling_of_integer(trimmed)) return {};
  return make_error(ErrorCode::kInvalidRequest,
                    "{} {}, or pass --literal-text if it is the real id", quote_text(text),
                    is_missing
                        ? "marks a missing id: remove the row"
                        : "is an id that was converted to a float: export the column as text");
}

Status check_property_text(std::string_view text) {
  if (text != "\\N") return {};
  return make_error(
      ErrorCode::kInvalidRequest,
      R"(\N usually marks a null: pass --null '\N', or --literal-text if it is text)");
}

}  // namespace epochgraph
