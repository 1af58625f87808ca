#include "query/execution/hash_index.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace epochgraph {
namespace {

TEST(HashIndex, NumbersEntriesInInsertionOrderAcrossSplits) {
  const QuerySettings settings;
  ExecutionContext context(settings);
  // The second function gives many keys the same hash, which no split separates.
  for (const auto& [key_count, hash_mask] : {std::pair(200'000U, ~0U), std::pair(3000U, 1U)}) {
    HashIndex index(context);
    for (const bool is_new : {true, false}) {
      for (std::uint32_t key = 0; key < key_count; ++key) {
        const auto is_equal = [&](std::uint32_t entry) { return entry == key; };
        ASSERT_EQ(index.find_or_add(mix_bits(key & hash_mask), is_equal), std::pair(key, is_new));
      }
    }
  }
}

TEST(ByteStringSet, ReleasesItsSegmentsInSteps) {
  const QuerySettings settings;
  ExecutionContext context(settings);
  ByteStringSet set(context);
  for (const bool is_new : {true, false}) {
    for (std::uint32_t key = 0; key < 20'000; ++key) {
      ASSERT_EQ(set.find_or_add(std::to_string(key)), std::pair(key, is_new));
    }
  }
  set.reset();
  EXPECT_EQ(context.used_bytes, 0U);
  int step_count = 0;
  for (context.budget = 1; !context.free_garbage(); context.budget = 1) ++step_count;
  EXPECT_GT(step_count, 20'000 / static_cast<int>(kSegmentEntryCount));
  EXPECT_EQ(set.find_or_add("7"), std::pair(0U, true));
}

}  // namespace
}  // namespace epochgraph
