// Limits how far the log may run ahead of the partitions (journal/design/epoch-protocol.md).
//
// Each partition has a window: what it applies in the target lag, at its measured rate. Every
// progress report moves the window, so admission follows the slowest partition smoothly. A stalled
// partition has no window and counts only against the byte budget. After it resumes, freshness
// comes first: its backlog shrinks, and new events may prolong the catch-up by only about 2 s.
//
// Offsets are cumulative sizes of log entries.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "resources/resource_headroom.h"
#include "sequencer/admission/batch_cost.h"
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

// The limit of each field of a BatchCost. The surcharges of the admitted batches have lowered them.
struct CostLimits {
  BatchCost compute_room(std::uint64_t end_offset) const;
  // The limit that leaves the least room after a batch of `cost`.
  const IngestLimit& find_tightest(const BatchCost& cost) const;
  void charge_surcharge(const BatchCost& cost);

  IngestLimit log{kUnlimitedLogBytes};
  IngestLimit memory{kUnlimitedLogBytes};
  IngestLimit disk{kUnlimitedLogBytes};
};

struct IngestLimits {
  BatchRoom compute_room(std::uint64_t end_offset) const {
    return {growth_costs.compute_room(end_offset), any_batch_costs.compute_room(end_offset)};
  }
  // The limit that a batch of `cost` exceeds most.
  const IngestLimit& find_tightest(const BatchCost& cost, bool adds_data) const {
    return (adds_data ? growth_costs : any_batch_costs).find_tightest(cost);
  }

  IngestLimit any_batch;
  // The tightest of `growth_costs` when they were computed.
  IngestLimit growth{kUnlimitedLogBytes};
  // A batch must also end before these; the former apply only if it adds data.
  CostLimits growth_costs;
  CostLimits any_batch_costs;
};

std::string describe_limit(const IngestLimit& limit);
// Why a batch of `cost` is not admitted.
std::string describe_limit(const IngestLimits& limits, const BatchCost& cost, bool adds_data);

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

  // `end_offset` includes the uncommitted entries and the open epoch. Requires that `history` has
  // all entries of earlier terms.
  IngestLimits compute_limits(const EpochHistory& history, std::span<const ServerId> voters,
                              const ProgressTable& progress, std::uint64_t end_offset,
                              MonotonicTime now);
  // Lowers `limits` by the surcharge of a batch in the epoch that starts at `epoch_offset`.
  void charge_batch(std::uint64_t epoch_offset, const BatchCost& cost, IngestLimits& limits);
  // The sum over the calls of charge_batch since the last call, for the epoch's entry.
  Surcharge take_epoch_surcharge() { return std::exchange(epoch_surcharge_, {}); }
  // The limit without memory and disk space. `loads` is indexed by PartitionId.
  IngestLimit compute_limit(std::span<const PartitionLoad> loads, const LogOffsets& log,
                            MonotonicTime now);

 private:
  struct Window {
    MonotonicTime sample_time;
    std::uint64_t sample_offset = 0;
    double bytes_per_second = 0;
    std::uint64_t durable_offset = 0;
    std::uint64_t inherited_bytes = 0;   // What remains of the backlog of a stall.
    std::uint64_t stall_end_offset = 0;  // The log's end when that stall ended.
    int advance_count = 0;               // Of durable_offset, since sample_time.
  };

  void load_earlier_surcharges(const EpochHistory& history);
  std::uint64_t update_window(Window& window, const PartitionLoad& load, std::uint64_t end_offset,
                              MonotonicTime now) const;

  const SequencerSettings& settings_;
  std::vector<Window> windows_;
  CostLedger ledger_;
  bool has_earlier_surcharges_ = false;
  Surcharge epoch_surcharge_;
};

}  // namespace epochgraph
