// This gateway's part in one source. It runs a consumer while the lease names the gateway, removes
// consumers that are stopping, silent or unable to read, and joins a source that can have more.
// Timeouts decide only who consumes: the lease condition and the positions' compare-and-set keep a
// consumer that was wrongly presumed dead from writing.
// Threads: the event loop's. Ownership: the constructor's arguments outlive the loop's tasks.
#pragma once

#include <future>

#include "api/kafka/source_consumer.h"

namespace epochgraph {

class SourceMember {
 public:
  SourceMember(const SourceContext& context, ThreadGroup& threads, std::uint64_t& takeover_count)
      : context_(context), threads_(threads), takeover_count_(takeover_count) {}

  // `source` is the newest committed state. Epochs have arrived continuously since
  // `feed_start_time`.
  void run_tick(const SourceState& source, MonotonicTime feed_start_time, bool is_draining);
  bool is_consuming() const { return consumer_ != nullptr; }
  const SourceCounters& get_counters() const { return *counters_; }

 private:
  // What this gateway has observed of one consumer of the current lease.
  struct Observation {
    MonotonicTime heartbeat_time;
    MonotonicTime healthy_time;  // When it last had no client error.
    MonotonicTime settled_time;  // When it last had no handover request.
    std::uint64_t heartbeat_id = 0;
  };

  void observe_consumers(const SourceState& source);
  void run_consumer(const SourceState& source, std::size_t consumer_index, bool is_leaving);
  // Empty if the consumer keeps its partitions.
  std::string_view find_removal_reason(const SourceState& source, std::size_t consumer_index,
                                       MonotonicTime feed_start_time) const;
  bool has_vacancy(const SourceState& source) const;
  // True once this gateway has shown that it can reach every partition.
  bool poll_broker_probe(const SourceState& source);
  Duration compute_stagger_delay(ServerId predecessor) const;
  // `removal_reason` is empty if no consumer is removed.
  void request_rebalance(SourceState source, std::vector<ServerId> gateways,
                         std::string removal_reason);

  const SourceContext& context_;
  ThreadGroup& threads_;
  std::uint64_t& takeover_count_;
  const std::shared_ptr<SourceCounters> counters_ = std::make_shared<SourceCounters>();
  std::shared_ptr<SourceConsumer> consumer_;

  std::optional<std::uint64_t> lease_token_;
  std::uint64_t put_token_ = 0;
  std::vector<Observation> observations_;
  MonotonicTime next_rebalance_time_;
  bool is_shareable_ = false;

  std::shared_future<bool> broker_probe_;
  MonotonicTime vacancy_start_time_;
  MonotonicTime next_probe_time_;
  MonotonicTime removal_time_;  // When this gateway last lost its partitions.
  Duration rejoin_delay_{};
};

}  // namespace epochgraph
