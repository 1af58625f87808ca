// Decides when the other replicas of a partition should repeat a read that has used stored
// aggregates or a sliding window, so that theirs are current when this one fails.
// See journal/design/replica-warming.md.
// Threads: that of the read, which holds the mutex of the owner.
#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/time.h"
#include "graph/partials/long_lists.h"

namespace epochgraph {

// Increased by each read of this thread that the other replicas should repeat.
constinit inline thread_local std::uint64_t thread_warming_request_count = 0;

// Identifies a set of tiles or a sliding window.
struct AggregateUse {
  PartitionId partition;
  LongList list;
  std::uint64_t id = 0;  // Unique in the replica.
};
// The subject of the last increase.
constinit inline thread_local AggregateUse thread_warming_request;

namespace graph_internal {

class WarmingSchedule {
 public:
  // For each logged change that the owner applies.
  void count_change() { ++change_count_; }
  void record_read(const Store& store, const NodeKey& node, const AdjacencyList& list);

 private:
  std::uint64_t id_ = 0;          // Set by the first request.
  TimestampMs request_time_ = 0;  // That of the applied epoch, at the last request.
  TimestampMs interval_ms_ = 0;
  std::uint64_t change_count_ = 0;  // Since the last request.
};

}  // namespace graph_internal
}  // namespace epochgraph
