// Spreads the backlog of a short interruption of heavy ingestion, such as an election or a
// producer's failover. Admitted at once, it would saturate the storage servers' cores and delay
// queries (journal/design/failover-latency.md).
//
// The limit derives from the rate before the interruption, and ends when that backlog is repaid, so
// it cannot hold back a producer for long. Offsets are cumulative sizes of log entries.
#pragma once

#include <cstdint>
#include <optional>

#include "sequencer/log/epoch_history.h"
#include "sequencer/settings.h"

namespace epochgraph {

class CatchUpPacer {
 public:
  // The arguments outlive the pacer.
  CatchUpPacer(const SequencerSettings& settings, const EpochHistory& history)
      : settings_(settings), history_(history) {}

  // Call before admitting a batch to a log that ends at `end_offset`. Returns the time at which the
  // batch may be admitted.
  MonotonicTime compute_admission_time(std::uint64_t end_offset, MonotonicTime now);

 private:
  struct CatchUp {
    MonotonicTime start_time;
    MonotonicTime end_time;
    std::uint64_t start_offset = 0;
    double bytes_per_second = 0;
  };

  std::optional<CatchUp> plan_catch_up(std::uint64_t end_offset, MonotonicTime now) const;

  const SequencerSettings& settings_;
  const EpochHistory& history_;
  std::optional<MonotonicTime> last_call_time_;
  std::optional<CatchUp> catch_up_;
};

}  // namespace epochgraph
