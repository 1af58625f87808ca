#include "cypher/functions/operators.h"

#include <array>
#include <cmath>
#include <limits>

#include "base/text.h"
#include "cypher/functions/conversion.h"
#include "cypher/functions/regex.h"
#include "cypher/value/comparison.h"
#include "cypher/value/datetime.h"
#include "cypher/value/decimal.h"
#include "cypher/value/duration.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

[[noreturn]] void throw_operand_error(BinaryOperator binary_operator, const Value& left,
                                      const Value& right) {
  throw_error(ErrorCode::kEvaluationError, "type error: cannot evaluate {} {} {}{}",
              get_type_name(left.get_type()), get_operator_text(binary_operator),
              get_type_name(right.get_type()),
              left.is_temporal() && right.is_temporal() ? "; use duration.between()" : "");
}

Value compute_integers(BinaryOperator binary_operator, std::int64_t left, std::int64_t right) {
  std::int64_t result = 0;
  bool has_overflow = false;
  if (binary_operator == BinaryOperator::kAdd) {
    has_overflow = __builtin_add_overflow(left, right, &result);
  } else if (binary_operator == BinaryOperator::kSubtract) {
    has_overflow = __builtin_sub_overflow(left, right, &result);
  } else if (binary_operator == BinaryOperator::kMultiply) {
    has_overflow = __builtin_mul_overflow(left, right, &result);
  } else if (right == 0) {
    throw_error(ErrorCode::kEvaluationError, "division by zero");
  } else if (binary_operator == BinaryOperator::kModulo) {
    result = right == -1 ? 0 : left % right;
  } else {
    has_overflow = right == -1 && left == std::numeric_limits<std::int64_t>::min();
    if (!has_overflow) result = left / right;
  }
  if (has_overflow) {
    throw_error(ErrorCode::kEvaluationError, "integer overflow: {} {} {} exceeds 64 bits", left,
                get_operator_text(binary_operator), right);
  }
  return Value::make_int(result);
}

double compute_floats(BinaryOperator binary_operator, double left, double right) {
  switch (binary_operator) {
    case BinaryOperator::kAdd:
      return left + right;
    case BinaryOperator::kSubtract:
      return left - right;
    case BinaryOperator::kMultiply:
      return left * right;
    case BinaryOperator::kDivide:
      return left / right;
    case BinaryOperator::kModulo:
      return std::fmod(left, right);
    default:
      return std::pow(left, right);
  }
}

Value concatenate_lists(const Value& left, const Value& right) {
  const auto view_as_list = [](const Value& value) {
    return value.is_list() ? value.get_elements() : std::span(&value, 1);
  };
  const std::span<const Value> head = view_as_list(left);
  const std::span<const Value> tail = view_as_list(right);
  check_value_size((head.size() + tail.size()) * sizeof(Value));
  std::vector<Value> elements;
  elements.reserve(head.size() + tail.size());
  elements.insert(elements.end(), head.begin(), head.end());
  elements.insert(elements.end(), tail.begin(), tail.end());
  return Value::make_list(std::move(elements));
}

Value add_non_numbers(const Value& left, const Value& right) {
  if (left.is_list() || right.is_list()) return concatenate_lists(left, right);
  if (left.is_temporal() && right.is_duration()) {
    return add_duration_to_temporal(left, right.get_duration());
  }
  if (left.is_duration() && right.is_temporal()) return add_non_numbers(right, left);
  if (left.is_duration() && right.is_duration()) {
    return Value::make_duration(add_durations(left.get_duration(), right.get_duration()));
  }
  if (left.is_string() || right.is_string()) {
    const Value head = convert_to_string(left);
    const Value tail = convert_to_string(right);
    if (head.is_string() && tail.is_string()) {
      check_value_size(head.get_string().size() + tail.get_string().size());
      return Value::make_string(std::string(head.get_string()).append(tail.get_string()));
    }
  }
  throw_operand_error(BinaryOperator::kAdd, left, right);
}

