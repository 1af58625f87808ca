// Executes the queries of one event loop's clients. The Gateway has one for the main loop, and each
// worker has its own. They share the limits on queries.
//
// Threads: the event loop's.
// Callbacks: each is called exactly once, before the request's timeout, possibly from inside the
// call that received it. Pending callbacks are destroyed uncalled with the front end.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/metrics.h"
#include "gateway/gateway_settings.h"
#include "gateway/query/query_types.h"
#include "gateway/status/cluster_status.h"
#include "rpc/server_context.h"

namespace epochgraph {

class ClusterView;
class FreshnessMonitor;
class QueryStatistics;
class ReadDispatcher;
struct RequestCounts;
struct ServerReport;
struct SharedGatewayState;

class QueryFrontend {
 public:
  // Constructed before the main loop runs. `view` belongs to the loop of `context`. The arguments
  // outlive this object.
  QueryFrontend(const ServerContext& context, const GatewaySettings& settings, ClusterView& view,
                SharedGatewayState& shared);
  ~QueryFrontend();
  QueryFrontend(const QueryFrontend&) = delete;
  QueryFrontend& operator=(const QueryFrontend&) = delete;

  static SessionPtr create_session();
  // The client has disconnected, so its long queries are cancelled.
  static void close_session(Session& session);
  // While this is false, so is refuse_before_parsing.
  bool may_refuse_requests() const;
  // True if the session's next request would be refused as kThrottled, assuming that its timeout
  // is that of the last one and that it waits for no epoch. The caller then refuses it, which saves
  // the cost of parsing it.
  bool refuse_before_parsing(const Session& session);
  void execute_queries(QueryRequest request, QueryCallback callback);
  // Ends the session's latest request with kCancelled, unless it has ended.
  void interrupt_query(const Session& session);
  // Both cover only this front end's requests. See Gateway for those of the process.
  std::vector<RunningQuery> list_queries() const;
  bool cancel_query(std::uint64_t id);

  void fetch_bolt_routes(absl::AnyInvocable<void(BoltRoutes)> callback);
  // A Bolt transaction has read the unclosed `epoch`, and ends without a bookmark. `callback` runs
  // in a later task, once the running gateways know that.
  void announce_uncommitted_epoch(Epoch epoch, Task callback);
  // A front end without clients reports a concurrency limit of 0.
  void collect_metrics(MetricSamples& samples, bool has_clients = true) const;
  QueryStatistics& get_statistics();
  // The queries that have ended.
  std::uint64_t get_query_count() const;
  // May be called from any thread.
  EventLoop& get_loop() const;

 private:
  friend class Gateway;

  ReadDispatcher& get_dispatcher();
  const FreshnessMonitor& get_freshness() const;
  const RequestCounts& get_request_counts() const;
  // The front end receives every ServerReport, because it pings with them, and passes it on.
  void set_report_handler(absl::AnyInvocable<void(ServerId, ServerReport)> handler);

  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace epochgraph
