#include "query/planner/element_id_start.h"

#include <algorithm>

#include "cypher/functions/function_tables.h"
#include "query/planner/expression_planner.h"

namespace epochgraph {
namespace {

// Binds `node` to the nodes in the element ids that a predicate gives for `element`.
bool try_bind_node(PlanBuilder& builder, MatchProgress& progress, const NodePattern& node,
                   VariableId element, bool is_single_node) {
  if (!builder.is_enabled(PlannerRule::kElementIdStart) || progress.is_bound(node)) return false;
  const Slot variable = node.variable.value;
  for (const PendingPredicate& pending : progress.predicates) {
    const Expression* given = match_call_comparison(*pending.expression, "elementId", element);
    const bool is_list = pending.expression->binary_operator == BinaryOperator::kIn;
    if (given == nullptr || (is_list && is_single_node) || is_volatile(*given) ||
        contains_subquery(*given) || !progress.is_ready({given, list_free_variables(*given)})) {
      continue;
    }
    const Expression& predicate = *pending.expression;  // guard_key invalidates `pending`.
    progress.guard_key(builder, predicate, *given);
    progress.verify_read_nodes(builder, predicate);
    PlanExpression ids = compile_expression(builder, *given);
    if (!is_list) ids = make_operation(Opcode::kList, std::move(ids));
    PlanExpression nodes = make_function_call(kElementNodesFunction, std::move(ids));
    if (is_single_node) {
      builder.add_assignments({{variable, make_function_call("head", std::move(nodes))}});
    } else {
      builder.add_unordered_unwind({.list = std::move(nodes), .slots = {variable}});
    }
    add_label_filter(builder, node);
    progress.unbound_variables.erase(variable);
    progress.unverified_nodes.insert(variable);
    return true;
  }
  return false;
}

}  // namespace

bool try_bind_element_id(PlanBuilder& builder, MatchProgress& progress, const NodePattern& node) {
  return try_bind_node(builder, progress, node, node.variable, true);
}

bool try_bind_element_id_list(PlanBuilder& builder, MatchProgress& progress,
                              const std::vector<const NodePattern*>& candidates) {
  for (const NodePattern* node : candidates) {
    if (try_bind_node(builder, progress, *node, node->variable, false)) return true;
  }
  return std::ranges::any_of(progress.pending_links, [&](const Link* link) {
    if (!try_bind_node(builder, progress, *link->left, link->edge->variable, false)) return false;
    try_bind_node(builder, progress, *link->right, link->edge->variable, false);
    return true;
  });
}

}  // namespace epochgraph
