// The decimals of a Kafka message. Each is the nearest float, tagged with its exact value, which
// arithmetic, comparisons and the conversions to text and to an integer use. No query has any.
// Threads: the exact values are in a table of the thread, like a Value's reference counts.
#pragma once

#include <compare>
#include <optional>
#include <string>

#include "cypher/value/value.h"

namespace epochgraph {

// The number unscaled * 10^-scale.
struct Decimal {
  __int128 unscaled = 0;
  std::int32_t scale = 0;
};

// How this thread reads a message's values, for the ids that release 0.3.0 stored.
enum class ValuePrecision : std::uint8_t {
  kExact,
  kLegacyText,  // Exact arithmetic, and the text of kLegacy.
  kLegacy,      // As in 0.3.0, except for a decimal that its float does not identify.
  kRounded,     // As in 0.3.0: every decimal is a plain float.
};

class PrecisionScope {
 public:
  explicit PrecisionScope(ValuePrecision precision);
  PrecisionScope(const PrecisionScope&) = delete;
  PrecisionScope& operator=(const PrecisionScope&) = delete;
  ~PrecisionScope();

 private:
  ValuePrecision previous_precision_;
};

bool has_exact_precision();

// Returns nullopt outside the range of a float.
std::optional<Value> make_decimal(Decimal decimal);
// A decimal whose digits are lost. Only with kExact does it differ from a plain float.
Value make_rounded_decimal(double number);
// Invalidates this thread's decimals.
void discard_decimals();

// True if the float of some decimal of this thread does not identify it.
bool has_ambiguous_decimals();
// Whether the current ValuePrecision uses the exact value of `tag`.
bool is_tag_in_use(std::uint32_t tag);

inline bool is_decimal(const Value& value) {
  return value.is_float() && value.get_float_tag() != 0 && is_tag_in_use(value.get_float_tag());
}
// True for a decimal whose text under the current ValuePrecision is not that of its float.
bool has_decimal_text(const Value& value);
// Its `unscaled` has no trailing zero. Requires is_decimal(value). Throws ErrorException for a
// rounded decimal.
Decimal get_decimal(const Value& value);

// Plain notation, without trailing fractional zeros.
std::string format_decimal(const Decimal& decimal);

// Each operand is a decimal or an integer. Returns nullopt if one of them is rounded.
std::optional<std::partial_ordering> compare_decimals(const Value& left, const Value& right);

// In the order of BinaryOperator.
enum class DecimalOperator : std::uint8_t { kAdd, kSubtract, kMultiply, kDivide, kModulo };

// Returns nullopt unless each operand is an exact decimal, an integer or a whole float, and the
// result is exact in 128 bits.
std::optional<Value> compute_decimals(DecimalOperator decimal_operator, const Value& left,
                                      const Value& right);

}  // namespace epochgraph
