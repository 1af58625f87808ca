// The part of a MATCH clause that is not planned yet. Copied for each alternative order.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "query/planner/query_analysis.h"
#include "query/planner/traversal.h"

namespace epochgraph {

struct PendingPredicate {
  const Expression* expression = nullptr;
  std::vector<Slot> variables;
};

class MatchProgress {
 public:
  bool is_bound(Slot variable) const { return !unbound_variables.contains(variable); }
  bool is_bound(const NodePattern& node) const { return is_bound(node.variable.value); }
  // True if the predicate reads no unbound variable other than `except`.
  bool is_ready(const PendingPredicate& predicate, Slot except = kNoSlot) const;

  // The comparisons of properties of `variable` with values that are known now.
  std::vector<std::pair<const Expression*, PropertyComparison>> list_comparisons(
      Slot variable) const;
  // Call before compiling `predicate`. Drops the rows in which a node that it reads does not exist,
  // unless the predicate is harmless for such a node.
  void verify_read_nodes(PlanBuilder& builder, const Expression& predicate);
  void verify_node(PlanBuilder& builder, Slot node);
  // Call before compiling the `key` that `predicate` gives. If it may fail for a row, first applies
  // the earlier predicates that need no further data.
  void guard_key(PlanBuilder& builder, const Expression& predicate, const Expression& key);
  void remove_predicate(const Expression* expression);
  // Adds a filter for each predicate that is ready, local ones first. One with a subquery or a
  // volatile function waits for `is_at_end`, unless it tests the node at whose owner the rows are.
  void apply_predicates(PlanBuilder& builder, bool is_at_end);

  // Moves the predicates that the traversal can test edge by edge or node by node into it. Returns
  // how many references to the link's variable and to its path variable that removes.
  std::uint32_t push_down_predicates(Traversal& traversal, const PlannerRuleSet& disabled_rules);

  // Another traversal from a bound node that leads to the same nodes from the other side.
  std::optional<Traversal> find_opposite_traversal(const Traversal& traversal) const;
  // The unbound nodes that the traversal leads to, directly or through other unbound nodes.
  std::vector<const NodePattern*> list_reached_nodes(const Traversal& traversal) const;
  Traversal make_traversal(const Link& link, bool is_reversed) const;

  std::set<Slot> unbound_variables;
  std::set<Slot> unverified_nodes;  // Bound to a key, which may belong to no node.
  std::vector<const Link*> pending_links;
  std::vector<const Link*> planned_links;
  std::vector<PendingPredicate> predicates;
  // Once the first node is bound, it must be in the second slot: see plan_neighbor_list.
  std::optional<std::pair<Slot, Slot>> neighbor_test;
  // By link and Traversal::is_reversed: see Traversal::last_step_sources.
  std::map<std::pair<const Link*, bool>, Slot> last_step_sources;
  int choice_count = 0;  // The enclosing choices by degree.
};

}  // namespace epochgraph
