// How much more of the log a server can take before it runs out of memory or disk space. Servers
// report this to the sequencers, whose throttle enforces it (journal/design/resource-limits.md).
#pragma once

#include <cstdint>

#include "io/memory_monitor.h"

namespace epochgraph {

// Can be added to a log offset without overflow.
inline constexpr std::uint64_t kUnlimitedLogBytes = std::uint64_t{1} << 62;

struct Headroom {
  ResourceKind kind = ResourceKind::kHostMemory;
  std::uint64_t limit_bytes = 0;
  std::uint64_t available_bytes = 0;
  std::uint64_t reserve_bytes = 0;  // Of available_bytes; growth must not use it.
  // Log bytes that may follow the measurement: of batches that add data, and of any batches.
  std::uint64_t growth_log_bytes = kUnlimitedLogBytes;
  std::uint64_t total_log_bytes = kUnlimitedLogBytes;
};

struct ResourceHeadroom {
  Headroom memory;  // Of the tightest limit.
  Headroom disk{ResourceKind::kDisk};
};

}  // namespace epochgraph
