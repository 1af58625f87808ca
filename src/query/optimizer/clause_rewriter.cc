#include "query/optimizer/clause_rewriter.h"

#include <algorithm>
#include <set>

#include "query/planner/match_planner.h"
#include "query/planner/query_analysis.h"

namespace epochgraph {
namespace {

// These keep the rewriting linear in the length of the query.
constexpr std::size_t kMaxPassedClauses = 16;
constexpr std::size_t kMaxMergedNodes = 16;
constexpr std::size_t kMaxGuardCount = 8;
constexpr std::size_t kMaxGuardSize = 16;
// A longer OR becomes a list even if it then loses its guards.
constexpr std::size_t kMaxGuardedAlternatives = 8;

// Matches `variable.name` `comparison` `constant`, for any variable.
std::optional<PropertyComparison> match_constant_comparison(const Expression& predicate) {
  const std::vector<Slot> variables = list_free_variables(predicate);
  return variables.size() == 1 ? match_comparison(predicate, variables[0]) : std::nullopt;
}

// Matches a comparison of a property of one of `variables` with a value that reads none of them.
std::optional<PropertyComparison> match_outer_comparison(const Expression& predicate,
                                                         const std::set<Slot>& variables) {
  std::vector<Slot> subjects = list_free_variables(predicate);
  std::erase_if(subjects, [&](Slot variable) { return !variables.contains(variable); });
  return subjects.size() == 1 ? match_comparison(predicate, subjects[0]) : std::nullopt;
}

std::size_t count_subexpressions(const Expression& expression) {
  std::size_t count = 1;
  for (const Expression& operand : expression.operands) count += count_subexpressions(operand);
  return count;
}

bool may_fail(const Expression& constant) {
  return constant.kind == ExpressionKind::kList ? std::ranges::any_of(constant.operands, may_fail)
                                                : constant.kind > ExpressionKind::kVariable;
}

// Replaces each constant of `expression` that may fail by `CASE WHEN guard THEN constant END`.
void guard_constants(Expression& expression, const Expression& guard) {
  if (expression.kind == ExpressionKind::kList || !is_invariant(expression)) {
    for (Expression& operand : expression.operands) guard_constants(operand, guard);
  } else if (may_fail(expression)) {
    Expression guarded{.kind = ExpressionKind::kCase, .type = expression.type};
    guarded.operands.push_back(guard);
    guarded.operands.push_back(std::move(expression));
    guarded.operands.emplace_back();
    expression = std::move(guarded);
  }
}

// The planner places the conjuncts of a clause separately, and evaluates their constants first. So
// a conjunct that reads no variable becomes part of the later constants, which it guards.
void apply_invariant_guards(std::vector<Expression>& conjuncts) {
  Expression guard{.kind = ExpressionKind::kAnd, .type = {.types = ValueType::kBool}};
  for (Expression& conjunct : conjuncts) {
    const bool is_guard = is_inlined_guard(conjunct, guard.operands.size());
    std::optional<Expression> next_guard = is_guard ? std::optional(conjunct) : std::nullopt;
    if (!guard.operands.empty()) {
      guard_constants(conjunct, guard.operands.size() == 1 ? guard.operands[0] : guard);
    }
    if (next_guard) guard.operands.push_back(*std::move(next_guard));
  }
}

// True if `property` is a key or has an index, so that its values may start a pattern.
bool may_start_pattern(const Expression& property, const Schema& schema) {
  return property.name == "id" || std::ranges::any_of(schema.labels, [&](const auto& label) {
           const std::optional<PropertyId> id = find_property(label.properties, property.name);
           return id && label.properties[id->value].is_indexed;
         });
}

void convert_alternatives_to_list(Expression& predicate, const Schema& schema) {
  if (predicate.kind != ExpressionKind::kOr) return;
  const Expression* property = nullptr;
  Expression list{.kind = ExpressionKind::kList, .type = {.types = ValueType::kList}};
  for (const Expression& operand : predicate.operands) {
    const std::optional<PropertyComparison> test = match_constant_comparison(operand);
    if (!test || operand.kind != ExpressionKind::kBinary ||
        test->comparison != BinaryOperator::kEqual)
      return;
    const Expression& side = operand.operands[test->bound == operand.operands.data() ? 1 : 0];
    if (property == nullptr) property = &side;
    if (match_property_access(*property) != test->variable || property->name != test->name) return;
    // The earlier alternatives guard this one, unless a start needs all values before any row.
    if (!list.operands.empty() && may_fail(*test->bound) &&
        predicate.operands.size() <= kMaxGuardedAlternatives &&
        !may_start_pattern(*property, schema)) {
      return;
    }
    list.operands.push_back(*test->bound);
  }
  Expression membership{.kind = ExpressionKind::kBinary,
                        .type = predicate.type,
                        .operands = {*property, std::move(list)},
                        .binary_operator = BinaryOperator::kIn};
  predicate = std::move(membership);
}

// The predicates that remove rows: not those of an OPTIONAL MATCH.
std::vector<Expression>* find_filter_predicates(Clause& clause) {
  if (auto* filter = std::get_if<FilterClause>(&clause)) return &filter->predicates;
  auto* match = std::get_if<MatchClause>(&clause);
  return match != nullptr && !match->is_optional ? &match->predicates : nullptr;
}

bool binds_element(const MatchClause& match, Slot variable) {
  const auto is_new = [&](const auto& element) {
    return !element.is_bound && element.variable.value == variable;
  };
  return std::ranges::any_of(match.paths, [&](const PathPattern& path) {
    return std::ranges::any_of(path.nodes, is_new) || std::ranges::any_of(path.edges, is_new);
  });
}

// True if `predicate` is `x.flag` or `NOT x.flag`, and `match` gives x a label or an edge type that
// a later pattern excludes. There the property may be no boolean.
bool has_narrowed_flag(const Expression& predicate, const MatchClause& match) {
  if (predicate.kind == ExpressionKind::kBinary) return false;
  const bool is_negated = predicate.kind == ExpressionKind::kUnary;
  const Expression& subject = (is_negated ? predicate.operands[0] : predicate).operands[0];
  const auto is_wider_node = [&](const NodePattern& node) {
    return node.variable == subject.variable && subject.type.labels &&
           !std::ranges::includes(*subject.type.labels, node.labels);
  };
  const auto is_wider_edge = [&](const EdgePattern& edge) {
    return edge.variable == subject.variable && subject.type.edge_types &&
           !std::ranges::includes(*subject.type.edge_types, edge.edge_types);
  };
  return std::ranges::any_of(match.paths, [&](const PathPattern& path) {
    return std::ranges::any_of(path.nodes, is_wider_node) ||
           std::ranges::any_of(path.edges, is_wider_edge);
  });
}

// Returns true if `predicate`, which would follow the `earlier` clauses, is now part of one of
// them. `is_only_test`: its clause has nothing else that could guard it against an error.
bool try_move_predicate(const Expression& predicate, bool is_only_test, std::span<Clause> earlier) {
  const std::optional<PropertyComparison> test = match_constant_comparison(predicate);
  if (!test) {
    // An id that depends on the row moves only into a MATCH that directly precedes it.
    auto* match = earlier.empty() ? nullptr : std::get_if<MatchClause>(&earlier.back());
    if (match == nullptr || match->is_optional || !is_only_test) return false;
    const auto key = match_outer_comparison(predicate, list_match_variables(*match).assigned);
    if (!key || key->name != "id") return false;
    match->predicates.push_back(predicate);
    return true;
  }
  for (std::size_t count = 1; count <= std::min(earlier.size(), kMaxPassedClauses); ++count) {
    Clause& clause = earlier[earlier.size() - count];
    if (std::holds_alternative<SliceClause>(clause)) return false;
    auto* match = std::get_if<MatchClause>(&clause);
    if (match == nullptr || !binds_element(*match, test->variable)) continue;
    if (has_narrowed_flag(predicate, *match)) return false;
    if (!match->is_optional) match->predicates.push_back(predicate);
    return !match->is_optional;
  }
  return false;
}

// Repeats an invariant `predicate` before the `earlier` clauses that make no row out of none.
void insert_early_filter(const Expression& predicate, std::vector<Clause>& earlier) {
  auto position = earlier.end();
  for (std::size_t count = 1; count <= std::min(earlier.size(), kMaxPassedClauses); ++count) {
    const auto clause = earlier.end() - static_cast<std::ptrdiff_t>(count);
    const auto* aggregate = std::get_if<AggregateClause>(&*clause);
    if (aggregate != nullptr && aggregate->keys.empty()) break;
    if (std::holds_alternative<MatchClause>(*clause)) position = clause;
  }
  if (position != earlier.end()) earlier.emplace(position, FilterClause{{predicate}});
}

// True if the clause's meaning does not depend on which of its variables are bound first.
bool is_mergeable(const MatchClause& match) {
  std::size_t node_count = 0;
  for (const PathPattern& path : match.paths) {
    node_count += path.nodes.size();
    if (path.selector != PathSelector::kAll) return false;
    for (const EdgePattern& edge : path.edges) {
      if (edge.is_bound) return false;
      if (!edge.variable_length) continue;
      for (const Expression& predicate : edge.variable_length->edge_predicates) {
        if (list_free_variables(predicate).size() > 1) return false;
      }
    }
  }
  return !match.is_optional && node_count <= kMaxMergedNodes &&
         std::ranges::none_of(match.predicates, is_volatile);
}

bool try_merge_matches(MatchClause& first, MatchClause second) {
  if (!is_mergeable(first) || !is_mergeable(second) || has_key_or_bound_node(first)) return false;
  // A predicate other than a comparison may fail for the rows that the first clause rejects.
  std::set<Slot> variables = list_match_variables(first).assigned;
  variables.merge(list_match_variables(second).assigned);
  const bool has_key = std::ranges::any_of(second.predicates, [&](const Expression& predicate) {
    const std::optional<PropertyComparison> test = match_outer_comparison(predicate, variables);
    return test && test->name == "id";
  });
  for (const Expression& predicate : second.predicates) {
    if (!match_constant_comparison(predicate) && !match_outer_comparison(predicate, variables) &&
        !(has_key && is_plain_comparison(predicate))) {
      return false;
    }
  }
  bool shares_node = false;
  for (PathPattern& path : second.paths) {
    path.clause_number = first.paths.back().clause_number + 1;
    for (NodePattern& node : path.nodes) {
      for (PathPattern& first_path : first.paths) {
        for (NodePattern& first_node : first_path.nodes) {
          if (first_node.variable != node.variable) continue;
          std::erase_if(first_node.labels, [&](LabelId label) {
            return !std::ranges::binary_search(node.labels, label);
          });
          node = first_node;
          shares_node = true;
        }
      }
    }
  }
  if (!shares_node) return false;
  std::ranges::move(second.paths, std::back_inserter(first.paths));
  std::ranges::move(second.predicates, std::back_inserter(first.predicates));
  return true;
}

// Within one label, distinct ids are distinct nodes.
void count_nodes_instead_of_ids(AggregateCall& call) {
  if (call.function != AggregateFunction::kCount || !call.is_distinct) return;
  Expression& argument = call.arguments[0];
  if (!match_property_access(argument) || argument.name != "id") return;
  const StaticType& type = argument.operands[0].type;
  if (type.types == ValueType::kNode && type.labels && type.labels->size() == 1)
    argument = Expression(argument.operands[0]);
}

// Turns `MATCH ... WITH DISTINCT element RETURN count(*)` into count(DISTINCT element).
void merge_distinct_into_count(AggregateClause& aggregate, std::vector<Clause>& earlier) {
  if (earlier.size() < 2 || !aggregate.keys.empty() || aggregate.aggregates.size() != 1) return;
  const auto* match = std::get_if<MatchClause>(&earlier[earlier.size() - 2]);
  const auto* distinct = std::get_if<DistinctClause>(&earlier.back());
  if (match == nullptr || match->is_optional || distinct == nullptr || distinct->keys.size() != 1)
    return;
  const VariableId element = distinct->keys[0];
  AggregateCall& call = aggregate.aggregates[0];
  const auto is_element = [&](const Expression& argument) {
    return argument.kind == ExpressionKind::kVariable && argument.variable == element;
  };
  if (call.function > AggregateFunction::kCount || !binds_element(*match, element.value) ||
      !std::ranges::all_of(call.arguments, is_element)) {
    return;
  }
  call = {call.variable,
          AggregateFunction::kCount,
          true,
          {{.kind = ExpressionKind::kVariable, .variable = element}}};
  earlier.pop_back();
}

}  // namespace

bool is_inlined_guard(const Expression& conjunct, std::size_t guard_count) {
  return guard_count < kMaxGuardCount && is_invariant(conjunct) &&
         count_subexpressions(conjunct) <= kMaxGuardSize;
}

std::vector<Clause> rewrite_clauses(const PlannerRuleSet& disabled_rules, const Schema& schema,
                                    std::vector<Clause> clauses) {
  const auto is_enabled = [&](PlannerRule rule) { return !contains_rule(disabled_rules, rule); };
  std::vector<Clause> rewritten;
  for (Clause& clause : clauses) {
    auto* match = std::get_if<MatchClause>(&clause);
    std::vector<Expression>* predicates = find_filter_predicates(clause);
    if (match != nullptr || predicates != nullptr) {
      apply_invariant_guards(match != nullptr ? match->predicates : *predicates);
    }
    if ((match != nullptr || predicates != nullptr) && is_enabled(PlannerRule::kOrToIn)) {
      for (Expression& predicate : match != nullptr ? match->predicates : *predicates) {
        convert_alternatives_to_list(predicate, schema);
      }
    }
    if (predicates != nullptr && is_enabled(PlannerRule::kEarlyConstantFilter)) {
      // An earlier conjunct may guard a constant against its error.
      for (const Expression& predicate : *predicates) {
        if (!is_inlined_guard(predicate, &predicate - predicates->data())) break;
        insert_early_filter(predicate, rewritten);
      }
    }
    if (predicates != nullptr && is_enabled(PlannerRule::kPredicateMove)) {
      const bool is_only_test = match == nullptr && predicates->size() == 1;
      std::erase_if(*predicates, [&](const Expression& predicate) {
        return try_move_predicate(predicate, is_only_test, rewritten);
      });
      if (match == nullptr && predicates->empty()) continue;
    }
    if (auto* aggregate = std::get_if<AggregateClause>(&clause);
        aggregate != nullptr && is_enabled(PlannerRule::kDistinctToCount)) {
      std::ranges::for_each(aggregate->aggregates, count_nodes_instead_of_ids);
      merge_distinct_into_count(*aggregate, rewritten);
    }
    auto* previous = rewritten.empty() ? nullptr : std::get_if<MatchClause>(&rewritten.back());
    if (match != nullptr && previous != nullptr && is_enabled(PlannerRule::kMatchMerge) &&
        try_merge_matches(*previous, *match)) {
      continue;
    }
    rewritten.push_back(std::move(clause));
  }
  return rewritten;
}

}  // namespace epochgraph
