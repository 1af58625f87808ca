// A comparison that is legal for a node of any label may match nothing once a later clause gives
// the label. It is then a typing error, unless one of its values has a type that the label allows.
#include <algorithm>

#include "cypher/binder/query_binder.h"
#include "cypher/binder/static_typing.h"
#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

// Keeps a chain of aliases linear in the length of the query.
constexpr std::size_t kMaxKeyCount = 8;

bool is_element_property(const Expression& expression) {
  return expression.kind == ExpressionKind::kProperty &&
         expression.operands[0].kind == ExpressionKind::kVariable &&
         is_graph_element(expression.operands[0].type.types);
}

// Empty if a field is absent.
std::span<const Value> list_values(const ComparedConstant& constant,
                                   std::span<const Value> parameters) {
  const Value* value =
      constant.parameter_index ? &parameters[*constant.parameter_index] : &constant.literal;
  for (const std::string& key : constant.keys) {
    value = value->is_map() ? value->find_entry(key) : nullptr;
    if (value == nullptr) return {};
  }
  return constant.is_list && value->is_list() ? value->get_elements() : std::span(value, 1);
}

}  // namespace

Status check_alternatives(const AlternativesCheck& check, std::span<const Value> parameters) {
  const Value* mismatch = nullptr;
  for (const ComparedConstant& constant : check.alternatives) {
    for (const Value& value : list_values(constant, parameters)) {
      if (widen_numbers(check.types.types_by_depth[0]).intersects(value.get_type()) &&
          !value.is_null())
        return {};
      if (!value.is_null()) mismatch = &value;
    }
  }
  if (mismatch == nullptr) return {};
  return catch_error([&] { check_comparable_value(*mismatch, check.types, check.description); });
}

std::optional<ComparedConstant> QueryBinder::match_constant(const Expression& expression) const {
  switch (expression.kind) {
    case ExpressionKind::kLiteral:
      return ComparedConstant{.literal = expression.literal};
    case ExpressionKind::kParameter:
      return ComparedConstant{.parameter_index = expression.parameter_index};
    case ExpressionKind::kVariable:
      return notes_[expression.variable.value].constant;
    case ExpressionKind::kProperty: {
      std::optional<ComparedConstant> constant = match_constant(expression.operands[0]);
      if (!constant || !constant->parameter_index || constant->is_list ||
          constant->keys.size() == kMaxKeyCount) {
        return std::nullopt;
      }
      constant->keys.push_back(expression.name);
      return constant;
    }
    case ExpressionKind::kFunction:
      if (expression.function->name != kCheckComparableFunction) return std::nullopt;
      return match_constant(expression.operands[0]);
    default:
      return std::nullopt;
  }
}

bool QueryBinder::collect_alternatives(const Expression& condition,
                                       PassedComparison& passed) const {
  if (condition.kind == ExpressionKind::kOr) {
    return std::ranges::all_of(condition.operands, [&](const Expression& operand) {
      return collect_alternatives(operand, passed);
    });
  }
  const BinaryOperator comparison = condition.binary_operator;
  const bool is_in = comparison == BinaryOperator::kIn;
  // `<>` with another type keeps the row, so it hides nothing.
  if (condition.kind != ExpressionKind::kBinary ||
      (!is_in && comparison != BinaryOperator::kEqual && !is_ordering_comparison(comparison) &&
       !is_string_comparison(comparison))) {
    return false;
  }
  const std::size_t property_index = is_in || is_element_property(condition.operands[0]) ? 0 : 1;
  const Expression& property = condition.operands[property_index];
  if (!is_element_property(property)) return false;
  if (passed.property.kind != ExpressionKind::kProperty) passed.property = property;
  if (property.name != passed.property.name ||
      property.operands[0].variable != passed.property.operands[0].variable) {
    return false;
  }
  const Expression& other = condition.operands[1 - property_index];
  const bool has_elements = is_in && other.kind == ExpressionKind::kList;
  for (const Expression& value : has_elements ? std::span(other.operands) : std::span(&other, 1)) {
    std::optional<ComparedConstant> constant = match_constant(value);
    const bool is_list = is_in && !has_elements;
    if (!constant || (is_list && constant->is_list)) return false;
    constant->is_list |= is_list;
    passed.alternatives.push_back(*std::move(constant));
  }
  return true;
}

void QueryBinder::recheck_comparison(PassedComparison& passed, VariableId variable) {
  const StaticType& type = get_variable_type(variable);
  const StaticType& checked_type = passed.property.operands[0].type;
  if (checked_type.labels == type.labels && checked_type.edge_types == type.edge_types) return;
  const TypeSet checked_types = passed.property.type.types;
  passed.property =
      make_property(make_variable_expression(variable), passed.property.name, passed.offset);
  const TypeSet types = passed.property.type.types;
  if (types == checked_types || types.is_empty()) return;
  AlternativesCheck check{passed.alternatives, {}, passed.property.type.source};
  check.types.types_by_depth[0] = types;
  if (std::ranges::any_of(check.alternatives, [](const ComparedConstant& constant) {
        return constant.parameter_index.has_value();
      })) {
    query_.alternatives_checks.push_back(std::move(check));
  } else if (const Status status = check_alternatives(check, {}); !status) {
    fail_at(passed.offset, status.get_error().message);
  }
}

void QueryBinder::check_filtering_clause(std::size_t first_record,
                                         std::span<const Expression> conjuncts,
                                         std::uint32_t offset) {
  // A subquery does not remove the rows of the query that declares the variable.
  const auto is_local = [&](VariableId variable) {
    return notes_[variable.value].subquery_depth == subquery_depth_;
  };
  for (const NarrowingRecord& record : std::span(narrowing_records_).subspan(first_record)) {
    if (!is_local(record.variable)) continue;
    for (PassedComparison& passed : notes_[record.variable.value].comparisons) {
      recheck_comparison(passed, record.variable);
    }
  }
  for (const Expression& conjunct : conjuncts) {
    PassedComparison passed{.offset = offset};
    if (!collect_alternatives(conjunct, passed)) continue;
    const VariableId variable = passed.property.operands[0].variable;
    if (is_local(variable)) notes_[variable.value].comparisons.push_back(std::move(passed));
  }
}

}  // namespace epochgraph
