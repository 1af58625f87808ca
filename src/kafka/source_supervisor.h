// Runs a consumer for each source whose lease names this gateway, and takes over the sources of
// gateways that are stopping or silent. Timeouts decide only who consumes: the lease condition and
// the positions' compare-and-set keep a consumer that was wrongly presumed dead from writing.
// Threads: the event loop's. Ownership: discard the loop's pending tasks before destroying it.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/metrics.h"
#include "kafka/descriptor_budget.h"
#include "kafka/source_consumer.h"

namespace epochgraph {

class SourceSupervisor {
 public:
  explicit SourceSupervisor(const SourceContext& context) : context_(context) {}

  Status start();
  // From now on, asks the other gateways to take this one's sources, and takes none of theirs.
  void begin_drain() { drain_start_time_ = context_.loop.get_time(); }
  // True while such a request is not committed, for at most source_failover_timeout_ms.
  bool has_unfinished_handovers() const;
  void collect_metrics(MetricSamples& samples) const;
  // Stops every consumer, and waits for its threads.
  void join_threads() {
    watches_.clear();
    threads_.join_threads();
  }

 private:
  struct Watch {
    std::uint64_t token = 0;
    std::uint64_t heartbeat_id = 0;
    MonotonicTime heartbeat_time;  // When this gateway last saw either change.
    MonotonicTime healthy_time;    // When it last saw a new lease, or no client error.
    MonotonicTime settled_time;    // When it last saw a new lease, or no handover request.
    MonotonicTime takeover_time;
    std::optional<MonotonicTime> encryption_time;
    std::shared_ptr<SourceCounters> counters = std::make_shared<SourceCounters>();
    std::shared_ptr<SourceConsumer> consumer;
    std::optional<MonotonicTime> refusal_time;  // Set while `consumer` lacks descriptors.
  };

  void run_tick();
  void supervise_source(const SourceState& source, Watch& watch);
  void start_consumer(const SourceState& source, Watch& watch);
  void update_encryption(const SourceState& source, Watch& watch);
  Duration compute_takeover_delay(const SourceLease& lease) const;
  void request_takeover(const SourceState& source, Watch& watch, std::string_view reason);

  const SourceContext& context_;
  // Destroyed after the consumers, which tell the threads to stop.
  ThreadGroup threads_{context_.runtime};
  std::map<std::string, Watch> watches_;
  DescriptorBudget descriptor_budget_{context_.descriptors_per_consumer};
  Epoch newest_epoch_;
  MonotonicTime newest_epoch_time_;
  MonotonicTime feed_start_time_;  // Since when epochs have arrived without interruption.
  std::optional<MonotonicTime> drain_start_time_;
  std::uint64_t takeover_count_ = 0;
};

}  // namespace epochgraph
