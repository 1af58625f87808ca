#include "cypher/functions/conversion.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <re2/re2.h>

#include <array>
#include <charconv>
#include <cmath>

#include "base/text.h"
#include "cypher/value/datetime.h"
#include "cypher/value/decimal.h"
#include "cypher/value/duration.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

// Such as 1.0, 0.001, 1.0E-4, 1.2345E7 or NaN.
std::string format_float(double value) {
  if (std::isnan(value)) return "NaN";
  if (std::isinf(value)) return value > 0 ? "Infinity" : "-Infinity";
  const bool is_fixed = value == 0 || (std::fabs(value) >= 1e-3 && std::fabs(value) < 1e7);
  std::array<char, 64> buffer{};
  const std::string text(buffer.data(), std::to_chars(buffer.begin(), buffer.end(), value,
                                                      is_fixed ? std::chars_format::fixed
                                                               : std::chars_format::scientific)
                                            .ptr);
  const std::size_t exponent_offset = text.find('e');
  std::string mantissa = text.substr(0, exponent_offset);
  if (mantissa.find('.') == std::string::npos) mantissa += ".0";
  if (is_fixed) return mantissa;
  return fmt::format("{}E{}", mantissa, std::stoi(text.substr(exponent_offset + 1)));
}

std::string strip_whitespace(std::string_view text) {
  std::string stripped(text);
  absl::StripAsciiWhitespace(&stripped);
  return stripped;
}

}  // namespace

Value convert_to_string(const Value& value) {
  switch (value.get_type()) {
    case ValueType::kString:
      return value;
    case ValueType::kInt:
      return Value::make_string(std::to_string(value.get_int()));
    case ValueType::kFloat:
      return Value::make_string(has_decimal_text(value) ? format_decimal(get_decimal(value))
                                                        : format_float(value.get_float()));
    case ValueType::kBool:
      return Value::make_string(value.get_bool() ? "true" : "false");
    case ValueType::kDuration:
      return Value::make_string(format_duration_value(value.get_duration()));
    default:
      return value.is_temporal() ? Value::make_string(format_temporal(value)) : Value();
  }
}

Value convert_to_integer(const Value& value) {
  if (value.is_int()) return value;
  if (is_decimal(value))
    return convert_to_integer(Value::make_string(format_decimal(get_decimal(value))));
  if (value.is_bool()) return Value::make_int(value.get_bool() ? 1 : 0);
  if (value.is_string()) {
    std::int64_t integer = 0;
    if (absl::SimpleAtoi(std::string(value.get_string()), &integer))
      return Value::make_int(integer);
    // A float would round the digits before the point.
    static const RE2 kDecimalFormat(R"(\s*([-+]?\d+)(?:\.\d*)?\s*)");
    if (std::string digits; RE2::FullMatch(value.get_string(), kDecimalFormat, &digits)) {
      if (absl::SimpleAtoi(digits, &integer)) return Value::make_int(integer);
      throw_error(ErrorCode::kEvaluationError, "integer overflow: {} exceeds 64 bits",
                  quote_text(digits));
    }
  }
  const Value number = convert_to_float(value);
  if (number.is_null() || std::isnan(number.get_float())) return {};
  if (value.is_string() && value.get_string().find("Infinity") != std::string_view::npos) return {};
  const std::optional<Scalar> integer =
      convert_to_scalar(Value::make_float(std::trunc(number.get_float())), ScalarType::kInt);
  if (!integer) {
    throw_error(ErrorCode::kEvaluationError, "integer overflow: {} exceeds 64 bits",
                number.get_float());
  }
  return Value::from_scalar(*integer);
}

Value convert_to_float(const Value& value) {
  if (value.is_number()) return Value::make_float(value.get_number());
  if (!value.is_string()) return {};
  const std::string text = strip_whitespace(value.get_string());
  const bool is_numeric = text.find_first_not_of("0123456789+-.eE") == std::string::npos ||
                          text == "NaN" || text.ends_with("Infinity");
  double number = 0;
  return is_numeric && absl::SimpleAtod(text, &number) ? Value::make_float(number) : Value();
}

Value convert_to_boolean(const Value& value) {
  if (value.is_bool()) return value;
  if (value.is_int()) return Value::make_bool(value.get_int() != 0);
  if (!value.is_string()) return {};
  const std::string text = strip_whitespace(value.get_string());
  if (are_equal_ignoring_case(text, "true")) return Value::make_bool(true);
  return are_equal_ignoring_case(text, "false") ? Value::make_bool(false) : Value();
}

Value convert_whole_float(const Value& value) {
  if (!value.is_float()) return value;
  const double number = value.get_float();
  const bool is_safe_integer = std::fabs(number) < 0x1p53 && std::trunc(number) == number;
  return is_safe_integer ? Value::make_int(static_cast<std::int64_t>(number)) : value;
}

}  // namespace epochgraph
