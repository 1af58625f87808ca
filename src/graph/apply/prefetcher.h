// Overlaps the cache misses of several lookups. Each lookup is a chain of dependent loads (hash
// directory, slot, node, branches, block), so a caller advances all of its lookups by one link in
// turn.
#pragma once

#include <optional>
#include <span>

#include "graph/memory/prefetch_queue.h"
#include "graph/snapshot.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

// The way from the root of an EdgeTree to the block of one key.
struct TreeDescent {
  enum class Access : std::uint8_t { kRead, kWrite };

  void start_descent(EdgeTree tree, Access access, PrefetchBatch& batch);
  // Adds the next link to `batch`. Requires `branch`.
  void advance_descent(const EdgeKey& key, Access access, PrefetchBatch& batch);

  EdgeBranch* branch = nullptr;  // Null at the end.
  bool has_children = false;     // The children of `branch` have been prefetched.
  MemoryRange block;             // The result, of which only the ends have been prefetched.
};

// The node, and the edge in it, that a record will change. Any update invalidates it, except for
// the ranges of its blocks, which are only hints.
class PrefetchTarget {
 public:
  // Starts with the record of `node`, and no list.
  void start_lookup(const NodeTable& table, const NodeKey& node, PrefetchBatch& batch) {
    table_ = &table;
    node_ = node;
    has_list_ = false;
    stage_ = Stage::kSlot;
    list_descent_.block.size = neighbor_descent_.block.size = 0;
    batch.add_range(table.get_directory_range(node));
  }
  // Called after start_lookup. The list's index may supply the time of `edge`.
  void select_edge(const AdjacencyKey& list, const EdgeKey& edge, bool is_removal) {
    has_list_ = true;
    list_ = list;
    edge_ = edge;
    is_removal_ = is_removal;
  }
  // Reads what the previous call added to `batch`, and adds the next link. Returns false if that
  // is the last one.
  bool advance_lookup(PrefetchBatch& batch);
  // Called after the last link.
  void queue_blocks(PrefetchQueue& queue) const {
    queue.push_range(list_descent_.block);
    queue.push_range(neighbor_descent_.block);
  }

 private:
  // What the next advance_lookup adds.
  enum class Stage : std::uint8_t {
    kSlot,
    kRecord,
    kRoot,
    kListIndex,
    kIndexDirectories,
    kIndexSlots,
    kEdgeTimes,
    kTree
  };

  // A removal leaves the ranges of branches unchanged, and rarely moves its block.
  TreeDescent::Access get_access() const {
    return is_removal_ ? TreeDescent::Access::kRead : TreeDescent::Access::kWrite;
  }
  // Calls `visitor(set, code)` for each hash index that a write of the edge may use.
  template <typename Visitor>
  void visit_indexes(Visitor visitor) const;
  bool uses_neighbor_index() const;
  // Called once the slots of the indexes are in the cache.
  void find_edge_times();

  const NodeTable* table_ = nullptr;
  NodeKey node_;
  AdjacencyKey list_;
  EdgeKey edge_;
  bool has_list_ = false;
  bool is_removal_ = false;
  Stage stage_ = Stage::kSlot;
  const ListIndex* index_ = nullptr;
  TreeDescent list_descent_;
  // To the newest other row of the edge's neighbor; see ListIndex::find_newest_time.
  TreeDescent neighbor_descent_;
  std::int64_t neighbor_time_ = kNoTime;
};

struct ScanTarget {
  const NodeTable* table;
  const PrefetchKey* key;
};
// Prefetches all links of all targets.
void prefetch_scans(std::span<const ScanTarget> targets);

}  // namespace epochgraph::graph_internal
