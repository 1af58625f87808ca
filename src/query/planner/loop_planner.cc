// The loop enumerates paths:
//
//          node = source, depth = 0, edges = []
//   head:  copy the row to exit if depth >= min_length
//          keep it if depth < max_length, expand it, update the three slots, and jump to head
//   exit:  bind the target
//
// If only reachability matters, the rows carry no edges and equal rows are dropped, which makes the
// loop a breadth-first search: wherever a walk leads, a path without repeated edges leads too. The
// exception is an undirected walk back to the source, which must not reuse its first edge. Rows
// that carry their first edge would visit every node once per edge of the source, so that search is
// a subquery of its own, which ends at the first cycle.
#include "query/planner/loop_planner.h"

#include "query/planner/expression_planner.h"
#include "query/planner/repetition_planner.h"
#include "query/planner/step_planner.h"

namespace epochgraph {
namespace {

class LoopPlanner {
 public:
  LoopPlanner(PlanBuilder& builder, const Traversal& traversal, const PlanExpression& min_length,
              const std::optional<PlanExpression>& max_length)
      : builder_(builder),
        traversal_(traversal),
        min_length_(min_length),
        max_length_(max_length) {}

  void plan_loop() {
    std::optional<StepPlanner> step;
    if (!traversal_.needs_repetition_body()) step.emplace(builder_, traversal_);
    load_outer_properties(builder_, traversal_);
    add_node_filters(builder_, traversal_.node_predicates, source_);
    builder_.save_order();
    AssignOperator update = add_initialization();

    const FieldSources sources = builder_.get_state().sources;
    const std::uint32_t head = builder_.get_next_index();
    const bool exits_after_deduplication =
        traversal_.needs_only_reachability && !traversal_.is_target_bound;
    const std::vector<OperatorReference> exits =
        exits_after_deduplication ? add_late_exits() : add_early_exit();
    add_inner_node_filters();
    const OperatorReference expansion =
        step ? add_single_step(*step)
             : plan_repetition(builder_, traversal_, {node_, kept_edges_, edge_, next_node_},
                               make_required_neighbor());
    const bool deduplicates = traversal_.needs_only_reachability && !exits_after_deduplication;
    builder_.set_deduplication(expansion,
                               deduplicates ? Deduplication::kRequired : Deduplication::kNone);
    builder_.add_operator(std::move(update));
    for (const Expression& predicate : traversal_.window_predicates) {
      builder_.add_filter(compile_expression(builder_, predicate));
    }
    builder_.add_operator(JumpOperator{head});
    for (const OperatorReference& jump : exits) {
      builder_.get_action<JumpOperator>(jump).target = builder_.get_next_index();
    }
    builder_.get_state().sources = sources;
    builder_.get_state().location = kNoSlot;
    bind_target();
  }

 private:
  // A node that is expanded is an inner node of the path, unless it is the source.
  void add_inner_node_filters() {
    if (traversal_.inner_node_predicates.empty()) return;
    const OperatorReference jump = builder_.add_operator(
        JumpOperator{0, compare_depth(BinaryOperator::kEqual, make_int_literal(0))});
    add_node_filters(builder_, traversal_.inner_node_predicates, node_);
    builder_.get_action<JumpOperator>(jump).target = builder_.get_next_index();
    builder_.get_state().location = kNoSlot;
  }

  OperatorReference add_single_step(StepPlanner& step) {
    ExpandOperator& expand = step.get_operator();
    expand.is_in_loop = true;
    expand.required_neighbor = make_required_neighbor();
    if (kept_edges_ != kNoSlot) expand.excluded_values.push_back(kept_edges_);
    const OperatorReference expansion = step.add_step(node_, next_node_, edge_);
    if (traversal_.last_step_sources != kNoSlot) {
      builder_.add_filter(test_last_step(traversal_, next_node_, depth_, *max_length_));
    }
    add_node_filters(builder_, traversal_.node_predicates, next_node_);
    return expansion;
  }

  // The last step looks only for the target.
  std::optional<PlanExpression> make_required_neighbor() const {
    if (!traversal_.is_target_bound || !max_length_) return std::nullopt;
    return make_operation(
        Opcode::kCase, make_binary(add_to_depth(hop_count_), BinaryOperator::kEqual, *max_length_),
        make_slot_reference(target_), make_literal({}));
  }

  PlanExpression add_to_depth(std::uint32_t edge_count) const {
    if (edge_count == 0) return make_slot_reference(depth_);
    return make_binary(make_slot_reference(depth_), BinaryOperator::kAdd,
                       make_int_literal(edge_count));
  }
  PlanExpression compare_depth(BinaryOperator comparison, const PlanExpression& length) const {
    return make_binary(make_slot_reference(depth_), comparison, length);
  }
  bool may_reuse_first_edge() const {
    return traversal_.needs_only_reachability && traversal_.may_return_to_source &&
           traversal_.link->edge->direction == PatternDirection::kBoth;
  }

