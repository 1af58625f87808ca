#include "graph/nodes/node_filter.h"

#include <gtest/gtest.h>

namespace epochgraph::graph_internal {
namespace {

std::size_t count_admitted_keys(const NodeFilter& filter, std::uint64_t begin, std::uint64_t end) {
  std::size_t count = 0;
  for (std::uint64_t key = begin; key < end; ++key) count += filter.may_contain_key(mix_bits(key));
  return count;
}

TEST(NodeFilter, AdmitsItsKeysAndFewOthers) {
  NodeFilter filter;
  EXPECT_EQ(count_admitted_keys(filter, 0, 1000), 0);
  for (std::uint64_t key = 0; key < 50'000; ++key) filter.add_key(mix_bits(key));
  EXPECT_EQ(count_admitted_keys(filter, 0, 50'000), 50'000);
  for (std::uint64_t key = 1000; key < 50'000; ++key) filter.remove_key(mix_bits(key));
  EXPECT_EQ(count_admitted_keys(filter, 0, 1000), 1000);
  EXPECT_LT(count_admitted_keys(filter, 1000, 101'000), 300);
}

TEST(NodeFilter, KeepsAKeyWhoseCountOverflowed) {
  NodeFilter filter;
  for (int count = 0; count < 300; ++count) filter.add_key(7);
  for (int count = 0; count < 299; ++count) filter.remove_key(7);
  EXPECT_TRUE(filter.may_contain_key(7));
}

}  // namespace
}  // namespace epochgraph::graph_internal
