// Chooses the priority of a lagging source that no bounded query waits for by default. It is
// backfill, unless the share of backfill is too small to catch up with the topic. It does no I/O.
#pragma once

#include <cstdint>
#include <optional>

#include "rpc/gateway_messages.h"

namespace epochgraph {

// Sums over the partitions of a topic.
struct OffsetTotals {
  std::int64_t saved_offset = 0;
  std::int64_t end_offset = 0;
};

class CatchUpPriority {
 public:
  static constexpr Duration kSampleInterval = 10s;

  bool is_sample_due(MonotonicTime now) const {
    return !sample_ || now - sample_->time >= kSampleInterval;
  }
  // Requires that the source has had get_priority() since the last sample.
  void add_sample(const OffsetTotals& totals, MonotonicTime now);
  IngestPriority get_priority() const { return priority_; }

 private:
  struct Sample {
    OffsetTotals totals;
    MonotonicTime time;
  };

  std::optional<Sample> sample_;
  double backfill_rate_ = 0;  // Offsets per second, in the last interval as backfill.
  IngestPriority priority_ = IngestPriority::kBackfill;
};

}  // namespace epochgraph
