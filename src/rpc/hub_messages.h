// How the sequencer leader learns which hubs to split and to merge, and reads the latter's edges.
// These messages require cluster version 4.
#pragma once

#include <cstdint>
#include <vector>

#include "model/edge_copy.h"
#include "rpc/message_types.h"

namespace epochgraph {

struct SplitCandidate {
  NodeKey key;
  Epoch applied_epoch;  // Of the reporting replica, which knows of no later delete.
};

struct SplitNodeLoad {
  NodeKey key;
  PartitionId partition;
  // The partition's share of the node's degree over hub_split_degree, plus its share of the update
  // rate over a quarter of hub_split_updates_per_second.
  double threshold_ratio = 0;
};

// Sent to every sequencer a few times per second, unless it is empty. Only the leader uses it.
struct HubStatistics {
  static constexpr MessageType kType = MessageType::kHubStatistics;
  // Unsplit nodes above the server's size or update rate threshold, the busiest first.
  std::vector<SplitCandidate> split_candidates;
  std::vector<SplitNodeLoad> loads;
};

// A replica that cannot answer at once sends nothing.
struct EdgePageRequest {
  static constexpr MessageType kType = MessageType::kEdgePageRequest;
  std::uint64_t request_id = 0;  // Random.
  EdgePageQuery query;
};

struct EdgePageReply {
  static constexpr MessageType kType = MessageType::kEdgePageReply;
  std::uint64_t request_id = 0;
  EdgePage page;
};

}  // namespace epochgraph
