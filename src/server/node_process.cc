#include "server/node_process.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <thread>

#include "api/http/registry_client.h"
#include "api/http/routes/source_routes.h"
#include "base/metric_writer.h"
#include "config/data_directory.h"
#include "io/loop_visit.h"
#include "io/thread_scheduling.h"
#include "kafka/client/librdkafka_client.h"
#include "rpc/certificate_validity.h"
#include "rpc/uptime_messages.h"
#include "rpc/version_messages.h"
#include "server/heap_tuning.h"
#include "server/log_id_file.h"
#include "server/minimum_memory.h"
#include "server/process_metrics.h"

namespace epochgraph {
namespace {

// A killed predecessor may release its ports a moment after its data directory's lock.
constexpr Duration kListenTimeout = 1s;

void listen_with_retries(absl::FunctionRef<Status()> listen) {
  const auto deadline = std::chrono::steady_clock::now() + kListenTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    if (listen()) return;
    std::this_thread::sleep_for(20ms);
  }
  get_or_throw(listen());
}

// Numbers the gateways consecutively within a failure domain, with `own_id` as 0. Their first
// workers, which are the busiest, then read from different workers of this server.
std::map<ServerId, std::size_t> rank_gateways(std::vector<ServerDescriptor> servers,
                                              ServerId own_id) {
  std::erase_if(servers,
                [&](const auto& server) { return !server.is_gateway && server.id != own_id; });
  const std::string own_domain =
      std::ranges::find(servers, own_id, &ServerDescriptor::id)->failure_domain;
  std::ranges::stable_sort(servers, {}, [&](const ServerDescriptor& server) {
    return std::pair(server.id != own_id, server.failure_domain != own_domain);
  });
  std::map<ServerId, std::size_t> ranks;
  for (const ServerDescriptor& server : servers) ranks.emplace(server.id, ranks.size());
  return ranks;
}

void collect_thread_metrics(const LoopThreadPool& threads, MetricSamples& samples) {
  MetricWriter writer(samples);
  writer.add_counter("worker_takeovers_total",
                     "Times that a standby thread took over a worker from a stalled thread.",
                     threads.get_takeover_count());
  writer.add_counter("standby_wakeups_total", "Wake-ups of the workers' standby threads.",
                     threads.get_wake_up_count());
  writer.add_counter("standby_late_wakeups_total", "Those that were more than 0.5 ms late.",
                     threads.get_late_wake_up_count());
}

void collect_certificate_metric(const TlsContextPtr& tls, MetricSamples& samples) {
  MetricWriter(samples).add_gauge(
      kCertificateValidityMetric, "Time until the gateway's certificate expires; +Inf without one.",
      tls ? tls->compute_remaining_validity_seconds() : std::numeric_limits<double>::infinity());
}

}  // namespace

NodeProcess::NodeProcess(const ClusterConfig& config, const NodeConfig& node,
                         const std::string& config_path, const std::string& data_directory)
    : settings_(get_or_throw(resolve_settings(config.settings))),
      thread_counts_(choose_thread_counts(config, node, settings_.process, count_available_cpus())),
      loop_(thread_counts_.compute_count),
      credentials_(loop_, config.security, config_path, node.server.is_gateway),
      process_{node.server.id,
               config.compute_fingerprint(),
               std::make_shared<const Catalog>(config.make_bootstrap_catalog()),
               settings_,
               credentials_,
               file_system_,
               data_directory,
               memory_,
               disk_budget_,
               open_log_binding(loop_, file_system_, data_directory, node.server,
                                config.make_bootstrap_catalog().topology)},
      endpoint_(loop_, process_, config, 0) {
  if (node.is_removed)
    throw_error(ErrorCode::kInvalidRequest, "node {} was removed from the cluster",
                node.server.name);
  spdlog::set_level(spdlog::level::from_str(settings_.process.log_level));
  request_time_slice(settings_.process.time_slice_us * 1us);
  if (node.server.is_gateway && thread_counts_.worker_count == 0)
    bind_thread_arena(create_huge_page_arena());
  if (node.server.is_storage && !node.server.is_sequencer) shorten_free_page_retention();
  if (node.server.is_sequencer) retain_large_free_extents();
  endpoint_.messenger.register_handler<ServerReportRequest>(
      [this](ServerId sender, const ServerReportRequest& request) {
        send_report(sender, request);
      });
  serve_version_requests(endpoint_.messenger);
  serve_uptime_requests(endpoint_.context);
  memory_.measure_usage();
  try {
    get_or_throw(check_minimum_memory(node.server, settings_, thread_counts_.worker_count,
                                      memory_.get_limit_bytes()));
    start_roles(node, config_path);
    if (thread_counts_.worker_count > 0) create_workers(config);
    listen_with_retries(
        [&] { return endpoint_.network.listen_on(node.get_listen_address(node.server.address)); });
    if (gateway_) listen_for_clients(node);
    if (!workers_.empty()) start_worker_threads();
  } catch (const std::exception&) {
    stop_loops();
    throw;
  }
}