Value compute_arithmetic(BinaryOperator binary_operator, const Value& left, const Value& right) {
  using enum BinaryOperator;
  if (left.is_int() && right.is_int() && binary_operator != kPower) {
    return compute_integers(binary_operator, left.get_int(), right.get_int());
  }
  if (left.is_number() && right.is_number()) {
    if ((is_decimal(left) || is_decimal(right)) && binary_operator != kPower) [[unlikely]] {
      const auto decimal_operator =
          static_cast<DecimalOperator>(static_cast<int>(binary_operator) - static_cast<int>(kAdd));
      if (std::optional<Value> result = compute_decimals(decimal_operator, left, right))
        return *std::move(result);
    }
    return Value::make_float(
        compute_floats(binary_operator, left.get_number(), right.get_number()));
  }
  if (left.is_null() || right.is_null()) return {};
  if (binary_operator == kAdd) return add_non_numbers(left, right);
  if (binary_operator == kSubtract && right.is_duration()) {
    const DurationValue negated = negate_duration(right.get_duration());
    if (left.is_temporal()) return add_duration_to_temporal(left, negated);
    if (left.is_duration())
      return Value::make_duration(add_durations(left.get_duration(), negated));
  }
  if (binary_operator == kMultiply && left.is_number() && right.is_duration()) {
    return compute_arithmetic(kMultiply, right, left);
  }
  if (binary_operator == kMultiply && left.is_duration() && right.is_number()) {
    return Value::make_duration(multiply_duration(left.get_duration(), right));
  }
  if (binary_operator == kDivide && left.is_duration() && right.is_number()) {
    return Value::make_duration(divide_duration(left.get_duration(), right));
  }
  throw_operand_error(binary_operator, left, right);
}

Value test_membership(const Value& element, const Value& list) {
  if (list.is_null()) return {};
  if (!list.is_list()) throw_operand_error(BinaryOperator::kIn, element, list);
  QuantifierState state(Quantifier::kAny);
  for (const Value& candidate : list.get_elements()) {
    if (state.add_result(test_equality(element, candidate))) break;
  }
  return state.get_result();
}

bool test_strings(BinaryOperator binary_operator, std::string_view text, std::string_view pattern) {
  switch (binary_operator) {
    case BinaryOperator::kStartsWith:
      return text.starts_with(pattern);
    case BinaryOperator::kEndsWith:
      return text.ends_with(pattern);
    case BinaryOperator::kContains:
      return find_substring(text, pattern) != std::string_view::npos;
    default:
      return match_regex(text, pattern);
  }
}

Value test_ordering(const Value& left, const Value& right,
                    bool (*predicate)(std::partial_ordering)) {
  const std::optional<std::partial_ordering> ordering = compare_values(left, right);
  return ordering ? Value::make_bool(predicate(*ordering)) : Value();
}

Value negate_truth(std::optional<bool> truth) {
  return truth ? Value::make_bool(!*truth) : Value();
}

Value get_stored_property(const Value& id, const std::vector<Value>& properties,
                          const std::vector<PropertyDefinition>& definitions,
                          std::string_view name) {
  if (name == "id") return id;
  const std::optional<PropertyId> property = find_property(definitions, name);
  return property && property->value < properties.size() ? properties[property->value] : Value();
}

}  // namespace

std::string_view get_operator_text(UnaryOperator unary_operator) {
  static constexpr auto kTexts = std::to_array({"NOT", "-", "+", "IS NULL", "IS NOT NULL"});
  return kTexts[static_cast<std::size_t>(unary_operator)];
}

std::string_view get_operator_text(BinaryOperator binary_operator) {
  static constexpr auto kTexts =
      std::to_array({"=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "/", "%", "^", "XOR", "IN",
                     "STARTS WITH", "ENDS WITH", "CONTAINS", "=~"});
  return kTexts[static_cast<std::size_t>(binary_operator)];
}

Value apply_operator(UnaryOperator unary_operator, const Value& operand) {
  using enum UnaryOperator;
  if (unary_operator == kNot) return negate_truth(convert_to_truth(operand));
  if (unary_operator == kIsNull) return Value::make_bool(operand.is_null());
  if (unary_operator == kIsNotNull) return Value::make_bool(!operand.is_null());
  if (!operand.is_null() && !operand.is_number() && !operand.is_duration()) {
    throw_error(ErrorCode::kEvaluationError, "type error: cannot evaluate {}{}",
                get_operator_text(unary_operator), get_type_name(operand.get_type()));
  }
  if (unary_operator == kPlus) return operand;
  return compute_arithmetic(BinaryOperator::kMultiply, operand, Value::make_int(-1));
}

