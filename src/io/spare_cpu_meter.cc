#include "io/spare_cpu_meter.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>
#include <sstream>
#include <utility>

#include "io/thread_scheduling.h"

namespace epochgraph {
namespace {

// A quota applies to each period of about 100 ms, and the load of single periods varies.
constexpr double kUsableQuotaShare = 0.75;

// Of the CPUs that the calling thread may use.
struct CpuTimes {
  Duration idle_time{};
  Duration mean_withheld_time{};
};

CpuTimes read_cpu_times(const std::string& root_directory) {
  cpu_set_t cpu_set{};
  sched_getaffinity(0, sizeof(cpu_set), &cpu_set);
  std::ifstream file(root_directory + "/proc/stat");
  const Duration tick = Duration(1s) / sysconf(_SC_CLK_TCK);
  Duration idle_time{};
  Duration withheld_time{};
  int cpu_count = 0;
  // cpuN USER NICE SYSTEM IDLE IOWAIT IRQ SOFTIRQ STEAL ..., after a line for all CPUs.
  file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    std::istringstream fields(line.substr(3));
    std::size_t cpu_index = 0;
    std::array<std::int64_t, 8> ticks{};
    fields >> cpu_index;
    for (std::int64_t& tick_count : ticks) fields >> tick_count;
    if (!CPU_ISSET(cpu_index, &cpu_set)) continue;
    idle_time += (ticks[3] + ticks[4]) * tick;
    withheld_time += ticks[7] * tick;
    ++cpu_count;
  }
  return {idle_time, withheld_time / std::max(cpu_count, 1)};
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

// The number of periods in which the cgroup has used up its quota, or zero if it is unknown.
std::int64_t read_throttled_count(const std::string& directory) {
  std::ifstream file(directory + "/cpu.stat");
  std::string key;
  for (std::int64_t value = 0; file >> key >> value;) {
    if (key == "nr_throttled") return value;
  }
  return 0;
}

}  // namespace

SpareCpuMeter::SpareCpuMeter(std::string root_directory)
    : root_directory_(std::move(root_directory)) {}

void SpareCpuMeter::update_cgroups() {
  std::vector<std::string> directories = list_cpu_cgroups(root_directory_);
  if (std::ranges::equal(directories, cgroups_, {}, {}, &Cgroup::directory)) return;
  cgroups_.clear();
  for (std::string& directory : directories) cgroups_.push_back({std::move(directory)});
}

double SpareCpuMeter::measure_spare_cpus(MonotonicTime now) {
  const MonotonicTime previous_time = std::exchange(time_, now);
  const auto update_counter = [&](Duration& counter, Duration value) {
    return std::chrono::duration<double>(value - std::exchange(counter, value)) /
           (now - previous_time);
  };
  const CpuTimes times = read_cpu_times(root_directory_);
  withheld_share_ = std::max(0.0, update_counter(mean_withheld_time_, times.mean_withheld_time));
  double spare_count = update_counter(idle_time_, times.idle_time);
  update_cgroups();
  was_throttled_ = false;
  for (Cgroup& cgroup : cgroups_) {
    const std::optional<double> quota = read_cpu_quota(cgroup.directory);
    if (!quota) continue;
    const std::int64_t throttled_count = read_throttled_count(cgroup.directory);
    was_throttled_ |= throttled_count > std::exchange(cgroup.throttled_count, throttled_count);
    const double used_count =
        update_counter(cgroup.cpu_time, read_cgroup_cpu_time(cgroup.directory));
    spare_count =
        std::min(spare_count, used_count > 0 ? kUsableQuotaShare * *quota - used_count : 0);
  }
  return spare_count;
}

}  // namespace epochgraph
