#include "storage/recovery/parallel_replay.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <vector>

namespace epochgraph::storage {
namespace {

constexpr std::uint64_t kMinGraphBytesPerThread = std::uint64_t{64} << 20;
// No memory check interrupts a group of epochs, so these are generous. A typical record allocates
// under twice its size.
constexpr std::uint64_t kAllocatedBytesPerRecordByte = 64;
constexpr std::uint64_t kAllocatedBytesPerNode = 64;
constexpr std::uint64_t kAllocatedBytesPerThread = std::uint64_t{8} << 20;

}  // namespace

std::uint32_t count_replay_threads(const StorageSettings& settings, std::uint64_t graph_bytes,
                                   std::size_t cpu_count) {
  const std::uint64_t count =
      settings.replay_threads > 0
          ? static_cast<std::uint64_t>(settings.replay_threads)
          : std::min<std::uint64_t>(graph_bytes / kMinGraphBytesPerThread, cpu_count);
  return std::clamp<std::uint64_t>(count, 1, ShardedApplier::kMaxShardCount);
}

void ParallelReplay::apply_batch(const ReplayBatch& batch, ReplayBatch::Cursor& cursor) {
  while (!batch.is_done(cursor)) {
    // A group takes at most half of the replica's share of the spare memory.
    const std::uint64_t max_bytes =
        guard_.get_spare_bytes() / batch.replica_count / kAllocatedBytesPerRecordByte / 2;
    std::vector<const ReplayBatch::Entry*> entries;
    std::uint64_t byte_count = 0;
    std::size_t end_index = cursor.entry_index;
    for (EpochPosition position = replica_->get_position(); end_index < batch.entries.size();
         ++end_index) {
      const LoggedEpoch& record = batch.entries[end_index].pending.record;
      if (!record.follows_position(replica_->get_id(), position) || record.commits_load()) continue;
      const std::uint64_t entry_bytes = record.find_slice(replica_->get_id()).size() +
                                        record.find_slice(kReplicatedSliceId).size();
      if (record.epoch.position.epoch > batch.final_horizon || byte_count + entry_bytes > max_bytes)
        break;
      entries.push_back(&batch.entries[end_index]);
      byte_count += entry_bytes;
      position = record.epoch.position;
    }
    const bool has_progressed = entries.empty() ? end_index == batch.entries.size()
                                                : try_apply_entries(entries, byte_count);
    if (!has_progressed) return finish_replay();
    cursor.entry_index = end_index;
  }
}

bool ParallelReplay::try_apply_entries(std::span<const ReplayBatch::Entry* const> entries,
                                       std::uint64_t byte_count) {
  Partition& partition = replica_->get_partition();
  const std::uint64_t node_bytes = kAllocatedBytesPerNode * partition.get_statistics().node_count;
  if (!guard_.try_charge_bytes(kAllocatedBytesPerRecordByte * byte_count + node_bytes +
                               kAllocatedBytesPerThread * thread_count_)) {
    return false;
  }
  if (!applier_) {
    applier_.emplace(partition, ShardedApplier::Options{
                                    .shard_count = thread_count_,
                                    .may_extend_indexes = std::bind_front(
                                        &MemoryGuard::try_charge_index_bytes, &guard_),
                                    .may_divide_node = [this](std::uint64_t division_bytes) {
                                      return division_bytes <= guard_.get_spare_bytes() / 2 &&
                                             guard_.try_charge_bytes(division_bytes);
                                    }});
  }
  std::vector<ReplayedEpoch> epochs;
  for (const ReplayBatch::Entry* entry : entries) {
    const LoggedEpoch& record = entry->pending.record;
    epochs.push_back({record.epoch.position.epoch, record.epoch.timestamp, entry->new_catalog,
                      record.find_slice(replica_->get_id()),
                      record.find_slice(kReplicatedSliceId)});
  }
  applier_->apply_epochs(epochs);
  epoch_count_ += epochs.size();
  replica_->publish_partition_state();
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const PendingEpoch& pending = entries[index]->pending;
    const ReplayedEpoch& epoch = epochs[index];
    replica_->record_applied_epoch({pending.record.epoch.position, pending.wal_position},
                                   epoch.timestamp, replica_->get_graph_bytes(), false);
  }
  replica_->record_wal_sync(entries.back()->pending.wal_position);
  replica_->advance_horizon(epochs.back().epoch);
  return true;
}

void ParallelReplay::finish_replay() {
  is_finished_ = true;
  if (!applier_) return;
  applier_->finish_replay();
  spdlog::info(
      "replayed {} epochs of partition {} on {} threads, with {} divisions of a node's edges",
      epoch_count_, replica_->get_id(), thread_count_, applier_->get_division_count());
  applier_.reset();
  replica_->publish_partition_state();
}

}  // namespace epochgraph::storage
