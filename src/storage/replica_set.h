// The replicas of one server, the cluster's values that bound their retention, and their
// background maintenance.
// Threads: the event loop's.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "storage/replica.h"
#include "storage/shared_replicas.h"
#include "storage/storage_context.h"
#include "storage/widening_policy.h"

namespace epochgraph::storage {

class ReplicaSet {
 public:
  explicit ReplicaSet(StorageContext& context, SharedReplicas::LaggingHandler on_lagging = {})
      : context_(context), shared_(context.loop, std::move(on_lagging)) {}

  SharedReplicas& get_shared() { return shared_; }

  const std::map<PartitionId, ReplicaPtr>& get_replicas() const { return replicas_; }
  // Returns nullptr if the partition has no state here.
  Replica* find_replica(PartitionId partition) const;
  // Drops the partition's previous replica, if any.
  void insert_replica(const ReplicaPtr& replica);
  // See Partition::join_pool and set_widening_allowance. For a replica that is not inserted yet.
  void attach_shared_state(Replica& replica) const;
  // Does not insert it.
  ReplicaPtr create_empty_replica(PartitionId partition, WalPosition wal_position) const;
  ReplicaPtr insert_empty_replica(PartitionId partition, WalPosition wal_position);
  void drop_replica(PartitionId partition);
  // Frees the dropped replicas that nothing refers to, on a worker.
  void destroy_dropped_replicas();

  // The newest values that any sequencer has sent.
  Epoch get_closed_epoch() const { return shared_.get_closed_epoch(); }
  Epoch get_horizon() const { return shared_.get_horizon(); }
  void record_cluster_epochs(Epoch closed_epoch, Epoch horizon) {
    shared_.record_cluster_epochs(closed_epoch, horizon);
  }

  void record_committed_epoch(Epoch epoch) { widening_.record_committed_epoch(epoch); }
  // See WideningPolicy::divide_headroom.
  ResourceHeadroom divide_headroom(ResourceHeadroom headroom);

  // Releases the replica's epochs below the cluster's horizon that no reader pins. Any thread that
  // holds the replica's write latch may call it.
  void advance_horizon(Replica& replica) const;
  // Starts the replica's maintenance if it has work, and supplies its memory.
  void maintain_replica(const ReplicaPtr& replica);
  // Called periodically. Records the maintenance that waits for memory. If an epoch waits, advances
  // the horizon and sweeps the tombstones.
  void handle_memory_shortage();
  // If maintenance is behind, lets its next round use as many threads and as much work as apply.
  void request_maintenance_helpers(std::size_t helper_count, WorkBudget budget) {
    if (maintenance_queue_.empty()) return;
    maintenance_helper_count_ = std::max(maintenance_helper_count_, helper_count);
    maintenance_budget_ = budget;
  }
  void record_wal_sync(WalPosition synced_position);

  // The disk space that a round of checkpoints needs before it releases any of the WAL: the growth
  // of all files, and a second copy of the largest.
  std::uint64_t estimate_checkpoint_bytes() const;
  ReplicatedStorePool::Statistics get_replicated_statistics() const {
    return replicated_stores_->get_statistics();
  }
  void append_samples(MetricSamples& samples) const;

 private:
  void supply_region(PartitionId partition);
  void post_maintenance_round();
  void run_maintenance_round();

  StorageContext& context_;
  std::map<PartitionId, ReplicaPtr> replicas_;
  std::vector<ReplicaPtr> dropped_replicas_;
  std::set<PartitionId> partitions_awaiting_region_;
  std::vector<ReplicaPtr> maintenance_queue_;  // Each takes its turn at the front.
  std::size_t maintenance_helper_count_ = 0;
  WorkBudget maintenance_budget_ = 0;  // Of a round with helpers.
  bool is_maintenance_posted_ = false;
  std::shared_ptr<ReplicatedStorePool> replicated_stores_ = std::make_shared<ReplicatedStorePool>();
  WideningPolicy widening_;
  SharedReplicas shared_;
};

}  // namespace epochgraph::storage
