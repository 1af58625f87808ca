#include "graph/memory/checksum.h"

#include <fmt/core.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdio>
#include <cstdlib>

namespace epochgraph::graph_internal {

std::uint64_t hash_string(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

void abort_on_checksum_mismatch(std::string_view object_name) {
  fmt::print(stderr,
             "the memory of {} is damaged: its values do not match their checksum; a restart "
             "loads it from the disk again\n",
             object_name);
  std::abort();
}

}  // namespace epochgraph::graph_internal
