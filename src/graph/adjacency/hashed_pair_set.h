// A PairSet whose codes are hashes. Linear hashing divides it into slots of about one small block,
// so a lookup reads no branch. A slot is still a tree, so any number of entries may share a code.
#pragma once

#include <absl/container/inlined_vector.h>

#include "graph/adjacency/pair_set.h"

namespace epochgraph::graph_internal {

class HashedPairSet {
 public:
  using Entry = PairSet::Entry;
  // In a set of 5 million entries, a lookup by one code finds 0.3 other entries.
  static constexpr int kCodeBits = 24;

  // Ownership: `arena` and `log` outlive the set.
  HashedPairSet(Arena& arena, UndoLog& log) : arena_(&arena), log_(&log) {}
  // `arena` has absorbed the previous arena.
  void set_arena(Arena& arena, UndoLog& log) {
    arena_ = &arena;
    log_ = &log;
  }

  // A read-only view of the entries with `code`, among others. The next update invalidates it.
  PairSet find_slot(std::int64_t code) const { return get_slot(find_slot_index(code)); }
  void prefetch_directory(std::int64_t code) const {
    prefetch_bytes(&slots_[find_slot_index(code)], 1);
  }

  // Requires an empty set. `entries` are ordered by code and value.
  void load_entries(std::span<const Entry> entries);
  // These free no branch.
  void add_entry(const Entry& entry);
  void remove_entry(const Entry& entry);

  // As PairSet::sweep_block. The time of a position selects the slot.
  EdgeKey sweep_block(const EdgeKey& position, bool is_obsolete);

 private:
  std::size_t find_slot_index(std::int64_t code) const;
  PairSet get_slot(std::size_t index) const { return {slots_[index], *arena_, *log_}; }
  void change_count(const Entry& entry, std::int64_t difference);
  // Moves the greater codes of one slot to a new last slot.
  void add_slot();
  // The inverse, unless the last slot has several blocks. Returns true if it is removed.
  bool try_remove_slot();

  absl::InlinedVector<EdgeTree, 4> slots_{EdgeTree()};
  std::uint64_t entry_count_ = 0;
  Arena* arena_;
  UndoLog* log_;
};

}  // namespace epochgraph::graph_internal
