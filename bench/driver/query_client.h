// Sends queries, one per request, and measures each from its scheduled send time.
// Threads: one thread per client; a run uses several clients.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "bench/driver/event_producer.h"
#include "bench/driver/sample.h"

namespace epochgraph::bench {

struct QueryClientOptions {
  double rate = 0;  // Open loop: Poisson arrivals per second.
  // If not 0, a closed loop with this many queries in flight replaces the open loop.
  std::size_t concurrency = 0;
  std::size_t connections_per_endpoint = 32;
  // Queries that are due together share one write, up to this many.
  std::size_t pipeline_depth = 8;
  // Due queries wait up to this long for others, where packets are costly. It counts as latency.
  std::int64_t send_interval_us = 0;
  // Never sleep, so that wake-ups of the driver do not count as latency. It needs a CPU of its own.
  bool is_busy_polling = false;
  // Every sample_interval-th answer of each template is kept for checking; 0: none.
  std::uint64_t sample_interval = 50;
  std::uint64_t seed = 1;
};

// A query that is not answered within this time is late.
inline constexpr Duration kLateThreshold = 50ms;

struct QueryLatencies {
  // A failed query counts as its timeout, or as its real latency if that is higher.
  LatencyHistogram all;
  LatencyHistogram answered;
  std::uint64_t nonzero_count = 0;
  std::uint64_t late_count = 0;

  std::uint64_t get_error_count() const { return all.get_count() - answered.get_count(); }
  void merge_latencies(const QueryLatencies& other);
};

struct ErrorSummary {
  std::uint64_t count = 0;
  std::string first_message;
};

// Of the queries that were sent to one endpoint.
struct EndpointStatistics {
  std::vector<QueryLatencies> by_second;
  std::map<std::string, std::uint64_t> error_counts;  // By code.
};

// Of the queries scheduled in the measurement window, except for `positions`, `writes` and
// `sent_count`.
struct QueryStatistics {
  std::vector<QueryLatencies> by_template;
  std::vector<QueryLatencies> by_second;
  std::vector<EndpointStatistics> by_endpoint;
  LatencyHistogram failure_latency;
  LatencyHistogram send_delay;  // From the scheduled to the real send: the driver's own share.
  std::map<std::string, ErrorSummary> errors;
  // By the name of one of QueryTemplate::parts, and the error code.
  std::map<std::string, std::map<std::string, std::uint64_t>> part_error_counts;
  std::uint64_t sent_count = 0;
  std::uint64_t sampled_count = 0;  // Requests all of whose results are in `samples`.
  std::vector<PositionObservation> positions;
  std::vector<Sample> samples;
  std::vector<RequestWrite> writes;

  void merge_statistics(const QueryStatistics& other);
};

class QueryClient {
 public:
  // `target` and `source` outlive the client. Every method may throw ErrorException.
  QueryClient(const Target& target, const QueryClientOptions& options, const QuerySource& source);

  // Sends queries until `schedule.stop`, and waits for their replies.
  void run_schedule(const Schedule& schedule);

  const QueryStatistics& get_statistics() const { return statistics_; }

 private:
  struct PendingQuery {
    Query query;
    MonotonicTime scheduled_time;
    bool is_sampled = false;
    std::uint64_t known_position = 0;  // Of the stream, when the query was drawn.
    bool is_retry = false;             // Only its events are sent again, and it is not measured.
  };

  std::size_t count_in_flight() const { return slots_.size() - free_slots_.size(); }
  std::size_t find_free_slot();
  bool is_query_due(MonotonicTime now) const;
  std::optional<std::size_t> draw_query(MonotonicTime now);
  void send_due_queries(MonotonicTime now);
  void abandon_overdue_queries(MonotonicTime now);
  void abandon_query(std::size_t slot);
  std::size_t take_resend_slot();
  void send_due_retries(MonotonicTime now);
  void record_write(const PendingQuery& pending, const Reply& reply, MonotonicTime now);
  void handle_reply(Connection& connection, std::size_t slot, Reply& reply);
  // `endpoint` is null for a query that was not sent.
  void record_outcome(std::size_t slot, Reply& reply, EndpointStatistics* endpoint);
  void record_samples(Query query, const Reply& reply);

  const Target& target_;
  QueryClientOptions options_;
  const QuerySource& source_;
  Duration timeout_;
  ConnectionPool pool_;
  Random random_;
  Schedule schedule_;
  MonotonicTime arrival_time_;  // Of the next query of the open loop.
  std::vector<PendingQuery> slots_;
  std::vector<std::size_t> free_slots_;
  std::deque<std::size_t> resend_slots_;     // Of queries that a stopping gateway did not execute.
  std::vector<std::uint64_t> drawn_counts_;  // By template.
  // By template: sampled queries that failed. As many further queries are sampled.
  std::vector<std::uint64_t> missing_sample_counts_;
  // By due time: failed queries with events. The oracle needs the position that a retry reports.
  std::multimap<MonotonicTime, PendingQuery> retries_;
  std::size_t running_retry_count_ = 0;
  std::uint64_t max_position_ = 0;
  QueryStatistics statistics_;
};

}  // namespace epochgraph::bench
