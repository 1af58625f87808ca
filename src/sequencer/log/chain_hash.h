// The hash chain over the log's entries. Stored positions depend on it, so it must not change.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace epochgraph {

inline std::uint64_t extend_chain_hash(std::uint64_t previous_hash, std::string_view payload) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), previous_hash);
}

}  // namespace epochgraph
