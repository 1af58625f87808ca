#include "storage/replica.h"

#include <algorithm>

#include "base/defect.h"
#include "graph/maintenance/graph_hasher.h"

namespace epochgraph::storage {

Replica::Replica(std::unique_ptr<Partition> partition, const RetainedEpoch& start)
    : partition_(std::move(partition)), history_{start} {
  GRAPH_CHECK(partition_->get_applied_epoch() == start.position.epoch,
              "partition is at epoch {}, expected {}", partition_->get_applied_epoch(),
              start.position.epoch);
  record_checkpoint(start);
  graph_sizes_.emplace_back(start.position.epoch, get_graph_bytes());
  collected_memory_bytes_ = count_collectable_bytes();
  readable_.oldest_epoch = get_oldest_epoch();
}

void Replica::publish_progress() {
  const Epoch durable_epoch = get_durable_epoch();
  GRAPH_CHECK(checkpoint_.position.epoch <= restart_epoch_ && restart_epoch_ <= durable_epoch &&
                  durable_epoch <= get_applied_epoch(),
              "the checkpoint, restart, durable and applied epochs {}, {}, {} and {} do not ascend",
              checkpoint_.position.epoch, restart_epoch_, durable_epoch, get_applied_epoch());
  // An unchanged value stays in the readers' caches.
  const auto publish_epoch = [](std::atomic<Epoch>& published, Epoch epoch) {
    const Epoch previous = published.load();
    GRAPH_CHECK(previous <= epoch, "a published epoch decreases from {} to {}", previous, epoch);
    if (previous != epoch) published = epoch;
  };
  publish_epoch(readable_.applied_epoch, get_applied_epoch());
  publish_epoch(readable_.durable_epoch, durable_epoch);
}

Epoch Replica::get_durable_epoch() const {
  if (unsynced_changes_.empty() || is_defect_injected(Defect::kAcknowledgeBeforeSync)) {
    return get_applied_epoch();
  }
  return std::max(unsynced_changes_.front().previous_epoch, restart_epoch_);
}

const RetainedEpoch& Replica::find_retained_epoch(Epoch epoch) const {
  const auto successor = std::partition_point(
      history_.begin() + 1, history_.end(),
      [&](const RetainedEpoch& retained) { return retained.position.epoch <= epoch; });
  return *std::prev(successor);
}

TimestampMs Replica::find_timestamp(Epoch epoch) const {
  return partition_->get_snapshot(find_retained_epoch(epoch).position.epoch)->get_timestamp();
}

TimestampMs Replica::get_checkpoint_age_ms(Epoch horizon) const {
  return find_timestamp(horizon) - checkpoint_timestamp_;
}

ReplicaProgress Replica::get_progress() const {
  return {
      .partition = get_id(),
      .state = is_serving() && !is_disputed() ? ReplicaState::kServing : ReplicaState::kRecovering,
      .applied_epoch = get_applied_epoch(),
      .durable_epoch = get_durable_epoch(),
      .restart_epoch = restart_epoch_,
      .prepared_epoch = partition_->get_prepared_epoch()};
}

bool Replica::lacks_fragment(const Catalog& next_catalog) const {
  return std::ranges::any_of(next_catalog.split_nodes, [&](const SplitNode& node) {
    return node.cutover_epoch != Epoch() && !partition_->is_fragment_ready(node.key);
  });
}

void Replica::record_applied_epoch(const RetainedEpoch& epoch, bool has_changes) {
  GRAPH_CHECK(epoch.position.epoch > get_applied_epoch() &&
                  epoch.position.epoch == partition_->get_applied_epoch(),
              "epoch {} follows epoch {}, and the partition is at epoch {}", epoch.position.epoch,
              get_applied_epoch(), partition_->get_applied_epoch());
  if (get_applied_epoch() == Epoch()) {
    checkpoint_timestamp_ = partition_->get_latest_snapshot().get_timestamp();
  }
  if (has_changes) unsynced_changes_.push_back({get_applied_epoch(), epoch.wal_position});
  unsynced_epochs_.push_back(epoch);
  history_.push_back(epoch);
  const std::uint64_t graph_bytes = get_graph_bytes();
  while (!graph_sizes_.empty() && graph_sizes_.back().second <= graph_bytes)
    graph_sizes_.pop_back();
  graph_sizes_.emplace_back(epoch.position.epoch, graph_bytes);
  publish_progress();
}

void Replica::record_wal_sync(WalPosition synced_position) {
  while (!unsynced_epochs_.empty() && unsynced_epochs_.front().wal_position <= synced_position) {
    restart_epoch_ = std::max(restart_epoch_, unsynced_epochs_.front().position.epoch);
    unsynced_epochs_.pop_front();
  }
  while (!unsynced_changes_.empty() && unsynced_changes_.front().wal_position <= synced_position) {
    unsynced_changes_.pop_front();
  }
  publish_progress();
}

void Replica::record_checkpoint(const RetainedEpoch& epoch) {
  checkpoint_ = epoch;
  checkpoint_graph_bytes_ = get_graph_bytes();
  checkpoint_timestamp_ = find_timestamp(epoch.position.epoch);
  restart_epoch_ = std::max(restart_epoch_, epoch.position.epoch);
  publish_progress();
}

void Replica::record_hashed_sample() {
  // A replica may miss a round, so it waits for two cycles.
  if (++hashed_sample_count_ >= 2 * GraphSample::kShardCount) copy_source_.reset();
}

std::uint64_t Replica::count_collectable_bytes() const {
  constexpr std::uint64_t kTombstoneBytes = 48;
  const PartitionStatistics statistics = partition_->get_statistics();
  return statistics.graph_used_bytes + statistics.index_bytes +
         kTombstoneBytes * statistics.tombstone_count;
}

bool Replica::is_collection_overdue(const MaintenanceLimits& limits) {
  constexpr std::uint64_t kMinGrowthBytes = std::uint64_t{1} << 20;
  const std::uint64_t byte_count = count_collectable_bytes();
  if (byte_count > collected_memory_bytes_ + collected_memory_bytes_ / 8 + kMinGrowthBytes) {
    is_collection_overdue_ = true;
  }
  if (!partition_->has_maintenance_work(limits)) {
    is_collection_overdue_ = false;
    collected_memory_bytes_ = byte_count;
  }
  return is_collection_overdue_;
}

void Replica::advance_horizon(Epoch horizon) {
  if (!pinned_epochs_.empty()) horizon = std::min(horizon, *pinned_epochs_.begin());
  if (history_.size() < 2 || history_[1].position.epoch > horizon) return;
  while (history_.size() > 1 && history_[1].position.epoch <= horizon) history_.pop_front();
  readable_.oldest_epoch = get_oldest_epoch();
  while (graph_sizes_.front().first < get_oldest_epoch()) graph_sizes_.pop_front();
  partition_->advance_horizon(get_oldest_epoch());
}

}  // namespace epochgraph::storage
