// The version and the metrics of any server. A gateway gathers them for /v1/status and /metrics.
#pragma once

#include <cstdint>
#include <string>

#include "base/metrics.h"
#include "rpc/log_messages.h"
#include "rpc/message_types.h"

namespace epochgraph {

// Every server answers at once, whatever its roles and their state.
struct ServerReportRequest {
  static constexpr MessageType kType = MessageType::kServerReportRequest;
  std::uint64_t request_id = 0;
  bool include_metrics = false;
};

struct ServerReport {
  static constexpr MessageType kType = MessageType::kServerReport;
  std::uint64_t request_id = 0;
  std::string version;
  // Of the process and of all its roles. The gateway adds the label "node".
  MetricSamples metrics;
  std::vector<ReplicaProgress> replicas;  // For the status while no sequencer knows them.
  bool is_link_faulty = false;            // See gateway/status/link_monitor.h.
};

}  // namespace epochgraph