NodeProcess::~NodeProcess() { stop_loops(); }

void NodeProcess::stop_loops() {
  worker_threads_.reset();
  if (sources_) sources_->join_threads();
  loop_.discard_pending_tasks();
  for (EpollEventLoop& loop : worker_loops_) loop.discard_pending_tasks();
  // The destructors of the workers' tasks may have posted to it.
  loop_.discard_pending_tasks();
}

void NodeProcess::drain_roles() {
  if (gateway_) drain_gateway();
  if (!sequencer_ || !sequencer_->is_leader()) return;
  spdlog::info("handing over the leadership");
  sequencer_->withdraw_candidacy();
  // Its vote may be needed, and its hints direct the gateways to the successor.
  loop_.run_until([this] { return sequencer_->has_leader(); },
                  settings_.sequencer.election_timeout_ms * 1ms);
}

void NodeProcess::listen_for_probes(const std::string& address) {
  probes_.emplace(loop_, [this] { return check_readiness(); });
  listen_with_retries([&] { return probes_->listen_on(address); });
}

Status NodeProcess::check_readiness() {
  if (sequencer_ && sequencer_->is_recovering())
    return make_error(ErrorCode::kUnavailable, "this sequencer is recovering");
  if (gateway_) RETURN_IF_ERROR(gateway_->check_readiness());
  if (!storage_ || have_replicas_caught_up_) return {};
  const std::vector<ReplicaProgress> replicas = storage_->list_replica_progress();
  if (replicas.empty() && !storage_->has_read_log())
    return make_error(ErrorCode::kUnavailable, "this server does not know its partitions yet");
  for (const ReplicaProgress& replica : replicas) {
    if (replica.state == ReplicaState::kServing) continue;
    return make_error(ErrorCode::kUnavailable, "the replica of partition {} is recovering",
                      replica.partition);
  }
  have_replicas_caught_up_ = true;
  return {};
}

void NodeProcess::drain_gateway() {
  spdlog::info("draining the gateway; SIGINT stops it at once");
  gateway_->mark_stopping();
  clients_->begin_drain();
  sources_->supervisor.begin_drain();
  loop_.run_until([] { return false; }, settings_.process.shutdown_delay_ms * 1ms);
  clients_->stop_listening();
  const auto is_drained = [this] {
    return clients_->is_drained() && !sources_->supervisor.has_unfinished_handovers();
  };
  if (!loop_.run_until(is_drained, settings_.process.shutdown_timeout_ms * 1ms)) {
    spdlog::warn("stopping with unfinished requests (shutdown_timeout_ms is {})",
                 settings_.process.shutdown_timeout_ms);
  }
}

void NodeProcess::start_roles(const NodeConfig& node, const std::string& config_path) {
  const ServerContext& context = endpoint_.context;
  if (node.server.is_sequencer) {
    sequencer_.emplace(context, settings_.sequencer, process_.log_binding.get());
    sequencer_->set_restart_file(VolatileFile::open_file(make_restart_record_key(
        process_.data_directory, process_.cluster_fingerprint, node.server.id)));
    get_or_throw(sequencer_->start());
  }
  if (node.server.is_storage) get_or_throw(storage_.emplace(context, settings_.storage).start());
  if (!node.server.is_gateway) return;
  get_or_throw(gateway_.emplace(context, settings_.gateway).start());
  headroom_reporter_.emplace(context, *gateway_);
  http_api_.emplace(*gateway_, credentials_.get_access_control());
  sources_.emplace(SourceContext{
      context.server_id, loop_, get_thread_runtime(), LibrdkafkaClient::create_client, *gateway_,
      memory_, settings_.sources,
      SourceKeyring{credentials_.get_cluster_secret(), credentials_.get_alternate_secret(),
                    resolve_config_path(config_path, "source.secret")},
      create_registry_client});
  get_or_throw(sources_->supervisor.start());
  add_source_routes(http_api_->get_router(), *sources_);
}

void NodeProcess::create_workers(const ClusterConfig& config) {
  spdlog::info("running {} workers", thread_counts_.worker_count);
  const MainRoles roles{gateway_ ? &*gateway_ : nullptr, storage_ ? &*storage_ : nullptr};
  for (std::uint32_t number = 1; number <= thread_counts_.worker_count; ++number) {
    workers_.push_back(std::make_unique<Worker>(worker_loops_.emplace_back(), process_, config,
                                                number, roles, http_api_ ? &*http_api_ : nullptr));
  }
  endpoint_.network.set_address_listener([this](ServerId peer, const std::string& address) {
    for (const auto& worker : workers_) worker->set_peer_address(peer, address);
  });
  route_reads_to_workers(workers_.size());
}

