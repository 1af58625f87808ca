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
  // than that of `read`, and `partials` has the changes between the two. `excluded_rows` are
  // removals of rows that match the scan.
  TileReader(const FoldedScan& read, TileSet& tile_set, TileUpdater& updater,
             const ListPartials& partials, std::span<const RowChange> excluded_rows,
             WorkBudget& budget)
      : read_(read),
        tile_set_(tile_set),
        updater_(updater),
        partials_(partials),
        excluded_rows_(excluded_rows),
        folder_(*read.scan.folder),
        budget_(budget) {}

  // Step::scan_end is above `begin_key`, unless the call has only moved a version toward the epoch.
  // `is_resumed` is true if the scan of the list has been suspended before.
  Step read_tiles(const EdgeKey& begin_key, bool has_spare_memory, bool is_resumed);
  // As read_tiles, but the aggregate is that of TileSet::epoch, with the excluded rows.
  Step build_tiles(const EdgeKey& begin_key, bool has_spare_memory);

 private:
  // Consecutive tiles up to step_.end_key. All are inside of the windows, or all outside.
  struct UniformRange {
    EdgeKey begin_key;
    WindowRanges ranges;
  };
  struct Correction {
    bool is_subtracted;
    const RowChange* change;
    const EdgeKey& get_key() const { return change->id.key; }
  };

  enum class Overlap : std::uint8_t { kOutside, kInside, kPartial };

  // How the edges that `ranges` covers relate to the scan's windows.
  Overlap find_overlap(const WindowRanges& ranges) const;
  // These two set `step_`. The first starts from the nearest of TileSet::versions, and may fail.
  bool try_read_version(const EdgeKey& begin_key, bool has_spare_memory, bool is_resumed);
  void read_corrected_tiles(const EdgeKey& begin_key, bool may_build_tiles);
  // Replaces the merged tiles by a version that is nearer to the scan's epoch, if there is one.
  // Returns the position of the result.
  UndoPosition load_nearest_version();
  // True if a scan costs less than the corrections from `source` to the scan's epoch.
  bool is_scan_cheaper(UndoPosition source) const;
  // Collects the corrections from `source` toward the scan's epoch, as far as one step may go.
  // Returns the position that they lead to, and the number of changes up to it.
  std::pair<UndoPosition, std::size_t> collect_nearest_changes(UndoPosition source);
  // Includes `ranges` in `uniform_range_`, unless that would then overlap the windows partially.
  bool try_extend_range(WindowRanges ranges);
  std::unique_ptr<EdgeAggregate> copy_aggregate(const EdgeAggregate* aggregate);

  // Advances step_.end_key, and sets step_.scan_end.
  void merge_tiles(bool may_build_tiles);
  // `node` contains step_.end_key. Returns true if that advances to `end_key`, the node's end.
  bool merge_subtree(TileNode& node, const EdgeKey& end_key);
  bool try_merge_node(const TileNode& node);
  // Adds the corrections from `begin_key` to step_.end_key that lead from the log position `source`
  // to `target`. Returns the number of changes between the two, or stops at `max_change_count`.
  std::size_t collect_changes(const EdgeKey& begin_key, UndoPosition source, UndoPosition target,
                              std::size_t max_change_count = SIZE_MAX);
  void collect_exclusions(const EdgeKey& begin_key);
  // Applies those below step_.end_key. Returns the key of one that failed.
  std::optional<EdgeKey> apply_corrections();
  // Lowers `limit_` so that at most `count` corrections are below it, and drops the others.
  void limit_corrections(std::size_t count);

  const FoldedScan& read_;
  TileSet& tile_set_;
  TileUpdater& updater_;
  const ListPartials& partials_;
  const std::span<const RowChange> excluded_rows_;
  EdgeFolder& folder_;
  WorkBudget& budget_;
  // Is added to `budget_` after the last attempt, so that each attempt can advance.
  WorkBudget correction_budget_ = 0;
  Step step_;
  EdgeKey limit_ = kMaxEdgeKey;  // Bounds step_.end_key.
  std::vector<Correction> corrections_;
  std::optional<UniformRange> uniform_range_;  // Set during try_read_version.
};

}  // namespace epochgraph::graph_internal
