#include "storage/replica_manager.h"

#include <spdlog/spdlog.h>

namespace epochgraph::storage {

ReplicaManager::ReplicaManager(const SubscriptionDependencies& dependencies)
    : dependencies_(dependencies),
      follower_(dependencies, [this](const ReplicaPtr& replica, Epoch oldest_epoch) {
        start_copy(replica->get_id(), oldest_epoch);
      }) {
  std::vector<ReplicaPtr> replicas;
  for (const auto& [partition, replica] : dependencies.replica_set.get_replicas()) {
    replicas.push_back(replica);
  }
  follower_.follow_replicas(replicas);
}

void ReplicaManager::reconcile_replicas() {
  ReplicaSet& replica_set = dependencies_.replica_set;
  std::vector<PartitionId> removed;
  for (const auto& [partition, replica] : replica_set.get_replicas()) {
    if (replica->is_serving()) copied_partitions_.erase(partition);
    if (dependencies_.hosting.is_hosted(partition)) {
      removal_epochs_.erase(partition);
      continue;
    }
    const Epoch removal_epoch =
        removal_epochs_.try_emplace(partition, dependencies_.hosting.get_version()).first->second;
    // Until the replica has caught up, the log may still hold a catalog that assigns it here.
    const bool is_obsolete =
        (replica->is_serving() && replica_set.get_horizon() >= removal_epoch) ||
        stalled_partitions_.contains(partition);
    if (is_obsolete && !copiers_.contains(partition)) removed.push_back(partition);
  }
  for (const PartitionId partition : removed) remove_replica(partition);

  std::vector<ReplicaPtr> unfollowed;
  for (const PartitionId partition : dependencies_.hosting.get_hosted_partitions()) {
    if (copiers_.contains(partition)) continue;
    if (replica_set.find_replica(partition) == nullptr) {
      unfollowed.push_back(
          replica_set.insert_empty_replica(partition, dependencies_.wal.get_end_position()));
    } else if (stalled_partitions_.contains(partition)) {
      unfollowed.push_back(replica_set.get_replicas().at(partition));
    }
  }
  stalled_partitions_.clear();
  follower_.follow_replicas(unfollowed);
  follower_.regroup_subscriptions();
}

void ReplicaManager::remove_replica(PartitionId partition) {
  spdlog::info("removing the replica of partition {}", partition);
  dependencies_.replica_set.drop_replica(partition);
  removal_epochs_.erase(partition);
  StorageContext& context = dependencies_.context;
  // If this fails, the next start loads the replica and removes it again.
  context.loop.run_on_worker(
      WorkerQueue::kBulk,
      [&file_system = context.file_system, directory = context.get_checkpoint_directory(),
       partition] { (void)remove_checkpoints(file_system, directory, partition); },
      [] {});
}

void ReplicaManager::start_copy(PartitionId partition, Epoch min_epoch) {
  if (!dependencies_.hosting.is_hosted(partition)) return remove_replica(partition);
  // If the log was trimmed past the previous copy, the next one needs a longer lead.
  const TransferRequest request{.partition = partition,
                                .kind = copied_partitions_.contains(partition)
                                            ? TransferKind::kCheckpointAtClosedEpoch
                                            : TransferKind::kCheckpointAtHorizon,
                                .min_epoch = min_epoch};
  copiers_[partition] = std::make_unique<ReplicaCopier>(
      dependencies_.context, request, dependencies_.hosting.get_peers(partition),
      ReplicaCopier::Handlers{
          [this, partition] { dependencies_.replica_set.drop_replica(partition); },
          [this, partition](std::unique_ptr<Partition> copy, EpochPosition position) {
            finish_copy(partition, std::move(copy), position);
          }});
}

void ReplicaManager::finish_copy(PartitionId partition, std::unique_ptr<Partition> copy,
                                 EpochPosition position) {
  copiers_.erase(partition);
  if (!copy) {
    spdlog::warn("partition {} is behind the start of the log, and no peer can send it; retrying",
                 partition);
    stalled_partitions_.insert(partition);
    return;
  }
  dependencies_.events.handle_catalog(copy->get_latest_snapshot().get_catalog());
  const auto replica = std::make_shared<Replica>(
      std::move(copy), RetainedEpoch{position, dependencies_.wal.get_end_position()});
  replica->set_checkpoint_file_bytes(read_checkpoint_size(
      dependencies_.context.file_system, dependencies_.context.get_checkpoint_directory(),
      {partition, position}));
  dependencies_.replica_set.insert_replica(replica);
  copied_partitions_.insert(partition);
  follower_.follow_replicas({replica});
}

void ReplicaManager::append_progress(ProgressReport& report, std::vector<ServerId>& members) const {
  follower_.append_progress(report, members);
  for (ReplicaProgress& replica : report.replicas) {
    const auto copier = copiers_.find(replica.partition);
    if (copier == copiers_.end()) continue;
    // The copier abandons a peer that is silent.
    replica.is_progressing = true;
    replica.copied_epoch = copier->second->get_epoch();
  }
}

void ReplicaManager::handle_batch(const TransferBatch& batch) {
  // A copier may remove itself.
  for (auto entry = copiers_.begin(); entry != copiers_.end();) {
    (entry++)->second->handle_batch(batch);
  }
}

void ReplicaManager::handle_pending(const TransferPending& pending) {
  for (const auto& [partition, copier] : copiers_) copier->handle_pending(pending);
}

void ReplicaManager::handle_refusal(const TransferRefusal& refusal) {
  for (auto entry = copiers_.begin(); entry != copiers_.end();) {
    (entry++)->second->handle_refusal(refusal);
  }
}

}  // namespace epochgraph::storage
