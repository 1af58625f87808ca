// The progress of Snapshot::advance_neighbor_count. It stays exact while later epochs are applied
// and maintenance runs, but unlike a ScanCursor it is too large to send to another replica.
#pragma once

#include <optional>

#include "graph/adjacency/neighbor_counter.h"

namespace epochgraph {

struct NeighborCount {
  enum class Phase : std::uint8_t { kStart, kScanning, kCounting, kDone };

  bool is_done() const { return phase == Phase::kDone; }

  Phase phase = Phase::kStart;
  graph_internal::EdgeKey position = graph_internal::kMinEdgeKey;
  graph_internal::NeighborCounter counter;
  std::optional<std::uint64_t> result;  // Stays nullopt if there are too many edges.
};

}  // namespace epochgraph
