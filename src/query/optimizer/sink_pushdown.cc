#include "query/optimizer/sink_pushdown.h"

#include <algorithm>
#include <set>

#include "query/optimizer/aggregate_pushdown.h"
#include "query/subrequest/scan_prefilter.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;

// Follows the assignments that copy a slot at the end of the stage, where every row passes; with
// `follows_ids`, also those that take a node's int id.
Slot find_origin(const Stage& stage, Slot slot, bool follows_ids = false) {
  std::size_t first_jump = stage.operators.size();
  std::size_t first_common = 0;
  for (std::size_t index = 0; index < stage.operators.size(); ++index) {
    if (const auto* jump = std::get_if<JumpOperator>(&stage.operators[index].action)) {
      first_jump = std::min(first_jump, index);
      first_common = std::max({first_common, index, std::size_t{jump->target}});
    }
  }
  for (std::size_t index = stage.operators.size(); index-- > 0;) {
    const auto* assign = std::get_if<AssignOperator>(&stage.operators[index].action);
    if (assign == nullptr) continue;
    const auto copy = std::ranges::find(assign->assignments, slot, &SlotAssignment::slot);
    if (copy == assign->assignments.end()) continue;
    const bool is_id = follows_ids && copy->expression.opcode == Opcode::kIntId;
    // Before a jump, a copy may be the initial value of a slot that a loop changes.
    if (index < first_common && !(is_id && index < first_jump)) continue;
    const PlanExpression& source = is_id ? copy->expression.operands[0] : copy->expression;
    if (source.opcode == Opcode::kSlot) slot = source.slot;
  }
  return slot;
}

// The value of which the sink needs only the least or the greatest ones.
std::optional<SortColumn> find_bounded_column(const Stage& stage) {
  if (const auto* sort = std::get_if<SortSink>(&stage.sink)) {
    if (sort->limit != kNoSlot && !sort->keys.empty()) return sort->keys[0];
  } else if (const auto* group = std::get_if<GroupSink>(&stage.sink)) {
    if (!group->keys.empty() || group->aggregates.size() != 1) return std::nullopt;
    const AggregateColumn& column = group->aggregates[0];
    const bool is_max = column.function == AggregateFunction::kMax;
    if (is_max || column.function == AggregateFunction::kMin) return {{column.argument, is_max}};
  }
  return std::nullopt;
}

std::optional<PushedSortKey> match_sort_key(const std::vector<FieldLoad>& loads,
                                            const SortColumn& key) {
  const auto load = std::ranges::find(loads, key.slot, &FieldLoad::slot);
  if (load == loads.end()) return std::nullopt;
  return PushedSortKey{static_cast<std::uint32_t>(load - loads.begin()), key.is_descending};
}

PushedSortKey::IdOrder find_id_order(const Stage& stage, const ExpandOperator& expand) {
  using IdOrder = PushedSortKey::IdOrder;
  const auto* sort = std::get_if<SortSink>(&stage.sink);
  if (sort == nullptr || sort->keys.size() < 2) return IdOrder::kNone;
  const SortColumn& key = sort->keys[1];
  const auto load = std::ranges::find(expand.loads, find_origin(stage, key.slot), &FieldLoad::slot);
  if (load == expand.loads.end()) return IdOrder::kNone;
  const bool is_id = std::ranges::all_of(expand.lists, [&](const AdjacencyAccess& list) {
    return list.load_fields[load - expand.loads.begin()].kind == Kind::kId;
  });
  return !is_id ? IdOrder::kNone : key.is_descending ? IdOrder::kDescending : IdOrder::kAscending;
}

void mark_sort_keys(const QueryPlan& plan, Stage& stage, bool bounds_ties) {
  const std::optional<SortColumn> column = find_bounded_column(stage);
  const bool is_correlated = plan.subplans[stage.subplan].argument_index != kNoSlot;
  // Only a sort has a bound for each argument.
  if (!column || (is_correlated && !std::holds_alternative<SortSink>(stage.sink))) return;
  const SortColumn key{find_origin(stage, column->slot), column->is_descending};
  ScanNodesOperator* scan = nullptr;
  for (Operator& entry : stage.operators) {
    if (auto* expand = std::get_if<ExpandOperator>(&entry.action); expand && !expand->is_in_loop) {
      expand->sort_key = match_sort_key(expand->loads, key);
      if (bounds_ties && expand->sort_key && entry.chunk_index == kNoSlot)
        expand->sort_key->id_order = find_id_order(stage, *expand);
    }
    // The properties of a scanned node are loaded by the next operator.
    const auto* load = std::get_if<LoadNodeOperator>(&entry.action);
    if (scan != nullptr && load != nullptr && load->node == scan->node) {
      const std::optional<PushedSortKey> pushed = match_sort_key(load->loads, key);
      if (pushed &&
          (!scan->index_property || load->loads[pushed->load].name == scan->index_property))
        scan->sort_key = pushed;
    }
    scan = std::get_if<ScanNodesOperator>(&entry.action);
  }
}

