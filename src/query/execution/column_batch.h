// Rows that wait for the same operator, as one array of values per slot. A slot without a column
// is global, and has its value in the frame. See journal/design/column-batches.md.
// Invariant: all columns have get_row_count() values, none larger than kMaxValueBytes, so the cost
// of one operator for the whole batch is bounded, and so is the batch's memory.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "query/execution/execution_context.h"
#include "query/subrequest/value_vector.h"

namespace epochgraph {

// The values of one slot: a column, or one value for all rows.
class ColumnView {
 public:
  explicit ColumnView(const Value& value) : values_(&value), row_mask_(0) {}
  explicit ColumnView(std::span<const Value> column) : values_(column.data()) {}

  const Value& operator[](std::size_t row) const { return values_[row & row_mask_]; }
  bool is_constant() const { return row_mask_ == 0; }

 private:
  const Value* values_;
  std::size_t row_mask_ = SIZE_MAX;
};

class ColumnBatch {
 public:
  // A batch accepts the edges of one more block until it has this many rows.
  static constexpr std::size_t kFullRowCount = 256;
  static constexpr std::size_t kMaxRowCount = kFullRowCount + kMaxLaneCount;
  static constexpr std::size_t kMaxColumnCount = 16;
  static constexpr std::size_t kMaxValueBytes = 512;

  using RowMask = std::array<std::uint8_t, kMaxRowCount>;  // Each element is 0 or 1.
  struct Column {
    Slot slot = kNoSlot;
    std::vector<Value> values;
  };

  static bool fits_value(const Value& value) { return value.get_byte_size() <= kMaxValueBytes; }

  std::size_t get_row_count() const { return row_count_; }
  std::span<Column> get_columns() { return {columns_.data(), column_count_}; }
  std::span<const Column> get_columns() const { return {columns_.data(), column_count_}; }
  const Column* find_column(Slot slot) const {
    for (const Column& column : get_columns()) {
      if (column.slot == slot) return &column;
    }
    return nullptr;
  }
  ColumnView get_view(Slot slot, const Frame& frame) const {
    const Column* column = find_column(slot);
    return column != nullptr ? ColumnView(column->values) : ColumnView(frame[slot]);
  }
  void load_row(std::size_t row, Frame& frame) const {
    for (const Column& column : get_columns()) frame[column.slot] = column.values[row];
  }

  // The caller gives the new column its values. Returns nullptr if the batch has one for `slot`, or
  // kMaxColumnCount columns.
  std::vector<Value>* try_add_column(Slot slot) {
    if (column_count_ == kMaxColumnCount || find_column(slot) != nullptr) return nullptr;
    Column& column = columns_[column_count_++];
    column.slot = slot;
    return &column.values;
  }
  // Keeps the first `column_count` columns.
  void truncate_columns(std::size_t column_count) {
    while (column_count_ > column_count) columns_[--column_count_].values.clear();
  }
  // Call after appending to every column, or to discard what was appended to some.
  void set_row_count(std::size_t row_count);
  // Call after appending one value to every column.
  void finish_row() { ++row_count_; }
  void keep_rows(const RowMask& mask);
  void clear() {
    truncate_columns(0);
    row_count_ = 0;
  }
  // As clear(), and frees all storage beyond kMaxRetainedBytes.
  void release_memory();

 private:
  std::size_t row_count_ = 0;
  std::size_t column_count_ = 0;
  std::array<Column, kMaxColumnCount> columns_;
};

}  // namespace epochgraph
