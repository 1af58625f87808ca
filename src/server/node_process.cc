#include "server/node_process.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <thread>

#include "api/http/source_routes.h"
#include "io/thread_scheduling.h"
#include "rpc/read_messages.h"
#include "rpc/status_messages.h"
#include "rpc/version_messages.h"
#include "server/cpu_assignment.h"
#include "server/heap_tuning.h"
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

void pin_threads(const ClusterConfig& config, const NodeConfig& node, EpollEventLoop& loop) {
  const std::vector<int> cpus = list_thread_cpus();
  if (cpus.size() < kMinPinnedCpuCount) {
    return spdlog::warn("pin_threads has no effect: it needs {} CPUs, and this process has {}",
                        kMinPinnedCpuCount, cpus.size());
  }
  const CpuAssignment assignment = assign_cpus(config, node, cpus);
  confine_new_threads(assignment.shared_cpus);
  // In a bulk load, the sequencers need all of the shared CPUs.
  std::vector<int> unshared_cpus;
  std::ranges::set_difference(cpus, assignment.shared_cpus, std::back_inserter(unshared_cpus));
  loop.confine_unpinned_workers(unshared_cpus);
  if (assignment.loop_cpu) {
    loop.pin_to_cpu(*assignment.loop_cpu, std::move(unshared_cpus));
  } else {
    confine_thread(assignment.shared_cpus);
  }
}

}  // namespace

NodeProcess::NodeProcess(const ClusterConfig& config, const NodeConfig& node,
                         const std::string& config_path, const std::string& data_directory)
    : settings_(get_or_throw(resolve_settings(config.settings))),
      loop_(settings_.process.compute_threads),
      credentials_(loop_, config.security, config_path, node.server.is_gateway),
      network_(loop_,
               {node.server.id, config.compute_fingerprint(), credentials_.get_cluster_secret(),
                credentials_.get_alternate_secret()},
               settings_.network, credentials_.get_peer_tls()),
      messenger_(network_),
      context_{node.server.id, loop_,
               messenger_,     file_system_,
               data_directory, std::make_shared<const Catalog>(config.make_bootstrap_catalog()),
               memory_} {
  if (node.is_removed)
    throw_error(ErrorCode::kInvalidRequest, "node {} was removed from the cluster",
                node.server.name);
  spdlog::set_level(spdlog::level::from_str(settings_.process.log_level));
  request_time_slice(settings_.process.time_slice_us * 1us);
  if (settings_.process.pin_threads) pin_threads(config, node, loop_);
  if (node.server.is_gateway) allocate_from_huge_pages();
  if (node.server.is_storage && !node.server.is_gateway && !node.server.is_sequencer)
    shorten_free_page_retention();
  if (node.server.is_sequencer) retain_large_free_extents();
  network_.set_batched_type(ReadRequest::kType);
  for (const MessageType type :
       {ReadRequest::kType, ReadReply::kType, ReadDeferred::kType, ReadHeld::kType})
    network_.add_unordered_type(type);
  for (const NodeConfig& peer : config.nodes)
    network_.set_configured_address(peer.server.id, peer.server.address);
  messenger_.register_handler<ServerReportRequest>([this](ServerId sender,
                                                          const ServerReportRequest& request) {
    messenger_.send_message(
        sender,
        ServerReport{request.request_id, EPOCHGRAPH_VERSION,
                     request.include_metrics ? collect_metrics() : MetricSamples(),
                     storage_ ? storage_->list_replica_progress() : std::vector<ReplicaProgress>(),
                     gateway_ && gateway_->is_link_faulty()});
  });
  serve_version_requests(messenger_);
  try {
    start_roles(node);
    listen_with_retries(
        [&] { return network_.listen_on(node.get_listen_address(node.server.address)); });
    if (gateway_) start_client_protocols(node, config_path);
  } catch (const ErrorException&) {
    loop_.discard_pending_tasks();
    throw;
  }
}

