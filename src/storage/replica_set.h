// The replicas of one server, the cluster's values that bound their retention, and their
// background maintenance.
// Threads: the event loop's.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "storage/log/bulk_load_detector.h"
#include "storage/replica.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

class ReplicaSet {
 public:
  explicit ReplicaSet(StorageContext& context) : context_(context) {}

  const std::map<PartitionId, ReplicaPtr>& get_replicas() const { return replicas_; }
  // Returns nullptr if the partition has no state here.
  Replica* find_replica(PartitionId partition) const;
  // Drops the partition's previous replica, if any.
  void insert_replica(const ReplicaPtr& replica);
  // Does not insert it.
  ReplicaPtr create_empty_replica(PartitionId partition, WalPosition wal_position) const;
  ReplicaPtr insert_empty_replica(PartitionId partition, WalPosition wal_position);
  void drop_replica(PartitionId partition);
  // Frees the dropped replicas that nothing refers to, on a worker.
  void destroy_dropped_replicas();

  // The newest values that any sequencer has sent.
  Epoch get_closed_epoch() const { return closed_epoch_; }
  Epoch get_horizon() const { return horizon_; }
  void record_cluster_epochs(Epoch closed_epoch, Epoch horizon);

  // During a bulk load, lets this server use more CPUs than pin_threads gives it.
  void record_applied_epoch(const AppliedEpochSample& sample);
  // Advances the replica's horizon, starts maintenance if it has work, and supplies its memory.
  void maintain_replica(Replica& replica);
  void record_wal_sync(WalPosition synced_position);

  // The size of the largest checkpoint that a replica would write now.
  std::uint64_t estimate_checkpoint_bytes() const;
  void append_samples(MetricSamples& samples) const;

 private:
  void supply_region(PartitionId partition);
  void post_maintenance_step();
  void run_maintenance_step();

  StorageContext& context_;
  std::map<PartitionId, ReplicaPtr> replicas_;
  std::vector<ReplicaPtr> dropped_replicas_;
  std::set<PartitionId> partitions_awaiting_region_;
  BulkLoadDetector bulk_load_;
  Epoch closed_epoch_;
  Epoch horizon_;
  bool is_maintenance_posted_ = false;
  PartitionId last_maintained_partition_;
};

}  // namespace epochgraph::storage
