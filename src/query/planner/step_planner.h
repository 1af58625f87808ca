// One step along the edges of a link: an ExpandOperator and the filters on what it finds.
#pragma once

#include <vector>

#include "query/planner/traversal.h"

namespace epochgraph {

class StepPlanner {
 public:
  // Compiles the range bounds, which may add operators, so a loop starts afterwards.
  StepPlanner(PlanBuilder& builder, const Traversal& traversal);

  ExpandOperator& get_operator() { return expand_; }
  // Binds `edge` to each edge from `source`, and `target` to its other end.
  OperatorReference add_step(Slot source, Slot target, Slot edge);

 private:
  // Returns true if the scan tests the predicate, which then needs no filter.
  bool try_add_id_seeks(const ElementPredicate& entry);
  bool try_add_range(const ElementPredicate& entry);
  bool has_edge_ids(const Link& link) const;
  void exclude_link(const Link& link);

  PlanBuilder& builder_;
  const Traversal& traversal_;
  ExpandOperator expand_;
  std::vector<ElementPredicate> edge_filters_;
};

void add_node_filters(PlanBuilder& builder, std::span<const ElementPredicate> predicates,
                      Slot node);

}  // namespace epochgraph
