#include "simulator/simulator.h"

#include <algorithm>

namespace epochgraph {

struct SimulatedServer::Thread {
  Thread(SimulatedServer& server, Simulator& simulator)
      : loop(simulator.scheduler, simulator.random, server.conditions),
        endpoint(simulator.network, server.id_, loop),
        messenger(endpoint),
        context{server.id_,
                loop,
                messenger,
                server.disk,
                kDataDirectory,
                server.initial_catalog_,
                *server.memory_budget_,
                *server.disk_budget_} {}

  SimulatedLoop loop;
  SimulatedNetwork::Endpoint endpoint;
  Messenger messenger;
  ServerContext context;
};

SimulatedServer::SimulatedServer(Simulator& simulator, ServerId id, CatalogPtr initial_catalog)
    : simulator_(simulator), id_(id), initial_catalog_(std::move(initial_catalog)) {}

SimulatedServer::~SimulatedServer() { destroy_process(); }

ServerContext& SimulatedServer::start_process() {
  GRAPH_CHECK(!has_process(), "server {} already has a process", id_);
  memory_budget_.emplace(memory);
  disk_budget_.emplace(disk);
  return threads_.emplace_back(std::make_unique<Thread>(*this, simulator_))->context;
}

ServerContext& SimulatedServer::start_worker_loop() {
  Thread& thread = *threads_.emplace_back(std::make_unique<Thread>(*this, simulator_));
  get_loop().add_worker_loop(thread.loop);
  return thread.context;
}

void SimulatedServer::kill_process() {
  if (has_process()) simulator_.network.reset_connections(id_);
  destroy_process();
}

void SimulatedServer::cut_power() {
  destroy_process();
  disk.lose_unsynced_writes(simulator_.random);
}

ServerContext& SimulatedServer::get_context() { return threads_.front()->context; }

SimulatedLoop& SimulatedServer::get_loop(std::size_t worker_number) {
  return threads_.at(worker_number)->loop;
}

WorkBudget SimulatedServer::get_max_task_work() const {
  return std::max(max_task_work_, has_process() ? threads_.front()->loop.get_max_task_work() : 0);
}

void SimulatedServer::destroy_process() {
  if (!has_process()) return;
  max_task_work_ = get_max_task_work();
  get_loop().discard_tasks();
  while (!roles_.empty()) roles_.pop_back();
  while (!threads_.empty()) threads_.pop_back();
  memory_budget_.reset();
  disk_budget_.reset();
}

SimulatedServer& Simulator::add_server(ServerId id, CatalogPtr initial_catalog) {
  return *(servers_[id] = std::make_unique<SimulatedServer>(*this, id, std::move(initial_catalog)));
}

void Simulator::isolate_servers(const std::vector<ServerId>& group) {
  for (const auto& [other, server] : servers_) {
    if (std::ranges::count(group, other) > 0) continue;
    for (const ServerId member : group) {
      network.block_link(member, other);
      network.block_link(other, member);
    }
  }
}

CatalogPtr make_initial_catalog(const ClusterShape& shape) {
  Catalog catalog;
  const std::uint32_t first_storage_id = shape.sequencer_count + shape.gateway_count + 1;
  for (std::uint32_t id = 1; id < first_storage_id + shape.storage_count; ++id) {
    const std::string name = fmt::format("n{}", id);
    catalog.topology.servers.push_back(
        {.id = ServerId(id),
         .name = name,
         .is_sequencer = id <= shape.sequencer_count,
         .is_gateway = id > shape.sequencer_count && id < first_storage_id,
         .is_storage = id >= first_storage_id,
         .address = "host:" + name.substr(1),
         .failure_domain = name});
  }
  catalog.topology.partitions.resize(shape.partition_count);
  for (std::uint32_t index = 0; index < shape.partition_count * shape.replica_count; ++index) {
    catalog.topology.partitions[index / shape.replica_count].replicas.emplace_back(
        first_storage_id + index % shape.storage_count);
  }
  return std::make_shared<const Catalog>(std::move(catalog));
}

}  // namespace epochgraph
