// Writes, divides and searches the undo records of the blocks of one adjacency list.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <string_view>

#include "graph/memory/undo_index.h"
#include "graph/nodes/tombstone_set.h"

namespace epochgraph::graph_internal {

struct EdgeRowId {
  ListId list;
  EdgeKey key;
  auto operator<=>(const EdgeRowId&) const = default;
};

// The inserts that fill a block stay in a chain.
using EdgeUndoIndex = UndoIndex<EdgeRowId, 2 * kMaxBlockRowCount - 1>;

// The oldest undo record of `key` after some epoch.
struct EdgeChange {
  EdgeKey key;
  UndoPosition position;
  auto operator<=>(const EdgeChange&) const = default;
};
using EdgeChanges = absl::InlinedVector<EdgeChange, 8>;

// The keys in [begin, end).
struct EdgeKeyRange {
  EdgeKey begin;
  EdgeKey end;
};

// Sets `changes` to those from the position `since` of the keys in `range`, in key order. `chain`
// is that of the block of those keys. If there are too many for one step, it lowers range.end, or
// raises range.begin if `is_descending`.
void collect_changes(const UndoLog& log, const EdgeUndoIndex& index, const ListId& list,
                     UndoChain chain, UndoPosition since, EdgeKeyRange& range, bool is_descending,
                     WorkBudget& budget, EdgeChanges& changes);

class EdgeHistoryEditor {
 public:
  EdgeHistoryEditor(UndoLog& log, EdgeUndoIndex& index, const ListId& list)
      : log_(log), index_(index), list_(list) {}

  // True if `chain` has a record of `key` at or after the position `since`.
  bool has_record(UndoChain chain, const EdgeKey& key, UndoPosition since) const;
  // Returns `chain` with the record `payload` of `key`.
  UndoChain append_record(UndoChain chain, const EdgeKey& key, std::string_view payload);
  // Divides the chain of the block of `range` at `split_key`. `is_append`: the newest record is of
  // the insert of `split_key`, which is above the keys of all other rows.
  std::array<UndoChain, 2> split_chain(UndoChain chain, const EdgeKeyRange& range,
                                       const EdgeKey& split_key, bool is_append);

 private:
  // The chain of the keys in `range`: `indexed_chain`, or a linked one if they have few records.
  UndoChain select_indexed_records(UndoChain indexed_chain, const EdgeKeyRange& range);

  UndoLog& log_;
  EdgeUndoIndex& index_;
  const ListId& list_;
};

}  // namespace epochgraph::graph_internal
