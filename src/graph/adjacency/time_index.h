// A multiset of (hash, time) entries, one per row of a list in time order. It is itself an
// EdgeTree, whose blocks compress an entry to 5 to 8 bytes. It holds only the latest state.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "graph/adjacency/edge_tree.h"

namespace epochgraph::graph_internal {

class TimeIndex {
 public:
  struct Entry {
    std::int64_t hash;
    std::int64_t time;
    EdgeKey get_key() const { return {hash, time}; }
    bool operator==(const Entry&) const = default;
  };

  // Ownership: `arena` and `log` outlive the index.
  TimeIndex(Arena& arena, UndoLog& log) : arena_(&arena), log_(&log) {}
  // Takes the blocks of `other`, whose arena `arena` has absorbed.
  TimeIndex(const TimeIndex& other, Arena& arena, UndoLog& log)
      : tree_(other.tree_), arena_(&arena), log_(&log) {}

  EdgeTree get_tree() const { return tree_; }
  // Requires an empty index. `entries` are in time order, and their hashes have `hash_bit_count`
  // bits.
  void load_entries(std::vector<Entry> entries, int hash_bit_count);
  void add_entry(const Entry& entry) { change_count(entry, 1); }
  // Frees no branch, like every update that the applier makes.
  void remove_entry(const Entry& entry) { change_count(entry, -1); }

  // Visits the times of the distinct entries from `first` whose hash is at most `last_hash`, in the
  // order of (hash, time). Returns false as soon as `visitor` does.
  bool visit_times(const Entry& first, std::int64_t last_hash,
                   absl::FunctionRef<bool(std::int64_t)> visitor) const;

  // Compacts the block at `position`, or frees it if it is empty or `is_obsolete`. Returns the
  // position of the next block, or kMaxEdgeKey.
  EdgeKey sweep_block(const EdgeKey& position, bool is_obsolete);

 private:
  void change_count(const Entry& entry, std::int64_t difference);

  EdgeTree tree_;
  Arena* arena_;
  UndoLog* log_;
};

}  // namespace epochgraph::graph_internal
