// A gateway gathers the query statistics of all gateways. From cluster version 4 on.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "rpc/message_types.h"

namespace epochgraph {

struct QueryTotals {
  std::string name;  // Empty for queries without one, which `text` identifies.
  std::string text;  // Only its start, if it is long.
  std::uint64_t call_count = 0;
  std::uint64_t error_count = 0;  // Includes `timeout_count`.
  std::uint64_t timeout_count = 0;
  Duration cpu_time{};
  std::uint64_t edge_count = 0;
  std::vector<std::uint64_t> latency_counts;  // By bucket; see gateway/scorer/query_statistics.cc.
};

struct QueryStatisticsReport {
  std::vector<QueryTotals> queries;
  std::uint64_t omitted_call_count = 0;  // Of the entries that were evicted or did not fit.
};

struct QueryStatisticsRequest {
  static constexpr MessageType kType = MessageType::kQueryStatisticsRequest;
  std::uint64_t request_id = 0;
  bool is_reset = false;  // Clears the statistics instead of reporting them.
};

struct QueryStatisticsReply {
  static constexpr MessageType kType = MessageType::kQueryStatisticsReply;
  std::uint64_t request_id = 0;
  QueryStatisticsReport report;
};

}  // namespace epochgraph
