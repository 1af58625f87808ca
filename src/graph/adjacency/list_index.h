// The derived data of a list that has several blocks. Rows in time order need an index from edge id
// to time. If they are very many, the list also gets row counts in its branches and an index from
// neighbor to time. A very long list of other rows may get a WindowIndex instead. None of this is
// checkpointed, and no cursor depends on it, so replicas may differ in it. Invariant: a branched
// list has an index, in its root, if the key of any of its rows has a time.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "graph/adjacency/edge_branch.h"
#include "graph/adjacency/hashed_pair_set.h"
#include "graph/adjacency/removal_log.h"
#include "graph/adjacency/repeat_index.h"
#include "graph/adjacency/window_index.h"
#include "graph/nodes/tombstone_set.h"

namespace epochgraph::graph_internal {

struct ListPosition;
struct Store;

// Exists while a list has a neighbor index.
struct NeighborState {
  // Dropped once so many rows share a time that find_newest_time fails.
  std::optional<RepeatIndex> repeats;
  // Rows whose neighbors other partitions own, which a split of the list's node makes invisible.
  std::uint64_t foreign_row_count = 0;
  UndoPosition last_foreign_change = kBeforeAll;
  // The rows that the tombstones before `purged_end` deleted have been purged, and those of the
  // next tombstone up to `purge_position`.
  UndoPosition purged_end = kBeforeAll;
  EdgeKey purge_position = kMinEdgeKey;
  int unchanged_block_count = 0;  // Since the purge of that tombstone last found a row.
  bool is_purge_queued = false;
};

class ListIndex {
 public:
  using Times = absl::InlinedVector<std::int64_t, 4>;

  // Null if the list has none.
  static ListIndex* find_index(EdgeTree tree) {
    return tree.is_branch() ? tree.get_branch()->list_index : nullptr;
  }
  // Gives a list an index of its rows, if it has none and needs one. It takes linear time.
  static void index_list(Store& store, const NodeRecord& node, const AdjacencyList& list);
  // Called after an insert into a list that was branched before, to index one that has become long.
  static void update_length(Store& store, const NodeRecord& node, const AdjacencyList& list);
  // Gives an empty index to a branched list in which no key has a time yet.
  static ListIndex& add_index(Store& store, const NodeRecord& node, const AdjacencyList& list);

  ListIndex(Store& store, const NodeRecord& node, const AdjacencyKey& list);
  // For an index that was just loaded into a scratch store, whose arena `target` absorbs.
  void move_to_store(Store& target);

  static PairSet::Entry make_id_entry(const EdgeKey& key);
  static PairSet::Entry make_neighbor_entry(const EdgeKey& key);
  // True if one of the id indexes has the entry of `key`, which has a time.
  bool has_id_entry(const EdgeKey& key) const;
  const HashedPairSet& get_id_index() const { return by_id_; }
  const HashedPairSet& get_neighbor_index() const { return by_neighbor_; }
  MemoryRange get_removal_log_range() const { return removals_.get_end_range(); }
  const NodeKey& get_node() const { return node_; }
  const AdjacencyKey& get_list_key() const { return list_key_; }
  const WindowIndex* get_window_index() const { return by_time_.get(); }
  std::uint64_t get_row_count() const { return row_count_; }
  NeighborState* get_neighbor_state() const { return neighbor_state_.get(); }

  // Calls `has_row` with the keys that the current row with the id and the neighbor of `key` may
  // have, until it returns true. Returns whether it has. The id is wide.
  bool find_row(EdgeKey key, absl::FunctionRef<bool(const EdgeKey&)> has_row) const;
  // The increasing times of all keys with `id` and `neighbor` at an epoch, among others. Nullopt if
  // the index cannot tell, or if they are many.
  std::optional<Times> find_times(std::optional<std::int64_t> id,
                                  const std::optional<NodeKey>& neighbor, UndoPosition epoch_end,
                                  WorkBudget& budget) const;
  // The first key from `position` whose block may have a current row of `neighbor`, or kMaxEdgeKey.
  // Requires a NeighborState.
  EdgeKey skip_to_neighbor(const NodeKey& neighbor, const EdgeKey& position) const;
  // The greatest time in the keys of the current rows of `neighbor` without `excluded_id`, or
  // kNoTime. Nullopt if finding it would read many blocks. Requires a NeighborState.
  std::optional<std::int64_t> find_newest_time(
      EdgeTree tree, const NodeKey& neighbor,
      std::optional<std::int64_t> excluded_id = std::nullopt) const;

  // Called before `row` replaces `old_row`, which is empty for an insert, in the editor's block.
  void write_row(EdgeTreeEditor& editor, const EdgeKey& key, RowSpan old_row, UndoPosition death,
                 RowSpan row);
  // Called before row `index` of the editor's block is erased. With a NeighborState, it must be
  // erased before the next call.
  void remove_row(const ListId& list, EdgeTreeEditor& editor, std::size_t index);

  // Called when the list no longer refers to the index, which the sweep then frees.
  void mark_obsolete() { is_obsolete_ = true; }
  bool is_obsolete() const { return is_obsolete_; }
  // Compacts the index, or frees its blocks, from `position`. Returns true when that is complete.
  bool sweep_index(ListPosition& position, WorkBudget& budget);

 private:
  struct RemovedKey {
    std::int64_t time;
    std::uint32_t id_hash;
    std::uint32_t neighbor_hash;
  };

  const RowLayout& get_row_layout() const;
  std::size_t get_max_removal_count() const;
  bool is_foreign(const EdgeKey& key) const;
  void start_neighbor_index(const AdjacencyList& list);
  void queue_purge();
  void start_window_index(const AdjacencyList& list);
  void remove_id_entry(const EdgeKey& key);
  void add_key(const EdgeKey& key);
  void replace_time(const EdgeKey& key, const Cell& old_time, const Cell& time);
  // Adds `difference` rows like `key` of the editor's block to the counts of a NeighborState.
  void count_row(EdgeTreeEditor& editor, const EdgeKey& key, int difference);
  enum class RowChange : std::uint8_t { kInsert, kOverwrite, kRemoval };
  void update_repeats(EdgeTree tree, const EdgeKey& key, RowChange change, UndoPosition death);

  Store* store_;
  // A row whose key has a time is in one of these two. The second also has a hash of the neighbor,
  // and takes the rows that would make the search for one id in the first long.
  HashedPairSet by_id_;
  PairSet by_shared_id_;
  HashedPairSet by_neighbor_;  // Of all rows, if there is a NeighborState.
  std::unique_ptr<NeighborState> neighbor_state_;
  std::unique_ptr<WindowIndex> by_time_;
  RemovalLog<RemovedKey> removals_;  // Of `by_id_` and `by_neighbor_`.
  std::uint64_t row_count_ = 0;      // After the last insert.
  std::uint64_t timed_row_count_ = 0;
  bool has_untimed_rows_ = true;  // False only if the key of every row with a wide id has a time.
  bool is_obsolete_ = false;
  const NodeKey node_;
  const AdjacencyKey list_key_;
};

// The indexes of one partition.
struct ListIndexSet {
  std::list<ListIndex> indexes;
  // Those with a neighbor index, by increasing NeighborState::purged_end.
  std::deque<ListIndex*> purge_queue;
};

}  // namespace epochgraph::graph_internal
