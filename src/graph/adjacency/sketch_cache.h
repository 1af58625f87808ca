// Finds the rows of a long list by a column that is not ordered like the list's keys, such as a
// time with random edge ids. Every block's range then covers nearly all values, so ranges skip
// nothing.
//
// A sketch has a 16-bit, order-preserving code for each row of a block. Testing it takes a few
// vector instructions and does not touch the block. Reads build sketches on demand; a write only
// clears a bit in EdgeBranch::unchanged_children. So lists that nobody filters cost nothing, and a
// changed block costs one more scan of it. Sketches are a cache: they change no result and no
// cursor, and are not checkpointed. See journal/hub-windows.md.
// Threads: the partition's.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/time.h"
#include "graph/adjacency/edge_tree.h"

namespace epochgraph::graph_internal {

// One bit per row of a block.
using RowMask = __uint128_t;
static_assert(kMaxBlockRowCount == 128);

// Calls `visitor(index)` for each set bit, in increasing order.
template <typename Visitor>
void visit_set_bits(RowMask mask, Visitor visitor) {
  for (const std::size_t offset : {0, 64}) {
    for (auto bits = static_cast<std::uint64_t>(mask >> offset); bits != 0; bits &= bits - 1) {
      visitor(offset + static_cast<std::size_t>(std::countr_zero(bits)));
    }
  }
}

class BlockSketch {
 public:
  void build_codes(const EdgeBlock& block, std::size_t column);
  // A superset of the block's current rows that `filter` accepts.
  RowMask match_rows(const CellFilter& filter) const;
  UndoPosition get_undo_head() const { return undo_head_; }

 private:
  std::uint16_t encode_value(std::int64_t value) const {
    return static_cast<std::uint16_t>(
        (static_cast<std::uint64_t>(value) - static_cast<std::uint64_t>(range_.min)) >> shift_);
  }

  RowMask null_rows_ = 0;
  CellRange range_;
  UndoPosition undo_head_ = kBeforeAll;
  int shift_ = 0;
  std::array<std::uint16_t, kMaxBlockRowCount> codes_;
};

// The sketches of one column of the blocks of one branch.
struct BranchSketch {
  // `block` is the child at `index`. Builds its sketch if that is missing or stale.
  const BlockSketch& get_block_sketch(std::size_t index, const EdgeBlock& block,
                                      WorkBudget& budget) {
    constexpr WorkBudget kBuildCost = 60;
    if ((valid_children >> index & 1) == 0) [[unlikely]] {
      blocks[index].build_codes(block, column);
      valid_children |= std::uint32_t{1} << index;
      charge_work(budget, kBuildCost);
    }
    charge_work(budget, 1);
    return blocks[index];
  }

  std::size_t column = 0;
  std::uint32_t valid_children = 0;
  TimestampMs last_use = 0;
  std::vector<BlockSketch> blocks;
};

class SketchCache {
 public:
  // Sketches that no read has used for this long, in epoch time, are dropped within as long again.
  static constexpr TimestampMs kIdleTimeoutMs = 60'000;
  // The cache's limit is this, plus one byte per kRowsPerExtraByte rows of the partition.
  static constexpr std::size_t kBaseByteLimit = 8 << 20;
  static constexpr std::size_t kRowsPerExtraByte = 4;

  // Returns null if the cache is full. The result is valid until the next call.
  BranchSketch* find_or_add_sketch(const EdgeBranch& branch, std::size_t column, TimestampMs now,
                                   std::uint64_t partition_row_count);
  void drop_unused_sketches(TimestampMs now);
  std::size_t get_byte_count() const { return byte_count_; }

 private:
  // A key is never dereferenced: the branch may have been freed, or replaced by another.
  absl::flat_hash_map<const EdgeBranch*, std::vector<BranchSketch>> sketches_;
  std::size_t byte_count_ = 0;
  TimestampMs last_drop_time_ = 0;
};

}  // namespace epochgraph::graph_internal
