// Chooses the nodes, ports and replica placement of a new cluster.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "config/cluster_config.h"

namespace CLI {
class App;
}

namespace epochgraph {

inline constexpr std::uint16_t kDefaultBasePort = 7474;

struct HostDescriptor {
  std::string name;
  // Empty makes each node on the host a failure domain of its own, as in a local cluster.
  std::string failure_domain;
  // The roles that the host may run.
  bool runs_sequencers = true;
  bool runs_gateways = true;
  bool runs_storage = true;
  std::string site;
};

// A count of 0 selects the default.
struct LayoutOptions {
  std::uint32_t partition_count = 4;
  std::uint32_t replica_count = 3;
  std::uint32_t storage_node_count = 0;  // One per replica.
  std::uint32_t sequencer_count = 0;     // 3, 5 or 6, by hosts, domains and partitions.
  std::uint32_t gateway_count = 0;       // One per 2 partitions up to a limit, at least 2.
  // With an explicit `gateway_count`, and in a local cluster, gateways are otherwise processes of
  // their own, so that a storage node's failure ends no client connection. Turn it on if CPU is the
  // limit: it gained 3% to 29% of throughput (journal/design/query-cpu-cost.md).
  bool are_gateways_colocated = false;
  bool has_gateway_per_host = false;  // Replaces the other options for gateways.
  std::uint16_t base_port = kDefaultBasePort;
  std::vector<std::string> setting_assignments;
};

void add_layout_options(CLI::App& command, LayoutOptions& options);

// Returns a configuration with a fresh id and hash key and without credentials. Nodes are spread
// evenly over the sites, their failure domains and their hosts. Each host uses consecutive ports
// from the base port: its gateways' HTTP ports, their Bolt ports, then one port per node.
Result<ClusterConfig> plan_cluster(const LayoutOptions& options,
                                   const std::vector<HostDescriptor>& hosts,
                                   std::uint32_t max_default_gateway_count);

// Like plan_cluster, but by default each host runs one server with the gateway and storage roles.
// Sequencers are processes of their own.
Result<ClusterConfig> plan_deployment(LayoutOptions options,
                                      const std::vector<HostDescriptor>& hosts);

// Gives each partition the least loaded storage servers in distinct failure domains, spread evenly
// over the sites.
Result<std::vector<PartitionPlacement>> place_replicas(const std::vector<ServerDescriptor>& servers,
                                                       std::uint32_t partition_count,
                                                       std::uint32_t replica_count);

// `byte_count` bytes from the system's secure generator, in hexadecimal.
std::string generate_random_hex(std::size_t byte_count);

}  // namespace epochgraph
