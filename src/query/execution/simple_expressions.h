// The expressions that an operator evaluates inline, without an Evaluator. They raise no error.
#pragma once

#include <optional>

#include "query/execution/graph_values.h"
#include "query/plan/plan.h"

namespace epochgraph {

inline std::optional<bool> compare_integers(BinaryOperator comparison, std::int64_t left,
                                            std::int64_t right) {
  switch (comparison) {
    case BinaryOperator::kEqual:
      return left == right;
    case BinaryOperator::kNotEqual:
      return left != right;
    case BinaryOperator::kLess:
      return left < right;
    case BinaryOperator::kLessOrEqual:
      return left <= right;
    case BinaryOperator::kGreater:
      return left > right;
    case BinaryOperator::kGreaterOrEqual:
      return left >= right;
    default:
      return std::nullopt;
  }
}

// Returns nullptr unless `expression` is a slot or a literal.
inline const Value* find_value(const Frame& frame, const PlanExpression& expression) {
  if (expression.opcode == Opcode::kSlot) return &frame[expression.slot];
  return expression.opcode == Opcode::kLiteral ? &expression.literal : nullptr;
}

// Compares two integers, datetimes, short strings or nodes. Returns nullopt for other operands and
// operators. A comparison with null counts as false.
[[gnu::always_inline]] inline std::optional<bool> try_comparison(BinaryOperator comparison,
                                                                 const Value& left,
                                                                 const Value& right) {
  if (comparison > BinaryOperator::kGreaterOrEqual) return std::nullopt;
  if (left.is_null() || right.is_null()) return false;
  if (left.get_type() == right.get_type() && (left.is_int() || left.is_datetime())) {
    return compare_integers(comparison, left.get_int(), right.get_int());
  }
  if (left.is_string() && right.is_string() && comparison <= BinaryOperator::kNotEqual &&
      left.get_byte_size() == sizeof(Value)) {
    // A short string has only one representation.
    return left.has_same_bits(right) == (comparison == BinaryOperator::kEqual);
  }
  if (!left.is_node() || comparison > BinaryOperator::kNotEqual) return std::nullopt;
  const bool is_equal = right.is_node() && left.get_node_key() == right.get_node_key();
  return is_equal == (comparison == BinaryOperator::kEqual);
}

// Evaluates the most common predicates without building a value: a boolean slot, or a comparison
// of two slots or literals. Returns nullopt for others.
[[gnu::always_inline]] inline std::optional<bool> try_comparison(const Frame& frame,
                                                                 const PlanExpression& expression) {
  if (expression.opcode != Opcode::kBinary) {
    const Value* value = find_value(frame, expression);
    return value != nullptr && value->is_bool() ? std::optional(value->get_bool()) : std::nullopt;
  }
  const Value* left = find_value(frame, expression.operands[0]);
  const Value* right = find_value(frame, expression.operands[1]);
  if (left == nullptr || right == nullptr) return std::nullopt;
  return try_comparison(expression.binary_operator, *left, *right);
}

// As try_comparison, for an integer or a short string IN a short list of the same type.
inline std::optional<bool> try_membership(const Value& element, const Value& list) {
  if (!is_short_list(list) ||
      !(element.is_int() || (element.is_string() && element.get_byte_size() == sizeof(Value)))) {
    return std::nullopt;
  }
  for (const Value& member : list.get_elements()) {
    if (member.has_same_bits(element)) return true;
    if (member.get_type() != element.get_type()) return std::nullopt;
  }
  return false;
}

inline std::optional<bool> try_membership(const Frame& frame, const PlanExpression& expression) {
  if (expression.opcode != Opcode::kMemberOf) return std::nullopt;
  const Value* element = find_value(frame, expression.operands[0]);
  const Value* list = find_value(frame, expression.operands[1]);
  if (element == nullptr || list == nullptr) return std::nullopt;
  return try_membership(*element, *list);
}

// Evaluates a slot, or the int id of a slot's node. Returns false for other expressions.
[[gnu::always_inline]] inline bool try_simple_value(const Frame& frame,
                                                    const PlanExpression& expression,
                                                    Value& result) {
  const bool is_id = expression.opcode == Opcode::kIntId;
  const PlanExpression& source = is_id ? expression.operands[0] : expression;
  if (source.opcode != Opcode::kSlot) return false;
  result = is_id ? get_int_id(frame[source.slot]) : frame[source.slot];
  return true;
}

}  // namespace epochgraph
