#include "query/planner/start_estimate.h"

#include <algorithm>
#include <limits>

#include "query/planner/expression_planner.h"
#include "query/planner/start_planner.h"
#include "query/planner/step_planner.h"

namespace epochgraph {
namespace {

// Starting from a node costs about as much as following this many edges.
constexpr std::int64_t kEdgesPerStartNode = 4;
// The limits of the counts of index entries. Below the first, the index is cheaper than any hub.
constexpr std::int64_t kFewNodeCount = 128;
constexpr std::int64_t kModerateNodeCount = 10'000;
constexpr std::int64_t kMaxCountedNodes = 50'000;
// The hub is cheap if it has fewer matching edges than a sample, or if this many neighbors in the
// sample satisfy the index's predicates.
constexpr std::int64_t kSampleEdgeCount = 512;
constexpr std::int64_t kMinSampleMatches = kSampleEdgeCount / kEdgesPerStartNode;
constexpr std::int64_t kMinSampleMatchesOfEarlyStop = 4;

// True if the query stops following `link` once it has enough rows.
bool stops_early(PlanBuilder& builder, const Link& link, std::span<const Clause> following) {
  std::set<VariableId> edge_properties;
  const auto is_edge_property = [&](const Expression& value) {
    return match_property_access(value) == link.get_variable() ||
           (value.kind == ExpressionKind::kVariable && edge_properties.contains(value.variable));
  };
  for (const Clause& clause : following) {
    if (const auto* slice = std::get_if<SliceClause>(&clause)) return slice->limit.has_value();
    if (const auto* project = std::get_if<ProjectClause>(&clause)) {
      for (const auto& [variable, value] : project->assignments) {
        if (is_edge_property(value)) edge_properties.insert(variable);
      }
    } else if (const auto* order = std::get_if<OrderClause>(&clause)) {
      if (!is_edge_property(order->keys[0].expression)) return false;
    } else if (!std::holds_alternative<DistinctClause>(clause)) {
      return false;
    }
  }
  return builder.get_plan().subplans[builder.get_state().subplan].result == SubplanResult::kExists;
}

// A subquery that counts those of the traversal's first edges that satisfy `node_predicates`.
PlanExpression count_sample_edges(PlanBuilder& builder, MatchProgress progress, Traversal traversal,
                                  std::span<const Expression* const> node_predicates) {
  progress.push_down_predicates(traversal, builder.get_settings().disabled_rules);
  const SubplanScope scope = builder.begin_correlated_subplan(SubplanResult::kCount);
  builder.begin_branch(scope);
  StepPlanner(builder, traversal)
      .add_step(traversal.get_source().variable.value, traversal.get_target().variable.value,
                traversal.link->get_variable());
  builder.get_state().expanded_nodes.insert(traversal.get_target().variable.value);
  const std::int64_t edge_count = builder.get_settings().scale_threshold(kSampleEdgeCount);
  builder.finish_stage(SortSink{.limit = builder.add_constant(make_int_literal(edge_count), false),
                                .keeps_first_rows = true});
  for (const Expression* predicate : node_predicates)
    builder.add_filter(compile_expression(builder, *predicate));
  builder.finish_stage(OutputSink{});
  return builder.end_subplan(scope);
}

}  // namespace

PlanExpression estimate_start_cost(PlanBuilder& builder, const MatchProgress& progress,
                                   const NodePattern& node, const HubTraversal& hub) {
  const auto make_threshold = [&](std::int64_t count) {
    return make_int_literal(builder.get_settings().scale_threshold(count));
  };
  const auto count_nodes = [&](std::int64_t max_count) {
    return count_start_nodes(builder, progress, node,
                             builder.get_settings().scale_threshold(max_count));
  };
  const PlanExpression unbounded = make_int_literal(std::numeric_limits<std::int64_t>::max());
  const auto convert_to_cost = [&](const PlanExpression& count, std::int64_t max_count) {
    return make_operation(
        Opcode::kCase, make_binary(count, BinaryOperator::kEqual, make_threshold(max_count)),
        unbounded,
        make_binary(count, BinaryOperator::kMultiply, make_int_literal(kEdgesPerStartNode)));
  };
  const std::vector<const Expression*> predicates = list_index_predicates(builder, progress, node);
  if (predicates.empty() || !builder.is_enabled(PlannerRule::kStagedEstimate)) {
    const Slot count = builder.store_in_slot(count_nodes(kMaxCountedNodes));
    return convert_to_cost(make_slot_reference(count), kMaxCountedNodes);
  }

  PlanExpression cost = make_operation(Opcode::kCase);
  const auto add_stage = [&](PlanExpression value, BinaryOperator comparison,
                             std::int64_t threshold, PlanExpression result) {
    cost.operands.push_back(make_binary(std::move(value), comparison, make_threshold(threshold)));
    cost.operands.push_back(std::move(result));
  };
  add_stage(count_nodes(kFewNodeCount), BinaryOperator::kLess, kFewNodeCount, make_int_literal(0));
  if (const Link& link = *hub.traversal.link; !link.edge->variable_length) {
    if (!progress.list_comparisons(link.get_variable()).empty()) {
      add_stage(count_sample_edges(builder, progress, hub.traversal, {}), BinaryOperator::kLess,
                kSampleEdgeCount, unbounded);
    }
    if (hub.traversal.get_target().variable == node.variable) {
      add_stage(count_sample_edges(builder, progress, hub.traversal, predicates),
                BinaryOperator::kGreaterOrEqual,
                stops_early(builder, link, hub.following) ? kMinSampleMatchesOfEarlyStop
                                                          : kMinSampleMatches,
                unbounded);
    }
  }
  add_stage(hub.degree, BinaryOperator::kLessOrEqual, kEdgesPerStartNode * kModerateNodeCount,
            convert_to_cost(count_nodes(kModerateNodeCount), kModerateNodeCount));
  cost.operands.push_back(convert_to_cost(count_nodes(kMaxCountedNodes), kMaxCountedNodes));
  return make_slot_reference(builder.store_in_slot(std::move(cost)));
}

}  // namespace epochgraph
