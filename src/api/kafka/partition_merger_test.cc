#include "api/kafka/partition_merger.h"

#include <gmock/gmock.h>

#include <random>

namespace epochgraph {
namespace {

using testing::ElementsAre;

bool is_node_delete(const TopicEntry& message) {
  return message.value.value_or("").starts_with("delete_node");
}

// A value's last character names a node.
class MergedTopic {
 public:
  explicit MergedTopic(std::size_t partition_count)
      : logs_(partition_count),
        fetch_offsets_(partition_count),
        merger_(
            fetch_offsets_, [this](std::size_t partition) { return poll_entry(partition); },
            [](const TopicEntry& message) {
              NodeAccesses accesses;
              (is_node_delete(message) ? accesses.deleted : accesses.upserted)
                  .push_back(message.value.value_or(" ").back());
              return accesses;
            },
            is_node_delete) {}

  void append_message(std::size_t partition, TimestampMs timestamp, std::string value) {
    logs_[partition].emplace_back(timestamp, std::move(value));
  }

  // In each round, a partition's next message may not have been fetched yet.
  const std::vector<std::string>& run_rounds(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      if (merger_.needs_end_offsets()) {
        PartitionOffsets end_offsets;
        for (const auto& log : logs_) end_offsets.push_back(std::ssize(log));
        merger_.add_end_offsets(end_offsets);
      }
      merger_.poll_partitions();
      while (const std::optional<TopicEntry> entry = merger_.pop_entry())
        merged_values_.emplace_back(entry->value.value_or(""));
    }
    return merged_values_;
  }

 private:
  std::optional<TopicEntry> poll_entry(std::size_t partition) {
    std::int64_t& offset = fetch_offsets_[partition];
    if (offset == std::ssize(logs_[partition]) || random_() % (2 + 3 * partition) != 0)
      return std::nullopt;
    const auto& [timestamp, value] = logs_[partition][offset++];
    return TopicEntry{
        .partition = partition, .next_offset = offset, .timestamp = timestamp, .value = value};
  }

  std::vector<std::deque<std::pair<TimestampMs, std::string>>> logs_;
  PartitionOffsets fetch_offsets_;
  std::minstd_rand random_{1};
  PartitionMerger merger_;
  std::vector<std::string> merged_values_;
};

TEST(PartitionMergerTest, KeepsTheOrderOfProductionWhateverTheFetchDelays) {
  for (const int messages_per_burst : {1, 7, 2000}) {
    MergedTopic topic(4);
    std::minstd_rand random(messages_per_burst);
    std::vector<std::string> expected;
    for (int index = 1; index <= 2000; ++index) {
      topic.append_message(random() % 4, index, expected.emplace_back(std::to_string(index)));
      if (index % messages_per_burst == 0) topic.run_rounds(10);
    }
    EXPECT_EQ(topic.run_rounds(30'000), expected);
  }
}

TEST(PartitionMergerTest, DeletesFollowTheUpsertsOfTheSameTimestamp) {
  MergedTopic topic(3);
  topic.append_message(0, 5, "delete_node y");
  for (const char* value : {"delete_node x", "edge y"}) topic.append_message(1, 5, value);
  topic.append_message(2, 5, "edge x");
  EXPECT_THAT(topic.run_rounds(500),
              ElementsAre("edge x", "delete_node x", "edge y", "delete_node y"));
}

TEST(PartitionMergerTest, FutureTimestampDoesNotStarveItsPartition) {
  MergedTopic topic(2);
  topic.append_message(1, 1'000'000, "future");
  for (int index = 0; index < 1000; ++index) {
    for (int copy = 0; copy < 2; ++copy) topic.append_message(0, index, "present");
    topic.run_rounds(1);
  }
  EXPECT_THAT(topic.run_rounds(0), testing::Contains("future"));
}

TEST(DeleteBarrierTest, SeparatesADeleteFromUpsertsOfItsNodeInOtherPartitions) {
  DeleteBarrier barrier;
  EXPECT_FALSE(barrier.add_message(0, {.upserted = {1, 2}}));
  EXPECT_FALSE(barrier.add_message(1, {.deleted = {3}, .upserted = {2}}));
  EXPECT_FALSE(barrier.add_message(0, {.deleted = {1, 3}}));
  EXPECT_TRUE(barrier.add_message(0, {.deleted = {2}}));
  EXPECT_FALSE(barrier.add_message(1, {.upserted = {1}}));
  EXPECT_TRUE(barrier.add_message(1, {.upserted = {2}}));
}

TEST(PartitionMergerTest, OnlyATruncationInvalidatesASampledEnd) {
  PartitionMerger merger(
      {0, 0}, [](std::size_t) { return std::optional<TopicEntry>(); },
      [](const TopicEntry&) { return NodeAccesses(); }, is_node_delete);
  merger.add_end_offsets({5, 9});
  EXPECT_FALSE(merger.has_end_above({5, 12, 1}));
  EXPECT_TRUE(merger.has_end_above({7, 8}));
}

}  // namespace
}  // namespace epochgraph
