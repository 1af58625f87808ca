#include "query/planner/link_planner.h"

#include <limits>

#include "query/planner/expression_planner.h"
#include "query/planner/loop_planner.h"
#include "query/planner/match_planner.h"
#include "query/planner/step_planner.h"
#include "query/planner/two_ended_loop.h"

namespace epochgraph {
namespace {

constexpr std::int64_t kMaxListedNeighbors = 512;

// A subquery for the edges of the node in `node`, or only its degree if that exceeds `max_degree`.
PlanExpression plan_adjacency_subquery(PlanBuilder& builder, Traversal traversal, bool is_reversed,
                                       Slot node, Slot max_degree) {
  traversal.is_reversed = is_reversed;
  traversal.overlapping_links
      .clear();  // The search skips those edges, so all rows share the lists.
  const SubplanScope scope = builder.begin_correlated_subplan(SubplanResult::kValues);
  builder.begin_branch(scope);
  const Slot neighbor = builder.add_slot("next");
  const Slot edge = traversal.link->edge->variable_length->edge_variable.value;
  StepPlanner step(builder, traversal);
  const PlanExpression degree = make_slot_reference(add_degree_operator(builder, traversal, node));
  builder.add_operator(AssignOperator{{{edge, degree}}});
  const OperatorReference skip = builder.add_operator(JumpOperator{
      0, make_binary(degree, BinaryOperator::kGreater, make_slot_reference(max_degree))});
  step.add_step(node, neighbor, edge);
  add_node_filters(builder, traversal.node_predicates, neighbor);
  builder.get_action<JumpOperator>(skip).target = builder.get_next_index();
  builder.finish_stage(OutputSink{{edge}});
  return builder.end_subplan(scope);
}

// A subquery for the paths of the length in `length`: see Opcode::kShortestPaths.
PlanExpression plan_exact_length_subquery(PlanBuilder& builder, const Traversal& traversal,
                                          const std::vector<const Expression*>& path_predicates,
                                          Slot length) {
  const SubplanScope scope = builder.begin_correlated_subplan(SubplanResult::kValues);
  builder.get_plan().subplans[scope.entry.subplan].is_distinct = true;
  builder.begin_branch(scope);
  // Every path of that length yields a row, so that an empty result means that no longer one
  // exists.
  Traversal open_ended = traversal;
  const NodePattern end{VariableId(builder.add_slot("end")), false, builder.get_labels(kNoSlot)};
  const Link link{traversal.link->path, traversal.link->edge, traversal.link->left, &end};
  open_ended.link = &link;
  open_ended.is_target_bound = false;
  plan_loop(builder, open_ended, make_slot_reference(length), make_slot_reference(length));
  add_path_assignment(builder, *link.path);
  PlanExpression accepted = make_operation(
      Opcode::kAnd, make_binary(make_slot_reference(end.variable.value), BinaryOperator::kEqual,
                                make_slot_reference(traversal.link->right->variable.value)));
  for (const Expression* predicate : path_predicates) {
    accepted.operands.push_back(compile_expression(builder, *predicate));
  }
  const Slot candidate = builder.store_in_slot(
      make_operation(Opcode::kCase, std::move(accepted), make_slot_reference(link.get_variable()),
                     make_literal({})));
  builder.finish_stage(OutputSink{{candidate}, true});
  return builder.end_subplan(scope);
}

// The edges, and lists of edges, that the clause has matched and that the traversal could meet.
PlanExpression plan_matched_edges(PlanBuilder& builder, const Traversal& traversal) {
  if (traversal.overlapping_links.empty()) return make_literal(Value::make_list({}));
  PlanExpression edges = make_operation(Opcode::kList);
  for (const Link* link : traversal.overlapping_links) {
    const Slot identity =
        builder.load_edge_field(link->get_variable(), FieldAccess::Kind::kEdgeIdentity);
    edges.operands.push_back(
        make_slot_reference(identity != kNoSlot ? identity : link->get_variable()));
  }
  return make_slot_reference(builder.store_in_slot(std::move(edges)));
}

// The search from the traversal's source, without the operands that depend on its kind of target.
PlanExpression plan_search_from_source(PlanBuilder& builder, const Traversal& traversal,
                                       Opcode opcode, PlanExpression end) {
  const Link& link = *traversal.link;
  const Slot source = traversal.get_source().variable.value;
  const StepPlanner step(builder, traversal);  // Loads what the range bounds read, once per row.
  add_node_filters(builder, traversal.node_predicates, source);
  if (opcode == Opcode::kShortestPaths)
    add_node_filters(builder, traversal.node_predicates, end.slot);

  PlanExpression search = make_operation(opcode, make_slot_reference(source), std::move(end));
  search.slot = builder.add_slot("node");
  search.accumulator = builder.add_slot("limit");
  for (const bool is_reversed : {traversal.is_reversed, !traversal.is_reversed}) {
    search.operands.push_back(
        plan_adjacency_subquery(builder, traversal, is_reversed, search.slot, search.accumulator));
  }
  search.operands.push_back(plan_matched_edges(builder, traversal));
  const VariableLength& bounds = *link.edge->variable_length;
  search.shortest_path = {bounds.min_length,
                          bounds.max_length.value_or(std::numeric_limits<std::uint32_t>::max()),
                          link.path->selector == PathSelector::kAllShortest};
  return search;
}

PlanExpression plan_search(PlanBuilder& builder, Traversal traversal,
                           const std::vector<const Expression*>& path_predicates) {
  traversal.is_reversed = false;
  PlanExpression search =
      plan_search_from_source(builder, traversal, Opcode::kShortestPaths,
                              make_slot_reference(traversal.link->right->variable.value));
  if (!path_predicates.empty()) {
    search.operands.push_back(
        plan_exact_length_subquery(builder, traversal, path_predicates, search.accumulator));
  }
  return search;
}

// A subquery for the nodes that `targets` matches, or for the first `max_count` of them.
PlanExpression plan_target_list(PlanBuilder& builder, const Traversal& traversal,
                                const MatchClause& targets, std::optional<std::int64_t> max_count) {
  const Slot target = traversal.get_target().variable.value;
  const SubplanScope scope = builder.begin_correlated_subplan(SubplanResult::kValues);
  builder.begin_branch(scope);
  plan_match(builder, targets);
  add_node_filters(builder, traversal.node_predicates, target);
  if (max_count) {
    builder.finish_stage(
        SortSink{.limit = builder.add_constant(make_int_literal(*max_count), false),
                 .keeps_first_rows = true});
  }
  builder.finish_stage(OutputSink{{target}});
  return builder.end_subplan(scope);
}

// A subquery for whether `targets` matches the node in `node`.
PlanExpression plan_target_test(PlanBuilder& builder, MatchClause targets, Slot node) {
  NodePattern& target = targets.paths[0].nodes[0];
  target.is_bound = true;
  const SubplanScope scope = builder.begin_correlated_subplan(SubplanResult::kExists);
  builder.begin_branch(scope);
  builder.add_assignments({{target.variable.value, make_slot_reference(node)}});
  plan_match(builder, targets);
  builder.finish_stage(OutputSink{});
  return builder.end_subplan(scope);
}

// Whether any path joins two bound nodes is decided by a search from both ends.
void plan_connectivity_test(PlanBuilder& builder, const Traversal& traversal,
                            const PlanExpression& min_length,
                            const std::optional<PlanExpression>& max_length) {
  PlanExpression test = make_binary(make_function_call("size", plan_search(builder, traversal, {})),
                                    BinaryOperator::kGreater, make_int_literal(0));
  if (traversal.link->edge->variable_length->min_length > 0) {
    PlanExpression is_cycle = make_binary(
        make_slot_reference(traversal.link->left->variable.value), BinaryOperator::kEqual,
        make_slot_reference(traversal.link->right->variable.value));
    test = make_operation(Opcode::kCase, std::move(is_cycle),
                          plan_cycle_subquery(builder, traversal, min_length, max_length),
                          std::move(test));
  }
  builder.add_filter(std::move(test));
}

// A bound that is null admits no step, and its predicate no path.
std::optional<PlanExpression> plan_max_length(PlanBuilder& builder, const Traversal& traversal) {
  std::optional<PlanExpression> written;
  if (const auto length = traversal.link->edge->variable_length->max_length)
    written = make_int_literal(*length);
  if (!traversal.length_bound) return written;
  PlanExpression bound = make_binary(
      compile_expression(builder, *traversal.length_bound->bound), BinaryOperator::kSubtract,
      make_int_literal(traversal.length_bound->get_maximum_offset()));
  if (written)
    bound = make_operation(Opcode::kCase, make_binary(*written, BinaryOperator::kLess, bound),
                           *written, bound);
  return make_slot_reference(builder.add_constant(std::move(bound), true));
}

}  // namespace

Slot plan_neighbor_list(PlanBuilder& builder, const Traversal& traversal) {
  const PlanExpression max_count =
      make_int_literal(builder.get_settings().scale_threshold(kMaxListedNeighbors));
  const SubplanScope scope = builder.begin_subplan(SubplanResult::kValues, {});
  builder.begin_branch(scope);
  const Slot neighbor = builder.add_slot("neighbor");
  StepPlanner(builder, traversal)
      .add_step(traversal.get_source().variable.value, neighbor, builder.add_slot(""));
  builder.finish_stage(
      SortSink{.limit = builder.add_constant(max_count, false), .keeps_first_rows = true});
  builder.finish_stage(OutputSink{{neighbor}});
  const PlanExpression neighbors = builder.end_subplan(scope);
  return builder.store_in_slot(make_operation(
      Opcode::kCase,
      make_binary(make_function_call("size", neighbors), BinaryOperator::kLess, max_count),
      neighbors, make_literal({})));
}

void plan_traversal(PlanBuilder& builder, Traversal traversal) {
  const Slot source = traversal.get_source().variable.value;
  const Slot target = traversal.get_target().variable.value;
  const std::optional<VariableLength>& length = traversal.link->edge->variable_length;
  builder.visit_owner(source);
  if (length) {
    const std::optional<PlanExpression> max_length = plan_max_length(builder, traversal);
    const bool can_use_both_ends = traversal.is_target_bound && !traversal.needs_repetition_body();
    const bool tests_connectivity = traversal.needs_only_reachability && can_use_both_ends &&
                                    source != target &&
                                    builder.is_enabled(PlannerRule::kBidirectionalReachability);
    const bool has_two_ends = can_use_both_ends && !traversal.needs_only_reachability &&
                              traversal.window_predicates.empty() &&
                              builder.is_enabled(PlannerRule::kTwoEndedLoop);
    const auto plan_paths = has_two_ends ? plan_two_ended_loop : plan_loop;
    (tests_connectivity ? plan_connectivity_test : plan_paths)(
        builder, traversal, make_int_literal(length->min_length), max_length);
  } else {
    StepPlanner step(builder, traversal);
    step.get_operator().is_target_bound = traversal.is_target_bound;
    step.add_step(source, target, traversal.link->get_variable());
  }
  if (!traversal.is_target_bound) builder.get_state().expanded_nodes.insert(target);
}

void plan_shortest_paths(PlanBuilder& builder, const Traversal& traversal,
                         const std::vector<const Expression*>& path_predicates) {
  const Link& link = *traversal.link;
  PlanExpression search = plan_search(builder, traversal, path_predicates);
  const Slot paths = builder.store_in_slot(std::move(search));
  builder.add_unordered_unwind(
      {.list = make_slot_reference(paths), .slots = {link.get_variable()}});
}

void plan_nearest_paths(PlanBuilder& builder, const Traversal& traversal,
                        std::vector<Expression> target_predicates, PlanExpression target_counts) {
  const NodePattern& target = traversal.get_target();
  const MatchClause targets{.paths = {{.nodes = {target}}},
                            .predicates = std::move(target_predicates)};
  PlanExpression search =
      plan_search_from_source(builder, traversal, Opcode::kNearestPaths, std::move(target_counts));
  search.is_reversed = traversal.is_reversed;
  search.labels = target.labels;
  search.operands.push_back(plan_target_list(
      builder, traversal, targets, builder.get_settings().scale_threshold(kMinTestedTargetCount)));
  search.operands.push_back(plan_target_list(builder, traversal, targets, std::nullopt));
  search.operands.push_back(plan_target_test(builder, targets, search.slot));
  const Slot paths = builder.store_in_slot(std::move(search));
  builder.add_unordered_unwind({.list = make_slot_reference(paths),
                                .slots = {target.variable.value, traversal.link->get_variable()},
                                .has_tuples = true});
}

}  // namespace epochgraph
