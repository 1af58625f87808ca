// Comparisons. One whose operand derives from stored data must be able to match, so that a type
// error never reads as an empty result. That operand must have one type. Each is checked as early
// as its types are known: here, when the parameters arrive, or per row.
#include <algorithm>
#include <bit>

#include "cypher/binder/query_binder.h"
#include "cypher/binder/static_typing.h"
#include "cypher/functions/function_tables.h"
#include "cypher/syntax/lexer.h"

namespace epochgraph {
namespace {

using enum ValueType;

// True if evaluating the expression twice is cheap and gives the same value.
bool is_simple(const ExpressionSyntax& syntax) {
  const bool is_length = syntax.kind == SyntaxKind::kFunction && syntax.operands.size() == 1 &&
                         (syntax.name == "length" || syntax.name == "size");
  if (syntax.kind == SyntaxKind::kProperty || is_length)
    return syntax.operands[0].kind == SyntaxKind::kVariable;
  return syntax.kind == SyntaxKind::kLiteral || syntax.kind == SyntaxKind::kParameter ||
         syntax.kind == SyntaxKind::kVariable;
}

Expression make_chain_operator(BinaryOperator comparison, bool checks_operands) {
  const std::int64_t check_bit =
      comparison == BinaryOperator::kIn ? kCheckedElementsBit : kCheckedComparisonBit;
  return make_literal_expression(
      Value::make_int(static_cast<int>(comparison) + (checks_operands ? check_bit : 0)));
}

std::string describe_stored_value(const Expression& expression) {
  const bool is_property = expression.kind == ExpressionKind::kProperty &&
                           is_graph_element(expression.operands[0].type.types);
  return (is_property ? "" : "a value derived from ") + expression.type.source;
}

// The types, at any depth, that keep values of `left` and `right` from ever matching.
std::optional<std::pair<TypeSet, TypeSet>> find_mismatch(const StaticType& left,
                                                         const StaticType& right) {
  if (left.types.is_empty()) return std::nullopt;
  if (is_mismatch(right.types, widen_numbers(left.types)))
    return std::pair(left.types, right.types);
  if (left.members && right.members) {
    for (const auto& [key, member] : *left.members) {
      if (const auto mismatch = find_mismatch(member, find_member_type(right, key).value()))
        return mismatch;
    }
  } else if (left.types == kList && right.types == kList) {
    return find_mismatch(get_element_type(left), get_element_type(right));
  }
  return std::nullopt;
}

ComparableTypes make_comparable_types(StaticType stored) {
  ComparableTypes comparable{.requires_whole_number = stored.is_id};
  for (TypeSet& types : comparable.types_by_depth) {
    types = stored.types.is_empty() ? kAnyType : stored.types;
    stored = get_element_type(stored);
  }
  return comparable;
}

// A stored operand of known types is exempt: find_mismatch and require_single_type have checked it.
bool may_fail_check(StaticType other, const ComparableTypes& comparable) {
  for (const TypeSet types : comparable.types_by_depth) {
    const bool is_exempt = !other.source.empty() && other.types != kAnyType;
    if (!is_exempt && !other.types.is_subset_of(widen_numbers(types))) return true;
    other = get_element_type(other);
  }
  return false;
}

Value encode_types(const ComparableTypes& comparable) {
  return Value::make_int(std::bit_cast<std::int64_t>(comparable));
}

// The `member_types` of check_comparable_members, for the members of `stored` that derive from
// stored data. Null if the static type `other` passes that check.
Value encode_member_types(const StaticType& stored, const StaticType& other, bool is_ordering) {
  std::vector<MapEntry> entries;
  const auto add_entry = [&](std::string_view key, ComparableTypes comparable, Value members) {
    comparable.requires_whole_number &= is_ordering ? 0 : 1;
    entries.push_back(
        {std::string(key), Value::make_list({encode_types(comparable), std::move(members)})});
  };
  if (stored.members) {
    for (const auto& [key, member] : *stored.members) {
      if (member.source.empty()) continue;
      const StaticType other_member =
          find_member_type(other, key)
              .value_or(other.types == kList ? get_element_type(other) : StaticType());
      const ComparableTypes comparable = make_comparable_types(member);
      Value members = encode_member_types(member, other_member, is_ordering);
      if (!members.is_null() || may_fail_check(other_member, comparable)) {
        add_entry(key, comparable, std::move(members));
      }
    }
  } else if (stored.element) {
    Value members = encode_member_types(*stored.element, get_element_type(other), is_ordering);
    if (!members.is_null()) add_entry(kEveryElementKey, make_comparable_types({}), members);
  }
  return entries.empty() ? Value() : Value::make_map(std::move(entries));
}

// Whether a stored member of `type`, at any depth, has types that satisfy `predicate`.
bool has_stored_member(const StaticType& type, bool (*predicate)(TypeSet)) {
  return type.members && std::ranges::any_of(*type.members, [&](const auto& entry) {
           const StaticType& member = entry.second;
           return (!member.source.empty() && predicate(member.types)) ||
                  has_stored_member(member, predicate);
         });
}

// True if only the values can show a type error in a member. As in may_fail_check, a member of
// several known types is exempt.
bool needs_member_values(const StaticType& stored) {
  if (stored.has_omitted_types && !stored.source.empty()) return true;
  return has_stored_member(stored, [](TypeSet types) { return types == kAnyType; }) &&
         !has_stored_member(stored, [](TypeSet types) {
           return types != kAnyType && types != kNumberType && std::popcount(types.get_bits()) > 1;
         });
}

bool is_duration_with_months(const Expression& expression) {
  return expression.literal.is_duration() && expression.literal.get_duration().months != 0;
}

// The types of a stored value in `type`, at any depth, that no single value is comparable with.
std::optional<TypeSet> find_incomparable_types(const StaticType& type) {
  if (type.source.empty() || type.has_stored_key || type.types == kAnyType) return std::nullopt;
  constexpr auto kScalarTypes =
      std::to_array<TypeSet>({kNumberType, kString, kBool, kDateTime, kLocalDateTime, kDate, kTime,
                              kLocalTime, kDuration});
  const auto is_possible = [&](TypeSet types) { return type.types.intersects(types); };
  if (std::ranges::count_if(kScalarTypes, is_possible) > 1) return type.types;
  if (!type.members) return find_incomparable_types(get_element_type(type));
  for (const auto& [key, member] : *type.members) {
    if (const std::optional<TypeSet> types = find_incomparable_types(member)) return types;
  }
  return std::nullopt;
}

// Makes `value` the argument of kCheckComparableFunction.
void wrap_in_check(Expression& value, Expression types, std::string_view description,
                   const Value& member_types) {
  StaticType type = value.type;
  std::vector<Expression> arguments = make_operands(
      std::move(value), std::move(types), make_literal_expression(Value::make_string(description)));
  if (!member_types.is_null()) arguments.push_back(make_literal_expression(member_types));
  value = make_call_expression(kCheckComparableFunction, std::move(arguments));
  value.type = std::move(type);
}

}  // namespace

void QueryBinder::require_single_type(const StaticType& stored, const std::string& description,
                                      std::uint32_t offset) const {
  if (const std::optional<TypeSet> types = find_incomparable_types(stored)) {
    fail_at(offset, fmt::format("type error: {} can be {}, so it cannot be compared; name the "
                                "label or type in the pattern that introduces the variable, write "
                                "one UNION part for each, or compare its toString()",
                                description, types->format_names()));
  }
}

Expression QueryBinder::make_binary(BinaryOperator binary_operator, Expression left,
                                    Expression right, std::uint32_t offset) {
  const std::optional<StaticType> type =
      infer_operator_type(binary_operator, left.type, right.type);
  if (!type) {
    fail_at(offset,
            fmt::format("type error: cannot evaluate {} {} {}", left.type.types.format_names(),
                        get_operator_text(binary_operator), right.type.types.format_names()));
  }
  const bool is_comparison =
      binary_operator < BinaryOperator::kAdd || binary_operator > BinaryOperator::kXor;
  if (is_comparison && !check_comparison(binary_operator, left, right, offset)) {
    return make_call_expression(
        kComparisonChainFunction,
        make_operands(std::move(left), make_chain_operator(binary_operator, true),
                      std::move(right)));
  }
  return {.kind = ExpressionKind::kBinary,
          .type = *type,
          .operands = make_operands(std::move(left), std::move(right)),
          .binary_operator = binary_operator};
}

// A conjunction lets the planner use each comparison. It repeats the inner operands, which would
// double the tree at each level of nesting unless they are simple.
Expression QueryBinder::bind_comparison_chain(const ExpressionSyntax& syntax) {
  std::vector<Expression> operands;
  const std::size_t comparison_count = syntax.operators.size();
  if (std::ranges::all_of(std::span(syntax.operands).subspan(1, comparison_count - 1), is_simple)) {
    for (std::size_t index = 0; index < comparison_count; ++index) {
      Expression left = bind_expression(syntax.operands[index]);
      operands.push_back(make_binary(syntax.operators[index], std::move(left),
                                     bind_expression(syntax.operands[index + 1]),
                                     syntax.operands[index].offset));
    }
    return {
        .kind = ExpressionKind::kAnd, .type = {.types = kBool}, .operands = std::move(operands)};
  }
  operands.push_back(bind_expression(syntax.operands[0]));
  for (std::size_t index = 0; index < comparison_count; ++index) {
    Expression right = bind_expression(syntax.operands[index + 1]);
    const bool is_checked = check_comparison(syntax.operators[index], operands.back(), right,
                                             syntax.operands[index].offset);
    operands.push_back(make_chain_operator(syntax.operators[index], !is_checked));
    operands.push_back(std::move(right));
  }
  return make_call_expression(kComparisonChainFunction, std::move(operands));
}

void QueryBinder::check_simple_case(Expression& expression, std::uint32_t offset) {
  std::vector<Expression>& operands = expression.operands;
  require_single_type(operands[0].type, describe_stored_value(operands[0]), offset);
  bool is_checked = true;
  StaticType tested_type = make_empty_type();
  for (std::size_t index = 1; index + 1 < operands.size(); index += 2) {
    tested_type = unite_types(tested_type, operands[index].type);
    if (operands[0].type.source.empty()) continue;
    is_checked = operands[0].type.types != kAnyType;
    check_compared_value(operands[0].type, describe_stored_value(operands[0]), operands[index],
                         offset);
  }
  if (!is_checked || !tested_type.source.empty()) {
    require_single_type(tested_type, "the value after WHEN", offset);
    check_compared_value(tested_type, "the value after WHEN", operands[0], offset);
  }
  // As for `=`: only the values of both operands together can show a type error.
  const StaticType& subject_type = operands[0].type;
  const bool has_unknown_type =
      subject_type.source.empty()
          ? !tested_type.source.empty() && tested_type.types == kAnyType
          : !is_checked && (tested_type.source.empty() || tested_type.types == kAnyType);
  if (has_unknown_type || needs_member_values(subject_type) || needs_member_values(tested_type)) {
    expression.function = find_function(kComparisonChainFunction);
  }
}

bool QueryBinder::check_comparison(BinaryOperator comparison, Expression& left, Expression& right,
                                   std::uint32_t offset) {
  // At run time, such a threshold would fail only for the rare values close to it.
  if (is_ordering_comparison(comparison) &&
      (is_duration_with_months(left) || is_duration_with_months(right))) {
    throw_query_error(text_, offset,
                      "a duration with months or years has no fixed length to compare; use days, "
                      "or compare datetimes",
                      ErrorCode::kEvaluationError);
  }
  // Beside an element of unknown type, the list's type does not show those of its stored elements.
  if (comparison == BinaryOperator::kIn && right.type.types == kList && right.type.members &&
      get_element_type(right.type).types == kAnyType) {
    for (const auto& [index, element] : *right.type.members) {
      if (element.source.empty() || element.types == kAnyType) continue;
      check_compared_value(element, "a value derived from " + element.source, left, offset);
    }
  }
  bool has_known_type = false;
  bool has_unknown_type = false;
  bool has_unknown_member = false;
  for (const auto& [operand, other] : {std::tie(left, right), std::tie(right, left)}) {
    const bool is_in = comparison == BinaryOperator::kIn;
    StaticType stored = is_in && &operand == &right ? get_element_type(operand.type) : operand.type;
    if (stored.source.empty()) continue;
    const std::string description = describe_stored_value(operand);
    // The members of a list keep their types beside a parameter, unlike their union.
    require_single_type(operand.type, description, offset);
    require_single_type(stored, description, offset);
    (stored.types == kAnyType ? has_unknown_type : has_known_type) = true;
    if (stored.types == kAnyType) continue;
    has_unknown_member |= needs_member_values(stored);
    stored.is_id &= !is_ordering_comparison(comparison);
    if (is_string_comparison(comparison)) {
      if (is_mismatch(stored.types, kString)) {
        fail_at(offset,
                fmt::format("type error: {} is always {}, but {} compares strings", description,
                            stored.types.format_names(), get_operator_text(comparison)));
      }
      stored.types = kString;
    }
    if (!is_in || &operand == &right) {
      check_compared_value(stored, description, other, offset, is_ordering_comparison(comparison));
    } else if (other.kind == ExpressionKind::kList) {
      for (Expression& element : other.operands)
        check_compared_value(stored, description, element, offset);
    } else {
      // The operator itself reports an operand that is not a list.
      StaticType list = make_list_type(stored);
      list.types = other.type.types;
      check_compared_value(list, description, other, offset);
    }
  }
  return (has_known_type || !has_unknown_type) && !has_unknown_member;
}

void QueryBinder::check_compared_value(const StaticType& stored, const std::string& description,
                                       Expression& other, std::uint32_t offset, bool is_ordering) {
  if (const auto mismatch = find_mismatch(stored, other.type)) {
    fail_at(offset, describe_impossible_comparison(description, mismatch->first, mismatch->second));
  }
  const ComparableTypes comparable = make_comparable_types(stored);
  const Value member_types = encode_member_types(stored, other.type, is_ordering);
  if (other.kind == ExpressionKind::kLiteral) {
    const Status status = catch_error([&] {
      check_comparable_value(other.literal, comparable, description);
      check_comparable_members(other.literal, member_types, description);
    });
    if (!status) fail_at(offset, status.get_error().message);
    return;
  }
  std::optional<std::uint32_t> parameter_index;
  if (other.kind == ExpressionKind::kParameter) parameter_index = other.parameter_index;
  if (other.kind == ExpressionKind::kVariable)
    parameter_index = notes_[other.variable.value].parameter_index;
  if (parameter_index) {
    query_.parameter_checks.push_back({*parameter_index, comparable, description, member_types});
  } else if (may_fail_check(other.type, comparable) || !member_types.is_null()) {
    wrap_in_check(other, make_literal_expression(encode_types(comparable)), description,
                  member_types);
  }
}

}  // namespace epochgraph
