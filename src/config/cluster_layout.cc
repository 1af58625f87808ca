#include "config/cluster_layout.h"

#include <fmt/format.h>
#include <sodium.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "io/socket_address.h"
#include "sequencer/membership/site_rules.h"

namespace epochgraph {
namespace {

constexpr std::uint32_t kMaxPartitionCount = 4096;
constexpr std::uint32_t kMaxReplicaCount = 7;
constexpr std::uint32_t kMaxSequencerCount = 9;
constexpr std::uint32_t kMaxGatewayCount = 1024;
constexpr std::size_t kClusterIdBytes = 8;
constexpr std::uint32_t kMinPartitionsForFiveSequencers = 20;
constexpr std::uint32_t kPartitionsPerGateway = 2;

// Adds nodes one at a time, each on the host whose site and failure domain have the fewest nodes of
// that role.
class NodeAllocator {
 public:
  explicit NodeAllocator(const std::vector<HostDescriptor>& hosts)
      : hosts_(hosts), node_indexes_(hosts.size()) {}

  void add_nodes(std::uint32_t count, bool ServerDescriptor::* role,
                 bool HostDescriptor::* is_allowed) {
    std::map<std::string, int> site_counts;
    std::map<std::string, int> domain_counts;
    std::vector<int> host_counts(hosts_.size());
    const auto rank_host = [&](std::size_t index) {
      // Sequencers need distinct sites and domains; the other roles need evenly loaded hosts.
      const std::pair location_counts(site_counts[hosts_[index].site],
                                      domain_counts[hosts_[index].failure_domain]);
      return std::tuple(!(hosts_[index].*is_allowed),
                        role == &ServerDescriptor::is_sequencer ? location_counts : std::pair(0, 0),
                        host_counts[index], location_counts, node_indexes_[index].size());
    };
    for (std::uint32_t added_count = 0; added_count < count; ++added_count) {
      std::size_t host_index = 0;
      for (std::size_t index = 1; index < hosts_.size(); ++index) {
        if (rank_host(index) < rank_host(host_index)) host_index = index;
      }
      const HostDescriptor& host = hosts_[host_index];
      const ServerDescriptor& server = add_node(host_index, role);
      if (!(host.*is_allowed)) {
        throw_error(ErrorCode::kInvalidRequest, "no host has the role {}",
                    get_role_names(server)[0]);
      }
      ++site_counts[host.site];
      ++domain_counts[host.failure_domain];
      ++host_counts[host_index];
    }
  }

  // The gateway is in the host's first storage node, if it has one.
  void add_gateway_to_each_host() {
    for (std::size_t host_index = 0; host_index < hosts_.size(); ++host_index) {
      if (!hosts_[host_index].runs_gateways) continue;
      const std::vector<std::size_t>& node_indexes = node_indexes_[host_index];
      const auto storage_index = std::ranges::find_if(
          node_indexes, [&](std::size_t index) { return servers_[index].is_storage; });
      if (storage_index == node_indexes.end()) {
        add_node(host_index, &ServerDescriptor::is_gateway);
      } else {
        servers_[*storage_index].is_gateway = true;
      }
    }
  }

  // Storage nodes were added host by host in turn, so the first ones are spread evenly.
  void add_gateway_role_to_storage_nodes(std::uint32_t count) {
    std::vector<std::size_t> node_indexes;
    for (std::size_t host_index = 0; host_index < hosts_.size(); ++host_index) {
      if (!hosts_[host_index].runs_gateways) continue;
      std::ranges::copy_if(node_indexes_[host_index], std::back_inserter(node_indexes),
                           [&](std::size_t index) { return servers_[index].is_storage; });
    }
    if (node_indexes.size() < count) {
      throw_error(ErrorCode::kInvalidRequest,
                  "--colocate-gateways needs a storage node for each of {} gateways, but hosts "
                  "with the role gateway have {}",
                  count, node_indexes.size());
    }
    std::ranges::sort(node_indexes);
    node_indexes.resize(count);
    for (const std::size_t index : node_indexes) servers_[index].is_gateway = true;
  }

  std::vector<ServerDescriptor> assign_ports(std::uint16_t base_port) {
    for (std::size_t host_index = 0; host_index < hosts_.size(); ++host_index) {
      std::uint32_t port = base_port;
      for (const auto field : {&ServerDescriptor::http_address, &ServerDescriptor::bolt_address,
                               &ServerDescriptor::address}) {
        for (const std::size_t node_index : node_indexes_[host_index]) {
          ServerDescriptor& server = servers_[node_index];
          if (!server.is_gateway && field != &ServerDescriptor::address) continue;
          if (port > UINT16_MAX) {
            throw_error(ErrorCode::kInvalidRequest, "--base-port {} leaves too few ports",
                        base_port);
          }
          server.*field =
              format_address({hosts_[host_index].name, static_cast<std::uint16_t>(port++)});
        }
      }
    }
    return servers_;
  }

