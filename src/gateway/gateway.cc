#include "gateway/gateway.h"

#include "gateway/deadline.h"
#include "gateway/ingest/ingester.h"
#include "gateway/ingest/stream_state_reader.h"
#include "gateway/load/load_coordinator.h"
#include "gateway/query/partition_exporter.h"
#include "gateway/query/query_coordinator.h"
#include "gateway/status/gateway_directory.h"
#include "gateway/status/link_monitor.h"
#include "gateway/status/status_summary.h"
#include "gateway/status/storage_connector.h"
#include "gateway/view/restore_state.h"
#include "gateway/view/sequencer_discovery.h"
#include "io/loop_visit.h"

namespace epochgraph {

// The order matters: listeners of the view run in construction order, and the dispatcher must
// know an epoch's placement before the coordinator starts a query at it.
struct Gateway::Components {
  const ServerContext context;
  const GatewaySettings settings;
  Gateway* const primary;  // Null in the primary.
  std::vector<Gateway*> workers;
  SharedCounter connecting_worker_count;
  GatewayMetrics metrics{};
  ClusterView view{context, settings, primary != nullptr ? &primary->components_->view : nullptr};
  ConcurrencyLimit concurrency_limit{settings};
  ReadDispatcher dispatcher{context, settings, view, metrics};
  PauseDetector pause_detector{context, view};
  QueryCoordinator coordinator{context.loop, settings,          view,   pause_detector,
                               dispatcher,   concurrency_limit, metrics};
  PartitionExporter exporter{context.loop, view, dispatcher};
  StreamStateReader stream_state_reader{context, view};
  ViewWaiters waiters{context.loop, view};
  LeaderSubmitter submitter{context, view};
  LoadCoordinator loads{context, settings, view, waiters, submitter};
  Ingester ingester{context.loop, settings,   view,    waiters,
                    submitter,    dispatcher, metrics, context.memory};
  StorageConnector connector{context, view};
  StatusCollector collector{context, view, [this](ServerId server) {
                              dispatcher.record_activity(server, context.loop.get_time());
                              connector.finish_attempt(server);
                            }};
  // Only the primary has these three.
  std::optional<GatewayDirectory> directory;
  std::optional<LinkMonitor> link_monitor;
  std::optional<SequencerDiscovery> discovery;
  bool is_stopping = false;
  absl::AnyInvocable<void(std::vector<std::string>&)> problem_reporter;

  Components(const ServerContext& server_context, const GatewaySettings& gateway_settings,
             Gateway* primary_gateway)
      : context(server_context), settings(gateway_settings), primary(primary_gateway) {}

  // Calls `visitor` with this gateway's coordinator and with each worker's, on its loop.
  template <typename Visitor>
  void visit_coordinators(const Visitor& visitor, Task completion) {
    visitor(coordinator);
    if (workers.empty()) return completion();
    visit_on_loops(
        context.loop, std::span(workers),
        [visitor](Gateway& worker) { visitor(worker.components_->coordinator); },
        std::move(completion));
  }

