// Sends the events of all loops' query requests to the leader, in at most one batch per
// millisecond. See rpc/request_events.h.
// Threads: any for submit_events; the main loop's for the rest.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "gateway/gateway_metrics.h"
#include "gateway/ingest/leader_submitter.h"
#include "gateway/ingest/suppression_counter.h"
#include "gateway/scorer/request_event_types.h"

namespace epochgraph {

class RequestEventSubmitter {
 public:
  // The arguments outlive this object.
  RequestEventSubmitter(EventLoop& loop, const GatewaySettings& settings, const ClusterView& view,
                        LeaderSubmitter& submitter, ReadDispatcher& dispatcher,
                        IngestMetrics& metrics)
      : loop_(loop),
        settings_(settings),
        submitter_(submitter),
        suppression_counter_(loop, view, dispatcher),
        metrics_(metrics) {}

  // `request.listener` gets exactly one result, in a later task, but perhaps after the deadline.
  void submit_events(EncodedRequestEvents request);

 private:
  struct Batch {
    void add_request(EncodedRequestEvents request);

    std::vector<EncodedRequestEvents> requests;
    std::vector<RequestEventResult> results;  // One for each request, once the leader has replied.
    MonotonicTime deadline;                   // The latest of the requests.
    std::size_t byte_count = 0;
    std::size_t running_lookup_count = 0;
  };
  using BatchPtr = std::shared_ptr<Batch>;

  void send_queued_requests();
  void send_batch(const BatchPtr& batch);
  void handle_acceptance(const BatchPtr& batch, Result<Acceptance> acceptance);
  // Moves the throttled requests of `batch` to a batch of their own, and removes their `outcomes`.
  void resend_throttled_requests(Batch& batch, std::vector<RequestOutcome>& outcomes);
  void count_suppressions(const BatchPtr& batch, Epoch epoch, SuppressionReport report);
  void count_suppressions_by_request(const BatchPtr& batch, Epoch epoch,
                                     const SuppressionReport& report, MonotonicTime deadline);
  void deliver_results(Batch& batch);

  EventLoop& loop_;
  const GatewaySettings& settings_;
  LeaderSubmitter& submitter_;
  SuppressionCounter suppression_counter_;
  IngestMetrics& metrics_;
  std::mutex mutex_;
  std::vector<EncodedRequestEvents> queued_requests_;  // Guarded by mutex_.
  MonotonicTime next_send_time_;
  std::size_t pending_bytes_ = 0;  // Of the batches without results.
};

}  // namespace epochgraph
