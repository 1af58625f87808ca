// Settings of the gateway role.
#pragma once

#include <cstdint>

#include "base/settings.h"
#include "query/query_settings.h"

namespace epochgraph {

struct GatewaySettings {
  std::int64_t probe_interval_ms = 20;
  std::int64_t leader_timeout_ms = 100;
  std::int64_t max_ready_age_ms = 2000;
  std::int64_t max_ingest_bytes = std::int64_t{512} << 20;
  std::int64_t max_concurrent_queries = 4096;
  std::int64_t max_low_priority_queries = 8;
  std::int64_t max_pending_queries = 65'536;
  std::int64_t max_pending_query_bytes = std::int64_t{1} << 30;
  std::int64_t max_statements_per_request = 1000;
  std::int64_t max_request_events_bytes = std::int64_t{1} << 20;
  std::int64_t max_query_set_bytes = std::int64_t{8} << 20;
  bool spread_reads = true;
  std::int64_t min_hedge_delay_ms = 5;
  std::int64_t hedge_budget_percent = 10;
  std::int64_t slow_query_ms = 1000;
  QuerySettings query;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("probe_interval_ms", probe_interval_ms,
                  "Interval between freshness probes; age_ms overestimates by up to this much. It "
                  "is at least 0.25 ms per gateway, up to half of leader_timeout_ms.");
    visitor.visit("leader_timeout_ms", leader_timeout_ms,
                  "Silence of the sequencer leader after which probes go to every member.");
    visitor.visit("max_ready_age_ms", max_ready_age_ms,
                  "Age of the newest committed epoch above which /readyz fails.");
    visitor.visit("max_ingest_bytes", max_ingest_bytes,
                  "Memory for events that are not yet accepted; further requests get 429.");
    visitor.visit("max_concurrent_queries", max_concurrent_queries,
                  "Upper bound of the adaptive number of queries that execute at once.");
    visitor.visit("max_low_priority_queries", max_low_priority_queries,
                  "Expensive queries that execute at once, but at least one for each worker.");
    visitor.visit("max_pending_queries", max_pending_queries,
                  "Queries that may be waiting or executing; further requests get 429.");
    visitor.visit("max_pending_query_bytes", max_pending_query_bytes,
                  "Memory for the text and parameters of those queries.");
    visitor.visit("max_statements_per_request", max_statements_per_request,
                  "Queries in one request to /v1/queries.");
    visitor.visit("max_request_events_bytes", max_request_events_bytes,
                  "JSON of the events in one request to /v1/queries.");
    visitor.visit("max_query_set_bytes", max_query_set_bytes, "Size of all query sets together.");
    visitor.visit("spread_reads", spread_reads,
                  "Gateways prefer different replicas of a partition. `cluster start` turns it off "
                  "if storage nodes far outnumber the CPUs, so that fewer of them are busy.");
    visitor.visit("min_hedge_delay_ms", min_hedge_delay_ms,
                  "Shortest wait before a read is repeated on another replica.");
    visitor.visit("hedge_budget_percent", hedge_budget_percent,
                  "Hedged reads as a share of all reads, in the long run.");
    visitor.visit("slow_query_ms", slow_query_ms, "Duration from which a query is logged.");
    query.visit_settings(visitor);
  }
};

}  // namespace epochgraph
