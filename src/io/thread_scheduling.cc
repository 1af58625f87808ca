#include "io/thread_scheduling.h"

#include <absl/strings/str_split.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <ctime>
#include <fstream>

namespace epochgraph {
namespace {

// struct sched_attr of sched_setattr(2). Its kernel header conflicts with glibc's <sched.h>.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

void set_scheduling(std::uint32_t policy, Duration time_slice) {
  SchedulingAttributes attributes;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0 ||
      attributes.policy != SCHED_OTHER) {
    return;
  }
  attributes.policy = policy;
  attributes.runtime_ns = time_slice / 1ns;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void request_time_slice(Duration time_slice) { set_scheduling(SCHED_OTHER, time_slice); }

void request_batch_scheduling() { set_scheduling(SCHED_BATCH, Duration()); }

std::vector<std::string> list_cpu_cgroups(const std::string& root_directory) {
  std::vector<std::string> directories;
  std::ifstream file(root_directory + "/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    // ID:CONTROLLERS:PATH, without controllers in version 2.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3 || !fields[2].starts_with('/')) continue;
    if (!fields[1].empty() && ("," + fields[1] + ",").find(",cpu,") == std::string::npos) continue;
    const std::string mount = root_directory + "/sys/fs/cgroup" + (fields[1].empty() ? "" : "/cpu");
    // A container may see its own cgroup at `mount`, and then lacks the other directories.
    for (std::string path = fields[2]; path.size() > 1; path.resize(path.rfind('/')))
      directories.push_back(mount + path);
    directories.push_back(mount);
  }
  return directories;
}

std::optional<double> read_cpu_quota(const std::string& directory) {
  std::int64_t quota_us = 0;
  std::int64_t period_us = 0;
  // The files of cgroup versions 2 and 1. Without a quota they hold "max" and -1.
  std::ifstream(directory + "/cpu.max") >> quota_us >> period_us;
  std::ifstream(directory + "/cpu.cfs_quota_us") >> quota_us;
  std::ifstream(directory + "/cpu.cfs_period_us") >> period_us;
  if (quota_us <= 0 || period_us <= 0) return std::nullopt;
  return static_cast<double>(quota_us) / static_cast<double>(period_us);
}

std::size_t count_available_cpus(const std::string& root_directory) {
  if (simulated_cpu_count > 0) return simulated_cpu_count;
  cpu_set_t cpu_set{};
  sched_getaffinity(0, sizeof(cpu_set), &cpu_set);
  double cpu_count = CPU_COUNT(&cpu_set);
  for (const std::string& directory : list_cpu_cgroups(root_directory))
    cpu_count = std::min(cpu_count, read_cpu_quota(directory).value_or(cpu_count));
  return static_cast<std::size_t>(std::max(cpu_count, 1.0));
}

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::int64_t count_context_switches() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw + usage.ru_nivcsw;
}

}  // namespace epochgraph
