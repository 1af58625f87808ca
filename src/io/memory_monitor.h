// The memory limits that apply to this process. The simulator implements the same interface.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace epochgraph {

// The numeric values are part of the wire format.
enum class ResourceKind : std::uint8_t {
  kHostMemory,
  kCgroupMemory,
  kAddressSpace,
  kDataSegment,
  kDisk,
};

constexpr std::string_view get_resource_name(ResourceKind kind) {
  switch (kind) {
    case ResourceKind::kHostMemory:
      return "host";
    case ResourceKind::kCgroupMemory:
      return "cgroup";
    case ResourceKind::kAddressSpace:
      return "RLIMIT_AS";
    case ResourceKind::kDataSegment:
      return "RLIMIT_DATA";
    case ResourceKind::kDisk:
      return "file system";
  }
  return "unknown";
}

struct MemoryLimit {
  ResourceKind kind = ResourceKind::kHostMemory;
  std::uint64_t limit_bytes = 0;
  // What remains after all processes under the limit. Reclaimable page cache counts as available.
  std::uint64_t available_bytes = 0;
};

struct MemoryUsage {
  std::uint64_t resident_bytes = 0;  // Of this process.
  std::vector<MemoryLimit> limits;
};

// Threads: any.
class MemoryMonitor {
 public:
  virtual ~MemoryMonitor() = default;
  // Blocks briefly. Omits a limit that cannot be read.
  virtual MemoryUsage read_usage() const = 0;
};

}  // namespace epochgraph
