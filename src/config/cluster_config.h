// The configuration that all nodes of a cluster share. docs/configuration.md describes the file.
#pragma once

#include <string>
#include <vector>

#include "config/node_settings.h"
#include "rpc/server_descriptor.h"

namespace epochgraph {

struct NodeConfig {
  ServerDescriptor server;
  // The local address to bind instead of the hosts in `server`; empty for those hosts.
  std::string listen_host;
  // False for a node added to a running cluster, which is not in the catalog of epoch 0.
  bool is_initial = true;
  // A removed initial node stays in the file, because it is part of the fingerprint.
  bool is_removed = false;

  // `address` is one of the server's.
  std::string get_listen_address(const std::string& address) const;
};

// A relative path is relative to the configuration file's directory. An empty one is not set.
struct SecurityConfig {
  std::string cluster_secret_file;
  std::string token_file;
  std::string certificate_file;
  std::string private_key_file;
  // Off by default, because anyone on the path can then read tokens and alter traffic. It saves the
  // CPU time of TLS, which adds 11% (journal/design/transport-security.md). Turn it on only on a
  // network that is already encrypted.
  bool allow_plain_text = false;
};

struct ClusterConfig {
  std::string cluster_id;
  IdHashKey id_hash_key{};
  std::vector<NodeConfig> nodes;
  std::vector<PartitionPlacement> partitions;  // At epoch 0. Later placements are in the log.
  SecurityConfig security;
  SettingValues settings;

  // Fails with kNotFound.
  Result<const NodeConfig*> find_node(std::string_view name) const;
  Catalog make_initial_catalog() const;
  // The initial catalog with today's nodes, so that a starting node finds the current sequencers.
  Catalog make_bootstrap_catalog() const;
  // The cluster id and a hash of everything that must never change: the hash key, the initial
  // nodes' numbers and roles, and the initial placement. Peers and data directories must match it.
  std::string compute_fingerprint() const;
};

// Checks references, uniqueness, settings, and the credentials that addresses off loopback require.
Status validate_config(const ClusterConfig& config);
// Also checks the placement against the failure domains and sites, which may change later.
Status validate_new_config(const ClusterConfig& config);

// Both validate the result. `source_name` appears in error messages.
Result<ClusterConfig> parse_config(std::string_view text, const std::string& source_name);
// Throws an ErrorException.
ClusterConfig load_config(const std::string& path);
std::string format_config(const ClusterConfig& config);

}  // namespace epochgraph
