// The totals of a set of rows are a vector of integers that add up element by element: the row
// count, and for each summed column its non-null count and its sum. A sum is a fixed-point number
// in 32-bit digits whose carries are never propagated, so it is exact, also for floats and after
// subtractions, up to 2^31 rows. Every element exists twice: for the rows whose first boolean
// column is true, and for the others.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "graph/adjacency/edge_block.h"

namespace epochgraph::graph_internal {

using TotalWords = absl::InlinedVector<std::int64_t, 48>;

// Missing elements of `addend` are 0.
inline void add_totals(std::span<const std::int64_t> addend, std::span<std::int64_t> totals) {
  for (std::size_t index = 0; index < addend.size(); ++index) totals[index] += addend[index];
}

class TotalsLayout {
 public:
  // The time column, and the first columns of type int, float or bool.
  static constexpr std::size_t kMaxColumnCount = 8;
  using Cells = std::array<Cell, kMaxColumnCount>;

  // Properties that are added to the type later only append elements.
  explicit TotalsLayout(const RowLayout& layout);

  std::size_t get_word_count() const { return word_count_; }
  std::size_t get_column_count() const { return columns_.size(); }
  std::size_t get_time_column() const { return columns_[0].column; }
  bool is_flag_column(std::size_t column) const {
    return flag_index_ != 0 && columns_[flag_index_].column == column;
  }
  bool has_column(std::size_t column) const { return find_column(column) != nullptr; }

  // `get_cell(column)` reads one row.
  template <typename CellGetter>
  Cells select_cells(CellGetter get_cell) const {
    Cells cells;
    for (std::size_t index = 0; index < columns_.size(); ++index)
      cells[index] = get_cell(columns_[index].column);
    return cells;
  }
  // `sign` is 1 or -1.
  void add_row(const Cells& cells, std::int64_t sign, std::span<std::int64_t> totals) const;
  void add_rows(const EdgeBlock& block, const RowSelection& selection, std::int64_t sign,
                std::span<std::int64_t> totals) const;

  static std::int64_t get_row_count(std::span<const std::int64_t> totals) {
    return totals[0] + totals[1];
  }
  bool has_null_times(std::span<const std::int64_t> totals) const;
  // Removes the rows that `filter` of the flag column rejects. Returns false if it would have to
  // separate false from null.
  bool apply_flag_filter(const CellFilter& filter, std::span<std::int64_t> totals) const;
  // Makes `totals` independent of the values of `column`.
  void erase_column(std::size_t column, std::span<std::int64_t> totals) const;
  // Nullopt if a float is outside the fixed-point range. Requires has_column(column).
  std::optional<ValueTotal> read_total(std::size_t column,
                                       std::span<const std::int64_t> totals) const;

 private:
  struct Column {
    std::size_t column;
    ScalarType type;
    std::size_t offset;  // Of its non-null count, which its digits follow.
  };

  const Column* find_column(std::size_t column) const;

  absl::InlinedVector<Column, kMaxColumnCount> columns_;
  std::size_t flag_index_ = 0;  // In `columns_`; 0 without a boolean column.
  std::size_t word_count_;
};

}  // namespace epochgraph::graph_internal
