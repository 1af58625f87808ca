// `cluster start` and `cluster stop`.
#include <set>
#include <thread>

#include "cli/commands.h"
#include "config/cluster_layout.h"
#include "gateway/status/withdrawal_rule.h"
#include "gateway/view/restore_state.h"
#include "io/posix_file_system.h"
#include "io/thread_scheduling.h"
#include "tools/api_client.h"
#include "tools/cluster/local_cluster.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

using Clock = std::chrono::steady_clock;
using NodeList = std::vector<const NodeConfig*>;

constexpr std::uint32_t kCpusPerGateway = 3;
constexpr std::uint32_t kMinUnspreadNodeCount = 16;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kRequestTimeout = 3s;
// Once queries are answered, replicas that are still recovering delay the command this long at
// most.
constexpr Duration kRecoveryTimeout = 10s;

struct ClusterOptions {
  std::string directory;
  std::vector<std::string> node_names;
  LayoutOptions layout;
  std::uint32_t timeout_seconds = 300;
  const CLI::App* command = nullptr;
};

ClusterConfig plan_local_cluster(const LayoutOptions& layout) {
  const auto cpu_count = static_cast<std::uint32_t>(count_available_cpus());
  ClusterConfig config = parse_arguments([&] {
    return get_or_throw(plan_cluster(layout, {{"127.0.0.1"}}, cpu_count / kCpusPerGateway));
  });
  const auto storage_node_count = std::ranges::count_if(
      config.nodes, [](const NodeConfig& node) { return node.server.is_storage; });
  // One replica of each partition is then enough to use every CPU.
  if (storage_node_count / layout.replica_count >= std::max(cpu_count, kMinUnspreadNodeCount)) {
    config.settings.try_emplace("spread_reads", false);
  }
  return config;
}

NodeList select_nodes(const LocalCluster& cluster, const std::vector<std::string>& names) {
  if (names.empty()) return cluster.get_all_nodes();
  NodeList nodes;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    nodes.push_back(get_or_throw(cluster.get_config().find_node(name)));
  }
  return nodes;
}

// Polls the gateways until the nodes that were just started serve queries.
class ReadinessProbe {
 public:
  ReadinessProbe(const LocalCluster& cluster, const NodeList& started_nodes)
      : any_gateway_(cluster.get_client_options()) {
    for (const NodeConfig* node : started_nodes) {
      started_names_.insert(node->server.name);
      if (node->server.is_gateway)
        pending_gateways_.emplace_back(ClientOptions{{cluster.get_gateway_url(*node)}});
    }
  }

  Status check_readiness() {
    const Result<std::string> body =
        any_gateway_.send_request({"GET", "/v1/status", "", kRequestTimeout});
    RETURN_IF_ERROR(body);
    const JsonDocument status(*body);
    const auto is_serving = [](JsonElement member) {
      return get_text(member["state"]) == "serving";
    };
    bool is_recovering = false;
    const auto count_serving = [&](simdjson::dom::array members) {
      std::size_t serving_count = 0;
      for (const JsonElement member : members) {
        serving_count += is_serving(member) ? 1 : 0;
        is_recovering |= !is_serving(member) && started_names_.contains(get_text(member["node"]));
      }
      return serving_count;
    };
    bool is_available = count_serving(get_array(status["sequencers"])) > 0;
    for (const JsonElement partition : get_array(status["partitions"])) {
      is_available &= count_serving(get_array(partition["replicas"])) > 0;
    }
    const Error not_ready{ErrorCode::kUnavailable, get_text(status["problems"].at(0))};
    if (!is_available) return not_ready;
    for (; !pending_gateways_.empty(); pending_gateways_.pop_back()) {
      RETURN_IF_ERROR(check_gateway(pending_gateways_.back()));
    }
    RETURN_IF_ERROR(check_gateway(any_gateway_));
    if (!first_answer_time_) first_answer_time_ = Clock::now();
    return is_recovering && Clock::now() < *first_answer_time_ + kRecoveryTimeout ? not_ready
                                                                                  : Status();
  }

 private:
  static Status check_gateway(ApiClient& client) {
    const Result<std::string> readiness =
        client.send_request({"GET", "/readyz", "", kRequestTimeout});
    if (!readiness && !find_error_field(readiness.get_error(), kWithdrawalErrorField))
      return readiness.get_error();
    RETURN_IF_ERROR(client.send_request(
        {"POST", "/v1/query", R"({"query": "RETURN 1", "timeout_ms": 1000})", kRequestTimeout}));
    return {};
  }

  ApiClient any_gateway_;
  std::vector<ApiClient> pending_gateways_;
  std::set<std::string> started_names_;
  std::optional<Clock::time_point> first_answer_time_;
};

