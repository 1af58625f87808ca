// Limits how far the log may run ahead of the partitions (journal/epoch-protocol.md).
//
// Each partition has a window: what it applies in the target lag, at its measured rate. Every
// progress report moves the window, so admission follows the slowest partition smoothly. A stalled
// partition has no window and counts only against the byte budget. After it resumes, its backlog
// may stay but not grow.
//
// Offsets are cumulative sizes of log entries.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "rpc/resource_headroom.h"
#include "sequencer/feed/progress_table.h"
#include "sequencer/settings.h"

namespace epochgraph {

struct PartitionLoad {
  std::uint64_t durable_offset = 0;  // On a majority of the replicas.
  bool is_stalled = false;  // No majority is working on the log. A slow partition is not stalled.
};

enum class ThrottleReason : std::uint8_t {
  kSlowPartition,
  kUnclosedBytes,
  kSlowCommit,
  kLogSize,
  kResource,
};

struct IngestLimit {
  // A batch is admitted while the log ends before this offset.
  std::uint64_t end_offset = 0;
  ThrottleReason reason = ThrottleReason::kSlowCommit;
  PartitionId partition;  // For kSlowPartition and kUnclosedBytes.
  // For kResource.
  std::string server_name;
  Headroom headroom;
};

struct IngestLimits {
  IngestLimit any_batch;
  // A batch that adds data must also end before this limit.
  IngestLimit growth{kUnlimitedLogBytes};
};

std::string describe_limit(const IngestLimit& limit);

struct LogOffsets {
  std::uint64_t first = 0;
  std::uint64_t committed = 0;
  std::uint64_t end = 0;
  double recent_bytes_per_second = 0;  // A new leader's first estimate of each partition's rate.
};

class Throttle {
 public:
  // `settings` outlives the throttle.
  explicit Throttle(const SequencerSettings& settings) : settings_(settings) {}

  // `end_offset` includes the uncommitted entries and the open epoch.
  IngestLimits compute_limits(const EpochHistory& history, const ProgressTable& progress,
                              std::uint64_t end_offset, MonotonicTime now);
  // The limit without memory and disk space. `loads` is indexed by PartitionId.
  IngestLimit compute_limit(std::span<const PartitionLoad> loads, const LogOffsets& log,
                            MonotonicTime now);

 private:
  struct Window {
    MonotonicTime sample_time;
    std::uint64_t sample_offset = 0;
    double bytes_per_second = 0;
    std::uint64_t durable_offset = 0;
    std::uint64_t inherited_bytes = 0;  // What remains of the backlog of a stall.
    int advance_count = 0;              // Of durable_offset, since sample_time.
  };

  std::uint64_t update_window(Window& window, const PartitionLoad& load, std::uint64_t end_offset,
                              MonotonicTime now) const;

  const SequencerSettings& settings_;
  std::vector<Window> windows_;
};

}  // namespace epochgraph
