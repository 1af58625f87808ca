// An ordered multiset of (code, value) pairs: one per row of a list, such as a hash of its id and
// its time. It is itself an EdgeTree, whose blocks compress a pair to 5 to 8 bytes. It holds only
// the latest state.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "graph/adjacency/edge_tree.h"

namespace epochgraph::graph_internal {

class PairSet {
 public:
  struct Entry {
    std::int64_t code;
    std::int64_t value;
    EdgeKey get_key() const { return {code, value}; }
    bool operator==(const Entry&) const = default;
  };

  // Ownership: `arena` and `log` outlive the set.
  PairSet(Arena& arena, UndoLog& log) : arena_(&arena), log_(&log) {}
  // Takes the blocks of `tree`, which belong to `arena`.
  PairSet(EdgeTree tree, Arena& arena, UndoLog& log) : tree_(tree), arena_(&arena), log_(&log) {}

  // A stable sort of entries whose codes have `code_bit_count` bits.
  static void sort_by_code(std::vector<Entry>& entries, int code_bit_count);

  EdgeTree get_tree() const { return tree_; }
  // False while emptied blocks await the sweep.
  bool is_empty() const { return tree_.is_null(); }
  // `entries` are ordered by code and value, and none precedes an entry of the set.
  void load_entries(std::span<const Entry> entries);
  // These free no branch, like every update that the applier makes.
  void change_count(const Entry& entry, std::int64_t difference);
  void add_entry(const Entry& entry) { change_count(entry, 1); }
  void remove_entry(const Entry& entry) { change_count(entry, -1); }
  // Requires codes.max < kMaxCell.
  void move_entries(const CellRange& codes, PairSet& target);
  // Removes the entries whose code is at least `code`, and returns their tree.
  EdgeTree split_at_code(std::int64_t code);
  // If the set is one block with at most `max_count` entries, removes and returns them in order.
  std::vector<Entry> take_few_entries(std::size_t max_count);

  bool has_entry(const Entry& entry) const;
  // Visits the values of the distinct entries from `first` whose code is at most `last_code`, in
  // order. Returns false as soon as `visitor` does.
  bool visit_values(const Entry& first, std::int64_t last_code,
                    absl::FunctionRef<bool(std::int64_t)> visitor) const;
  // As visit_values, for the entries with `code`, from the greatest value.
  void visit_values_descending(std::int64_t code,
                               absl::FunctionRef<bool(std::int64_t)> visitor) const;

  // Compacts the block at `position`, or frees it if it is empty or `is_obsolete`. Returns the
  // position of the next block, or kMaxEdgeKey.
  EdgeKey sweep_block(const EdgeKey& position, bool is_obsolete);

 private:
  EdgeTree tree_;
  Arena* arena_;
  UndoLog* log_;
};

}  // namespace epochgraph::graph_internal
