#include "graph/adjacency/totals_log.h"

#include <algorithm>

namespace epochgraph::graph_internal {

void TotalsLog::append_change(UndoPosition position, bool is_removal, UndoPosition death,
                              std::span<const Cell> cells) {
  if (chunks_.empty() || chunks_.back().changes.size() == kChunkChangeCount) {
    chunks_.emplace_back().changes.reserve(kChunkChangeCount);
    chunks_.back().values.reserve(kChunkChangeCount * cells.size());
  }
  Chunk& chunk = chunks_.back();
  std::uint64_t null_bits = 0;
  for (std::size_t index = 0; index < cells.size(); ++index) {
    null_bits |= static_cast<std::uint64_t>(cells[index].is_null) << index;
    chunk.values.push_back(cells[index].value);
  }
  chunk.changes.push_back({position, is_removal ? 1U : 0U, null_bits, death});
}

void TotalsLog::trim_changes(UndoPosition horizon_end, std::size_t max_count) {
  const std::size_t max_chunk_count = std::min(max_count, kMaxChangeCount) / kChunkChangeCount + 2;
  while (!chunks_.empty() && (chunks_.size() > max_chunk_count ||
                              chunks_.front().changes.back().position < horizon_end)) {
    start_ = chunks_.front().changes.back().position;
    chunks_.pop_front();
  }
}

void TotalsLog::revert_changes(UndoPosition epoch_end, const CellFilter& window,
                               const TotalsLayout& layout, std::span<std::int64_t> totals,
                               WorkBudget& budget) const {
  const std::size_t column_count = layout.get_column_count();
  TotalsLayout::Cells cells;
  for (std::size_t chunk_index = chunks_.size(); chunk_index-- > 0;) {
    const Chunk& chunk = chunks_[chunk_index];
    for (std::size_t index = chunk.changes.size(); index-- > 0;) {
      const Change& change = chunk.changes[index];
      if (change.position < epoch_end) return;
      charge_work(budget, 1);
      for (std::size_t column = 0; column < column_count; ++column) {
        cells[column] = {chunk.values[index * column_count + column],
                         (change.null_bits >> column & 1) != 0};
      }
      if (change.death >= epoch_end && window.accepts_cell(cells[0]))
        layout.add_row(cells, change.is_removal != 0 ? 1 : -1, totals);
    }
  }
}

}  // namespace epochgraph::graph_internal
