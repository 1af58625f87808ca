#include "storage/replica_set.h"

#include <algorithm>

namespace epochgraph::storage {

Replica* ReplicaSet::find_replica(PartitionId partition) const {
  const auto entry = replicas_.find(partition);
  return entry == replicas_.end() ? nullptr : entry->second.get();
}

void ReplicaSet::insert_replica(const ReplicaPtr& replica) {
  drop_replica(replica->get_id());
  attach_shared_state(*replica);
  replicas_[replica->get_id()] = replica;
  replica_count_ = replicas_.size();
  shared_.publish_replica(replica->get_id(), replica);
}

void ReplicaSet::attach_shared_state(Replica& replica) const {
  replica.get_partition().join_pool(replicated_stores_);
  replica.get_partition().set_widening_allowance(widening_.get_allowance());
}

ResourceHeadroom ReplicaSet::divide_headroom(ResourceHeadroom headroom) {
  std::optional<Epoch> applied_epoch;
  for (const auto& [partition, replica] : replicas_) {
    const Epoch epoch = replica->get_applied_epoch();
    if (replica->is_serving()) applied_epoch = std::min(applied_epoch.value_or(epoch), epoch);
  }
  widening_.divide_headroom(headroom, applied_epoch);
  return headroom;
}

ReplicaPtr ReplicaSet::create_empty_replica(PartitionId partition, WalPosition wal_position) const {
  return std::make_shared<Replica>(std::make_unique<Partition>(partition, context_.initial_catalog),
                                   RetainedEpoch{EpochPosition(), wal_position});
}

ReplicaPtr ReplicaSet::insert_empty_replica(PartitionId partition, WalPosition wal_position) {
  ReplicaPtr replica = create_empty_replica(partition, wal_position);
  insert_replica(replica);
  return replica;
}

void ReplicaSet::drop_replica(PartitionId partition) {
  auto entry = replicas_.extract(partition);
  if (!entry) return;
  entry.mapped()->mark_dropped();
  shared_.publish_replica(partition, nullptr);
  replica_count_ = replicas_.size();
  maintenance_.remove_replica(entry.mapped());
  dropped_replicas_.push_back(std::move(entry.mapped()));
}

void ReplicaSet::destroy_dropped_replicas() {
  for (ReplicaPtr& replica : dropped_replicas_) {
    if (replica.use_count() > 1) continue;
    context_.loop.run_on_worker(
        WorkerQueue::kBulk, [unused = std::move(replica)]() mutable { unused.reset(); }, [] {});
  }
  std::erase(dropped_replicas_, nullptr);
}

void ReplicaSet::release_epochs(Replica& replica) const {
  if (get_horizon() <= replica.get_oldest_epoch()) return;
  replica.release_epochs(std::min(get_horizon(), shared_.get_min_pinned_epoch()));
}

void ReplicaSet::free_released_epochs(const Replica& replica) const {
  Partition& partition = replica.get_partition();
  // In this order: a reader pins its epoch, and then compares it with `oldest_epoch`.
  const Epoch oldest_epoch = replica.get_readable_epochs().oldest_epoch;
  if (oldest_epoch > partition.get_horizon())
    partition.advance_horizon(std::min(oldest_epoch, shared_.get_min_pinned_epoch()));
}

void ReplicaSet::maintain_replica(const ReplicaPtr& replica) {
  {
    const PartitionLock partition = replica->lock_partition();
    replica->publish_maintenance_needs(get_maintenance_limits());
  }
  start_maintenance(replica);
}

void ReplicaSet::handle_memory_shortage() {
  const bool is_epoch_waiting = context_.waits.is_waiting(WaitingWork::kEpoch);
  context_.memory_guard.set_epoch_waiting(is_epoch_waiting);
  const MaintenanceLimits limits = get_maintenance_limits();
  for (const auto& [id, replica] : replicas_) {
    const PartitionLock partition = replica->lock_partition();
    const DeferredMaintenance deferred = partition->get_deferred_maintenance(limits);
    if (deferred.has_indexes) context_.waits.record_wait(WaitingWork::kIndexBuild);
    if (deferred.has_fragments) context_.waits.record_wait(WaitingWork::kHubSplit);
    if (is_epoch_waiting) {
      const std::lock_guard lock(partition->get_latch());
      // Otherwise only a completed epoch frees the versions of a pin that has ended.
      release_epochs(*replica);
      free_released_epochs(*replica);
      partition->request_immediate_sweep();
    }
    replica->publish_maintenance_needs(limits);
    start_maintenance(replica);
  }
}

void ReplicaSet::record_wal_sync(WalPosition synced_position) {
  for (const auto& [partition, replica] : replicas_) replica->record_wal_sync(synced_position);
}

std::uint64_t ReplicaSet::estimate_checkpoint_bytes() const {
  const std::uint64_t replicated_bytes = replicated_stores_->get_statistics().checkpoint_bytes;
  std::uint64_t growth_bytes = 0;
  std::uint64_t max_replaced_bytes = 0;
  for (const auto& [partition, replica] : replicas_) {
    const std::uint64_t byte_count = replica->get_peak_graph_bytes() + replicated_bytes;
    const std::uint64_t replaced_bytes = std::min(byte_count, replica->get_checkpoint_file_bytes());
    growth_bytes += byte_count - replaced_bytes;
    max_replaced_bytes = std::max(max_replaced_bytes, replaced_bytes);
  }
  return growth_bytes + max_replaced_bytes;
}

void ReplicaSet::append_samples(MetricSamples& samples) const {
  const ReplicatedStorePool::Statistics replicated = replicated_stores_->get_statistics();
  samples.push_back({"storage_replicated_index_copies",
                     "Copies of the replicated indexes; above 1 while a replica lags.",
                     MetricType::kGauge, static_cast<double>(replicated.copy_count)});
  samples.push_back({"storage_replicated_index_bytes",
                     "Memory of the replicated indexes, with their old versions.",
                     MetricType::kGauge, static_cast<double>(replicated.byte_count)});
  for (const auto& [partition, replica] : replicas_) {
    const std::map<std::string, std::string> labels{{"partition", std::to_string(partition.value)}};
    const auto append_sample = [&](std::string_view name, const char* help, std::uint64_t value,
                                   MetricType type = MetricType::kGauge) {
      samples.push_back(
          {fmt::format("replica_{}", name), help, type, static_cast<double>(value), labels});
    };
    const PartitionStatistics statistics = replica->lock_partition()->get_statistics();
    append_sample("serving", "1 once the replica has caught up.", replica->is_serving() ? 1 : 0);
    append_sample("applied_epoch", "Last applied epoch.", replica->get_applied_epoch().value);
    append_sample("durable_epoch", "Last durable epoch.", replica->get_durable_epoch().value);
    append_sample("oldest_epoch", "Oldest readable epoch.", replica->get_oldest_epoch().value);
    append_sample("checkpoint_epoch", "Epoch of the checkpoint on the disk.",
                  replica->get_checkpoint().position.epoch.value);
    append_sample("nodes", "Stored nodes.", statistics.node_count);
    append_sample("half_edges", "Stored adjacency entries.", statistics.half_edge_count);
    append_sample("tombstones", "Deleted nodes awaiting their purge.", statistics.tombstone_count);
    append_sample("graph_bytes", "Memory reserved for nodes and edges.", statistics.graph_bytes);
    append_sample("graph_used_bytes", "Memory used by nodes and edges.",
                  statistics.graph_used_bytes);
    append_sample("version_bytes", "Memory of old versions.", statistics.version_bytes);
    append_sample("sliding_window_bytes", "Memory of the sliding windows of distinct counts.",
                  statistics.sliding_window_bytes);
    append_sample("index_bytes", "Memory of property indexes.", statistics.index_bytes);
    append_sample("suppressed_events_total", "Upserts that named a suppressed node.",
                  statistics.suppressed_event_count, MetricType::kCounter);
    append_sample("expired_upserts_total", "Half-edges whose ttl had ended when they were written.",
                  statistics.expired_half_count, MetricType::kCounter);
    append_sample("applied_records_total", "Records applied.", statistics.applied_record_count,
                  MetricType::kCounter);
  }
}

}  // namespace epochgraph::storage
