// Builds the tiles of a TileSet, and applies the list's logged changes to them.
#pragma once

#include "graph/adjacency/edge_scanner.h"
#include "graph/partials/list_partials.h"

namespace epochgraph::graph_internal {

// One call of Snapshot::scan_edges with a folder. The references are valid during that call.
struct FoldedScan {
  const RowLayout& get_layout() const { return store.layouts[scan.list.edge_type.value]; }

  const Store& store;
  const EpochState& state;
  const NodeRecord& record;
  const AdjacencyList& list;
  const EdgeScan& scan;
  // The scan's filters of timestamps, expiry included: one per column, by increasing column.
  absl::InlinedVector<CellFilter, kMaxWindowCount> windows;
};

class TileUpdater {
 public:
  // The arguments outlive this object.
  TileUpdater(const FoldedScan& read, TileSet& tile_set);

  // Returns true once the tiles are those of TileSet::epoch.
  bool apply_changes(const RowChangeLog& log, WorkBudget& budget);
  // Builds a tile from `begin_key`, in a gap that ends at `gap_end`. Requires that apply_changes
  // has returned true.
  void build_tile(const EdgeKey& begin_key, const EdgeKey& gap_end, WorkBudget& budget);
  bool has_built_tiles() const { return has_built_tiles_; }
  // Passes `row` to EdgeFolder::evaluate_edge, if it passes the scan's filters, windows aside.
  EdgeFolder::Verdict evaluate_row(RowSpan row, WorkBudget& budget);

 private:
  // A scanner at TileSet::epoch, whose windows reject only null.
  EdgeScanner create_scanner();
  void apply_change(const RowChange& change, WorkBudget& budget);
  // Returns false if the tile must be rebuilt.
  bool update_aggregates(const TileTree::Path& path, const RowChange& change, WorkBudget& budget);
  void include_row(const EdgeRowView& row, TileNode& node) const;

  const FoldedScan& read_;
  TileSet& tile_set_;
  EdgeFolder& folder_;
  // These three are created on demand, as most reads need none.
  std::optional<EpochState> state_;
  std::optional<EdgeScan> scan_;
  std::optional<EdgeScanner> row_filter_;
  EdgeRow row_;
  bool has_built_tiles_ = false;
};

}  // namespace epochgraph::graph_internal