Value apply_operator(BinaryOperator binary_operator, const Value& left, const Value& right) {
  using enum BinaryOperator;
  switch (binary_operator) {
    case kEqual:
      return make_truth_value(test_equality(left, right));
    case kNotEqual:
      return negate_truth(test_equality(left, right));
    case kLess:
      return test_ordering(left, right, [](std::partial_ordering order) { return order < 0; });
    case kLessOrEqual:
      return test_ordering(left, right, [](std::partial_ordering order) { return order <= 0; });
    case kGreater:
      return test_ordering(left, right, [](std::partial_ordering order) { return order > 0; });
    case kGreaterOrEqual:
      return test_ordering(left, right, [](std::partial_ordering order) { return order >= 0; });
    case kXor: {
      const std::optional<bool> left_truth = convert_to_truth(left);
      const std::optional<bool> right_truth = convert_to_truth(right);
      return left_truth && right_truth ? Value::make_bool(*left_truth != *right_truth) : Value();
    }
    case kIn:
      return test_membership(left, right);
    case kStartsWith:
    case kEndsWith:
    case kContains:
    case kMatchesRegex:
      if (!left.is_string() || !right.is_string()) return {};
      return Value::make_bool(test_strings(binary_operator, left.get_string(), right.get_string()));
    default:
      return compute_arithmetic(binary_operator, left, right);
  }
}

std::optional<bool> convert_to_truth(const Value& value) {
  if (value.is_bool()) return value.get_bool();
  if (value.is_null()) return std::nullopt;
  throw_error(ErrorCode::kEvaluationError, "type error: a condition must be BOOLEAN, but is {}",
              get_type_name(value.get_type()));
}

Value get_property(const Value& subject, std::string_view name, const Schema& schema) {
  switch (subject.get_type()) {
    case ValueType::kNull:
      return {};
    case ValueType::kMap: {
      const Value* entry = subject.find_entry(name);
      return entry == nullptr ? Value() : *entry;
    }
    case ValueType::kNode: {
      const NodeData& node = get_node_data(subject);
      return get_stored_property(node.id, node.properties,
                                 schema.get_label(node.key.label).properties, name);
    }
    case ValueType::kEdge: {
      const EdgeData& edge = subject.get_edge();
      return get_stored_property(edge.id, edge.properties,
                                 schema.get_edge_type(edge.type).properties, name);
    }
    case ValueType::kDateTime:
    case ValueType::kLocalDateTime:
    case ValueType::kDate:
    case ValueType::kTime:
    case ValueType::kLocalTime:
      return get_temporal_field(subject, name);
    case ValueType::kDuration:
      return get_duration_field(subject.get_duration(), name);
    default:
      throw_error(ErrorCode::kEvaluationError, "type error: cannot read the property {} of {}",
                  quote_text(name), get_type_name(subject.get_type()));
  }
}

std::span<const Value> get_list_elements(const Value& list) {
  if (list.is_list()) return list.get_elements();
  throw_error(ErrorCode::kEvaluationError, "type error: expected LIST, but got {}",
              get_type_name(list.get_type()));
}

bool QuantifierState::add_result(std::optional<bool> truth) {
  true_count_ += truth == true ? 1 : 0;
  has_false_ |= truth == false;
  has_null_ |= !truth;
  return is_decided();
}

bool QuantifierState::is_decided() const {
  if (quantifier_ == Quantifier::kAll) return has_false_;
  return true_count_ > (quantifier_ == Quantifier::kSingle ? 1 : 0);
}

Value QuantifierState::get_result() const {
  if (is_decided()) return Value::make_bool(quantifier_ == Quantifier::kAny);
  if (has_null_) return {};
  return Value::make_bool(quantifier_ == Quantifier::kSingle ? true_count_ == 1
                                                             : quantifier_ != Quantifier::kAny);
}

std::uint64_t convert_to_row_count(const Value& value, std::string_view clause_name) {
  const Value count = convert_whole_float(value);
  if (count.is_int() && count.get_int() >= 0) return count.get_int();
  const Value text = convert_to_string(value);
  throw_error(ErrorCode::kEvaluationError, "{} must be a non-negative INTEGER, but is {}",
              clause_name, value.is_number() ? text.get_string() : get_type_name(value.get_type()));
}

void require_type(const Value& value, ValueType expected) {
  if (value.get_type() == expected) return;
  throw_error(ErrorCode::kEvaluationError, "type mismatch: expected {} but was {}",
              get_type_name(expected), get_type_name(value.get_type()));
}

const Value& get_opposite_node(const Value& edge, const Value& node) {
  require_type(edge, ValueType::kEdge);
  const EdgeData& data = edge.get_edge();
  return data.from.get_node_key() == node.get_node_key() ? data.to : data.from;
}

}  // namespace epochgraph
