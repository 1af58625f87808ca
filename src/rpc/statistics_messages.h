// A gateway gathers the query statistics of all gateways. From cluster version 4 on.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "base/codec.h"
#include "base/time.h"
#include "base/trailing_field.h"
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
  std::string query_set_name;  // Empty without a `name`. Encoded only in StatisticsDetails.

  static auto tie_encoded_fields(auto& totals) {
    return std::tie(totals.name, totals.text, totals.call_count, totals.error_count,
                    totals.timeout_count, totals.cpu_time, totals.edge_count,
                    totals.latency_counts);
  }
  void encode(ByteWriter& writer) const {
    std::apply([&](const auto&... field) { (encode_value(writer, field), ...); },
               tie_encoded_fields(*this));
  }
  void decode(ByteReader& reader) {
    std::apply([&](auto&... field) { (decode_value(reader, field), ...); },
               tie_encoded_fields(*this));
  }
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

// From cluster version 5 on.
struct StatisticsDetails {
  TimestampMs start_time = 0;                // Of the gateway, or of its last reset.
  std::vector<std::string> query_set_names;  // One for each query of the report.
};

struct QueryStatisticsReply {
  static constexpr MessageType kType = MessageType::kQueryStatisticsReply;
  std::uint64_t request_id = 0;
  QueryStatisticsReport report;
  TrailingField<StatisticsDetails> details;
};

}  // namespace epochgraph
