// Plans an edge pattern of variable length as a loop within a stage.
#pragma once

#include <optional>

#include "query/planner/traversal.h"

namespace epochgraph {

inline PlanExpression compare_slots(Slot left, BinaryOperator comparison, Slot right) {
  return make_binary(make_slot_reference(left), comparison, make_slot_reference(right));
}

// False if a path of length `depth` that steps to `next_node` has one step left, and that step
// cannot reach the target. Requires Traversal::last_step_sources.
PlanExpression test_last_step(const Traversal& traversal, Slot next_node, Slot depth,
                              const PlanExpression& max_length);

// Binds the list of edges and the target. The lengths are literals or slots.
void plan_loop(PlanBuilder& builder, const Traversal& traversal, const PlanExpression& min_length,
               const std::optional<PlanExpression>& max_length);

// A subquery that tests whether the traversal can return to its source.
PlanExpression plan_cycle_subquery(PlanBuilder& builder, const Traversal& traversal,
                                   const PlanExpression& min_length,
                                   const std::optional<PlanExpression>& max_length);

}  // namespace epochgraph
