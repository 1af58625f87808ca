// How many of a source's recent messages were invalid. The counts are saved with the positions, so
// that a reconnection neither resets nor inflates them.
#pragma once

#include <cstdint>

namespace epochgraph {

struct InvalidCounts {
  std::uint64_t consecutive_count = 0;
  std::uint64_t excess_count = 0;  // Of invalid over valid messages, in the worst suffix.

  bool operator==(const InvalidCounts&) const = default;
};

// Stored, as of one partition's position.
struct SavedInvalidCounts {
  // Grows with each change of a count. The partition with the highest has the topic's counts.
  std::uint64_t version = 0;
  InvalidCounts partition_counts;
  InvalidCounts topic_counts;
};

}  // namespace epochgraph
