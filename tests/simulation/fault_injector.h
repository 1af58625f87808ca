// Draws faults, overlapping in time, within the failures that the system promises to tolerate:
// any number of crashes, pauses and network faults, but one old, empty or corrupt disk or one
// replacement of a server at a time, one wrong clock among the sequencers, and brief steps of all
// clocks.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "tests/simulation/workload.h"

namespace epochgraph::simulation {

// The arguments outlive the injector, and the scheduler runs no task after its destruction.
class FaultInjector {
 public:
  // A disk operation that began during a fault may last this long after stop_faults.
  static constexpr Duration kMaxDiskLatency = 2s;

  FaultInjector(Simulator& simulator, SimulatedCluster& cluster, Workload& workload);

  // Injects a random subset of the kinds of fault, so that runs differ in character.
  // The subset includes `required_kind`.
  void start_faults(std::string_view required_kind = {});
  // Injects only faults of these kinds.
  void start_selected_faults(std::span<const std::string> kind_names);
  // Ends all faults and restarts all servers that are down.
  void stop_faults();
  // Asks a gateway for the status; the text is empty if every server is serving.
  void fetch_problems(std::function<void(std::string)> callback);

  const std::map<std::string, std::uint64_t>& get_fault_counts() const { return fault_counts_; }

 private:
  struct FaultKind {
    std::string_view name;
    bool (FaultInjector::*inject)();  // Returns false if the fault is not possible now.
  };

  static std::span<const FaultKind> get_fault_kinds();
  void inject_next_fault();
  ServerId draw_server();
  Duration draw_fault_duration();
  void schedule_repair(std::function<void()> repair);
  void pause_partition_after_election();
  void schedule_restart(ServerId id);
  void set_disk_latency(Duration latency);
  bool begin_network_partition();
  void wait_for_disk_recovery(ServerId id);
  // Stops `id`, lets `damage` change an image of its disk, and restarts it from that image.
  bool damage_disk(ServerId id, const std::function<void(SimulatedDisk::Image&)>& damage);

  // Repeats `command` until it succeeds.
  void submit_until_done(const Command& command, const std::function<void()>& on_done);

  bool kill_server();
  bool cut_server_power();
  bool cut_power_during_write();
  bool cut_all_power();
  bool cut_all_power_with_slow_disks();
  bool restart_without_partition();
  bool restart_after_acknowledgement();
  bool pause_server();
  bool pause_partition();
  bool isolate_random_group();
  bool isolate_minority();
  bool block_random_links();
  bool block_leader_links();
  bool degrade_network();
  bool saturate_loop();
  bool degrade_disk();
  bool fail_disk();
  bool erase_disk();
  bool erase_failure_domain();
  bool roll_back_disk();
  bool corrupt_disk();
  bool skew_clock();
  bool step_all_clocks();
  bool forget_acknowledged_writes();
  bool replace_server();

  // site_faults.cc
  std::vector<ServerId> draw_site();
  bool isolate_site();
  bool cut_site_power();

  // resource_faults.cc
  std::vector<ServerId> draw_one_or_all_servers();
  bool limit_bandwidth();
  bool limit_memory();
  bool limit_disk_space();

  Simulator& simulator_;
  Random& random_;
  SimulatedCluster& cluster_;
  Workload& workload_;
  std::vector<FaultKind> enabled_kinds_;
  Duration mean_interval_{};
  bool is_active_ = false;
  bool is_network_partitioned_ = false;
  std::vector<ServerId> minority_;  // Cut off from the others, also from a new server.
  bool is_disk_damaged_ = false;
  bool are_clocks_stepped_ = false;
  bool has_replaced_server_ = false;
  std::string pending_replacement_;  // The last refusal; empty if no replacement is running.
  ServerId sequencer_with_wrong_clock_;
  std::map<ServerId, SimulatedDisk::Image> old_images_;
  std::map<std::uint64_t, std::function<void()>> pending_repairs_;
  std::uint64_t repair_count_ = 0;
  std::map<std::string, std::uint64_t> fault_counts_;
};

}  // namespace epochgraph::simulation
