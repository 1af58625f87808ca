#include "query/planner/repetition_planner.h"

#include <algorithm>

#include "query/planner/expression_planner.h"
#include "query/planner/match_progress.h"
#include "query/planner/step_planner.h"

namespace epochgraph {
namespace {

class RepetitionPlanner {
 public:
  RepetitionPlanner(PlanBuilder& builder, const Traversal& traversal, const RepetitionSlots& slots)
      : builder_(builder), traversal_(traversal), slots_(slots) {
    for (const VariableId singleton : repetition_.singletons) {
      progress_.unbound_variables.insert(singleton.value);
    }
    for (const Expression* predicate : traversal.repetition_predicates) {
      progress_.predicates.push_back({predicate, list_free_variables(*predicate)});
    }
  }

  OperatorReference plan_hops(const std::optional<PlanExpression>& required_neighbor) {
    std::vector<Link> links = list_links(repetition_.path);
    if (traversal_.is_reversed) std::ranges::reverse(links);
    builder_.get_state().is_single_row = false;
    const NodePattern& source = *(traversal_.is_reversed ? links[0].right : links[0].left);
    builder_.add_assignments({{source.variable.value, make_slot_reference(slots_.source)}});
    add_label_filter(builder_, source);
    test_node(source.variable.value, false);
    for (const Link& link : std::span(links).first(links.size() - 1)) {
      plan_hop(link, false, std::nullopt);
    }
    return plan_hop(links.back(), true, required_neighbor);
  }

 private:
  std::span<const ElementPredicate> get_group_predicates(Slot singleton) const {
    const auto entry = traversal_.group_predicates.find(singleton);
    if (entry == traversal_.group_predicates.end()) return {};
    return entry->second;
  }

  // Applies the predicates that have waited for `node`.
  void test_node(Slot node, bool is_last) {
    const bool is_new = progress_.unbound_variables.erase(node) > 0;
    progress_.apply_predicates(builder_, is_last);
    if (is_new) add_node_filters(builder_, get_group_predicates(node), node);
    if (is_last) return;
    builder_.visit_owner(node);
    progress_.apply_predicates(builder_, false);
  }

  OperatorReference plan_hop(const Link& link, bool is_last,
                             const std::optional<PlanExpression>& required_neighbor) {
    Traversal hop = progress_.make_traversal(link, traversal_.is_reversed);
    hop.overlapping_links = traversal_.overlapping_links;
    hop.edge_predicates = traversal_.edge_predicates;
    std::ranges::copy(get_group_predicates(link.get_variable()),
                      std::back_inserter(hop.edge_predicates));
    progress_.push_down_predicates(hop, builder_.get_settings().disabled_rules);

    StepPlanner step(builder_, hop);
    ExpandOperator& expand = step.get_operator();
    expand.is_in_loop = true;
    expand.is_target_bound = hop.is_target_bound;
    if (!hop.is_target_bound) expand.required_neighbor = required_neighbor;
    if (slots_.edges != kNoSlot) expand.excluded_values.push_back(slots_.edges);
    const Slot target = hop.get_target().variable.value;
    const OperatorReference expansion =
        step.add_step(hop.get_source().variable.value, target, link.get_variable());
    progress_.unbound_variables.erase(link.get_variable());
    test_node(target, is_last);
    add_node_filters(builder_, traversal_.node_predicates, target);

    const Slot edge =
        traversal_.needs_edge_properties
            ? link.get_variable()
            : builder_.load_edge_field(link.get_variable(), FieldAccess::Kind::kEdgeIdentity);
    if (is_last) {
      builder_.add_assignments({{slots_.last_edge, make_slot_reference(edge)},
                                {slots_.target, make_slot_reference(target)}});
    } else {
      builder_.add_operator(AssignOperator{
          {{slots_.edges, make_appended_edges(traversal_, slots_.edges, edge)}}, true});
    }
    return expansion;
  }

  PlanBuilder& builder_;
  const Traversal& traversal_;
  const RepetitionSlots& slots_;
  const Repetition& repetition_ = *traversal_.link->edge->find_repetition();
  MatchProgress progress_;
};

}  // namespace

void load_outer_properties(PlanBuilder& builder, const Traversal& traversal) {
  for (const Expression* predicate : traversal.repetition_predicates) {
    std::vector<Slot> outer_variables = list_free_variables(*predicate);
    for (const VariableId singleton : traversal.link->edge->find_repetition()->singletons) {
      std::erase(outer_variables, singleton.value);
    }
    contains_expression(*predicate, [&](const Expression& part) {
      const std::optional<Slot> subject = match_property_access(part);
      if (subject && std::ranges::binary_search(outer_variables, *subject)) {
        compile_expression(builder, part);
      }
      return false;
    });
  }
}

OperatorReference plan_repetition(PlanBuilder& builder, const Traversal& traversal,
                                  const RepetitionSlots& slots,
                                  const std::optional<PlanExpression>& required_neighbor) {
  return RepetitionPlanner(builder, traversal, slots).plan_hops(required_neighbor);
}

}  // namespace epochgraph
