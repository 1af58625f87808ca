// Totals and latencies of one front end's queries, by query set and name, or by text for those
// without a name.
// Threads: the event loop's.
#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>

#include "gateway/query/query_types.h"
#include "rpc/statistics_messages.h"

namespace epochgraph {

class QueryStatistics {
 public:
  // Separate limits, so that texts with inlined values cannot evict a named query.
  static constexpr std::size_t kMaxNamedCount = 512;
  static constexpr std::size_t kMaxUnnamedCount = 256;

  void record_statement(const StatementRecord& record);
  QueryStatisticsReport make_report() const;

 private:
  struct Entry {
    QueryTotals totals;
    std::uint64_t recent_call_count = 0;  // Halved by each eviction from its table.
    std::uint64_t last_call_number = 0;
  };
  using Table = absl::node_hash_map<std::uint64_t, Entry>;  // By the hash of the name or text.

  // Removes the quarter of `table` with the fewest recent calls.
  void evict_entries(Table& table);

  Table named_entries_;
  Table unnamed_entries_;
  std::uint64_t call_count_ = 0;
  std::uint64_t omitted_call_count_ = 0;
};

inline constexpr std::size_t kMaxReportedQueryCount = 1000;

// Adds `source` to `target`, sorts by decreasing CPU time, and keeps kMaxReportedQueryCount
// entries, named ones first.
void merge_reports(QueryStatisticsReport source, QueryStatisticsReport& target);
// Within 7% of the latency that the share `quantile` of the started calls did not exceed.
// 0 if none has started.
Duration estimate_latency(const QueryTotals& totals, double quantile);

}  // namespace epochgraph
