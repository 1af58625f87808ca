#include "api/kafka/batch_builder.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

TEST(BatchBuilderTest, SkippedMessagesDeferAnInvalidOneOnlyBriefly) {
  const SourceState source;
  std::vector<PartitionCursor> cursors(1);
  BatchBuilder builder(source, cursors);
  ASSERT_TRUE(builder.add_invalid_message({.next_offset = 1, .value = "x"}, "cause"));
  builder.add_skipped_message({.next_offset = 2});
  EXPECT_TRUE(builder.take_batches().empty());

  for (std::int64_t offset = 3; offset <= 50; ++offset)
    builder.add_skipped_message({.next_offset = offset});
  const PartitionBatch batch = builder.take_batches().at(0);
  EXPECT_EQ(batch.previous_position, 0);
  EXPECT_EQ(batch.next_offset, 50);
  EXPECT_EQ(batch.tombstone_count, 49);
  EXPECT_EQ(batch.quarantine_updates.size(), 1);
}

}  // namespace
}  // namespace epochgraph
