#include "storage/replica_set.h"

#include <algorithm>

#include "storage/scheduling.h"

namespace epochgraph::storage {
namespace {

constexpr WorkBudget kMaintenanceBudget = 4'000;

}  // namespace

Replica* ReplicaSet::find_replica(PartitionId partition) const {
  const auto entry = replicas_.find(partition);
  return entry == replicas_.end() ? nullptr : entry->second.get();
}

void ReplicaSet::insert_replica(const ReplicaPtr& replica) {
  drop_replica(replica->get_id());
  replicas_[replica->get_id()] = replica;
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

void ReplicaSet::record_cluster_epochs(Epoch closed_epoch, Epoch horizon) {
  closed_epoch_ = std::max(closed_epoch_, closed_epoch);
  horizon_ = std::max(horizon_, horizon);
}

void ReplicaSet::record_applied_epoch(const AppliedEpochSample& sample) {
  bulk_load_.record_epoch(sample, context_.loop.get_time());
  context_.loop.set_pinning_suspended(bulk_load_.is_overloaded());
}

void ReplicaSet::maintain_replica(Replica& replica) {
  replica.advance_horizon(horizon_);
  if (replica.get_partition().has_maintenance_work()) post_maintenance_step();
  if (replica.get_partition().needs_region()) supply_region(replica.get_id());
}

void ReplicaSet::supply_region(PartitionId partition) {
  if (!partitions_awaiting_region_.insert(partition).second) return;
  run_for_result(context_.loop,
                 bulk_load_.is_loading() ? WorkerQueue::kUnpinned : WorkerQueue::kCompute,
                 &MemoryRegion::create_resident_region, [this, partition](MemoryRegion region) {
                   partitions_awaiting_region_.erase(partition);
                   const Replica* replica = find_replica(partition);
                   if (replica == nullptr || !replica->get_partition().needs_region()) return;
                   replica->get_partition().add_region(std::move(region));
                 });
}

void ReplicaSet::record_wal_sync(WalPosition synced_position) {
  for (const auto& [partition, replica] : replicas_) replica->record_wal_sync(synced_position);
}

void ReplicaSet::post_maintenance_step() {
  if (std::exchange(is_maintenance_posted_, true)) return;
  context_.loop.post_background_task([this] {
    is_maintenance_posted_ = false;
    run_maintenance_step();
  });
}

void ReplicaSet::run_maintenance_step() {
  const auto has_work = [](const auto& entry) {
    return entry.second->get_partition().has_maintenance_work();
  };
  auto entry =
      std::find_if(replicas_.upper_bound(last_maintained_partition_), replicas_.end(), has_work);
  if (entry == replicas_.end()) entry = std::ranges::find_if(replicas_, has_work);
  if (entry == replicas_.end()) return;
  last_maintained_partition_ = entry->first;
  entry->second->get_partition().run_maintenance_step(kMaintenanceBudget);
  if (entry->second->get_partition().needs_region()) supply_region(entry->first);
  if (std::ranges::any_of(replicas_, has_work)) post_maintenance_step();
}

std::uint64_t ReplicaSet::estimate_checkpoint_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [partition, replica] : replicas_)
    byte_count = std::max(byte_count, replica->get_graph_bytes());
  return byte_count;
}

void ReplicaSet::append_samples(MetricSamples& samples) const {
  for (const auto& [partition, replica] : replicas_) {
    const std::map<std::string, std::string> labels{{"partition", std::to_string(partition.value)}};
    const auto append_sample = [&](std::string_view name, const char* help, std::uint64_t value,
                                   MetricType type = MetricType::kGauge) {
      samples.push_back(
          {fmt::format("replica_{}", name), help, type, static_cast<double>(value), labels});
    };
    const PartitionStatistics statistics = replica->get_partition().get_statistics();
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
    append_sample("index_bytes", "Memory of indexes and of the sketches of long lists.",
                  statistics.index_bytes);
    append_sample("applied_records_total", "Records applied.", statistics.applied_record_count,
                  MetricType::kCounter);
  }
}

}  // namespace epochgraph::storage
