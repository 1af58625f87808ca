// The FaultInjector's limits on bandwidth, memory and disk space.
#include "tests/simulation/fault_injector.h"

namespace epochgraph::simulation {

// Replicas are deterministic, so a resource usually runs out on all servers at once.
std::vector<ServerId> FaultInjector::draw_one_or_all_servers() {
  if (random_.draw_bool()) return {draw_server()};
  std::vector<ServerId> ids;
  for (const ServerDescriptor& server : cluster_.get_topology().servers) ids.push_back(server.id);
  return ids;
}

bool FaultInjector::limit_bandwidth() {
  const std::uint64_t bytes_per_second = std::uint64_t{1} << random_.draw_integer(15, 21);
  for (const ServerId id : draw_one_or_all_servers()) {
    simulator_.network.set_bandwidth(id, bytes_per_second);
    schedule_repair([this, id] {
      simulator_.network.set_bandwidth(id, cluster_.get_settings().link_bytes_per_second);
    });
  }
  return true;
}

bool FaultInjector::limit_memory() {
  constexpr std::uint64_t kLimitBytes = 64 << 20;
  const std::uint64_t used_bytes = kLimitBytes * random_.draw_integer(50, 100) / 100;
  for (const ServerId id : draw_one_or_all_servers()) {
    SimulatedMemory& memory = simulator_.get_server(id).memory;
    memory.limit_bytes = kLimitBytes;
    memory.get_used_bytes = [used_bytes] { return used_bytes; };
    schedule_repair([&memory] { memory.limit_bytes.reset(); });
  }
  return true;
}

bool FaultInjector::limit_disk_space() {
  const std::uint64_t capacity_percent = random_.draw_integer(100, 150);
  for (const ServerId id : draw_one_or_all_servers()) {
    SimulatedDisk& disk = simulator_.get_server(id).disk;
    // Servers with the same id count each other's claims.
    disk.set_file_system_id(capacity_percent % 2 == 0 ? 1 + id.value % 2 : 0);
    disk.set_capacity(disk.count_used_bytes() * capacity_percent / 100);
    schedule_repair([&disk] { disk.set_capacity(std::nullopt); });
  }
  return true;
}

}  // namespace epochgraph::simulation
