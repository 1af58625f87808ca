#include "query/coordinator/search_side.h"

#include "query/execution/evaluator.h"
#include "query/execution/graph_values.h"

namespace epochgraph {

SearchSide::SearchSide(const Value& start_node, const PlanExpression& adjacency_subquery)
    : start(start_node), subquery(&adjacency_subquery), frontier{start_node}, adjacencies(1) {
  visits[start_node.get_node_key()] = {};
}

std::vector<Value> SearchSide::list_meeting_nodes(const SearchSide& other) const {
  if (other.frontier.size() < frontier.size()) return other.list_meeting_nodes(*this);
  std::vector<Value> nodes;
  for (const Value& node : frontier) {
    if (other.visits.contains(node.get_node_key())) nodes.push_back(node);
  }
  return nodes;
}

std::vector<SearchSide::EdgeList> SearchSide::list_half_paths(const Value& node,
                                                              Evaluator& evaluator) const {
  std::vector<std::pair<Value, EdgeList>> pending{{node, {}}};
  std::vector<EdgeList> half_paths;
  while (!pending.empty()) {
    auto [current, edges] = std::move(pending.back());
    pending.pop_back();
    const auto& parent_edges = visits.at(current.get_node_key()).parent_edges;
    if (parent_edges.empty()) {
      half_paths.push_back(std::move(edges));
      continue;
    }
    for (const Value& edge : std::span(parent_edges).subspan(1)) {
      evaluator.count_steps(edges.size() + kRowCost);
      pending.emplace_back(get_opposite_node(edge, current), edges).second.push_back(edge);
    }
    edges.push_back(parent_edges[0]);
    pending.emplace_back(get_opposite_node(parent_edges[0], current), std::move(edges));
  }
  return half_paths;
}

}  // namespace epochgraph
