// Writes checkpoints at the horizon, one replica at a time, and trims the WAL behind them. The
// epochs above the horizon stay in the WAL, so they are readable again after a restart.
// A round of checkpoints is spread over time. Each one pauses in proportion to the time that its
// writes take, so it backs off when the disk is busy, also because of other processes; but not
// while it lags behind the WAL's growth, or behind a schedule that ends the round before the WAL
// reaches checkpoint_max_wal_bytes. Above that, the round is overdue and runs without any delay.
// That also holds while the disk is nearly full. With large replicas, the threshold and that limit
// rise until the checkpoints write at most checkpoint_max_write_ratio times as much as the WAL.
// A round also starts once a checkpoint is so old that deleted data in it must be erased, and
// once it would replace a damaged file.
// Threads: the event loop's.
#pragma once

#include <deque>
#include <memory>

#include "storage/log/wal_appender.h"
#include "storage/recovery/batch_producer.h"
#include "storage/recovery/checkpoint_file.h"
#include "storage/replica_set.h"
#include "wal/file_scrubber.h"

namespace epochgraph::storage {

class Checkpointer {
 public:
  Checkpointer(StorageContext& context, const ReplicaSet& replica_set, WalAppender& wal);

  // Starts a round of checkpoints if it would release enough of the WAL. Called periodically.
  void check_wal_size();

 private:
  struct WalSizes {
    std::uint64_t releasable_bytes = 0;  // Below the horizon.
    std::uint64_t retained_bytes = 0;
  };

  struct RoundProgress {
    std::uint64_t start_wal_bytes = 0;  // Releasable ones.
    std::uint64_t graph_bytes = 0;
    std::uint64_t written_bytes = 0;
  };

  WalSizes compute_wal_sizes() const;
  std::uint64_t compute_graph_bytes() const;
  // These three are without wal_credit_bytes_.
  std::uint64_t get_max_wal_bytes() const;
  std::uint64_t compute_proportional_wal_bytes() const;
  std::uint64_t get_wal_threshold_bytes() const;
  // The WAL between two rounds that checkpoint_max_write_ratio requires.
  std::uint64_t compute_min_interval_bytes() const;
  void update_wal_credit(const WalSizes& sizes);
  // True if a round would free space that the throttle needs.
  bool is_disk_short(const WalSizes& sizes) const;
  bool has_expired_checkpoint() const;
  FileScrubber::Callbacks make_scrubber_callbacks();
  // True if checkpoints at the horizon would replace the damaged file.
  bool can_repair_damage() const;
  // True if the round has used more of its allowance of WAL than it has written of the graph.
  bool is_behind_schedule() const;
  void start_round();
  // Starts it in a later check_wal_size if `delay` is at least the period of those calls.
  void schedule_next_checkpoint(Duration delay);
  void start_next_checkpoint();
  void write_next_batch();
  void handle_written(const Status& status, bool is_last, Duration write_time);
  void continue_after_pause();
  void abandon_checkpoint();
  void trim_wal();

  StorageContext& context_;
  const ReplicaSet& replica_set_;
  WalAppender& wal_;
  RateLimiter rate_limiter_;
  // From 100 to 149, drawn for each round, so that servers do not write at the same time.
  std::uint64_t threshold_percent_;
  // What the threshold and the maximum of the WAL gain through checkpoint_max_write_ratio.
  std::uint64_t wal_credit_bytes_ = 0;
  MonotonicTime earliest_start_time_;
  MonotonicTime next_retirement_time_;
  std::deque<PartitionId> remaining_partitions_;
  Duration checkpoint_spacing_{};
  RoundProgress round_;
  bool is_overdue_ = false;
  // The checkpoint in progress.
  RetainedEpoch epoch_;
  std::unique_ptr<BatchProducer> producer_;
  std::shared_ptr<CheckpointFileWriter> file_;
  std::uint64_t written_bytes_ = 0;
  WalPosition start_wal_position_;
  MonotonicTime pause_end_time_;
  OwnedTimer check_timer_;
  OwnedTimer pause_timer_;
  // Set while a damaged file awaits its round. The checkpoints must pass this position.
  std::optional<WalPosition> damaged_position_;
  bool is_repair_round_ = false;
  FileScrubber scrubber_{context_.loop, context_.file_system, make_scrubber_callbacks()};
};

}  // namespace epochgraph::storage
