#include "query/subrequest/value_vector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>

namespace epochgraph {
namespace {

using enum ValueVector::Type;
using Lane = ValueVector::Lane;

double read_float(std::int64_t bits) { return std::bit_cast<double>(bits); }
Lane make_float_lane(double value) { return {kFloat, std::bit_cast<std::int64_t>(value)}; }
Lane make_int_lane(std::int64_t value, bool has_error) {
  return {has_error ? kUnsupported : kInt, value};
}
bool has_only(const ValueVector& vector, unsigned types) {
  return (vector.get_value_types() & ~types) == 0;
}
std::int64_t select_bits(bool is_first, std::int64_t first, std::int64_t second) {
  return second ^ ((first ^ second) & -static_cast<std::int64_t>(is_first));
}

// A lane is null or unsupported if an operand is. `compute` receives the bits of any lane.
template <typename Function>
bool compute_lanes(const ValueVector& left, const ValueVector& right,
                   ValueVector& __restrict result, Function compute) {
  const std::size_t size = left.size;
  for (std::size_t index = 0; index < size; ++index) {
    const Lane lane = compute(left.bits[index], right.bits[index]);
    result.bits[index] = lane.bits;
    result.lane_types[index] = lane.type;
  }
  for (std::size_t index = 0; index < size; ++index) {
    const std::uint8_t absence = (left.lane_types[index] | right.lane_types[index]) & kUnsupported;
    result.lane_types[index] = absence != 0 ? absence : result.lane_types[index];
  }
  result.collect_types();
  return true;
}

// Calls `visitor` with the function object of `comparison`.
template <typename Visitor>
bool visit_comparison(BinaryOperator comparison, Visitor visitor) {
  switch (comparison) {
    case BinaryOperator::kEqual:
      return visitor(std::equal_to());
    case BinaryOperator::kNotEqual:
      return visitor(std::not_equal_to());
    case BinaryOperator::kLess:
      return visitor(std::less());
    case BinaryOperator::kLessOrEqual:
      return visitor(std::less_equal());
    case BinaryOperator::kGreater:
      return visitor(std::greater());
    default:
      return visitor(std::greater_equal());
  }
}

// Returns `numbers`, or their conversion in `storage`. With `is_exact`, an integer that a float may
// not represent is unsupported.
const ValueVector& view_as_floats(const ValueVector& numbers, bool is_exact, ValueVector& storage) {
  if (has_only(numbers, kFloat)) return numbers;
  constexpr std::uint64_t kMaxExactInteger = std::uint64_t{1} << 53;
  storage.size = numbers.size;
  for (std::size_t index = 0; index < numbers.size; ++index) {
    const std::int64_t bits = numbers.bits[index];
    const bool is_int = numbers.lane_types[index] == kInt;
    const bool is_large =
        static_cast<std::uint64_t>(bits) + kMaxExactInteger > 2 * kMaxExactInteger;
    storage.bits[index] =
        select_bits(is_int, make_float_lane(static_cast<double>(bits)).bits, bits);
    const std::uint8_t converted_type = is_exact && is_large ? kUnsupported : kFloat;
    storage.lane_types[index] = is_int ? converted_type : numbers.lane_types[index];
  }
  return storage;
}

bool try_compare(BinaryOperator comparison, const ValueVector& left, const ValueVector& right,
                 ValueVector& result) {
  const unsigned types = left.get_value_types() | right.get_value_types();
  if (types == kInt || types == kDateTime || types == kBool || types == 0) {
    return visit_comparison(comparison, [&](auto compare) {
      return compute_lanes(left, right, result, [=](std::int64_t first, std::int64_t second) {
        return Lane{kBool, compare(first, second)};
      });
    });
  }
  if ((types & ~(kInt | kFloat)) != 0) return false;
  ValueVector left_storage;
  ValueVector right_storage;
  const ValueVector& left_floats = view_as_floats(left, true, left_storage);
  const ValueVector& right_floats = view_as_floats(right, true, right_storage);
  return visit_comparison(comparison, [&](auto compare) {
    return compute_lanes(left_floats, right_floats, result,
                         [=](std::int64_t first, std::int64_t second) {
                           return Lane{kBool, compare(read_float(first), read_float(second))};
                         });
  });
}

bool compute_integers(BinaryOperator binary_operator, const ValueVector& left,
                      const ValueVector& right, ValueVector& result) {
  const auto compute_checked = [&](auto has_overflow) {
    return compute_lanes(left, right, result, [=](std::int64_t first, std::int64_t second) {
      std::int64_t value = 0;
      const bool has_error = has_overflow(first, second, &value);
      return make_int_lane(value, has_error);
    });
  };
  switch (binary_operator) {
    case BinaryOperator::kAdd:
      return compute_checked([](auto... values) { return __builtin_add_overflow(values...); });
    case BinaryOperator::kSubtract:
      return compute_checked([](auto... values) { return __builtin_sub_overflow(values...); });
    case BinaryOperator::kMultiply:
      return compute_checked([](auto... values) { return __builtin_mul_overflow(values...); });
    default:
      return compute_checked([=](std::int64_t first, std::int64_t second, std::int64_t* value) {
        if (second == 0 || (second == -1 && first == INT64_MIN)) return true;
        *value = binary_operator == BinaryOperator::kDivide ? first / second : first % second;
        return false;
      });
  }
}

bool try_compute_numbers(BinaryOperator binary_operator, const ValueVector& left,
                         const ValueVector& right, ValueVector& result) {
  if (has_only(left, kInt) && has_only(right, kInt))
    return compute_integers(binary_operator, left, right, result);
  // A lane with two integers would need integer arithmetic.
  if (!has_only(left, kInt | kFloat) || !has_only(right, kInt | kFloat) ||
      (left.types & right.types & kInt) != 0 || binary_operator == BinaryOperator::kModulo) {
    return false;
  }
  ValueVector left_storage;
  ValueVector right_storage;
  const ValueVector& left_floats = view_as_floats(left, false, left_storage);
  const ValueVector& right_floats = view_as_floats(right, false, right_storage);
  const auto compute_floats = [&](auto compute) {
    return compute_lanes(left_floats, right_floats, result,
                         [=](std::int64_t first, std::int64_t second) {
                           return make_float_lane(compute(read_float(first), read_float(second)));
                         });
  };
  switch (binary_operator) {
    case BinaryOperator::kAdd:
      return compute_floats(std::plus());
    case BinaryOperator::kSubtract:
      return compute_floats(std::minus());
    case BinaryOperator::kMultiply:
      return compute_floats(std::multiplies());
    default:
      return compute_floats(std::divides());
  }
}

// Takes `chosen` in the lanes of `mask`, and `fallback` in the others.
bool try_blend_lanes(const LaneMask& mask, const ValueVector& chosen, const ValueVector& fallback,
                     ValueVector& __restrict result) {
  if (((chosen.types | fallback.types) & kOpaque) != 0) return false;
  const std::size_t size = chosen.size;
  for (std::size_t index = 0; index < size; ++index)
    result.bits[index] = select_bits(mask[index] != 0, chosen.bits[index], fallback.bits[index]);
  for (std::size_t index = 0; index < size; ++index) {
    const std::uint8_t chosen_type = chosen.lane_types[index];
    const std::uint8_t fallback_type = fallback.lane_types[index];
    result.lane_types[index] = mask[index] != 0 ? chosen_type : fallback_type;
  }
  return true;
}

// 1 if the lane is the boolean `truth`.
std::uint8_t has_truth(const ValueVector& vector, std::size_t index, bool truth) {
  return static_cast<std::uint8_t>(vector.lane_types[index] == kBool) &
         static_cast<std::uint8_t>(vector.bits[index] ^ (truth ? 0 : 1));
}

}  // namespace

Lane Lane::from_value(const Value& value) {
  if (value.is_null()) return {};
  if (value.is_bool()) return {kBool, value.get_bool() ? 1 : 0};
  if (value.is_int()) return {kInt, value.get_int()};
  if (value.is_float()) return make_float_lane(value.get_float());
  if (value.is_datetime() && value.has_same_bits(Value::make_datetime(value.get_datetime())))
    return {kDateTime, value.get_datetime()};
  return {kOpaque};
}

ScalarType Lane::get_scalar_type(unsigned type) {
  return type == kBool       ? ScalarType::kBool
         : type == kInt      ? ScalarType::kInt
         : type == kFloat    ? ScalarType::kFloat
         : type == kDateTime ? ScalarType::kTimestamp
                             : ScalarType::kNull;
}

void ValueVector::collect_types() {
  std::uint8_t all_types = 0;
  for (std::size_t index = 0; index < size; ++index) all_types |= lane_types[index];
  types = all_types;
}

bool try_apply_operator(UnaryOperator unary_operator, const ValueVector& operand,
                        ValueVector& result) {
  const auto compute_unary = [&](auto compute) {
    return compute_lanes(operand, operand, result,
                         [=](std::int64_t bits, std::int64_t /*same*/) { return compute(bits); });
  };
  switch (unary_operator) {
    case UnaryOperator::kNot:
      return has_only(operand, kBool) &&
             compute_unary([](std::int64_t bits) { return Lane{kBool, bits ^ 1}; });
    case UnaryOperator::kIsNull:
    case UnaryOperator::kIsNotNull:
      for (std::size_t index = 0; index < operand.size; ++index) {
        const std::uint8_t type = operand.lane_types[index];
        result.bits[index] = (type == kNull) == (unary_operator == UnaryOperator::kIsNull) ? 1 : 0;
        result.lane_types[index] = type == kUnsupported ? kUnsupported : kBool;
      }
      result.collect_types();
      return true;
    case UnaryOperator::kPlus:
      return false;
    default:
      if (has_only(operand, kFloat))
        return compute_unary([](std::int64_t bits) { return make_float_lane(-read_float(bits)); });
      return has_only(operand, kInt) && compute_unary([](std::int64_t bits) {
               return make_int_lane(static_cast<std::int64_t>(-static_cast<std::uint64_t>(bits)),
                                    bits == INT64_MIN);
             });
  }
}

bool try_apply_operator(BinaryOperator binary_operator, const ValueVector& left,
                        const ValueVector& right, ValueVector& result) {
  if (binary_operator <= BinaryOperator::kGreaterOrEqual)
    return try_compare(binary_operator, left, right, result);
  return binary_operator <= BinaryOperator::kModulo &&
         try_compute_numbers(binary_operator, left, right, result);
}

bool try_convert_to_floats(const ValueVector& operand, ValueVector& result) {
  if (!has_only(operand, kInt | kFloat)) return false;
  if (&view_as_floats(operand, false, result) == &operand) result = operand;
  result.collect_types();
  return true;
}

bool try_compute_absolute_values(const ValueVector& operand, ValueVector& result) {
  const bool is_float = has_only(operand, kFloat);
  return (is_float || has_only(operand, kInt)) &&
         compute_lanes(operand, operand, result, [=](std::int64_t bits, std::int64_t /*same*/) {
           if (is_float) return make_float_lane(std::fabs(read_float(bits)));
           return make_int_lane(std::abs(std::max(bits, -INT64_MAX)), bits == INT64_MIN);
         });
}

bool try_connect_truths(bool deciding_truth, const ValueVector& left, const ValueVector& right,
                        ValueVector& __restrict result) {
  if (!has_only(left, kBool) || !has_only(right, kBool)) return false;
  const std::size_t size = left.size;
  for (std::size_t index = 0; index < size; ++index) {
    const std::uint8_t left_type = left.lane_types[index];
    // An error on the left precedes the right operand.
    const std::uint8_t is_decided = has_truth(left, index, deciding_truth) |
                                    (has_truth(right, index, deciding_truth) &
                                     static_cast<std::uint8_t>(left_type != kUnsupported));
    const std::uint8_t absence =
        (left_type | right.lane_types[index]) & kUnsupported & (is_decided - 1);
    result.lane_types[index] = absence != 0 ? absence : std::uint8_t{kBool};
    result.bits[index] = is_decided ^ (deciding_truth ? 0 : 1);
  }
  result.collect_types();
  return true;
}

bool try_choose_lanes(const ValueVector& condition, const ValueVector& chosen,
                      const ValueVector& fallback, ValueVector& __restrict result) {
  if (!has_only(condition, kBool)) return false;
  const std::size_t size = condition.size;
  LaneMask mask;
  for (std::size_t index = 0; index < size; ++index)
    mask[index] = has_truth(condition, index, true);
  if (!try_blend_lanes(mask, chosen, fallback, result)) return false;
  for (std::size_t index = 0; index < size; ++index) {
    const std::uint8_t type = result.lane_types[index];
    result.lane_types[index] =
        condition.lane_types[index] == kUnsupported ? std::uint8_t{kUnsupported} : type;
  }
  result.collect_types();
  return true;
}

bool try_coalesce_lanes(const ValueVector& first, const ValueVector& second, ValueVector& result) {
  LaneMask mask;
  for (std::size_t index = 0; index < first.size; ++index)
    mask[index] = first.lane_types[index] != kNull ? 1 : 0;
  if (!try_blend_lanes(mask, first, second, result)) return false;
  result.collect_types();
  return true;
}

bool try_filter_lanes(const ValueVector& condition, LaneMask& __restrict active_lanes) {
  std::uint8_t active_types = 0;
  const std::size_t size = condition.size;
  for (std::size_t index = 0; index < size; ++index) {
    active_types |= condition.lane_types[index] & -active_lanes[index];
    active_lanes[index] &= has_truth(condition, index, true);
  }
  return (active_types & ~(kBool | kNull)) == 0;
}

}  // namespace epochgraph