void NodeProcess::start_worker_threads() {
  std::vector<EpollEventLoop*> loops;
  std::vector<std::optional<unsigned>> arenas;
  for (EpollEventLoop& loop : worker_loops_) {
    loops.push_back(&loop);
    arenas.push_back(gateway_ ? create_huge_page_arena() : std::nullopt);
  }
  const auto attach_thread = [arenas](std::size_t index) { bind_thread_arena(arenas[index]); };
  const auto handle_failure = [this](const Error& error) {
    loop_.post_task([this, reason = error.message] { loop_.stop_with_failure(reason); });
  };
  worker_threads_.emplace(loops, "worker",
                          LoopThreadPool::Callbacks{attach_thread, handle_failure});
  for (const auto& worker : workers_) worker->report_load_to(*worker_threads_);
}

void NodeProcess::route_reads_to_workers(std::size_t active_count) {
  const TcpNetwork::ConnectionRouter router =
      [this, active_count,
       ranks = rank_gateways(process_.bootstrap_catalog->topology.servers, process_.server_id)](
          RemoteWorker sender) -> TcpNetwork& {
    const auto [server, worker_number] = sender;
    const std::size_t rank = ranks.contains(server) ? ranks.at(server) : server.value;
    return workers_[(rank + worker_number - 1) % active_count]->get_network();
  };
  endpoint_.network.set_connection_router(router);
  for (const auto& worker : workers_) worker->set_connection_router(router);
}

void NodeProcess::listen_for_clients(const NodeConfig& node) {
  std::vector<ClientServers*> servers;
  std::ranges::transform(workers_, std::back_inserter(servers),
                         [](const auto& worker) { return &worker->get_client_servers(); });
  if (workers_.empty()) {
    servers.push_back(&client_servers_.emplace(loop_, gateway_->get_frontend(), *http_api_,
                                               credentials_.get_access_control(), settings_,
                                               memory_));
  }
  clients_.emplace(loop_, std::move(servers), settings_, credentials_.get_client_tls());
  if (!workers_.empty()) {
    clients_->set_active_count_handler(
        [this](std::size_t count) { route_reads_to_workers(count); });
  }
  gateway_->set_link_fault_handler([this] { clients_->close_connections(); });
  // Bolt clients leave with their next routing table.
  gateway_->set_withdrawal_handler([this] { clients_->close_http_connections(); });
  listen_with_retries(
      [&] { return clients_->listen_for_http(node.get_listen_address(node.server.http_address)); });
  if (node.server.bolt_address.empty()) return;
  listen_with_retries(
      [&] { return clients_->listen_for_bolt(node.get_listen_address(node.server.bolt_address)); });
}

void NodeProcess::send_report(ServerId receiver, const ServerReportRequest& request) {
  const auto report = std::make_shared<ServerReport>(
      ServerReport{request.request_id,
                   EPOCHGRAPH_VERSION,
                   {},
                   storage_ ? storage_->list_replica_progress() : std::vector<ReplicaProgress>(),
                   gateway_ && gateway_->is_link_faulty()});
  if (request.include_metrics) {
    report->metrics = collect_main_metrics();
  } else {
    if (sequencer_) sequencer_->collect_waiting_work(report->metrics);
    if (storage_) storage_->collect_waiting_work(report->metrics);
  }
  if (gateway_) collect_certificate_metric(credentials_.get_client_tls(), report->metrics);
  if (!request.include_metrics || workers_.empty())
    return endpoint_.messenger.send_message(receiver, *report);
  visit_on_loops(
      loop_, std::span(workers_),
      [report](const Worker& worker) { worker.collect_metrics(report->metrics); },
      [this, receiver, report] {
        report->metrics = combine_loop_metrics(std::move(report->metrics));
        endpoint_.messenger.send_message(receiver, *report);
      });
}

MetricSamples NodeProcess::collect_main_metrics() const {
  MetricSamples samples;
  collect_process_metrics(process_.data_directory, process_.memory, samples);
  endpoint_.collect_metrics(samples);
  if (sequencer_) sequencer_->collect_metrics(samples);
  if (storage_) storage_->collect_metrics(samples);
  if (gateway_) gateway_->collect_metrics(samples);
  if (sources_) sources_->supervisor.collect_metrics(samples);
  if (client_servers_) client_servers_->collect_metrics(samples);
  if (clients_) clients_->collect_metrics(samples);
  if (worker_threads_) collect_thread_metrics(*worker_threads_, samples);
  return samples;
}

}  // namespace epochgraph
