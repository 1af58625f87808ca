// Finds the repeated values among any number of 64-bit hashes. It stores 8 bytes for each, in a
// temporary file once memory is short.
// Threads: add_hashes may be called concurrently.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
#include <memory_resource>
#include <mutex>
#include <span>
#include <vector>

#include "tools/backup/spilling_memory_resource.h"

namespace epochgraph {

class RepeatedHashFinder {
 public:
  void add_hashes(std::span<const std::uint64_t> hashes);
  // Returns at most 1,024 hashes with the same lowest byte, which bounds the result's memory.
  absl::flat_hash_set<std::uint64_t> find_repeated_hashes(std::size_t thread_count) const;

 private:
  static constexpr std::size_t kBucketCount = 256;
  using Chunk = std::pmr::vector<std::uint64_t>;

  std::mutex mutex_;
  SpillingMemoryResource spilling_memory_;
  std::pmr::monotonic_buffer_resource chunk_memory_{&spilling_memory_};
  std::array<std::vector<Chunk>, kBucketCount> buckets_;  // By the lowest byte.
};

}  // namespace epochgraph
