#include "graph/partials/warming_schedule.h"

#include <algorithm>

#include "graph/store.h"

namespace epochgraph::graph_internal {
namespace {

// A replica builds its aggregates in its second read, so the intervals start short and double.
constexpr TimestampMs kMinIntervalMs = 250;
constexpr TimestampMs kMaxIntervalMs = 10'000;
// Aggregates are freed once the horizon passes their last read, and a request may be lost.
constexpr TimestampMs kMinRequestsPerRetention = 4;
// The first read after a failover applies this many changes in about a millisecond.
constexpr std::uint64_t kMaxChangeCount = 2048;
// A shorter list is scanned in under half a millisecond.
constexpr std::size_t kMinBlockCount = 128;

}  // namespace

void WarmingSchedule::record_read(const Store& store, const AdjacencyList& list) {
  const TimestampMs time = store.epochs.back().timestamp;
  if (time - request_time_ < interval_ms_ && change_count_ < kMaxChangeCount) return;
  const RowLayout& layout = store.layouts[list.get_key().edge_type.value];
  if (list.row_count < kMinBlockCount * get_max_row_count(layout.get_column_count())) return;
  const TimestampMs retention_ms = time - store.epochs.front().timestamp;
  interval_ms_ = std::clamp(std::min(2 * interval_ms_, retention_ms / kMinRequestsPerRetention),
                            kMinIntervalMs, kMaxIntervalMs);
  request_time_ = time;
  change_count_ = 0;
  ++thread_warming_request_count;
}

}  // namespace epochgraph::graph_internal
