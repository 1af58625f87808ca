#include "graph/memory/checksum.h"

#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include <string>

namespace epochgraph::graph_internal {
namespace {

void flip_bit(std::string& bytes, std::size_t index) {
  bytes[index / 8] = static_cast<char>(bytes[index / 8] ^ 1 << index % 8);
}

// Zeros are the worst case: all lanes and all stripes are equal.
TEST(MemoryChecksumTest, DiffersForEverySizeAndEveryFlippedBit) {
  absl::flat_hash_set<std::uint64_t> checksums;
  for (std::string bytes(1, '\0'); bytes.size() <= 400; bytes.push_back('\0')) {
    ASSERT_TRUE(checksums.insert(compute_memory_checksum(bytes)).second) << bytes.size();
    for (std::size_t index = 0; index < 8 * bytes.size(); ++index) {
      flip_bit(bytes, index);
      ASSERT_TRUE(checksums.insert(compute_memory_checksum(bytes)).second)
          << bytes.size() << ", " << index;
      flip_bit(bytes, index);
    }
  }
}

// Two flipped bits would go unnoticed if each alone gave the same checksum, which the test above
// excludes. This one covers up to four, in all bytes of three overlapping stripes.
TEST(MemoryChecksumTest, DiffersForEveryPairOfFlippedBits) {
  absl::flat_hash_set<std::uint64_t> checksums;
  std::string bytes(300, '\0');
  constexpr std::size_t kStride = 3;
  for (std::size_t first = 0; first < 8 * bytes.size(); first += kStride) {
    flip_bit(bytes, first);
    for (std::size_t second = 0; second < first; second += kStride) {
      flip_bit(bytes, second);
      ASSERT_TRUE(checksums.insert(compute_memory_checksum(bytes)).second)
          << first << ", " << second;
      flip_bit(bytes, second);
    }
    flip_bit(bytes, first);
  }
}

}  // namespace
}  // namespace epochgraph::graph_internal
