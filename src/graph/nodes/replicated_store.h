// One copy of all replicated properties, for the epochs from its horizon to its applied epoch. The
// contents are a function of the log alone, so the partitions of a server share one copy, and
// whichever reaches an epoch first applies it. See journal/design/replicated-indexes.md.
// The deadlines of suppressed nodes are the values of kSuppressionProperty, by their own keys.
// Threads: any. No other lock is acquired under `latch_`, so callers may hold partition latches.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <limits>
#include <memory>
#include <mutex>
#include <vector>

#include "base/shared_latch.h"
#include "graph/nodes/replicated_column.h"
#include "model/property_merger.h"
#include "model/suppression.h"

namespace epochgraph::graph_internal {

// One partition's progress through the records of an epoch. The records of different partitions
// may differ, but not in those for which changes_replicated_values is true.
struct ReplicatedEpoch {
  Epoch epoch;
  CatalogPtr catalog;
  ByteReader records{{}};
  TimestampMs timestamp = 0;
  std::uint64_t change_count = 0;  // Of the records that have been read.
};

class ReplicatedStore {
 public:
  // Has no values at `epoch`, unless load_value adds them.
  ReplicatedStore(CatalogPtr catalog, Epoch epoch);

  // A pin keeps the horizon at or below `epoch`. Returns false, and adds none, unless the store has
  // all epochs from `epoch` to `last_epoch`.
  bool add_pin(Epoch epoch, Epoch last_epoch);
  void remove_pin(Epoch epoch);

  // The reads require a pin at or below `epoch`, which also keeps the returned strings valid.
  Scalar get_value(const NodeKey& key, PropertyId property, Epoch epoch) const;
  // See Snapshot::read_replicated_property.
  void read_values(std::span<const NodeKey> keys, PropertyId property, Epoch epoch,
                   absl::FunctionRef<void(std::size_t, const Scalar&)> visitor) const;
  // See ReplicatedColumn::prefetch_values.
  void prefetch_values(const ReplicatedProperty& property, std::span<const std::uint64_t> key_lows,
                       Epoch epoch) const;
  // See ReplicatedColumn::read_shard.
  void read_shard(const ReplicatedProperty& property, std::size_t shard_index, Epoch epoch,
                  bool verifies_lookups, std::vector<ReplicatedColumn::Entry>& entries) const;
  // True if the suppression key `key` has a deadline after `time` at `epoch`.
  bool is_suppressed(const NodeKey& key, Epoch epoch, const SuppressionTime& time) const {
    const Scalar deadline = get_value(key, kSuppressionProperty, epoch);
    return !deadline.is_null() && time.precedes_deadline(deadline.bits);
  }
  // Those that have had a suppressed node, at any epoch.
  std::vector<LabelId> list_suppressed_labels() const;

  // Only before the store is shared and before it applies an epoch. Returns false if the property
  // is not copied, or has another type.
  bool load_value(const NodeKey& key, const PropertyUpdate& update);
  // Applies the changes of `next` that no other partition has applied, and frees expired versions.
  // The store has the predecessor of the epoch. Returns true once it has the epoch.
  bool apply_step(ReplicatedEpoch& next, WorkBudget& budget);

  Epoch get_applied_epoch() const;
  std::uint64_t get_memory_bytes() const;
  // Removes those of `properties`, which are copied at `epoch`, that have never had a value.
  void erase_unused_properties(std::vector<ReplicatedProperty>& properties, Epoch epoch) const;
  std::uint64_t estimate_checkpoint_bytes() const;

 private:
  static constexpr Epoch kNoEnd{std::numeric_limits<std::uint64_t>::max()};

  // A property is copied at the epochs below `end_epoch` since its previous period.
  struct Period {
    ReplicatedProperty property;
    Epoch end_epoch = kNoEnd;
    std::unique_ptr<ReplicatedColumn> column;
  };

  ReplicatedColumn* find_column(const ReplicatedProperty& property, Epoch epoch) const;
  ReplicatedColumn& ensure_column(const ReplicatedProperty& property);
  // apply_step for the duration of one hold of `mutex_`.
  bool apply_slice(ReplicatedEpoch& next, WorkBudget& budget);
  // Prefetches the slots of the next few records of `next`.
  void prefetch_upserts(const ReplicatedEpoch& next) const;
  void update_periods();
  void apply_change(const Record& record, TimestampMs timestamp, WorkBudget& budget);
  void apply_upsert(const Record& record, TimestampMs timestamp, WorkBudget& budget);
  // Of two deadlines, the later one holds.
  void add_suppression(const Record& record, const SuppressionTime& time, WorkBudget& budget);
  void store_deadline(const NodeKey& key, std::int64_t stored_deadline, WorkBudget& budget);
  std::optional<Suppression> find_ended_suppression(const SuppressionTime& time) const;
  void remove_suppression(const Suppression& suppression, WorkBudget& budget);
  bool has_garbage() const;
  void free_garbage(WorkBudget& budget);

  mutable SharedLatch latch_;    // Changes of `periods_` hold it and `mutex_`; see also the column.
  std::vector<Period> periods_;  // Sorted by property and end_epoch.

  alignas(kCacheLineAlignment) mutable std::mutex mutex_;  // Guards the fields below.
  CatalogPtr catalog_;                                     // Of `open_epoch_`.
  Epoch horizon_;
  Epoch applied_epoch_;
  Epoch open_epoch_;                // The epoch that is being applied, or `applied_epoch_`.
  std::uint64_t change_count_ = 0;  // The applied changes of `open_epoch_`.
  std::uint64_t freed_count_ = 0;   // The versions that `open_epoch_` has freed.
  absl::btree_map<Epoch, std::size_t> pin_counts_;
  absl::btree_set<Suppression> suppressions_;    // The stored finite deadlines of `open_epoch_`.
  std::uint64_t removed_suppression_count_ = 0;  // By `open_epoch_`.
  bool is_gap_confirmed_ = false;                // By `open_epoch_`.
  PropertyMerger merger_;
};

}  // namespace epochgraph::graph_internal
