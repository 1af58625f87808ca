#include "storage/recovery/disk_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "storage/log/logged_epoch.h"
#include "storage/scheduling.h"

namespace epochgraph::storage {
namespace {

constexpr std::size_t kReplayBatchBytesPerReplica = std::size_t{4} << 20;
constexpr std::size_t kMaxReplayBatchBytes = std::size_t{64} << 20;
constexpr WorkBudget kStepBudget = 50'000;
// For the growth by one batch.
constexpr std::size_t kSpareRegionCount = 4;
constexpr std::uint64_t kMaxLoadBufferBytes = std::uint64_t{256} << 20;

// An upper estimate of a replica's memory and of the buffers of its load.
std::uint64_t estimate_load_bytes(std::uint64_t file_bytes) {
  return 2 * file_bytes + std::min(kMaxLoadBufferBytes, 4 * file_bytes);
}

}  // namespace

struct DiskRecovery::ReplayedEpochs {
  struct Entry {
    PendingEpoch pending;
    CatalogPtr new_catalog;
  };

  // Returns true if the replica needed more memory.
  bool apply_epochs(Replica& replica, std::vector<MemoryRegion>& spare_regions) const;

  std::vector<Entry> entries;
  Epoch max_epoch;
  Epoch final_horizon;
};

bool DiskRecovery::ReplayedEpochs::apply_epochs(Replica& replica,
                                                std::vector<MemoryRegion>& spare_regions) const {
  Partition& partition = replica.get_partition();
  const std::uint64_t old_graph_bytes = partition.get_statistics().graph_bytes;
  for (const auto& [pending, new_catalog] : entries) {
    if (!pending.record.is_next_epoch_of(replica)) continue;
    while (new_catalog && replica.lacks_fragment(*new_catalog)) {
      partition.run_maintenance_step(kStepBudget);
    }
    const DeliveredEpoch& epoch = pending.record.epoch;
    partition.begin_epoch(epoch.position.epoch, epoch.timestamp, new_catalog,
                          pending.record.find_slice(replica.get_id()),
                          pending.record.find_slice(kReplicatedSliceId));
    do {
      if (!partition.needs_region() || spare_regions.empty()) continue;
      partition.add_region(std::move(spare_regions.back()));
      spare_regions.pop_back();
    } while (!partition.apply_step(kStepBudget));
    replica.record_applied_epoch({epoch.position, pending.wal_position}, false);
    replica.record_wal_sync(pending.wal_position);
    replica.advance_horizon(final_horizon);
    partition.release_expired_versions();
  }
  while (replica.is_collection_overdue()) partition.run_maintenance_step(kStepBudget);
  // The replay's update rates say nothing about the stream's.
  partition.take_hub_candidates();
  return partition.get_statistics().graph_bytes >= old_graph_bytes + MemoryRegion::kBytes;
}

DiskRecovery::DiskRecovery(StorageContext& context, HostingCatalog& hosting,
                           ReplicaSet& replica_set, StorageEvents& events, Completion completion)
    : context_(context),
      hosting_(hosting),
      replica_set_(replica_set),
      events_(events),
      completion_(std::move(completion)),
      last_batch_(std::make_shared<ReplayedEpochs>()) {}

Status DiskRecovery::start_recovery() {
  RETURN_IF_ERROR(context_.check_divergence_marker());
  if (const Status status = hosting_.load_file(); !status) {
    RETURN_IF_ERROR(tolerate_corruption(status.get_error(), {PartitionId(0)}));
  }
  partitions_ = hosting_.get_hosted_partitions();
  auto paths = collect_checkpoints(context_.file_system, context_.get_checkpoint_directory());
  RETURN_IF_ERROR(paths);
  for (auto& [partition, path] : *paths) {
    if (std::ranges::find(partitions_, partition) != partitions_.end()) {
      checkpoint_paths_[partition] = std::move(path);
    } else {
      RETURN_IF_ERROR(context_.file_system.remove_file(path));
    }
  }
  open_wal();
  return {};
}

Status DiskRecovery::tolerate_corruption(const Error& error,
                                         const std::vector<PartitionId>& partitions) {
  if (error.code != ErrorCode::kDataLoss) return error;
  ++context_.metrics.corrupt_file_count;
  for (const PartitionId partition : partitions) {
    if (!hosting_.get_peers(partition).empty()) continue;
    return make_error(error.code, "{}; partition {} has no other replica to repair it from",
                      error.message, partition);
  }
  spdlog::error("{}; recovering from the sequencers and peers", error.message);
  return {};
}

void DiskRecovery::open_wal() {
  const WalOptions options{
      .segment_bytes = static_cast<std::uint64_t>(context_.settings.wal_segment_bytes),
      .random_seed = context_.loop.generate_random()};
  run_for_result(
      context_.loop, WorkerQueue::kLog,
      [&file_system = context_.file_system, directory = context_.get_wal_directory(), options] {
        return WriteAheadLog::open_directory(file_system, directory, options);
      },
      [this](Result<std::unique_ptr<WriteAheadLog>> log) {
        if (!log) return handle_wal_error(log.get_error());
        log_ = *std::move(log);
        position_ = {log_->get_first_index(), 0};
        load_checkpoints();
      });
}

void DiskRecovery::handle_wal_error(const Error& error) {
  if (const Status status = tolerate_corruption(error, partitions_); !status) {
    context_.loop.stop_with_failure(status.get_error().message);
    return;
  }
  run_for_result(
      context_.loop, WorkerQueue::kLog,
      [&file_system = context_.file_system, directory = context_.get_wal_directory()] {
        return WriteAheadLog::remove_files(file_system, directory);
      },
      [this](Status status) {
        if (!status) return context_.loop.stop_with_failure(status.get_error().message);
        open_wal();
      });
}

bool DiskRecovery::has_memory_for_all_checkpoints() const {
  std::uint64_t required_bytes = 0;
  for (const auto& [partition, path] : checkpoint_paths_) {
    // The load reports a file that cannot be read.
    const auto file = context_.file_system.open_file(path, OpenMode::kRead);
    if (!file) continue;
    if (const Result<std::uint64_t> size = (*file)->get_size()) {
      required_bytes += estimate_load_bytes(*size);
    }
  }
  return std::ranges::all_of(context_.memory.read_usage().limits, [&](const MemoryLimit& limit) {
    return required_bytes <= limit.available_bytes;
  });
}

void DiskRecovery::load_checkpoints() {
  pending_task_count_ = 1;
  const bool is_deferred = !has_memory_for_all_checkpoints();
  if (is_deferred) spdlog::info("loading one checkpoint at a time because of the memory limit");
  for (const PartitionId partition : partitions_) {
    const auto path = checkpoint_paths_.find(partition);
    if (path == checkpoint_paths_.end()) {
      add_replica(partition, replica_set_.create_empty_replica(partition, position_));
    } else if (is_deferred) {
      deferred_checkpoints_.emplace(parse_checkpoint_epoch(path->second), partition);
    } else {
      ++pending_task_count_;
      start_checkpoint_load(context_, path->second, checkpoint_paths_.size(),
                            [this, partition](Result<LoadedCheckpoint> loaded) {
                              if (add_loaded_replica(partition, std::move(loaded))) finish_load();
                            });
    }
  }
  finish_load();
}

void DiskRecovery::load_deferred_checkpoint() {
  const PartitionId partition =
      deferred_checkpoints_.extract(deferred_checkpoints_.begin()).mapped();
  start_checkpoint_load(context_, checkpoint_paths_.at(partition), 1,
                        [this, partition](Result<LoadedCheckpoint> loaded) {
                          if (!add_loaded_replica(partition, std::move(loaded))) return;
                          pending_task_count_ = 1;
                          start_replay_tasks(partition);
                          finish_replay_task();
                        });
}

void DiskRecovery::add_replica(PartitionId partition, ReplicaPtr replica) {
  replica_set_.share_replicated_values(*replica);
  replicas_[partition] = std::move(replica);
}

bool DiskRecovery::add_loaded_replica(PartitionId partition, Result<LoadedCheckpoint> loaded) {
  if (loaded && loaded->header.partition != partition) {
    loaded = make_error(ErrorCode::kDataLoss, "{}: holds partition {}",
                        checkpoint_paths_[partition], loaded->header.partition);
  }
  const WalPosition wal_start{log_->get_first_index(), 0};
  if (loaded) {
    spdlog::info("loaded the checkpoint of partition {}", partition);
    add_replica(partition,
                std::make_shared<Replica>(std::move(loaded->partition),
                                          RetainedEpoch{loaded->header.position, wal_start}));
    return true;
  }
  if (const Status status = tolerate_corruption(loaded.get_error(), {partition}); !status) {
    context_.loop.stop_with_failure(status.get_error().message);
    return false;
  }
  add_replica(partition, replica_set_.create_empty_replica(partition, wal_start));
  return true;
}

void DiskRecovery::finish_load() {
  if (--pending_task_count_ > 0) return;
  position_.next_index < log_->get_next_index() ? read_final_horizon() : continue_replay();
}

// The versions of the epochs below it are freed at once, and their memory is used again.
void DiskRecovery::read_final_horizon() {
  run_for_result(
      context_.loop, WorkerQueue::kBulk,
      [log = log_]() -> Result<PendingEpoch> {
        Result<std::vector<std::string>> records = log->read_records(log->get_next_index() - 1, 0);
        RETURN_IF_ERROR(records);
        return decode_logged_epoch(std::move(records->front()), {});
      },
      [this](Result<PendingEpoch> last_epoch) {
        // The replay reports a failure when it reaches this record.
        if (last_epoch) replica_set_.record_cluster_epochs(Epoch(), last_epoch->record.horizon);
        continue_replay();
      });
}

void DiskRecovery::continue_replay() {
  for (const auto& [partition, replica] : replicas_) replica_set_.share_replicated_values(*replica);
  const bool has_records = position_.next_index < log_->get_next_index();
  if (!deferred_checkpoints_.empty() &&
      (!has_records || deferred_checkpoints_.begin()->first < last_batch_->max_epoch)) {
    return load_deferred_checkpoint();
  }
  last_batch_.reset();
  if (has_records) return read_wal_records();
  for (const auto& [partition, replica] : std::exchange(replicas_, {})) {
    replica_set_.advance_horizon(*replica);
    replica_set_.insert_replica(replica);
    replica_set_.maintain_replica(replica);
  }
  spare_regions_.clear();
  events_.handle_progress();
  completion_(std::move(log_), position_);
}

void DiskRecovery::read_wal_records() {
  const std::size_t max_bytes = std::clamp(kReplayBatchBytesPerReplica * replicas_.size(),
                                           kReplayBatchBytesPerReplica, kMaxReplayBatchBytes);
  run_for_result(
      context_.loop, WorkerQueue::kBulk,
      [log = log_, index = position_.next_index, max_bytes] {
        return log->read_records(index, max_bytes);
      },
      [this](Result<std::vector<std::string>> records) {
        // open_directory has just verified these records, so the next start repairs this.
        if (!records) return context_.loop.stop_with_failure(records.get_error().message);
        replay_records(*std::move(records));
      });
}

void DiskRecovery::replay_records(std::vector<std::string> records) {
  const auto epochs = std::make_shared<ReplayedEpochs>();
  for (std::string& record : records) {
    position_ = {position_.next_index + 1, position_.byte_offset + record.size()};
    Result<PendingEpoch> pending = decode_logged_epoch(std::move(record), position_);
    if (!pending) {
      context_.loop.stop_with_failure(fmt::format("{}: record {}: {}", context_.get_wal_directory(),
                                                  position_.next_index - 1,
                                                  pending.get_error().message));
      return;
    }
    CatalogPtr new_catalog;
    if (const std::optional<Catalog>& catalog = pending->record.epoch.catalog) {
      new_catalog = std::make_shared<const Catalog>(*catalog);
      events_.handle_catalog(new_catalog);
    }
    replica_set_.record_cluster_epochs(Epoch(), pending->record.horizon);
    epochs->max_epoch = std::max(epochs->max_epoch, pending->record.epoch.position.epoch);
    epochs->entries.push_back({*std::move(pending), std::move(new_catalog)});
  }
  epochs->final_horizon = replica_set_.get_horizon();
  last_batch_ = epochs;
  pending_task_count_ = 1;
  for (const auto& [partition, replica] : replicas_) start_replay_tasks(partition);
  finish_replay_task();
}

void DiskRecovery::start_replay_tasks(PartitionId partition) {
  const auto keep_regions = [this, partition](std::vector<MemoryRegion>& regions) {
    std::ranges::move(regions, std::back_inserter(spare_regions_[partition]));
  };
  const auto regions = std::make_shared<std::vector<MemoryRegion>>();
  if (auto entry = spare_regions_.extract(partition)) {
    *regions = std::move(entry.mapped());
    if (regions->size() < 2 * kSpareRegionCount) {
      ++pending_task_count_;
      run_for_result(
          context_.loop, WorkerQueue::kCompute,
          [] { return MemoryRegion::create_resident_regions(kSpareRegionCount); },
          [this, keep_regions](std::vector<MemoryRegion> new_regions) {
            keep_regions(new_regions);
            finish_replay_task();
          });
    }
  }
  ++pending_task_count_;
  run_for_result(
      context_.loop, WorkerQueue::kCompute,
      [epochs = last_batch_, regions, replica = replicas_.at(partition)] {
        return epochs->apply_epochs(*replica, *regions);
      },
      [this, keep_regions, regions](bool has_grown) {
        if (has_grown || !regions->empty()) keep_regions(*regions);
        finish_replay_task();
      });
}

void DiskRecovery::finish_replay_task() {
  if (--pending_task_count_ == 0) continue_replay();
}

}  // namespace epochgraph::storage
