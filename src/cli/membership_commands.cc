// `nodes`, which changes the members of any running cluster, and `cluster add-node` and
// `cluster remove-node`, which also manage the process and the configuration of a local one.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/text_table.h"
#include "io/socket_address.h"
#include "rpc/server_descriptor.h"
#include "tools/cluster/local_cluster.h"
#include "tools/cluster/membership_client.h"

namespace epochgraph {
namespace {

struct NodesOptions {
  ClientOptions client;
  std::string name;
  std::string config_path;
  bool is_detached = false;
};

struct LocalOptions {
  std::string directory;
  std::string name;
  std::string role = "storage";
  std::string failure_domain;
  std::string site;
};

void list_nodes(const NodesOptions& options) {
  std::vector<std::vector<std::string>> rows{
      {"id", "roles", "address", "failure domain", "partitions", "change"}};
  const std::vector<NodeListing> nodes = MembershipClient(options.client).fetch_membership().nodes;
  const bool has_sites =
      std::ranges::any_of(nodes, [](const auto& node) { return !node.site.empty(); });
  if (has_sites) rows.back().emplace_back("site");
  for (const NodeListing& node : nodes) {
    std::string change = node.is_draining ? "draining" : "";
    if (!node.incoming_partitions.empty()) {
      change = fmt::format("copying partition {}", fmt::join(node.incoming_partitions, ", "));
    }
    rows.push_back({node.name, fmt::to_string(fmt::join(node.roles, ", ")), node.address,
                    node.failure_domain, fmt::to_string(fmt::join(node.partitions, " ")), change});
    if (has_sites) rows.back().push_back(node.site);
  }
  fmt::print("{}", format_table(std::move(rows)));
}

void add_node(const NodesOptions& options) {
  const ClusterConfig config = load_config(options.config_path);
  MembershipClient(options.client).add_node(get_or_throw(config.find_node(options.name))->server);
}

void drain_node(const NodesOptions& options) {
  MembershipClient(options.client).drain_node(options.name, !options.is_detached);
}

void remove_node(const NodesOptions& options) {
  MembershipClient(options.client).remove_node(options.name);
}

void rebalance_replicas(const NodesOptions& options) {
  MembershipClient(options.client).rebalance_replicas(!options.is_detached);
}

// Takes the next number, and the ports after the highest one in use.
NodeConfig plan_local_node(const ClusterConfig& config, const LocalOptions& options) {
  ServerDescriptor server;
  HostAndPort last_address;
  for (const NodeConfig& node : config.nodes) {
    server.id = std::max(server.id, node.server.id + 1);
    const HostAndPort address = get_or_throw(parse_address(node.server.address));
    if (address.port > last_address.port) last_address = address;
  }
  const auto allocate_address = [&] {
    ++last_address.port;
    return format_address(last_address);
  };
  server.name = fmt::format("n{}", server.id);
  server.failure_domain = options.failure_domain.empty() ? server.name : options.failure_domain;
  server.site = options.site;
  get_or_throw(assign_role(server, options.role));
  if (server.is_gateway) {
    server.http_address = allocate_address();
    server.bolt_address = allocate_address();
  }
  server.address = allocate_address();
  return {.server = server, .is_initial = false};
}

void add_local_node(const LocalOptions& options) {
  LocalCluster cluster = LocalCluster::open_existing(options.directory);
  MembershipClient client(cluster.get_client_options());
  client.fetch_membership();  // Nothing is changed unless the cluster is up.
  ClusterConfig config = cluster.get_config();
  const NodeConfig node = plan_local_node(config, options);
  check_ports_are_free(node.server);
  config.nodes.push_back(node);
  cluster.store_config(std::move(config));
  cluster.start_nodes({&cluster.get_config().nodes.back()});
  client.add_node(node.server);
}

void remove_local_node(const LocalOptions& options) {
  // The directory stays unlocked during the drain, so that other nodes can be started meanwhile.
  MembershipClient client(LocalCluster::open_existing(options.directory).get_client_options());
  const std::vector<NodeListing> members = client.fetch_membership().nodes;
  if (std::ranges::count(members, options.name, &NodeListing::name) != 0) {
    client.remove_node(options.name);
  }
  LocalCluster cluster = LocalCluster::open_existing(options.directory);
  const NodeConfig* removed = get_or_throw(cluster.get_config().find_node(options.name));
  ClusterConfig config = cluster.get_config();
  config.nodes[removed - cluster.get_config().nodes.data()].is_removed = true;
  cluster.stop_nodes({removed});
  cluster.store_config(std::move(config));
  cluster.refresh_partitions();
}

}  // namespace

void add_membership_commands(CLI::App& app) {
  CLI::App& nodes = *app.add_subcommand("nodes", "List, add, drain, remove or rebalance nodes");
  nodes.require_subcommand(1);
  nodes.footer("To replace a node, dead or alive, add the new one and then remove the old one.");
  const auto add_command = [&](const char* name, const char* help,
                               void (*run)(const NodesOptions&)) {
    CLI::App* command = nodes.add_subcommand(name, help);
    NodesOptions& options = bind_command(*command, run);
    if (run == add_node || run == drain_node || run == remove_node) {
      command->add_option("id", options.name, "The node's id")->type_name("ID")->required();
    }
    if (run == add_node) {
      command->add_option("--config", options.config_path, "A configuration that lists the node")
          ->type_name("FILE")
          ->required();
    }
    if (run == drain_node || run == rebalance_replicas) {
      command->add_flag("--no-wait", options.is_detached, "Return once the change has started");
    }
    add_client_options(*command, options.client);
  };
  add_command("list", "Show each node with its roles and partitions", list_nodes);
  add_command("add", "Add a node, or cancel its drain", add_node);
  add_command("drain", "Move a node's replicas and its vote to other nodes", drain_node);
  add_command("remove", "Drain a node and remove it from the cluster", remove_node);
  add_command("rebalance", "Even out the number of replicas per storage node", rebalance_replicas);

  const auto bind_local_command = [](CLI::App& command, void (*run)(const LocalOptions&)) -> auto& {
    LocalOptions& options = bind_command(command, run);
    command.add_option("--dir", options.directory, "Directory of the running cluster")
        ->type_name("DIR")
        ->required();
    return options;
  };
  CLI::App& cluster = *app.get_subcommand("cluster");
  CLI::App& add = *cluster.add_subcommand("add-node", "Start one more node and add it");
  LocalOptions& add_options = bind_local_command(add, add_local_node);
  add.add_option("--role", add_options.role, "storage (default), sequencer or gateway")
      ->type_name("ROLE");
  add.add_option("--failure-domain", add_options.failure_domain, "Default: the node's id")
      ->type_name("NAME");
  add.add_option("--site", add_options.site, "Required if the cluster has sites")
      ->type_name("NAME");
  CLI::App& remove = *cluster.add_subcommand("remove-node", "Drain, remove and stop a node");
  remove.add_option("--node", bind_local_command(remove, remove_local_node).name, "The node's id")
      ->type_name("ID")
      ->required();
}

}  // namespace epochgraph
