// Reads the limits of the host, of the process's cgroup (v1 or v2) and its ancestors, and
// RLIMIT_AS and RLIMIT_DATA. Every call reads them again, since they can change at run time.
// The heap's free pages count as used, since only the threads of their arena can reuse them. When
// they are a large part of what remains, a call first returns them to the system.
// The process's swapped pages count as used too, so that the graph does not grow into swap.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <utility>

#include "io/memory_monitor.h"

namespace epochgraph {

class LinuxMemoryMonitor final : public MemoryMonitor {
 public:
  // Tests pass a `root_directory` that contains proc and sys.
  explicit LinuxMemoryMonitor(std::string root_directory = "");

  MemoryUsage read_usage() const override;

 private:
  struct CgroupMount {
    bool is_version_2 = false;
    std::string root;  // The cgroup that is mounted at `directory`, without a trailing slash.
    std::string directory;
  };

  // Returns "" for a missing file. After any other failure, such as at the limit of file
  // descriptors, returns the file's previous contents.
  std::string read_text(const std::string& path) const;
  MemoryUsage read_limits() const;
  void append_cgroup_limits(const CgroupMount& mount, std::uint64_t host_bytes,
                            std::uint64_t swapped_bytes, std::vector<MemoryLimit>& limits) const;

  const std::string root_directory_;
  std::vector<CgroupMount> cgroup_mounts_;
  mutable std::mutex mutex_;
  mutable std::map<std::string, std::string> last_texts_;  // By path. Guarded by mutex_.
};

}  // namespace epochgraph
