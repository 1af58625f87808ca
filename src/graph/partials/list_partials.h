// The stored aggregates of one list, and the log of changes that keeps them and its sliding windows
// current. Threads: a reader holds `mutex`. The writer needs only the partition's latch.
#pragma once

#include <atomic>
#include <mutex>

#include "graph/partials/cache_limit.h"
#include "graph/partials/dead_row_finder.h"
#include "graph/partials/tile_versions.h"
#include "graph/partials/warming_schedule.h"

namespace epochgraph::graph_internal {

// The tiles of the scans that have the same folder key and, apart from time windows, filters.
struct TileSet {
  // True if a read of the epoch that ends at `end` needs no logged change.
  bool is_at_position(UndoPosition end) const {
    return !is_updating && epoch_end == end && next_change == ChangeId{end};
  }

  std::string key;
  TileTree tree;
  TileVersions versions;
  // The tiles include the changes before this one.
  ChangeId next_change;
  // The newest epoch that was read. Reads wait until `next_change` has reached its end.
  Epoch epoch;
  UndoPosition epoch_end = kBeforeAll;
  std::set<std::uint16_t> dependencies;  // See EdgeFolder::exchange_dependencies.
  WarmingSchedule warming_schedule;
  CacheClaim claim;
  bool is_updating = false;  // Stays set if an exception has left the tiles inconsistent.
};

struct CacheBytes {
  std::int64_t total = 0;
  std::int64_t unclaimed = 0;  // The part that no query set needs.
};

class ListPartials {
 public:
  // Null if there is none.
  TileSet* find_tile_set(std::string_view key);
  // These two are for the recent long scans without a TileSet.
  void record_scan(std::string_view key);
  bool has_recorded_scan(std::string_view key) const;
  // It may replace the least recently used unclaimed one.
  TileSet& add_tile_set(const Store& store, std::string key);
  void discard_tiles(TileSet& tile_set);
  // Discards the least recently used unclaimed TileSet, unless a recent read has used it.
  void discard_idle_tile_set(const Store& store);
  // Also ends the effect of retain_log.
  void discard_tile_sets();
  void discard_unclaimed_tile_sets();

  // Called by every read that uses the log.
  void record_read(const Store& store, const AdjacencyList& list);
  // Starts the log, and keeps all that fits in it until the horizon passes the applied epoch.
  void retain_log(const Store& store);
  // True if only its size can prevent a log from having the changes from `position` on.
  static bool is_loggable_position(const Store& store, EdgeTypeId edge_type, UndoPosition position);
  // True if the log has all changes of the list's rows from `position` on, once `dead_row_finder`
  // has completed it.
  bool has_changes_from(const Store& store, EdgeTypeId edge_type, UndoPosition position) const;

  // These require log.is_recording(). `death` is that of the removed row, or kNever.
  void record_insert(Store& store, const RowLayout& layout, RowSpan row, bool is_new_key);
  void record_removal(Store& store, const RowLayout& layout, RowSpan row, UndoPosition death);

  // Frees the tiles and the changes that no read can use. Returns false if some are left.
  bool free_unused_memory(const Store& store, WorkBudget& budget);
  bool is_empty() const { return !log.is_recording() && garbage_.empty() && log.is_empty(); }
  // The change of the memory use since the last call.
  CacheBytes take_byte_difference();
  const CacheBytes& get_reported_bytes() const { return reported_bytes_; }

  // As lock_or_end_step for `mutex`. A BackgroundBuild lets the waiting readers go first.
  [[nodiscard]] std::unique_lock<std::mutex> lock_for_step(WorkBudget& budget);

  std::mutex mutex;
  std::atomic<bool> is_building = false;  // The last step has left tiles to build.
  RowChangeLog log;
  DeadRowFinder dead_row_finder;
  CacheClaim claim;                         // Of `log` and `dead_row_finder`.
  Epoch applied_epoch;                      // As of the last read.
  std::size_t unreported_change_count = 0;  // See PartialCache::take_changed_incarnations.

 private:
  void append_write(Store& store, const RowLayout& layout, RowSpan row, bool is_removal);
  // The end of `tile_sets_` if all are claimed.
  std::vector<std::unique_ptr<TileSet>>::iterator find_oldest_unclaimed_tile_set();

  std::atomic<int> waiting_reader_count_ = 0;
  std::atomic<bool> has_blocked_reader_ = false;     // Since a BackgroundBuild last paused.
  std::vector<std::unique_ptr<TileSet>> tile_sets_;  // The most recently used one is first.
  std::vector<std::uint32_t> scan_hashes_;           // A ring buffer.
  std::size_t scan_count_ = 0;
  std::size_t max_log_bytes_ = 0;
  std::optional<Epoch> retained_epoch_;  // The applied one at the last call of retain_log.
  std::vector<TileTree> garbage_;
  std::size_t trimmed_byte_count_ = 0;  // Of `log`, after it was last trimmed.
  CacheBytes reported_bytes_;
};

}  // namespace epochgraph::graph_internal
