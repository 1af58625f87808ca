// The gateway role: ingestion, query coordination and cluster status, behind a callback interface
// that every client protocol shares. It keeps no durable state.
//
// A process has one primary gateway, on its main loop. Each worker has a further one, which serves
// only execute_queries, refuse_before_parsing, fetch_status, fetch_bolt_routes and get_catalog,
// and shares the primary's view of the cluster and its limits.
//
// Threads: the event loop's.
// Callbacks: each is called exactly once, before the request's timeout, possibly from inside the
// call that received it. Pending callbacks are destroyed uncalled with the gateway.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "gateway/gateway_settings.h"
#include "gateway/ingest/ingest_types.h"
#include "gateway/query/query_types.h"
#include "gateway/status/cluster_status.h"
#include "rpc/gateway_messages.h"
#include "rpc/read_messages.h"
#include "rpc/server_context.h"
#include "rpc/stream_state_messages.h"

namespace epochgraph {

class ClusterView;
class LeaderSubmitter;
class LoadCoordinator;

class Gateway {
 public:
  // A worker's gateway is constructed before the loop of `primary` runs.
  Gateway(const ServerContext& context, const GatewaySettings& settings,
          Gateway* primary = nullptr);
  ~Gateway();
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;

  Status start();
  // Appends this gateway's own metrics.
  void collect_metrics(MetricSamples& samples) const;

  // Reports the closed epoch from which the schema holds.
  void put_schema(ExtendSchema command, Duration timeout,
                  absl::AnyInvocable<void(Result<Epoch>)> callback);
  // Reports the closed epoch from which the command holds. It must be idempotent.
  void submit_command(Command command, Duration timeout,
                      absl::AnyInvocable<void(Result<Epoch>)> callback);
  // The catalog includes every change that any gateway acknowledged before the call.
  void fetch_catalog(Duration timeout, absl::AnyInvocable<void(Result<CatalogPtr>)> callback);

  void ingest_events(IngestRequest request, StreamCallback callback);
  // The positions are at least those that any gateway reported before the call.
  void fetch_stream_progress(std::string stream, Duration timeout, StreamCallback callback);

  static SessionPtr create_session();
  // The client has disconnected, so its long queries are cancelled.
  static void close_session(Session& session);
  // True if the session's next request would be refused as kThrottled, assuming that its timeout
  // is that of the last one. The caller then refuses it, which saves the cost of parsing it.
  bool refuse_before_parsing(const Session& session);
  void execute_queries(QueryRequest request, QueryCallback callback);
  // Ends the session's latest request with kCancelled, unless it has ended.
  void interrupt_query(const Session& session);
  // Both include the workers' requests. The oldest is listed first.
  void list_queries(absl::AnyInvocable<void(std::vector<RunningQuery>)> callback);
  // Ends the request with kCancelled. Reports false if no such request is running.
  void cancel_query(std::uint64_t id, absl::AnyInvocable<void(bool)> callback);

  // One page of a backup, in model/export_format.h. `epoch` is closed, and retained or leased.
  void export_partition(PartitionId partition, Epoch epoch, std::string cursor, Duration timeout,
                        absl::AnyInvocable<void(Result<std::string>)> callback);
  // One page of the streams' states, for a backup. After a failure, start at the first page.
  void export_streams(StreamStateCursor cursor, Duration timeout,
                      absl::AnyInvocable<void(Result<StreamStatePage>)> callback);
  // Sends `lease` to every storage server.
  void lease_epoch(const EpochLease& lease);

  // The operations of a bulk load.
  LoadCoordinator& get_loads();

  // Never fails: the summary then says what is unreachable.
  // It lists only streams whose names start with `stream_prefix`.
  void fetch_status(absl::AnyInvocable<void(ClusterSummary)> callback,
                    std::string stream_prefix = {});
  void fetch_bolt_routes(absl::AnyInvocable<void(BoltRoutes)> callback);
  // The metrics of every server that answers, or only of this one, each with the label "node".
  void fetch_metrics(bool is_local_only, absl::AnyInvocable<void(MetricSamples)> callback);
  // Succeeds if this gateway can answer queries with fresh data; the error names the cause.
  Status check_readiness() const;
  // check_readiness fails from now on. Requests are still served.
  void mark_stopping();
  // See LinkMonitor. While this is true, check_readiness fails and `handler` runs every second.
  bool is_link_faulty() const;
  void set_link_fault_handler(Task handler);

  // The newest catalog that this gateway knows.
  CatalogPtr get_catalog() const;
  EventLoop& get_loop() const;

  // For sources, which write offset streams and metadata.
  const ClusterView& get_view() const;
  LeaderSubmitter& get_submitter();
  // `reporter` appends to the problems of each status.
  void set_problem_reporter(absl::AnyInvocable<void(std::vector<std::string>&)> reporter);

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace epochgraph
