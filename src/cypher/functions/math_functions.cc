// Numeric, logarithmic and trigonometric functions.
#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <numbers>

#include "base/hash.h"
#include "base/text.h"
#include "cypher/functions/function_tables.h"
#include "cypher/functions/operators.h"
#include "cypher/value/decimal.h"

namespace epochgraph {
namespace {

using enum ValueType;

template <double (*compute)(double)>
FunctionDefinition define_float_function(std::string_view name) {
  return {name, {kNumberType}, kFloat, [](FunctionArguments arguments, const FunctionContext&) {
            return Value::make_float(compute(arguments[0].get_number()));
          }};
}

double compute_cotangent(double angle) { return 1 / std::tan(angle); }
double compute_haversine(double angle) { return (1 - std::cos(angle)) / 2; }
double convert_to_degrees(double radians) { return radians * (180 / std::numbers::pi); }
double convert_to_radians(double degrees) { return degrees * (std::numbers::pi / 180); }

Value compute_absolute(FunctionArguments arguments, const FunctionContext&) {
  const Value& number = arguments[0];
  if (number.is_float() && !is_decimal(number))
    return Value::make_float(std::fabs(number.get_float()));
  return number.get_number() < 0 ? apply_operator(UnaryOperator::kNegate, number) : number;
}

Value compute_sign(FunctionArguments arguments, const FunctionContext&) {
  const double number = arguments[0].get_number();
  return Value::make_int(number < 0 ? -1 : (number > 0 ? 1 : 0));
}

Value compute_atan2(FunctionArguments arguments, const FunctionContext&) {
  return Value::make_float(std::atan2(arguments[0].get_number(), arguments[1].get_number()));
}

Value test_nan(FunctionArguments arguments, const FunctionContext&) {
  return Value::make_bool(std::isnan(arguments[0].get_number()));
}

Value get_pi(FunctionArguments, const FunctionContext&) {
  return Value::make_float(std::numbers::pi);
}

Value get_e(FunctionArguments, const FunctionContext&) {
  return Value::make_float(std::numbers::e);
}

// SplitMix64.
Value draw_random(FunctionArguments, const FunctionContext& context) {
  const std::uint64_t bits =
      (context.random_state += kGoldenRatioBits) ^ (context.epoch.value * 0xd1342543de82ef95);
  return Value::make_float(convert_to_fraction(mix_bits(bits)));
}

// `discarded` is the non-zero digits after the last kept one, which is odd if `is_odd`.
bool rounds_away_from_zero(std::string_view mode, std::string_view discarded, bool is_negative,
                           bool is_odd) {
  const bool is_inexact = !discarded.empty();
  if (mode == "UP") return is_inexact;
  if (mode == "DOWN") return false;
  if (mode == "CEILING") return is_inexact && !is_negative;
  if (mode == "FLOOR") return is_inexact && is_negative;
  if (mode == "HALF_UP") return discarded >= "5";
  if (mode == "HALF_DOWN") return discarded > "5";
  if (mode == "HALF_EVEN") return discarded > "5" || (discarded == "5" && is_odd);
  throw_error(ErrorCode::kEvaluationError,
              "round() has no mode {}; use UP, DOWN, CEILING, FLOOR, HALF_UP, HALF_DOWN, HALF_EVEN",
              quote_text(mode));
}

// Rounds the shortest decimal text of `number`, so that 1.005 gives 1.01.
double round_decimal(double number, std::size_t precision, std::string_view mode) {
  std::array<char, 400> buffer{};
  const std::string_view text(
      buffer.data(),
      std::to_chars(buffer.begin(), buffer.end(), std::fabs(number), std::chars_format::fixed).ptr);
  const std::size_t point = text.find('.');
  const std::size_t kept_size =
      point == std::string_view::npos ? text.size() : std::min(text.size(), point + 1 + precision);
  std::string digits = "0" + std::string(text.substr(0, kept_size));
  std::erase(digits, '.');
  if (!rounds_away_from_zero(mode, text.substr(kept_size), number < 0, digits.back() % 2 == 1)) {
    if (kept_size == text.size()) return number + 0.0;  // Never -0.0.
  } else {
    const std::size_t carry_index = digits.find_last_not_of('9');
    ++digits[carry_index];
    std::fill(digits.begin() + static_cast<std::ptrdiff_t>(carry_index) + 1, digits.end(), '0');
  }
  const double magnitude = std::strtod(fmt::format("{}e-{}", digits, precision).c_str(), nullptr);
  return number < 0 && magnitude != 0 ? -magnitude : magnitude;
}

Value round_number(FunctionArguments arguments, const FunctionContext&) {
  const double number = arguments[0].get_number();
  const double precision = arguments.size() > 1 ? arguments[1].get_number() : 0;
  if (!(precision >= 0)) {
    throw_error(ErrorCode::kEvaluationError, "the precision of round() must not be negative");
  }
  if (!std::isfinite(number)) return arguments[0];
  if (precision == 0 && arguments.size() < 3) {  // Ties go toward positive infinity.
    const double lower = std::floor(number);
    return Value::make_float(number - lower >= 0.5 ? lower + 1 : lower + 0.0);  // Never -0.0.
  }
  return Value::make_float(
      round_decimal(number, static_cast<std::size_t>(std::min(precision, 1000.0)),
                    arguments.size() > 2 ? arguments[2].get_string() : "HALF_UP"));
}

}  // namespace

std::vector<FunctionDefinition> list_math_functions() {
  return {
      {"abs", {kNumberType}, kNumberType, compute_absolute},
      {"sign", {kNumberType}, kInt, compute_sign},
      {"round", {kNumberType, kNumberType, kString}, kFloat, round_number, 2},
      {"isNaN", {kNumberType}, kBool, test_nan},
      {"atan2", {kNumberType, kNumberType}, kFloat, compute_atan2},
      {"pi", {}, kFloat, get_pi},
      {"e", {}, kFloat, get_e},
      {.name = "rand", .result_type = kFloat, .implementation = draw_random, .is_volatile = true},
      define_float_function<std::ceil>("ceil"),
      define_float_function<std::floor>("floor"),
      define_float_function<std::sqrt>("sqrt"),
      define_float_function<std::exp>("exp"),
      define_float_function<std::log>("log"),
      define_float_function<std::log10>("log10"),
      define_float_function<std::sin>("sin"),
      define_float_function<std::cos>("cos"),
      define_float_function<std::tan>("tan"),
      define_float_function<std::asin>("asin"),
      define_float_function<std::acos>("acos"),
      define_float_function<std::atan>("atan"),
      define_float_function<compute_cotangent>("cot"),
      define_float_function<compute_haversine>("haversin"),
      define_float_function<convert_to_degrees>("degrees"),
      define_float_function<convert_to_radians>("radians"),
  };
}

}  // namespace epochgraph
