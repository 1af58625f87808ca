// `node`, and the offline commands on one node's data directory: `init` and `trust-sequencer`.
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/text_table.h"
#include "config/data_directory.h"
#include "io/file_descriptor.h"
#include "io/socket_address.h"
#include "server/node_process.h"

namespace epochgraph {
namespace {

// Of a removed or diverged node. It is the unit's RestartPreventExitStatus.
constexpr int kPermanentFailureExitStatus = 3;

struct NodeOptions {
  std::string config_path;
  std::string node_name;
  std::string host;
  std::string data_directory;
  std::uint16_t probe_port = 0;
  bool skips_formatted = false;
};

const NodeConfig& select_node(const ClusterConfig& config, const NodeOptions& options) {
  if (options.node_name.empty() && options.host.empty())
    throw UsageError("--id or --host is required");
  if (options.host.empty()) return *get_or_throw(config.find_node(options.node_name));
  const auto is_on_host = [&](const NodeConfig& node) {
    return !node.is_removed &&
           get_or_throw(parse_address(node.server.address)).host == options.host;
  };
  if (const auto node_count = std::ranges::count_if(config.nodes, is_on_host); node_count != 1) {
    throw_error(ErrorCode::kInvalidRequest,
                "--host needs exactly one node on {}, and the configuration has {}",
                quote_text(options.host), node_count);
  }
  return *std::ranges::find_if(config.nodes, is_on_host);
}

std::atomic<EpollEventLoop*> running_loop = nullptr;

std::atomic<bool> is_interrupted = false;

std::atomic<bool> is_starting = true;

void stop_running_loop(int signal_number) {
  if (is_starting) std::_Exit(EXIT_SUCCESS);  // There is no work to hand over yet.
  if (signal_number == SIGINT) is_interrupted = true;
  if (EpollEventLoop* loop = running_loop) loop->request_stop();
}

// The first process of a container discards a signal that has no handler.
void install_signal_handlers() {
  std::signal(SIGTERM, stop_running_loop);
  std::signal(SIGINT, stop_running_loop);
  std::signal(SIGHUP, SIG_IGN);  // systemd counts an exit by SIGHUP as clean, and does not restart.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // The write then fails with an error that names the file.
}

NodeProcess start_process(const ClusterConfig& config, const NodeConfig& node,
                          const NodeOptions& options) {
  try {
    return {config, node, options.config_path, options.data_directory};
  } catch (const ErrorException& error) {
    if (!node.is_removed && !std::filesystem::exists(options.data_directory + "/storage/diverged"))
      throw;
    print_error(error.what());
    std::_Exit(kPermanentFailureExitStatus);
  }
}

void run_node(const NodeOptions& options) {
  install_signal_handlers();
  const ClusterConfig config = load_config(options.config_path);
  const NodeConfig& node = select_node(config, options);
  raise_descriptor_limit();
  const FileDescriptor lock =
      get_or_throw(open_data_directory(options.data_directory, config, node));
  spdlog::info("epochgraph {}: starting node {} ({}) of cluster {} on {}", EPOCHGRAPH_VERSION,
               node.server.name, fmt::join(get_role_names(node.server), ", "), config.cluster_id,
               node.server.address);
  for (const auto& [name, value] : config.settings) {
    if (const Status status = validate_new_setting(name, value); !status)
      spdlog::warn("{}", status.get_error().message);
  }

  if (node.server.is_sequencer && node.is_initial &&
      !std::filesystem::exists(options.data_directory + "/sequencer")) {
    spdlog::warn(
        "this sequencer has no data and waits to copy the log from the others; a new cluster needs "
        "`epochgraph init` first");
  }

  NodeProcess process = start_process(config, node, options);
  if (options.probe_port != 0) {
    const std::string host = get_or_throw(parse_address(node.server.address)).host;
    process.listen_for_probes(node.get_listen_address(format_address({host, options.probe_port})));
  }
  running_loop = &process.get_loop();
  is_starting = false;
  Status status = process.get_loop().run_until_stopped();
  if (status && !is_interrupted) {
    process.drain_roles();
    process.get_loop().request_stop();
    status = process.get_loop().run_until_stopped();  // Reports a failure during the drain.
  }
  running_loop = nullptr;
  if (status) spdlog::info("stopped");
#ifdef EPOCHGRAPH_SANITIZED
  get_or_throw(status);
#else
  // Every acknowledged write is durable, so there is no need to wait for a slow disk or to free a
  // large graph. Sanitized builds run the destructors, for the leak check.
  std::_Exit(status ? EXIT_SUCCESS : EXIT_FAILURE);
#endif
}

void initialize_node(const NodeOptions& options) {
  const ClusterConfig config = load_config(options.config_path);
  const NodeConfig& node = select_node(config, options);
  if (options.skips_formatted &&
      std::filesystem::exists(options.data_directory + "/sequencer/state")) {
    // Fails if the directory belongs to another node or cluster.
    get_or_throw(open_data_directory(options.data_directory, config, node));
    return;
  }
  get_or_throw(format_data_directory(options.data_directory, config, node));
}

// The node's user could not read the files that root creates.
void switch_to_file_owner(const std::string& path) {
  struct stat file_status{};
  if (geteuid() != 0 || stat(path.c_str(), &file_status) != 0 || file_status.st_uid == 0) return;
  if (setgid(file_status.st_gid) != 0 || setuid(file_status.st_uid) != 0) {
    get_or_throw(Status(make_system_error("switch to the owner of", path)));
  }
}

void trust_sequencer(const NodeOptions& options) {
  const ClusterConfig config = load_config(options.config_path);
  const NodeConfig& node = select_node(config, options);
  if (!node.server.is_sequencer) {
    throw_error(ErrorCode::kInvalidRequest, "node {} is not a sequencer", node.server.name);
  }
  // Opening the data directory creates files, which a refused command must not leave behind.
  const std::string sequencer_directory = options.data_directory + "/sequencer";
  if (!std::filesystem::exists(sequencer_directory)) {
    throw_error(ErrorCode::kInvalidRequest, "{} has no intact sequencer state",
                options.data_directory);
  }
  const std::string lock_path = options.data_directory + "/lock";
  switch_to_file_owner(std::filesystem::exists(lock_path) ? lock_path : sequencer_directory);
  const FileDescriptor lock =
      get_or_throw(open_data_directory(options.data_directory, config, node));
  PosixFileSystem file_system;
  get_or_throw(trust_sequencer_directory(file_system, options.data_directory));
  fmt::print("The next start of {} counts as an ordinary voter.\n", node.server.name);
}

NodeOptions& add_node_options(CLI::App& command, void (*run)(const NodeOptions&)) {
  NodeOptions& options = bind_command(command, run);
  command.add_option("--config", options.config_path, "The cluster's configuration")
      ->type_name("FILE")
      ->required();
  command.add_option("--id", options.node_name, "The node's id in that file")->type_name("ID");
  command.add_option("--host", options.host, "Instead of --id: the only node on this host")
      ->type_name("HOST")
      ->excludes("--id");
  command.add_option("--data-dir", options.data_directory, "The node's data directory")
      ->type_name("DIR")
      ->required();
  return options;
}

}  // namespace

void add_node_commands(CLI::App& app) {
  CLI::App& node = *app.add_subcommand("node", "Run one node in the foreground");
  NodeOptions& node_options = add_node_options(node, run_node);
  node.add_option("--probe-port", node_options.probe_port,
                  "Serve /livez and /readyz on this port, without TLS or tokens")
      ->check(CLI::Range(1, UINT16_MAX).description(""))
      ->type_name("N");
  node.footer("Before a new cluster's first start, run `epochgraph init` for each sequencer.");

  CLI::App& init =
      *app.add_subcommand("init", "Format a sequencer's data directory for a new cluster");
  NodeOptions& init_options = add_node_options(init, initialize_node);
  init.add_flag("--skip-formatted", init_options.skips_formatted,
                "Succeed without a change if the directory is already this sequencer's");
  init.footer(
      "Run it once, before the cluster's first start. Never run it to replace a lost disk:\n"
      "a sequencer with an empty directory copies the log from the others.");

  CLI::App& trust = *app.add_subcommand("trust-sequencer",
                                        "Let a stopped sequencer vote at once on its next start");
  add_node_options(trust, trust_sequencer);
  trust.footer(
      "This ends a stall in which only a bare majority of the sequencers runs and this one\n"
      "has restarted. If its directory is an old copy, acknowledged events may be lost.");
}

}  // namespace epochgraph
