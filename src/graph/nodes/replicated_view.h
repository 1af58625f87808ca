// A partition's access to the replicated properties, which are in a ReplicatedStore that other
// partitions may share.
// Threads: as for the partition. apply_step changes nothing that its readers use.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "graph/nodes/replicated_store.h"
#include "graph/nodes/replicated_store_pool.h"

namespace epochgraph::graph_internal {

// Keeps a store alive, and its epochs from get_epoch() on readable.
class ReplicatedPin {
 public:
  // `store` has `epoch`.
  ReplicatedPin(std::shared_ptr<ReplicatedStore> store, Epoch epoch);
  ~ReplicatedPin() { store_->remove_pin(epoch_); }
  ReplicatedPin(const ReplicatedPin&) = delete;
  ReplicatedPin& operator=(const ReplicatedPin&) = delete;

  const std::shared_ptr<ReplicatedStore>& get_store() const { return store_; }
  Epoch get_epoch() const { return epoch_; }
  // Returns false, and changes nothing, unless `store` has the epochs from `epoch` to `last_epoch`.
  bool move_to(const std::shared_ptr<ReplicatedStore>& store, Epoch epoch, Epoch last_epoch);

 private:
  std::shared_ptr<ReplicatedStore> store_;
  Epoch epoch_;
};

class ReplicatedView {
 public:
  // Starts with an empty store of its own at `epoch`.
  ReplicatedView(CatalogPtr catalog, Epoch epoch)
      : pin_(std::make_shared<ReplicatedStore>(std::move(catalog), epoch), epoch) {}

  // Equals a new construction. Only before join_pool.
  void reset_store(CatalogPtr catalog, Epoch epoch);
  // The partition retains the epochs from `horizon` to `applied_epoch`.
  void join_pool(std::shared_ptr<ReplicatedStorePool> pool, Epoch horizon, Epoch applied_epoch);
  // Changes to the store of `other`, which retains `epoch`, and optionally to its pool.
  void share_store(const ReplicatedView& other, Epoch epoch, bool shares_pool);
  const std::shared_ptr<ReplicatedStore>& get_store() const { return pin_.get_store(); }

  // The partition retains the epochs from `horizon` to `applied_epoch`, which `next` follows.
  void begin_epoch(Epoch horizon, Epoch applied_epoch, ReplicatedEpoch next);
  bool has_work() const { return next_ && get_store()->get_applied_epoch() < next_->epoch; }
  // Returns true once the store has the epoch of begin_epoch.
  bool apply_step(WorkBudget& budget);

 private:
  void select_store(Epoch horizon, Epoch applied_epoch);

  ReplicatedPin pin_;
  std::shared_ptr<ReplicatedStorePool> pool_;
  std::optional<ReplicatedEpoch> next_;
};

// Enumerates the replicated values and deadlines of one retained epoch across updates.
// Ownership: the strings stay valid as long as the cursor.
class ReplicatedCursor {
 public:
  struct Item {
    NodeKey key;
    PropertyUpdate update;
  };

  // `catalog` is that of `epoch`. See ReplicatedColumn::read_shard for `verifies_lookups`.
  ReplicatedCursor(const ReplicatedView& view, const Catalog& catalog, Epoch epoch,
                   bool verifies_lookups = false);

  // Restarts with the part of the nodes that an inclusive range of hashes selects on every server.
  void select_hashes(std::uint64_t first_hash, std::uint64_t last_hash);
  // Null at the end, or if `budget` runs out among empty shards.
  std::optional<Item> read_item(WorkBudget& budget);
  bool is_at_end() const { return entries_.empty() && position_ == end_position_; }

 private:
  ReplicatedPin pin_;
  bool verifies_lookups_;
  std::vector<ReplicatedProperty> properties_;
  // The next shard is position_ / properties_.size(), and the remainder indexes its property.
  std::size_t position_ = 0;
  std::size_t end_position_ = ReplicatedColumn::kShardCount * properties_.size();
  PropertyId property_;  // Of `entries_`.
  std::vector<ReplicatedColumn::Entry> entries_;
};

}  // namespace epochgraph::graph_internal
