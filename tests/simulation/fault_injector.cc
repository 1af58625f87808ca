#include "tests/simulation/fault_injector.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace epochgraph::simulation {

FaultInjector::FaultInjector(Simulator& simulator, SimulatedCluster& cluster, Workload& workload)
    : simulator_(simulator), random_(simulator.random), cluster_(cluster), workload_(workload) {
  const std::vector<ServerId> sequencers = cluster_.get_topology().get_sequencers();
  sequencer_with_wrong_clock_ = random_.draw_element(sequencers);
}

std::span<const FaultInjector::FaultKind> FaultInjector::get_fault_kinds() {
  static constexpr auto kKinds = std::to_array<FaultKind>({
      {"kill_server", &FaultInjector::kill_server},
      {"cut_server_power", &FaultInjector::cut_server_power},
      {"cut_power_during_write", &FaultInjector::cut_power_during_write},
      {"cut_all_power", &FaultInjector::cut_all_power},
      {"cut_all_power_with_slow_disks", &FaultInjector::cut_all_power_with_slow_disks},
      {"restart_without_partition", &FaultInjector::restart_without_partition},
      {"restart_after_acknowledgement", &FaultInjector::restart_after_acknowledgement},
      {"pause_server", &FaultInjector::pause_server},
      {"pause_partition", &FaultInjector::pause_partition},
      {"isolate_random_group", &FaultInjector::isolate_random_group},
      {"isolate_minority", &FaultInjector::isolate_minority},
      {"block_random_links", &FaultInjector::block_random_links},
      {"block_leader_links", &FaultInjector::block_leader_links},
      {"degrade_network", &FaultInjector::degrade_network},
      {"saturate_loop", &FaultInjector::saturate_loop},
      {"slow_disk", &FaultInjector::degrade_disk},
      {"fail_disk", &FaultInjector::fail_disk},
      {"erase_disk", &FaultInjector::erase_disk},
      {"erase_failure_domain", &FaultInjector::erase_failure_domain},
      {"roll_back_disk", &FaultInjector::roll_back_disk},
      {"corrupt_disk", &FaultInjector::corrupt_disk},
      {"skew_clock", &FaultInjector::skew_clock},
      {"step_all_clocks", &FaultInjector::step_all_clocks},
      {"forget_acknowledged_writes", &FaultInjector::forget_acknowledged_writes},
      {"replace_server", &FaultInjector::replace_server},
      {"limit_bandwidth", &FaultInjector::limit_bandwidth},
      {"limit_memory", &FaultInjector::limit_memory},
      {"limit_disk_space", &FaultInjector::limit_disk_space},
  });
  return kKinds;
}

void FaultInjector::start_selected_faults(std::span<const std::string> kind_names) {
  for (const std::string& name : kind_names) {
    const auto kind = std::ranges::find(get_fault_kinds(), name, &FaultKind::name);
    if (kind == get_fault_kinds().end()) throw std::invalid_argument("unknown fault " + name);
    enabled_kinds_.push_back(*kind);
  }
  start_faults();
}

void FaultInjector::start_faults(std::string_view required_kind) {
  while (enabled_kinds_.empty()) {
    std::ranges::copy_if(get_fault_kinds(), std::back_inserter(enabled_kinds_),
                         [&](const FaultKind& kind) {
                           return random_.draw_bool(0.35) || kind.name == required_kind;
                         });
  }
  if (cluster_.get_settings().site_round_trip != Duration()) {
    enabled_kinds_.push_back({"isolate_site", &FaultInjector::isolate_site});
    enabled_kinds_.push_back({"cut_site_power", &FaultInjector::cut_site_power});
  }
  mean_interval_ = random_.draw_duration(200ms, 1500ms);
  is_active_ = true;
  inject_next_fault();
}

void FaultInjector::stop_faults() {
  spdlog::info("simulation: faults end");
  is_active_ = false;
  for (const auto& [index, repair] : std::exchange(pending_repairs_, {})) repair();
}

