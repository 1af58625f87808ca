// The replicas of one server, the cluster's values that bound their retention, and their
// background maintenance.
// Threads: the event loop's, unless a function says otherwise.
#pragma once

#include <map>
#include <vector>

#include "storage/maintenance_scheduler.h"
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

  // Releases the replica's epochs below the cluster's horizon that nothing pins.
  void release_epochs(Replica& replica) const;
  // Frees their versions. For the replica's writer on any thread, under the write latch.
  void free_released_epochs(const Replica& replica) const;
  // Any thread.
  MaintenanceLimits get_maintenance_limits() const {
    return context_.memory_guard.get_maintenance_limits(replica_count_);
  }
  // See MaintenanceScheduler::start_maintenance.
  void start_maintenance(const ReplicaPtr& replica) { maintenance_.start_maintenance(replica); }
  void record_apply_thread_count(std::size_t count) { maintenance_.set_thread_limit(count); }
  // Locks the partition to determine its needs, and starts its maintenance.
  void maintain_replica(const ReplicaPtr& replica);
  // Called periodically. Records the maintenance that waits for memory. If an epoch waits, advances
  // the horizon and sweeps the tombstones.
  void handle_memory_shortage();
  void record_wal_sync(WalPosition synced_position);

  // The disk space that a round of checkpoints needs before it releases any of the WAL: the growth
  // of all files, and a second copy of the largest.
  std::uint64_t estimate_checkpoint_bytes() const;
  ReplicatedStorePool::Statistics get_replicated_statistics() const {
    return replicated_stores_->get_statistics();
  }
  void append_samples(MetricSamples& samples) const;

 private:
  StorageContext& context_;
  std::map<PartitionId, ReplicaPtr> replicas_;
  std::vector<ReplicaPtr> dropped_replicas_;
  std::atomic<std::size_t> replica_count_ = 0;  // The size of `replicas_`, for other threads.
  MaintenanceScheduler maintenance_{context_, replica_count_};
  std::shared_ptr<ReplicatedStorePool> replicated_stores_ = std::make_shared<ReplicatedStorePool>();
  WideningPolicy widening_;
  SharedReplicas shared_;
};

}  // namespace epochgraph::storage
