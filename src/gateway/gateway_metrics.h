// The gateway's counters. docs/monitoring.md describes them.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>

#include "base/metric_writer.h"

namespace epochgraph {

// By the error's name in the public interface.
using ErrorCounts = std::map<std::string_view, std::uint64_t>;

// Of one QueryFrontend.
struct QueryMetrics {
  std::uint64_t query_count = 0;
  std::uint64_t unclosed_query_count = 0;
  std::uint64_t low_priority_query_count = 0;
  std::uint64_t worker_query_count = 0;
  std::uint64_t slow_query_count = 0;
  std::uint64_t round_count = 0;
  std::uint64_t edge_count = 0;
  ErrorCounts query_error_counts;
  LatencyHistogram query_latency;

  std::uint64_t read_count = 0;
  std::uint64_t hedged_read_count = 0;
  std::uint64_t retried_read_count = 0;
  std::uint64_t refused_read_count = 0;

  void write_metrics(MetricWriter& writer) const;
};

struct IngestMetrics {
  std::uint64_t submitted_event_count = 0;
  ErrorCounts ingest_error_counts;
  LatencyHistogram ingest_latency;
  LatencyHistogram receive_latency;
  LatencyHistogram parse_latency;
  LatencyHistogram accept_latency;

  void write_metrics(MetricWriter& writer) const;
};

}  // namespace epochgraph
