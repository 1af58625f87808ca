// A MemoryMonitor whose values a test supplies. It has no limit by default.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "io/memory_monitor.h"

namespace epochgraph {

class SimulatedMemory final : public MemoryMonitor {
 public:
  MemoryUsage read_usage() const override {
    if (!limit_bytes) return {};
    const std::uint64_t used_bytes = get_used_bytes ? get_used_bytes() : 0;
    return {used_bytes,
            {{ResourceKind::kAddressSpace, *limit_bytes,
              *limit_bytes - std::min(*limit_bytes, used_bytes)}}};
  }

  std::optional<std::uint64_t> limit_bytes;
  std::function<std::uint64_t()> get_used_bytes;
};

}  // namespace epochgraph
