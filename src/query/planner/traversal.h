// An edge pattern of a MATCH clause, and the way in which a plan follows it.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "query/optimizer/pattern_narrowing.h"
#include "query/planner/plan_builder.h"

namespace epochgraph {

// A row expands a node of at most this degree without asking for the degree of the other end.
inline constexpr std::int64_t kSmallDegree = 256;

// One edge pattern of a MATCH clause, with its ends in written order.
struct Link {
  const PathPattern* path = nullptr;
  const EdgePattern* edge = nullptr;
  const NodePattern* left = nullptr;
  const NodePattern* right = nullptr;

  Slot get_variable() const { return edge->variable.value; }
  bool is_shortest_path() const { return path->selector != PathSelector::kAll; }
  std::span<const GroupVariable> get_group_variables() const {
    const Repetition* repetition = edge->find_repetition();
    if (repetition == nullptr) return {};
    return repetition->group_variables;
  }
};

std::vector<Link> list_links(const PathPattern& path);

// A predicate on `variable`, which stands for each edge or each node of a traversal.
struct ElementPredicate {
  Slot variable = kNoSlot;
  const Expression* predicate = nullptr;
  bool is_negated = false;
};

struct Traversal {
  const Link* link = nullptr;
  bool is_reversed = false;  // From the right end to the left.
  bool is_target_bound = false;
  std::vector<ElementPredicate> edge_predicates;
  std::vector<ElementPredicate> node_predicates;  // For a variable length.
  std::vector<const Link*> overlapping_links;     // Earlier links that may match the same edge.
  // For a variable length:
  // These prune at the nodes between two steps, and are tested again on the whole path.
  std::vector<ElementPredicate> inner_node_predicates;
  std::vector<Expression> window_predicates;     // See window_predicate.h.
  std::optional<LengthComparison> length_bound;  // A predicate that sets a maximum.
  bool needs_edge_properties = true;
  bool needs_only_reachability = false;  // Neither the paths nor their number matter.
  bool may_return_to_source = true;
  // A global slot with all nodes from which one step leads to the target, or null if unknown.
  Slot last_step_sources = kNoSlot;
  // For a quantified path pattern: the predicates on its singleton variables, and by singleton
  // variable, those on each element of its group variable.
  std::vector<const Expression*> repetition_predicates;
  std::map<Slot, std::vector<ElementPredicate>> group_predicates;

  // The number of edges in one iteration of a variable length.
  std::uint32_t get_hop_count() const;
  // False if an iteration is one edge that is tested on its own, whichever end it is reached from.
  bool needs_repetition_body() const;
  FieldAccess::Kind get_edge_kind() const {
    return needs_edge_properties ? FieldAccess::Kind::kElement : FieldAccess::Kind::kEdgeIdentity;
  }
  const NodePattern& get_source() const { return is_reversed ? *link->right : *link->left; }
  const NodePattern& get_target() const { return is_reversed ? *link->left : *link->right; }
};

// The adjacency lists that a traversal may read; of a quantified path pattern, in its first hop.
std::vector<AdjacencyAccess> list_adjacencies(const Schema& schema, const Traversal& traversal);
bool may_match_same_edge(const Schema& schema, const Link& first, const Link& second);

// Moves the row to `node`, and returns the slot with the number of edges that `traversal` has
// there.
Slot add_degree_operator(PlanBuilder& builder, const Traversal& traversal, Slot node);
// False if the list in `neighbors` is known and lacks `node`.
PlanExpression test_neighbor_list(Slot node, Slot neighbors);
// The list in `edges` with `edge` at the end where `traversal` continues.
PlanExpression make_appended_edges(const Traversal& traversal, Slot edges, Slot edge);
void add_label_filter(PlanBuilder& builder, const NodePattern& node);
void add_path_assignment(PlanBuilder& builder, const PathPattern& path);

}  // namespace epochgraph
