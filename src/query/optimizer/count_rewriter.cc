#include "query/optimizer/count_rewriter.h"

#include <algorithm>

#include "cypher/functions/function_tables.h"
#include "query/planner/match_planner.h"
#include "query/planner/query_analysis.h"

namespace epochgraph {
namespace {

using enum AggregateFunction;

// Visits the function calls whose first argument is a variable, outside subqueries.
void visit_calls(Expression& expression, absl::FunctionRef<void(Expression&)> visitor) {
  for (Expression& operand : expression.operands) visit_calls(operand, visitor);
  if (expression.kind == ExpressionKind::kFunction && !expression.operands.empty() &&
      expression.operands[0].kind == ExpressionKind::kVariable) {
    visitor(expression);
  }
}

void visit_calls(std::vector<Clause>& clauses, absl::FunctionRef<void(Expression&)> visitor) {
  for (Clause& clause : clauses)
    rewrite_expressions(clause, [&](Expression& root) { visit_calls(root, visitor); });
}

void replace_list_sizes(std::vector<Clause>& clauses, ReferenceCounter count_references) {
  std::map<VariableId, std::uint32_t> size_counts;
  visit_calls(clauses, [&](const Expression& call) {
    if (call.function->name == "size") ++size_counts[call.operands[0].variable];
  });
  std::set<VariableId> counts;
  for (Clause& clause : clauses) {
    auto* aggregate = std::get_if<AggregateClause>(&clause);
    if (aggregate == nullptr) continue;
    for (AggregateCall& call : aggregate->aggregates) {
      if (call.function != kCollect || !call.is_distinct || size_counts[call.variable] == 0 ||
          size_counts[call.variable] != count_references(call.variable)) {
        continue;
      }
      call.function = kCount;
      counts.insert(call.variable);
    }
  }
  visit_calls(clauses, [&](Expression& call) {
    const VariableId variable = call.operands[0].variable;
    if (counts.contains(variable))
      call = {.kind = ExpressionKind::kVariable, .type = call.type, .variable = variable};
  });
}

// True if `value` is the id of a node that `clause` always binds.
bool is_matched_id(const Expression& value, const Clause& clause) {
  const auto* match = std::get_if<MatchClause>(&clause);
  return match != nullptr && !match->is_optional && value.name == "id" &&
         value.operands[0].type.types == ValueType::kNode &&
         list_match_variables(*match).assigned.contains(value.operands[0].variable.value);
}

// `earlier` are the clauses before `aggregate`.
void merge_distinct_property(AggregateClause& aggregate, std::vector<Clause>& earlier) {
  if (earlier.size() < 3 || !aggregate.keys.empty() || aggregate.aggregates.size() != 1) return;
  const auto* project = std::get_if<ProjectClause>(&earlier[earlier.size() - 2]);
  const auto* distinct = std::get_if<DistinctClause>(&earlier.back());
  if (project == nullptr || project->assignments.size() != 1 || distinct == nullptr) return;
  const auto& [key, value] = project->assignments[0];
  if (distinct->keys != std::vector{key} || !match_property_access(value)) return;
  AggregateCall& call = aggregate.aggregates[0];
  if (call.function == kCountRows
          ? !is_matched_id(value, earlier[earlier.size() - 3])
          : call.function != kCount || !is_variable(call.arguments[0], key)) {
    return;
  }
  call = {call.variable, kCount, true, {value}};
  earlier.erase(earlier.end() - 2, earlier.end());
}

// The number of leading elements of its first argument that `call` reads, if that is known.
std::optional<std::int64_t> find_prefix_length(const Expression& call) {
  if (call.function->name == "head") return 1;
  const bool is_slice = call.function->name == kSliceFunction;
  const auto is_index = [](const Expression& operand) {
    return operand.literal.is_int() && std::in_range<std::uint32_t>(operand.literal.get_int());
  };
  if ((!is_slice && call.function->name != kSubscriptFunction) ||
      !std::all_of(call.operands.begin() + 1, call.operands.end(), is_index)) {
    return std::nullopt;
  }
  return call.operands.back().literal.get_int() + (is_slice ? 0 : 1);
}

}  // namespace

std::vector<Clause> rewrite_counts(std::vector<Clause> clauses, ReferenceCounter count_references) {
  replace_list_sizes(clauses, count_references);
  std::vector<Clause> rewritten;
  for (Clause& clause : clauses) {
    if (auto* aggregate = std::get_if<AggregateClause>(&clause))
      merge_distinct_property(*aggregate, rewritten);
    rewritten.push_back(std::move(clause));
  }
  return rewritten;
}

std::optional<UnionQuery> append_distinct_row_count(const UnionQuery& query,
                                                    absl::FunctionRef<VariableId()> add_variable) {
  if (query.branches.size() != 1 || query.branches[0].clauses.empty()) return std::nullopt;
  const auto* distinct = std::get_if<DistinctClause>(&query.branches[0].clauses.back());
  if (distinct == nullptr || distinct->keys.size() != 1) return std::nullopt;
  const VariableId count = add_variable();
  SingleQuery branch{query.branches[0].clauses, {count}};
  branch.clauses.emplace_back(AggregateClause{.aggregates = {{count}}});
  return UnionQuery{{std::move(branch)}};
}

std::map<VariableId, std::int64_t> find_prefix_lengths(std::vector<Clause>& clauses,
                                                       ReferenceCounter count_references) {
  std::map<VariableId, std::int64_t> lengths;
  std::map<VariableId, std::uint32_t> read_counts;
  visit_calls(clauses, [&](const Expression& call) {
    const VariableId list = call.operands[0].variable;
    if (const std::optional<std::int64_t> length = find_prefix_length(call)) {
      lengths[list] = std::max(lengths[list], *length);
      ++read_counts[list];
    }
  });
  std::erase_if(lengths, [&](const auto& entry) {
    return read_counts[entry.first] != count_references(entry.first);
  });
  return lengths;
}

}  // namespace epochgraph
