#include "query/planner/two_ended_loop.h"

#include "query/planner/loop_planner.h"
#include "query/planner/step_planner.h"

namespace epochgraph {
namespace {

using enum BinaryOperator;

// From this maximum length, it is worth two rounds to learn that the target has no edges.
constexpr std::uint32_t kMinProbedLength = 4;

Traversal reverse_traversal(Traversal traversal) {
  traversal.is_reversed = !traversal.is_reversed;
  return traversal;
}

// The part of a path that begins at the source of `traversal`.
struct PathEnd {
  PathEnd(PlanBuilder& builder, const Traversal& inward)
      : traversal(inward),
        step(builder, inward),
        node(builder.add_slot("node")),
        edges(builder.add_slot("edges")) {}

  const Traversal& traversal;
  StepPlanner step;
  Slot node;  // At the gap.
  Slot edges;
};

class TwoEndedLoopPlanner {
 public:
  TwoEndedLoopPlanner(PlanBuilder& builder, const Traversal& traversal,
                      const std::optional<PlanExpression>& max_length)
      : builder_(builder), forward_(traversal), max_length_(max_length) {}

  void plan_loop(const PlanExpression& min_length) {
    RowState& state = builder_.get_state();
    add_node_filters(builder_, forward_.node_predicates, source_);
    builder_.save_order();
    const PlanExpression no_edges = make_literal(Value::make_list({}));
    builder_.add_operator(AssignOperator{{{near_.node, make_slot_reference(source_)},
                                          {far_.node, make_slot_reference(target_)},
                                          {near_.edges, no_edges},
                                          {far_.edges, no_edges},
                                          {depth_, make_int_literal(0)}}});
    // The rows of the loop have different edges, so deduplication would drop none.
    const bool ignores_multiplicity = std::exchange(state.ignores_multiplicity, false);
    const std::uint32_t head = builder_.get_next_index();
    const PlanExpression depth = make_slot_reference(depth_);
    const OperatorReference exit =
        builder_.add_operator(JumpOperator{0, compare_slots(near_.node, kEqual, far_.node), true});
    if (max_length_) builder_.add_filter(make_binary(depth, kLess, *max_length_));
    const std::array<OperatorReference, 2> jumps_to_near_step = add_choice();
    add_step(far_, near_, head);
    for (const OperatorReference& jump : jumps_to_near_step)
      builder_.get_action<JumpOperator>(jump).target = builder_.get_next_index();
    add_step(near_, far_, head);

    builder_.get_action<JumpOperator>(exit).target = builder_.get_next_index();
    state.ignores_multiplicity = ignores_multiplicity;
    state.location = kNoSlot;
    builder_.add_filter(make_binary(depth, kGreaterOrEqual, min_length));
    const PathEnd& left = forward_.is_reversed ? far_ : near_;
    const PathEnd& right = forward_.is_reversed ? near_ : far_;
    builder_.add_assignments(
        {{forward_.link->get_variable(),
          make_binary(make_slot_reference(left.edges), kAdd, make_slot_reference(right.edges))}});
  }

 private:
  std::array<OperatorReference, 2> add_choice() {
    const auto is_positive = [](Slot slot) {
      return make_binary(make_slot_reference(slot), kGreater, make_int_literal(0));
    };
    const Slot near_degree = add_degree_operator(builder_, forward_, near_.node);
    const PlanExpression is_small =
        make_binary(make_slot_reference(near_degree), kLessOrEqual,
                    make_int_literal(builder_.get_settings().scale_threshold(kSmallDegree)));
    const bool probes_target =
        source_ != target_ && forward_.link->edge->variable_length->max_length.value_or(
                                  kMinProbedLength) >= kMinProbedLength;
    const OperatorReference if_small = builder_.add_operator(JumpOperator{
        0, probes_target ? make_operation(Opcode::kAnd, is_small, is_positive(depth_)) : is_small});
    const Slot far_degree = add_degree_operator(builder_, backward_, far_.node);
    return {
        if_small,
        builder_.add_operator(JumpOperator{
            0, make_operation(Opcode::kOr, compare_slots(near_degree, kLessOrEqual, far_degree),
                              make_operation(Opcode::kAnd, is_small, is_positive(far_degree)))})};
  }

  void add_step(PathEnd& end, const PathEnd& other_end, std::uint32_t head) {
    const FieldSources sources = builder_.get_state().sources;
    const PlanExpression next_depth =
        make_binary(make_slot_reference(depth_), kAdd, make_int_literal(1));
    ExpandOperator& expand = end.step.get_operator();
    expand.is_in_loop = true;
    expand.excluded_values.insert(expand.excluded_values.end(), {near_.edges, far_.edges});
    if (max_length_) {
      expand.required_neighbor =
          make_operation(Opcode::kCase, make_binary(next_depth, kEqual, *max_length_),
                         make_slot_reference(other_end.node), make_literal({}));
    }
    const Slot edge = forward_.link->edge->variable_length->edge_variable.value;
    end.step.add_step(end.node, next_node_, edge);
    const bool is_near = &end == &near_;
    if (is_near && forward_.last_step_sources != kNoSlot) {
      PlanExpression may_arrive = test_last_step(forward_, next_node_, depth_, *max_length_);
      may_arrive.operands.push_back(compare_slots(far_.node, kNotEqual, target_));
      builder_.add_filter(std::move(may_arrive));
    }
    // Each step tests the node of its edge that is closer to the target.
    add_node_filters(builder_, forward_.node_predicates, is_near ? next_node_ : end.node);
    builder_.add_operator(
        AssignOperator{{{end.edges, make_appended_edges(end.traversal, end.edges, edge)},
                        {end.node, make_slot_reference(next_node_)},
                        {depth_, next_depth}},
                       true});
    builder_.add_operator(JumpOperator{head});
    builder_.get_state().sources = sources;
  }

  PlanBuilder& builder_;
  const Traversal& forward_;
  const Traversal backward_ = reverse_traversal(forward_);
  const std::optional<PlanExpression>& max_length_;
  const Slot source_ = forward_.get_source().variable.value;
  const Slot target_ = forward_.get_target().variable.value;
  PathEnd near_{builder_, forward_};
  PathEnd far_{builder_, backward_};
  const Slot next_node_ = builder_.add_slot("next");
  const Slot depth_ = builder_.add_slot("depth");
};

}  // namespace

void plan_two_ended_loop(PlanBuilder& builder, const Traversal& traversal,
                         const PlanExpression& min_length,
                         const std::optional<PlanExpression>& max_length) {
  TwoEndedLoopPlanner(builder, traversal, max_length).plan_loop(min_length);
}

}  // namespace epochgraph
