// An ordered index of one property of the owned nodes of one label. It has an entry for every
// value that a retained epoch can see, so a reader checks each entry against the node.
#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "graph/memory/undo_log.h"
#include "graph/nodes/text_directory.h"
#include "graph/scan.h"
#include "model/index_statistics.h"

namespace epochgraph::graph_internal {

struct IndexKey {
  std::int64_t order = 0;  // A number's cell, or a string's first 8 bytes.
  std::uint32_t text_hash = 0;
  std::uint32_t node_high = 0;
  std::uint64_t node_low = 0;

  // `value` is not null.
  static IndexKey make_key(const Scalar& value, const NodeKey& node);
  // The first and the last key that a value in `range` can have.
  static std::pair<IndexKey, IndexKey> make_bounds(const ValueRange& range);
  auto operator<=>(const IndexKey&) const = default;
};

// The keys that a value in a range can have.
struct IndexSelection {
  struct Bucket {
    std::int64_t order = 0;
    std::vector<std::uint32_t> hashes;  // Sorted. The keys with other hashes are not selected.
  };

  IndexKey lowest;
  IndexKey highest;
  std::vector<Bucket> narrowed_buckets;
};

class PropertyIndex {
 public:
  explicit PropertyIndex(ScalarType id_type) : id_type_(id_type) {}

  // `position` is that of the update, or kBeforeAll for a value that the node already had.
  void add_value(const Scalar& value, const NodeKey& node, UndoPosition position = kBeforeAll);
  // Together these equal add_value for the values of new nodes. Sorting them first avoids the cache
  // misses of random inserts. The second calls `may_extend`, unless it is empty, with the size of
  // the next entries, and returns false as soon as that does; the index must then be discarded.
  void stage_value(const Scalar& value, const NodeKey& node);
  bool add_staged_values(const std::function<bool(std::uint64_t)>& may_extend = nullptr);
  // Erases the entry at once if it was added after `applied_end`, the end of the applied epoch.
  void retire_value(const Scalar& value, const NodeKey& node, UndoPosition position,
                    UndoPosition applied_end);

  // The result is valid until the next update.
  IndexSelection select_keys(const ValueRange& range, WorkBudget& budget) const;
  // Fills `keys` with the next keys after `last_key`, omitting none of `selection`. Returns their
  // number, which is less than keys.size() only at the end.
  std::size_t read_keys(const IndexSelection& selection, const std::optional<IndexKey>& last_key,
                        bool is_descending, std::span<IndexKey> keys) const;
  // True if there are at least `count` keys that a value in `range` can have.
  bool has_entries(const ValueRange& range, std::size_t count) const;
  // True if `value` of `node` has an entry that is not retired, and in order with its neighbors.
  bool has_current_entry(const Scalar& value, const NodeKey& node) const;
  std::size_t estimate_bytes() const;

  // Any thread may call it. See IndexStatistics::read_count.
  void count_reads(std::uint64_t count) const {
    read_count_.fetch_add(count, std::memory_order_relaxed);
  }
  IndexStatistics take_statistics(PartitionId partition, const ReplicatedProperty& property) {
    return {partition, property, value_bytes_, std::exchange(update_count_, 0),
            read_count_.exchange(0)};
  }

  bool has_expired_entries(UndoPosition horizon) const {
    return !retired_.empty() && retired_.front().second < horizon;
  }
  void erase_expired_entries(UndoPosition horizon, WorkBudget& budget);
  // Empties a dropped index in steps. Returns true once that is complete.
  bool erase_entries(WorkBudget& budget);

  // Of the oldest retired entry, or kNever.
  UndoPosition get_first_retired_position() const {
    return retired_.empty() ? kNever : retired_.front().second;
  }

  // Frees all entries, and ignores values until resume_updates. Requires that no read uses it.
  void discard_entries();
  void resume_updates() { is_suspended_ = false; }
  bool is_suspended() const { return is_suspended_; }
  // The greatest size at which the index was discarded.
  std::uint64_t get_discarded_bytes() const { return discarded_bytes_; }

  // The index is complete for the epochs that end after this position.
  UndoPosition ready_position = kNever;
  // The epochs that end after this position do not declare it. It is maintained until it is freed.
  UndoPosition drop_position = kNever;

 private:
  struct Lifetime {
    // If `is_retired`, where the value was replaced. Otherwise no earlier position has the value.
    UndoPosition position : 63 = kBeforeAll;
    std::uint64_t is_retired : 1 = 0;
  };
  using Entries = absl::btree_map<IndexKey, Lifetime>;

  void count_current_entry(Entries::const_iterator entry, const Scalar& value);

  Entries entries_;
  std::unique_ptr<TextDirectory> texts_;  // Null until two strings share their first 8 bytes.
  // Frees its memory as the entries grow. An empty one would allocate.
  std::unique_ptr<std::deque<IndexKey>> staged_keys_;
  std::deque<std::pair<IndexKey, UndoPosition>> retired_;
  const ScalarType id_type_;
  std::uint64_t value_bytes_ = 0;  // Of the entries that are not retired.
  std::uint64_t update_count_ = 0;
  std::uint64_t discarded_bytes_ = 0;
  bool is_suspended_ = false;
  mutable std::atomic<std::uint64_t> read_count_ = 0;
};

}  // namespace epochgraph::graph_internal
