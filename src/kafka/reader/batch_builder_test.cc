#include "kafka/reader/batch_builder.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

TEST(BatchBuilderTest, BatchesOfAPartitionFormAChain) {
  std::vector<PartitionCursor> cursors{{5}, {0}};
  BatchBuilder builder(cursors);
  builder.add_message({.next_offset = 6, .value = "x", .anchor = {5}}, {0, 2, "ab"});
  builder.add_skipped_message({.next_offset = 7, .anchor = {6}}, ErrorCode::kInvalidEvent);
  builder.advance_position(1, 0);
  EXPECT_EQ(builder.get_record_bytes(), 2);
  const auto batches = builder.take_batches();
  ASSERT_EQ(batches.size(), 1);
  const PartitionBatch& first = batches.at(0);
  EXPECT_EQ(first.previous_position, 5);
  EXPECT_EQ(first.next_offset, 7);
  EXPECT_EQ(first.records, "ab");
  EXPECT_EQ(first.skipped_messages.at(0).offset, 6);

  builder.advance_position(0, 9);
  const PartitionBatch second = builder.take_batches().at(0);
  EXPECT_EQ(second.previous_position, 7);
  EXPECT_EQ(second.next_offset, 9);
  EXPECT_EQ(second.anchor.value_or(PartitionAnchor()).offset, 6);
}

}  // namespace
}  // namespace epochgraph
