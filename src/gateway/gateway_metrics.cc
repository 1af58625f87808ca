#include "gateway/gateway_metrics.h"

namespace epochgraph {
namespace {

// Every listed code starts at 0, so that a rate() over it sees the first error.
void write_error_counts(MetricWriter& writer, std::string_view name, std::string_view help,
                        ErrorCounts counts) {
  for (const ErrorCode code : {ErrorCode::kThrottled, ErrorCode::kUnavailable,
                               ErrorCode::kDeadlineExceeded, ErrorCode::kInternal}) {
    counts.try_emplace(get_error_name(code), 0);
  }
  for (const auto& [code, count] : counts) {
    writer.add_counter(name, help, count, {{"code", std::string(code)}});
  }
}

}  // namespace

void QueryMetrics::write_metrics(MetricWriter& writer) const {
  writer.add_counter("queries_total", "Queries that ended, with a result or an error.",
                     query_count);
  write_error_counts(writer, "query_errors_total", "Queries that failed, by error code.",
                     query_error_counts);
  writer.add_counter("query_unclosed_total", "Query requests that read an unclosed epoch.",
                     unclosed_query_count);
  writer.add_counter("query_low_priority_total", "Queries that were moved to low priority.",
                     low_priority_query_count);
  writer.add_counter("query_worker_total",
                     "Queries that a long evaluation moved to a worker thread.",
                     worker_query_count);
  writer.add_counter("query_slow_total", "Query requests that took slow_query_ms or longer.",
                     slow_query_count);
  writer.add_counter("query_rounds_total", "Sequential rounds of sub-requests.", round_count);
  writer.add_counter("query_edges_total", "Edges that queries read.", edge_count);
  writer.add_histogram("query_duration_seconds", "Time from a query request to its reply.",
                       query_latency);
  writer.add_counter("query_sub_requests_total", "Sub-requests, without retries and hedges.",
                     read_count);
  writer.add_counter("query_hedges_total", "Sub-requests repeated because a replica was slow.",
                     hedged_read_count);
  writer.add_counter("query_retries_total",
                     "Sub-requests repeated after a refusal or a connection loss.",
                     retried_read_count);
  writer.add_counter("query_refusals_total", "Sub-requests that a replica refused.",
                     refused_read_count);
}

void IngestMetrics::write_metrics(MetricWriter& writer) const {
  writer.add_counter("ingest_events_total", "Events of accepted requests, replays included.",
                     submitted_event_count);
  write_error_counts(writer, "ingest_errors_total",
                     "Ingestion requests that failed, by error code.", ingest_error_counts);
  writer.add_histogram("ingest_duration_seconds", "Time from an ingestion request to its reply.",
                       ingest_latency);
  writer.add_histogram(
      "ingest_receive_seconds",
      "Time from an ingestion request's first byte until the main loop has its body.",
      receive_latency);
  writer.add_histogram("ingest_parse_seconds", "Time to parse a body, with the wait for a thread.",
                       parse_latency);
  writer.add_histogram("ingest_accept_seconds",
                       "Time from a parsed batch to the leader's acceptance.", accept_latency);
}

}  // namespace epochgraph
