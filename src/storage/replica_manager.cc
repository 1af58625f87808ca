#include "storage/replica_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace epochgraph::storage {
namespace {

// Well below the sequencers' lease on their log.
constexpr Duration kMaxFollowDelay = 3s;
// The default of max_replicated_index_bytes, with room for old versions.
constexpr std::uint64_t kAssumedReplicatedBytes = std::uint64_t{256} << 20;
constexpr std::uint64_t kCopyBufferBytes = std::uint64_t{8} << 20;

}  // namespace

ReplicaManager::ReplicaManager(const SubscriptionDependencies& dependencies, LoadService& loads)
    : dependencies_(dependencies),
      loads_(loads),
      follower_(dependencies, [this](const ReplicaPtr& replica, Epoch oldest_epoch) {
        request_copy(replica->get_id(), oldest_epoch);
      }) {
  std::vector<ReplicaPtr> replicas;
  for (const auto& [partition, replica] : dependencies.replica_set.get_replicas()) {
    replicas.push_back(replica);
    const CopySources& sources = copy_sources_.get_sources();
    if (const auto source = sources.find(partition); source != sources.end())
      replica->set_copy_source(source->second);
  }
  follower_.follow_replicas(replicas);
}

void ReplicaManager::reconcile_replicas() {
  ReplicaSet& replica_set = dependencies_.replica_set;
  std::vector<PartitionId> removed;
  for (const auto& [partition, replica] : replica_set.get_replicas()) {
    if (replica->is_serving()) copy_counts_.erase(partition);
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
    if (is_obsolete && !is_being_replaced(partition)) removed.push_back(partition);
  }
  // A failed copy has dropped the replica from memory, but has kept its checkpoint.
  for (const PartitionId partition : stalled_partitions_) {
    if (replica_set.find_replica(partition) == nullptr &&
        !dependencies_.hosting.is_hosted(partition)) {
      removed.push_back(partition);
    }
  }
  for (const PartitionId partition : removed) remove_replica(partition);

  std::vector<ReplicaPtr> unfollowed;
  for (const PartitionId partition : dependencies_.hosting.get_hosted_partitions()) {
    if (is_being_replaced(partition)) continue;
    if (replica_set.find_replica(partition) == nullptr) {
      unfollowed.push_back(
          replica_set.insert_empty_replica(partition, dependencies_.wal.get_end_position()));
    } else if (stalled_partitions_.contains(partition)) {
      unfollowed.push_back(replica_set.get_replicas().at(partition));
    }
  }
  stalled_partitions_.clear();
  follower_.follow_replicas(unfollowed);
  start_queued_copies();
  follow_finished_copies();
  follower_.regroup_subscriptions();
  store_copy_sources();
}

bool ReplicaManager::is_being_replaced(PartitionId partition) const {
  return copiers_.contains(partition) || queued_copies_.contains(partition) ||
         loading_partitions_.contains(partition);
}

