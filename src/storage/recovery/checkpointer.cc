#include "storage/recovery/checkpointer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace epochgraph::storage {
namespace {

// After a burst such as an import, a checkpoint waits until the horizon has passed most of it.
// An earlier one would soon have to be written again.
constexpr std::uint64_t kMinReleasableBytesPerRetainedByte = 2;
// All servers reach their thresholds together after a burst, and they may share a disk. So a round
// is spread over the time in which this rate would write one of its checkpoints.
constexpr std::uint64_t kSpreadBytesPerMillisecond = 512;
constexpr Duration kMaxSpread = 120s;
constexpr Duration kMinSpacing = 1s;
constexpr Duration kRetryDelay = 10s;
// A checkpoint holds back the horizon, so it must outpace the WAL to keep memory and disk bounded.
constexpr std::uint64_t kMinBytesPerWalByte = 4;
// The part of a round's allowance of WAL that may pass before it must have written anything.
constexpr double kScheduleSlack = 0.125;
constexpr Duration kPauseCheckInterval = 50ms;
constexpr Duration kMaxPause = 2s;
// On a nearly full disk, a round must free this part of the graph's size and of the reserve.
constexpr std::uint64_t kMinFreedDivisor = 16;

std::uint64_t draw_threshold_percent(EventLoop& loop) { return 100 + loop.generate_random() % 50; }

// Of the next checkpoint, from the last one. The graph alone may be several times as large.
std::uint64_t estimate_file_bytes(const Replica& replica) {
  const auto file_bytes = static_cast<double>(replica.get_checkpoint_file_bytes());
  const auto old_graph_bytes = static_cast<double>(replica.get_checkpoint_graph_bytes());
  const double growth_bytes = static_cast<double>(replica.get_graph_bytes()) - old_graph_bytes;
  // The file also has the replicated values, which do not grow with the graph.
  return static_cast<std::uint64_t>(
      file_bytes + growth_bytes * std::min(file_bytes / (old_graph_bytes + 1), 1.0));
}

}  // namespace

Checkpointer::Checkpointer(StorageContext& context, const ReplicaSet& replica_set, WalAppender& wal)
    : context_(context),
      replica_set_(replica_set),
      wal_(wal),
      rate_limiter_(context.settings.checkpoint_bytes_per_second),
      threshold_percent_(draw_threshold_percent(context.loop)),
      earliest_start_time_(context.loop.get_time()),
      next_retirement_time_(context.loop.get_time()),
      check_timer_(context.loop, [this] { check_wal_size(); }),
      pause_timer_(context.loop, [this] { continue_after_pause(); }) {
  for (const auto& [partition, replica] : replica_set.get_replicas()) {
    replica->set_checkpoint_file_bytes(
        read_checkpoint_size(context.file_system, context.get_checkpoint_directory(),
                             {partition, replica->get_checkpoint().position}));
  }
}

std::uint64_t Checkpointer::compute_graph_bytes() const {
  std::uint64_t graph_bytes = 0;
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    graph_bytes += replica->lock_partition()->get_graph_used_bytes();
  }
  return graph_bytes;
}

// The replicas are replayed in parallel.
std::uint64_t Checkpointer::get_max_wal_bytes() const {
  return static_cast<std::uint64_t>(context_.settings.checkpoint_max_wal_bytes) *
         replica_set_.get_replicas().size();
}

std::uint64_t Checkpointer::compute_proportional_wal_bytes() const {
  const StorageSettings& settings = context_.settings;
  return std::max(
      compute_graph_bytes() * static_cast<std::uint64_t>(settings.checkpoint_wal_percent) / 100,
      static_cast<std::uint64_t>(settings.checkpoint_min_wal_bytes));
}

// The other half of the maximum is for the random factor and the WAL's growth during the round.
std::uint64_t Checkpointer::get_wal_threshold_bytes() const {
  return std::min(compute_proportional_wal_bytes(), get_max_wal_bytes() / 2) * threshold_percent_ /
         100;
}