void FaultInjector::fetch_problems(std::function<void(std::string)> callback) {
  const ServerId id = random_.draw_element(cluster_.get_gateway_ids());
  Gateway* gateway = cluster_.find_gateway(id);
  if (gateway == nullptr || simulator_.get_server(id).get_loop().is_paused()) {
    return callback("the gateway is down");
  }
  if (!pending_replacement_.empty()) return callback("replacement: " + pending_replacement_);
  gateway->fetch_status([callback = std::move(callback)](const ClusterSummary& summary) {
    std::string problems = summary.leader.empty() ? "no leader; " : "";
    const auto add_state = [&](const std::string& node, const std::string& state) {
      if (state != "serving") problems += fmt::format("{} is {}; ", node, state);
    };
    for (const SequencerSummary& member : summary.sequencers) add_state(member.node, member.state);
    for (const PartitionSummary& partition : summary.partitions) {
      for (const ReplicaSummary& replica : partition.replicas)
        add_state(replica.node, replica.state);
    }
    callback(problems);
  });
}

void FaultInjector::inject_next_fault() {
  simulator_.scheduler.schedule_task(random_.draw_duration(0ms, 2 * mean_interval_), [this] {
    if (!is_active_) return;
    cluster_.check_stopped_servers();
    const ServerId copied = draw_server();
    old_images_.try_emplace(copied, simulator_.get_server(copied).disk.take_image());
    const FaultKind& kind = random_.draw_element(enabled_kinds_);
    if ((this->*kind.inject)()) {
      spdlog::info("simulation: injected {}", kind.name);
      ++fault_counts_[std::string(kind.name)];
    }
    inject_next_fault();
  });
}

ServerId FaultInjector::draw_server() {
  const std::vector<ServerId> leaders = cluster_.get_leaders();
  const ServerId id = !leaders.empty() && random_.draw_bool(0.25)
                          ? random_.draw_element(leaders)
                          : random_.draw_element(cluster_.get_topology().servers).id;
  spdlog::info("simulation: selected n{}", id);
  return id;
}

Duration FaultInjector::draw_fault_duration() {
  return random_.draw_duration(0ms, random_.draw_bool(0.7) ? 1s : 5s);
}

void FaultInjector::schedule_repair(std::function<void()> repair) {
  pending_repairs_[++repair_count_] = std::move(repair);
  simulator_.scheduler.schedule_task(draw_fault_duration(), [this, index = repair_count_] {
    if (auto entry = pending_repairs_.extract(index)) entry.mapped()();
  });
}

void FaultInjector::schedule_restart(ServerId id) {
  schedule_repair([this, id] {
    simulator_.get_server(id).disk.clear_failure();
    if (!cluster_.is_running(id)) cluster_.restart_server(id);
  });
}

void FaultInjector::set_disk_latency(Duration latency) {
  for (const ServerDescriptor& server : cluster_.get_topology().servers)
    simulator_.get_server(server.id).conditions.max_disk_latency = latency;
}

bool FaultInjector::begin_network_partition() {
  if (is_network_partitioned_) return false;
  is_network_partitioned_ = true;
  schedule_repair([this] {
    spdlog::info("simulation: the network partition ends");
    is_network_partitioned_ = false;
    minority_.clear();
    workload_.set_minority_gateway(std::nullopt);
    simulator_.network.unblock_links();
  });
  return true;
}

void FaultInjector::wait_for_disk_recovery(ServerId id) {
  // The delay lets reports of the server's previous process expire.
  simulator_.scheduler.schedule_task(2s, [this, id, count = cluster_.get_interruption_count(id)] {
    if (!is_active_ || !is_disk_damaged_) return;
    if (!cluster_.is_running(id) || cluster_.get_interruption_count(id) != count) {
      return wait_for_disk_recovery(id);
    }
    fetch_problems([this, id](const std::string& problems) {
      if (!problems.empty()) return wait_for_disk_recovery(id);
      is_disk_damaged_ = false;
    });
  });
}

bool FaultInjector::damage_disk(ServerId id,
                                const std::function<void(SimulatedDisk::Image&)>& damage) {
  const ServerDescriptor* descriptor = cluster_.get_topology().find_server(id);
  if (is_disk_damaged_ || descriptor == nullptr || descriptor->is_gateway) return false;
  is_disk_damaged_ = true;
  SimulatedServer& server = simulator_.get_server(id);
  server.cut_power();
  SimulatedDisk::Image image = server.disk.take_image();
  damage(image);
  server.disk.restore_image(image);
  schedule_restart(id);
  wait_for_disk_recovery(id);
  return true;
}

bool FaultInjector::kill_server() {
  const ServerId id = draw_server();
  simulator_.get_server(id).kill_process();
  schedule_restart(id);
  return true;
}

bool FaultInjector::cut_server_power() {
  const ServerId id = draw_server();
  simulator_.get_server(id).cut_power();
  schedule_restart(id);
  return true;
}

