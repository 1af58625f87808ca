#include "query/planner/traversal.h"

#include <algorithm>

namespace epochgraph {
namespace {

// True if `link` may match an edge of one of its types between these labels.
bool may_match_endpoints(const Link& link, LabelId from, LabelId to) {
  const EdgePattern& edge = *link.edge;
  if (edge.variable_length) return true;
  const Traversal traversal{&link};
  const auto has_labels = [&](LabelId left, LabelId right) {
    return std::ranges::binary_search(traversal.get_source().labels, left) &&
           std::ranges::binary_search(traversal.get_target().labels, right);
  };
  return (edge.direction != PatternDirection::kIncoming && has_labels(from, to)) ||
         (edge.direction != PatternDirection::kOutgoing && has_labels(to, from));
}

}  // namespace

std::vector<Link> list_links(const PathPattern& path) {
  std::vector<Link> links;
  for (std::size_t index = 0; index < path.edges.size(); ++index) {
    links.push_back({&path, &path.edges[index], &path.nodes[index], &path.nodes[index + 1]});
  }
  return links;
}

std::uint32_t Traversal::get_hop_count() const {
  const Repetition* repetition = link->edge->find_repetition();
  return repetition != nullptr ? static_cast<std::uint32_t>(repetition->path.edges.size()) : 1;
}

bool Traversal::needs_repetition_body() const {
  const Repetition* repetition = link->edge->find_repetition();
  return repetition != nullptr &&
         (get_hop_count() > 1 || repetition->singletons.front() == repetition->singletons.back() ||
          !repetition_predicates.empty() || !group_predicates.empty());
}

std::vector<AdjacencyAccess> list_adjacencies(const Schema& schema, const Traversal& traversal) {
  const EdgePattern& edge = *traversal.link->edge;
  if (const Repetition* repetition = edge.find_repetition()) {
    const std::vector<Link> hops = list_links(repetition->path);
    return list_adjacencies(
        schema, {traversal.is_reversed ? &hops.back() : &hops.front(), traversal.is_reversed});
  }
  std::vector<AdjacencyAccess> lists;
  const auto add_list = [&](EdgeTypeId type, EdgeDirection direction, LabelId source,
                            LabelId target) {
    const bool points_right = (direction == EdgeDirection::kOutgoing) != traversal.is_reversed;
    if (edge.direction ==
        (points_right ? PatternDirection::kIncoming : PatternDirection::kOutgoing)) {
      return;
    }
    if (edge.variable_length ||
        (std::ranges::binary_search(traversal.get_source().labels, source) &&
         std::ranges::binary_search(traversal.get_target().labels, target))) {
      lists.push_back({source, {type, direction, target}});
    }
  };
  for (const EdgeTypeId type : edge.edge_types) {
    for (const auto& [from, to] : schema.get_edge_type(type).endpoints) {
      add_list(type, EdgeDirection::kOutgoing, from, to);
      add_list(type, EdgeDirection::kIncoming, to, from);
    }
  }
  return lists;
}

bool may_match_same_edge(const Schema& schema, const Link& first, const Link& second) {
  if (const Repetition* repetition = first.edge->find_repetition()) {
    return std::ranges::any_of(list_links(repetition->path), [&](const Link& hop) {
      return may_match_same_edge(schema, hop, second);
    });
  }
  if (second.edge->find_repetition() != nullptr) return may_match_same_edge(schema, second, first);
  for (const EdgeTypeId type : first.edge->edge_types) {
    if (!std::ranges::binary_search(second.edge->edge_types, type)) continue;
    for (const auto& [from, to] : schema.get_edge_type(type).endpoints) {
      if (may_match_endpoints(first, from, to) && may_match_endpoints(second, from, to))
        return true;
    }
  }
  return false;
}

Slot add_degree_operator(PlanBuilder& builder, const Traversal& traversal, Slot node) {
  const Slot degree = builder.add_slot("degree");
  builder.add_remote_operator(
      DegreeOperator{node, degree, list_adjacencies(builder.get_schema(), traversal)});
  return degree;
}

PlanExpression test_neighbor_list(Slot node, Slot neighbors) {
  return make_operation(
      Opcode::kOr, make_unary(UnaryOperator::kIsNull, make_slot_reference(neighbors)),
      make_operation(Opcode::kMemberOf, make_slot_reference(node), make_slot_reference(neighbors)));
}

PlanExpression make_appended_edges(const Traversal& traversal, Slot edges, Slot edge) {
  PlanExpression appended =
      make_operation(Opcode::kAppendEdge, make_slot_reference(edges), make_slot_reference(edge));
  appended.is_reversed = traversal.is_reversed;
  return appended;
}

void add_label_filter(PlanBuilder& builder, const NodePattern& node) {
  PlanExpression test = make_operation(Opcode::kHasLabel, make_slot_reference(node.variable.value));
  test.labels = node.labels;
  builder.add_filter(std::move(test));
}

void add_path_assignment(PlanBuilder& builder, const PathPattern& path) {
  if (!path.path_variable) return;
  PlanExpression value =
      make_operation(Opcode::kPath, make_slot_reference(path.nodes[0].variable.value));
  for (const EdgePattern& edge : path.edges) {
    value.operands.push_back(make_slot_reference(edge.variable.value));
  }
  builder.add_operator(AssignOperator{{{path.path_variable->value, std::move(value)}}});
}

}  // namespace epochgraph
