#include "storage/replica.h"

#include <algorithm>

#include "base/defect.h"
#include "graph/maintenance/graph_hasher.h"

namespace epochgraph::storage {
namespace {

// An unchanged value stays in the readers' caches.
void publish_epoch(std::atomic<Epoch>& published, Epoch epoch) {
  const Epoch previous = published.load();
  GRAPH_CHECK(previous <= epoch, "a published epoch decreases from {} to {}", previous, epoch);
  if (previous != epoch) published = epoch;
}

}  // namespace

Replica::Replica(std::unique_ptr<Partition> partition, const RetainedEpoch& start)
    : partition_(std::move(partition)),
      history_{{start, partition_->get_latest_snapshot().get_timestamp()}} {
  GRAPH_CHECK(partition_->get_applied_epoch() == start.position.epoch,
              "partition is at epoch {}, expected {}", partition_->get_applied_epoch(),
              start.position.epoch);
  publish_partition_state();
  record_checkpoint(start);
  graph_sizes_.emplace_back(start.position.epoch, get_graph_bytes());
  collected_memory_bytes_ = count_collectable_bytes();
  readable_.oldest_epoch = get_oldest_epoch();
}

void Replica::publish_partition_state() {
  graph_bytes_.store(partition_->estimate_checkpoint_bytes(), std::memory_order_relaxed);
  prepared_epoch_.store(partition_->get_prepared_epoch(), std::memory_order_relaxed);
  const Snapshot snapshot = partition_->get_latest_snapshot();
  if (snapshot.get_timestamp() != readable_.applied_time)
    readable_.applied_time = snapshot.get_timestamp();
  publish_epoch(readable_.applied_epoch, snapshot.get_epoch());
}

void Replica::publish_maintenance_needs(const MaintenanceLimits& limits) {
  partition_->limit_cache_growth(limits.cache_bytes, limits.query_set_cache_bytes);
  needs_maintenance_.store(partition_->has_maintenance_work(limits), std::memory_order_relaxed);
  needs_region_.store(partition_->needs_region(), std::memory_order_relaxed);
}

void Replica::publish_progress() {
  const Epoch durable_epoch = get_durable_epoch();
  GRAPH_CHECK(checkpoint_.position.epoch <= restart_epoch_ && restart_epoch_ <= durable_epoch &&
                  durable_epoch <= get_applied_epoch(),
              "the checkpoint, restart, durable and applied epochs {}, {}, {} and {} do not ascend",
              checkpoint_.position.epoch, restart_epoch_, durable_epoch, get_applied_epoch());
  publish_epoch(readable_.durable_epoch, durable_epoch);
}

Epoch Replica::get_durable_epoch() const {
  if (unsynced_changes_.empty() || is_defect_injected(Defect::kAcknowledgeBeforeSync)) {
    return get_applied_epoch();
  }
  return std::max(unsynced_changes_.front().previous_epoch, restart_epoch_);
}

const Replica::HistoryEntry& Replica::find_history_entry(Epoch epoch) const {
  const auto successor = std::partition_point(
      history_.begin() + 1, history_.end(),
      [&](const RetainedEpoch& retained) { return retained.position.epoch <= epoch; });
  return *std::prev(successor);
}

TimestampMs Replica::get_checkpoint_age_ms(Epoch horizon) const {
  return find_history_entry(horizon).timestamp - checkpoint_timestamp_;
}

ReplicaProgress Replica::get_progress() const {
  return {
      .partition = get_id(),
      .state = is_serving() && !is_disputed() ? ReplicaState::kServing : ReplicaState::kRecovering,
      .applied_epoch = get_applied_epoch(),
      .durable_epoch = get_durable_epoch(),
      .restart_epoch = restart_epoch_,
      .prepared_epoch = std::min(prepared_epoch_.load(), get_applied_epoch())};
}

bool Replica::lacks_fragment(const Catalog& next_catalog) const {
  return std::ranges::any_of(next_catalog.split_nodes, [&](const SplitNode& node) {
    return node.cutover_epoch != Epoch() && !partition_->is_fragment_ready(node.key);
  });
}

void Replica::record_applied_epoch(const RetainedEpoch& epoch, TimestampMs timestamp,
                                   std::uint64_t graph_bytes, bool has_changes) {
  const Epoch partition_epoch = readable_.applied_epoch;
  GRAPH_CHECK(epoch.position.epoch > get_applied_epoch() && epoch.position.epoch <= partition_epoch,
              "epoch {} follows epoch {}, and the partition is at epoch {}", epoch.position.epoch,
              get_applied_epoch(), partition_epoch);
  if (get_applied_epoch() == Epoch()) checkpoint_timestamp_ = timestamp;
  if (has_changes) unsynced_changes_.push_back({get_applied_epoch(), epoch.wal_position});
  unsynced_epochs_.push_back(epoch);
  history_.push_back({epoch, timestamp});
  while (!graph_sizes_.empty() && graph_sizes_.back().second <= graph_bytes)
    graph_sizes_.pop_back();
  graph_sizes_.emplace_back(epoch.position.epoch, graph_bytes);
  publish_progress();
}

void Replica::record_apply_time(MonotonicTime arrival_time, MonotonicTime now) {
  // A shorter time is mostly the wait for a thread, and for the epoch's other replicas.
  constexpr Duration kMinLateDelay = 20ms;
  if (now - arrival_time < kMinLateDelay) return;
  late_time_ += now - std::max(arrival_time, std::exchange(last_late_apply_time_, now));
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
  checkpoint_timestamp_ = find_history_entry(epoch.position.epoch).timestamp;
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

void Replica::release_epochs(Epoch horizon) {
  if (!pinned_epochs_.empty()) horizon = std::min(horizon, *pinned_epochs_.begin());
  if (history_.size() < 2 || history_[1].position.epoch > horizon) return;
  while (history_.size() > 1 && history_[1].position.epoch <= horizon) history_.pop_front();
  readable_.oldest_epoch = get_oldest_epoch();
  while (graph_sizes_.front().first < get_oldest_epoch()) graph_sizes_.pop_front();
}

void Replica::advance_horizon(Epoch horizon) {
  release_epochs(horizon);
  if (get_oldest_epoch() > partition_->get_horizon())
    partition_->advance_horizon(get_oldest_epoch());
}

}  // namespace epochgraph::storage
