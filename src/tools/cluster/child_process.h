// Starting, finding and stopping the detached processes of a local cluster.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace epochgraph {

// Runs this executable with `arguments` in a session of its own. Its output is appended to
// `log_path`, and it inherits no other descriptor.
Result<pid_t> spawn_detached(const std::vector<std::string>& arguments,
                             const std::string& log_path);

// False for a zombie and for a process that is being killed; true for a paused one.
bool is_process_running(pid_t pid);
// Guards against a reused process id.
bool has_process_argument(pid_t pid, const std::string& argument);

// Sends `signal_number`, then SIGKILL to those that remain two seconds after `drain_time`, and
// waits for their exit.
Status stop_processes(std::vector<pid_t> pids, int signal_number, Duration drain_time);

}  // namespace epochgraph
