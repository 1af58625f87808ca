// Measures how many more CPUs the process could use without taking them from anything else.
// Threads: one at a time.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"

namespace epochgraph {

class SpareCpuMeter {
 public:
  // Tests pass a `root_directory` that contains proc and sys.
  explicit SpareCpuMeter(std::string root_directory = "");

  // The mean since the previous call: the idle CPUs among those that the calling thread may use,
  // or the least remainder of three quarters of a quota of its cgroups, if that is less. It is at
  // most 0 for the first call, and if the kernel's counters are unreadable.
  double measure_spare_cpus(MonotonicTime now);
  // The share of those CPUs' time that a hypervisor withheld in the last measured interval.
  double get_withheld_share() const { return withheld_share_; }
  // Whether one of the cgroups used up its quota in the last measured interval.
  bool was_throttled() const { return was_throttled_; }

 private:
  struct Cgroup {
    std::string directory;
    Duration cpu_time{};
    std::int64_t throttled_count = 0;
  };

  // The process may have been moved. The first interval then includes a cgroup's whole history.
  void update_cgroups();

  const std::string root_directory_;
  std::vector<Cgroup> cgroups_;  // That of the process, and its ancestors.
  MonotonicTime time_ = MonotonicTime::max();
  Duration idle_time_{};
  Duration mean_withheld_time_{};
  double withheld_share_ = 0;
  bool was_throttled_ = false;
};

}  // namespace epochgraph
