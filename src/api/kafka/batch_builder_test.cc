#include "api/kafka/batch_builder.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

class BatchBuilderTest : public testing::Test {
 protected:
  Status add_invalid_message(std::size_t partition) {
    return gate_->add_invalid_message(
        {.partition = partition, .next_offset = ++end_offsets_[partition], .value = "x"}, "cause");
  }
  void add_valid_message(std::size_t partition) {
    gate_->add_valid_message(
        {.partition = partition, .next_offset = ++end_offsets_[partition], .value = "x"}, {});
  }
  Status add_end_of_partition(std::size_t partition) {
    return gate_->add_end_of_partition({.kind = TopicEntry::Kind::kEndOfPartition,
                                        .partition = partition,
                                        .next_offset = end_offsets_[partition]});
  }
  std::map<std::size_t, PartitionBatch> take_batches() {
    BatchBuilder builder(cursors_);
    while (std::optional<PartitionStep> step = gate_->pop_step()) builder.add_step(*step);
    return builder.take_batches();
  }
  void restart_session() {
    take_batches();
    gate_.emplace(source_, cursors_);
  }

  const SourceState source_;
  std::vector<PartitionCursor> cursors_{2};
  PartitionOffsets end_offsets_{0, 0};
  std::optional<InvalidMessageGate> gate_{std::in_place, source_, cursors_};
};

TEST_F(BatchBuilderTest, SkippedMessagesDeferAnInvalidOneOnlyBriefly) {
  ASSERT_TRUE(add_invalid_message(0));
  gate_->add_skipped_message({.next_offset = 2});
  EXPECT_TRUE(take_batches().empty());

  for (std::int64_t offset = 3; offset <= 50; ++offset)
    gate_->add_skipped_message({.next_offset = offset});
  const PartitionBatch batch = take_batches().at(0);
  EXPECT_EQ(batch.previous_position, 0);
  EXPECT_EQ(batch.next_offset, 50);
  EXPECT_EQ(batch.tombstone_count, 49);
  EXPECT_EQ(batch.quarantine_updates.size(), 1);
}

TEST_F(BatchBuilderTest, HaltLeavesNoPartitionAheadOfAnUndecidedMessage) {
  add_valid_message(1);
  for (int index = 0; index < 12; ++index) {
    ASSERT_TRUE(add_invalid_message(0));
    add_valid_message(1);
  }
  ASSERT_TRUE(add_end_of_partition(1));
  ASSERT_FALSE(add_end_of_partition(0));
  take_batches();
  EXPECT_EQ(cursors_[0].position, 0);
  EXPECT_EQ(cursors_[1].position, 1);
}

TEST_F(BatchBuilderTest, HeldStepsAreBounded) {
  ASSERT_TRUE(add_invalid_message(0));
  for (int index = 0; index < 100'000; ++index) add_valid_message(1);
  EXPECT_EQ(take_batches().at(0).quarantine_updates.size(), 1);
  EXPECT_EQ(cursors_[1].position, 100'000);
}

TEST_F(BatchBuilderTest, ExcessOverAllPartitionsSurvivesASession) {
  for (const std::size_t partition : {1, 0}) {
    for (int index = 0; index < 45; ++index) ASSERT_TRUE(add_invalid_message(partition));
    add_valid_message(partition);
    restart_session();
  }
  for (int index = 0; index < 11; ++index) ASSERT_TRUE(add_invalid_message(1));
  EXPECT_FALSE(add_invalid_message(1));
}

}  // namespace
}  // namespace epochgraph
