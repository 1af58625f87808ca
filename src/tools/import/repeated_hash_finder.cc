#include "tools/import/repeated_hash_finder.h"

#include <algorithm>

#include "tools/parallel_tasks.h"

namespace epochgraph {
namespace {

constexpr std::size_t kHashesPerChunk = 8192;
constexpr std::size_t kMaxResultsPerBucket = 1024;

}  // namespace

void RepeatedHashFinder::add_hashes(std::span<const std::uint64_t> hashes) {
  const std::lock_guard lock(mutex_);
  for (const std::uint64_t hash : hashes) {
    std::vector<Chunk>& chunks = buckets_[hash % kBucketCount];
    if (chunks.empty() || chunks.back().size() == kHashesPerChunk)
      chunks.emplace_back(&chunk_memory_).reserve(kHashesPerChunk);
    chunks.back().push_back(hash);
  }
}

absl::flat_hash_set<std::uint64_t> RepeatedHashFinder::find_repeated_hashes(
    std::size_t thread_count) const {
  absl::flat_hash_set<std::uint64_t> repeated_hashes;
  std::mutex result_mutex;
  std::atomic<std::size_t> next_bucket_index = 0;
  run_parallel_steps(thread_count, [&](std::size_t /*thread_index*/) {
    const std::size_t bucket_index = next_bucket_index++;
    if (bucket_index >= kBucketCount) return false;
    std::vector<std::uint64_t> hashes;
    for (const Chunk& chunk : buckets_[bucket_index])
      hashes.insert(hashes.end(), chunk.begin(), chunk.end());
    std::ranges::sort(hashes);
    std::size_t result_count = 0;
    for (std::size_t index = 1; index < hashes.size() && result_count < kMaxResultsPerBucket;
         ++index) {
      if (hashes[index] != hashes[index - 1]) continue;
      const std::lock_guard lock(result_mutex);
      if (repeated_hashes.insert(hashes[index]).second) ++result_count;
    }
    return true;
  });
  return repeated_hashes;
}

}  // namespace epochgraph
