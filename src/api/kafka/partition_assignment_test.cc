#include "api/kafka/partition_assignment.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

TEST(PartitionAssignmentTest, OnlyUnsuppressedNodeDeletesNeedTimestampOrder) {
  for (
      const char* mapping :
      {"", R"([{"op":"upsert_node"},{"op":"delete_node"}])",
       R"([{"op":"delete_node","suppress_for":null}])",
       R"([{"op":"delete_node","suppress_for":"P30D"},{"op":"delete_node","suppress_for":"PT23H"}])"}) {
    EXPECT_TRUE(needs_timestamp_order({.mapping = mapping})) << mapping;
  }
  for (const char* mapping :
       {R"([{"op":"delete_edge"}])", R"([{"op":"delete_node","suppress_for":"P1D"}])"}) {
    EXPECT_FALSE(needs_timestamp_order({.mapping = mapping})) << mapping;
  }
}

}  // namespace
}  // namespace epochgraph
