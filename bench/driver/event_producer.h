// Sends one ordered stream over all gateways, with many requests in flight. It sends a batch again
// until the server confirms it, so no event is lost when a gateway or a sequencer fails.
// Threads: one thread.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/driver/connection_pool.h"
#include "bench/driver/latency_histogram.h"

namespace epochgraph::bench {

struct ProducerOptions {
  Duration batch_interval = 2ms;
  std::uint64_t max_batch_event_count = 5000;
  std::size_t max_in_flight_count = 128;
  // With no confirmation for four of the usual intervals between confirmations, but within these
  // bounds, the gateway of the oldest batch is replaced.
  Duration min_stall_timeout = 100ms;
  Duration max_stall_timeout = 400ms;
  // Longer than the server's default timeout for an ingestion request.
  Duration reply_timeout = 15s;
  // With no confirmation for this long, the run fails.
  Duration failure_timeout = 120s;
};

// The time at which the client first learned that the stream had reached `seq`.
struct PositionObservation {
  std::uint64_t seq = 0;
  MonotonicTime time;
};

struct ProducerStatistics {
  std::vector<PositionObservation> acknowledgements;  // In ascending order.
  std::map<std::string, std::uint64_t> retry_counts;  // By error code.
  // By endpoint: the longest time for which it had the oldest unconfirmed batch. The stream is
  // ordered, so that time adds to the staleness at every gateway.
  std::vector<Duration> max_stall_times;
  Duration busy_time{};  // Spent taking batches from the source and writing requests.
};

class EventProducer {
 public:
  // `target` and `source` outlive the producer. Every method may throw ErrorException.
  EventProducer(const Target& target, const ProducerOptions& options, EventSource& source);

  // Sends each event at its scheduled time, or as soon after it as the server allows, until
  // `schedule.stop`. Then waits for the events in flight.
  void run_schedule(const Schedule& schedule);
  // Sends the whole source as fast as the server allows.
  void send_all_events();

  const ProducerStatistics& get_statistics() const { return statistics_; }

 private:
  struct PendingBatch {
    EventBatch batch;
    std::optional<std::size_t> endpoint_index;  // Set while a request is in flight.
    MonotonicTime send_time;
    MonotonicTime retry_time;
  };

  bool can_take_batch() const;
  void take_batch(std::uint64_t event_count);
  void exchange_requests(MonotonicTime deadline);
  void record_stall(MonotonicTime now);
  void recover_from_stall(MonotonicTime now);
  void handle_reply(std::uint64_t last_seq, const Reply& reply);

  ProducerOptions options_;
  EventSource& source_;
  ConnectionPool pool_;
  std::map<std::uint64_t, PendingBatch> pending_batches_;  // Unconfirmed, by last_seq.
  std::uint64_t acknowledged_seq_;
  MonotonicTime progress_time_;
  Duration stall_limit_;         // Doubles with each reset since progress_time_.
  Duration progress_interval_;   // Follows increases at once, and decreases slowly.
  const bool has_alternatives_;  // There are several gateways.
  MonotonicTime next_probe_time_;
  std::string last_error_;
  ProducerStatistics statistics_;
};

}  // namespace epochgraph::bench
