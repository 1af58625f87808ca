// Plans one repetition of a quantified path pattern, as the body of a loop.
#pragma once

#include <optional>

#include "query/planner/traversal.h"

namespace epochgraph {

struct RepetitionSlots {
  Slot source = kNoSlot;  // The node at which the repetition starts.
  Slot edges = kNoSlot;   // The edges to avoid, if any. Each hop but the last appends its edge.
  // The repetition assigns these.
  Slot last_edge = kNoSlot;
  Slot target = kNoSlot;
};

// Loads the properties of outer nodes that the repetition's predicates read. Call before the loop,
// or every iteration would visit the owners of those nodes.
void load_outer_properties(PlanBuilder& builder, const Traversal& traversal);

// Returns the last ExpandOperator, which gets `required_neighbor`.
OperatorReference plan_repetition(PlanBuilder& builder, const Traversal& traversal,
                                  const RepetitionSlots& slots,
                                  const std::optional<PlanExpression>& required_neighbor);

}  // namespace epochgraph