  // Returns the operator that updates the loop's slots after a step.
  AssignOperator add_initialization() {
    const bool counts_depth = max_length_ || !traversal_.needs_only_reachability;
    AssignOperator initialization{
        {{node_, make_slot_reference(source_)}, {depth_, make_int_literal(0)}}};
    AssignOperator update{{{node_, make_slot_reference(next_node_)},
                           {depth_, counts_depth ? add_to_depth(hop_count_) : make_int_literal(1)}},
                          true};
    const Slot edges = traversal_.link->get_variable();
    const auto keep_edges = [&](Value initial_value, PlanExpression next_value) {
      initialization.assignments.push_back({edges, make_literal(std::move(initial_value))});
      update.assignments.push_back({edges, std::move(next_value)});
      kept_edges_ = edges;
    };
    if (!traversal_.needs_only_reachability) {
      keep_edges(Value::make_list({}), make_appended_edges(traversal_, edges, edge_));
    } else if (may_reuse_first_edge() && source_ == target_) {
      keep_edges({}, make_function_call("coalesce", make_slot_reference(edges),
                                        make_slot_reference(edge_)));
    }
    builder_.add_operator(std::move(initialization));
    return update;
  }

  OperatorReference add_exit_copy() {
    return builder_.add_operator(
        JumpOperator{0, compare_depth(BinaryOperator::kGreaterOrEqual, min_length_), true});
  }

  std::vector<OperatorReference> add_early_exit() {
    const OperatorReference copy = add_exit_copy();
    if (max_length_) {
      builder_.add_filter(
          make_binary(add_to_depth(hop_count_ - 1), BinaryOperator::kLess, *max_length_));
    }
    return {copy};
  }

  // A node that will be expanded leaves the loop once, at its owner, instead of once per edge.
  std::vector<OperatorReference> add_late_exits() {
    std::vector<OperatorReference> exits;
    if (max_length_) {
      builder_.add_filter(make_binary(min_length_, BinaryOperator::kLessOrEqual, *max_length_));
      exits.push_back(builder_.add_operator(
          JumpOperator{0, compare_depth(BinaryOperator::kEqual, *max_length_)}));
    }
    builder_.visit_owner(node_, true);
    builder_.set_deduplication(*builder_.get_state().sources.owner_loads[node_].begin(),
                               Deduplication::kRequired);
    exits.push_back(add_exit_copy());
    return exits;
  }

  void bind_target() {
    if (traversal_.is_target_bound) {
      builder_.add_filter(compare_slots(node_, BinaryOperator::kEqual, target_));
    } else {
      builder_.add_assignments({{target_, make_slot_reference(node_)}});
      add_label_filter(builder_, traversal_.get_target());
    }
    if (may_reuse_first_edge() && source_ != target_) {
      builder_.add_filter(
          make_operation(Opcode::kOr, compare_slots(target_, BinaryOperator::kNotEqual, source_),
                         plan_cycle_subquery(builder_, traversal_, min_length_, max_length_)));
    }
  }

  PlanBuilder& builder_;
  const Traversal& traversal_;
  const PlanExpression& min_length_;
  const std::optional<PlanExpression>& max_length_;
  const Slot source_ = traversal_.get_source().variable.value;
  const Slot target_ = traversal_.get_target().variable.value;
  const Slot edge_ = traversal_.link->edge->variable_length->edge_variable.value;
  const Slot node_ = builder_.add_slot("node");
  const Slot next_node_ = builder_.add_slot("next");
  const Slot depth_ = builder_.add_slot("depth");
  const std::uint32_t hop_count_ = traversal_.get_hop_count();
  Slot kept_edges_ = kNoSlot;  // What a step must not match again.
};

}  // namespace

PlanExpression test_last_step(const Traversal& traversal, Slot next_node, Slot depth,
                              const PlanExpression& max_length) {
  return make_operation(
      Opcode::kOr,
      make_binary(
          make_binary(make_slot_reference(depth), BinaryOperator::kAdd, make_int_literal(2)),
          BinaryOperator::kNotEqual, max_length),
      compare_slots(next_node, BinaryOperator::kEqual, traversal.get_target().variable.value),
      test_neighbor_list(next_node, traversal.last_step_sources));
}

void plan_loop(PlanBuilder& builder, const Traversal& traversal, const PlanExpression& min_length,
               const std::optional<PlanExpression>& max_length) {
  LoopPlanner(builder, traversal, min_length, max_length).plan_loop();
}

PlanExpression plan_cycle_subquery(PlanBuilder& builder, const Traversal& traversal,
                                   const PlanExpression& min_length,
                                   const std::optional<PlanExpression>& max_length) {
  const Link link{traversal.link->path, traversal.link->edge, &traversal.get_source(),
                  &traversal.get_source()};
  Traversal cycle = traversal;
  cycle.link = &link;
  cycle.last_step_sources = kNoSlot;
  cycle.is_target_bound = cycle.may_return_to_source = true;
  const SubplanScope scope = builder.begin_correlated_subplan(SubplanResult::kExists);
  builder.begin_branch(scope);
  LoopPlanner(builder, cycle, min_length, max_length).plan_loop();
  builder.finish_stage(OutputSink{});
  return builder.end_subplan(scope);
}

}  // namespace epochgraph