std::uint64_t Checkpointer::compute_min_interval_bytes() const {
  const std::int64_t max_ratio = context_.settings.checkpoint_max_write_ratio;
  if (max_ratio == 0) return 0;
  std::uint64_t round_bytes = 0;
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    // Before that version, the server may return to a release that replays on one thread.
    if (replica->lock_partition()->get_latest_snapshot().get_catalog()->cluster_version <
        kFourthClusterVersion) {
      return 0;
    }
    round_bytes += estimate_file_bytes(*replica);
  }
  const auto wal_percent = static_cast<std::uint64_t>(context_.settings.checkpoint_wal_percent);
  return std::min(round_bytes / static_cast<std::uint64_t>(max_ratio),
                  round_bytes * wal_percent / 100);
}

void Checkpointer::update_wal_credit(const WalSizes& sizes) {
  // The random factor is from 1 to 1.1, so that servers do not write at the same time.
  const std::uint64_t interval_bytes =
      compute_min_interval_bytes() * (400 + threshold_percent_) / 500;
  const std::uint64_t credit_bytes =
      interval_bytes - std::min(interval_bytes, get_wal_threshold_bytes());
  // The part that is used remains, so that a smaller graph makes no round overdue.
  wal_credit_bytes_ = std::max(credit_bytes, std::min(wal_credit_bytes_, sizes.releasable_bytes));
}

Checkpointer::WalSizes Checkpointer::compute_wal_sizes() const {
  const std::uint64_t end_offset = wal_.get_end_position().byte_offset;
  std::uint64_t needed_offset = end_offset;
  std::uint64_t horizon_offset = end_offset;
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    const RetainedEpoch& horizon = replica->find_retained_epoch(replica_set_.get_horizon());
    needed_offset = std::min(needed_offset, replica->get_checkpoint().wal_position.byte_offset);
    horizon_offset = std::min(horizon_offset, horizon.wal_position.byte_offset);
  }
  return {horizon_offset - std::min(needed_offset, horizon_offset), end_offset - horizon_offset};
}

bool Checkpointer::is_disk_short(const WalSizes& sizes) const {
  // Early enough that a round normally ends before the throttle stops ingestion.
  const std::optional<DiskSpace> disk = context_.disk.get_space();
  if (!disk || context_.disk.has_room(DiskPriority::kOptional)) return false;
  // Deletes free the space of a checkpoint only through the next one.
  std::uint64_t freed_bytes = sizes.releasable_bytes;
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    freed_bytes += replica->get_checkpoint_graph_bytes() -
                   std::min(replica->get_checkpoint_graph_bytes(), replica->get_graph_bytes());
  }
  return freed_bytes >=
         std::max(disk->get_reserve_bytes(), compute_graph_bytes()) / kMinFreedDivisor;
}

// Epoch timestamps make the age independent of restarts.
bool Checkpointer::has_expired_checkpoint() const {
  const Duration max_age =
      context_.settings.erasure.get_retirement_interval() / 150 * threshold_percent_;
  return std::ranges::any_of(replica_set_.get_replicas(), [&](const auto& entry) {
    return entry.second->get_checkpoint_age_ms(replica_set_.get_horizon()) >= max_age / 1ms;
  });
}

FileScrubber::Callbacks Checkpointer::make_scrubber_callbacks() {
  return {.get_wal = [this] { return &wal_.get_log(); },
          .list_chunk_files =
              [this] {
                std::vector<std::string> paths;
                for (const auto& [partition, replica] : replica_set_.get_replicas()) {
                  const EpochPosition& position = replica->get_checkpoint().position;
                  if (position.epoch == Epoch()) continue;
                  paths.push_back(get_checkpoint_path(context_.get_checkpoint_directory(),
                                                      {partition, position}));
                }
                return paths;
              },
          .on_damage =
              [this](const Error& error, bool is_in_wal) {
                spdlog::error("{}; the next checkpoints will replace the file", error.message);
                if (damaged_position_ || is_repair_round_) return;
                ++context_.metrics.corrupt_file_count;
                damaged_position_ = is_in_wal ? wal_.get_end_position() : WalPosition();
              }};
}

bool Checkpointer::can_repair_damage() const {
  return damaged_position_ && !replica_set_.get_replicas().empty() &&
         std::ranges::all_of(replica_set_.get_replicas(), [&](const auto& entry) {
           return entry.second->find_retained_epoch(replica_set_.get_horizon()).wal_position >=
                  *damaged_position_;
         });
}

