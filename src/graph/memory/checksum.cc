#include "graph/memory/checksum.h"

#include <fmt/core.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdio>
#include <cstdlib>

#ifdef EPOCHGRAPH_HAS_XXH3_DISPATCH
// xxh_x86dispatch.h cannot be combined with XXH_INLINE_ALL.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" std::uint64_t XXH3_64bits_dispatch(const void* input, std::size_t size);
#endif

namespace epochgraph::graph_internal {

std::uint64_t hash_string(std::string_view text) {
#ifdef EPOCHGRAPH_HAS_XXH3_DISPATCH
  // Shorter inputs use no vector instructions. Both functions return the same hash.
  if (text.size() > XXH3_MIDSIZE_MAX) return XXH3_64bits_dispatch(text.data(), text.size());
#endif
  return XXH3_64bits(text.data(), text.size());
}

void abort_on_checksum_mismatch(std::string_view object_name) {
  fmt::print(stderr,
             "the memory of {} is damaged: its values do not match their checksum; a restart "
             "loads it from the disk again\n",
             object_name);
  std::abort();
}

}  // namespace epochgraph::graph_internal
