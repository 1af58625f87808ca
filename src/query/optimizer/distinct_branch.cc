#include "query/optimizer/distinct_branch.h"

#include <algorithm>

#include "query/optimizer/aggregate_passes.h"
#include "query/optimizer/sink_pushdown.h"

namespace epochgraph {
namespace {

// The index of the last expansion, if every row passes it and only its rows reach the sink.
std::optional<std::size_t> find_row_expansion(const Stage& stage) {
  std::optional<std::size_t> found;
  for (std::size_t index = 0; index < stage.operators.size(); ++index) {
    const OperatorAction& action = stage.operators[index].action;
    if (std::holds_alternative<JumpOperator>(action)) return std::nullopt;
    if (const auto* expand = std::get_if<ExpandOperator>(&action))
      found = expand->counts_edges ? std::nullopt : std::optional(index);
  }
  return found && are_operators_independent(stage, *found + 1, {}) ? found : std::nullopt;
}

}  // namespace

void plan_distinct_branch(QueryPlan& plan, Stage& stage, const PlannerRuleSet& disabled_rules) {
  const auto* group = std::get_if<GroupSink>(&stage.sink);
  if (group == nullptr || contains_rule(disabled_rules, PlannerRule::kDistinctBranch) ||
      std::ranges::all_of(group->aggregates, &AggregateColumn::is_distinct) ||
      std::ranges::none_of(group->aggregates, &AggregateColumn::is_distinct)) {
    return;
  }
  const std::optional<std::size_t> expand_index = find_row_expansion(stage);
  if (!expand_index) return;
  Stage merged = stage;
  auto& merged_group = std::get<GroupSink>(merged.sink);
  std::erase_if(merged_group.aggregates,
                [](const AggregateColumn& column) { return !column.is_distinct; });
  plan_aggregate_passes(plan, merged, disabled_rules);
  if (!std::get<ExpandOperator>(merged.operators[*expand_index].action).counts_edges) return;

  AssignOperator distinct_arguments;
  AssignOperator other_arguments;
  const std::vector<AggregateColumn> counts =
      std::exchange(merged_group.aggregates, group->aggregates);
  auto count = counts.begin();
  for (AggregateColumn& column : merged_group.aggregates) {
    if (column.is_distinct) {
      column = *count++;
      other_arguments.assignments.push_back({column.argument, make_literal({})});
      continue;
    }
    const Slot original = std::exchange(column.argument, static_cast<Slot>(plan.slots.size()));
    plan.slots.emplace_back();
    if (original == kNoSlot) column.function = AggregateFunction::kCount;
    distinct_arguments.assignments.push_back({column.argument, make_literal({})});
    other_arguments.assignments.push_back({column.argument, original == kNoSlot
                                                                ? make_int_literal(1)
                                                                : make_slot_reference(original)});
  }

  // `original_index` is that of the operator with the same live slots. The rows of the counting
  // branch, and those that have reached the sink, never leave the frame.
  const auto append_operator = [&](Operator entry, std::size_t original_index) {
    merged.operators.push_back(std::move(entry));
    merged.row_slots.insert(merged.row_slots.end() - 1, stage.row_slots[original_index]);
  };
  const auto other_index = static_cast<std::uint32_t>(stage.operators.size() + 3);
  const auto sink_index =
      static_cast<std::uint32_t>(other_index + stage.operators.size() - *expand_index + 1);
  const auto offset = static_cast<std::ptrdiff_t>(*expand_index);
  merged.operators.insert(merged.operators.begin() + offset,
                          {JumpOperator{other_index, make_literal(Value::make_bool(true)), true}});
  merged.row_slots.insert(merged.row_slots.begin() + offset,
                          std::vector(merged.row_slots[*expand_index]));
  append_operator({std::move(distinct_arguments)}, *expand_index);
  append_operator({JumpOperator{sink_index}}, *expand_index);
  for (std::size_t index = *expand_index; index < stage.operators.size(); ++index)
    append_operator(stage.operators[index], index);
  append_operator({std::move(other_arguments)}, stage.get_sink_index());
  merged.global_slots.resize(*expand_index);
  merged.global_slots.resize(merged.row_slots.size(), stage.global_slots[*expand_index]);
  stage = std::move(merged);
}

}  // namespace epochgraph
