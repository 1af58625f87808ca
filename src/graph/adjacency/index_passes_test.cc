#include "graph/adjacency/index_passes.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace epochgraph::graph_internal {
namespace {

using Entry = PairSet::Entry;

constexpr std::int64_t kEntryCount = 1'100'000;
constexpr int kCodeBits = 24;

// The sort copies a chunk, so the greatest chunk determines the temporary memory.
void verify_chunks(absl::FunctionRef<std::int64_t(std::int64_t)> compute_code) {
  std::vector<Entry> expected_entries;
  expected_entries.reserve(kEntryCount);
  for (std::int64_t index = 0; index < kEntryCount; ++index)
    expected_entries.push_back({compute_code(index), index});
  std::vector<Entry> visited_entries;
  std::size_t max_capacity = 0;
  IndexPasses(kEntryCount, kCodeBits)
      .sort_codes(
          [&](IndexPasses::EntryVisitor visitor) {
            std::ranges::for_each(expected_entries, visitor);
          },
          [&](const std::vector<Entry>& entries) {
            max_capacity = std::max(max_capacity, entries.capacity());
            visited_entries.insert(visited_entries.end(), entries.begin(), entries.end());
          });
  EXPECT_LE(max_capacity, kEntryCount / count_index_passes(kEntryCount) / 8 * 9);
  std::ranges::stable_sort(expected_entries, {}, &Entry::code);
  EXPECT_TRUE(visited_entries == expected_entries);
}

std::int64_t compute_hash_code(std::int64_t value) {
  return static_cast<std::int64_t>(mix_bits(static_cast<std::uint64_t>(value)) >> (64 - kCodeBits));
}

TEST(IndexPassesTest, ChunksAreBoundedWithOneFrequentCode) {
  for (const std::int64_t frequent_code : {0, 1 << 22, (1 << kCodeBits) - 1}) {
    for (const std::int64_t period : {std::int64_t{2}, std::int64_t{10}, kEntryCount}) {
      SCOPED_TRACE(testing::Message() << "code " << frequent_code << ", period " << period);
      verify_chunks([&](std::int64_t index) {
        return index % period == 0 ? compute_hash_code(index) : frequent_code;
      });
    }
  }
}

TEST(IndexPassesTest, ChunksAreBoundedWithAnyNumberOfCodes) {
  for (const std::int64_t code_count : {3, 7, 20, 1'000'000}) {
    SCOPED_TRACE(code_count);
    verify_chunks([&](std::int64_t index) { return compute_hash_code(index % code_count); });
  }
}

}  // namespace
}  // namespace epochgraph::graph_internal
