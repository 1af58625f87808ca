#include "query/optimizer/aggregate_pushdown.h"

#include <algorithm>

#include "query/optimizer/aggregate_passes.h"
#include "query/optimizer/distinct_branch.h"
#include "query/optimizer/sink_pushdown.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;

// True if the sink counts rows, tests the slots `edge_slots` for null, or folds `property_slots`.
bool counts_rows(const QueryPlan& plan, const Stage& stage, const std::set<Slot>& edge_slots,
                 const std::set<Slot>& property_slots) {
  const auto* group = std::get_if<GroupSink>(&stage.sink);
  if (group == nullptr) {
    return std::holds_alternative<OutputSink>(stage.sink) &&
           plan.subplans[stage.subplan].result == SubplanResult::kCount;
  }
  const auto is_edge_slot = [&](Slot slot) { return edge_slots.contains(slot); };
  return !group->aggregates.empty() && std::ranges::none_of(group->keys, is_edge_slot) &&
         std::ranges::none_of(group->carried, is_edge_slot) &&
         std::ranges::all_of(group->aggregates, [&](const AggregateColumn& column) {
           const bool is_folded = column.function <= AggregateFunction::kMax &&
                                  property_slots.contains(column.argument);
           return (column.function <= AggregateFunction::kCount || is_folded) &&
                  !column.is_distinct;
         });
}

bool fits_edge_batch(const AdjacencyAccess& list) {
  return std::ranges::all_of(list.load_fields, [](const FieldAccess& field) {
    return field.kind == Kind::kOrientation || field.kind == Kind::kAbsent ||
           (field.kind == Kind::kProperty && field.type != ScalarType::kString);
  });
}

void mark_counting_expansions(const QueryPlan& plan, Stage& stage) {
  for (std::size_t index = 0; index < stage.operators.size(); ++index) {
    auto* expand = std::get_if<ExpandOperator>(&stage.operators[index].action);
    if (expand == nullptr) continue;
    std::set<Slot> edge_slots;
    if (!expand->is_target_bound) edge_slots.insert(expand->target);
    std::set<Slot> property_slots;
    for (const FieldLoad& load : expand->loads) {
      edge_slots.insert(load.slot);
      if (load.kind == Kind::kProperty) property_slots.insert(load.slot);
    }
    // A sort bound reads fewer edges.
    expand->counts_edges = !expand->sort_key &&
                           std::ranges::all_of(expand->lists, fits_edge_batch) &&
                           are_operators_independent(stage, index + 1, edge_slots) &&
                           counts_rows(plan, stage, edge_slots, property_slots);
  }
}

// True if the sink needs only the count and the numeric sum of each property that `list` yields.
bool needs_only_totals(const Stage& stage, const ExpandOperator& expand,
                       const AdjacencyAccess& list) {
  const auto* group = std::get_if<GroupSink>(&stage.sink);
  return group == nullptr ||
         std::ranges::all_of(group->aggregates, [&](const AggregateColumn& column) {
           if (column.function <= AggregateFunction::kCount) return true;
           const auto load = std::ranges::find(expand.loads, column.argument, &FieldLoad::slot);
           if (load == expand.loads.end()) return true;  // Another branch supplies it.
           const FieldAccess& field = list.load_fields[load - expand.loads.begin()];
           return field.kind == Kind::kAbsent ||
                  (column.function <= AggregateFunction::kAvg &&
                   (field.type == ScalarType::kInt || field.type == ScalarType::kFloat));
         });
}

}  // namespace

void push_down_aggregates(QueryPlan& plan, Stage& stage, const PlannerRuleSet& disabled_rules) {
  mark_counting_expansions(plan, stage);
  plan_aggregate_passes(plan, stage, disabled_rules);
  plan_distinct_branch(plan, stage, disabled_rules);
  if (contains_rule(disabled_rules, PlannerRule::kEdgeTotals)) return;
  for (Operator& entry : stage.operators) {
    auto* expand = std::get_if<ExpandOperator>(&entry.action);
    if (expand == nullptr || !expand->counts_edges) continue;
    for (AdjacencyAccess& list : expand->lists)
      list.accepts_totals = needs_only_totals(stage, *expand, list);
  }
}

}  // namespace epochgraph
