// An unaligned load that may extend past the end of an object of an Arena.
#pragma once

#include <cstdint>

namespace epochgraph::graph_internal {

// The caller discards the bytes of the next object, which another shard of a replay may be writing.
// So ThreadSanitizer must not see the load; it still checks every write, and every checksum's
// reads.
#ifdef __SANITIZE_THREAD__
[[gnu::no_sanitize_thread, gnu::noinline]]
#else
[[gnu::always_inline]]
#endif
inline std::uint64_t load_word(const void* address) {
  std::uint64_t word = 0;
  __builtin_memcpy(&word, address, sizeof(word));
  return word;
}

}  // namespace epochgraph::graph_internal
