// Merges the consecutive tiles that lie inside or outside of a scan's time windows, and corrects
// the result for an older epoch and for excluded edges. It builds the tiles that are missing.
#pragma once

#include "graph/partials/tile_updater.h"

namespace epochgraph::graph_internal {

class TileReader {
 public:
  struct Step {
    std::unique_ptr<EdgeAggregate> aggregate;  // Of the matches below `end_key`; null for none.
    EdgeKey end_key;
    EdgeKey scan_end;  // The caller must scan the keys from `end_key` to this one.
  };

  // The arguments outlive this object. The tiles are those of TileSet::epoch, which is not older
  // than that of `read`, and `log` has the changes between the two. `excluded_rows` are removals of
  // rows that match the scan.
  TileReader(const FoldedScan& read, TileSet& tile_set, TileUpdater& updater,
             const RowChangeLog& log, std::span<const RowChange> excluded_rows, WorkBudget& budget)
      : read_(read),
        tile_set_(tile_set),
        updater_(updater),
        log_(log),
        excluded_rows_(excluded_rows),
        folder_(*read.scan.folder),
        budget_(budget) {}

  // Step::scan_end is above `begin_key`.
  Step read_tiles(const EdgeKey& begin_key, bool may_build_tiles);

 private:
  struct Correction {
    bool is_subtracted;
    const RowChange* change;
    const EdgeKey& get_key() const { return change->id.key; }
  };

  // Advances step_.end_key, and sets step_.scan_end.
  void merge_tiles(bool may_build_tiles);
  // `node` contains step_.end_key. Returns true if that advances to `end_key`, the node's end.
  bool merge_subtree(TileNode& node, const EdgeKey& end_key);
  bool try_merge_node(const TileNode& node);
  // Collects the corrections from `begin_key`. If there are too many, it lowers `limit_`.
  void collect_corrections(const EdgeKey& begin_key);
  // Applies those below step_.end_key. Returns the key of one that failed.
  std::optional<EdgeKey> apply_corrections();
  // Lowers `limit_` so that at most `count` corrections are below it, and drops the others.
  void limit_corrections(std::size_t count);

  const FoldedScan& read_;
  TileSet& tile_set_;
  TileUpdater& updater_;
  const RowChangeLog& log_;
  const std::span<const RowChange> excluded_rows_;
  EdgeFolder& folder_;
  WorkBudget& budget_;
  // Is added to `budget_` after the last attempt, so that each attempt can advance.
  WorkBudget correction_budget_ = 0;
  Step step_;
  EdgeKey limit_ = kMaxEdgeKey;  // Bounds step_.end_key.
  std::vector<Correction> corrections_;
};

}  // namespace epochgraph::graph_internal