  MonotonicTime compute_deadline(Duration timeout) const {
    return compute_reply_deadline(context.loop.get_time(), timeout);
  }
};

Gateway::Gateway(const ServerContext& context, const GatewaySettings& settings, Gateway* primary)
    : components_(std::make_unique<Components>(context, settings, primary)) {
  Components& parts = *components_;
  if (primary == nullptr) {
    parts.link_monitor.emplace(parts.context, parts.view);
    parts.discovery.emplace(parts.context, parts.view);
    parts.directory.emplace(parts.context, parts.view, parts.pause_detector,
                            [this] { return check_readiness().is_ok(); });
    return;
  }
  Components& primary_parts = *primary->components_;
  primary_parts.workers.push_back(this);
  parts.coordinator.share_limits_with(primary_parts.coordinator);
  SharedCounter& connecting_count = parts.connecting_worker_count;
  connecting_count.share_total_with(primary_parts.connecting_worker_count);
  connecting_count.add_amount(1);
  parts.view.add_listener([&parts, &connecting_count] {
    if (parts.connector.is_finished())
      connecting_count.add_amount(-connecting_count.get_own_amount());
  });
}

Gateway::~Gateway() = default;

Status Gateway::start() {
  const GatewaySettings& settings = components_->settings;
  if (settings.probe_interval_ms < 1 || settings.max_concurrent_queries < 1 ||
      settings.max_low_priority_queries < 1) {
    return make_error(ErrorCode::kInvalidRequest,
                      "the gateway settings probe_interval_ms, max_concurrent_queries and "
                      "max_low_priority_queries must be at least 1");
  }
  components_->dispatcher.start();
  components_->submitter.start();
  components_->stream_state_reader.start();
  components_->collector.start();
  components_->view.start();
  return {};
}

void Gateway::collect_metrics(MetricSamples& samples) const {
  const Components& parts = *components_;
  MetricWriter writer(samples);
  parts.metrics.write_metrics(writer);
  parts.coordinator.write_metrics(writer);
  if (parts.primary == nullptr) write_view_metrics(parts.view, get_loop().get_time(), writer);
  writer.add_gauge("query_concurrency_limit", "Queries that may execute at once.",
                   parts.workers.empty() ? parts.concurrency_limit.get_limit() : 0);
  writer.add_gauge("query_hedge_delay_seconds", "Wait before a read is hedged.",
                   std::chrono::duration<double>(parts.dispatcher.get_hedge_delay()).count());
  writer.add_gauge("query_avoided_replicas", "Replicas that recently failed a read or were slow.",
                   parts.dispatcher.get_avoided_replica_count());
  writer.add_gauge("ingest_pending_bytes", "Events that the sequencers have not yet accepted.",
                   parts.ingester.get_pending_bytes());
  writer.add_counter("ingest_resends_total", "Batches and commands sent to a leader again.",
                     parts.submitter.get_resend_count());
}

void Gateway::put_schema(ExtendSchema command, Duration timeout,
                         absl::AnyInvocable<void(Result<Epoch>)> callback) {
  if (!command.needs_fourth_version())
    return submit_command(std::move(command), timeout, std::move(callback));
  const MonotonicTime end_time = get_loop().get_time() + timeout;
  fetch_catalog(
      timeout, [this, end_time, command = std::move(command),
                callback = std::move(callback)](const Result<CatalogPtr>& catalog) mutable {
        if (!catalog) return callback(catalog.get_error());
        // The leader may be unable to decode the command, and accepts only additions.
        if ((*catalog)->cluster_version < kFourthClusterVersion) {
          const Result<Catalog> changed = apply_schema(**catalog, command.schema, command.consent);
          if (!changed) return callback(changed.get_error());
          command = {changed->schema};
        }
        submit_command(std::move(command), std::max(end_time - get_loop().get_time(), Duration()),
                       std::move(callback));
      });
}

void Gateway::submit_command(Command command, Duration timeout,
                             absl::AnyInvocable<void(Result<Epoch>)> callback) {
  const MonotonicTime deadline = components_->compute_deadline(timeout);
  // Such a change may be what ends a stall of closing, so it cannot wait for that.
  const bool changes_members = std::holds_alternative<AddServer>(command) ||
                               std::holds_alternative<DrainServer>(command) ||
                               std::holds_alternative<RemoveServer>(command) ||
                               std::holds_alternative<RebalanceReplicas>(command);
  const auto wait =
      changes_members ? &ViewWaiters::wait_until_saved_or_stalled : &ViewWaiters::wait_until_saved;
  components_->submitter.submit_command(
      std::move(command), deadline,
      [this, deadline, wait,
       callback = std::move(callback)](Result<Acceptance> acceptance) mutable {
        if (!acceptance) return callback(acceptance.get_error());
        const Epoch epoch = acceptance->epoch;
        (components_->waiters.*wait)(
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

SessionPtr Gateway::create_session() { return std::make_shared<Session>(); }

void Gateway::close_session(Session& session) { session.mark_closed(); }

bool Gateway::refuse_before_parsing(const Session& session) {
  return components_->coordinator.refuse_before_parsing(session);
}

void Gateway::execute_queries(QueryRequest request, QueryCallback callback) {
  components_->coordinator.execute_queries(request, callback);
}

void Gateway::interrupt_query(const Session& session) {
  components_->coordinator.interrupt_query(session);
}

void Gateway::list_queries(absl::AnyInvocable<void(std::vector<RunningQuery>)> callback) {
  const auto queries = std::make_shared<std::vector<RunningQuery>>();
  components_->visit_coordinators(
      [queries](const QueryCoordinator& coordinator) {
        std::ranges::move(coordinator.list_queries(), std::back_inserter(*queries));
      },
      [queries, callback = std::move(callback)]() mutable {
        std::ranges::stable_sort(*queries, std::greater(), &RunningQuery::elapsed);
        queries->resize(std::min(queries->size(), kMaxListedQueryCount));
        callback(std::move(*queries));
      });
}

void Gateway::cancel_query(std::uint64_t id, absl::AnyInvocable<void(bool)> callback) {
  const auto is_found = std::make_shared<bool>(false);
  components_->visit_coordinators(
      [id, is_found](QueryCoordinator& coordinator) {
        *is_found = *is_found || coordinator.cancel_query(id);
      },
      [is_found, callback = std::move(callback)]() mutable { callback(*is_found); });
}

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
  if (Gateway* primary = components_->primary) {
    auto return_summary = [&loop = get_loop(),
                           callback = std::move(callback)](ClusterSummary summary) mutable {
      loop.post_task([callback = std::move(callback), summary = std::move(summary)]() mutable {
        callback(std::move(summary));
      });
    };
    return primary->get_loop().post_task([primary, return_summary = std::move(return_summary),
                                          stream_prefix = std::move(stream_prefix)]() mutable {
      primary->fetch_status(std::move(return_summary), std::move(stream_prefix));
    });
  }
  components_->collector.gather_reports(
      StatusCollector::Content::kStatus,
      [this, stream_prefix = std::move(stream_prefix),
       callback = std::move(callback)](std::shared_ptr<const ClusterReports> reports) mutable {
        ClusterSummary summary = summarize_cluster(components_->view, *reports,
                                                   components_->ingester.get_stream_errors(),
                                                   stream_prefix, get_loop().get_time());
        if (components_->problem_reporter) components_->problem_reporter(summary.problems);
        callback(std::move(summary));
      });
}

void Gateway::fetch_bolt_routes(absl::AnyInvocable<void(BoltRoutes)> callback) {
  if (Gateway* primary = components_->primary) {
    auto return_routes = [&loop = get_loop(),
                          callback = std::move(callback)](BoltRoutes routes) mutable {
      loop.post_task([callback = std::move(callback), routes = std::move(routes)]() mutable {
        callback(std::move(routes));
      });
    };
    return primary->get_loop().post_task(
        [primary, return_routes = std::move(return_routes)]() mutable {
          primary->fetch_bolt_routes(std::move(return_routes));
        });
  }
  const GatewayDirectory& directory = *components_->directory;
  if (directory.is_enabled()) return callback(directory.list_bolt_routes());
  fetch_status([&directory, callback = std::move(callback)](const ClusterSummary& summary) mutable {
    callback(directory.list_bolt_routes(summary));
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
  const EpochTimeline& timeline = view.get_timeline();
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
  if (!components_->connector.is_finished() ||
      components_->connecting_worker_count.get_total() > 0) {
    return make_error(ErrorCode::kUnavailable, "this gateway is connecting to the storage nodes");
  }
  // When a stall ends, the closed epoch is old until the log records the close of the durable one.
  const Epoch epoch =
      timeline.is_closing_stalled(now) ? timeline.get_newest_epoch() : timeline.get_durable_epoch();
  const std::optional<std::int64_t> age_ms = view.get_freshness().compute_age_ms(epoch, now);
  if (age_ms && *age_ms <= components_->settings.max_ready_age_ms) return {};
  const std::string problem = view.describe_problem();
  return make_error(ErrorCode::kUnavailable, "no epoch is within max_ready_age_ms ({}){}{}",
                    components_->settings.max_ready_age_ms, problem.empty() ? "" : ": ", problem);
}

void Gateway::mark_stopping() { components_->is_stopping = true; }

bool Gateway::is_link_faulty() const { return components_->link_monitor->is_link_faulty(); }

void Gateway::set_link_fault_handler(Task handler) {
  components_->link_monitor->set_fault_handler(std::move(handler));
}

CatalogPtr Gateway::get_catalog() const { return components_->view.get_configured_catalog(); }

EventLoop& Gateway::get_loop() const { return components_->context.loop; }

const ClusterView& Gateway::get_view() const { return components_->view; }

LoadCoordinator& Gateway::get_loads() { return components_->loads; }

LeaderSubmitter& Gateway::get_submitter() { return components_->submitter; }

void Gateway::set_problem_reporter(absl::AnyInvocable<void(std::vector<std::string>&)> reporter) {
  components_->problem_reporter = std::move(reporter);
}

}  // namespace epochgraph
