// Binds a node that no edge leads to: by its key, from an index, or by a scan.
#pragma once

#include <vector>

#include "query/planner/match_progress.h"

namespace epochgraph {

// Binds `node` if a predicate gives its id, which costs no round. Returns true if it did.
bool try_bind_key(PlanBuilder& builder, MatchProgress& progress, const NodePattern& node);

// Returns the best of `candidates` that a list of keys or an index can bind, or nullptr.
const NodePattern* find_selective_start(const PlanBuilder& builder, const MatchProgress& progress,
                                        const std::vector<const NodePattern*>& candidates);

// The cost in edges of starting from that node, from the real number of its keys or index entries.
PlanExpression estimate_start_cost(PlanBuilder& builder, const MatchProgress& progress,
                                   const NodePattern& node);

// Binds the one of `candidates` that promises the fewest rows.
void bind_best_start(PlanBuilder& builder, MatchProgress& progress,
                     const std::vector<const NodePattern*>& candidates);

}  // namespace epochgraph
