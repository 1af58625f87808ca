#include "tools/cluster/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "base/json_writer.h"
#include "config/data_directory.h"
#include "config/node_settings.h"
#include "io/posix_file_system.h"
#include "io/volatile_file.h"
#include "tools/cluster/child_process.h"
#include "tools/cluster/membership_client.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

constexpr std::size_t kLogTailBytes = 1000;
// A killed process may release its ports a moment after it has stopped running.
constexpr Duration kPortReleaseTimeout = 2s;

Status probe_ports(const ServerDescriptor& server) {
  EpollEventLoop loop;
  for (const std::string& address : {server.http_address, server.bolt_address, server.address}) {
    if (!address.empty()) RETURN_IF_ERROR(Listener::listen_on(loop, address, nullptr));
  }
  return {};
}

// Otherwise the process that has the ports, such as another local cluster, would seem to be `node`.
void wait_for_free_ports(const NodeConfig& node) {
  ServerDescriptor server = node.server;
  for (std::string* address : {&server.http_address, &server.bolt_address, &server.address}) {
    *address = node.get_listen_address(*address);
  }
  const auto deadline = std::chrono::steady_clock::now() + kPortReleaseTimeout;
  for (Status status = probe_ports(server); !status; status = probe_ports(server)) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw_error(ErrorCode::kUnavailable, "cannot start node {}: {}", server.name,
                  status.get_error().message);
    }
    std::this_thread::sleep_for(20ms);
  }
}

std::string read_log_tail(const std::string& path) {
  const auto file = PosixFileSystem().open_file(path, OpenMode::kRead);
  if (!file) return {};
  const std::uint64_t size = get_or_throw((*file)->get_size());
  const std::string tail =
      get_or_throw((*file)->read_at(size - std::min(size, kLogTailBytes), kLogTailBytes));
  return size > kLogTailBytes ? tail.substr(tail.find('\n') + 1) : tail;
}

}  // namespace

void check_ports_are_free(const ServerDescriptor& server) {
  if (const Status status = probe_ports(server); !status) {
    throw_error(ErrorCode::kUnavailable, "{}; choose another --base-port",
                status.get_error().message);
  }
}

LocalCluster LocalCluster::open_existing(const std::string& directory) {
  if (!std::filesystem::exists(directory + "/cluster.toml")) {
    throw_error(ErrorCode::kNotFound,
                "{} is not the directory of a cluster: it has no cluster.toml", directory);
  }
  return LocalCluster(directory);
}

LocalCluster::LocalCluster(const std::string& directory)
    : directory_(std::filesystem::canonical(directory)),
      lock_(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  if (!lock_.is_open() || flock(lock_.get_number(), LOCK_EX) != 0) {
    throw ErrorException(make_system_error("lock", directory_));
  }
  if (!std::filesystem::exists(get_config_path())) return;
  config_ = load_config(get_config_path());
  load_process_records();
}

void LocalCluster::create_cluster(ClusterConfig config) {
  for (const NodeConfig& node : config.nodes) {
    if (std::filesystem::exists(get_data_directory(node))) {
      throw_error(ErrorCode::kInvalidRequest,
                  "{} exists, but {} does not; restore that file or use another --dir",
                  get_data_directory(node), get_config_path());
    }
  }
  for (const NodeConfig& node : config.nodes) check_ports_are_free(node.server);
  for (const NodeConfig& node : config.nodes) {
    if (node.server.is_sequencer)
      get_or_throw(format_data_directory(get_data_directory(node), config, node));
  }
  store_config(std::move(config));
}

void LocalCluster::store_config(ClusterConfig config) {
  get_or_throw(validate_config(config));
  get_or_throw(replace_whole_file(get_config_path(), format_config(config), 0640));
  config_ = std::move(config);
}

std::vector<const NodeConfig*> LocalCluster::start_nodes(
    const std::vector<const NodeConfig*>& nodes) {
  get_or_throw(PosixFileSystem().create_directories(get_log_directory()));
  for (const NodeConfig* node : nodes) {
    if (!find_process(*node)) wait_for_free_ports(*node);
  }
  std::vector<const NodeConfig*> started_nodes;
  for (const NodeConfig* node : nodes) {
    pid_t& pid = pids_[node->server.name];
    if (const std::optional<pid_t> running_pid = find_process(*node)) {
      pid = *running_pid;
      continue;
    }
    const Result<pid_t> new_pid =
        spawn_detached({"node", "--config", get_config_path(), "--id", node->server.name,
                        "--data-dir", get_data_directory(*node)},
                       get_log_path(*node));
    if (!new_pid) store_process_records();
    pid = get_or_throw(new_pid);
    started_nodes.push_back(node);
  }
  store_process_records();
  return started_nodes;
}