void wait_until_ready(const LocalCluster& cluster, const NodeList& started_nodes,
                      Duration timeout) {
  ReadinessProbe probe(cluster, started_nodes);
  const Clock::time_point deadline = Clock::now() + timeout;
  while (true) {
    const Status status = probe.check_readiness();
    for (const NodeConfig* node : started_nodes) cluster.check_started_node(*node);
    if (status) return;
    if (find_error_field(status.get_error(), kRestoringErrorField) ||
        find_error_field(status.get_error(), kLoadingErrorField)) {
      return fmt::print(stderr, "note: {}\n", status.get_error().message);
    }
    if (Clock::now() > deadline || status.get_error().code == ErrorCode::kUnauthenticated ||
        status.get_error().code == ErrorCode::kForbidden) {
      throw_error(ErrorCode::kDeadlineExceeded,
                  "the cluster does not answer queries: {}\nIts processes keep running; their logs "
                  "are in {}",
                  status.get_error().message, cluster.get_log_directory());
    }
    std::this_thread::sleep_for(kPollInterval + started_nodes.size() * 200us);
  }
}

void apply_options_to_existing(LocalCluster& cluster, const ClusterOptions& options) {
  for (const char* flag : {"--partitions", "--replicas", "--storage-nodes", "--sequencers",
                           "--gateways", "--base-port"}) {
    if (options.command->count(flag) > 0) {
      fmt::print(stderr, "note: {} has no effect on an existing cluster\n", flag);
    }
  }
  ClusterConfig config = cluster.get_config();
  parse_arguments([&] {
    get_or_throw(parse_setting_assignments(options.layout.setting_assignments, config.settings));
  });
  if (config.settings != cluster.get_config().settings) cluster.store_config(std::move(config));
}

void start_cluster(const ClusterOptions& options) {
  if (!options.node_names.empty()) {
    LocalCluster cluster = LocalCluster::open_existing(options.directory);
    apply_options_to_existing(cluster, options);
    cluster.start_nodes(select_nodes(cluster, options.node_names));
    return;
  }
  get_or_throw(PosixFileSystem().create_directories(options.directory));
  LocalCluster cluster(options.directory);
  if (cluster.is_created()) {
    apply_options_to_existing(cluster, options);
  } else {
    cluster.create_cluster(plan_local_cluster(options.layout));
  }
  const NodeList started_nodes = cluster.start_nodes(cluster.get_all_nodes());
  cluster.release_lock();
  wait_until_ready(cluster, started_nodes, options.timeout_seconds * 1s);
  LocalCluster(options.directory).refresh_partitions();

  const ClusterConfig& config = cluster.get_config();
  fmt::print("Started {} of {} nodes; the cluster has {} partitions.\n", started_nodes.size(),
             cluster.get_all_nodes().size(), config.partitions.size());
  for (const NodeConfig& node : config.nodes) {
    if (!node.server.is_gateway || node.is_removed) continue;
    fmt::print("Gateway {}: {}{}{}\n", node.server.name, cluster.get_gateway_url(node),
               node.server.bolt_address.empty() ? "" : "  bolt://", node.server.bolt_address);
  }
}

void stop_cluster(const ClusterOptions& options) {
  LocalCluster cluster = LocalCluster::open_existing(options.directory);
  fmt::print("Stopped {} nodes.\n", cluster.stop_nodes(select_nodes(cluster, options.node_names)));
}

ClusterOptions& bind_cluster_command(CLI::App& command, void (*run)(const ClusterOptions&)) {
  ClusterOptions& options = bind_command(command, run);
  options.command = &command;
  command.add_option("--dir", options.directory, "Directory of the configuration, data and logs")
      ->type_name("DIR")
      ->required();
  command.add_option("--node", options.node_names, "Only this node of an existing cluster")
      ->type_name("ID");
  return options;
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Start or stop a cluster on this machine");
  cluster.require_subcommand(1);

  CLI::App& start =
      *cluster.add_subcommand("start", "Create a cluster, or start its nodes that are down");
  ClusterOptions& options = bind_cluster_command(start, start_cluster);
  add_layout_options(start, options.layout);
  start
      .add_option("--timeout", options.timeout_seconds,
                  "Longest wait for the first answer (default 300)")
      ->type_name("SECONDS");
  start.footer(
      "Returns once the cluster answers queries, or at once with --node.\n"
      "DIR/cluster.json lists the processes and their addresses.");

  bind_cluster_command(*cluster.add_subcommand("stop", "Stop the processes and keep the data"),
                       stop_cluster);
}

}  // namespace epochgraph
