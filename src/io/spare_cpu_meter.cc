#include "io/spare_cpu_meter.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <utility>

#include "io/thread_scheduling.h"

namespace epochgraph {
namespace {

// A quota applies to each period of about 100 ms, and the load of single periods varies.
constexpr double kUsableQuotaShare = 0.75;

Duration read_idle_time(const std::string& root_directory) {
  cpu_set_t cpu_set{};
  sched_getaffinity(0, sizeof(cpu_set), &cpu_set);
  std::ifstream file(root_directory + "/proc/stat");
  std::int64_t tick_count = 0;
  // cpuN USER NICE SYSTEM IDLE IOWAIT ..., after a line for all CPUs.
  for (std::string name; file.ignore(std::numeric_limits<std::streamsize>::max(), '\n') >> name &&
                         name.starts_with("cpu");) {
    std::int64_t busy_ticks = 0;
    std::int64_t idle_ticks = 0;
    std::int64_t io_wait_ticks = 0;
    file >> busy_ticks >> busy_ticks >> busy_ticks >> idle_ticks >> io_wait_ticks;
    if (CPU_ISSET(std::strtoul(name.c_str() + 3, nullptr, 10), &cpu_set))
      tick_count += idle_ticks + io_wait_ticks;
  }
  return tick_count * (Duration(1s) / sysconf(_SC_CLK_TCK));
}

// Returns zero if it is unknown.
Duration read_cgroup_cpu_time(const std::string& directory) {
  std::string key;
  std::int64_t time = 0;
  // The files of cgroup versions 1 and 2.
  if (std::ifstream(directory + "/cpuacct.usage") >> time) return Duration(time);
  std::ifstream(directory + "/cpu.stat") >> key >> time;
  return key == "usage_usec" ? time * 1us : Duration();
}

}  // namespace

SpareCpuMeter::SpareCpuMeter(std::string root_directory)
    : root_directory_(std::move(root_directory)) {
  for (std::string& directory : list_cpu_cgroups(root_directory_))
    cgroups_.push_back({std::move(directory)});
}

double SpareCpuMeter::measure_spare_cpus(MonotonicTime now) {
  const MonotonicTime previous_time = std::exchange(time_, now);
  const auto update_counter = [&](Duration& counter, Duration value) {
    return std::chrono::duration<double>(value - std::exchange(counter, value)) /
           (now - previous_time);
  };
  double spare_count = update_counter(idle_time_, read_idle_time(root_directory_));
  for (Cgroup& cgroup : cgroups_) {
    const std::optional<double> quota = read_cpu_quota(cgroup.directory);
    if (!quota) continue;
    const double used_count =
        update_counter(cgroup.cpu_time, read_cgroup_cpu_time(cgroup.directory));
    spare_count =
        std::min(spare_count, used_count > 0 ? kUsableQuotaShare * *quota - used_count : 0);
  }
  return spare_count;
}

}  // namespace epochgraph
