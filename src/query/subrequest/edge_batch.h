// An expansion with ExpandOperator::counts_edges passes on one row for many edges. The values that
// the stage aggregates go to the sink beside it, in ExecutionContext::edge_batch.
#pragma once

#include "graph/snapshot.h"
#include "query/execution/execution_context.h"

namespace epochgraph {

// Empties the batch, and gives it a column for each property that `expand` loads from `list`.
inline void start_edge_batch(const ExpandOperator& expand, const AdjacencyAccess& list,
                             ExecutionContext& context) {
  std::vector<EdgeBatch::Column>& columns = context.edge_batch.columns;
  context.edge_batch.edge_count = 0;
  context.edge_batch_slots.clear();
  for (std::size_t index = 0; index < expand.loads.size(); ++index) {
    const FieldAccess& field = list.load_fields[index];
    if (field.kind != FieldAccess::Kind::kProperty) continue;
    const std::size_t position = context.edge_batch_slots.size();
    EdgeBatch::Column& column =
        position < columns.size() ? columns[position] : columns.emplace_back();
    column.property = field.property;
    column.type = field.type;
    column.values.clear();
    context.edge_batch_slots.push_back(expand.loads[index].slot);
  }
  columns.resize(context.edge_batch_slots.size());
}

// For an edge that the scan visits instead of adding it to the batch. The caller counts it.
inline void append_batch_values(const EdgeView& edge, EdgeBatch& batch) {
  for (EdgeBatch::Column& column : batch.columns) {
    const Scalar value = edge.get_property(column.property);
    if (!value.is_null()) column.values.push_back(value.bits);
  }
}

// Makes the frame the batch's row. If the batch has one edge, that is an ordinary row, except that
// the sink only tests the edge and its target for null.
inline void load_batch_row(const ExpandOperator& expand, const AdjacencyAccess& list,
                           const EdgeBatch& batch, Frame& frame) {
  if (!expand.is_target_bound) frame[expand.target] = Value::make_bool(true);
  auto column = batch.columns.begin();
  for (std::size_t index = 0; index < expand.loads.size(); ++index) {
    const FieldAccess::Kind kind = list.load_fields[index].kind;
    Value& value = frame[expand.loads[index].slot];
    value = kind == FieldAccess::Kind::kOrientation ? Value::make_bool(true) : Value();
    if (kind != FieldAccess::Kind::kProperty) continue;
    if (!column->values.empty()) value = Value::from_scalar({column->type, column->values[0], {}});
    ++column;
  }
}

}  // namespace epochgraph
