// The most that one half of an edge upsert adds to an existing adjacency list, beyond its values.
// The leader charges every upsert that much. A replica that has no spare memory or disk space to
// widen a block isolates the row instead, by dividing the block into three.
#pragma once

#include <algorithm>
#include <cstdint>

namespace epochgraph {

// The parent of an isolated row keeps at most this many ranges per child.
inline constexpr std::uint64_t kMaxIsolationRangeCount = 29;

// The headers and column descriptors of two more blocks, in memory and in a checkpoint.
constexpr std::uint64_t compute_isolation_block_bytes(std::uint64_t property_count) {
  return 2 * (24 + 8 * (property_count + 4));
}

// A branch with three children and their ranges, which no checkpoint holds.
constexpr std::uint64_t compute_isolation_branch_bytes(std::uint64_t property_count) {
  return 112 + 3 * (40 + 16 * std::min(property_count + 2, kMaxIsolationRangeCount));
}

// A counter stays below 2^40, and orders its edges by time already. A wide id, such as the hash of
// a string, probably does not.
inline bool is_wide_id(std::int64_t id) {
  constexpr std::uint64_t kMinWideId = std::uint64_t{1} << 40;
  return static_cast<std::uint64_t>(id) + kMinWideId >= 2 * kMinWideId;
}

// The index by id that a list of wide ids with times gets with its first branch; only in memory.
inline constexpr std::uint64_t kIsolationIndexBytes = 1024;

}  // namespace epochgraph
