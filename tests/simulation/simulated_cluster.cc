#include "tests/simulation/simulated_cluster.h"

#include <spdlog/spdlog.h>

#include "gateway/status/headroom_reporter.h"
#include "rpc/status_messages.h"
#include "rpc/uptime_messages.h"
#include "rpc/version_messages.h"
#include "simulator/site_layout.h"

namespace epochgraph::simulation {

ClusterSettings draw_settings(Random& random) {
  const auto draw_bytes = [&](int min_exponent, int max_exponent) {
    return std::int64_t{1} << random.draw_integer(min_exponent, max_exponent);
  };
  ClusterSettings settings;
  settings.sequencer.retention_ms = random.draw_integer(500, 3000);
  settings.sequencer.snapshot_interval_ms = random.draw_integer(100, 1000);
  settings.sequencer.segment_bytes = draw_bytes(13, 16);
  settings.sequencer.cache_bytes = draw_bytes(10, 20);
  settings.sequencer.catch_up_log_bytes = draw_bytes(8, 20);
  settings.storage.wal_segment_bytes = draw_bytes(13, 16);
  settings.storage.checkpoint_min_wal_bytes = draw_bytes(10, 16);
  settings.storage.checkpoint_max_wal_bytes = draw_bytes(11, 20);
  settings.storage.checkpoint_wal_percent = random.draw_integer(1, 100);
  if (random.draw_bool()) settings.storage.hub_split_degree = random.draw_integer(3, 12);
  if (random.draw_bool(0.2)) settings.sequencer.max_replicated_index_bytes = draw_bytes(6, 10);
  settings.sequencer.delivery_spacing_us = random.draw_integer(0, 3000);
  if (random.draw_bool(0.3)) settings.storage.read_work_per_iteration = 1;
  if (random.draw_bool(0.2)) settings.storage.query.max_event_loop_steps = 0;
  if (random.draw_bool(0.3)) settings.sequencer.max_delivery_bytes = draw_bytes(6, 10);
  if (random.draw_bool(0.15)) settings.link_bytes_per_second = draw_bytes(20, 22);
  if (random.draw_bool(0.3)) settings.initial_version = kFirstClusterVersion;
  if (random.draw_bool(0.7)) settings.max_worker_count = 3;
  settings.has_paired_sequencers = random.draw_bool();
  return settings;
}

SimulatedCluster::SimulatedCluster(Simulator& simulator, History& history,
                                   const ClusterShape& shape, ClusterSettings settings)
    : simulator_(simulator),
      history_(history),
      catalog_(make_initial_catalog(shape)),
      topology_(catalog_->topology),
      settings_(std::move(settings)) {
  Catalog catalog = *catalog_;
  catalog.cluster_version = settings_.initial_version;
  if (settings_.has_colocated_gateways) {
    for (ServerDescriptor& server : catalog.topology.servers)
      server.is_gateway |= server.is_storage;
    topology_ = catalog.topology;
  }
  if (settings_.has_separate_hosts) {
    for (ServerDescriptor& server : catalog.topology.servers) server.address = server.name + ":1";
    topology_ = catalog.topology;
  }
  if (settings_.has_paired_sequencers) {
    std::vector<ServerDescriptor>& servers = catalog.topology.servers;
    for (std::uint32_t index = 3; index < shape.sequencer_count; ++index)
      servers[index].failure_domain = servers[index - 3].failure_domain;
    topology_ = catalog.topology;
  }
  if (settings_.site_round_trip != Duration()) {
    assign_sites(catalog.topology);
    topology_ = catalog.topology;
    simulator_.network.get_link_delay = [this](ServerId sender, ServerId receiver) {
      const bool is_local = topology_.get_site(sender) == topology_.get_site(receiver);
      return is_local ? Duration() : settings_.site_round_trip / 2;
    };
  }
  catalog_ = std::make_shared<const Catalog>(std::move(catalog));
  for (const ServerDescriptor& descriptor : get_topology().servers) {
    SimulatedServer& server = simulator_.add_server(descriptor.id, catalog_);
    get_or_throw(server.disk.create_directories(SimulatedServer::kDataDirectory));
    if (descriptor.is_sequencer) {
      get_or_throw(format_sequencer_directory(server.disk, SimulatedServer::kDataDirectory));
    }
    if (descriptor.is_gateway) gateway_ids_.push_back(descriptor.id);
    restart_server(descriptor.id);
  }
}

SimulatedCluster::~SimulatedCluster() {
  simulator_.network.get_link_delay = nullptr;
  for (const ServerDescriptor& server : get_topology().servers) {
    simulator_.get_server(server.id).kill_process();
  }
}

bool SimulatedCluster::is_running(ServerId id) {
  SimulatedServer& server = simulator_.get_server(id);
  return server.has_process() && !server.get_loop().is_stopped();
}

Gateway* SimulatedCluster::find_gateway(ServerId id) {
  return is_running(id) ? gateways_.at(id) : nullptr;
}

void SimulatedCluster::call_gateway(ServerId id, absl::AnyInvocable<void(Gateway&)> call) {
  Gateway* gateway = find_gateway(id);
  if (gateway == nullptr) return;
  simulator_.get_server(id).get_loop().run_io_handler(
      [gateway, call = std::move(call)]() mutable { call(*gateway); });
}

void SimulatedCluster::call_worker(ServerId id, std::size_t connection_number,
                                   absl::AnyInvocable<void(QueryFrontend&)> call) {
  if (!is_running(id) || workers_[id].empty()) {
    return call_gateway(
        id, [call = std::move(call)](Gateway& gateway) mutable { call(gateway.get_frontend()); });
  }
  const std::size_t index = connection_number % workers_[id].size();
  simulator_.get_server(id).get_loop(index + 1).run_io_handler(
      [worker = workers_[id][index], call = std::move(call)]() mutable {
        call(worker->get_frontend());
      });
}

std::vector<ServerId> SimulatedCluster::get_leaders() {
  std::vector<ServerId> leaders;
  for (const auto& [id, sequencer] : sequencers_) {
    if (is_running(id) && sequencer->is_leader()) leaders.push_back(id);
  }
  return leaders;
}

ServerDescriptor SimulatedCluster::add_server_like(ServerId model) {
  ServerDescriptor server = *topology_.find_server(model);
  server.id = topology_.servers.back().id + 1;
  server.name = server.failure_domain = fmt::format("n{}", server.id);
  server.address = fmt::format("host:{}", server.id);
  topology_.servers.push_back(server);
  simulator_.add_server(server.id, catalog_);
  restart_server(server.id);
  return server;
}

void SimulatedCluster::destroy_server(ServerId id) {
  spdlog::info("simulation: destroying n{}", id);
  simulator_.get_server(id).cut_power();
  std::erase_if(topology_.servers, [&](const ServerDescriptor& server) { return server.id == id; });
}

void SimulatedCluster::restart_server(ServerId id) {
  if (topology_.find_server(id) == nullptr) return;
  check_stopped_servers();
  spdlog::info("simulation: starting n{}", id);
  SimulatedServer& server = simulator_.get_server(id);
  server.kill_process();
  server.disk.clear_failure();
  servers_expected_to_fail_.erase(id);
  ++interruption_counts_[id];
  acknowledged_epochs_at_start_[id] = history_.get_acknowledged_epoch();
  get_or_throw(server.disk.create_directories(SimulatedServer::kDataDirectory));
  simulator_.network.set_bandwidth(id, settings_.link_bytes_per_second);
  ServerContext& context = server.start_process();

  context.messenger.register_handler<ServerReportRequest>(
      [this, id, &context](ServerId sender, ServerReportRequest&& request) {
        ServerReport report{request.request_id, EPOCHGRAPH_VERSION};
        if (storage_servers_.contains(id)) {
          report.replicas = storage_servers_[id]->list_replica_progress();
        }
        if (gateways_.contains(id)) report.is_link_faulty = gateways_[id]->is_link_faulty();
        context.messenger.send_message(sender, report);
      });
  serve_version_requests(context.messenger);
  serve_uptime_requests(context);
  const ServerDescriptor& descriptor = *get_topology().find_server(id);
  Status status;
  if (descriptor.is_sequencer) {
    status = (sequencers_[id] = &server.add_role<Sequencer>(settings_.sequencer))->start();
  } else if (descriptor.is_storage) {
    status = (storage_servers_[id] = &server.add_role<StorageServer>(settings_.storage))->start();
  }
  if (status && descriptor.is_gateway) {
    status = (gateways_[id] = &server.add_role<Gateway>(settings_.gateway))->start();
    server.add_role<HeadroomReporter>(*gateways_[id]);
  }
  workers_[id].clear();
  if (!status) return context.loop.stop_with_failure(status.get_error().message);
  if (descriptor.is_gateway && gateway_start_handler_) gateway_start_handler_(id);
  if (descriptor.is_sequencer || settings_.max_worker_count == 0) return;
  MainRoles roles;
  if (descriptor.is_gateway) roles.gateway = gateways_[id];
  if (descriptor.is_storage) roles.storage = storage_servers_[id];
  for (auto count = simulator_.random.draw_integer(0, settings_.max_worker_count); count > 0;
       --count)
    workers_[id].push_back(
        &server.add_worker<WorkerRoles>(roles, settings_.gateway, settings_.storage));
}

void SimulatedCluster::check_stopped_servers() {
  for (const auto& [id, count] : interruption_counts_) {
    SimulatedServer& server = simulator_.get_server(id);
    if (!server.has_process() || is_running(id) || servers_expected_to_fail_.contains(id)) continue;
    history_.report_violation(
        ViolationKind::kUnexpectedStop,
        fmt::format("n{} stopped: {}", id, server.get_loop().get_stop_reason().value()));
  }
}

WorkBudget SimulatedCluster::get_max_task_work() {
  WorkBudget max_work = 0;
  for (const auto& [id, count] : interruption_counts_) {
    max_work = std::max(max_work, simulator_.get_server(id).get_max_task_work());
  }
  return max_work;
}

void SimulatedCluster::pause_server(ServerId id) {
  if (!is_running(id)) return;
  ++interruption_counts_[id];
  simulator_.get_server(id).get_loop().pause_tasks();
}

void SimulatedCluster::resume_server(ServerId id) {
  if (!is_running(id)) return;
  ++interruption_counts_[id];
  simulator_.get_server(id).get_loop().resume_tasks();
}

}  // namespace epochgraph::simulation
