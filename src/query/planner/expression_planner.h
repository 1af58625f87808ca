// Compiles bound expressions. Compiling may add operators that load the properties which an
// expression reads, so its consumer is added afterwards.
#pragma once

#include "query/planner/plan_builder.h"

namespace epochgraph {

PlanExpression compile_expression(PlanBuilder& builder, const Expression& expression);

// For SKIP and LIMIT: returns the slot of a value that is evaluated once, before any row.
Slot compile_row_count(PlanBuilder& builder, const Expression& expression);
// Compiles a value that is null exactly when `expression` is, and may be cheaper.
PlanExpression compile_null_indicator(PlanBuilder& builder, const Expression& expression);

// The node of `label` whose id is `id`: see Opcode::kNodeKey.
PlanExpression compile_node_key(PlanBuilder& builder, LabelId label, const Expression& id);

// True for a variable of the row that is statically a node.
bool is_node_variable(PlanBuilder& builder, Slot variable);

// True if evaluating `expression` would send the row to another node's owner.
bool needs_remote_property(PlanBuilder& builder, const Expression& expression);

}  // namespace epochgraph
