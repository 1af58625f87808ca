// Plans one edge pattern of a MATCH clause, given the end to start from.
#pragma once

#include <vector>

#include "query/planner/traversal.h"

namespace epochgraph {

// From this length, a path between two global nodes is worth a round for plan_neighbor_list. Rows
// that cannot reach the end are then dropped before their last and widest hop.
inline constexpr std::uint32_t kMinPrunedLength = 4;

// Returns a global slot with the nodes one step from the traversal's global source, ignoring its
// predicates. It is null if there are too many. Requires builder.can_assign_globals().
Slot plan_neighbor_list(PlanBuilder& builder, const Traversal& traversal);

// Binds the edge variable and the target.
void plan_traversal(PlanBuilder& builder, Traversal traversal);

// Both ends are bound. `path_predicates` read the path, and so select among the paths.
void plan_shortest_paths(PlanBuilder& builder, const Traversal& traversal,
                         const std::vector<const Expression*>& path_predicates);

// Binds the target too, with one search for all nodes that satisfy `target_predicates`. For
// `target_counts`, see operands[1] of Opcode::kNearestPaths.
void plan_nearest_paths(PlanBuilder& builder, const Traversal& traversal,
                        std::vector<Expression> target_predicates, PlanExpression target_counts);

}  // namespace epochgraph
