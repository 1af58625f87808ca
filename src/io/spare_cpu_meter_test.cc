#include "io/spare_cpu_meter.h"

#include <gtest/gtest.h>
#include <sched.h>

#include "io/temporary_directory.h"
#include "io/thread_scheduling.h"

namespace epochgraph {
namespace {

class SpareCpuMeterTest : public testing::Test {
 protected:
  void write_file(const std::string& path, std::string_view contents) const {
    std::filesystem::create_directories(get_parent_directory(directory_.get_path("root") + path));
    directory_.write_file("root" + path, contents);
  }

  // Only the first of the two CPUs is in the affinity mask.
  double measure_after(Duration uptime, int idle_ticks, int stolen_ticks = 0) {
    write_file("/proc/stat", fmt::format("cpu  9 9 9 9 9 9\ncpu{} 7 7 7 {} 0 7 7 {}\n"
                                         "cpu1023 1 1 1 {} 0 1\nintr 5 5 5 5 5 5\n",
                                         sched_getcpu(), idle_ticks, stolen_ticks, uptime / 10ms));
    if (!meter_) meter_.emplace(directory_.get_path("root"));
    return meter_->measure_spare_cpus(MonotonicTime(uptime));
  }

  TemporaryDirectory directory_;
  std::optional<SpareCpuMeter> meter_;
};

TEST_F(SpareCpuMeterTest, CountsTheIdleTimeOfTheAllowedCpus) {
  EXPECT_LE(measure_after(10s, 900), 0);
  EXPECT_DOUBLE_EQ(measure_after(12s, 1050), 0.75);
}

TEST_F(SpareCpuMeterTest, MeasuresTheTimeThatTheHypervisorWithholds) {
  measure_after(10s, 900, 500);
  EXPECT_EQ(meter_->get_withheld_share(), 0);
  measure_after(12s, 1000, 550);
  EXPECT_DOUBLE_EQ(meter_->get_withheld_share(), 0.25);
}

TEST_F(SpareCpuMeterTest, SubtractsTheUsageFromTheQuotaOfAnAncestor) {
  write_file("/proc/self/cgroup", "0::/parent/child\n");
  write_file("/sys/fs/cgroup/parent/child/cpu.max", "max 100000\n");
  write_file("/sys/fs/cgroup/parent/cpu.max", "200000 100000\n");
  write_file("/sys/fs/cgroup/parent/cpu.stat", "usage_usec 5000000\nuser_usec 1\n");
  measure_after(10s, 0);
  write_file("/sys/fs/cgroup/parent/cpu.stat", "usage_usec 6250000\nuser_usec 1\n");
  EXPECT_DOUBLE_EQ(measure_after(11s, 100), 0.25);
}

TEST_F(SpareCpuMeterTest, FollowsTheProcessToAnotherCgroup) {
  write_file("/proc/self/cgroup", "0::/unlimited\n");
  write_file("/sys/fs/cgroup/limited/cpu.max", "100000 100000\n");
  write_file("/sys/fs/cgroup/limited/cpu.stat", "usage_usec 5000000\n");
  measure_after(10s, 0);
  EXPECT_DOUBLE_EQ(measure_after(11s, 100), 1);

  write_file("/proc/self/cgroup", "0::/limited\n");
  EXPECT_LE(measure_after(12s, 200), 0);
  write_file("/sys/fs/cgroup/limited/cpu.stat", "usage_usec 5500000\n");
  EXPECT_DOUBLE_EQ(measure_after(13s, 300), 0.25);

  write_file("/proc/self/cgroup", "0::/unlimited\n");
  EXPECT_DOUBLE_EQ(measure_after(14s, 400), 1);
}

TEST_F(SpareCpuMeterTest, ReportsThrottlingOnlyForTheLastInterval) {
  write_file("/proc/self/cgroup", "0::/parent/child\n");
  write_file("/sys/fs/cgroup/parent/cpu.max", "100000 100000\n");
  Duration uptime = 10s;
  const auto measure_throttling = [&](int throttled_count) {
    write_file("/sys/fs/cgroup/parent/cpu.stat",
               fmt::format("usage_usec 5\nnr_periods 9\nnr_throttled {}\n", throttled_count));
    measure_after(uptime += 1s, 0);
    return meter_->was_throttled();
  };
  EXPECT_FALSE(measure_throttling(0));
  EXPECT_TRUE(measure_throttling(3));
  EXPECT_FALSE(measure_throttling(3));
  EXPECT_TRUE(measure_throttling(4));

  write_file("/sys/fs/cgroup/parent/cpu.max", "max 100000\n");
  EXPECT_FALSE(measure_throttling(4));
}

TEST_F(SpareCpuMeterTest, AvailableCpuCountFollowsTheLeastQuotaOfAllAncestors) {
  write_file("/proc/self/cgroup", "0::/system.slice/node.service\n");
  write_file("/sys/fs/cgroup/system.slice/node.service/cpu.max", "200000 100000\n");
  EXPECT_EQ(count_available_cpus(directory_.get_path("root")),
            std::min<std::size_t>(count_available_cpus(directory_.get_path("missing")), 2));
  write_file("/sys/fs/cgroup/system.slice/cpu.max", "50000 100000\n");
  EXPECT_EQ(count_available_cpus(directory_.get_path("root")), 1U);
}

TEST_F(SpareCpuMeterTest, FindsNoSpareCpuUnderAQuotaWithUnknownUsage) {
  write_file("/proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/docker/1\n");
  write_file("/sys/fs/cgroup/cpu/cpu.cfs_quota_us", "100000\n");
  write_file("/sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  measure_after(10s, 0);
  EXPECT_EQ(measure_after(11s, 100), 0);
  write_file("/sys/fs/cgroup/cpu/cpuacct.usage", "250000000\n");
  EXPECT_DOUBLE_EQ(measure_after(12s, 200), 0.5);
}

}  // namespace
}  // namespace epochgraph
