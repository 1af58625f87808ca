// The parts of a Bloom filter that keeps all bits of a key in one word, so that a test costs at
// most one cache miss. With 4 keys per word, it admits 0.8% of the absent keys.
#pragma once

#include <cstddef>
#include <cstdint>

namespace epochgraph::graph_internal {

// Maps the high bits of `hash` to [0, count).
inline std::size_t scale_hash(std::uint64_t hash, std::size_t count) {
  return static_cast<std::size_t>(__uint128_t{hash} * count >> 64);
}

// Depends on the low 18 bits of `hash`.
inline std::uint64_t make_filter_mask(std::uint64_t hash) {
  constexpr std::uint64_t kBit = 1;
  return kBit << (hash & 63) | kBit << (hash >> 6 & 63) | kBit << (hash >> 12 & 63);
}

inline bool has_filter_bits(std::uint64_t word, std::uint64_t hash) {
  return (make_filter_mask(hash) & ~word) == 0;
}

}  // namespace epochgraph::graph_internal
