// An adjacency list is one EdgeBlock, or a B+ tree whose leaves are blocks. Each branch knows the
// range of every column of each child, so a scan skips the subtrees that cannot match.
// Invariants: a block's undo chain has the records of exactly the keys that lead to the block. A
// range covers the child's rows and the old rows in its undo chains.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <memory_resource>
#include <span>
#include <vector>

#include "graph/adjacency/edge_block.h"
#include "graph/memory/widening_allowance.h"

namespace epochgraph::graph_internal {

struct EdgeBranch;
class EdgeHistoryEditor;

inline constexpr std::size_t kMinFullBlockRowCount = 8;

// Bounds the cost of an update if rows are wide.
inline std::size_t get_max_row_count(std::size_t column_count) {
  constexpr std::size_t kMaxBlockCellCount = 16 * kMaxBlockRowCount;
  return std::clamp<std::size_t>(kMaxBlockCellCount / column_count, kMinFullBlockRowCount,
                                 kMaxBlockRowCount);
}

// A tagged pointer: null, a block or a branch. The top bits of a block's pointer hold its size at
// the pointer's creation, so that all of it is prefetched without waiting for its header.
class EdgeTree {
 public:
  EdgeTree() = default;
  explicit EdgeTree(EdgeBlock* block)
      : bits_(reinterpret_cast<std::uintptr_t>(block) |
              std::min(block->get_size() + kWordBytes, kMaxPrefetchBytes) << kSizeShift) {}
  explicit EdgeTree(EdgeBranch* branch) : bits_(reinterpret_cast<std::uintptr_t>(branch) | 1) {}

  bool is_null() const { return bits_ == 0; }
  bool is_branch() const { return (bits_ & 1) != 0; }
  // Verifies the block's checksum, which reads all of the block.
  EdgeBlock* get_block() const {
    EdgeBlock* block = get_unverified_block();
    if (block != nullptr) block->verify_checksum();
    return block;
  }
  EdgeBlock* get_unverified_block() const {
    return reinterpret_cast<EdgeBlock*>(bits_ & kAddressMask);
  }
  EdgeBranch* get_branch() const { return reinterpret_cast<EdgeBranch*>(bits_ - 1); }
  const void* get_address() const { return reinterpret_cast<const void*>(bits_ & kAddressMask); }
  // A branch's header, or up to `max_size` bytes of a block. Reads neither.
  MemoryRange get_root_range(std::size_t max_size = kMaxPrefetchBytes) const {
    return {get_address(), is_branch() ? kBranchBytes : std::min(bits_ >> kSizeShift, max_size)};
  }
  void prefetch_root(std::size_t max_size = kMaxPrefetchBytes) const {
    prefetch_nta(get_root_range(max_size));
  }

  static constexpr std::size_t kBranchBytes = 80;

 private:
  static constexpr std::size_t kWordBytes = 8;  // A field is loaded with the bytes after it.
  static constexpr int kSizeShift = 48;
  static constexpr std::uintptr_t kAddressMask = (std::uintptr_t{1} << kSizeShift) - 1;
  static constexpr std::size_t kMaxPrefetchBytes = 4096;