bool FaultInjector::cut_power_during_write() {
  const ServerId id = draw_server();
  if (!cluster_.is_running(id)) return false;
  SimulatedServer& server = simulator_.get_server(id);
  server.disk.fail_after(random_.draw_index(20), [this, id, &server] {
    cluster_.expect_failure(id);
    server.get_loop().stop_with_failure("power loss");
    simulator_.scheduler.schedule_task(0ns, [this, id, &server] {
      if (!cluster_.is_running(id)) server.cut_power();
    });
  });
  schedule_restart(id);
  return true;
}

bool FaultInjector::cut_all_power() {
  for (const ServerDescriptor& server : cluster_.get_topology().servers) {
    simulator_.get_server(server.id).cut_power();
  }
  schedule_repair([this] {
    for (const ServerDescriptor& server : cluster_.get_topology().servers) {
      if (!cluster_.is_running(server.id)) cluster_.restart_server(server.id);
    }
  });
  return true;
}

// Slow disks widen the interval in which a write is pending, which a power loss must fall into.
bool FaultInjector::cut_all_power_with_slow_disks() {
  set_disk_latency(random_.draw_duration(20ms, 200ms));
  schedule_repair([this] {
    set_disk_latency(MachineConditions().max_disk_latency);
    if (is_active_) cut_all_power();
  });
  return true;
}

// The sequencers cannot learn the closed epoch from the replicas until the partition returns.
bool FaultInjector::restart_without_partition() {
  const std::vector<ServerId> replicas =
      random_.draw_element(cluster_.get_topology().partitions).replicas;
  for (const ServerDescriptor& server : cluster_.get_topology().servers) {
    simulator_.get_server(server.id).cut_power();
    if (std::ranges::count(replicas, server.id) == 0) cluster_.restart_server(server.id);
  }
  schedule_repair([this, replicas] {
    for (const ServerId id : replicas) schedule_restart(id);
  });
  return true;
}

// An election after a power cut needs the replicas. The leader must not learn their progress.
void FaultInjector::pause_partition_after_election() {
  if (!is_active_) return;
  if (cluster_.get_leaders().empty())
    return simulator_.scheduler.schedule_task(200us, [this] { pause_partition_after_election(); });
  pause_partition();
}

// A write that an acknowledgement has not waited for is durable a few milliseconds later.
bool FaultInjector::restart_after_acknowledgement() {
  const auto restore_disks = [this] { set_disk_latency(MachineConditions().max_disk_latency); };
  for (const ServerId id : cluster_.get_topology().get_sequencers())
    simulator_.get_server(id).conditions.max_disk_latency = 30ms;
  schedule_repair(restore_disks);
  workload_.run_after_acknowledgement([=, this] {
    restore_disks();
    if (!is_active_) return;
    for (const ServerDescriptor& server : cluster_.get_topology().servers) {
      simulator_.get_server(server.id).cut_power();
      cluster_.restart_server(server.id);
    }
    pause_partition_after_election();
    workload_.send_default_reads();
  });
  return true;
}

bool FaultInjector::pause_server() {
  const ServerId id = draw_server();
  cluster_.pause_server(id);
  schedule_repair([this, id] { cluster_.resume_server(id); });
  return true;
}

bool FaultInjector::pause_partition() {
  const std::vector<ServerId> replicas =
      random_.draw_element(cluster_.get_topology().partitions).replicas;
  for (const ServerId id : replicas) cluster_.pause_server(id);
  schedule_repair([this, replicas] {
    for (const ServerId id : replicas) cluster_.resume_server(id);
  });
  return true;
}

bool FaultInjector::isolate_random_group() {
  if (!begin_network_partition()) return false;
  std::vector<ServerId> group;
  for (std::int64_t count = random_.draw_integer(1, 4); count > 0; --count) {
    group.push_back(draw_server());
  }
  simulator_.isolate_servers(group);
  return true;
}

bool FaultInjector::isolate_minority() {
  const std::vector<ServerId> leaders = cluster_.get_leaders();
  if (leaders.empty() || !begin_network_partition()) return false;
  const ServerId gateway = random_.draw_element(cluster_.get_gateway_ids());
  const ServerId replica = cluster_.get_topology().partitions[0].replicas[0];
  spdlog::info("simulation: cutting off n{}, n{} and n{}", leaders[0], gateway, replica);
  minority_ = {leaders[0], gateway, replica};
  simulator_.isolate_servers(minority_);
  workload_.set_minority_gateway(gateway);
  return true;
}

