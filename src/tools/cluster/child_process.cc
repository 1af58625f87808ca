#include "tools/cluster/child_process.h"

#include <fcntl.h>
#include <spawn.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "base/time.h"
#include "io/file_descriptor.h"
#include "io/posix_file_system.h"

namespace epochgraph {
namespace {

constexpr Duration kTerminationTimeout = 2s;
constexpr Duration kKillTimeout = 60s;

// Empty if the process does not exist.
std::string read_process_file(pid_t pid, std::string_view name) {
  Result<std::string> text = read_whole_file(fmt::format("/proc/{}/{}", pid, name));
  return text ? *std::move(text) : std::string();
}

std::string find_status_field(const std::string& status, std::string_view name) {
  const std::string prefix = fmt::format("\n{}:\t", name);
  const std::size_t offset = status.find(prefix);
  if (offset == std::string::npos) return {};
  const std::size_t value_offset = offset + prefix.size();
  return status.substr(value_offset, status.find('\n', value_offset) - value_offset);
}

// The main thread is a zombie before the other threads have released the process's files.
bool has_process_exited(pid_t pid) {
  const std::string status = read_process_file(pid, "status");
  return status.empty() || (find_status_field(status, "State").starts_with('Z') &&
                            find_status_field(status, "Threads") == "1");
}

bool wait_for_exit(std::vector<pid_t>& pids, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    std::erase_if(pids, has_process_exited);
    if (pids.empty() || std::chrono::steady_clock::now() > deadline) return pids.empty();
    std::this_thread::sleep_for(5ms);
  }
}

}  // namespace

Result<pid_t> spawn_detached(const std::vector<std::string>& arguments,
                             const std::string& log_path) {
  std::string executable = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<char*> argument_pointers{executable.data()};
  for (const std::string& argument : arguments)
    argument_pointers.push_back(const_cast<char*>(argument.c_str()));
  argument_pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0640);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const int error = posix_spawn(&pid, executable.c_str(), &actions, &attributes,
                                argument_pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return make_system_error("start", executable, error);
  // posix_spawn returns before the kernel has published the arguments, which identify the process.
  while (!has_process_argument(pid, arguments.back()) && is_process_running(pid)) {
    std::this_thread::sleep_for(1ms);
  }
  return pid;
}

bool is_process_running(pid_t pid) {
  const std::string status = read_process_file(pid, "status");
  const std::string state = find_status_field(status, "State");
  if (state.empty() || state[0] == 'Z' || state[0] == 'X') return false;
  const std::uint64_t pending_signals =
      std::strtoull(find_status_field(status, "ShdPnd").c_str(), nullptr, 16);
  return (pending_signals >> (SIGKILL - 1) & 1) == 0;
}

bool has_process_argument(pid_t pid, const std::string& argument) {
  return read_process_file(pid, "cmdline").find('\0' + argument + '\0') != std::string::npos;
}

Status stop_processes(std::vector<pid_t> pids, int signal_number, Duration drain_time) {
  for (const pid_t pid : pids) {
    if (kill(pid, signal_number) != 0 && errno != ESRCH)
      return make_system_error("stop process", std::to_string(pid));
    kill(pid, SIGCONT);
  }
  if (wait_for_exit(pids, drain_time + kTerminationTimeout)) return {};
  for (const pid_t pid : pids) kill(pid, SIGKILL);
  if (wait_for_exit(pids, kKillTimeout)) return {};
  return make_error(ErrorCode::kDeadlineExceeded, "process {} is still running after SIGKILL",
                    pids[0]);
}

}  // namespace epochgraph
