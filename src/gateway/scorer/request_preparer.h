// The steps of a query request that precede the choice of its epoch: it takes its statements from
// its query set, and waits until its events are in a closed epoch.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>

#include "gateway/query/pending_request.h"
#include "gateway/query/slot_pool.h"
#include "gateway/scorer/query_set.h"
#include "gateway/shared_gateway_state.h"

namespace epochgraph {

class RequestPreparer final : private RequestEventListener {
 public:
  // The references outlive this object. `progress_handler` runs when requests may have become ready
  // without a change of the view.
  RequestPreparer(EventLoop& loop, ClusterView& view, const SharedGatewayState& shared,
                  SlotPool<PendingRequest>& requests, Task progress_handler)
      : loop_(loop),
        view_(view),
        shared_(shared),
        requests_(requests),
        progress_handler_(std::move(progress_handler)) {}

  // For admission: sets the statements of `input` to those of its query set, if the view has it.
  QuerySetPtr expand_query_set(QueryRequest& input) const;
  // Call for each admitted request, with the result of expand_query_set. It submits the events at
  // once, so that pipelined requests share epochs.
  void begin_request(std::uint64_t id, QueryRequest& input, QuerySetPtr query_set,
                     PendingRequest& request);
  // Returns whether the request may choose an epoch from the current view. Its statements are then
  // those of the set's newest definition, so they are at least as new as that epoch.
  Result<bool> advance_request(std::uint64_t id, PendingRequest& request);
  // As describe_wait_timeout, also for the waits of this class.
  Error describe_timeout(const PendingRequest& request) const;

 private:
  EventLoop& get_loop() const override { return loop_; }
  void handle_event_results(std::vector<RequestEventResult> results) override;

  // Fails only before any event was submitted.
  Status run_steps(std::uint64_t id, PendingRequest& request);
  Status refresh_query_set(PendingRequest& request) const;
  Status check_cluster_takes_events(const QueryOptions& options) const;
  Status submit_events(std::uint64_t id, PendingRequest& request);
  // Asks the leader whether an earlier attempt applied the events, under any schema. Returns false
  // if `refusal` would apply to a retry too.
  bool submit_lookup(std::uint64_t id, PendingRequest& request, Error refusal);

  EventLoop& loop_;
  ClusterView& view_;
  const SharedGatewayState& shared_;
  SlotPool<PendingRequest>& requests_;
  Task progress_handler_;
};

}  // namespace epochgraph