std::size_t LocalCluster::stop_nodes(const std::vector<const NodeConfig*>& nodes) {
  std::vector<pid_t> pids;
  for (const NodeConfig* node : nodes) {
    if (const std::optional<pid_t> pid = find_process(*node)) pids.push_back(*pid);
  }
  // A drain is useful only if other nodes take over.
  if (nodes.size() == get_all_nodes().size()) {
    get_or_throw(stop_processes(pids, SIGINT, {}));
    // The cluster may never start again, and its next start has all sequencers anyway.
    const std::string fingerprint = config_.compute_fingerprint();
    for (const NodeConfig& node : config_.nodes) {
      VolatileFile::remove_file(
          make_restart_record_key(get_data_directory(node), fingerprint, node.server.id));
    }
  } else {
    const ProcessSettings settings = get_or_throw(resolve_settings(config_.settings)).process;
    get_or_throw(stop_processes(pids, SIGTERM,
                                (settings.shutdown_delay_ms + settings.shutdown_timeout_ms) * 1ms));
  }
  return pids.size();
}

std::vector<const NodeConfig*> LocalCluster::get_all_nodes() const {
  std::vector<const NodeConfig*> nodes;
  for (const NodeConfig& node : config_.nodes) {
    if (!node.is_removed) nodes.push_back(&node);
  }
  return nodes;
}

std::string LocalCluster::get_gateway_url(const NodeConfig& node) const {
  return (config_.security.certificate_file.empty() ? "http://" : "https://") +
         node.server.http_address;
}

ClientOptions LocalCluster::get_client_options() const {
  ClientOptions options{.urls = {}};
  for (const NodeConfig* node : get_all_nodes()) {
    // The port of a gateway that is down may belong to another cluster.
    if (node->server.is_gateway && find_process(*node))
      options.urls.push_back(get_gateway_url(*node));
  }
  if (options.urls.empty()) {
    throw_error(ErrorCode::kUnavailable,
                "no gateway of the cluster in {} is running; the logs are in {}", directory_,
                get_log_directory());
  }
  return options;
}

void LocalCluster::refresh_partitions() {
  for (NodeListing& node : MembershipClient(get_client_options()).fetch_membership().nodes) {
    partitions_[node.name] = std::move(node.partitions);
  }
  store_process_records();
}

void LocalCluster::check_started_node(const NodeConfig& node) const {
  if (is_process_running(pids_.at(node.server.name))) return;
  throw_error(ErrorCode::kUnavailable, "node {} has exited. The end of {}:\n{}", node.server.name,
              get_log_path(node), read_log_tail(get_log_path(node)));
}

std::string LocalCluster::get_log_path(const NodeConfig& node) const {
  return fmt::format("{}/{}.log", get_log_directory(), node.server.name);
}

std::optional<pid_t> LocalCluster::find_process(const NodeConfig& node) const {
  const std::string data_directory = get_data_directory(node);
  const auto record = pids_.find(node.server.name);
  if (record != pids_.end() && has_process_argument(record->second, data_directory) &&
      is_process_running(record->second)) {
    return record->second;
  }
  // The node was started by hand, or the launcher was interrupted before it recorded the process.
  const std::optional<pid_t> owner = find_data_directory_owner(data_directory);
  return owner && is_process_running(*owner) ? owner : std::nullopt;
}

void LocalCluster::load_process_records() {
  const Result<std::string> text = read_whole_file(directory_ + "/cluster.json");
  if (!text) return;
  try {
    const JsonDocument document(*text);
    for (const JsonElement node : get_array(document["nodes"])) {
      std::vector<std::uint64_t>& partitions = partitions_[get_text(node["id"])];
      for (const JsonElement partition : get_array(node["partitions"]))
        partitions.push_back(partition.get_uint64().value());
      if (node["pid"].is_int64())
        pids_[get_text(node["id"])] = static_cast<pid_t>(node["pid"].get_int64());
    }
  } catch (const simdjson::simdjson_error&) {
    pids_.clear();  // The data directories' locks identify the processes.
  }
}

void LocalCluster::store_process_records() const {
  const Topology topology = config_.make_initial_catalog().topology;
  std::string text = "{\"version\": 1, \"nodes\": [";
  for (const NodeConfig& node : config_.nodes) {
    if (node.is_removed) continue;
    const ServerDescriptor& server = node.server;
    text += text.back() == '[' ? "\n  " : ",\n  ";
    JsonWriter writer(text);
    writer.begin_object().write_key("id").write_string(server.name);
    write_server_fields(writer, server);
    writer.write_key("pid");
    const auto record = pids_.find(server.name);
    record != pids_.end() && record->second > 0 ? writer.write_integer(record->second)
                                                : writer.write_null();
    writer.write_key("data_dir")
        .write_string(get_data_directory(node))
        .write_key("partitions")
        .begin_array();
    if (const auto known = partitions_.find(server.name); known != partitions_.end()) {
      for (const std::uint64_t partition : known->second) writer.write_unsigned(partition);
    } else {
      for (const PartitionId partition : topology.get_hosted_partitions(server.id))
        writer.write_unsigned(partition.value);
    }
    writer.end_array();
    writer.end_object();
  }
  get_or_throw(replace_whole_file(directory_ + "/cluster.json", text + "]}\n"));
}

}  // namespace epochgraph
