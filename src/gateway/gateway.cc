#include "gateway/gateway.h"

#include "gateway/commands/command_runner.h"
#include "gateway/deadline.h"
#include "gateway/ingest/ingester.h"
#include "gateway/ingest/stream_state_reader.h"
#include "gateway/load/load_coordinator.h"
#include "gateway/query/partition_exporter.h"
#include "gateway/scorer/aggregate_monitor.h"
#include "gateway/scorer/request_event_submitter.h"
#include "gateway/scorer/statistics_collector.h"
#include "gateway/shared_gateway_state.h"
#include "gateway/status/catch_up_monitor.h"
#include "gateway/status/delay_monitor.h"
#include "gateway/status/gateway_directory.h"
#include "gateway/status/link_monitor.h"
#include "gateway/status/status_summary.h"
#include "gateway/status/withdrawal_rule.h"
#include "gateway/view/restore_state.h"
#include "gateway/view/sequencer_discovery.h"
#include "io/loop_visit.h"

namespace epochgraph {

// Listeners of the view run in construction order.
struct Gateway::Components {
  const ServerContext context;
  const GatewaySettings settings;
  IngestMetrics metrics{};
  ClusterFollower follower{context, settings};
  ClusterView& view = follower.get_view();
  SharedGatewayState shared{follower.get_publisher(),
                            std::bind_front(&Components::fetch_bolt_routes, this),
                            std::bind_front(&Components::announce_uncommitted_epoch, this),
                            follower.get_uncommitted_epoch()};
  QueryFrontend frontend{context, settings, view, shared};
  ReadDispatcher& dispatcher = frontend.get_dispatcher();
  PartitionExporter exporter{context.loop, view, dispatcher};
  StreamStateReader stream_state_reader{context, follower};
  ViewWaiters waiters{context.loop, view};
  LeaderSubmitter submitter{context, follower};
  CommandRunner commands{context.loop, follower, waiters, submitter};
  AggregateMonitor aggregates{context, view, shared.cold_replicas};
  LoadCoordinator loads{context, settings, view, waiters, submitter, commands, aggregates};
  Ingester ingester{context.loop, settings,   follower, waiters,
                    submitter,    dispatcher, metrics,  context.memory};
  RequestEventSubmitter event_submitter{context.loop, settings,   view,
                                        submitter,    dispatcher, metrics};
  StatisticsCollector statistics_collector{context, view, shared};
  StatusCollector collector{context, follower};
  LinkMonitor link_monitor{context, settings, follower};
  SequencerDiscovery discovery{context, follower};
  GatewayDirectory directory;
  CatchUpMonitor catch_up_monitor{context, view, directory};
  DelayMonitor delay_monitor{context, view, directory, shared.server_delays,
                             std::bind_front(&Components::fetch_request_counts, this)};
  bool is_stopping = false;
  absl::AnyInvocable<void(std::vector<std::string>&)> problem_reporter;

  Components(const ServerContext& server_context, const GatewaySettings& gateway_settings,
             const Gateway& gateway)
      : context(server_context),
        settings(gateway_settings),
        directory(context, follower, frontend.get_freshness(),
                  [&gateway] { return gateway.check_readiness().is_ok(); }) {
    shared.event_submitter = &event_submitter;
  }

  // Calls `visitor` with each front end, on its loop.
  template <typename Visitor>
  void visit_frontends(const Visitor& visitor, Task completion) {
    visitor(frontend);
    const std::span workers = std::span(shared.frontends).subspan(1);
    if (workers.empty()) return completion();
    visit_on_loops(context.loop, workers, visitor, std::move(completion));
  }

  void fetch_request_counts(absl::AnyInvocable<void(RequestCounts)> callback) {
    const auto sum = std::make_shared<RequestCounts>();
    visit_frontends(
        [sum](const QueryFrontend& visited) {
          sum->total_count += visited.get_request_counts().total_count;
          sum->failure_count += visited.get_request_counts().failure_count;
        },
        [sum, callback = std::move(callback)]() mutable { callback(*sum); });
  }

