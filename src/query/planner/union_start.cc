#include "query/planner/union_start.h"

#include <algorithm>

#include "query/planner/expression_planner.h"
#include "query/planner/start_planner.h"

namespace epochgraph {
namespace {

// Each alternative repeats the earlier ones.
constexpr std::size_t kMaxAlternativeCount = 8;

// A copy of `progress` whose only predicates are the conjuncts of `alternative`.
MatchProgress select_alternative(MatchProgress progress, const Expression& alternative) {
  progress.predicates.clear();
  for (const Expression& conjunct : alternative.kind == ExpressionKind::kAnd
                                        ? std::span(alternative.operands)
                                        : std::span(&alternative, 1)) {
    progress.predicates.push_back({&conjunct, list_free_variables(conjunct)});
  }
  return progress;
}

bool has_selective_start(const PlanBuilder& builder, const MatchProgress& progress,
                         const NodePattern& node) {
  return find_selective_start(builder, progress, {&node}) != nullptr ||
         std::ranges::any_of(progress.list_comparisons(node.variable.value), [](const auto& entry) {
           return entry.second.name == "id" && entry.second.comparison == BinaryOperator::kEqual;
         });
}

// Yields the nodes that satisfy the last of `alternatives` and no other.
void plan_alternative(PlanBuilder& builder, const MatchProgress& progress, const NodePattern& node,
                      std::span<const Expression> alternatives) {
  MatchProgress branch = select_alternative(progress, alternatives.back());
  bind_best_start(builder, branch, {&node});
  branch.verify_node(builder, node.variable.value);
  builder.add_filter(compile_expression(builder, alternatives.back()));
  for (const Expression& earlier : alternatives.first(alternatives.size() - 1)) {
    builder.add_filter(make_operation(Opcode::kCase, compile_expression(builder, earlier),
                                      make_literal(Value::make_bool(false)),
                                      make_literal(Value::make_bool(true))));
  }
}

void plan_alternatives(PlanBuilder& builder, const MatchProgress& progress, const NodePattern& node,
                       std::span<const Expression> alternatives) {
  builder.save_order();
  RowState& state = builder.get_state();
  state.is_single_row = false;
  const RowState before = state;
  RowState merged;
  std::vector<OperatorReference> jumps_to_end;
  for (std::size_t count = 1; count <= alternatives.size(); ++count) {
    const bool is_last = count == alternatives.size();
    state = before;
    OperatorReference copy;
    if (!is_last)
      copy = builder.add_operator(JumpOperator{0, make_literal(Value::make_bool(true)), true});
    plan_alternative(builder, progress, node, alternatives.first(count));
    merged = count == 1 ? state : merge_states(before, merged, state);
    if (is_last) break;
    jumps_to_end.push_back(builder.add_operator(JumpOperator{}));
    builder.get_action<JumpOperator>(copy).target = builder.get_next_index();
  }
  for (const OperatorReference& jump : jumps_to_end)
    builder.get_action<JumpOperator>(jump).target = builder.get_next_index();
  state = std::move(merged);
  state.has_moved = true;
}

}  // namespace

bool try_bind_union(PlanBuilder& builder, MatchProgress& progress, const NodePattern& node) {
  if (!builder.is_enabled(PlannerRule::kUnionStart)) return false;
  const auto pending =
      std::ranges::find_if(progress.predicates, [&](const PendingPredicate& predicate) {
        const Expression& test = *predicate.expression;
        return test.kind == ExpressionKind::kOr && test.operands.size() <= kMaxAlternativeCount &&
               progress.is_ready(predicate, node.variable.value) && !is_volatile(test) &&
               !contains_subquery(test) &&
               std::ranges::all_of(test.operands, [&](const Expression& alternative) {
                 return has_selective_start(builder, select_alternative(progress, alternative),
                                            node);
               });
      });
  if (pending == progress.predicates.end()) return false;
  plan_alternatives(builder, progress, node, pending->expression->operands);
  progress.predicates.erase(pending);
  progress.unbound_variables.erase(node.variable.value);
  return true;
}

}  // namespace epochgraph
