// The schema changes that have deleted edges which the sweep has not purged yet: all edges of a
// dropped type, and those that had expired when their TTL was lengthened or replaced.
// A row is dead if a range tombstone covers it and follows its last write. Rows carry no position:
// those that are written into a covered range are listed here.
#pragma once

#include <absl/container/btree_map.h>

#include <tuple>
#include <vector>

#include "graph/adjacency/edge_block.h"

namespace epochgraph::graph_internal {

struct ListId;

class RangeTombstoneSet {
 public:
  // Deletes the rows of `edge_type` that `live_filter` rejects. `position` follows all so far.
  void add_tombstone(EdgeTypeId edge_type, const CellFilter& live_filter, UndoPosition position) {
    tombstones_.push_back({edge_type, live_filter, position});
  }
  // Called for every write of a row, unless the set is empty.
  void record_write(const ListId& list, const EdgeKey& key, RowSpan row, UndoPosition position);
  // A sweep purges the rows of the tombstones before `horizon_end`, then drops those. It leaves the
  // others' rows, each of which would need an undo record.
  void begin_sweep(UndoPosition horizon_end) { swept_end_ = horizon_end; }
  void finish_sweep();

  bool is_empty() const { return tombstones_.empty(); }
  // kNever if the set is empty.
  UndoPosition get_first_position() const { return is_empty() ? kNever : tombstones_[0].position; }
  // True if `edge_type` has a tombstone at or after `begin`.
  bool has_tombstone(EdgeTypeId edge_type, UndoPosition begin) const;
  // False only if no row of `edge_type` that passes `filters` is dead.
  bool may_cover_rows(EdgeTypeId edge_type, std::span<const CellFilter> filters) const;
  // The position of the tombstone that deleted row `index`, or kNever.
  UndoPosition find_death(const ListId& list, const EdgeBlock& block, std::size_t index) const;

 private:
  struct RangeTombstone {
    bool applies_to(const ListId& list) const;

    EdgeTypeId edge_type;
    CellFilter live_filter;
    UndoPosition position;
  };
  // The fields of a ListId, and a key in that list.
  using RowId = std::tuple<UndoPosition, AdjacencyKey, EdgeKey>;

  std::vector<RangeTombstone> tombstones_;  // By position.
  absl::btree_map<RowId, UndoPosition> writes_;
  UndoPosition swept_end_ = kBeforeAll;
};

}  // namespace epochgraph::graph_internal
