// Trims the log and the history to a snapshot. Each member decides for itself.
//
// It never trims past the closed epoch, or past what a majority of every partition's live replicas
// would have after a power loss. Beyond that it keeps
// - what a replica needs that is making progress, such as a running copy;
// - the epochs above the horizon;
// - up to catch_up_log_bytes for any other replica.
// It releases these before the log would throttle ingestion at max_log_bytes, those for replicas
// also before it would reach the disk's reserve, and the others at half of that reserve
// if a majority has more space.
// Ownership: the constructor's arguments outlive the trimmer.
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "resources/disk_budget.h"
#include "sequencer/feed/progress_table.h"
#include "sequencer/log/history_files.h"
#include "sequencer/log/raft_driver.h"

namespace epochgraph {

class LogTrimmer {
 public:
  LogTrimmer(const SequencerSettings& settings, RaftDriver& driver, EpochHistory& history,
             const ProgressTable& progress, HistoryFiles& history_files, const DiskAccount& disk)
      : settings_(settings),
        driver_(driver),
        history_(history),
        progress_(progress),
        history_files_(history_files),
        disk_(disk) {}

  // Call about once a second.
  void trim_log(MonotonicTime now);

 private:
  struct LogLease {
    Epoch epoch;
    MonotonicTime expiry_time;
  };

  // Whether an entry since the previous call may have replaced a source's definition.
  bool detect_definition_change();
  // The log bytes that a trim must release to justify its snapshot.
  std::uint64_t compute_min_released_bytes() const;
  // Returns the oldest epoch that a lease keeps.
  Epoch renew_leases(MonotonicTime now);
  // The newest index to which the log may be trimmed as far as the three optional parts go.
  raft::LogIndex compute_retained_index(MonotonicTime now);
  bool is_majority_above_disk_reserve(MonotonicTime now) const;
  // The oldest index after which the log has at most `byte_count` bytes.
  raft::LogIndex find_budget_index(std::uint64_t byte_count) const;

  const SequencerSettings& settings_;
  RaftDriver& driver_;
  EpochHistory& history_;
  const ProgressTable& progress_;
  HistoryFiles& history_files_;
  const DiskAccount& disk_;
  std::map<std::pair<PartitionId, ServerId>, LogLease> leases_;
  std::optional<MonotonicTime> next_retirement_time_;
  raft::LogIndex checked_index_ = 0;  // By detect_definition_change.
  // A changed definition forces two trims: one retires the segments, which end at or before
  // `retired_index_`, and one removes them.
  bool has_new_definition_ = false;
  raft::LogIndex retired_index_ = 0;
  Epoch previous_restart_epoch_;
  MonotonicTime trim_time_;
  std::size_t snapshot_bytes_ = 0;
};

}  // namespace epochgraph
