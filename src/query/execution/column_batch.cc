#include "query/execution/column_batch.h"

namespace epochgraph {

void ColumnBatch::set_row_count(std::size_t row_count) {
  row_count_ = row_count;
  for (Column& column : get_columns()) {
    GRAPH_CHECK(column.values.size() >= row_count && row_count <= kMaxRowCount,
                "the column of slot {} has {} of {} rows", column.slot, column.values.size(),
                row_count);
    if (column.values.size() > row_count) column.values.resize(row_count);
  }
}

void ColumnBatch::keep_rows(const RowMask& mask) {
  std::array<std::uint16_t, kMaxRowCount> kept_rows;
  std::size_t kept_count = 0;
  for (std::size_t row = 0; row < row_count_; ++row) {
    kept_rows[kept_count] = static_cast<std::uint16_t>(row);
    kept_count += mask[row];
  }
  if (kept_count == row_count_) return;
  for (Column& column : get_columns()) {
    Value* const values = column.values.data();
    for (std::size_t row = 0; row < kept_count; ++row)
      values[row] = std::move(values[kept_rows[row]]);
  }
  set_row_count(kept_count);
}

void ColumnBatch::release_memory() {
  clear();
  std::size_t byte_count = 0;
  for (Column& column : columns_) {
    byte_count += column.values.capacity() * sizeof(Value);
    if (byte_count > kMaxRetainedBytes) std::vector<Value>().swap(column.values);
  }
}

}  // namespace epochgraph
