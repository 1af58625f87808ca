// `node`, and the offline commands on one node's data directory: `init` and `trust-sequencer`.
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "cli/commands.h"
#include "config/data_directory.h"
#include "io/file_descriptor.h"
#include "server/node_process.h"

namespace epochgraph {
namespace {

struct NodeOptions {
  std::string config_path;
  std::string node_name;
  std::string data_directory;
};

std::atomic<EpollEventLoop*> running_loop = nullptr;

std::atomic<bool> is_interrupted = false;

void stop_running_loop(int signal_number) {
  if (signal_number == SIGINT) is_interrupted = true;
  if (EpollEventLoop* loop = running_loop) loop->request_stop();
}

void run_node(const NodeOptions& options) {
  const ClusterConfig config = load_config(options.config_path);
  const NodeConfig& node = *get_or_throw(config.find_node(options.node_name));
  raise_descriptor_limit();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // The write then fails with an error that names the file.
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

  NodeProcess process(config, node, options.config_path, options.data_directory);
  running_loop = &process.get_loop();
  std::signal(SIGTERM, stop_running_loop);
  std::signal(SIGINT, stop_running_loop);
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
  const NodeConfig& node = *get_or_throw(config.find_node(options.node_name));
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
  const NodeConfig& node = *get_or_throw(config.find_node(options.node_name));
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

CLI::App& add_node_command(CLI::App& app, const char* name, const char* description,
                           void (*run)(const NodeOptions&)) {
  CLI::App& command = *app.add_subcommand(name, description);
  NodeOptions& options = bind_command(command, run);
  command.add_option("--config", options.config_path, "The cluster's configuration")
      ->type_name("FILE")
      ->required();
  command.add_option("--id", options.node_name, "The node's id in that file")
      ->type_name("ID")
      ->required();
  command.add_option("--data-dir", options.data_directory, "The node's data directory")
      ->type_name("DIR")
      ->required();
  return command;
}

}  // namespace

void add_node_commands(CLI::App& app) {
  add_node_command(app, "node", "Run one node in the foreground", run_node)
      .footer("Before a new cluster's first start, run `epochgraph init` for each sequencer.");
  add_node_command(app, "init", "Format a sequencer's data directory for a new cluster",
                   initialize_node)
      .footer(
          "Run it once, before the cluster's first start. Never run it to replace a lost disk:\n"
          "a sequencer with an empty directory copies the log from the others.");
  add_node_command(app, "trust-sequencer", "Let a stopped sequencer vote at once on its next start",
                   trust_sequencer)
      .footer(
          "This ends a stall in which only a bare majority of the sequencers runs and this one\n"
          "has restarted. If its directory is an old copy, acknowledged events may be lost.");
}

}  // namespace epochgraph