void Checkpointer::check_wal_size() {
  const Duration retirement_interval = context_.settings.erasure.get_retirement_interval();
  // The server's periodic calls are too far apart for a short erasure_delay_ms.
  if (retirement_interval / 4 < kMinSpacing) check_timer_.start_if_idle(retirement_interval / 4);
  if (const MonotonicTime now = context_.loop.get_time(); now >= next_retirement_time_) {
    next_retirement_time_ = now + retirement_interval;
    wal_.retire_segments();
  }
  // Removes the spare segments.
  if (!context_.disk.has_room(DiskPriority::kOptional)) trim_wal();
  const WalSizes sizes = compute_wal_sizes();
  const bool needs_space = is_disk_short(sizes);
  if (!producer_ && remaining_partitions_.empty()) update_wal_credit(sizes);
  is_overdue_ = needs_space || sizes.releasable_bytes > get_max_wal_bytes() + wal_credit_bytes_;
  rate_limiter_.set_suspended(is_behind_schedule());
  if (producer_) return;
  const bool is_waiting = context_.loop.get_time() < earliest_start_time_;
  if (!remaining_partitions_.empty()) {
    if (is_behind_schedule() || !is_waiting) start_next_checkpoint();
    return;
  }
  const bool is_wal_large =
      sizes.releasable_bytes > get_wal_threshold_bytes() + wal_credit_bytes_ &&
      sizes.releasable_bytes >= kMinReleasableBytesPerRetainedByte * sizes.retained_bytes;
  is_repair_round_ = !is_waiting && can_repair_damage();
  if (is_repair_round_) damaged_position_.reset();
  if (is_repair_round_ ||
      (!is_waiting && (is_wal_large || is_overdue_ || has_expired_checkpoint())))
    start_round();
}

// A checkpoint is a little smaller than its graph, so a round on schedule ends early.
bool Checkpointer::is_behind_schedule() const {
  if (is_overdue_) return true;
  const auto get_growth = [&](std::uint64_t wal_bytes) {
    return static_cast<double>(wal_bytes - std::min(wal_bytes, round_.start_wal_bytes));
  };
  const double allowance = get_growth(get_max_wal_bytes() + wal_credit_bytes_);
  const double slack = allowance * kScheduleSlack;
  return static_cast<double>(round_.written_bytes) * (allowance - slack) <
         static_cast<double>(round_.graph_bytes) *
             (get_growth(compute_wal_sizes().releasable_bytes) - slack);
}

void Checkpointer::start_round() {
  // A node that has just lost its last replica may still have a large WAL.
  if (replica_set_.get_replicas().empty()) return;
  round_ = {compute_wal_sizes().releasable_bytes, compute_graph_bytes()};
  // A round holds back the horizon, so an early one must not spread over the unused credit.
  wal_credit_bytes_ = std::min(wal_credit_bytes_, round_.start_wal_bytes);
  threshold_percent_ = draw_threshold_percent(context_.loop);
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    remaining_partitions_.push_back(partition);
  }
  const std::size_t replica_count = remaining_partitions_.size();
  const std::chrono::milliseconds spread(compute_graph_bytes() / replica_count /
                                         kSpreadBytesPerMillisecond);
  // The WAL is trimmed only at the end of the round, which erasure therefore waits for.
  const Duration max_spread =
      std::min(kMaxSpread, context_.settings.erasure.get_retirement_interval() / 16);
  checkpoint_spacing_ = std::min<Duration>(spread, max_spread) / replica_count;
  schedule_next_checkpoint(checkpoint_spacing_ * (context_.loop.generate_random() % 1000) / 1000);
}

void Checkpointer::schedule_next_checkpoint(Duration delay) {
  if (is_overdue_ || delay < kMinSpacing || remaining_partitions_.empty()) {
    return start_next_checkpoint();
  }
  earliest_start_time_ = context_.loop.get_time() + delay;
}

