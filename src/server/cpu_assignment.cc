#include "server/cpu_assignment.h"

#include <algorithm>
#include <numeric>

#include "io/socket_address.h"

namespace epochgraph {
namespace {

constexpr std::size_t kCpusPerClientCpu = 10;
constexpr std::size_t kCpusPerSharedCpu = 10;

std::string get_host(const NodeConfig& node) {
  return get_or_throw(parse_address(node.server.address)).host;
}

}  // namespace

CpuBudget divide_cpus(std::size_t cpu_count, std::size_t gateway_node_count,
                      std::size_t storage_node_count) {
  const std::size_t server_count = cpu_count - cpu_count / kCpusPerClientCpu;
  const std::size_t loop_count =
      server_count - std::max<std::size_t>(1, cpu_count / kCpusPerSharedCpu);
  CpuBudget budget;
  budget.gateway_count =
      std::min(gateway_node_count, loop_count - std::min(storage_node_count, loop_count / 2));
  budget.storage_count = std::min(storage_node_count, loop_count - budget.gateway_count);
  budget.shared_count = server_count - budget.gateway_count - budget.storage_count;
  return budget;
}

CpuAssignment assign_cpus(const ClusterConfig& config, const NodeConfig& node,
                          std::span<const int> cpus) {
  std::vector<ServerId> gateways;
  std::vector<ServerId> storage_nodes;
  const std::string host = get_host(node);
  for (const NodeConfig& peer : config.nodes) {
    if (peer.is_removed || get_host(peer) != host) continue;
    if (peer.server.is_gateway) {
      gateways.push_back(peer.server.id);
    } else if (peer.server.is_storage) {
      storage_nodes.push_back(peer.server.id);
    }
  }
  const CpuBudget budget = divide_cpus(cpus.size(), gateways.size(), storage_nodes.size());
  const auto take_cpus = [&](std::size_t count) {
    const std::span<const int> taken_cpus = cpus.last(count);
    cpus = cpus.first(cpus.size() - count);
    return taken_cpus;
  };
  CpuAssignment assignment;
  const auto assign_in_turn = [&](const std::vector<ServerId>& servers, std::size_t cpu_count) {
    const std::span<const int> role_cpus = take_cpus(cpu_count);
    const auto server = std::ranges::find(servers, node.server.id);
    if (server == servers.end()) return;
    const std::size_t index = server - servers.begin();
    // The shift spreads the partitions' first replicas, which may serve all reads, over every CPU.
    const std::size_t shift = index / std::lcm(cpu_count, config.partitions.at(0).replicas.size());
    assignment.loop_cpu = role_cpus[(index + shift) % cpu_count];
  };
  assign_in_turn(gateways, budget.gateway_count);
  assign_in_turn(storage_nodes, budget.storage_count);
  const std::span<const int> shared_cpus = take_cpus(budget.shared_count);
  assignment.shared_cpus.assign(shared_cpus.begin(), shared_cpus.end());
  return assignment;
}

}  // namespace epochgraph
