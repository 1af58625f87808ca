#include "tools/csv/csv_values.h"

#include <absl/strings/ascii.h>
#include <strings.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/text.h"
#include "tools/csv/csv_suspect_text.h"

namespace epochgraph {
namespace {

bool is_any_of(std::string_view text, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(words, [&](std::string_view word) {
    return text.size() == word.size() && strncasecmp(text.data(), word.data(), word.size()) == 0;
  });
}

template <typename Number>
std::errc parse_number(std::string_view text, Number& number) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return end == text.data() + text.size() ? error : std::errc::invalid_argument;
}

Result<Scalar> parse_integer(std::string_view text, const CsvValueFormat& format) {
  std::int64_t value = 0;
  const std::errc error = parse_number(text, value);
  if (error == std::errc()) return Scalar::make_int(value);
  if (error == std::errc::result_out_of_range)
    return make_value_error(text, "does not fit a 64-bit int");
  // Data frames write an integer column with nulls as 12.0. In 12.000 the dot may group thousands,
  // and past 2^53 the value has already been rounded.
  const std::size_t point_offset = text.find(format.has_decimal_comma ? ',' : '.');
  if (point_offset != text.npos && text.find_first_not_of('0', point_offset + 1) == text.npos &&
      text.size() - point_offset != 4 &&
      parse_number(text.substr(0, point_offset), value) == std::errc() &&
      std::abs(static_cast<double>(value)) < 0x1p53) {
    return Scalar::make_int(value);
  }
  return make_value_error(text,
                          "is not an int: expected digits without grouping, fraction or exponent");
}

Result<Scalar> parse_float(std::string_view text, const CsvValueFormat& format) {
  std::string with_point;
  if (format.has_decimal_comma) {
    if (text.find('.') != text.npos)
      return make_value_error(text, "has a dot, but --decimal-comma is set");
    with_point = text;
    std::ranges::replace(with_point, ',', '.');
  }
  double value = 0;
  if (parse_number(format.has_decimal_comma ? with_point : text, value) == std::errc() &&
      std::isfinite(value)) {
    return Scalar::make_float(value);
  }
  if (!format.has_decimal_comma && text.find(',') != text.npos) {
    return make_value_error(text,
                            "is not a float: remove thousands separators, or pass --decimal-comma");
  }
  return make_value_error(text, "is not a finite float");
}

Result<Scalar> parse_bool(std::string_view text) {
  if (is_any_of(text, {"true", "t", "1", "1.0", "yes", "y"})) return Scalar::make_bool(true);
  if (is_any_of(text, {"false", "f", "0", "0.0", "no", "n"})) return Scalar::make_bool(false);
  return make_value_error(text, "is not a bool: expected true or false");
}

Result<Scalar> parse_typed_value(std::string_view text, ScalarType type,
                                 const CsvValueFormat& format) {
  if (constexpr std::string_view kMinusSign = "\u2212"; text.starts_with(kMinusSign)) {
    return parse_typed_value(fmt::format("-{}", text.substr(kMinusSign.size())), type, format);
  }
  if (type == ScalarType::kInt) return parse_integer(text, format);
  if (type == ScalarType::kFloat) return parse_float(text, format);
  if (type == ScalarType::kBool) return parse_bool(text);
  const Result<TimestampMs> timestamp = parse_csv_timestamp(text, format.timestamps);
  RETURN_IF_ERROR(timestamp);
  return Scalar::make_timestamp(*timestamp);
}

}  // namespace

Result<Scalar> parse_csv_value(const CsvCell& cell, ScalarType type, const CsvValueFormat& format) {
  const std::string_view text = type == ScalarType::kString ? cell.text : trim_spaces(cell.text);
  if ((!cell.is_quoted || type != ScalarType::kString) &&
      (text.empty() || std::ranges::find(format.null_texts, text) != format.null_texts.end())) {
    return Scalar();
  }
  if (type == ScalarType::kString) return Scalar::make_string(text);
  if (!absl::ascii_isdigit(text[0]) && is_any_of(text, {"null", "\\N"})) return Scalar();
  Result<Scalar> value = parse_typed_value(text, type, format);
  if (value || !is_null_marker(text)) return value;
  return make_error(ErrorCode::kInvalidRequest, "{}; if it means null, pass --null '{}'",
                    value.get_error().message, text);
}

Error make_value_error(std::string_view text, std::string_view problem) {
  return make_error(ErrorCode::kInvalidRequest, "{} {}", quote_text(text), problem);
}

}  // namespace epochgraph
