// The directory of a local cluster and the processes that run from it:
//   cluster.toml  the configuration     ID/          a node's data directory
//   cluster.json  the processes         logs/ID.log  a node's log
// Methods throw an ErrorException on failure. An object holds the directory's lock, which
// serializes concurrent `cluster` commands, until release_lock or its destruction.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "io/file_descriptor.h"
#include "tools/api_client.h"

namespace epochgraph {

void check_ports_are_free(const ServerDescriptor& server);

class LocalCluster {
 public:
  // `directory` exists. Loads its cluster, if it has one.
  explicit LocalCluster(const std::string& directory);

  static LocalCluster open_existing(const std::string& directory);

  bool is_created() const { return !config_.nodes.empty(); }
  // Checks that the ports are free, formats the sequencers and stores `config`.
  void create_cluster(ClusterConfig config);
  // Nodes that are running keep the configuration that they started with.
  void store_config(ClusterConfig config);
  const ClusterConfig& get_config() const { return config_; }

  // Starts those of `nodes` that are down, and returns them.
  std::vector<const NodeConfig*> start_nodes(const std::vector<const NodeConfig*>& nodes);
  // Returns the number of processes that were running.
  std::size_t stop_nodes(const std::vector<const NodeConfig*>& nodes);
  // Without the removed ones.
  std::vector<const NodeConfig*> get_all_nodes() const;
  std::string get_gateway_url(const NodeConfig& node) const;
  // For all gateways.
  ClientOptions get_client_options() const;
  // Records the running cluster's current placement in cluster.json.
  void refresh_partitions();
  // Throws with the end of the node's log if its process, which this object started, has exited.
  void check_started_node(const NodeConfig& node) const;

  void release_lock() { lock_ = FileDescriptor(); }
  std::string get_config_path() const { return directory_ + "/cluster.toml"; }
  std::string get_log_directory() const { return directory_ + "/logs"; }

 private:
  std::string get_data_directory(const NodeConfig& node) const {
    return directory_ + "/" + node.server.name;
  }
  std::string get_log_path(const NodeConfig& node) const;
  std::optional<pid_t> find_process(const NodeConfig& node) const;
  void load_process_records();
  void store_process_records() const;

  const std::string directory_;  // Canonical.
  FileDescriptor lock_;
  ClusterConfig config_;
  std::map<std::string, pid_t> pids_;  // The last known process of each node name.
  std::map<std::string, std::vector<std::uint64_t>> partitions_;  // Likewise.
};

}  // namespace epochgraph