NodeProcess::~NodeProcess() {
  if (sources_) sources_->join_threads();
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

void NodeProcess::drain_gateway() {
  spdlog::info("draining the gateway; SIGINT stops it at once");
  gateway_->mark_stopping();
  http_server_->begin_drain();
  sources_->supervisor.begin_drain();
  loop_.run_until([] { return false; }, settings_.process.shutdown_delay_ms * 1ms);
  http_server_->stop_listening();
  if (bolt_server_) bolt_server_->begin_drain();
  const auto is_drained = [this] {
    return !http_server_->has_unfinished_requests() &&
           !(bolt_server_ && bolt_server_->has_unfinished_requests()) &&
           !sources_->supervisor.has_unfinished_handovers();
  };
  if (!loop_.run_until(is_drained, settings_.process.shutdown_timeout_ms * 1ms)) {
    spdlog::warn("stopping with unfinished requests (shutdown_timeout_ms is {})",
                 settings_.process.shutdown_timeout_ms);
  }
}

void NodeProcess::start_roles(const NodeConfig& node) {
  if (node.server.is_sequencer)
    get_or_throw(sequencer_.emplace(context_, settings_.sequencer).start());
  if (node.server.is_storage) get_or_throw(storage_.emplace(context_, settings_.storage).start());
  if (node.server.is_gateway) get_or_throw(gateway_.emplace(context_, settings_.gateway).start());
}

void NodeProcess::start_client_protocols(const NodeConfig& node, const std::string& config_path) {
  http_api_.emplace(*gateway_, credentials_.get_access_control());
  sources_.emplace(
      context_.server_id, loop_, *gateway_, settings_.sources,
      SourceKeyring{credentials_.get_cluster_secret(), credentials_.get_alternate_secret(),
                    resolve_config_path(config_path, "source.secret")});
  get_or_throw(sources_->supervisor.start());
  add_source_routes(http_api_->get_router(), *sources_);
  http_server_.emplace(loop_, settings_.http, [this] { return http_api_->create_session(); });
  listen_with_retries([&] {
    return http_server_->listen_on(node.get_listen_address(node.server.http_address),
                                   credentials_.get_client_tls());
  });
  gateway_->set_link_fault_handler([this] {
    http_server_->close_connections();
    if (bolt_server_) bolt_server_->close_connections();
  });
  if (node.server.bolt_address.empty()) return;
  bolt_server_.emplace(
      loop_, bolt::Services{*gateway_, credentials_.get_access_control(), settings_.bolt});
  listen_with_retries([&] {
    return bolt_server_->listen_on(node.get_listen_address(node.server.bolt_address),
                                   credentials_.get_client_tls());
  });
}

MetricSamples NodeProcess::collect_metrics() const {
  MetricSamples samples;
  collect_process_metrics(context_.data_directory, samples);
  samples.push_back({"event_loop_iterations_total", "Iterations of the event loop.",
                     MetricType::kCounter, static_cast<double>(loop_.get_iteration_count())});
  const IterationMonitor& iterations = loop_.get_iteration_monitor();
  samples.push_back({"event_loop_longest_iteration_seconds",
                     "Longest iteration of the event loop in the last 30 to 60 s.",
                     MetricType::kGauge,
                     std::chrono::duration<double>(iterations.get_longest_duration()).count()});
  samples.push_back({"event_loop_slow_iterations_total",
                     "Iterations of the event loop that took 10 ms or more.", MetricType::kCounter,
                     static_cast<double>(iterations.get_slow_count())});
  samples.push_back({"event_loop_idle_seconds_total",
                     "Time in which the event loop slept or polled for work.", MetricType::kCounter,
                     std::chrono::duration<double>(loop_.get_idle_time()).count()});
  samples.push_back({"peer_rejected_messages_total",
                     "Messages that were malformed or had no handler.", MetricType::kCounter,
                     static_cast<double>(messenger_.get_rejected_message_count())});
  network_.collect_metrics(samples);
  if (sequencer_) sequencer_->collect_metrics(samples);
  if (storage_) storage_->collect_metrics(samples);
  if (gateway_) gateway_->collect_metrics(samples);
  if (sources_) sources_->supervisor.collect_metrics(samples);
  if (http_server_) http_server_->collect_metrics(samples);
  if (bolt_server_) bolt_server_->collect_metrics(samples);
  return samples;
}

}  // namespace epochgraph
