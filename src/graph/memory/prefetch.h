// Prefetches of memory that may be invalid.
#pragma once

#include <cstddef>
#include <cstdint>

inline unsigned experiment_flags;
namespace epochgraph::graph_internal {

struct MemoryRange {
  const void* address = nullptr;
  std::size_t size = 0;
};

inline void prefetch_bytes(const void* address, std::size_t size) {
  const auto first = reinterpret_cast<std::uintptr_t>(address);
  for (std::uintptr_t line = first & ~std::uintptr_t{63}; line < first + size; line += 64) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));
  }
  // Otherwise g++ finds that a function which only prefetches has no effect, and drops its calls.
  asm volatile("");
}
inline void prefetch_nta(const MemoryRange& range) {
  const auto first = reinterpret_cast<std::uintptr_t>(range.address);
  if (!(experiment_flags & 1)) return prefetch_bytes(range.address, range.size);
  for (std::uintptr_t line = first & ~std::uintptr_t{63}; line < first + range.size; line += 64) __builtin_prefetch(reinterpret_cast<const void*>(line), 0, 0);
  asm volatile("");
}
inline void prefetch_range(const MemoryRange& range) { prefetch_bytes(range.address, range.size); }

}  // namespace epochgraph::graph_internal