void Checkpointer::start_next_checkpoint() {
  earliest_start_time_ = context_.loop.get_time();
  while (!remaining_partitions_.empty()) {
    const auto entry = replica_set_.get_replicas().find(remaining_partitions_.front());
    remaining_partitions_.pop_front();
    // The files of a disputed replica may be its only undamaged state.
    if (entry == replica_set_.get_replicas().end() || entry->second->is_disputed()) continue;
    const ReplicaPtr& replica = entry->second;
    epoch_ = replica->find_retained_epoch(replica_set_.get_horizon());
    const Epoch epoch = epoch_.position.epoch;
    if (epoch <= replica->get_checkpoint().position.epoch) continue;

    producer_ =
        std::make_unique<BatchProducer>(context_.loop, rate_limiter_, EpochPin(replica, epoch),
                                        make_checkpoint_slice_writer(*replica, epoch));
    file_ = std::make_shared<CheckpointFileWriter>(
        context_.file_system, context_.get_checkpoint_directory(),
        CheckpointHeader{replica->get_id(), epoch_.position}, &context_.disk);
    written_bytes_ = 0;
    start_wal_position_ = wal_.get_end_position();
    write_next_batch();
    return;
  }
  trim_wal();
}

void Checkpointer::write_next_batch() {
  producer_->produce_batch([this](std::string batch, bool is_last) {
    if (producer_->get_replica().is_dropped() || producer_->get_replica().is_disputed()) {
      abandon_checkpoint();
      start_next_checkpoint();
      return;
    }
    context_.metrics.checkpoint_written_bytes += batch.size();
    written_bytes_ += batch.size();
    round_.written_bytes += batch.size();
    rate_limiter_.set_suspended(is_behind_schedule());
    run_for_result(
        context_.loop, WorkerQueue::kBulk,
        [file = file_, batch = std::move(batch), is_last]() -> Status {
          RETURN_IF_ERROR(file->append_batch(batch));
          return is_last ? file->commit_checkpoint() : Status();
        },
        [this, is_last, start_time = context_.loop.get_time()](Status status) {
          handle_written(status, is_last, context_.loop.get_time() - start_time);
        });
  });
}

void Checkpointer::continue_after_pause() {
  const Duration remaining_time = pause_end_time_ - context_.loop.get_time();
  const std::uint64_t wal_growth_bytes =
      wal_.get_end_position().byte_offset - start_wal_position_.byte_offset;
  if (is_behind_schedule() || remaining_time <= Duration() ||
      written_bytes_ < kMinBytesPerWalByte * wal_growth_bytes) {
    write_next_batch();
  } else {
    pause_timer_.start_if_idle(std::min(remaining_time, kPauseCheckInterval));
  }
}

void Checkpointer::handle_written(const Status& status, bool is_last, Duration write_time) {
  Replica& replica = producer_->get_replica();
  if (!status) {
    // The previous checkpoint and the WAL are intact, so the replica goes on.
    spdlog::error("checkpoint of partition {} failed and will be retried: {}", replica.get_id(),
                  status.get_error().message);
    ++context_.metrics.checkpoint_failure_count;
    if (is_disk_full(status.get_error()))
      context_.waits.record_wait(WaitingWork::kCheckpointWrite, kRetryDelay + 2s);
    earliest_start_time_ = context_.loop.get_time() + kRetryDelay;
    remaining_partitions_.clear();
    abandon_checkpoint();
  } else if (!is_last) {
    const std::int64_t percent = context_.settings.checkpoint_disk_percent;
    pause_end_time_ =
        context_.loop.get_time() + std::min(write_time * (100 - percent) / percent, kMaxPause);
    continue_after_pause();
  } else {
    ++context_.metrics.checkpoint_count;
    replica.record_checkpoint(epoch_);
    replica.set_checkpoint_file_bytes(written_bytes_);
    producer_.reset();
    file_.reset();
    schedule_next_checkpoint(earliest_start_time_ + checkpoint_spacing_ - context_.loop.get_time());
  }
}

void Checkpointer::abandon_checkpoint() {
  producer_.reset();
  // The next start removes the file if this fails.
  context_.loop.run_on_worker(
      WorkerQueue::kBulk, [file = std::move(file_)] { (void)file->abandon_checkpoint(); }, [] {});
}

void Checkpointer::trim_wal() {
  WalPosition needed_position = wal_.get_synced_position();
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    needed_position = std::min(needed_position, replica->get_checkpoint().wal_position);
  }
  // The WAL grows by about the threshold until the next trim.
  wal_.trim_to(needed_position, get_wal_threshold_bytes() + wal_credit_bytes_);
}

}  // namespace epochgraph::storage
