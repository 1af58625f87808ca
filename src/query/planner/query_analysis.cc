#include "query/planner/query_analysis.h"

#include <algorithm>

#include "query/plan/plan.h"

namespace epochgraph {
namespace {

using ExpressionVisitor = absl::FunctionRef<void(const Expression&)>;
using VariableVisitor = absl::FunctionRef<void(VariableId)>;

void visit_match(const MatchClause& match, ExpressionVisitor visit_expression,
                 VariableVisitor visit_variable) {
  std::ranges::for_each(match.predicates, visit_expression);
  for (const PathPattern& path : match.paths) {
    for (const NodePattern& node : path.nodes) {
      if (node.is_bound) visit_variable(node.variable);
    }
    for (const EdgePattern& edge : path.edges) {
      if (edge.is_bound) visit_variable(edge.variable);
      if (edge.variable_length) {
        std::ranges::for_each(edge.variable_length->edge_predicates, visit_expression);
      }
    }
  }
}

// Visits the clause's top-level expressions, and the variables that it reads outside them.
void visit_clause(const Clause& clause, ExpressionVisitor visit_expression,
                  VariableVisitor visit_variable) {
  std::visit(
      Overloaded{
          [&](const MatchClause& match) { visit_match(match, visit_expression, visit_variable); },
          [&](const UnwindClause& unwind) { visit_expression(unwind.list); },
          [&](const ProjectClause& project) {
            for (const Assignment& entry : project.assignments) visit_expression(entry.expression);
          },
          [&](const AggregateClause& aggregate) {
            std::ranges::for_each(aggregate.keys, visit_variable);
            for (const AggregateCall& call : aggregate.aggregates) {
              std::ranges::for_each(call.arguments, visit_expression);
            }
          },
          [&](const DistinctClause& distinct) {
            std::ranges::for_each(distinct.keys, visit_variable);
          },
          [&](const OrderClause& order) {
            for (const SortKey& key : order.keys) visit_expression(key.expression);
          },
          [&](const SliceClause&) {},
          [&](const FilterClause& filter) {
            std::ranges::for_each(filter.predicates, visit_expression);
          },
      },
      clause);
}

bool reads_only_shape(const Expression& expression) {
  const FunctionDefinition* function = expression.function;
  return function != nullptr &&
         (function->name == "length" || function->name == "size" || function->name == "nodes") &&
         expression.operands[0].kind == ExpressionKind::kVariable;
}

void count_references(const UnionQuery& query, std::vector<ReferenceCounts>& counts) {
  const auto count_variable = [&](VariableId id) { ++counts[id.value].total_count; };
  const auto count_expression = [&](const Expression& root) {
    contains_expression(root, [&](const Expression& expression) {
      if (expression.kind == ExpressionKind::kVariable) count_variable(expression.variable);
      if (reads_only_shape(expression)) ++counts[expression.operands[0].variable.value].shape_count;
      if (expression.subquery) count_references(expression.subquery->query, counts);
      return false;
    });
  };
  for (const SingleQuery& branch : query.branches) {
    std::ranges::for_each(branch.result_variables, count_variable);
    for (const Clause& clause : branch.clauses) {
      visit_clause(clause, count_expression, count_variable);
    }
  }
}

void collect_uses(const Expression& expression, std::map<Slot, VariableUse>& uses);

void collect_uses(std::span<const Clause> clauses, std::span<const VariableId> result_variables,
                  std::map<Slot, VariableUse>& uses) {
  const auto use_value = [&](VariableId id) { uses[id.value].reads_value = true; };
  std::ranges::for_each(result_variables, use_value);
  for (const Clause& clause : clauses) {
    visit_clause(clause, [&](const Expression& root) { collect_uses(root, uses); }, use_value);
  }
}

void collect_uses(const Expression& expression, std::map<Slot, VariableUse>& uses) {
  if (const std::optional<Slot> subject = match_property_access(expression)) {
    uses[*subject].property_names.insert(expression.name);
    return;
  }
  if (expression.kind == ExpressionKind::kVariable) {
    uses[expression.variable.value].reads_value = true;
  }
  for (const Expression& operand : expression.operands) collect_uses(operand, uses);
  if (!expression.subquery) return;
  for (const SingleQuery& branch : expression.subquery->query.branches) {
    collect_uses(branch.clauses, branch.result_variables, uses);
  }
}

bool is_volatile_clause(const Clause& clause) {
  bool is_found = false;
  visit_expressions(clause, [&](const Expression& root) { is_found |= is_volatile(root); });
  return is_found;
}

bool is_plain_operand(const Expression& expression) {
  return expression.kind == ExpressionKind::kVariable || match_property_access(expression) ||
         is_invariant(expression);
}

bool ignores_repeated_values(const AggregateCall& call) {
  return call.is_distinct || call.function == AggregateFunction::kMin ||
         call.function == AggregateFunction::kMax;
}

const Expression* get_boolean_literal(bool value) {
  static const Expression kFalse{.literal = Value::make_bool(false)};
  static const Expression kTrue{.literal = Value::make_bool(true)};
  return value ? &kTrue : &kFalse;
}

}  // namespace

bool contains_expression(const Expression& expression,
                         absl::FunctionRef<bool(const Expression&)> predicate) {
  return predicate(expression) ||
         std::ranges::any_of(expression.operands, [&](const Expression& operand) {
           return contains_expression(operand, predicate);
         });
}

bool contains_subquery(const Expression& expression) {
  return contains_expression(expression,
                             [](const Expression& part) { return part.subquery != nullptr; });
}

bool is_volatile(const Expression& expression) {
  return contains_expression(expression, [](const Expression& part) {
    if (!part.subquery) return part.function != nullptr && part.function->is_volatile;
    return std::ranges::any_of(part.subquery->query.branches, [](const SingleQuery& branch) {
      return std::ranges::any_of(branch.clauses, is_volatile_clause);
    });
  });
}

bool has_volatile_predicate(const MatchClause& match) {
  bool is_found = false;
  visit_match(
      match, [&](const Expression& expression) { is_found |= is_volatile(expression); },
      [](VariableId) {});
  return is_found;
}

bool is_invariant(const Expression& expression) {
  return list_free_variables(expression).empty() && !contains_subquery(expression) &&
         !is_volatile(expression);
}

bool is_plain_comparison(const Expression& predicate) {
  const std::vector<Expression>& operands = predicate.operands;
  switch (predicate.kind) {
    case ExpressionKind::kAnd:
    case ExpressionKind::kOr:
      return std::ranges::all_of(operands, is_plain_comparison);
    case ExpressionKind::kUnary:
      if (predicate.unary_operator == UnaryOperator::kNot) return is_plain_comparison(operands[0]);
      return predicate.unary_operator >= UnaryOperator::kIsNull && is_plain_operand(operands[0]);
    case ExpressionKind::kBinary:
      return predicate.binary_operator <= BinaryOperator::kGreaterOrEqual &&
             std::ranges::all_of(operands, is_plain_operand);
    case ExpressionKind::kHasLabel:
      return operands[0].kind == ExpressionKind::kVariable;
    default:
      return predicate.type.types == ValueType::kBool && is_plain_operand(predicate);
  }
}

std::vector<ReferenceCounts> count_variable_references(const BoundQuery& query) {
  std::vector<ReferenceCounts> counts(query.variables.size());
  count_references(query.query, counts);
  return counts;
}

std::map<Slot, VariableUse> find_variable_uses(std::span<const Clause> clauses,
                                               std::span<const VariableId> result_variables) {
  std::map<Slot, VariableUse> uses;
  collect_uses(clauses, result_variables, uses);
  return uses;
}

bool ignores_multiplicity(std::span<const Clause> clauses, bool is_ignored_at_end) {
  for (const Clause& clause : clauses) {
    if (std::holds_alternative<SliceClause>(clause) || is_volatile_clause(clause)) return false;
    if (std::holds_alternative<DistinctClause>(clause)) return true;
    if (const auto* aggregate = std::get_if<AggregateClause>(&clause)) {
      return std::ranges::all_of(aggregate->aggregates, ignores_repeated_values);
    }
  }
  return is_ignored_at_end;
}

void visit_expressions(const Clause& clause, ExpressionVisitor visitor) {
  visit_clause(clause, visitor, [](VariableId) {});
}

void rewrite_expressions(Clause& clause, absl::FunctionRef<void(Expression&)> rewrite) {
  visit_clause(
      clause, [&](const Expression& root) { rewrite(const_cast<Expression&>(root)); },
      [](VariableId) {});
}

bool is_variable(const Expression& expression, VariableId variable) {
  return expression.kind == ExpressionKind::kVariable && expression.variable == variable;
}

bool is_call_on_variable(const Expression& expression, std::string_view function_name,
                         VariableId variable) {
  return expression.function != nullptr && expression.function->name == function_name &&
         is_variable(expression.operands[0], variable);
}

const Expression* match_call_comparison(const Expression& predicate, std::string_view function_name,
                                        VariableId variable) {
  const bool is_equality = predicate.binary_operator == BinaryOperator::kEqual;
  if (predicate.kind != ExpressionKind::kBinary ||
      (!is_equality && predicate.binary_operator != BinaryOperator::kIn)) {
    return nullptr;
  }
  const Expression& left = predicate.operands[0];
  const Expression& right = predicate.operands[1];
  if (is_call_on_variable(left, function_name, variable)) return &right;
  return is_equality && is_call_on_variable(right, function_name, variable) ? &left : nullptr;
}

std::optional<Slot> match_property_access(const Expression& expression) {
  if (expression.kind != ExpressionKind::kProperty ||
      expression.operands[0].kind != ExpressionKind::kVariable) {
    return std::nullopt;
  }
  return expression.operands[0].variable.value;
}

std::optional<BinaryOperator> mirror_comparison(BinaryOperator comparison) {
  switch (comparison) {
    case BinaryOperator::kEqual:
      return BinaryOperator::kEqual;
    case BinaryOperator::kLess:
      return BinaryOperator::kGreater;
    case BinaryOperator::kLessOrEqual:
      return BinaryOperator::kGreaterOrEqual;
    case BinaryOperator::kGreater:
      return BinaryOperator::kLess;
    case BinaryOperator::kGreaterOrEqual:
      return BinaryOperator::kLessOrEqual;
    default:
      return std::nullopt;
  }
}

std::optional<PropertyComparison> match_comparison(const Expression& predicate, Slot variable) {
  const bool is_negated =
      predicate.kind == ExpressionKind::kUnary && predicate.unary_operator == UnaryOperator::kNot;
  if (const Expression& flag = is_negated ? predicate.operands[0] : predicate;
      match_property_access(flag) == variable && flag.type.types == ValueType::kBool) {
    return PropertyComparison{variable, flag.name, BinaryOperator::kEqual,
                              get_boolean_literal(!is_negated)};
  }
  if (predicate.kind != ExpressionKind::kBinary) return std::nullopt;
  const std::optional<BinaryOperator> mirrored = mirror_comparison(predicate.binary_operator);
  const bool is_on_left = match_property_access(predicate.operands[0]) == variable;
  if (!mirrored && !(is_on_left && predicate.binary_operator == BinaryOperator::kIn)) {
    return std::nullopt;
  }
  const Expression& property = predicate.operands[is_on_left ? 0 : 1];
  const Expression& bound = predicate.operands[is_on_left ? 1 : 0];
  if (match_property_access(property) != variable || is_volatile(bound) ||
      contains_subquery(bound) ||
      std::ranges::binary_search(list_free_variables(bound), variable)) {
    return std::nullopt;
  }
  return PropertyComparison{variable, property.name,
                            is_on_left ? predicate.binary_operator : *mirrored, &bound};
}

std::optional<PropertyComparison> match_string_set(const Expression& predicate, Slot variable) {
  const bool is_list = predicate.binary_operator == BinaryOperator::kIn;
  if (predicate.kind != ExpressionKind::kBinary ||
      (!is_list && predicate.binary_operator != BinaryOperator::kNotEqual)) {
    return std::nullopt;
  }
  const bool is_on_left = is_list || match_property_access(predicate.operands[0]) == variable;
  const Expression& property = predicate.operands[is_on_left ? 0 : 1];
  const Expression& bound = predicate.operands[is_on_left ? 1 : 0];
  if (match_property_access(property) != variable || property.type.types != ValueType::kString ||
      !is_invariant(bound)) {
    return std::nullopt;
  }
  return PropertyComparison{variable, property.name, predicate.binary_operator, &bound};
}

std::optional<Aggregation> match_aggregation(std::span<const Clause> clauses) {
  std::span<const Assignment> assignments;
  if (!clauses.empty() && std::holds_alternative<ProjectClause>(clauses[0])) {
    assignments = std::get<ProjectClause>(clauses[0]).assignments;
    clauses = clauses.subspan(1);
  }
  const auto* aggregate = clauses.empty() ? nullptr : std::get_if<AggregateClause>(clauses.data());
  return aggregate != nullptr ? std::optional(Aggregation{assignments, aggregate}) : std::nullopt;
}

bool is_null_without(const Expression& expression, const std::set<Slot>& variables) {
  if (expression.kind == ExpressionKind::kProperty)
    return is_null_without(expression.operands[0], variables);
  return expression.kind == ExpressionKind::kVariable &&
         variables.contains(expression.variable.value);
}

bool ignores_null_rows(const Aggregation& aggregation, const std::set<Slot>& variables) {
  const auto is_independent = [&](const Expression& expression) {
    return !is_volatile(expression) &&
           std::ranges::none_of(list_free_variables(expression),
                                [&](Slot slot) { return variables.contains(slot); });
  };
  const auto ignores_null_row = [&](const AggregateCall& call) {
    return call.arguments.size() == 1 &&
           (is_null_without(call.arguments[0], variables) ||
            (ignores_repeated_values(call) && is_independent(call.arguments[0])));
  };
  return std::ranges::all_of(aggregation.assignments, is_independent, &Assignment::expression) &&
         std::ranges::none_of(aggregation.clause->keys,
                              [&](VariableId key) { return variables.contains(key.value); }) &&
         std::ranges::all_of(aggregation.clause->aggregates, ignores_null_row);
}

std::optional<Slot> find_grouped_node(const MatchClause& match, std::span<const Clause> following) {
  if (match.paths.size() != 1 || match.paths[0].edges.size() != 1) return std::nullopt;
  const std::optional<Aggregation> aggregation = match_aggregation(following);
  if (!aggregation) return std::nullopt;
  const std::span<const Assignment> assignments = aggregation->assignments;
  const AggregateClause* grouping = aggregation->clause;
  const auto is_key = [&](VariableId id) { return std::ranges::count(grouping->keys, id) > 0; };
  const std::vector<NodePattern>& nodes = match.paths[0].nodes;
  for (const std::size_t side : {0, 1}) {
    const Slot node = nodes[side].variable.value;
    const auto reads_other_node = [&](const Expression& expression) {
      return contains_expression(expression, [&](const Expression& part) {
        return match_property_access(part) == nodes[1 - side].variable.value && part.name != "id";
      });
    };
    bool is_grouped = is_key(nodes[side].variable);
    bool needs_other_owner = false;
    for (const auto& [variable, expression] : assignments) {
      is_grouped |=
          is_key(variable) && match_property_access(expression) == node && expression.name == "id";
      needs_other_owner |= reads_other_node(expression);
    }
    for (const AggregateCall& call : grouping->aggregates) {
      needs_other_owner |= std::ranges::any_of(call.arguments, reads_other_node);
    }
    if (is_grouped && !needs_other_owner) return node;
  }
  return std::nullopt;
}

bool has_key_or_bound_node(const MatchClause& match) {
  for (const PathPattern& path : match.paths) {
    for (const NodePattern& node : path.nodes) {
      if (node.is_bound) return true;
      for (const Expression& predicate : match.predicates) {
        const std::optional<PropertyComparison> test =
            match_comparison(predicate, node.variable.value);
        if (test && test->name == "id" &&
            (test->comparison == BinaryOperator::kEqual ||
             test->comparison == BinaryOperator::kIn)) {
          return true;
        }
      }
    }
  }
  return false;
}

}  // namespace epochgraph
