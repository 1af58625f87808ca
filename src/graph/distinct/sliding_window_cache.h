// The sliding windows of one partition. Reads add them, and one that has had no read since the
// horizon is freed. None is checkpointed and no cursor depends on one, so replicas differ in them.
// Threads: the const functions are for readers, which share the partition's latch. The others need
// it exclusively.
#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/time.h"
#include "graph/nodes/tombstone_set.h"
#include "graph/partials/cache_limit.h"

namespace epochgraph::graph_internal {

struct DistinctRead;
class SlidingWindow;
struct Store;

class SlidingWindowCache {
 public:
  struct Match {
    std::shared_ptr<SlidingWindow> window;  // Null if there is none.
    std::size_t max_byte_count = 0;         // What the other windows leave for it.
  };

  // Finds a window with the shape of `read`, and with nearly its bounds.
  Match find_window(const DistinctRead& read) const;
  // Adds one unless there is one, or the list has too many unclaimed ones. That only starts to
  // record changes.
  void add_window(const DistinctRead& read) const;
  std::size_t count_bytes() const;
  // Any thread may call these four.
  std::size_t get_byte_count() const { return byte_count_; }  // As of the reads of each window.
  bool has_windows() const { return byte_count_ > 0; }
  bool has_unclaimed_windows() const { return unclaimed_byte_count_ > 0; }
  void limit_growth(std::uint64_t byte_count, std::uint64_t claimed_byte_count) {
    limit_.limit_growth(byte_count_, byte_count, claimed_byte_count);
  }

  // Frees the windows whose rows store.catalog may show differently than `previous`.
  void adopt_catalog(const Store& store, const Catalog& previous);
  // Called after the horizon has advanced.
  void free_unused_windows(const Store& store);
  // Frees those that no query set needs.
  void discard_unclaimed_windows();
  void clear();

 private:
  struct Entry {
    std::shared_ptr<SlidingWindow> window;
    std::size_t byte_count = 0;  // The share of `byte_count_`.
    CacheClaim claim;
    // Of the last read:
    CellRange bounds;
    TimestampMs timestamp = 0;
    Epoch applied_epoch;
  };

  std::size_t get_max_byte_count(const DistinctRead& read, CacheClaim::State state) const;
  Entry* find_entry(const DistinctRead& read) const;
  // Null if the list has no room. The result may have a window without a multiset.
  Entry* allocate_entry(std::vector<Entry>& entries) const;
  void update_entry(Entry& entry, const DistinctRead& read) const;
  void update_byte_count(Entry& entry) const;
  template <typename Predicate>
  void erase_entries(Predicate is_erased);

  mutable std::mutex mutex_;  // Guards the mutable members among readers.
  mutable absl::btree_map<ListId, std::vector<Entry>> lists_;
  mutable std::atomic<std::size_t> byte_count_ = 0;
  mutable std::atomic<std::size_t> unclaimed_byte_count_ = 0;  // A part of it.
  CacheLimit limit_;
  mutable std::uint64_t replacement_count_ = 0;
  Epoch last_catalog_epoch_;
  TimestampMs last_scan_time_ = 0;  // The horizon's, when all entries were last checked.
};

}  // namespace epochgraph::graph_internal