  std::uintptr_t bits_ = 0;
};

struct BlockSearchResult {
  const EdgeBlock* block = nullptr;
  EdgeKey end_key = kMaxEdgeKey;            // Where the next block's keys begin.
  EdgeTree successor;                       // The next sibling, if the search would go on to it.
  const EdgeKey* begin_key = &kMinEdgeKey;  // Where the block's keys begin.
};

// The block to which `key` leads, and its end key.
BlockSearchResult find_block(EdgeTree tree, const EdgeKey& key);

// Finds the first block for keys in [begin, end) that might have rows that pass `filters`.
BlockSearchResult find_block(EdgeTree tree, const EdgeKey& begin, const EdgeKey& end,
                             std::span<const CellFilter> filters = {});

// Finds the last such block. BlockSearchResult::successor is not set.
BlockSearchResult find_last_block(EdgeTree tree, const EdgeKey& begin, const EdgeKey& end,
                                  std::span<const CellFilter> filters);

// Moves the branches on the path to `key` that Arena::must_move selects.
void evacuate_branches(EdgeTree& root, const EdgeKey& key, Arena& arena);

struct RowWrite {
  std::size_t index = 0;
  bool is_insert = false;  // Otherwise the row at `index` is overwritten.
  // No undo record has the row's key or a greater one; see EdgeIdHistory.
  bool is_above_undo_keys = false;
  std::size_t time_column = 0;  // 0 unless the row's key has a time.
  // Pays for growth beyond compute_isolation_block_bytes. If it cannot, the row gets a block of its
  // own, and branches omit the ranges of new columns. Null if growth is unlimited.
  WideningAllowance* allowance = nullptr;
};

// Updates the block to which one key leads. Any update invalidates the editor, except
// replace_block; a null tree has no block and supports only write_row and append_block.
class EdgeTreeEditor {
 public:
  // Requires a call of seek_block.
  EdgeTreeEditor(EdgeTree& root, Arena& arena, UndoLog& log)
      : root_(root), arena_(arena), log_(log), slot_(&root) {}
  EdgeTreeEditor(EdgeTree& root, const EdgeKey& key, Arena& arena, UndoLog& log)
      : EdgeTreeEditor(root, arena, log) {
    seek_block(key);
  }

  // Moves the editor to the block to which `key` leads, and verifies its checksum.
  void seek_block(const EdgeKey& key);

  EdgeTree get_root() const { return root_; }
  EdgeBlock* get_block() const { return slot_->get_unverified_block(); }
  // Where the next block's keys begin.
  EdgeKey get_end_key() const;
  // Does nothing if that block has another parent.
  void prefetch_next_block() const;

  // `block` has the same rows or fewer.
  void replace_block(EdgeBlock* block) { *slot_ = EdgeTree(block); }
  // Updates the row counts above the block, before the caller changes its rows.
  void add_to_row_counts(int difference);
  // Writes `row` and sets the block's undo chain. `history` is null if the tree has no undo
  // records.
  void write_row(const RowWrite& write, RowSpan row, UndoChain undo, EdgeHistoryEditor* history,
                 RowBuffer& scratch);
  // `block` has no undo chain, and its keys are above all others, those of undo records included.
  // Requires the last block's editor.
  void append_block(EdgeBlock* block);
  // Removes the block from the tree and frees it.
  void remove_block();
  // Absorbs the block into its predecessor if both are small and at most one has an undo chain.
  // `allowance`, unless null, must pay for the growth.
  void merge_block(RowBuffer& scratch, WideningAllowance* allowance = nullptr);

 private:
  struct Step {
    EdgeBranch* branch;
    std::size_t index;
  };

  EdgeKey get_begin_key() const;
  void widen_ranges(EdgeBranch& branch, WideningAllowance* allowance) const;
  // The part of write_row that encodes the block again.
  void rebuild_block(const RowWrite& write, RowSpan row, std::size_t split_index, UndoChain undo,
                     EdgeHistoryEditor* history, RowBuffer& scratch);
  // Replaces the freed block with blocks of the `rows` before `index`, at it, and after it.
  void isolate_row(const RowBuffer& rows, std::size_t index, UndoChain undo,
                   EdgeHistoryEditor* history);
  // Replaces the freed block with `blocks`. `is_append` is as in EdgeHistoryEditor::split_chain.
  void split_block(const std::array<EdgeBlock*, 2>& blocks, UndoChain undo,
                   EdgeHistoryEditor* history, bool is_append = false);
  void insert_sibling(std::size_t depth, const EdgeKey& first_key, EdgeTree sibling,
                      bool is_tree_changed = true);
  EdgeTree& get_slot(std::size_t depth);
  void inherit_ranges(EdgeBranch& branch, std::size_t index, bool has_ranges) const;
  void compute_ranges(EdgeBranch& branch, std::size_t index);

  EdgeTree& root_;
  Arena& arena_;
  UndoLog& log_;
  absl::InlinedVector<Step, 6> path_;
  EdgeTree* slot_;
  std::size_t column_count_ = 0;  // Of the row that write_row was given.
  bool is_isolating_ = false;
};

}  // namespace epochgraph::graph_internal