void ReplicaManager::store_copy_sources() {
  CopySources sources;
  for (const auto& [partition, replica] : dependencies_.replica_set.get_replicas()) {
    if (const auto source = replica->get_copy_source()) sources[partition] = *source;
  }
  for (const auto& [partition, copier] : copiers_) {
    const std::optional<ServerId> peer = copier->get_source();
    if (peer && copier->get_epoch() != Epoch()) sources[partition] = *peer;
  }
  copy_sources_.store_sources(std::move(sources));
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

void ReplicaManager::request_copy(PartitionId partition, Epoch min_epoch) {
  queued_copies_[partition] = min_epoch;
  start_queued_copies();
}

bool ReplicaManager::has_memory_for_copy() const {
  const ReplicaSet& replica_set = dependencies_.replica_set;
  const bool is_any_catching_up = std::ranges::any_of(copy_counts_, [&](const auto& entry) {
    const PartitionId id = entry.first;
    const Replica* replica = replica_set.find_replica(id);
    return replica != nullptr && !replica->is_serving() && !queued_copies_.contains(id) &&
           !stalled_partitions_.contains(id);
  });
  // A single copy waits for memory batch by batch.
  if (copiers_.empty() && !is_any_catching_up) return true;
  const std::uint64_t copy_bytes =
      2 * replicated_bytes_.value_or(kAssumedReplicatedBytes) + kCopyBufferBytes;
  return dependencies_.context.memory_guard.get_spare_bytes() / (copiers_.size() + 1) > copy_bytes;
}

void ReplicaManager::start_queued_copies() {
  while (!queued_copies_.empty() && has_memory_for_copy()) {
    const auto queued = queued_copies_.extract(queued_copies_.begin());
    start_copy(queued.key(), queued.mapped());
  }
}

void ReplicaManager::follow_finished_copies() {
  if (copiers_.empty() ||
      dependencies_.context.loop.get_time() - first_finish_time_ >= kMaxFollowDelay) {
    follower_.follow_replicas_together(std::exchange(finished_copies_, {}));
  }
}

void ReplicaManager::start_copy(PartitionId partition, Epoch min_epoch) {
  if (!dependencies_.hosting.is_hosted(partition)) return remove_replica(partition);
  // If the log was trimmed past the previous copy, the next one needs a longer lead, and its own
  // buffer of the log. If that did not suffice either, only a shorter copy can finish.
  const auto copy_count = copy_counts_.find(partition);
  const bool is_repeated = copy_count != copy_counts_.end();
  TransferRequest request{.partition = partition, .min_epoch = min_epoch};
  if (is_repeated) {
    const bool is_unpaced = copy_count->second > 1 &&
                            dependencies_.hosting.get_cluster_version() >= kFifthClusterVersion;
    request.kind = is_unpaced ? TransferKind::kUnpacedCheckpointAtClosedEpoch
                              : TransferKind::kCheckpointAtClosedEpoch;
  }
  copiers_[partition] = std::make_unique<ReplicaCopier>(
      dependencies_.context, request, dependencies_.hosting.get_peers(partition),
      dependencies_.hosting.get_cluster_version(),
      ReplicaCopier::Handlers{
          [this, partition, is_repeated](EpochPosition position) {
            dependencies_.replica_set.drop_replica(partition);
            store_copy_sources();
            if (is_repeated) follower_.start_buffering(partition, position);
          },
          [this, partition](std::unique_ptr<Partition> copy, EpochPosition position) {
            finish_copy(partition, std::move(copy), position);
          }});
}

void ReplicaManager::finish_copy(PartitionId partition, std::unique_ptr<Partition> copy,
                                 EpochPosition position) {
  const std::optional<ServerId> source = copiers_.at(partition)->get_source();
  copiers_.erase(partition);
  if (!copy) {
    spdlog::warn("the log cannot update partition {}, and no peer can send it; retrying",
                 partition);
    stalled_partitions_.insert(partition);
    follower_.stop_buffering(partition);
    return;
  }
  const ReplicaPtr replica = insert_partition(std::move(copy), position);
  replica->set_copy_source(source);
  ++copy_counts_[partition];
  replicated_bytes_ = dependencies_.replica_set.get_replicated_statistics().max_copy_bytes;
  StorageContext& context = dependencies_.context;
  if (finished_copies_.empty()) first_finish_time_ = context.loop.get_time();
  if (!follower_.try_attach_replica(replica)) finished_copies_.push_back(replica);
  if (!queued_copies_.empty()) context.memory.measure_usage();
  start_queued_copies();
  follow_finished_copies();
}

void ReplicaManager::install_load(Replica& replica, const LoadCommitEpoch& commit) {
  const PartitionId partition = replica.get_id();
  if (replica.is_dropped() || is_being_replaced(partition)) return;
  // It stays in the set, which keeps its WAL: after a restart, it must reach the commit epoch
  // again.
  replica.mark_dropped();
  loading_partitions_.insert(partition);
  loads_.install_partition(
      partition, commit,
      [this, partition, position = commit.position](std::unique_ptr<Partition> graph) {
        loading_partitions_.erase(partition);
        dependencies_.replica_set.drop_replica(partition);
        if (graph == nullptr) return request_copy(partition, position.epoch);
        follower_.follow_replicas({insert_partition(std::move(graph), position)});
      });
  dependencies_.events.handle_progress();
}

ReplicaPtr ReplicaManager::insert_partition(std::unique_ptr<Partition> graph,
                                            EpochPosition position) {
  dependencies_.events.handle_catalog(graph->get_latest_snapshot().get_catalog());
  auto replica = std::make_shared<Replica>(
      std::move(graph), RetainedEpoch{position, dependencies_.wal.get_end_position()});
  replica->set_checkpoint_file_bytes(read_checkpoint_size(
      dependencies_.context.file_system, dependencies_.context.get_checkpoint_directory(),
      {replica->get_id(), position}));
  dependencies_.replica_set.insert_replica(replica);
  return replica;
}

void ReplicaManager::append_progress(ProgressReport& report, ReportReceivers& receivers) const {
  follower_.append_progress(report, receivers);
  for (ReplicaProgress& replica : report.replicas) {
    if (std::ranges::count(finished_copies_, replica.partition, &Replica::get_id) > 0 ||
        (loading_partitions_.contains(replica.partition) && !loads_.is_waiting()))
      replica.is_progressing = true;
    const auto copier = copiers_.find(replica.partition);
    if (copier == copiers_.end()) continue;
    // The copier abandons a peer that is silent.
    replica.is_progressing = !copier->second->is_blocked();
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
  for (auto entry = copiers_.begin(); entry != copiers_.end();) {
    (entry++)->second->handle_pending(pending);
  }
}

void ReplicaManager::handle_refusal(const TransferRefusal& refusal) {
  for (auto entry = copiers_.begin(); entry != copiers_.end();) {
    (entry++)->second->handle_refusal(refusal);
  }
}

}  // namespace epochgraph::storage