bool FaultInjector::block_leader_links() {
  const std::vector<ServerId> leaders = cluster_.get_leaders();
  if (leaders.empty() || !begin_network_partition()) return false;
  for (const ServerId gateway : cluster_.get_gateway_ids()) {
    if (random_.draw_bool()) simulator_.network.block_link(gateway, leaders[0]);
    if (random_.draw_bool()) simulator_.network.block_link(leaders[0], gateway);
  }
  return true;
}

bool FaultInjector::block_random_links() {
  if (!begin_network_partition()) return false;
  const ServerId focus = draw_server();
  const bool is_outgoing = random_.draw_bool();
  for (const ServerDescriptor& other : cluster_.get_topology().servers) {
    if (random_.draw_bool(0.3)) continue;
    simulator_.network.block_link(is_outgoing ? focus : other.id, is_outgoing ? other.id : focus);
  }
  return true;
}

bool FaultInjector::degrade_network() {
  simulator_.network.conditions = {.max_latency = random_.draw_duration(1ms, 40ms),
                                   .loss_probability = 0.02 * random_.draw_integer(0, 5),
                                   .reorder_probability = 0.02 * random_.draw_integer(0, 5)};
  schedule_repair([this] { simulator_.network.conditions = {}; });
  return true;
}

bool FaultInjector::saturate_loop() {
  MachineConditions& conditions =
      simulator_.get_server(random_.draw_element(cluster_.get_gateway_ids())).conditions;
  conditions.iteration_duration = 1s;
  schedule_repair([&conditions] { conditions.iteration_duration = {}; });
  return true;
}

bool FaultInjector::degrade_disk() {
  MachineConditions& conditions = simulator_.get_server(draw_server()).conditions;
  conditions.max_disk_latency = random_.draw_duration(10ms, kMaxDiskLatency);
  schedule_repair(
      [&conditions] { conditions.max_disk_latency = MachineConditions().max_disk_latency; });
  return true;
}

bool FaultInjector::fail_disk() {
  const ServerId id = draw_server();
  if (!cluster_.is_running(id)) return false;
  cluster_.expect_failure(id);
  simulator_.get_server(id).disk.fail_after(random_.draw_index(20));
  // Always restarts: the process may have seen the failure without having stopped yet.
  schedule_repair([this, id] { cluster_.restart_server(id); });
  return true;
}

bool FaultInjector::erase_disk() {
  return damage_disk(draw_server(), [](SimulatedDisk::Image& image) { image = {}; });
}

// Another domain with two sequencers is down meanwhile, and then starts with the erased one.
bool FaultInjector::erase_failure_domain() {
  std::map<std::string, std::vector<ServerId>> domains;
  for (const ServerDescriptor& server : cluster_.get_topology().servers) {
    if (server.is_sequencer) domains[server.failure_domain].push_back(server.id);
  }
  std::erase_if(domains, [](const auto& domain) { return domain.second.size() < 2; });
  if (domains.size() < 2 || is_disk_damaged_) return false;
  is_disk_damaged_ = true;
  const std::vector<ServerId> lagging = domains.begin()->second;
  const std::vector<ServerId> erased = domains.rbegin()->second;
  for (const ServerId id : lagging) simulator_.get_server(id).cut_power();
  schedule_repair([=, this] {
    for (const ServerId id : erased) {
      simulator_.get_server(id).cut_power();
      simulator_.get_server(id).disk.restore_image({});
      cluster_.restart_server(id);
    }
    for (const ServerId id : lagging) cluster_.restart_server(id);
    wait_for_disk_recovery(erased.front());
  });
  return true;
}

bool FaultInjector::roll_back_disk() {
  const ServerId id = std::next(old_images_.begin(), random_.draw_index(old_images_.size()))->first;
  spdlog::info("simulation: selected n{}", id);
  return damage_disk(id, [&](SimulatedDisk::Image& image) { image = old_images_.at(id); });
}

bool FaultInjector::corrupt_disk() {
  return damage_disk(draw_server(), [&](SimulatedDisk::Image& image) {
    for (auto& [path, contents] : image.files) {
      const std::size_t used_size = contents.find_last_not_of('\0') + 1;
      if (used_size == 0 || random_.draw_bool(0.6)) continue;
      const std::size_t offset = random_.draw_index(used_size);
      spdlog::info("simulation: corrupting {} at {} of {}", path, offset, used_size);
      contents[offset] ^= 0x10;
    }
  });
}

