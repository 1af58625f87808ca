#include "query/optimizer/target_limit.h"

#include <algorithm>

#include "query/planner/expression_planner.h"
#include "query/planner/match_planner.h"

namespace epochgraph {

PlanExpression plan_target_counts(PlanBuilder& builder, const Link& link, const MatchClause& match,
                                  std::span<const Clause> following) {
  std::set<VariableId> lengths;
  const auto is_length = [&](const Expression& value) {
    return (value.kind == ExpressionKind::kVariable && lengths.contains(value.variable)) ||
           is_call_on_variable(value, "size", link.edge->variable) ||
           (link.path->path_variable &&
            is_call_on_variable(value, "length", *link.path->path_variable));
  };
  // These may differ between the paths of one search.
  std::set<Slot> varying = list_match_variables(match).assigned;
  const auto is_varying = [&](Slot variable) { return varying.contains(variable); };
  for (; !following.empty(); following = following.subspan(1)) {
    const auto* project = std::get_if<ProjectClause>(following.data());
    if (project == nullptr) break;
    for (const auto& [variable, value] : project->assignments) {
      if (is_length(value)) lengths.insert(variable);
      if (is_volatile(value) || std::ranges::any_of(list_free_variables(value), is_varying))
        varying.insert(variable.value);
    }
  }
  if (following.empty()) return make_literal({});

  if (const auto* aggregate = std::get_if<AggregateClause>(following.data())) {
    const auto is_least_length = [&](const AggregateCall& call) {
      return call.function == AggregateFunction::kMin && is_length(call.arguments[0]);
    };
    const bool needs_only_nearest =
        std::ranges::none_of(aggregate->keys, is_varying, &VariableId::value) &&
        std::ranges::all_of(aggregate->aggregates, is_least_length);
    return make_literal(needs_only_nearest ? Value::make_list({Value::make_int(1)}) : Value());
  }
  const auto* order = std::get_if<OrderClause>(following.data());
  const auto* slice = following.size() > 1 ? std::get_if<SliceClause>(&following[1]) : nullptr;
  if (order == nullptr || order->keys[0].is_descending || !is_length(order->keys[0].expression) ||
      slice == nullptr || !slice->limit) {
    return make_literal({});
  }
  PlanExpression counts = make_operation(Opcode::kList);
  for (const std::optional<Expression>* count : {&slice->skip, &slice->limit}) {
    if (!*count) continue;
    if (is_volatile(**count)) return make_literal({});
    counts.operands.push_back(make_slot_reference(compile_row_count(builder, **count)));
  }
  return counts;
}

}  // namespace epochgraph
