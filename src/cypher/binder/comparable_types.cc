#include "cypher/binder/comparable_types.h"

#include <algorithm>
#include <bit>

#include "cypher/functions/conversion.h"

namespace epochgraph {
namespace {

void check_value_at_depth(const Value& value, const ComparableTypes& types, std::size_t depth,
                          std::string_view description) {
  if (value.is_null()) return;
  const TypeSet stored_types = types.types_by_depth[depth];
  const bool is_comparable = types.requires_whole_number != 0 && value.is_float()
                                 ? stored_types.intersects(convert_whole_float(value).get_type())
                                 : widen_numbers(stored_types).intersects(value.get_type());
  if (!is_comparable) {
    throw_error(ErrorCode::kEvaluationError, "{}",
                describe_impossible_comparison(description, stored_types, value.get_type()));
  }
  if (!value.is_list() || ++depth == types.types_by_depth.size() ||
      types.types_by_depth[depth] == kAnyType)
    return;
  for (const Value& element : value.get_elements())
    check_value_at_depth(element, types, depth, description);
}

// False if the values differ in type, at any depth. Null matches any type.
bool have_matching_types(const Value& left, const Value& right) {
  if (left.is_null() || right.is_null()) return true;
  if (!widen_numbers(left.get_type()).intersects(right.get_type())) return false;
  if (left.is_map()) {
    return std::ranges::all_of(left.get_entries(), [&](const MapEntry& entry) {
      const Value* other = right.find_entry(entry.key);
      return other == nullptr || have_matching_types(entry.value, *other);
    });
  }
  if (!left.is_list()) return true;
  // Lists of different sizes are ordered by their common indexes.
  const std::size_t size = std::min(left.get_elements().size(), right.get_elements().size());
  return std::ranges::equal(left.get_elements().first(size), right.get_elements().first(size),
                            have_matching_types);
}

std::string_view suggest_conversion(TypeSet stored_types, TypeSet other_types) {
  if (stored_types == ValueType::kDateTime)
    return "; convert it with datetime(value) or datetime({epochMillis: number})";
  if (stored_types.is_subset_of(kNumberType) && other_types == ValueType::kString)
    return "; convert it with toInteger() or toFloat()";
  return "";
}

}  // namespace

void check_comparable_value(const Value& value, const ComparableTypes& types,
                            std::string_view description) {
  check_value_at_depth(value, types, 0, description);
}

void check_comparable_members(const Value& value, const Value& member_types,
                              std::string_view description) {
  if (member_types.is_null()) return;
  const auto check_member = [&](const Value& member, const Value* types) {
    if (types == nullptr) return;
    const std::span<const Value> pair = types->get_elements();
    check_comparable_value(member, std::bit_cast<ComparableTypes>(pair[0].get_int()), description);
    check_comparable_members(member, pair[1], description);
  };
  if (value.is_map()) {
    for (const MapEntry& entry : value.get_entries()) {
      check_member(entry.value, member_types.find_entry(entry.key));
    }
  } else if (value.is_list()) {
    const Value* const element_types = member_types.find_entry(kEveryElementKey);
    const std::span<const Value> elements = value.get_elements();
    for (std::size_t index = 0; index < elements.size(); ++index) {
      check_member(elements[index], element_types != nullptr
                                        ? element_types
                                        : member_types.find_entry(std::to_string(index)));
    }
  }
}

void check_comparable_operands(BinaryOperator comparison, const Value& left, const Value& right) {
  TypeSet right_types = right.get_type();
  if (comparison == BinaryOperator::kIn) {
    if (!right.is_list()) return;
    right_types = {};
    for (const Value& element : right.get_elements())
      right_types = right_types | element.get_type();
  }
  if (left.is_null() || right_types.is_empty()) return;
  const TypeSet operator_types = is_string_comparison(comparison) ? ValueType::kString : kAnyType;
  if ((widen_numbers(right_types) & operator_types).intersects(left.get_type())) {
    const auto matches = [&](const Value& other) {
      return !other.is_null() && have_matching_types(left, other);
    };
    if ((!left.is_list() && !left.is_map()) ||
        (comparison == BinaryOperator::kIn ? std::ranges::any_of(right.get_elements(), matches)
                                           : matches(right))) {
      return;
    }
    throw_error(
        ErrorCode::kEvaluationError,
        "type error: the operands of {} can never match, because their members differ in type",
        get_operator_text(comparison));
  }
  throw_error(ErrorCode::kEvaluationError, "type error: {} {} {} can never match{}",
              get_type_name(left.get_type()), get_operator_text(comparison),
              right_types.format_names(), suggest_conversion(left.get_type(), right_types));
}

std::string describe_impossible_comparison(std::string_view description, TypeSet stored_types,
                                           TypeSet other_types) {
  return fmt::format("type error: {} is always {}, but is compared with a value of type {}{}",
                     description, stored_types.format_names(), other_types.format_names(),
                     suggest_conversion(stored_types, other_types));
}

}  // namespace epochgraph