bool FaultInjector::skew_clock() {
  if (are_clocks_stepped_) return false;
  ServerId id = draw_server();
  if (cluster_.get_topology().find_server(id)->is_sequencer) id = sequencer_with_wrong_clock_;
  simulator_.get_server(id).conditions.wall_clock_offset = random_.draw_duration(-48h, 48h);
  return true;
}

bool FaultInjector::step_all_clocks() {
  if (std::exchange(are_clocks_stepped_, true)) return false;
  const auto add_offset = [this, servers = cluster_.get_topology().servers](Duration offset) {
    for (const ServerDescriptor& server : servers) {
      simulator_.get_server(server.id).conditions.wall_clock_offset += offset;
    }
  };
  const Duration step = random_.draw_duration(60s, 9000h) * (random_.draw_bool(0.7) ? 1 : -1);
  add_offset(step);
  schedule_repair([=, this] {
    add_offset(-step);
    are_clocks_stepped_ = false;
  });
  return true;
}

// The leader commits with a bare majority and is then cut off, while one member of that majority
// restarts with the disk that it had before. The others must not elect a leader with its vote.
bool FaultInjector::forget_acknowledged_writes() {
  const std::vector<ServerId> leaders = cluster_.get_leaders();
  if (leaders.size() != 1 || is_disk_damaged_ || is_network_partitioned_) return false;
  const ServerId leader = leaders[0];
  std::vector<ServerId> followers = cluster_.get_topology().get_sequencers();
  std::erase(followers, leader);
  const ServerId rolled_back_member = followers.back();
  const std::vector<ServerId> lagging(followers.begin(), followers.begin() + followers.size() / 2);
  std::vector<ServerId> informed(followers.begin() + followers.size() / 2, followers.end() - 1);
  informed.push_back(leader);

  is_network_partitioned_ = true;
  simulator_.isolate_servers(lagging);
  schedule_repair(
      [=, this, old_image = simulator_.get_server(rolled_back_member).disk.take_image()] {
        is_network_partitioned_ = false;
        // Messages held back for the lagging members must not reach them.
        for (const ServerId id : lagging) simulator_.network.discard_held_messages(id);
        simulator_.network.unblock_links();
        if (!is_active_ || is_disk_damaged_) return;
        begin_network_partition();
        simulator_.isolate_servers(informed);
        damage_disk(rolled_back_member, [&](SimulatedDisk::Image& image) { image = old_image; });
        cluster_.restart_server(rolled_back_member);
      });
  return true;
}

// Replaces a sequencer or a storage server, which is either drained or lost first.
bool FaultInjector::replace_server() {
  const ServerId old_id = draw_server();
  if (is_disk_damaged_ || has_replaced_server_ ||
      cluster_.get_topology().find_server(old_id)->is_gateway) {
    return false;
  }
  is_disk_damaged_ = has_replaced_server_ = true;
  pending_replacement_ = "started";
  const ServerDescriptor server = cluster_.add_server_like(old_id);
  simulator_.isolate_servers(minority_);
  // With a member lost for good, a restart of another could stall a group of three.
  const bool is_lost = server.is_storage && random_.draw_bool();
  if (is_lost) cluster_.destroy_server(old_id);
  AddServer addition{server};
  if (!server.site.empty()) addition.site.value = server.site;
  submit_until_done(addition, [=, this] {
    submit_until_done(DrainServer{old_id}, [=, this] {
      submit_until_done(RemoveServer{old_id}, [=, this] {
        if (!is_lost) cluster_.destroy_server(old_id);
        pending_replacement_.clear();
        ++fault_counts_["completed_replacements"];
        wait_for_disk_recovery(server.id);
      });
    });
  });
  return true;
}

void FaultInjector::submit_until_done(const Command& command,
                                      const std::function<void()>& on_done) {
  const auto is_done = std::make_shared<bool>(false);
  cluster_.call_gateway(random_.draw_element(cluster_.get_gateway_ids()),
                        [=, this](Gateway& gateway) {
                          gateway.submit_command(command, 400ms, [=, this](Result<Epoch> epoch) {
                            *is_done = epoch.is_ok();
                            if (!epoch && !pending_replacement_.empty())
                              pending_replacement_ = epoch.get_error().message;
                          });
                        });
  simulator_.scheduler.schedule_task(
      500ms, [=, this] { *is_done ? on_done() : submit_until_done(command, on_done); });
}

}  // namespace epochgraph::simulation
