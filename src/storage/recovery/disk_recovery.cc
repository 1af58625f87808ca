#include "storage/recovery/disk_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "io/thread_scheduling.h"
#include "storage/log/logged_epoch.h"
#include "storage/recovery/wal_prefix_release.h"
#include "storage/scheduling.h"

namespace epochgraph::storage {
namespace {

constexpr std::size_t kReplayBatchBytesPerThread = std::size_t{4} << 20;
constexpr std::size_t kMaxReplayBatchBytes = std::size_t{64} << 20;
// A batch is copied while it is read, and its empty epochs are larger in memory.
constexpr std::uint64_t kSpareBytesPerBatchByte = 16;
constexpr int kStepsPerSlice = 16;
constexpr Duration kLatchRetryDelay = 50us;
// Dividing a node and joining it again takes about as long as the replay of this many bytes.
constexpr std::uint64_t kMinParallelWalBytesPerNode = 8;
// For the growth by one batch.
constexpr std::size_t kSpareRegionCount = 4;
constexpr std::uint64_t kMinSpareBytesForRegions = 16 * kSpareRegionCount * MemoryRegion::kBytes;

// The WAL between two releases. It grows with the checkpoints, so that their total size is linear.
std::uint64_t compute_release_interval(const StorageSettings& settings,
                                       std::uint64_t checkpoint_bytes) {
  return std::max(static_cast<std::uint64_t>(settings.wal_segment_bytes), checkpoint_bytes);
}

}  // namespace

DiskRecovery::DiskRecovery(StorageContext& context, HostingCatalog& hosting,
                           ReplicaSet& replica_set, StorageEvents& events, Completion completion)
    : context_(context),
      hosting_(hosting),
      replica_set_(replica_set),
      events_(events),
      completion_(std::move(completion)),
      last_batch_(std::make_shared<ReplayBatch>()),
      replay_timer_(context.loop, [this] { replay_on_loop(); }) {}

Status DiskRecovery::start_recovery() {
  RETURN_IF_ERROR(context_.check_divergence_marker());
  if (const Status status = hosting_.load_file(); !status) {
    RETURN_IF_ERROR(tolerate_corruption(status.get_error(), {}));
  }
  partitions_ = hosting_.get_hosted_partitions();
  auto paths = collect_checkpoints(context_.file_system, context_.get_checkpoint_directory());
  RETURN_IF_ERROR(paths);
  // The topology may be older than a checkpoint. ReplicaManager removes what the log moves away.
  for (auto& [partition, path] : *paths) {
    if (std::ranges::count(partitions_, partition) == 0) partitions_.push_back(partition);
    checkpoint_paths_[partition] = std::move(path);
  }
  pending_task_count_ = 1;  // For open_wal.
  open_wal();
  load_checkpoints();
  return {};
}

Status DiskRecovery::tolerate_corruption(const Error& error,
                                         const std::vector<PartitionId>& partitions) {
  if (error.code != ErrorCode::kDataLoss) return error;
  ++context_.metrics.corrupt_file_count;
  for (const PartitionId partition : partitions) {
    if (hosting_.has_peer(partition)) continue;
    return make_error(error.code, "{}; partition {} has no other replica to repair it from",
                      error.message, partition);
  }
  spdlog::error("{}; recovering from the sequencers and peers", error.message);
  return {};
}

void DiskRecovery::open_wal() {
  const WalOptions options{
      .segment_bytes = static_cast<std::uint64_t>(context_.settings.wal_segment_bytes),
      .random_seed = context_.loop.generate_random(),
      .disk = &context_.disk};
  run_for_result(
      context_.loop, WorkerQueue::kLog,
      [&file_system = context_.file_system, directory = context_.get_wal_directory(), options] {
        return WriteAheadLog::open_directory(file_system, directory, options);
      },
      [this](Result<std::unique_ptr<WriteAheadLog>> log) {
        if (!log) return handle_wal_error(log.get_error());
        log_ = *std::move(log);
        position_ = {log_->get_first_index(), 0};
        for (const PartitionId partition : partitions_) {
          if (!checkpoint_paths_.contains(partition))
            add_replica(partition, replica_set_.create_empty_replica(partition, position_));
        }
        for (auto& [partition, loaded] : std::exchange(early_checkpoints_, {})) {
          if (!add_loaded_replica(partition, std::move(loaded))) return;
          finish_load();
        }
        finish_load();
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
  context_.memory.measure_usage();
  return required_bytes <= context_.memory.get_spare_bytes(MemoryPriority::kRequest);
}

void DiskRecovery::load_checkpoints() {
  const bool is_deferred = !has_memory_for_all_checkpoints();
  if (is_deferred) spdlog::info("loading one checkpoint at a time because of the memory limit");
  for (const PartitionId partition : partitions_) {
    const auto path = checkpoint_paths_.find(partition);
    if (path == checkpoint_paths_.end()) continue;
    if (is_deferred) {
      deferred_checkpoints_.emplace(parse_checkpoint_epoch(path->second), partition);
    } else {
      ++pending_task_count_;
      start_checkpoint_load(
          context_, path->second, checkpoint_paths_.size(), [this] { release_optional_memory(); },
          [this, partition](Result<LoadedCheckpoint> loaded) {
            if (log_ == nullptr) {
              early_checkpoints_.emplace(partition, std::move(loaded));
            } else if (add_loaded_replica(partition, std::move(loaded))) {
              finish_load();
            }
          });
    }
  }
}

void DiskRecovery::load_deferred_checkpoint() {
  const PartitionId partition =
      deferred_checkpoints_.extract(deferred_checkpoints_.begin()).mapped();
  start_checkpoint_load(
      context_, checkpoint_paths_.at(partition), std::nullopt,
      [this] { release_optional_memory(); },
      [this, partition](Result<LoadedCheckpoint> loaded) {
        if (!add_loaded_replica(partition, std::move(loaded))) return;
        pending_task_count_ = 1;
        start_replay_tasks(partition);
        finish_replay_task();
      });
}

void DiskRecovery::add_replica(PartitionId partition, ReplicaPtr replica) {
  replica_set_.attach_shared_state(*replica);
  if (has_published_replicas_) publish_replica(replica);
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
    events_.handle_catalog(loaded->partition->get_latest_snapshot().get_catalog());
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
  plan_wal_release();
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

void DiskRecovery::release_optional_memory() {
  spare_regions_.clear();
  if (has_published_replicas_) return;
  for (const auto& [partition, replica] : replicas_) replica->get_partition().discard_indexes();
}

void DiskRecovery::publish_replica(const ReplicaPtr& replica) {
  GRAPH_CHECK(parallel_replays_[replica->get_id()] == nullptr,
              "partition {} is published during its parallel replay", replica->get_id());
  replica->advance_horizon(replica_set_.get_horizon());
  replica_set_.insert_replica(replica);
  replica_set_.maintain_replica(replica);
}

void DiskRecovery::replay_on_loop() {
  Duration delay{};
  for (int count = 0; count < kStepsPerSlice && delay == Duration() && !cursors_.empty(); ++count) {
    auto& [partition, cursor] = *cursors_.begin();
    const ReplicaPtr& replica = replicas_.at(partition);
    ReplayBatch::StepResult result{};
    {
      const PartitionLock locked = replica->lock_partition();
      // Readers of other partitions may hold the shared replicated values, and then this latch.
      std::unique_lock lock(locked->get_latch(), std::defer_lock);
      if (!locked->has_replicated_work() && !lock.try_lock()) {
        delay = kLatchRetryDelay;
        break;
      }
      result = last_batch_->run_step(*replica, cursor, context_.memory_guard);
      if (result == ReplayBatch::StepResult::kAppliedEpoch) {
        replica_set_.release_epochs(*replica);
        replica_set_.free_released_epochs(*replica);
      }
    }
    replica_set_.maintain_replica(replica);
    if (result == ReplayBatch::StepResult::kDone) cursors_.erase(cursors_.begin());
    if (result == ReplayBatch::StepResult::kOutOfMemory) {
      context_.waits.record_wait(WaitingWork::kEpoch);
      // If the epoch has closed without this server, the sequencers report its replicas as lagging.
      for (const auto& [id, published] : replicas_) published->mark_serving();
      delay = kMemoryRetryDelay;
    }
  }
  events_.handle_progress();
  cursors_.empty() ? continue_replay() : replay_timer_.start_if_idle(delay);
}

void DiskRecovery::continue_replay() {
  const bool has_records = position_.next_index < log_->get_next_index();
  const bool must_publish = !cursors_.empty() || (!has_records && deferred_checkpoints_.empty());
  if (must_publish && finish_parallel_replays()) return;
  if (!has_published_replicas_) {
    for (const auto& [partition, replica] : replicas_) replica_set_.attach_shared_state(*replica);
    if (!cursors_.empty() || !context_.memory_guard.has_room_for_indexes())
      release_optional_memory();
  }
  if (!cursors_.empty()) {
    if (!std::exchange(has_published_replicas_, true)) {
      for (const auto& [partition, replica] : replicas_) publish_replica(replica);
    }
    return replay_timer_.start_if_idle({});
  }
  if (!deferred_checkpoints_.empty() &&
      (!has_records || deferred_checkpoints_.begin()->first < last_batch_->max_epoch)) {
    return load_deferred_checkpoint();
  }
  last_batch_.reset();
  if (has_records && !has_published_replicas_ && deferred_checkpoints_.empty() &&
      next_release_offset_ && position_.byte_offset >= *next_release_offset_) {
    return release_replayed_wal();
  }
  if (has_records) return read_wal_records();
  for (const auto& [partition, replica] : std::exchange(replicas_, {})) {
    if (!has_published_replicas_) publish_replica(replica);
    // It has yet to catch up with the log, although it has served while the replay waited.
    replica->mark_recovering();
  }
  has_published_replicas_ = true;
  spare_regions_.clear();
  events_.handle_progress();
  completion_(std::move(log_), position_);
}

void DiskRecovery::plan_wal_release() {
  context_.disk.measure_space();
  const std::optional<DiskSpace> disk = context_.disk.get_space();
  if (!disk || disk->available_bytes >= disk->get_reserve_bytes() / 4) return;
  std::uint64_t checkpoint_bytes = 0;
  for (const auto& [partition, replica] : replicas_) {
    checkpoint_bytes +=
        read_checkpoint_size(context_.file_system, context_.get_checkpoint_directory(),
                             {partition, replica->get_checkpoint().position});
  }
  next_release_offset_ = compute_release_interval(context_.settings, checkpoint_bytes);
}

void DiskRecovery::release_replayed_wal() {
  next_release_offset_.reset();
  std::vector<ReplicaPtr> replicas;
  replicas.reserve(replicas_.size());
  for (const auto& [partition, replica] : replicas_) replicas.push_back(replica);
  const Epoch horizon = replica_set_.get_horizon();
  run_for_result(
      context_.loop, WorkerQueue::kBulk,
      [&context = context_, replicas = std::move(replicas), horizon, log = log_,
       position = position_] {
        return release_wal_prefix(context, replicas, horizon, *log, position);
      },
      [this](Result<std::uint64_t> checkpoint_bytes) {
        if (checkpoint_bytes) {
          next_release_offset_ = position_.byte_offset +
                                 compute_release_interval(context_.settings, *checkpoint_bytes);
        } else {
          spdlog::warn("cannot release the WAL during its replay: {}",
                       checkpoint_bytes.get_error().message);
        }
        read_wal_records();
      });
}

void DiskRecovery::read_wal_records() {
  needs_records_ = true;
  if (!next_records_.empty()) return replay_records(std::exchange(next_records_, {}));
  if (!is_reading_wal_) start_wal_read();
}

void DiskRecovery::start_wal_read() {
  is_reading_wal_ = true;
  std::size_t thread_count = replicas_.size();
  for (const auto& [partition, replay] : parallel_replays_)
    thread_count += replay ? replay->get_thread_count() - 1 : 0;
  const std::size_t max_bytes =
      next_release_offset_
          ? std::min<std::size_t>(kReplayBatchBytesPerThread, context_.settings.wal_segment_bytes)
          : std::clamp(std::min(kReplayBatchBytesPerThread * thread_count,
                                context_.memory_guard.get_spare_bytes() / kSpareBytesPerBatchByte),
                       kReplayBatchBytesPerThread, kMaxReplayBatchBytes);
  run_for_result(
      context_.loop, WorkerQueue::kBulk,
      [log = log_, index = position_.next_index, max_bytes] {
        return log->read_records(index, max_bytes);
      },
      [this](Result<std::vector<std::string>> records) {
        // open_directory has just verified these records, so the next start repairs this.
        if (!records) return context_.loop.stop_with_failure(records.get_error().message);
        is_reading_wal_ = false;
        next_records_ = *std::move(records);
        if (needs_records_) read_wal_records();
      });
}

void DiskRecovery::replay_records(std::vector<std::string> records) {
  needs_records_ = false;
  const auto epochs = std::make_shared<ReplayBatch>();
  for (std::string& record : records) {
    position_ = {position_.next_index + 1, position_.byte_offset + record.size()};
    Result<PendingEpoch> pending = decode_logged_epoch(std::move(record), position_);
    if (!pending) {
      context_.loop.stop_with_failure(fmt::format("{}: record {}: {}", context_.get_wal_directory(),
                                                  position_.next_index - 1,
                                                  pending.get_error().message));
      return;
    }
    // A replica that has followed the log from its start may exist only in the WAL.
    for (const PartitionId partition : pending->record.partitions) {
      if (pending->record.epoch.previous != EpochPosition() ||
          std::ranges::count(partitions_, partition) > 0) {
        continue;
      }
      partitions_.push_back(partition);
      add_replica(partition,
                  replica_set_.create_empty_replica(partition, {log_->get_first_index(), 0}));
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
  epochs->replica_count = partitions_.size();
  epochs->final_horizon = replica_set_.get_horizon();
  last_batch_ = epochs;
  pending_task_count_ = 1;
  for (const auto& [partition, replica] : replicas_) start_replay_tasks(partition);
  // Many threads replay a batch in little more time than one needs to read it.
  if (position_.next_index < log_->get_next_index() && !next_release_offset_ &&
      context_.memory_guard.get_spare_bytes() >
          2 * kSpareBytesPerBatchByte * kMaxReplayBatchBytes) {
    start_wal_read();
  }
  finish_replay_task();
}

void DiskRecovery::start_replay_tasks(PartitionId partition) {
  ReplayBatch::Cursor& cursor = cursors_[partition];
  if (has_published_replicas_) return;
  const auto [entry, is_first] = parallel_replays_.try_emplace(partition);
  if (is_first) entry->second = plan_parallel_replay(replicas_.at(partition));
  const auto keep_regions = [this, partition](std::vector<MemoryRegion>& regions) {
    std::ranges::move(regions, std::back_inserter(spare_regions_[partition]));
  };
  const auto regions = std::make_shared<std::vector<MemoryRegion>>();
  if (auto spare = spare_regions_.extract(partition)) {
    *regions = std::move(spare.mapped());
    if (regions->size() < 2 * kSpareRegionCount &&
        context_.memory_guard.get_spare_bytes() > kMinSpareBytesForRegions * partitions_.size()) {
      ++pending_task_count_;
      run_for_result(
          context_.loop, WorkerQueue::kLargeInput,
          [] { return MemoryRegion::create_resident_regions(kSpareRegionCount); },
          [this, keep_regions](std::vector<MemoryRegion> new_regions) {
            keep_regions(new_regions);
            finish_replay_task();
          });
    }
  }
  ++pending_task_count_;
  run_for_result(
      context_.loop, WorkerQueue::kLargeInput,
      [epochs = last_batch_, regions, replica = replicas_.at(partition), &cursor,
       &guard = context_.memory_guard, parallel = entry->second] {
        if (parallel) parallel->apply_batch(*epochs, cursor);
        if (parallel && !parallel->is_finished()) return false;
        return epochs->run_steps(*replica, cursor, guard, *regions);
      },
      [this, partition, keep_regions, regions](bool has_grown) {
        if (auto& replay = parallel_replays_.at(partition); replay && replay->is_finished())
          replay.reset();
        if (last_batch_->is_done(cursors_.at(partition))) cursors_.erase(partition);
        if (has_grown || !regions->empty()) keep_regions(*regions);
        finish_replay_task();
      });
}

std::shared_ptr<ParallelReplay> DiskRecovery::plan_parallel_replay(
    const ReplicaPtr& replica) const {
  const StorageSettings& settings = context_.settings;
  const std::uint32_t thread_count = count_replay_threads(
      settings, replica->get_checkpoint_graph_bytes(), count_available_cpus() / partitions_.size());
  const std::uint64_t wal_bytes = log_->get_segment_count() *
                                  static_cast<std::uint64_t>(settings.wal_segment_bytes) /
                                  partitions_.size();
  const bool is_wal_short = settings.replay_threads == 0 &&
                            wal_bytes < kMinParallelWalBytesPerNode *
                                            replica->get_partition().get_statistics().node_count;
  // release_replayed_wal writes checkpoints between two batches.
  if (thread_count == 1 || is_wal_short || next_release_offset_) return nullptr;
  return std::make_shared<ParallelReplay>(replica, thread_count, context_.memory_guard);
}

bool DiskRecovery::finish_parallel_replays() {
  for (auto& [partition, replay] : parallel_replays_) {
    if (replay == nullptr) continue;
    ++pending_task_count_;
    context_.loop.run_on_worker(
        WorkerQueue::kLargeInput, [replay = std::move(replay)] { replay->finish_replay(); },
        [this] { finish_replay_task(); });
  }
  return pending_task_count_ > 0;
}

void DiskRecovery::finish_replay_task() {
  if (--pending_task_count_ == 0) continue_replay();
}

}  // namespace epochgraph::storage
