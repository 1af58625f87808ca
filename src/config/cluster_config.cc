#include "config/cluster_config.h"

#include <xxhash.h>

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "base/text.h"
#include "io/socket_address.h"
#include "sequencer/membership/site_rules.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

bool is_exposed(const NodeConfig& node, const std::string& address) {
  return !address.empty() &&
         !is_loopback_host(get_or_throw(parse_address(node.get_listen_address(address))).host);
}

void check_credentials(const NodeConfig& node, const SecurityConfig& security) {
  const ServerDescriptor& server = node.server;
  if (is_exposed(node, server.address) && security.cluster_secret_file.empty()) {
    throw_error(kInvalid,
                "node {} listens off loopback, which requires security.cluster_secret_file; "
                "`epochgraph config generate` creates all credentials",
                server.name);
  }
  if (!is_exposed(node, server.http_address) && !is_exposed(node, server.bolt_address)) return;
  if (security.token_file.empty()) {
    throw_error(kInvalid,
                "node {} accepts clients off loopback, which requires security.token_file",
                server.name);
  }
  if (security.certificate_file.empty() && !security.allow_plain_text) {
    throw_error(kInvalid,
                "node {} accepts clients off loopback, which requires security.certificate_file, "
                "or security.allow_plain_text = true",
                server.name);
  }
}

void check_nodes(const ClusterConfig& config) {
  std::set<std::string> names;
  std::set<ServerId> numbers;
  std::set<std::string> addresses;
  std::vector<ServerDescriptor> current_servers;
  for (const NodeConfig& node : config.nodes) {
    const ServerDescriptor& server = node.server;
    get_or_throw(validate_server(server));
    if (!names.insert(server.name).second)
      throw_error(kInvalid, "two nodes have the id {}", server.name);
    if (!numbers.insert(server.id).second)
      throw_error(kInvalid, "two nodes have the number {}", server.id);
    if (node.is_removed) continue;
    for (const std::string& address : {server.address, server.http_address, server.bolt_address}) {
      if (!address.empty() && !addresses.insert(address).second)
        throw_error(kInvalid, "address {} is used twice", address);
    }
    check_credentials(node, config.security);
    current_servers.push_back(server);
  }
  get_or_throw(validate_sites(current_servers));
}

void check_placement(const Topology& topology) {
  if (topology.get_sequencers().empty()) throw_error(kInvalid, "no initial node is a sequencer");
  if (topology.partitions.empty()) throw_error(kInvalid, "cluster.placement has no partition");
  for (std::size_t index = 0; index < topology.partitions.size(); ++index) {
    std::set<ServerId> replicas;
    for (const ServerId replica : topology.partitions[index].replicas) {
      const ServerDescriptor* server = topology.find_server(replica);
      if (server == nullptr || !server->is_storage) {
        throw_error(kInvalid, "a replica of partition {} is not an initial storage node", index);
      }
      if (!replicas.insert(replica).second) {
        throw_error(kInvalid, "partition {} has two replicas on the node {}", index, server->name);
      }
    }
    if (replicas.empty()) throw_error(kInvalid, "partition {} has no replica", index);
  }
}

}  // namespace

std::string NodeConfig::get_listen_address(const std::string& address) const {
  const Result<HostAndPort> parsed = parse_address(address);
  return listen_host.empty() || !parsed ? address : format_address({listen_host, parsed->port});
}

Result<const NodeConfig*> ClusterConfig::find_node(std::string_view name) const {
  for (const NodeConfig& node : nodes) {
    if (node.server.name == name) return &node;
  }
  return make_error(ErrorCode::kNotFound, "the configuration has no node {}", quote_text(name));
}

Catalog ClusterConfig::make_initial_catalog() const {
  Catalog catalog;
  catalog.id_hash_key = id_hash_key;
  catalog.topology.partitions = partitions;
  for (const NodeConfig& node : nodes) {
    if (node.is_initial) catalog.topology.servers.push_back(node.server);
  }
  std::ranges::sort(catalog.topology.servers, {}, &ServerDescriptor::id);
  return catalog;
}

Catalog ClusterConfig::make_bootstrap_catalog() const {
  Catalog catalog = make_initial_catalog();
  std::vector<ServerDescriptor>& servers = catalog.topology.servers;
  servers.clear();
  for (const NodeConfig& node : nodes) {
    if (node.is_removed && !node.is_initial) continue;
    servers.push_back(node.server);
    if (node.is_removed) servers.back().is_sequencer = false;
  }
  std::ranges::sort(servers, {}, &ServerDescriptor::id);
  return catalog;
}

std::string ClusterConfig::compute_fingerprint() const {
  std::string bytes = encode_to_string(id_hash_key);
  for (const PartitionPlacement& partition : partitions)
    bytes += encode_to_string(partition.replicas);
  for (const ServerDescriptor& server : make_initial_catalog().topology.servers) {
    bytes += encode_to_string(std::pair(server.id, get_role_names(server)));
  }
  return fmt::format("{}/{:016x}", cluster_id, XXH3_64bits(bytes.data(), bytes.size()));
}

Status validate_config(const ClusterConfig& config) {
  return catch_error([&] {
    get_or_throw(validate_id("cluster id", config.cluster_id));
    if (config.security.certificate_file.empty() != config.security.private_key_file.empty()) {
      throw_error(kInvalid, "security.certificate_file and private_key_file must be set together");
    }
    check_nodes(config);
    check_placement(config.make_initial_catalog().topology);
    get_or_throw(resolve_settings(config.settings));
  });
}

Status validate_new_config(const ClusterConfig& config) {
  RETURN_IF_ERROR(validate_config(config));
  for (const auto& [name, value] : config.settings)
    RETURN_IF_ERROR(validate_new_setting(name, value));
  const Topology topology = config.make_initial_catalog().topology;
  for (std::size_t index = 0; index < topology.partitions.size(); ++index) {
    std::set<std::string> domains;
    for (const ServerId replica : topology.partitions[index].replicas) {
      const std::string& domain = topology.find_server(replica)->failure_domain;
      if (domains.insert(domain).second) continue;
      return make_error(kInvalid, "partition {} has two replicas in the failure domain {}", index,
                        quote_text(domain));
    }
  }
  if (const std::vector<std::string> violations = describe_site_violations(topology);
      !violations.empty())
    return make_error(kInvalid, "{}", violations.front());
  return {};
}

}  // namespace epochgraph
