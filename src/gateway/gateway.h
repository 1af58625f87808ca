// The gateway role of a process: it follows the sequencers, and serves ingestion, commands, backups
// and the cluster's status. It keeps no durable state. Queries go to the QueryFrontend of a loop.
//
// Threads: the main loop's.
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
#include "gateway/query_frontend.h"
#include "gateway/status/cluster_status.h"
#include "rpc/gateway_messages.h"
#include "rpc/read_messages.h"
#include "rpc/server_context.h"
#include "rpc/stream_state_messages.h"

namespace epochgraph {

class AggregateMonitor;
class ClusterFollower;
class CommandRunner;
class EpochTimeline;
class LeaderSubmitter;
class LoadCoordinator;
class StatisticsCollector;

class Gateway {
 public:
  Gateway(const ServerContext& context, const GatewaySettings& settings);
  ~Gateway();
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;

  Status start();
  // Appends this gateway's own metrics.
  void collect_metrics(MetricSamples& samples) const;

  // Runs every command that a client has sent.
  CommandRunner& get_commands();
  // For a step whose late copy the leader refuses by its contents. Reports the closed epoch from
  // which the command holds.
  void submit_command(Command command, Duration timeout,
                      absl::AnyInvocable<void(Result<Epoch>)> callback);
  // The catalog includes every change that any gateway acknowledged before the call.
  void fetch_catalog(Duration timeout, absl::AnyInvocable<void(Result<CatalogPtr>)> callback);

  void ingest_events(IngestRequest request, StreamCallback callback);
  // The positions are at least those that any gateway reported before the call.
  void fetch_stream_progress(std::string stream, Duration timeout, StreamCallback callback);

  // The main loop's.
  QueryFrontend& get_frontend();
  // For the construction of a worker's view and front end.
  SharedGatewayState& get_shared_state();
  // Both include the workers' requests. The oldest is listed first.
  void list_queries(absl::AnyInvocable<void(std::vector<RunningQuery>)> callback);
  // Ends the request with kCancelled. Reports false if no such request is running.
  void cancel_query(std::uint64_t id, absl::AnyInvocable<void(bool)> callback);
  StatisticsCollector& get_statistics_collector();
  AggregateMonitor& get_aggregate_monitor();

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
  // The metrics of every server that answers, or only of this one, each with the label "node".
  void fetch_metrics(bool is_local_only, absl::AnyInvocable<void(MetricSamples)> callback);
  // Succeeds if this gateway can answer queries with fresh data; the error names the cause.
  Status check_readiness() const;
  // check_readiness fails from now on. Requests are still served.
  void mark_stopping();
  // See LinkMonitor. While this is true, check_readiness fails and `handler` runs every second.
  bool is_link_faulty() const;
  void set_link_fault_handler(Task handler);
  // See DelayMonitor. `handler` runs repeatedly while check_readiness fails on a slow machine.
  void set_withdrawal_handler(Task handler);

  // The newest catalog that this gateway knows.
  CatalogPtr get_catalog() const;
  EventLoop& get_loop() const;
  const GatewaySettings& get_settings() const;

  const ClusterFollower& get_follower() const;
  const ClusterView& get_view() const;
  const EpochTimeline& get_timeline() const;
  const FreshnessMonitor& get_freshness() const;

  // For sources, which write offset streams and metadata.
  LeaderSubmitter& get_submitter();
  // `reporter` appends to the problems of each status.
  void set_problem_reporter(absl::AnyInvocable<void(std::vector<std::string>&)> reporter);

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace epochgraph