 private:
  ServerDescriptor& add_node(std::size_t host_index, bool ServerDescriptor::* role) {
    const HostDescriptor& host = hosts_[host_index];
    node_indexes_[host_index].push_back(servers_.size());
    ServerDescriptor& server = servers_.emplace_back();
    server.id = ServerId(static_cast<std::uint32_t>(servers_.size()));
    server.name = fmt::format("n{}", server.id);
    server.*role = true;
    server.failure_domain = host.failure_domain.empty() ? server.name : host.failure_domain;
    server.site = host.site;
    return server;
  }

  const std::vector<HostDescriptor>& hosts_;
  std::vector<std::vector<std::size_t>> node_indexes_;  // Of each host.
  std::vector<ServerDescriptor> servers_;
};

std::uint32_t get_count_or(std::uint32_t count, std::uint32_t default_count) {
  return count != 0 ? count : default_count;
}

std::uint32_t choose_sequencer_count(const std::vector<HostDescriptor>& hosts,
                                     std::uint32_t partition_count) {
  // Two sequencers on one host fail together, so five on fewer hosts are no more available than
  // three.
  const bool is_local = hosts.front().failure_domain.empty();
  if (!is_local && std::ranges::count_if(hosts, &HostDescriptor::runs_sequencers) < 5) return 3;
  std::set<std::string_view> sites;
  std::set<std::string_view> domains;
  for (const HostDescriptor& host : hosts) {
    if (!host.runs_sequencers) continue;
    sites.insert(host.site);
    domains.insert(host.failure_domain);
  }
  if (sites.size() >= kMinRedundantSiteCount) domains = sites;  // As in number_failure_domains.
  // Of five, two would share a domain, and a reboot could then need all five (raft/quorum.h).
  if (domains.size() == 3 || domains.size() == 4) return 6;
  return partition_count >= kMinPartitionsForFiveSequencers ? 5 : 3;
}

// `group` is the site or the failure domain, and every partition has one replica in each. Each
// server of a group gets a range of partitions. There are then fewer replica sets than servers,
// also if the groups differ in size.
void align_replica_sets(const std::vector<ServerDescriptor>& servers,
                        std::string ServerDescriptor::* group,
                        std::vector<PartitionPlacement>& partitions) {
  std::map<std::string, std::vector<ServerId>> group_replicas;
  for (PartitionPlacement& partition : partitions) {
    for (const ServerId id : std::exchange(partition.replicas, {})) {
      group_replicas[(*std::ranges::find(servers, id, &ServerDescriptor::id)).*group].push_back(id);
    }
  }
  std::set<std::vector<ServerId>> columns;
  for (auto& [name, replicas] : group_replicas) {
    std::ranges::sort(replicas);
    columns.insert(std::move(replicas));
  }
  for (const std::vector<ServerId>& column : columns) {
    for (std::size_t index = 0; index < partitions.size(); ++index)
      partitions[index].replicas.push_back(column.at(index));
  }
}

}  // namespace

void add_layout_options(CLI::App& command, LayoutOptions& options) {
  const auto add_count = [&](const char* name, auto& count, std::uint32_t limit, const char* help) {
    command.add_option(name, count, help)
        ->check(CLI::Range(1U, limit).description(""))
        ->type_name("N");
  };
  add_count("--partitions", options.partition_count, kMaxPartitionCount, "Partitions (default 4)");
  add_count("--replicas", options.replica_count, kMaxReplicaCount,
            "Replicas of each partition (default 3)");
  add_count("--storage-nodes", options.storage_node_count, kMaxPartitionCount * kMaxReplicaCount,
            "Storage processes (default: one per host; locally one per replica)");
  add_count("--sequencers", options.sequencer_count, kMaxSequencerCount,
            "Sequencers (default 3; from 5 hosts: 6 in 3 or 4 zones or sites, else 5 from 20 "
            "partitions)");
  add_count("--gateways", options.gateway_count, kMaxGatewayCount,
            "Gateways (default: one per host; locally by partitions and cores, at least 2)");
  command.add_flag("--colocate-gateways", options.are_gateways_colocated,
                   "Runs each gateway in the process of a storage node");
  add_count("--base-port", options.base_port, UINT16_MAX,
            "First of the consecutive ports, and the first gateway's HTTP port (default 7474)");
  command
      .add_option("--set", options.setting_assignments,
                  "A setting; `epochgraph config settings` lists them")
      ->type_name("NAME=VALUE");
}

Result<ClusterConfig> plan_cluster(const LayoutOptions& options,
                                   const std::vector<HostDescriptor>& hosts,
                                   std::uint32_t max_default_gateway_count) {
  return catch_error([&] {
    ClusterConfig config;
    config.cluster_id = generate_random_hex(kClusterIdBytes);
    randombytes_buf(config.id_hash_key.data(), config.id_hash_key.size());
    get_or_throw(parse_setting_assignments(options.setting_assignments, config.settings));

    const std::uint32_t sequencer_count = choose_sequencer_count(hosts, options.partition_count);
    const std::uint32_t gateway_count =
        get_count_or(options.gateway_count,
                     std::max(2U, std::min(options.partition_count / kPartitionsPerGateway,
                                           max_default_gateway_count)));
    NodeAllocator allocator(hosts);
    allocator.add_nodes(get_count_or(options.sequencer_count, sequencer_count),
                        &ServerDescriptor::is_sequencer, &HostDescriptor::runs_sequencers);
    if (!options.are_gateways_colocated && !options.has_gateway_per_host) {
      allocator.add_nodes(gateway_count, &ServerDescriptor::is_gateway,
                          &HostDescriptor::runs_gateways);
    }
    allocator.add_nodes(
        get_count_or(options.storage_node_count, options.partition_count * options.replica_count),
        &ServerDescriptor::is_storage, &HostDescriptor::runs_storage);
    if (options.has_gateway_per_host) {
      allocator.add_gateway_to_each_host();
    } else if (options.are_gateways_colocated) {
      allocator.add_gateway_role_to_storage_nodes(gateway_count);
    }
    const std::vector<ServerDescriptor> servers = allocator.assign_ports(options.base_port);
    config.partitions =
        get_or_throw(place_replicas(servers, options.partition_count, options.replica_count));
    for (const ServerDescriptor& server : servers) config.nodes.push_back({server});
    return config;
  });
}

Result<ClusterConfig> plan_deployment(LayoutOptions options,
                                      const std::vector<HostDescriptor>& hosts) {
  const auto storage_host_count =
      static_cast<std::uint32_t>(std::ranges::count_if(hosts, &HostDescriptor::runs_storage));
  options.storage_node_count =
      get_count_or(options.storage_node_count,
                   std::min(storage_host_count, options.partition_count * options.replica_count));
  options.has_gateway_per_host =
      options.gateway_count == 0 && std::ranges::any_of(hosts, &HostDescriptor::runs_gateways);
  return plan_cluster(options, hosts, 0);
}

Result<std::vector<PartitionPlacement>> place_replicas(const std::vector<ServerDescriptor>& servers,
                                                       std::uint32_t partition_count,
                                                       std::uint32_t replica_count) {
  struct Domain {
    int server_count = 0;
    int replica_count = 0;
    std::int64_t last_partition = -1;
  };
  struct Candidate {
    ServerId id;
    Domain* domain = nullptr;
    int* site_replica_count = nullptr;
    int replica_count = 0;
  };
  std::map<std::string, int> site_replica_counts;  // Of the current partition.
  std::map<std::string, Domain> domains;
  std::vector<Candidate> candidates;
  for (const ServerDescriptor& server : servers) {
    if (!server.is_storage) continue;
    ++candidates
          .emplace_back(Candidate{server.id, &domains[server.failure_domain],
                                  &site_replica_counts[server.site]})
          .domain->server_count;
  }
  if (domains.size() < replica_count) {
    return make_error(
        ErrorCode::kInvalidRequest,
        "{} replicas need {} storage nodes in different failure domains, but there are {}",
        replica_count, replica_count, domains.size());
  }

  // Ties go to the first server. With uniform domains, partitions therefore share whole replica
  // sets, so a traversal crosses few servers and few failure combinations lose a majority.
  std::vector<PartitionPlacement> partitions(partition_count);
  for (std::uint32_t partition = 0; partition < partition_count; ++partition) {
    for (auto& [site, count] : site_replica_counts) count = 0;
    const auto rank_candidate = [&](const Candidate& candidate) {
      const Domain& domain = *candidate.domain;
      return std::tuple(domain.last_partition == partition, *candidate.site_replica_count,
                        candidate.replica_count,
                        static_cast<double>(domain.replica_count) / domain.server_count,
                        -domain.server_count);
    };
    for (std::uint32_t replica = 0; replica < replica_count; ++replica) {
      Candidate& chosen = *std::ranges::min_element(candidates, {}, rank_candidate);
      ++chosen.replica_count;
      ++*chosen.site_replica_count;
      ++chosen.domain->replica_count;
      chosen.domain->last_partition = partition;
      partitions[partition].replicas.push_back(chosen.id);
    }
  }
  if (domains.size() == replica_count) {
    align_replica_sets(servers, &ServerDescriptor::failure_domain, partitions);
  } else if (replica_count > 1 && site_replica_counts.size() == replica_count) {
    align_replica_sets(servers, &ServerDescriptor::site, partitions);
  }
  return partitions;
}

std::string generate_random_hex(std::size_t byte_count) {
  std::vector<std::uint8_t> bytes(byte_count);
  randombytes_buf(bytes.data(), bytes.size());
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace epochgraph
