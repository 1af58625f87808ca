// Hints for the kernel's scheduler. They need no privilege, keep the thread's nice value, and leave
// a policy that the operator chose, such as a real-time one, unchanged. A kernel that refuses or
// ignores a hint (time slices need Linux 6.12) only costs latency. See
// journal/design/cpu-scheduling.md.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace epochgraph {

// Gives the calling thread the same share of CPU in slices of `time_slice`; zero is the kernel's
// default. When it wakes, it can preempt a thread with longer slices. New threads inherit it.
void request_time_slice(Duration time_slice);

// The calling thread gets the default slice, and never preempts another thread when it wakes.
void request_batch_scheduling();

// The directories of the process's CPU cgroup and of its ancestors. Tests pass a `root_directory`
// that contains proc and sys.
std::vector<std::string> list_cpu_cgroups(const std::string& root_directory);
// The quota of the cgroup at `directory`, in CPUs.
std::optional<double> read_cpu_quota(const std::string& directory);
// The CPUs on which the calling thread may run, or the least CPU quota of its cgroups if that is
// smaller.
std::size_t count_available_cpus(const std::string& root_directory = "");
// Unless 0, replaces that count, so that a simulation does not depend on its machine.
constinit inline thread_local std::size_t simulated_cpu_count = 0;
// The CPU time that the calling thread has used.
Duration get_thread_cpu_time();
// How often the kernel has taken the calling thread off its CPU.
std::int64_t count_context_switches();

}  // namespace epochgraph
