#include "gateway/query_frontend.h"

#include "gateway/query/query_coordinator.h"
#include "gateway/scorer/query_statistics.h"
#include "gateway/shared_gateway_state.h"
#include "gateway/status/storage_connector.h"
#include "rpc/status_messages.h"

namespace epochgraph {

// The order matters: listeners of the view run in construction order, and an epoch's placement and
// age must be known before the coordinator starts a query at it.
struct QueryFrontend::Components {
  const ServerContext& context;
  const GatewaySettings& settings;
  ClusterView& view;
  const SharedGatewayState& shared;
  QueryMetrics metrics{};
  QueryStatistics statistics;
  ConcurrencyLimit concurrency_limit{settings};
  ReadDispatcher dispatcher{context, settings, view, metrics};
  FreshnessMonitor freshness{context, view};
  QueryCoordinator coordinator{context.loop,      settings, view,           freshness, dispatcher,
                               concurrency_limit, shared,   context.memory, metrics};
  StorageConnector connector{context, view};
  SharedCounter connecting_count;
  std::uint64_t server_delays_version = 0;
  std::uint64_t cold_replicas_version = 0;
  absl::AnyInvocable<void(ServerId, ServerReport)> report_handler;

  Components(const ServerContext& server_context, const GatewaySettings& gateway_settings,
             ClusterView& cluster_view, const SharedGatewayState& shared_state)
      : context(server_context),
        settings(gateway_settings),
        view(cluster_view),
        shared(shared_state) {}
};

QueryFrontend::QueryFrontend(const ServerContext& context, const GatewaySettings& settings,
                             ClusterView& view, SharedGatewayState& shared)
    : components_(std::make_unique<Components>(context, settings, view, shared)) {
  Components& parts = *components_;
  shared.frontends.push_back(this);
  parts.connecting_count.share_total_with(shared.connecting_count);
  parts.connecting_count.add_amount(1);
  view.add_listener([&parts] {
    if (const auto cold =
            parts.shared.cold_replicas.read_changed_replicas(parts.cold_replicas_version))
      parts.dispatcher.set_building_replicas(*cold);
    if (parts.connector.is_finished())
      parts.connecting_count.add_amount(-parts.connecting_count.get_own_amount());
    if (auto delays = parts.shared.server_delays.fetch_newer_delays(parts.server_delays_version))
      parts.dispatcher.set_server_delays(*delays);
  });
  context.messenger.register_handler<ServerReport>(
      [&parts](ServerId sender, ServerReport&& report) {
        parts.dispatcher.record_activity(sender, parts.context.loop.get_time());
        parts.connector.finish_attempt(sender);
        if (parts.report_handler) parts.report_handler(sender, std::move(report));
      });
  parts.coordinator.set_statement_observer(
      [&parts](const StatementRecord& record) { parts.statistics.record_statement(record); });
  parts.dispatcher.start();
}

QueryFrontend::~QueryFrontend() = default;

SessionPtr QueryFrontend::create_session() { return std::make_shared<Session>(); }

void QueryFrontend::close_session(Session& session) { session.mark_closed(); }

bool QueryFrontend::may_refuse_requests() const {
  return components_->coordinator.may_refuse_requests();
}

bool QueryFrontend::refuse_before_parsing(const Session& session) {
  return components_->coordinator.refuse_before_parsing(session);
}

void QueryFrontend::execute_queries(QueryRequest request, QueryCallback callback) {
  components_->coordinator.execute_queries(request, callback);
}

void QueryFrontend::interrupt_query(const Session& session) {
  components_->coordinator.interrupt_query(session);
}

std::vector<RunningQuery> QueryFrontend::list_queries() const {
  return components_->coordinator.list_queries();
}

bool QueryFrontend::cancel_query(std::uint64_t id) {
  return components_->coordinator.cancel_query(id);
}

void QueryFrontend::fetch_bolt_routes(absl::AnyInvocable<void(BoltRoutes)> callback) {
  components_->shared.fetch_bolt_routes(get_loop(), std::move(callback));
}

void QueryFrontend::announce_uncommitted_epoch(Epoch epoch, Task callback) {
  components_->shared.announce_uncommitted_epoch(get_loop(), epoch, std::move(callback));
}

std::uint64_t QueryFrontend::get_query_count() const { return components_->metrics.query_count; }

const RequestCounts& QueryFrontend::get_request_counts() const {
  return components_->coordinator.get_request_counts();
}

void QueryFrontend::collect_metrics(MetricSamples& samples, bool has_clients) const {
  const Components& parts = *components_;
  MetricWriter writer(samples);
  parts.metrics.write_metrics(writer);
  parts.coordinator.write_metrics(writer);
  writer.add_counter("query_witness_requests_total",
                     "Requests for another server's clock, which prove the ages of answers.",
                     parts.freshness.get_witness_request_count());
  writer.add_gauge("query_concurrency_limit", "Queries that may execute at once.",
                   has_clients ? parts.concurrency_limit.get_limit() : 0);
  writer.add_gauge("query_hedge_delay_seconds", "Wait before a read is hedged.",
                   std::chrono::duration<double>(parts.dispatcher.get_hedge_delay()).count());
  writer.add_gauge("query_avoided_replicas", "Replicas that recently failed a read or were slow.",
                   parts.dispatcher.get_avoided_replica_count());
}

QueryStatistics& QueryFrontend::get_statistics() { return components_->statistics; }

EventLoop& QueryFrontend::get_loop() const { return components_->context.loop; }

ReadDispatcher& QueryFrontend::get_dispatcher() { return components_->dispatcher; }

const FreshnessMonitor& QueryFrontend::get_freshness() const { return components_->freshness; }

void QueryFrontend::set_report_handler(absl::AnyInvocable<void(ServerId, ServerReport)> handler) {
  components_->report_handler = std::move(handler);
}

}  // namespace epochgraph
