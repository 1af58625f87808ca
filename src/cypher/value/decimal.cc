#include "cypher/value/decimal.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <vector>

namespace epochgraph {
namespace {

constexpr std::uint32_t kRoundedTag = UINT32_MAX;
// Beyond this, every decimal is infinite or zero as a float.
constexpr std::int32_t kMaxScale = 400;
constexpr double kMinInexactInteger = 0x1p53;
constexpr __int128 kMinUnscaled = static_cast<__int128>(static_cast<unsigned __int128>(1) << 127);

struct TaggedDecimal {
  Decimal decimal;
  bool is_ambiguous = false;  // Its float does not identify it. Not computed with kExact.
};

// A tag is an index plus 1.
thread_local std::vector<TaggedDecimal> decimals;
thread_local ValuePrecision current_precision = ValuePrecision::kExact;

// Whether the shortest text of `number` has the digits of `unscaled`, which has no trailing zero.
bool has_same_digits(double number, __int128 unscaled) {
  std::array<char, 32> buffer{};
  const char* end =
      std::to_chars(buffer.begin(), buffer.end(), number, std::chars_format::scientific).ptr;
  std::string digits(buffer.cbegin(), std::find(buffer.cbegin(), end, 'e'));
  std::erase(digits, '.');
  return digits == fmt::format("{}", unscaled);
}

const TaggedDecimal& get_tagged_decimal(std::uint32_t tag) {
  GRAPH_CHECK(tag > 0 && tag <= decimals.size(), "decimal {} of {} was discarded", tag,
              decimals.size());
  return decimals[tag - 1];
}

// Returns false on overflow.
bool raise_scale(Decimal& decimal, std::int32_t min_scale) {
  for (; decimal.scale < min_scale; ++decimal.scale) {
    if (__builtin_mul_overflow(decimal.unscaled, 10, &decimal.unscaled)) return false;
  }
  return true;
}

std::optional<Decimal> find_exact_value(const Value& number) {
  if (number.is_int()) return Decimal{number.get_int()};
  if (is_decimal(number))
    return number.get_float_tag() == kRoundedTag ? std::nullopt
                                                 : std::optional(get_decimal(number));
  const double whole = std::trunc(number.get_float());
  if (whole != number.get_float() || std::abs(whole) >= kMinInexactInteger) return std::nullopt;
  return Decimal{static_cast<std::int64_t>(whole)};
}

// Replaces `left` with the result. Returns false if that is not exact.
bool apply_exactly(DecimalOperator decimal_operator, Decimal& left, Decimal right) {
  using enum DecimalOperator;
  if (decimal_operator == kMultiply) {
    left.scale += right.scale;
    return !__builtin_mul_overflow(left.unscaled, right.unscaled, &left.unscaled);
  }
  if (decimal_operator >= kDivide && (right.unscaled == 0 || left.unscaled == kMinUnscaled))
    return false;
  if (decimal_operator == kDivide) {
    while (left.unscaled % right.unscaled != 0) {
      if (!raise_scale(left, left.scale + 1)) return false;
    }
    left = {left.unscaled / right.unscaled, left.scale - right.scale};
    return true;
  }
  if (!raise_scale(left, right.scale) || !raise_scale(right, left.scale)) return false;
  if (decimal_operator == kAdd)
    return !__builtin_add_overflow(left.unscaled, right.unscaled, &left.unscaled);
  if (decimal_operator == kSubtract)
    return !__builtin_sub_overflow(left.unscaled, right.unscaled, &left.unscaled);
  left.unscaled %= right.unscaled;
  return true;
}

}  // namespace

PrecisionScope::PrecisionScope(ValuePrecision precision)
    : previous_precision_(std::exchange(current_precision, precision)) {}

PrecisionScope::~PrecisionScope() { current_precision = previous_precision_; }

bool has_exact_precision() { return current_precision == ValuePrecision::kExact; }

bool has_ambiguous_decimals() {
  return std::ranges::any_of(decimals, &TaggedDecimal::is_ambiguous);
}

bool is_tag_in_use(std::uint32_t tag) {
  if (current_precision == ValuePrecision::kLegacy) return get_tagged_decimal(tag).is_ambiguous;
  return current_precision != ValuePrecision::kRounded;
}

bool has_decimal_text(const Value& value) {
  return is_decimal(value) &&
         (has_exact_precision() || get_tagged_decimal(value.get_float_tag()).is_ambiguous);
}

std::optional<Value> make_decimal(Decimal decimal) {
  if (decimal.unscaled == 0) decimal.scale = 0;
  if (decimal.scale < -kMaxScale || decimal.scale > kMaxScale) return std::nullopt;
  for (; decimal.unscaled != 0 && decimal.unscaled % 10 == 0; --decimal.scale)
    decimal.unscaled /= 10;
  double number = 0;
  if (!absl::SimpleAtod(fmt::format("{}e{}", decimal.unscaled, -decimal.scale), &number) ||
      std::isinf(number)) {
    return std::nullopt;
  }
  decimals.push_back(
      {decimal, !has_exact_precision() && !has_same_digits(number, decimal.unscaled)});
  return Value::make_tagged_float(number, static_cast<std::uint32_t>(decimals.size()));
}

Value make_rounded_decimal(double number) {
  return Value::make_tagged_float(number, has_exact_precision() ? kRoundedTag : 0);
}

void discard_decimals() {
  constexpr std::size_t kMaxRetainedCount = 1024;
  decimals.clear();
  if (decimals.capacity() > kMaxRetainedCount) decimals.shrink_to_fit();
}

Decimal get_decimal(const Value& value) {
  const std::uint32_t tag = value.get_float_tag();
  if (tag == kRoundedTag) {
    throw_error(ErrorCode::kEvaluationError,
                "a decimal in a JSON number has over 15 digits, so it is not exact; apply "
                "toFloat() first, or set the converter's decimal.format to BASE64");
  }
  return get_tagged_decimal(tag).decimal;
}

std::string format_decimal(const Decimal& decimal) {
  const int sign_length = decimal.unscaled < 0 ? 1 : 0;
  std::string text =
      fmt::format("{:0{}}", decimal.unscaled, sign_length + std::max(decimal.scale, 0) + 1);
  if (decimal.scale <= 0) return text.append(static_cast<std::size_t>(-decimal.scale), '0');
  return text.insert(text.size() - static_cast<std::size_t>(decimal.scale), ".");
}

std::optional<std::partial_ordering> compare_decimals(const Value& left, const Value& right) {
  std::optional<Decimal> first = find_exact_value(left);
  std::optional<Decimal> second = find_exact_value(right);
  if (!first || !second) return std::nullopt;
  // An overflow shows the greater magnitude.
  if (!raise_scale(*first, second->scale)) return left.get_number() <=> 0;
  if (!raise_scale(*second, first->scale)) return 0 <=> right.get_number();
  return first->unscaled <=> second->unscaled;
}

std::optional<Value> compute_decimals(DecimalOperator decimal_operator, const Value& left,
                                      const Value& right) {
  std::optional<Decimal> result = find_exact_value(left);
  const std::optional<Decimal> operand = find_exact_value(right);
  if (!result || !operand || !apply_exactly(decimal_operator, *result, *operand))
    return std::nullopt;
  return make_decimal(*result);
}

}  // namespace epochgraph
