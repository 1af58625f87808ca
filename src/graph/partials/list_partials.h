// The stored aggregates of one list, and the log of changes that keeps them current.
// Threads: a reader holds `mutex`. The writer needs only the partition's latch.
#pragma once

#include <atomic>
#include <mutex>

#include "graph/partials/dead_row_finder.h"
#include "graph/partials/tile_tree.h"

namespace epochgraph::graph_internal {

// The tiles of the scans that have the same folder key and, apart from time windows, filters.
struct TileSet {
  std::string key;
  TileTree tree;
  // The tiles include the changes before this one.
  ChangeId next_change;
  // The newest epoch that was read. Reads wait until `next_change` has reached its end.
  Epoch epoch;
  UndoPosition epoch_end = kBeforeAll;
  std::set<std::uint16_t> dependencies;  // See EdgeFolder::exchange_dependencies.
  bool is_updating = false;  // Stays set if an exception has left the tiles inconsistent.
};

class ListPartials {
 public:
  // Null if there is none.
  TileSet* find_tile_set(std::string_view key);
  // These two are for the recent long scans without a TileSet.
  void record_scan(std::string_view key);
  bool has_recorded_scan(std::string_view key) const;
  // It may replace the least recently used one.
  TileSet& add_tile_set(const Store& store, std::string key);
  void discard_tiles(TileSet& tile_set);
  // Discards the least recently used TileSet, unless a recent read has used it.
  void discard_idle_tile_set(const Store& store);
  void discard_tile_sets();

  // These require log.is_recording(). `death` is that of the removed row, or kNever.
  void record_insert(Store& store, const RowLayout& layout, RowSpan row, bool is_new_key);
  void record_removal(Store& store, const RowLayout& layout, RowSpan row, UndoPosition death);

  // Frees the tiles and the changes that no read can use. Returns false if some are left.
  bool free_unused_memory(const Store& store, WorkBudget& budget);
  bool is_empty() const { return tile_sets_.empty() && garbage_.empty() && log.is_empty(); }
  // The change of the memory use since the last call.
  std::int64_t take_byte_difference();
  std::int64_t get_reported_bytes() const { return reported_byte_count_; }

  std::mutex mutex;
  std::atomic<bool> is_building = false;  // The last step has left tiles to build.
  RowChangeLog log;
  DeadRowFinder dead_row_finder;
  // As of the last read:
  std::uint64_t row_count = 0;
  Epoch applied_epoch;

 private:
  void append_write(Store& store, const RowLayout& layout, RowSpan row, bool is_removal);

  std::vector<std::unique_ptr<TileSet>> tile_sets_;  // The most recently used one is first.
  std::vector<std::uint32_t> scan_hashes_;           // A ring buffer.
  std::size_t scan_count_ = 0;
  std::vector<TileTree> garbage_;
  std::size_t trimmed_byte_count_ = 0;  // Of `log`, after it was last trimmed.
  std::int64_t reported_byte_count_ = 0;
};

}  // namespace epochgraph::graph_internal
