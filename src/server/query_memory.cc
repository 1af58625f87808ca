#include "server/query_memory.h"

#include <algorithm>
#include <limits>

#include "io/linux_memory_monitor.h"

namespace epochgraph {
namespace {

// Queries leave this much to the rest of the node. It is below the reserve at which ingestion is
// throttled, so that they continue on a full node.
constexpr std::uint64_t kMaxRemainderBytes = 128 << 20;
constexpr std::uint64_t kRemainderDivisor = 8;

}  // namespace

std::uint64_t read_spare_query_bytes() {
  static const LinuxMemoryMonitor* const kMonitor = new LinuxMemoryMonitor();
  std::uint64_t spare_bytes = std::numeric_limits<std::uint64_t>::max();
  for (const MemoryLimit& limit : kMonitor->read_usage().limits) {
    const std::uint64_t remainder_bytes = std::min(
        {kMaxRemainderBytes, limit.limit_bytes / kRemainderDivisor, limit.available_bytes});
    spare_bytes = std::min(spare_bytes, limit.available_bytes - remainder_bytes);
  }
  return spare_bytes;
}

}  // namespace epochgraph
