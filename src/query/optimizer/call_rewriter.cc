#include "query/optimizer/call_rewriter.h"

#include <algorithm>
#include <optional>
#include <set>

#include "query/plan/plan.h"
#include "query/planner/query_analysis.h"

namespace epochgraph {
namespace {

// What is certain about a number of rows.
struct RowBounds {
  bool is_at_least_one = false;
  bool is_at_most_one = false;
};
constexpr RowBounds kOneRow{true, true};

RowBounds compute_list_bounds(const Expression& list);

RowBounds apply_clause(RowBounds input, const Clause& clause) {
  const auto multiply = [&](RowBounds factor) {
    return RowBounds{input.is_at_least_one && factor.is_at_least_one,
                     input.is_at_most_one && factor.is_at_most_one};
  };
  return std::visit(
      Overloaded{
          [&](const MatchClause& match) { return multiply({match.is_optional, false}); },
          [&](const UnwindClause& unwind) { return multiply(compute_list_bounds(unwind.list)); },
          [&](const AggregateClause& aggregate) {
            return aggregate.keys.empty() ? kOneRow : input;
          },
          [&](const SliceClause& slice) {
            const bool has_literal = slice.limit && slice.limit->kind == ExpressionKind::kLiteral &&
                                     slice.limit->literal.is_int();
            const std::int64_t limit = has_literal ? slice.limit->literal.get_int() : 0;
            return RowBounds{input.is_at_least_one && !slice.skip && limit > 0,
                             input.is_at_most_one || limit == 1};
          },
          [&](const FilterClause&) { return multiply({false, true}); },
          [&](const ProjectClause&) { return input; },
          [&](const DistinctClause&) { return input; },
          [&](const OrderClause&) { return input; },
      },
      clause);
}

RowBounds compute_list_bounds(const Expression& list) {
  if (list.kind != ExpressionKind::kCollect) return {list.is_optional_rows, false};
  const std::vector<SingleQuery>& branches = list.subquery->query.branches;
  RowBounds total;
  for (const SingleQuery& branch : branches) {
    RowBounds bounds = kOneRow;
    for (const Clause& clause : branch.clauses) bounds = apply_clause(bounds, clause);
    total = {total.is_at_least_one || bounds.is_at_least_one,
             branches.size() == 1 && bounds.is_at_most_one};
  }
  return total;
}

bool is_movable_call(const Expression& list) {
  return list.kind == ExpressionKind::kCollect && !is_volatile(list);
}

class CallGrouper {
 public:
  explicit CallGrouper(absl::FunctionRef<VariableId()> add_variable)
      : add_variable_(add_variable) {}

  // `next` is null for the last clause.
  void add_clause(Clause clause, const Clause* next) {
    if (auto* unwind = std::get_if<UnwindClause>(&clause)) return add_unwind(std::move(*unwind));
    auto* project = std::get_if<ProjectClause>(&clause);
    if (project == nullptr) {
      group_index_.reset();
    } else if (begins_optional_call(*project, next)) {
      return add_to_group(std::move(project->assignments[0]));
    } else {
      for (const Assignment& assignment : project->assignments)
        assigned_variables_.insert(assignment.variable.value);
    }
    clauses_.push_back(std::move(clause));
  }

  std::vector<Clause> take_clauses() { return std::move(clauses_); }

 private:
  static bool begins_optional_call(const ProjectClause& project, const Clause* next) {
    const auto* unwind = std::get_if<UnwindClause>(next);
    return unwind != nullptr && unwind->list.is_optional_rows && project.assignments.size() == 1 &&
           is_movable_call(project.assignments[0].expression);
  }

  void add_unwind(UnwindClause unwind) {
    Expression& list = unwind.list;
    const RowBounds bounds = compute_list_bounds(list);
    if (is_movable_call(list) && bounds.is_at_least_one && bounds.is_at_most_one) {
      Expression row{.kind = ExpressionKind::kFunction, .function = find_function("head")};
      row.operands.push_back(std::move(list));
      return add_to_group({unwind.variable, std::move(row)});
    }
    if (is_movable_call(list) && (bounds.is_at_least_one || can_join_group(list))) {
      Expression rows{
          .kind = ExpressionKind::kVariable, .type = list.type, .variable = add_variable_()};
      const VariableId variable = rows.variable;
      add_to_group({variable, std::exchange(list, std::move(rows))});
    }
    if (!bounds.is_at_least_one) group_index_.reset();
    assigned_variables_.insert(unwind.variable.value);
    clauses_.emplace_back(std::move(unwind));
  }

  bool can_join_group(const Expression& expression) const {
    return group_index_ && std::ranges::none_of(list_free_variables(expression), [&](Slot slot) {
             return assigned_variables_.contains(slot);
           });
  }

  void add_to_group(Assignment assignment) {
    if (!can_join_group(assignment.expression)) {
      group_index_ = clauses_.size();
      clauses_.emplace_back(ProjectClause());
      assigned_variables_.clear();
    }
    assigned_variables_.insert(assignment.variable.value);
    std::get<ProjectClause>(clauses_[*group_index_]).assignments.push_back(std::move(assignment));
  }

  absl::FunctionRef<VariableId()> add_variable_;
  std::vector<Clause> clauses_;
  // The last ProjectClause of subqueries in `clauses_`, if no later clause drops a row.
  std::optional<std::size_t> group_index_;
  std::set<Slot> assigned_variables_;  // By that clause and the later ones.
};

}  // namespace

std::vector<Clause> group_independent_calls(std::vector<Clause> clauses,
                                            absl::FunctionRef<VariableId()> add_variable) {
  CallGrouper grouper(add_variable);
  for (std::size_t index = 0; index < clauses.size(); ++index) {
    grouper.add_clause(std::move(clauses[index]),
                       index + 1 < clauses.size() ? &clauses[index + 1] : nullptr);
  }
  return grouper.take_clauses();
}

}  // namespace epochgraph
