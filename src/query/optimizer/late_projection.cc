#include "query/optimizer/late_projection.h"

#include <set>

#include "query/planner/expression_planner.h"

namespace epochgraph {

std::vector<Assignment> take_late_assignments(PlanBuilder& builder,
                                              std::vector<Assignment>& assignments,
                                              std::span<const Clause> following) {
  if (following.empty() || !builder.is_enabled(PlannerRule::kLateProjection)) return {};
  std::set<Slot> sort_variables;
  const auto* order = std::get_if<OrderClause>(following.data());
  if (order != nullptr) {
    for (const SortKey& key : order->keys) {
      for (const Slot variable : list_free_variables(key.expression)) {
        sort_variables.insert(variable);
      }
    }
    following = following.subspan(1);
  }
  const auto* slice = following.empty() ? nullptr : std::get_if<SliceClause>(following.data());
  if (slice == nullptr || !slice->limit) return {};
  const RowState& state = builder.get_state();
  const bool are_all_rows_tied =
      order == nullptr && slice->skip && !state.is_in_order && state.ordinal == kNoSlot;
  if (are_all_rows_tied) return {};

  std::vector<Assignment> late_assignments;
  std::erase_if(assignments, [&](const Assignment& assignment) {
    const bool is_late = !sort_variables.contains(assignment.variable.value) &&
                         (contains_subquery(assignment.expression) ||
                          needs_remote_property(builder, assignment.expression));
    if (is_late) late_assignments.push_back(assignment);
    return is_late;
  });
  return late_assignments;
}

}  // namespace epochgraph