bool can_run_after_grouping(const QueryPlan& plan, const Stage& stage, const Stage& next) {
  const auto* group = std::get_if<GroupSink>(&stage.sink);
  const auto* sort = std::get_if<SortSink>(&next.sink);
  const bool needs_all_groups = sort != nullptr ? !sort->keeps_first_rows && !sort->stops_at_ordinal
                                                : std::holds_alternative<GroupSink>(next.sink);
  // The global slots of `next` travel with every request of `stage`, so they must be constants.
  const auto is_constant = [&](Slot slot) {
    return (slot >= plan.first_parameter &&
            slot < plan.first_parameter + plan.query.parameter_names.size()) ||
           std::ranges::any_of(plan.constants, [&](const PlanConstant& constant) {
             return constant.assignment.slot == slot;
           });
  };
  return group != nullptr && !group->keys.empty() && group->limit == kNoSlot && needs_all_groups &&
         plan.subplans[stage.subplan].argument_index == kNoSlot &&
         are_operators_independent(next, 0, {}) &&
         std::ranges::all_of(next.global_slots[0], is_constant);
}

// See Stage::grouped_scan.
std::optional<std::uint32_t> find_grouped_scan(const Stage& stage) {
  const auto first = std::ranges::find_if_not(stage.operators, [](const Operator& entry) {
    return std::holds_alternative<FilterOperator>(entry.action) ||
           std::holds_alternative<AssignOperator>(entry.action);
  });
  if (!stage.starts_branch || first == stage.operators.end()) return std::nullopt;
  const auto* scan = std::get_if<ScanNodesOperator>(&first->action);
  if (scan == nullptr) return std::nullopt;
  // Nodes of different labels may have the same id.
  const bool is_id_unique = scan->labels.size() == 1;
  std::set<Slot> identities{scan->node};
  for (const Operator& entry : stage.operators) {
    const auto* load = std::get_if<LoadNodeOperator>(&entry.action);
    if (load == nullptr || load->node != scan->node || !is_id_unique) continue;
    for (const FieldLoad& field : load->loads) {
      if (field.kind == Kind::kProperty && field.name == "id") identities.insert(field.slot);
    }
  }
  const bool is_grouped = std::ranges::any_of(std::get<GroupSink>(stage.sink).keys, [&](Slot key) {
    return identities.contains(find_origin(stage, key, is_id_unique));
  });
  if (!is_grouped) return std::nullopt;
  return static_cast<std::uint32_t>(first - stage.operators.begin());
}

}  // namespace

bool is_independent(const PlanExpression& expression, const std::set<Slot>& excluded) {
  return expression.opcode < Opcode::kLoadNode && !may_run_long(expression) &&
         !excluded.contains(expression.slot) &&
         (expression.function == nullptr || !expression.function->is_volatile) &&
         std::ranges::all_of(
             expression.operands,
             [&](const PlanExpression& operand) { return is_independent(operand, excluded); });
}

bool are_operators_independent(const Stage& stage, std::size_t begin,
                               const std::set<Slot>& excluded) {
  return std::ranges::all_of(std::span(stage.operators).subspan(begin), [&](const Operator& entry) {
    if (const auto* filter = std::get_if<FilterOperator>(&entry.action)) {
      return is_independent(filter->predicate, excluded);
    }
    const auto* assign = std::get_if<AssignOperator>(&entry.action);
    return assign != nullptr &&
           std::ranges::all_of(assign->assignments, [&](const SlotAssignment& assignment) {
             return is_independent(assignment.expression, excluded);
           });
  });
}

void push_down_sinks(QueryPlan& plan, const PlannerRuleSet& disabled_rules) {
  const auto is_enabled = [&](PlannerRule rule) { return !contains_rule(disabled_rules, rule); };
  for (const Subplan& subplan : plan.subplans) {
    Stage* previous = nullptr;
    for (const std::uint32_t index : subplan.stages) {
      Stage& stage = plan.stages[index];
      if (stage.row_slots.empty()) break;  // Nothing uses the subplan.
      if (is_enabled(PlannerRule::kSortBound))
        mark_sort_keys(plan, stage, is_enabled(PlannerRule::kTieBound));
      if (is_enabled(PlannerRule::kEdgeCounting)) push_down_aggregates(plan, stage, disabled_rules);
      if (is_enabled(PlannerRule::kScanPrefilter))
        plan_scan_prefilters(plan, stage, disabled_rules);
      if (previous != nullptr && is_enabled(PlannerRule::kLocalNextStage) &&
          can_run_after_grouping(plan, *previous, stage)) {
        previous->grouped_scan = find_grouped_scan(*previous);
        const auto* sort = std::get_if<SortSink>(&stage.sink);
        if (previous->grouped_scan || (sort != nullptr && sort->limit != kNoSlot)) {
          previous->local_next_stage = index;
        }
      }
      previous = &stage;
    }
  }
}

}  // namespace epochgraph
