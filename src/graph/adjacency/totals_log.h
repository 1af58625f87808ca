// The recent changes of the totals of one list, in the order of their positions. A read at an older
// epoch reverts them in one sequential pass, instead of visiting the blocks that have changed.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "graph/adjacency/totals_layout.h"

namespace epochgraph::graph_internal {

class TotalsLog {
 public:
  // Bounds the cost of revert_changes, which cannot be suspended.
  static constexpr std::size_t kMaxChangeCount = 1 << 18;

  // The log lacks the changes up to the position `start`.
  explicit TotalsLog(UndoPosition start) : start_(start) {}

  bool covers_epoch(UndoPosition epoch_end) const { return start_ < epoch_end; }
  // `death` is the position of the tombstone that had deleted a removed row, or kNever.
  void append_change(UndoPosition position, bool is_removal, UndoPosition death,
                     std::span<const Cell> cells);
  // Drops the changes before `horizon_end`, and the oldest ones beyond `max_count`, roughly.
  void trim_changes(UndoPosition horizon_end, std::size_t max_count);
  // Reverts the changes from `epoch_end` of the rows whose time passes `window`. A row that was
  // dead at the epoch is not restored. Requires covers_epoch(epoch_end).
  void revert_changes(UndoPosition epoch_end, const CellFilter& window, const TotalsLayout& layout,
                      std::span<std::int64_t> totals, WorkBudget& budget) const;

 private:
  static constexpr std::size_t kChunkChangeCount = 256;

  struct Change {
    UndoPosition position : kUndoPositionBits;
    std::uint64_t is_removal : 1;
    std::uint64_t null_bits : TotalsLayout::kMaxColumnCount;
    UndoPosition death;
  };
  struct Chunk {
    std::vector<Change> changes;
    std::vector<std::int64_t> values;  // The same number for each change.
  };

  UndoPosition start_;
  std::deque<Chunk> chunks_;
};

}  // namespace epochgraph::graph_internal
