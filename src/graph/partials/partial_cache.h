// The stored aggregates of one partition. Reads build and update them; the writer only logs the
// changed rows of the lists that have some. None is checkpointed and no cursor depends on one, so
// replicas differ in them.
// Threads: the const functions are for readers, which share the partition's latch. The others need
// it exclusively.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <set>

#include "graph/nodes/tombstone_set.h"
#include "graph/partials/cache_limit.h"

namespace epochgraph::graph_internal {

struct CacheBytes;
class ListPartials;
struct Store;

class PartialCache {
 public:
  PartialCache();
  ~PartialCache();

  // The results are valid while the caller holds the latch.
  ListPartials* find_list(const ListId& list_id) const;
  ListPartials& find_or_add_list(const ListId& list_id) const;
  // Called after `partials` has changed.
  void update_byte_count(ListPartials& partials) const;
  std::size_t get_byte_count() const { return byte_count_.load(std::memory_order_relaxed); }
  // The part that no query set needs.
  std::size_t get_unclaimed_byte_count() const {
    return unclaimed_byte_count_.load(std::memory_order_relaxed);
  }
  // The first position from which a log that starts now is complete.
  UndoPosition get_log_start(const UndoLog& log) const {
    return std::max(log.get_end(), last_write_position_ + 1);
  }
  // Any thread may call these four.
  void limit_growth(std::uint64_t byte_count, std::uint64_t claimed_byte_count) {
    limit_.limit_growth(get_byte_count(), byte_count, claimed_byte_count);
  }
  // See Partition::pin_cache_epoch.
  void pin_epoch(Epoch epoch) { pinned_epoch_.store(epoch, std::memory_order_relaxed); }
  std::uint64_t allocate_id() const { return ++last_id_; }
  // See Partition::take_changed_incarnations.
  std::set<UndoPosition> take_changed_incarnations();
  // False if reads must build no further tile for an entry in `state`.
  bool has_spare_memory(const Store& store, CacheClaim::State state) const;
  // The end of the first retained epoch from the pinned one on, or kNever.
  UndoPosition find_pinned_position(const Store& store) const;

  // Called before `row` replaces `old_row`, which is empty for an insert. `death` is the position
  // of the tombstone that has deleted `old_row`, or kNever.
  void record_write(Store& store, const UndoLog& log, const ListId& list_id, RowSpan old_row,
                    UndoPosition death, RowSpan row) {
    last_write_position_ = log.get_end();
    if (!lists_.empty()) log_write(store, list_id, old_row, death, row);
  }
  // Called before the rows `indexes` of `block` are erased, and before their text cells are freed.
  void record_removals(Store& store, const ListId& list_id, const EdgeBlock& block,
                       std::span<const std::uint8_t> indexes) {
    if (!lists_.empty()) log_removals(store, list_id, block, indexes);
  }
  // Performs a short step for the next few lists. Called after the horizon has advanced.
  void free_unused_memory(const Store& store);
  // Frees everything, or all that no query set needs, as far as the budget allows.
  void discard_lists(const Store& store, bool keeps_claimed, WorkBudget& budget);

 private:
  enum class Discard : std::uint8_t { kNothing, kUnclaimed, kAll };
  struct ListIdHash {
    std::size_t operator()(const ListId& list_id) const { return mix_bits(list_id.incarnation); }
  };

  void add_bytes(const CacheBytes& difference) const;
  // Performs a step for the first list of `queue_`. Returns false if it needs another one.
  bool trim_next_list(const Store& store, Discard discard, WorkBudget& budget);
  // Null unless the list's log is recording.
  ListPartials* find_logged_list(const ListId& list_id);
  void count_changes(const ListId& list_id, ListPartials& partials, std::size_t change_count);
  void log_write(Store& store, const ListId& list_id, RowSpan old_row, UndoPosition death,
                 RowSpan row);
  void log_removals(Store& store, const ListId& list_id, const EdgeBlock& block,
                    std::span<const std::uint8_t> indexes);

  UndoPosition last_write_position_ = kBeforeAll;  // An insert may not advance the clock.
  mutable std::mutex mutex_;                       // Guards `lists_` and `queue_` among readers.
  mutable absl::flat_hash_map<ListId, std::unique_ptr<ListPartials>, ListIdHash> lists_;
  mutable std::deque<ListId> queue_;  // The keys of `lists_`, in the order of their next step.
  mutable std::atomic<std::int64_t> byte_count_ = 0;
  mutable std::atomic<std::int64_t> unclaimed_byte_count_ = 0;
  CacheLimit limit_;
  std::atomic<Epoch> pinned_epoch_ = Epoch(UINT64_MAX);
  mutable std::atomic<std::uint64_t> last_id_ = 0;
  std::mutex changed_mutex_;  // Guards `changed_incarnations_`.
  std::set<UndoPosition> changed_incarnations_;
};

}  // namespace epochgraph::graph_internal
