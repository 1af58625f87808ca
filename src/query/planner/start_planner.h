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

// The number of that node's keys, or of its index entries up to `max_count`.
PlanExpression count_start_nodes(PlanBuilder& builder, const MatchProgress& progress,
                                 const NodePattern& node, std::int64_t max_count);
// The predicates that its index scan applies. Empty if it starts from a list of keys.
std::vector<const Expression*> list_index_predicates(const PlanBuilder& builder,
                                                     const MatchProgress& progress,
                                                     const NodePattern& node);

// Binds the one of `candidates` that promises the fewest rows.
void bind_best_start(PlanBuilder& builder, MatchProgress& progress,
                     const std::vector<const NodePattern*>& candidates);

}  // namespace epochgraph
