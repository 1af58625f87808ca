// Questions about a bound query that the planner asks.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "query/plan/plan_expression.h"

namespace epochgraph {

// True if `predicate` holds for `expression` or any expression in it, outside subqueries.
bool contains_expression(const Expression& expression,
                         absl::FunctionRef<bool(const Expression&)> predicate);
bool contains_subquery(const Expression& expression);
// True if two evaluations may differ, as with rand().
bool is_volatile(const Expression& expression);
bool has_volatile_predicate(const MatchClause& match);
// True if the value depends only on the parameters and the epoch.
bool is_invariant(const Expression& expression);

// True if `predicate` only compares variables, their properties and constants. It then raises no
// error that depends on a node's values, and loads no node through a list or a function.
bool is_plain_comparison(const Expression& predicate);

struct ReferenceCounts {
  std::uint32_t total_count = 0;
  std::uint32_t shape_count = 0;  // By length(), size() and nodes(), which read no edge property.
};
// How often each variable is read, by VariableId.
std::vector<ReferenceCounts> count_variable_references(const BoundQuery& query);

// What clauses read of one variable.
struct VariableUse {
  bool reads_value = false;  // Other than as the subject of `variable.name`.
  std::set<std::string> property_names;
};

// The variables that `clauses` or `result_variables` read.
std::map<Slot, VariableUse> find_variable_uses(std::span<const Clause> clauses,
                                               std::span<const VariableId> result_variables);

// True if the outcome of `clauses` does not depend on how often equal rows enter them.
// `is_ignored_at_end` tells the same of whatever consumes their output.
bool ignores_multiplicity(std::span<const Clause> clauses, bool is_ignored_at_end);

// Calls `visitor` with each top-level expression of `clause` that can read the graph.
void visit_expressions(const Clause& clause, absl::FunctionRef<void(const Expression&)> visitor);
// Calls `rewrite` with each top-level expression of `clause`.
void rewrite_expressions(Clause& clause, absl::FunctionRef<void(Expression&)> rewrite);

bool is_variable(const Expression& expression, VariableId variable);
// True for `function_name`(`variable`).
bool is_call_on_variable(const Expression& expression, std::string_view function_name,
                         VariableId variable);
// Matches `function_name`(`variable`) = value, either way round, or IN value, and returns the
// value.
const Expression* match_call_comparison(const Expression& predicate, std::string_view function_name,
                                        VariableId variable);

// Returns the variable of `variable.name`.
std::optional<Slot> match_property_access(const Expression& expression);

// `variable.name` `comparison` `bound`, with the property on the left whichever way it was written.
struct PropertyComparison {
  Slot variable = kNoSlot;
  std::string name;
  BinaryOperator comparison = BinaryOperator::kEqual;  // One of = <> < <= > >= IN.
  const Expression* bound = nullptr;
};

// The operator for swapped operands, if `comparison` is one of = < <= > >=.
std::optional<BinaryOperator> mirror_comparison(BinaryOperator comparison);

// Matches a comparison of a property of `variable`, a boolean property, or its negation. The bound
// is not volatile, has no subquery and does not read `variable`.
std::optional<PropertyComparison> match_comparison(const Expression& predicate, Slot variable);

// Matches <> and IN between a string property of `variable` and an invariant value.
std::optional<PropertyComparison> match_string_set(const Expression& predicate, Slot variable);

// An AggregateClause, and the ProjectClause before it that computes its keys, if there is one.
struct Aggregation {
  std::span<const Assignment> assignments;
  const AggregateClause* clause = nullptr;
};
// Matches the start of `clauses`.
std::optional<Aggregation> match_aggregation(std::span<const Clause> clauses);

// True if `expression` is one of `variables`, or a property of one.
bool is_null_without(const Expression& expression, const std::set<Slot>& variables);
// True if the result stays the same when each input row is repeated with `variables` set to null.
bool ignores_null_rows(const Aggregation& aggregation, const std::set<Slot>& variables);

// For a pattern of one edge, the end by which the `following` clauses group, unless they read
// properties of the other end. A scan of that end finds each group in one partition.
std::optional<Slot> find_grouped_node(const MatchClause& match, std::span<const Clause> following);

// True if the clause can start without a scan or an index.
bool has_key_or_bound_node(const MatchClause& match);

}  // namespace epochgraph
