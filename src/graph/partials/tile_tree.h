// The aggregates of one list for one folder key. A tile is a range of edge keys, initially that of
// a few blocks. Tiles and the gaps between them are the leaves of a tree whose inner nodes hold the
// merged aggregates of their children. It is independent of the list's own tree.
// Tiles that change, and that every read takes whole, are joined, so that a change and a read touch
// few aggregates. See journal/design/joined-tiles.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <memory>
#include <vector>

#include "base/work_budget.h"
#include "graph/adjacency/edge_row.h"
#include "graph/partials/edge_folder.h"

namespace epochgraph::graph_internal {

// The filters of this many timestamp columns may differ between the scans of one tree.
inline constexpr std::size_t kMaxWindowCount = 3;
using WindowRanges = std::array<CellRange, kMaxWindowCount>;

// Invariant: an inner node has an aggregate only if all of its children have one.
struct TileNode {
  bool is_gap() const { return children.empty() && !aggregate && !is_unsupported; }
  std::size_t find_child(const EdgeKey& key) const;

  EdgeKey begin_key = kMinEdgeKey;
  std::vector<TileNode> children;
  std::unique_ptr<EdgeAggregate> aggregate;
  WindowRanges ranges;           // Cover the non-null window cells of the edges of `aggregate`.
  std::uint32_t byte_count = 0;  // Of `aggregate`, when it was computed.
  std::int32_t row_count = 0;    // Of a tile, when it was built.
  // The rows that a tile has gained since. With `is_unsupported`, its changes and scans.
  std::int32_t drift = 0;
  // The node has an unsupported edge, or its aggregate would be too large.
  bool is_unsupported = false;
  bool is_joined = false;  // The tile consists of several, so a read splits it and never scans it.
  bool is_pinned = false;  // The tile is never joined: a read has scanned it, or it is the last.
  std::uint8_t change_count = 0;  // Of a tile since it was built or joined; it saturates.
};

class TileTree {
 public:
  // From the root to a leaf. Valid until the next non-const call.
  struct Path {
    TileNode& get_leaf() const { return *nodes.back(); }

    absl::InlinedVector<TileNode*, 8> nodes;
    EdgeKey end_key = kMaxEdgeKey;  // Of the leaf.
  };

  TileNode& get_root() { return root_; }
  Path find_path(const EdgeKey& key);
  std::size_t get_byte_count() const { return byte_count_; }

  // Requires that the keys from tile.begin_key to `end_key` are within one gap.
  void insert_tile(TileNode tile, const EdgeKey& end_key);
  // Turns the leaf of `path` into a gap; with `includes_predecessor`, also a sibling before it.
  void erase_tile(const Path& path, bool includes_predecessor = false);
  // Called after each change of the tile of `path`. It may join the tile and its next sibling, if
  // they have at most `max_row_count` rows.
  void join_tiles(const Path& path, int max_row_count, WorkBudget& budget);
  // Gives the inner node `node` an aggregate, if all of its children have one.
  void merge_children(TileNode& node, EdgeFolder& folder, WorkBudget& budget);
  // Frees tiles from the last to the first. Returns true once none is left.
  bool free_tiles(WorkBudget& budget);

 private:
  void clear_aggregate(TileNode& node);
  void erase_child(TileNode& parent, std::size_t index);
  // Makes the root the only child of a new one.
  void add_level();

  TileNode root_;
  std::size_t byte_count_ = 0;
  // The rows of erased joined tiles that later changes have not yet amortized. Joins wait for that.
  std::int64_t rebuilt_row_count_ = 0;
};

}  // namespace epochgraph::graph_internal
