// The production roles on simulated servers, restarted as a supervisor would restart them.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "gateway/gateway.h"
#include "sequencer/sequencer.h"
#include "server/worker_roles.h"
#include "simulator/simulator.h"
#include "storage/storage_server.h"
#include "tests/simulation/history.h"

namespace epochgraph::simulation {

struct ClusterSettings {
  SequencerSettings sequencer;
  StorageSettings storage;
  GatewaySettings gateway;
  ClusterVersion initial_version = kNewestClusterVersion;
  bool has_colocated_gateways = false;  // Every storage server is also a gateway.
  bool has_separate_hosts = false;      // Otherwise all addresses name one host.
  // Five or six sequencers are then in three failure domains, as on three hosts.
  bool has_paired_sequencers = false;
  std::int64_t max_worker_count = 0;        // Each process draws its own count.
  std::uint64_t link_bytes_per_second = 0;  // Of every server, also after the faults. 0: unlimited.
  Duration site_round_trip{};  // If not 0, the servers are at three sites; see assign_sites.
};

// Small, random limits, so that a short run trims logs, writes checkpoints and splits hubs.
ClusterSettings draw_settings(Random& random);

class SimulatedCluster {
 public:
  // Creates and starts the cluster. `simulator` and `history` outlive it.
  SimulatedCluster(Simulator& simulator, History& history, const ClusterShape& shape,
                   ClusterSettings settings);
  ~SimulatedCluster();

  // The servers that exist, with the initial placement.
  const Topology& get_topology() const { return topology_; }
  const std::vector<ServerId>& get_gateway_ids() const { return gateway_ids_; }
  const ClusterSettings& get_settings() const { return settings_; }
  bool is_running(ServerId id);
  // Null if the server is not running.
  Gateway* find_gateway(ServerId id);
  const Sequencer& get_sequencer(ServerId id) const { return *sequencers_.at(id); }
  // Runs `call` with the front end of the worker that `connection_number` selects, or with
  // the main loop's if the server has no workers.
  void call_worker(ServerId id, std::size_t connection_number,
                   absl::AnyInvocable<void(QueryFrontend&)> call);
  // Runs `call` on the gateway's loop, unless the gateway is down.
  void call_gateway(ServerId id, absl::AnyInvocable<void(Gateway&)> call);
  // `handler` may add roles to each gateway process that starts from now on.
  void set_gateway_start_handler(std::function<void(ServerId)> handler) {
    gateway_start_handler_ = std::move(handler);
  }
  // The running sequencers that believe that they lead.
  std::vector<ServerId> get_leaders();

  // Starts a server with an empty disk and the roles of `model`. It is not yet in the catalog.
  ServerDescriptor add_server_like(ServerId model);
  void destroy_server(ServerId id);
  // Replaces the server's process, if it has one. Does nothing for a destroyed server.
  void restart_server(ServerId id);
  // Permits the server's current process to stop with a failure.
  void expect_failure(ServerId id) { servers_expected_to_fail_.insert(id); }
  // Reports a violation for each process that stopped without an injected cause.
  void check_stopped_servers();
  // The most work that any server has charged in one task of its loop.
  WorkBudget get_max_task_work();

  // Changes whenever the server's process is replaced or paused.
  std::uint64_t get_interruption_count(ServerId id) { return interruption_counts_[id]; }
  // The history's acknowledged epoch when the server's current process started.
  Epoch get_acknowledged_epoch_at_start(ServerId id) { return acknowledged_epochs_at_start_[id]; }
  void pause_server(ServerId id);
  void resume_server(ServerId id);

 private:
  Simulator& simulator_;
  History& history_;
  CatalogPtr catalog_;
  Topology topology_;
  ClusterSettings settings_;
  std::vector<ServerId> gateway_ids_;
  std::function<void(ServerId)> gateway_start_handler_;
  std::map<ServerId, Gateway*> gateways_;
  std::map<ServerId, std::vector<WorkerRoles*>> workers_;
  std::map<ServerId, Sequencer*> sequencers_;
  std::map<ServerId, StorageServer*> storage_servers_;
  std::set<ServerId> servers_expected_to_fail_;
  std::map<ServerId, std::uint64_t> interruption_counts_;
  std::map<ServerId, Epoch> acknowledged_epochs_at_start_;
};

}  // namespace epochgraph::simulation
