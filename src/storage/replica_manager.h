// Keeps the ReplicaSet equal to the server's placement once the disk has been recovered: creates
// replicas, has them copied from a peer when the log cannot bring them up to date, and removes
// them. A replica that the catalog of epoch C removes stays until the horizon reaches C, because
// reads of earlier epochs are still routed to it. Threads: the event loop's.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "storage/log/log_follower.h"
#include "storage/recovery/replica_copier.h"

namespace epochgraph::storage {

class ReplicaManager {
 public:
  // Starts following the log with the replicas in `dependencies.replica_set`.
  explicit ReplicaManager(const SubscriptionDependencies& dependencies);

  // Called after a topology change, and periodically. Not from a StorageEvents handler.
  void reconcile_replicas();
  LogFollower& get_follower() { return follower_; }
  // See ProgressReporter::SubscriptionSource.
  void append_progress(ProgressReport& report, std::vector<ServerId>& members) const;
  void handle_batch(const TransferBatch& batch);
  void handle_pending(const TransferPending& pending);
  void handle_refusal(const TransferRefusal& refusal);

 private:
  void start_copy(PartitionId partition, Epoch min_epoch);
  void finish_copy(PartitionId partition, std::unique_ptr<Partition> copy, EpochPosition position);
  void remove_replica(PartitionId partition);

  SubscriptionDependencies dependencies_;
  LogFollower follower_;
  std::map<PartitionId, std::unique_ptr<ReplicaCopier>> copiers_;
  // Partitions in no subscription, after a failed copy. reconcile_replicas starts them over.
  std::set<PartitionId> stalled_partitions_;
  // Partitions that were copied and have not caught up since.
  std::set<PartitionId> copied_partitions_;
  std::map<PartitionId, Epoch> removal_epochs_;
};

}  // namespace epochgraph::storage
