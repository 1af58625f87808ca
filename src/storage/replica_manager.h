// Keeps the ReplicaSet equal to the server's placement once the disk has been recovered: creates
// replicas, has them copied from a peer when the log cannot bring them up to date, and removes
// them. A replica that the catalog of epoch C removes stays until the horizon reaches C, because
// reads of earlier epochs are still routed to it. Threads: the event loop's.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "storage/load/load_service.h"
#include "storage/log/log_follower.h"
#include "storage/recovery/copy_source_file.h"
#include "storage/recovery/replica_copier.h"

namespace epochgraph::storage {

class ReplicaManager {
 public:
  // Starts following the log with the replicas in `dependencies.replica_set`.
  ReplicaManager(const SubscriptionDependencies& dependencies, LoadService& loads);

  // Called after a topology change, and periodically. Not from a StorageEvents handler.
  void reconcile_replicas();
  // Replaces the empty `replica` by the graph that `loads_` builds, or else by a peer's copy. Not
  // from a StorageEvents handler.
  void install_load(Replica& replica, const LoadCommitEpoch& commit);
  LogFollower& get_follower() { return follower_; }
  // See ProgressReporter::SubscriptionSource.
  void append_progress(ProgressReport& report, ReportReceivers& receivers) const;
  void handle_batch(const TransferBatch& batch);
  void handle_pending(const TransferPending& pending);
  void handle_refusal(const TransferRefusal& refusal);

 private:
  bool is_being_replaced(PartitionId partition) const;
  void request_copy(PartitionId partition, Epoch min_epoch);
  // Each copy has its own replicated indexes until it has caught up, so the memory limits their
  // number.
  bool has_memory_for_copy() const;
  void start_queued_copies();
  void start_copy(PartitionId partition, Epoch min_epoch);
  // Copies that finish within a few seconds share one subscription.
  void follow_finished_copies();
  void finish_copy(PartitionId partition, std::unique_ptr<Partition> copy, EpochPosition position);
  // `graph` has a durable checkpoint at `position`.
  ReplicaPtr insert_partition(std::unique_ptr<Partition> graph, EpochPosition position);
  void remove_replica(PartitionId partition);
  void store_copy_sources();

  SubscriptionDependencies dependencies_;
  LoadService& loads_;
  LogFollower follower_;
  CopySourceFile copy_sources_{dependencies_.context};
  std::map<PartitionId, std::unique_ptr<ReplicaCopier>> copiers_;
  std::map<PartitionId, Epoch> queued_copies_;  // With their TransferRequest::min_epoch.
  std::vector<ReplicaPtr> finished_copies_;     // In no subscription yet.
  MonotonicTime first_finish_time_;
  // Of one copy of the replicated indexes; absent until a copy has finished.
  std::optional<std::uint64_t> replicated_bytes_;
  std::set<PartitionId> loading_partitions_;  // Those that install_load is replacing.
  // Partitions in no subscription, after a failed copy. reconcile_replicas starts them over.
  std::set<PartitionId> stalled_partitions_;
  // The number of finished copies of each partition that has not caught up since.
  std::map<PartitionId, std::uint32_t> copy_counts_;
  std::map<PartitionId, Epoch> removal_epochs_;
};

}  // namespace epochgraph::storage