  void fetch_bolt_routes(EventLoop& caller, absl::AnyInvocable<void(BoltRoutes)> callback) const {
    run_on_loop(caller, context.loop, [this, &caller, callback = std::move(callback)]() mutable {
      run_on_loop(context.loop, caller,
                  [routes = directory.list_bolt_routes(),
                   callback = std::move(callback)]() mutable { callback(std::move(routes)); });
    });
  }

  void announce_uncommitted_epoch(EventLoop& caller, Epoch epoch, Task callback) {
    context.loop.post_task([this, &caller, epoch, callback = std::move(callback)]() mutable {
      directory.announce_uncommitted_epoch(epoch,
                                           [&caller, callback = std::move(callback)]() mutable {
                                             caller.post_task(std::move(callback));
                                           });
    });
  }

  MonotonicTime compute_deadline(Duration timeout) const {
    return compute_reply_deadline(context.loop.get_time(), timeout);
  }
};

Gateway::Gateway(const ServerContext& context, const GatewaySettings& settings)
    : components_(std::make_unique<Components>(context, settings, *this)) {}

Gateway::~Gateway() = default;

Status Gateway::start() {
  const GatewaySettings& settings = components_->settings;
  if (settings.probe_interval_ms < 1 || settings.max_concurrent_queries < 1 ||
      settings.max_low_priority_queries < 1) {
    return make_error(ErrorCode::kInvalidRequest,
                      "the gateway settings probe_interval_ms, max_concurrent_queries and "
                      "max_low_priority_queries must be at least 1");
  }
  components_->frontend.set_report_handler(
      std::bind_front(&StatusCollector::handle_report, &components_->collector));
  components_->submitter.start();
  components_->stream_state_reader.start();
  components_->collector.start();
  components_->statistics_collector.start();
  components_->follower.start();
  return {};
}

void Gateway::collect_metrics(MetricSamples& samples) const {
  const Components& parts = *components_;
  MetricWriter writer(samples);
  parts.metrics.write_metrics(writer);
  parts.frontend.collect_metrics(samples, /*has_clients=*/parts.shared.frontends.size() == 1);
  write_view_metrics(parts.follower, get_freshness(), get_loop().get_time(), writer);
  writer.add_gauge(
      "gateway_delay_seconds", "Wait of messages for this machine's CPUs and network stack.",
      std::chrono::duration<double>(parts.delay_monitor.get_delay().value_or(Duration())).count());
  writer.add_gauge("gateway_withdrawn", "1 while /readyz fails because of that delay.",
                   parts.delay_monitor.is_withdrawn() ? 1 : 0);
  writer.add_gauge("ingest_pending_bytes", "Events that the sequencers have not yet accepted.",
                   parts.ingester.get_pending_bytes());
  writer.add_counter("ingest_resends_total", "Batches and commands sent to a leader again.",
                     parts.submitter.get_resend_count());
}

CommandRunner& Gateway::get_commands() { return components_->commands; }

void Gateway::submit_command(Command command, Duration timeout,
                             absl::AnyInvocable<void(Result<Epoch>)> callback) {
  const MonotonicTime deadline = components_->compute_deadline(timeout);
  components_->submitter.submit_command(
      std::move(command), deadline,
      [this, deadline, callback = std::move(callback)](Result<Acceptance> acceptance) mutable {
        if (!acceptance) return callback(acceptance.get_error());
        const Epoch epoch = acceptance->epoch;
        components_->waiters.wait_until_saved(
            epoch, deadline, [epoch, callback = std::move(callback)](const Status& status) mutable {
              status ? callback(epoch) : callback(status.get_error());
            });
      });
}

void Gateway::fetch_catalog(Duration timeout,
                            absl::AnyInvocable<void(Result<CatalogPtr>)> callback) {
  components_->waiters.wait_until_synchronized(
      components_->compute_deadline(timeout),
      [this, callback = std::move(callback)](const Status& status) mutable {
        status ? callback(get_catalog()) : callback(status.get_error());
      });
}

void Gateway::ingest_events(IngestRequest request, StreamCallback callback) {
  components_->ingester.ingest_events(std::move(request), std::move(callback));
}

void Gateway::fetch_stream_progress(std::string stream, Duration timeout, StreamCallback callback) {
  components_->ingester.fetch_stream_progress(
      std::move(stream), components_->compute_deadline(timeout), std::move(callback));
}

void Gateway::list_queries(absl::AnyInvocable<void(std::vector<RunningQuery>)> callback) {
  const auto queries = std::make_shared<std::vector<RunningQuery>>();
  components_->visit_frontends(
      [queries](const QueryFrontend& frontend) {
        std::ranges::move(frontend.list_queries(), std::back_inserter(*queries));
      },
      [queries, callback = std::move(callback)]() mutable {
        std::ranges::stable_sort(*queries, std::greater(), &RunningQuery::elapsed);
        queries->resize(std::min(queries->size(), kMaxListedQueryCount));
        callback(std::move(*queries));
      });
}

void Gateway::cancel_query(std::uint64_t id, absl::AnyInvocable<void(bool)> callback) {
  const auto is_found = std::make_shared<bool>(false);
  components_->visit_frontends(
      [id, is_found](QueryFrontend& frontend) {
        *is_found = *is_found || frontend.cancel_query(id);
      },
      [is_found, callback = std::move(callback)]() mutable { callback(*is_found); });
}

StatisticsCollector& Gateway::get_statistics_collector() {
  return components_->statistics_collector;
}

AggregateMonitor& Gateway::get_aggregate_monitor() { return components_->aggregates; }

void Gateway::export_partition(PartitionId partition, Epoch epoch, std::string cursor,
                               Duration timeout,
                               absl::AnyInvocable<void(Result<std::string>)> callback) {
  components_->exporter.export_page(partition, epoch, std::move(cursor),
                                    components_->compute_deadline(timeout), std::move(callback));
}

void Gateway::export_streams(StreamStateCursor cursor, Duration timeout,
                             absl::AnyInvocable<void(Result<StreamStatePage>)> callback) {
  components_->stream_state_reader.read_page(
      std::move(cursor), components_->compute_deadline(timeout), std::move(callback));
}

void Gateway::lease_epoch(const EpochLease& lease) {
  for (const ServerDescriptor& server : components_->view.get_topology().servers) {
    if (server.is_storage) components_->context.messenger.send_message(server.id, lease);
  }
}

void Gateway::fetch_status(absl::AnyInvocable<void(ClusterSummary)> callback,
                           std::string stream_prefix) {
  components_->collector.gather_reports(
      StatusCollector::Content::kStatus,
      [this, stream_prefix = std::move(stream_prefix),
       callback = std::move(callback)](std::shared_ptr<const ClusterReports> reports) mutable {
        ClusterSummary summary = summarize_cluster(components_->follower, get_freshness(), *reports,
                                                   components_->ingester.get_stream_errors(),
                                                   stream_prefix, get_loop().get_time());
        list_cold_nodes(components_->view, *reports, components_->aggregates.list_cold_servers(),
                        summary);
        if (components_->problem_reporter) components_->problem_reporter(summary.problems);
        callback(std::move(summary));
      });
}

void Gateway::fetch_metrics(bool is_local_only, absl::AnyInvocable<void(MetricSamples)> callback) {
  components_->collector.gather_reports(
      is_local_only ? StatusCollector::Content::kLocalMetrics
                    : StatusCollector::Content::kClusterMetrics,
      [this, is_local_only,
       callback = std::move(callback)](std::shared_ptr<const ClusterReports> reports) mutable {
        // A large cluster has 100,000 samples. Copying and freeing them would delay queries.
        const auto samples = std::make_shared<MetricSamples>();
        get_loop().run_on_worker(
            WorkerQueue::kCompute,
            [samples, catalog = get_catalog(), reports = std::move(reports),
             is_local_only]() mutable {
              *samples =
                  merge_metrics(catalog->topology, *std::exchange(reports, nullptr), is_local_only);
            },
            [samples, callback = std::move(callback)]() mutable { callback(std::move(*samples)); });
      });
}

// A stalled partition affects every gateway alike, and queries that avoid it still work, so a
// stall must not take all gateways out of a load balancer. It only delays the first readiness.
Status Gateway::check_readiness() const {
  const ClusterView& view = components_->view;
  const EpochTimeline& timeline = get_timeline();
  const MonotonicTime now = get_loop().get_time();
  const ServerDescriptor* self = view.get_topology().find_server(components_->context.server_id);
  if (components_->is_stopping)
    return make_error(ErrorCode::kUnavailable, "this gateway is stopping");
  if (self == nullptr || self->is_draining) {
    return make_error(ErrorCode::kUnavailable, "this gateway is draining or not in the cluster");
  }
  if (is_link_faulty()) {
    return make_error(ErrorCode::kUnavailable,
                      "this gateway's network link loses packets or is saturated");
  }
  if (timeline.get_closed_epoch() == Epoch()) {
    return make_error(ErrorCode::kUnavailable, "this gateway has not yet seen an epoch close");
  }
  RETURN_IF_ERROR(check_restore_is_complete(timeline));
  if (components_->shared.connecting_count.get_total() > 0) {
    return make_error(ErrorCode::kUnavailable, "this gateway is connecting to the storage nodes");
  }
  if (components_->aggregates.is_delaying_readiness()) {
    return make_error(ErrorCode::kUnavailable,
                      "the storage nodes are building the aggregates of the query sets");
  }
  // When a stall ends, the closed epoch is old until the log records the close of the durable one.
  const Epoch epoch =
      timeline.is_closing_stalled(now) ? timeline.get_newest_epoch() : timeline.get_durable_epoch();
  const std::optional<std::int64_t> age_ms = get_freshness().find_epoch_age_ms(epoch, now);
  if (age_ms && *age_ms <= components_->settings.max_ready_age_ms) {
    if (components_->link_monitor.is_cut_off())
      return make_error(ErrorCode::kUnavailable, "this gateway reaches no sequencer or gateway");
    if (components_->catch_up_monitor.is_catching_up())
      return make_error(ErrorCode::kUnavailable,
                        "the replicas of this server or its site are catching up");
    if (components_->delay_monitor.is_withdrawn()) {
      return Error{ErrorCode::kUnavailable,
                   "this gateway's machine is much slower than those of the other gateways",
                   {{kWithdrawalErrorField, *components_->delay_monitor.get_delay() / 1ms}}};
    }
    return {};
  }
  const std::string problem = view.describe_problem();
  return make_error(ErrorCode::kUnavailable, "no epoch is within max_ready_age_ms ({}){}{}",
                    components_->settings.max_ready_age_ms, problem.empty() ? "" : ": ", problem);
}

void Gateway::mark_stopping() { components_->is_stopping = true; }

bool Gateway::is_link_faulty() const { return components_->link_monitor.is_link_faulty(); }

void Gateway::set_link_fault_handler(Task handler) {
  components_->link_monitor.set_fault_handler(std::move(handler));
}

void Gateway::set_withdrawal_handler(Task handler) {
  components_->delay_monitor.set_withdrawal_handler(std::move(handler));
}

CatalogPtr Gateway::get_catalog() const { return components_->view.get_configured_catalog(); }

EventLoop& Gateway::get_loop() const { return components_->context.loop; }

const GatewaySettings& Gateway::get_settings() const { return components_->settings; }

QueryFrontend& Gateway::get_frontend() { return components_->frontend; }

SharedGatewayState& Gateway::get_shared_state() { return components_->shared; }

const ClusterFollower& Gateway::get_follower() const { return components_->follower; }

const EpochTimeline& Gateway::get_timeline() const { return get_follower().get_timeline(); }

const FreshnessMonitor& Gateway::get_freshness() const {
  return components_->frontend.get_freshness();
}

const ClusterView& Gateway::get_view() const { return components_->view; }

LoadCoordinator& Gateway::get_loads() { return components_->loads; }

LeaderSubmitter& Gateway::get_submitter() { return components_->submitter; }

void Gateway::set_problem_reporter(absl::AnyInvocable<void(std::vector<std::string>&)> reporter) {
  components_->problem_reporter = std::move(reporter);
}

}  // namespace epochgraph
