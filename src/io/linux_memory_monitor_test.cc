#include "io/linux_memory_monitor.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "io/posix_file_system.h"
#include "io/temporary_directory.h"

namespace epochgraph {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class LinuxMemoryMonitorTest : public testing::Test {
 protected:
  LinuxMemoryMonitorTest() {
    write_file("/proc/meminfo", "MemTotal:   1000 kB\nMemFree:  1 kB\nMemAvailable:  600 kB\n");
    write_file("/proc/self/status", "VmSize:\t  30 kB\nVmRSS:\t  10 kB\nVmData:\t  20 kB\n");
  }

  void write_file(const std::string& path, std::string_view contents) const {
    const std::string full_path = directory_.get_path("root") + path;
    ASSERT_TRUE(PosixFileSystem().create_directories(get_parent_directory(full_path)));
    ASSERT_TRUE(replace_whole_file(full_path, contents));
  }

  void write_cgroup_files() const {
    write_file("/proc/self/mountinfo", "35 24 0:30 / /sys/fs/cgroup rw - cgroup2 none rw\n");
    write_file("/proc/self/cgroup", "0::/\n");
    write_file("/sys/fs/cgroup/memory.max", "9000\n");
    write_file("/sys/fs/cgroup/memory.current", "5000\n");
  }

  // Without the host's limit.
  std::vector<MemoryLimit> read_limits() const {
    const MemoryUsage usage = LinuxMemoryMonitor(directory_.get_path("root")).read_usage();
    EXPECT_EQ(usage.resident_bytes, 10 * 1024U);
    EXPECT_THAT(usage.limits.at(0), FieldsAre(ResourceKind::kHostMemory, 1'024'000, 614'400));
    return {usage.limits.begin() + 1, usage.limits.end()};
  }

  TemporaryDirectory directory_;
};

TEST_F(LinuxMemoryMonitorTest, ReadsVersion2LimitsOfAllAncestors) {
  write_file("/proc/self/mountinfo", "35 24 0:30 / /sys/fs/cgroup rw shared:9 - cgroup2 none rw\n");
  write_file("/proc/self/cgroup", "0::/pod/node\n");
  write_file("/sys/fs/cgroup/pod/node/memory.max", "max\n");
  write_file("/sys/fs/cgroup/pod/memory.max", "9000\n");
  write_file("/sys/fs/cgroup/pod/memory.current", "8500\n");
  write_file("/sys/fs/cgroup/pod/memory.stat", "file 4000\ninactive_file 2000\nactive_file 300\n");
  EXPECT_THAT(read_limits(), ElementsAre(FieldsAre(ResourceKind::kCgroupMemory, 9000, 2800)));
  write_file("/sys/fs/cgroup/pod/memory.high", "6000\n");
  EXPECT_THAT(read_limits(), ElementsAre(FieldsAre(ResourceKind::kCgroupMemory, 6000, 0)));
}

TEST_F(LinuxMemoryMonitorTest, ReadsVersion1LimitOfContainerWithoutCgroupNamespace) {
  write_file("/proc/self/mountinfo",
             "39 36 0:35 /docker/a /sys/fs/cgroup/cpu ro - cgroup cgroup rw,cpu\n"
             "40 36 0:36 /docker/a /sys/fs/cgroup/memory ro - cgroup cgroup rw,memory\n");
  write_file("/proc/self/cgroup", "4:memory:/docker/a\n1:cpu:/docker/a\n");
  write_file("/sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  EXPECT_THAT(read_limits(), ElementsAre());
  write_file("/sys/fs/cgroup/memory/memory.limit_in_bytes", "9000\n");
  write_file("/sys/fs/cgroup/memory/memory.usage_in_bytes", "5000\n");
  write_file("/sys/fs/cgroup/memory/memory.stat", "inactive_file 1\ntotal_inactive_file 700\n");
  EXPECT_THAT(read_limits(), ElementsAre(FieldsAre(ResourceKind::kCgroupMemory, 9000, 4700)));
}

TEST_F(LinuxMemoryMonitorTest, CountsSwappedPagesAsUsed) {
  write_cgroup_files();
  write_file("/proc/self/status", "VmRSS:\t  10 kB\nVmSwap:\t  2 kB\n");
  EXPECT_THAT(LinuxMemoryMonitor(directory_.get_path("root")).read_usage().limits,
              ElementsAre(FieldsAre(ResourceKind::kHostMemory, 1'024'000, 614'400 - 2048),
                          FieldsAre(ResourceKind::kCgroupMemory, 9000, 4000 - 2048)));
}

TEST_F(LinuxMemoryMonitorTest, KeepsLastContentsOfUnreadableFile) {
  write_cgroup_files();
  const std::string root = directory_.get_path("root");
  const LinuxMemoryMonitor monitor(root);
  const auto host_limit = FieldsAre(ResourceKind::kHostMemory, 1'024'000, 614'400);
  const auto both_limits =
      ElementsAre(host_limit, FieldsAre(ResourceKind::kCgroupMemory, 9000, 4000));
  EXPECT_THAT(monitor.read_usage().limits, both_limits);
  for (const char* path : {"/sys/fs/cgroup/memory.current", "/sys/fs/cgroup/memory.max",
                           "/proc/self/cgroup", "/proc/meminfo"}) {
    // Reading a directory fails with EISDIR.
    std::filesystem::remove(root + path);
    std::filesystem::create_directory(root + path);
    EXPECT_THAT(monitor.read_usage().limits, both_limits) << path;
  }
  std::filesystem::remove(root + "/sys/fs/cgroup/memory.max");
  EXPECT_THAT(monitor.read_usage().limits, ElementsAre(host_limit));
}

TEST_F(LinuxMemoryMonitorTest, ReadsSoftLimitsOfProcess) {
  write_file("/proc/self/limits",
             "Max data size             50000                unlimited            bytes\n"
             "Max address space         unlimited            unlimited            bytes\n");
  EXPECT_THAT(read_limits(), ElementsAre(FieldsAre(ResourceKind::kDataSegment, 50'000, 29'520)));
}

}  // namespace
}  // namespace epochgraph
