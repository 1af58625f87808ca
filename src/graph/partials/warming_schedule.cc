#include "graph/partials/warming_schedule.h"

#include <algorithm>

#include "graph/partials/background_build.h"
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

}  // namespace

void WarmingSchedule::record_read(const Store& store, const NodeKey& node,
                                  const AdjacencyList& list) {
  const TimestampMs time = store.epochs.back().timestamp;
  if (time - request_time_ < interval_ms_ && change_count_ < kMaxChangeCount) return;
  if (thread_background_build != nullptr || !is_long_list(store, list)) return;
  const TimestampMs retention_ms = time - store.epochs.front().timestamp;
  interval_ms_ = std::clamp(std::min(2 * interval_ms_, retention_ms / kMinRequestsPerRetention),
                            kMinIntervalMs, kMaxIntervalMs);
  request_time_ = time;
  change_count_ = 0;
  if (id_ == 0) id_ = store.partials.allocate_id();
  thread_warming_request = {store.id, {node, list.get_key(), list.row_count}, id_};
  ++thread_warming_request_count;
}

}  // namespace epochgraph::graph_internal
