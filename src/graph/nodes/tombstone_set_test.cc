#include "graph/nodes/tombstone_set.h"

#include <gtest/gtest.h>

namespace epochgraph::graph_internal {
namespace {

std::size_t count_admitted_keys(const TombstoneSet& set, std::uint64_t begin, std::uint64_t end) {
  std::size_t count = 0;
  for (std::uint64_t id = begin; id < end; ++id) count += set.may_contain_key(mix_bits(id)) ? 1 : 0;
  return count;
}

TEST(TombstoneSetTest, FilterGrowsWithTombstonesAndForgetsSweptOnes) {
  constexpr std::uint64_t kCount = 200'000;
  TombstoneSet set;
  for (std::uint64_t id = 0; id < kCount; ++id) {
    if (id == kCount - 100) set.begin_sweep();
    set.add_tombstone({.low = mix_bits(id)}, UndoPosition(id + 1));
  }
  EXPECT_EQ(count_admitted_keys(set, 0, kCount), kCount);
  EXPECT_LT(count_admitted_keys(set, kCount, 2 * kCount), kCount / 100);
  set.finish_sweep();
  EXPECT_EQ(count_admitted_keys(set, kCount - 100, kCount), 100U);
  EXPECT_LT(count_admitted_keys(set, 0, kCount), kCount / 100);
}

}  // namespace
}  // namespace epochgraph::graph_internal
