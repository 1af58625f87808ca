// The reads that fill the columns of a ColumnBatch.
#include "graph/adjacency/edge_rows.h"
#include "query/execution/column_batch.h"
#include "query/execution/graph_values.h"
#include "query/subrequest/graph_reader.h"

namespace epochgraph {
namespace {

using graph_internal::EdgeRows;
using Kind = FieldAccess::Kind;

constexpr WorkBudget kBlockCost = 5;
constexpr std::size_t kCopiedValueGroupSize = 64;

[[gnu::flatten]] void append_neighbors(const EdgeRows& rows, std::vector<Value>& values) {
  const graph_internal::EdgeBlock& block = rows.block;
  const LabelId label = rows.neighbor_label;
  for (const std::uint8_t index : rows.selection.get_indexes()) {
    values.push_back(Value::make_node(
        NodeKey{block.get_neighbor_low(index), block.get_neighbor_high(index), label}));
  }
  for (const graph_internal::EdgeRow& row : rows.old_rows)
    values.push_back(Value::make_node(graph_internal::get_row_key(row, 0).get_neighbor(label)));
}

// `type` is not kString.
[[gnu::flatten]] void append_numbers(const EdgeRows& rows, std::size_t column, ScalarType type,
                                     std::vector<Value>& values) {
  std::array<std::int64_t, EdgeRows::kMaxRowCount> cells;
  std::array<bool, EdgeRows::kMaxRowCount> null_flags;
  rows.read_cells(column, cells.data(), null_flags.data());
  const auto append_cells = [&](auto make_value) {
    for (std::size_t row = 0, row_count = rows.get_row_count(); row < row_count; ++row)
      values.push_back(null_flags[row] ? Value() : make_value(cells[row]));
  };
  if (type == ScalarType::kInt) {
    append_cells(Value::make_int);
  } else if (type == ScalarType::kTimestamp) {
    append_cells([](std::int64_t cell) { return Value::make_datetime(cell); });
  } else {
    append_cells([=](std::int64_t cell) {
      return Value::from_scalar(
          graph_internal::decode_cell(graph_internal::Cell::make_value(cell), type));
    });
  }
}

}  // namespace

void GraphReader::remove_rejected_edges(EdgeRows& rows) const {
  const auto is_row_rejected = [&](const graph_internal::EdgeRowView& row) {
    const EdgeView edge(row);
    return is_rejected(edge, edge.get_neighbor());
  };
  const bool tests_all_rows =
      !residual_ranges_.empty() || skips_self_loop_ || excluded_edges_.size() != 1;
  const std::uint64_t excluded_low = tests_all_rows ? 0 : excluded_edges_[0].neighbor.low;
  rows.selection.keep_rows([&](std::size_t index) {
    return (!tests_all_rows && rows.block.get_neighbor_low(index) != excluded_low) ||
           !is_row_rejected({&rows.layout, rows.neighbor_label, &rows.block, index});
  });
  if (tests_all_rows) context_.charge_work(static_cast<WorkBudget>(rows.get_row_count()));
  std::erase_if(rows.old_rows, [&](const graph_internal::EdgeRow& row) {
    return is_row_rejected({&rows.layout, rows.neighbor_label, nullptr, 0, row});
  });
}

bool GraphReader::try_append_field(const ExpandOperator& expand, const FieldAccess& field,
                                   const EdgeRows& rows, std::vector<Value>& values) {
  if (field.kind == Kind::kProperty && field.type != ScalarType::kString) {
    append_numbers(rows, rows.layout.get_column(field.property), field.type, values);
  } else if (field.kind == Kind::kId && rows.layout.id_type == ScalarType::kInt) {
    append_numbers(rows, graph_internal::kEdgeIdColumn, ScalarType::kInt, values);
  } else if (field.kind == Kind::kElement) {
    return false;
  } else {
    for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
      const Value& value = values.emplace_back(
          read_edge_field(expand, edge_scan_, EdgeView(rows.get_row(row)), field));
      context_.charge_work(2 + compute_byte_cost(value.get_byte_size()));
      if (!ColumnBatch::fits_value(value)) return false;
    }
  }
  return true;
}

bool GraphReader::try_append_edges(const ExpandOperator& expand, const AdjacencyAccess& list,
                                   EdgeRows& rows, ColumnBatch& batch) {
  const std::size_t edge_count = rows.get_row_count();
  if (may_reject_edges()) remove_rejected_edges(rows);
  const std::size_t row_count = batch.get_row_count() + rows.get_row_count();
  for (auto& [slot, values] : batch.get_columns()) {
    if (slot == expand.target && !expand.is_target_bound) {
      append_neighbors(rows, values);
      continue;
    }
    const auto load = std::ranges::find(expand.loads, slot, &FieldLoad::slot);
    if (load == expand.loads.end() && ColumnBatch::fits_value(frame_[slot])) {
      while (values.size() < row_count) values.push_back(frame_[slot]);
    } else if (load == expand.loads.end() ||
               !try_append_field(expand, list.load_fields[load - expand.loads.begin()], rows,
                                 values)) {
      batch.set_row_count(batch.get_row_count());
      return false;
    }
  }
  batch.set_row_count(row_count);
  context_.edge_count += edge_count;
  context_.charge_work(kBlockCost + static_cast<WorkBudget>(edge_count));
  return true;
}

bool GraphReader::try_load_copied_columns(const LoadNodeOperator::LabelAccess& access,
                                          const Snapshot& snapshot, std::span<const NodeKey> keys,
                                          std::span<ColumnBatch::Column> columns) {
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const FieldAccess& field = access.fields[index];
    std::vector<Value>& values = columns[index].values;
    values.reserve(keys.size());
    if (field.kind == Kind::kIdFromKey) {
      for (const NodeKey& key : keys) values.push_back(get_int_id(Value::make_node(key)));
    } else if (field.kind == Kind::kAbsent) {
      values.resize(keys.size());
    } else if (field.kind != Kind::kReplicatedProperty) {
      return false;
    }
    while (values.size() < keys.size()) {
      const std::size_t count = std::min(kCopiedValueGroupSize, keys.size() - values.size());
      context_.charge_work(2 * static_cast<WorkBudget>(count));
      bool fits_batch = true;
      const std::size_t first_row = values.size();
      values.resize(first_row + count);
      snapshot.read_replicated_property(keys.subspan(first_row, count), field.property,
                                        [&](std::size_t row, const Scalar& value) {
                                          fits_batch &=
                                              value.text.size() < ColumnBatch::kMaxValueBytes / 2;
                                          if (fits_batch)
                                            values[first_row + row] = Value::from_scalar(value);
                                        });
      if (!fits_batch) return false;
    }
  }
  return true;
}

}  // namespace epochgraph
