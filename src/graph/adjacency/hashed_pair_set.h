// A PairSet whose codes are hashes. Linear hashing divides it into slots of a few cache lines, so a
// lookup reads no branch. A slot can become a tree, so any number of entries may share a code.
#pragma once

#include <absl/container/inlined_vector.h>

#include "graph/adjacency/pair_slot.h"

namespace epochgraph::graph_internal {

class HashedPairSet {
 public:
  using Entry = PairSet::Entry;
  // In a set of 5 million entries, a lookup by one code finds 0.3 other entries.
  static constexpr int kCodeBits = 24;

  // Ownership: `arena` and `log` outlive the set.
  HashedPairSet(Arena& arena, UndoLog& log) : storage_{&arena, &log} {}
  // `arena` has absorbed the previous arena.
  void set_arena(Arena& arena, UndoLog& log) { storage_ = {&arena, &log}; }

  // See PairSet. These visit only the values of one code.
  bool visit_values(const Entry& first, PairSlot::Visitor visitor) const {
    return find_slot(first.code).visit_values(first, visitor, storage_);
  }
  void visit_values_descending(std::int64_t code, PairSlot::Visitor visitor) const {
    find_slot(code).visit_values_descending(code, visitor, storage_);
  }
  bool has_entry(const Entry& entry) const;

  // For prefetching. The next update invalidates the result.
  const PairSlot& find_slot(std::int64_t code) const { return slots_[find_slot_index(code)]; }
  // Overlaps the cache misses of the lookups of `codes`.
  void prefetch_slots(std::span<const std::int64_t> codes) const {
    for (const std::int64_t code : codes) prefetch_bytes(&find_slot(code), 1);
    for (const std::int64_t code : codes) prefetch_range(find_slot(code).get_entries_range());
  }

  // Prepares an empty set for load_entries.
  void create_slots(std::uint64_t entry_count);
  // `entries` are ordered by code and value, and none precedes an entry of the set.
  void load_entries(std::span<const Entry> entries);
  // These free no branch.
  void add_entry(const Entry& entry);
  void remove_entry(const Entry& entry);

  // As PairSet::sweep_block. The time of a position selects the slot.
  EdgeKey sweep_block(const EdgeKey& position, bool is_obsolete);

 private:
  std::size_t find_slot_index(std::int64_t code) const;
  // Moves the greater codes of one slot to a new last slot.
  void add_slot();
  // The inverse, unless the last slot has several blocks. Returns true if it is removed.
  bool try_remove_slot();

  absl::InlinedVector<PairSlot, 4> slots_{PairSlot()};
  std::uint64_t entry_count_ = 0;
  PairSlot::Storage storage_;
};

}  // namespace epochgraph::graph_internal
