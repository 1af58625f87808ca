// Runs many servers in one thread, over simulated time, network and disks, from one seed.
//
//   Simulator simulator(seed);
//   SimulatedServer& server = simulator.add_server(ServerId(1), catalog);
//   server.start_process();
//   auto& role = server.add_role<Sequencer>(SequencerSettings{});
//   ASSERT_TRUE(role.start());
//   simulator.scheduler.run_for(1s);
//   server.cut_power();
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "resources/disk_budget.h"
#include "resources/memory_budget.h"
#include "rpc/server_context.h"
#include "simulator/simulated_disk.h"
#include "simulator/simulated_memory.h"
#include "simulator/simulated_network.h"

namespace epochgraph {

class Simulator;

// A machine with a disk, and at most one process.
class SimulatedServer {
 public:
  static constexpr const char* kDataDirectory = "/data";

  SimulatedServer(Simulator& simulator, ServerId id, CatalogPtr initial_catalog);
  ~SimulatedServer();

  // What the configuration file gives the next process. Call it while no process runs.
  void set_initial_catalog(CatalogPtr catalog) { initial_catalog_ = std::move(catalog); }
  // Starts a process without roles. A test may also use its context to stand in for a peer.
  ServerContext& start_process();
  // Constructs Role(context, arguments...), which lives until the process ends.
  template <typename Role, typename... Arguments>
  Role& add_role(Arguments&&... arguments) {
    return construct_role<Role>(get_context(), std::forward<Arguments>(arguments)...);
  }

  // Adds a worker's loop to the process, and constructs Role(its context, arguments...).
  template <typename Role, typename... Arguments>
  Role& add_worker(Arguments&&... arguments) {
    return construct_role<Role>(start_worker_loop(), std::forward<Arguments>(arguments)...);
  }

  // These end the process, if there is one. Not to be called from a task of that process.
  void kill_process();  // Peers notice, and unsynced writes survive.
  void cut_power();     // Peers do not notice, and unsynced writes may be lost.

  // Also true for a process that called stop_with_failure, until it is killed.
  bool has_process() const { return !threads_.empty(); }
  ServerId get_id() const { return id_; }
  // Over all of its processes. See SimulatedLoop::get_max_task_work.
  WorkBudget get_max_task_work() const;
  // These require a process.
  ServerContext& get_context();
  // Worker numbers start at 1.
  SimulatedLoop& get_loop(std::size_t worker_number = 0);

  SimulatedDisk disk;
  SimulatedMemory memory;
  MachineConditions conditions;

 private:
  struct Thread;

  template <typename Role, typename... Arguments>
  Role& construct_role(Arguments&&... arguments) {
    auto role = std::make_shared<Role>(std::forward<Arguments>(arguments)...);
    roles_.push_back(role);
    return *role;
  }
  ServerContext& start_worker_loop();
  void destroy_process();

  Simulator& simulator_;
  ServerId id_;
  CatalogPtr initial_catalog_;
  // Of the process. Its destructor checks that every reservation was released.
  std::optional<MemoryBudget> memory_budget_;
  std::optional<DiskBudget> disk_budget_;         // Likewise.
  std::vector<std::unique_ptr<Thread>> threads_;  // The main one first.
  std::vector<std::shared_ptr<void>> roles_;
  WorkBudget max_task_work_ = 0;
};

class Simulator {
 public:
  explicit Simulator(std::uint64_t seed) : random(seed), network(scheduler, random) {}

  SimulatedServer& add_server(ServerId id, CatalogPtr initial_catalog);
  SimulatedServer& get_server(ServerId id) { return *servers_.at(id); }
  // Blocks all links between `group` and the other servers, until network.unblock_links().
  void isolate_servers(const std::vector<ServerId>& group);

  Random random;
  Scheduler scheduler;
  SimulatedNetwork network;

 private:
  std::map<ServerId, std::unique_ptr<SimulatedServer>> servers_;
};

struct ClusterShape {
  std::uint32_t sequencer_count = 3;
  std::uint32_t gateway_count = 2;
  std::uint32_t storage_count = 3;
  std::uint32_t partition_count = 1;
  std::uint32_t replica_count = 3;
};

// A catalog without a schema. Server ids start at 1: sequencers, gateways, then storage servers,
// to which replicas are assigned round-robin.
CatalogPtr make_initial_catalog(const ClusterShape& shape);

}  // namespace epochgraph
