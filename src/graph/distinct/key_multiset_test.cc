#include "graph/distinct/key_multiset.h"

#include <gtest/gtest.h>

namespace epochgraph::graph_internal {
namespace {

TEST(KeyMultisetTest, KeepsItsCountsWhenItGetsManyShards) {
  constexpr std::uint64_t kKeyCount = 30'000;
  const auto get_expected_count = [](std::uint64_t key) {
    return static_cast<std::int64_t>(1 + key % 3);
  };
  KeyMultiset multiset;
  for (std::uint64_t key = 0; key < kKeyCount; ++key) {
    multiset.change_count({key, 1}, get_expected_count(key));
    if (key == 10) {
      EXPECT_LT(multiset.get_byte_count(), 1000U);
    }
  }
  ASSERT_EQ(multiset.get_distinct_count(), kKeyCount);
  for (std::uint64_t key = 0; key < kKeyCount; ++key) {
    ASSERT_EQ(multiset.get_count({key, 1}), get_expected_count(key)) << key;
    multiset.change_count({key, 1}, -1);
  }
  EXPECT_EQ(multiset.get_distinct_count(), kKeyCount / 3 * 2);
}

}  // namespace
}  // namespace epochgraph::graph_internal
