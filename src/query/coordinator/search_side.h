// The state of a breadth-first search from one end of a shortest path.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "query/plan/plan_expression.h"

namespace epochgraph {

class Evaluator;

struct SearchSide {
  using EdgeList = std::vector<Value>;

  struct Visit {
    std::uint32_t depth = 0;
    absl::InlinedVector<Value, 1> parent_edges;
  };

  // `adjacency_subquery` outlives this object.
  SearchSide(const Value& start_node, const PlanExpression& adjacency_subquery);

  // The nodes that both sides have visited. Requires that there were none before the last step.
  std::vector<Value> list_meeting_nodes(const SearchSide& other) const;
  // The shortest paths from the visited `node` back to `start`.
  std::vector<EdgeList> list_half_paths(const Value& node, Evaluator& evaluator) const;

  Value start;
  const PlanExpression* subquery;
  std::vector<Value> frontier;
  std::vector<Value> adjacencies;  // By frontier node; null until it is fetched.
  std::uint32_t depth = 0;
  absl::flat_hash_map<NodeKey, Visit> visits;
};

}  // namespace epochgraph
