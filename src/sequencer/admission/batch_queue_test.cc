// Admission while the throttle stops the growth of the graph.
#include "sequencer/admission/batch_queue.h"

#include <gmock/gmock.h>

#include "model/record.h"
#include "simulator/simulator.h"

namespace epochgraph {
namespace {

using enum Operation;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class BatchQueueTest : public testing::Test {
 protected:
  void add_batch(const std::string& stream, std::uint64_t first_seq,
                 const std::vector<Operation>& operations, Duration timeout = 1s) {
    std::string records;
    for (const Operation operation : operations) append_record({.operation = operation}, records);
    queue.add_batch({ServerId(1)},
                    {.request_id = ++request_id,
                     .timeout = timeout,
                     .stream = stream,
                     .previous_position = first_seq - 1,
                     .last_position = first_seq - 1 + operations.size(),
                     .records = records},
                    {});
  }
  // Returns the streams of the admitted batches.
  std::vector<std::string> admit_batches(std::uint64_t growth_bytes) {
    const BatchRoom room{.growth = {growth_bytes, growth_bytes, growth_bytes}};
    queue.unblock_streams(room);
    queue.check_batches();
    std::vector<std::string> streams;
    while (const auto batch = queue.admit_batch(room)) streams.push_back(batch->stream);
    return streams;
  }
  std::vector<std::string> take_throttle_messages() {
    std::vector<std::string> messages;
    for (const auto& [gateway, reply] : queue.take_replies()) {
      EXPECT_EQ(reply.error.value().code, ErrorCode::kThrottled);
      messages.push_back(reply.error.value().message);
    }
    return messages;
  }

  ReplicatedState state{.catalog = std::make_shared<const Catalog>()};
  SequencerSettings settings{.max_held_bytes = 8 << 10};
  PendingMetadata metadata{state};
  BatchQueue queue{state, settings, metadata};
  std::uint64_t request_id = 0;
};

TEST_F(BatchQueueTest, HeldBatchIsChargedForAnIndexOnlyWhileItIsCopied) {
  Catalog catalog = *make_initial_catalog({.partition_count = 60});
  catalog.schema.labels.push_back(
      {.name = "Account",
       .properties = {{.name = "score", .type = ScalarType::kInt, .is_indexed = true}}});
  const auto set_promoted_property = [&](std::optional<ReplicatedProperty> property) {
    ++catalog.version;
    catalog.promoted_property = property;
    state.catalog = std::make_shared<const Catalog>(catalog);
  };
  set_promoted_property(std::nullopt);
  std::string records;
  append_record({.operation = kUpsertNode,
                 .node = {LabelId(), Scalar::make_int(1)},
                 .properties = {{PropertyId(), Scalar::make_int(1)}}},
                records);
  queue.add_batch({ServerId(1)},
                  {.timeout = 1s, .stream = "s", .last_position = 1, .records = records}, {});
  set_promoted_property(ReplicatedProperty{});
  EXPECT_THAT(admit_batches(500), IsEmpty());
  set_promoted_property(std::nullopt);
  queue.unblock_streams({});
  EXPECT_THAT(admit_batches(500), ElementsAre("s"));
}

TEST_F(BatchQueueTest, DeletesPassBlockedStreamsButNotTheirOwnUpserts) {
  add_batch("upserts", 1, {kUpsertNode});
  add_batch("upserts", 2, {kDeleteNode});
  add_batch("mixed", 1, {kDeleteEdge, kUpsertEdge});
  add_batch("deletes", 1, {kDeleteNode, kNoop, kDeleteEdge});
  EXPECT_THAT(admit_batches(0), ElementsAre("deletes"));
  EXPECT_TRUE(queue.has_blocked_stream());
  EXPECT_THAT(admit_batches(1000), ElementsAre("mixed", "upserts", "upserts"));
  EXPECT_EQ(queue.get_held_bytes(), 0U);
}

TEST_F(BatchQueueTest, ReplayedUpsertsAddNoData) {
  std::string records;
  append_record({.operation = kUpsertNode}, records);
  state.streams.edit_value("s").append_records(records);
  add_batch("s", 1, {kUpsertNode, kDeleteNode});
  EXPECT_THAT(admit_batches(0), ElementsAre("s"));
}

TEST_F(BatchQueueTest, BlockedBatchAndItsSuccessorExpireWithTheReasonAndDeletesReplaceThem) {
  add_batch("s", 1, {kUpsertNode});
  add_batch("s", 2, {kUpsertNode}, 2s);
  for (const Duration time : {1s, 2s}) {
    EXPECT_THAT(admit_batches(0), IsEmpty());
    queue.expire_batches(
        "slow commit", [](const BlockedBatch&) { return "memory is full"; }, MonotonicTime(time));
    EXPECT_THAT(take_throttle_messages(), ElementsAre(HasSubstr("memory is full")));
  }
  add_batch("s", 1, {kDeleteNode});
  EXPECT_THAT(admit_batches(0), ElementsAre("s"));
  EXPECT_FALSE(queue.has_blocked_stream());
}

TEST_F(BatchQueueTest, DeletesHaveABoundedReserveInAFullQueue) {
  queue.set_throttle_reason("memory is full");
  for (int index = 0; index < 9; ++index) add_batch(std::to_string(index), 1, {kUpsertNode});
  EXPECT_THAT(take_throttle_messages(), ElementsAre(HasSubstr("memory is full")));
  for (const char* stream : {"a", "b", "c"}) add_batch(stream, 1, {kDeleteNode});
  EXPECT_THAT(take_throttle_messages(), ElementsAre(HasSubstr("max_held_bytes")));
  EXPECT_THAT(admit_batches(0), ElementsAre("a", "b"));
}

}  // namespace
}  // namespace epochgraph
