// The run-time checks that make it an error, not an empty result, to compare a stored value with a
// type that it can never match. They throw kEvaluationError.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "cypher/binder/type_set.h"
#include "cypher/functions/operators.h"

namespace epochgraph {

// The types of a stored value. As bits, it is an integer argument of kCheckComparableFunction.
struct ComparableTypes {
  // Of the value, of its elements if it is a list, and of their elements.
  std::array<TypeSet, 3> types_by_depth{};
  // If not 0, the integers are ids, which only a float that convert_whole_float accepts can equal.
  std::uint16_t requires_whole_number = 0;
};
static_assert(sizeof(ComparableTypes) == sizeof(std::int64_t));

// `types`, with both number types if it has one.
inline TypeSet widen_numbers(TypeSet types) {
  return types.intersects(kNumberType) ? types | kNumberType : types;
}

// `description` names the stored value that `value` is compared with.
void check_comparable_value(const Value& value, const ComparableTypes& types,
                            std::string_view description);
// Checks the members of `value` against those of a stored tuple or map, at any depth.
// `member_types` is null or a map. Its keys are map keys, list indexes or kEveryElementKey, and its
// values are pairs of the bits of ComparableTypes and the `member_types` of that member.
inline constexpr std::string_view kEveryElementKey = "*";
void check_comparable_members(const Value& value, const Value& member_types,
                              std::string_view description);
// For a stored operand whose type depends on a parameter.
void check_comparable_operands(BinaryOperator comparison, const Value& left, const Value& right);

std::string describe_impossible_comparison(std::string_view description, TypeSet stored_types,
                                           TypeSet other_types);

}  // namespace epochgraph
