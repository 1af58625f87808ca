// A gateway's view of the cluster, as /v1/status reports it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace epochgraph {

struct ReplicaSummary {
  std::string node;
  std::string state;  // "serving", "recovering" or "down".
  Epoch applied_epoch;
  Epoch durable_epoch;
  bool is_learner = false;
};

struct PartitionSummary {
  PartitionId id;
  std::vector<ReplicaSummary> replicas;
};

struct SequencerSummary {
  std::string node;
  std::string state;
  std::int64_t clock_skew_ms = 0;
  std::int64_t recent_clock_step_ms = 0;
};

struct NodeSummary {
  std::string node;
  std::vector<std::string> roles;
  std::string state;
  std::string version;  // Empty if the server has never answered this gateway.
};

struct StreamSummary {
  std::string name;
  std::uint64_t accepted_seq = 0;
  std::uint64_t acknowledged_seq = 0;
  std::int64_t lag_ms = 0;   // How long the oldest unacknowledged event has waited.
  std::int64_t idle_ms = 0;  // Since the stream's last accepted event.
  std::string last_error;
};

// The Bolt addresses of the gateways that a client should use.
struct BoltRoutes {
  std::vector<std::string> routers;  // For the next table.
  std::vector<std::string> readers;
  bool are_ready = false;  // Otherwise no gateway is known to be ready.
};

struct ClusterSummary {
  // What is wrong, the cause first. Empty if the cluster is healthy.
  std::vector<std::string> problems;
  Epoch closed_epoch;
  Epoch committed_epoch;
  Epoch oldest_readable_epoch;
  std::optional<std::int64_t> age_ms;  // Of `closed_epoch`; absent before the first probe.
  std::string leader;                  // Empty if no leader answers.
  std::optional<PartitionId> blocking_partition;
  std::string throttle_reason;  // Empty if ingestion is not throttled.
  std::vector<SequencerSummary> sequencers;
  std::vector<PartitionSummary> partitions;
  std::vector<StreamSummary> streams;  // A bounded selection of `stream_count`.
  std::size_t stream_count = 0;
  std::uint32_t cluster_version = 0;
  std::vector<NodeSummary> nodes;
};

}  // namespace epochgraph
