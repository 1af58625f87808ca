// All that a worker's QueryFrontend can reach of the Gateway, which owns this object.
// Threads: front ends register before the main loop runs. Afterwards, see each field's type.
#pragma once

#include <absl/functional/any_invocable.h>

#include <vector>

#include "gateway/query/server_delays.h"
#include "gateway/query/shared_query_load.h"
#include "gateway/scorer/cold_replicas.h"
#include "gateway/status/cluster_status.h"
#include "gateway/view/uncommitted_epoch.h"
#include "gateway/view/view_publisher.h"

namespace epochgraph {

class QueryFrontend;
class RequestEventSubmitter;

struct SharedGatewayState {
  ViewPublisher& publisher;
  // Any thread may call it. The callback runs on the caller's loop, which is the first argument.
  absl::AnyInvocable<void(EventLoop&, absl::AnyInvocable<void(BoltRoutes)>) const>
      fetch_bolt_routes;
  // Likewise. See GatewayDirectory::announce_uncommitted_epoch.
  absl::AnyInvocable<void(EventLoop&, Epoch, Task) const> announce_uncommitted_epoch;
  UncommittedEpoch& uncommitted_epoch;
  SharedQueryLoad query_load;
  SharedServerDelays server_delays;
  SharedColdReplicas cold_replicas;
  // The front ends whose StorageConnector has not finished.
  SharedCounter connecting_count;
  std::vector<QueryFrontend*> frontends;             // The main loop's is first.
  RequestEventSubmitter* event_submitter = nullptr;  // Set when the Gateway is constructed.
};

}  // namespace epochgraph
