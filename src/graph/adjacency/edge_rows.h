// The rows of one block that match a scan, for a visitor that reads them column by column.
// Ownership: valid during the visitor's call.
#pragma once

#include <vector>

#include "graph/adjacency/edge_scanner.h"

namespace epochgraph::graph_internal {

// The selected rows of `block` precede `old_rows`, so the rows are not in key order.
struct EdgeRows {
  static constexpr std::size_t kMaxOldRowCount = 32;
  static constexpr std::size_t kMaxRowCount = kMaxBlockRowCount + kMaxOldRowCount;

  // An aggregate initialization would first clear all of the object.
  EdgeRows(const RowLayout& row_layout, LabelId label, const EdgeBlock& source_block,
           const RowSelection& selected_rows)
      : layout(row_layout), neighbor_label(label), block(source_block), selection(selected_rows) {}

  std::size_t get_row_count() const { return selection.count + old_rows.size(); }
  EdgeRowView get_row(std::size_t index) const {
    if (index < selection.count) return {&layout, neighbor_label, &block, selection.indexes[index]};
    return {&layout, neighbor_label, nullptr, 0, old_rows[index - selection.count]};
  }
  // Each array has get_row_count() elements. The value of a null cell is unspecified.
  void read_cells(std::size_t column, std::int64_t* values, bool* null_flags) const {
    block.read_cells(column, selection, values, null_flags);
    for (std::size_t index = selection.count; const EdgeRow& row : old_rows) {
      const Cell cell = get_row_cell(row, column);
      values[index] = cell.value;
      null_flags[index++] = cell.is_null;
    }
  }
  // Removes the rows that pass `filter`, and for whose EdgeRowView `is_removed` returns true.
  template <typename Predicate>
  void remove_rows(const CellFilter& filter, Predicate is_removed) {
    RowSelection candidates = selection;
    block.filter_rows(filter, candidates);
    for (const std::uint8_t candidate : candidates.get_indexes()) {
      if (is_removed(EdgeRowView{&layout, neighbor_label, &block, candidate}))
        selection.keep_rows([&](std::size_t index) { return index != candidate; });
    }
    std::erase_if(old_rows, [&](const EdgeRow& row) {
      return filter.accepts_cell(get_row_cell(row, filter.column)) &&
             is_removed(EdgeRowView{&layout, neighbor_label, nullptr, 0, row});
    });
  }

  const RowLayout& layout;
  const LabelId neighbor_label;
  const EdgeBlock& block;
  RowSelection selection;
  std::vector<EdgeRow> old_rows;  // The versions that have changed since the scan's epoch.
};

class BlockVisitor {
 public:
  // Returns false if it has taken none of `rows`, which the scan then visits one by one.
  virtual bool try_add_rows(EdgeRows& rows, WorkBudget& budget) = 0;

  std::size_t min_row_count = 1;  // Fewer rows are visited one by one.

 protected:
  ~BlockVisitor() = default;
};

}  // namespace epochgraph::graph_internal
