// Exactly-once ingestion, commands and throttling, through the gateway protocol.
#include <gmock/gmock.h>

#include "sequencer/admission/test_restore.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

class IngestionTest : public testing::Test {
 protected:
  void start_cluster(const SequencerSettings& settings = {}) {
    cluster_.emplace(ClusterShape{.gateway_count = 1}, settings);
    cluster_->wait_for_leader();
  }
  std::vector<std::int64_t> get_applied_ids() {
    cluster_->run_for(500ms);
    return cluster_->get_storage().node_ids;
  }
  void freeze_durable_epochs() {
    for (auto& [id, storage] : cluster_->storages) storage->durable_epoch = storage->position.epoch;
  }

  std::optional<TestCluster> cluster_;
};

TEST_F(IngestionTest, AppliesOverlappingReplaysOnce) {
  start_cluster();
  const std::vector<std::uint64_t> requests{
      cluster_->send_events(1, 10), cluster_->send_events(1, 10), cluster_->send_events(5, 20),
      cluster_->send_events(18, 25), cluster_->send_events(2, 3)};
  for (const std::uint64_t request : requests) {
    EXPECT_EQ(get_error_code(cluster_->wait_for_reply(request)), std::nullopt);
  }
  EXPECT_EQ(get_applied_ids(), make_id_range(25));
  EXPECT_EQ(cluster_->get_gateway().positions["s"], 25U);
}

TEST_F(IngestionTest, RepeatedBatchesDoNotDelayTheirSuccessors) {
  start_cluster();
  std::uint64_t last_request = 0;
  for (std::int64_t seq = 50; seq >= 1; --seq) {
    last_request = cluster_->send_events(seq, seq);
    cluster_->send_events(seq, seq);
  }
  const Epoch first_epoch = cluster_->wait_for_reply(last_request).epoch;
  EXPECT_EQ(cluster_->wait_for_reply(1).epoch, first_epoch);
  EXPECT_EQ(get_applied_ids(), make_id_range(50));
  EXPECT_EQ(cluster_->get_gateway().replies.size(), 100U);
}

TEST_F(IngestionTest, SealsEpochWhoseStreamNamesFillThePositionSlice) {
  start_cluster();
  std::string records;
  append_record({.operation = Operation::kNoop}, records);
  std::vector<std::uint64_t> requests;
  requests.reserve(3000);
  for (int index = 0; index < 3000; ++index) {
    requests.push_back(cluster_->send_request(SubmitBatch{.timeout = 2s,
                                                          .stream = fmt::format("{:0492}", index),
                                                          .last_position = 1,
                                                          .records = records}));
  }
  std::map<Epoch, int> batch_counts;
  for (const std::uint64_t request : requests) {
    const SubmitReply reply = cluster_->wait_for_reply(request);
    ASSERT_EQ(get_error_code(reply), std::nullopt);
    ASSERT_LE(++batch_counts[reply.epoch], 512);
  }
}

TEST_F(IngestionTest, ManyEdgePropertiesWaitUntilRunningNodesReportTheirMemory) {
  start_cluster();
  Schema schema = cluster_->catalog->schema;
  for (int index = 0; index < 10; ++index) {
    EdgeTypeDefinition& type = schema.edge_types.emplace_back(
        EdgeTypeDefinition{.name = fmt::format("E{}", index), .endpoints = {{}}});
    for (int number = 0; number < 1000; ++number)
      type.properties.push_back({fmt::format("p{}", number), ScalarType::kInt});
  }
  EXPECT_EQ(get_error_code(cluster_->submit_command(ExtendSchema{schema})), ErrorCode::kThrottled);
}

TEST_F(IngestionTest, SealsEpochOfNodeRecordsEarly) {
  start_cluster();
  // The two batches have under 1 MiB, and become admissible together.
  const std::uint64_t second_request = cluster_->send_events(80'001, 80'010);
  cluster_->run_for(100ms);
  const Epoch first_epoch = cluster_->submit_events(1, 80'000).epoch;
  EXPECT_GT(cluster_->wait_for_reply(second_request).epoch, first_epoch);
}

TEST_F(IngestionTest, HoldsEarlyBatchUntilPredecessorArrives) {
  start_cluster();
  const std::uint64_t early = cluster_->send_events(11, 20);
  cluster_->run_for(1s);
  EXPECT_TRUE(cluster_->get_gateway().replies.empty());
  cluster_->send_events(1, 10);
  EXPECT_EQ(cluster_->wait_for_reply(early).position, 20U);
  EXPECT_EQ(get_applied_ids(), make_id_range(20));
}

TEST_F(IngestionTest, ReportsGapWithExpectedSeq) {
  start_cluster();
  cluster_->submit_events(1, 4);
  const SubmitReply reply = cluster_->submit_events(9, 10);
  ASSERT_EQ(get_error_code(reply), ErrorCode::kSequenceGap);
  EXPECT_EQ(reply.error->fields.at(0).name, "expected_seq");
  EXPECT_EQ(reply.error->fields.at(0).value, 5);
  EXPECT_EQ(get_applied_ids(), make_id_range(4));
}

TEST_F(IngestionTest, RefusesWholeBatchThatConflictsWithUncommittedEvents) {
  start_cluster();
  cluster_->send_events(1, 10);
  const SubmitReply reply = cluster_->submit_events(10, 15, 1000);
  ASSERT_EQ(get_error_code(reply), ErrorCode::kSequenceConflict);
  EXPECT_EQ(reply.error->fields.at(0).value, 10);
  EXPECT_EQ(get_applied_ids(), make_id_range(10));
}

TEST_F(IngestionTest, ComparesFirstAndLatestEventsAfterRestartFromSnapshot) {
  start_cluster({.retention_ms = 500, .snapshot_interval_ms = 200});
  cluster_->submit_events(1, 250'000);
  cluster_->run_for(4s);
  for (const ServerId id : cluster_->catalog->topology.get_sequencers()) {
    EXPECT_LT(cluster_->get_metric(id, "sequencer_log_bytes"), 10'000);
    cluster_->cut_power(id);
    ASSERT_TRUE(cluster_->start_sequencer(id));
  }
  cluster_->wait_for_leader();
  for (const std::int64_t seq : {1, 150'001, 249'999, 250'000}) {
    EXPECT_EQ(get_error_code(cluster_->submit_events(seq, seq)), std::nullopt) << seq;
    EXPECT_EQ(get_error_code(cluster_->submit_events(seq, seq, 7)), ErrorCode::kSequenceConflict);
  }
}

TEST_F(IngestionTest, AdvancesOffsetStreamByCompareAndSet) {
  start_cluster();
  const auto submit_offsets = [&](std::uint64_t previous, std::uint64_t last, std::int64_t id) {
    const std::string records = make_records(id, id);
    return cluster_->wait_for_reply(
        cluster_->send_request(SubmitBatch{0,
                                           1s,
                                           "topic/0",
                                           StreamKind::kOffset,
                                           previous,
                                           last,
                                           records,
                                           {{"quarantine", std::to_string(id)}}}));
  };
  EXPECT_EQ(submit_offsets(0, 700, 1).position, 700U);
  const SubmitReply stale = submit_offsets(0, 800, 99);
  EXPECT_EQ(get_error_code(stale), ErrorCode::kSequenceConflict);
  EXPECT_EQ(stale.position, 700U);
  EXPECT_EQ(submit_offsets(700, 705, 2).position, 705U);
  EXPECT_EQ(get_applied_ids(), make_id_range(2));
  EXPECT_EQ(cluster_->get_gateway().metadata["quarantine"], "2");
}

TEST_F(IngestionTest, ChecksMetadataConditionAgainstUncommittedUpdates) {
  start_cluster();
  const auto replace_lease = [&](std::optional<std::string> expected, std::string value) {
    return cluster_->send_request(SubmitCommand{
        0, UpdateMetadata{{{"lease", std::move(value)}}, {{"lease", std::move(expected)}}}});
  };
  const auto submit_batch = [&](std::string lease, std::int64_t id) {
    const std::string records = make_records(id, id);
    return cluster_->send_request(SubmitBatch{
        0, 1s, "topic/0", StreamKind::kOffset, 0, 5, records, {}, {{"lease", std::move(lease)}}});
  };
  const auto wait_for_code = [&](std::uint64_t request) {
    return get_error_code(cluster_->wait_for_reply(request));
  };
  const std::uint64_t first = replace_lease(std::nullopt, "a");
  const std::uint64_t second = replace_lease(std::nullopt, "b");
  EXPECT_NE(wait_for_code(first).has_value(), wait_for_code(second).has_value());
  const std::string holder = wait_for_code(first) ? "b" : "a";
  EXPECT_EQ(wait_for_code(replace_lease(holder, "c")), std::nullopt);
  EXPECT_EQ(wait_for_code(submit_batch(holder, 99)), ErrorCode::kSequenceConflict);
  EXPECT_EQ(wait_for_code(submit_batch("c", 1)), std::nullopt);
  EXPECT_EQ(get_applied_ids(), make_id_range(1));
}

TEST_F(IngestionTest, RefusesAReplayAfterAnotherStreamHasAdvanced) {
  start_cluster();
  const std::string records = make_records(1, 1);
  const auto submit_batch = [&](std::string stream, std::uint64_t position,
                                std::vector<MetadataUpdate> metadata) {
    return get_error_code(cluster_->wait_for_reply(
        cluster_->send_request(SubmitBatch{0, 1s, std::move(stream), StreamKind::kOffset, position,
                                           position + 5, records, std::move(metadata)})));
  };
  const MetadataUpdate guard{"source/replay-guard/topic", "5"};
  EXPECT_EQ(submit_batch("topic/0", 0, {}), std::nullopt);
  EXPECT_EQ(submit_batch("other/0", 0, {}), std::nullopt);
  EXPECT_EQ(submit_batch("topic/replayed-quarantine", 0, {guard}), std::nullopt);
  EXPECT_EQ(submit_batch("topic/replayed-quarantine", 5, {guard}), std::nullopt);
  EXPECT_EQ(submit_batch("other/0", 5, {}), std::nullopt);
  EXPECT_EQ(submit_batch("topic/replayed-quarantine", 10, {guard}), ErrorCode::kSequenceConflict);
}

TEST_F(IngestionTest, RefusesAReplayBehindAnUncommittedBatchOfAnotherStream) {
  start_cluster();
  const std::string records = make_records(1, 1);
  const std::uint64_t other_request_id = cluster_->send_events(1, 1, 0, "other");
  const std::uint64_t replay_request_id =
      cluster_->send_request(SubmitBatch{.timeout = 1s,
                                         .stream = "topic/replayed-quarantine",
                                         .kind = StreamKind::kOffset,
                                         .last_position = 1,
                                         .records = records,
                                         .metadata = {{"source/replay-guard/topic", "0"}}});
  EXPECT_EQ(get_error_code(cluster_->wait_for_reply(other_request_id)), std::nullopt);
  EXPECT_EQ(get_error_code(cluster_->wait_for_reply(replay_request_id)),
            ErrorCode::kSequenceConflict);
}

TEST_F(IngestionTest, RefusesHttpEventsForTheReplayStreamOfASource) {
  start_cluster();
  const std::string records = make_records(1, 1);
  const auto submit_batch = [&](std::string stream, StreamKind kind,
                                std::vector<MetadataUpdate> metadata) {
    return get_error_code(cluster_->wait_for_reply(cluster_->send_request(
        SubmitBatch{0, 1s, std::move(stream), kind, 0, 1, records, std::move(metadata)})));
  };
  EXPECT_EQ(submit_batch("topic/0", StreamKind::kOffset, {{"source/topic/topic", "topic"}}),
            std::nullopt);
  EXPECT_EQ(submit_batch("topic/replayed-quarantine", StreamKind::kSequence, {}),
            ErrorCode::kInvalidRequest);
  EXPECT_EQ(submit_batch("other/replayed-quarantine", StreamKind::kSequence, {}), std::nullopt);
  EXPECT_EQ(submit_batch("topic/replayed-quarantine", StreamKind::kOffset, {}), std::nullopt);
}

TEST_F(IngestionTest, RefusesMalformedBatchesAndExcessStreams) {
  start_cluster({.max_stream_count = 1});
  const std::string records = make_records(1, 3);
  for (const SubmitBatch& batch :
       {SubmitBatch{.stream = "s", .last_position = 4, .records = records},
        SubmitBatch{.stream = "", .last_position = 3, .records = records},
        SubmitBatch{.stream = "s", .last_position = 1, .records = "\x7f"}}) {
    EXPECT_EQ(get_error_code(cluster_->wait_for_reply(cluster_->send_request(batch))),
              ErrorCode::kInvalidRequest);
  }
  cluster_->send_events(1, 1, 0, "a");
  EXPECT_EQ(get_error_code(cluster_->wait_for_reply(cluster_->send_events(1, 1, 0, "b"))),
            ErrorCode::kLimitExceeded);
}

TEST_F(IngestionTest, ExtendsSchemaAndRefusesRemoval) {
  start_cluster();
  Schema schema = cluster_->catalog->schema;
  schema.labels.push_back({.name = "Card"});
  const SubmitReply reply = cluster_->submit_command(ExtendSchema{schema});
  ASSERT_TRUE(cluster_->wait_for_close(reply.epoch));
  EXPECT_EQ(cluster_->get_gateway().catalog.schema, schema);
  EXPECT_EQ(cluster_->get_gateway().catalog.version, reply.epoch);
  EXPECT_EQ(get_error_code(cluster_->submit_command(ExtendSchema{})), ErrorCode::kInvalidSchema);
}

TEST_F(IngestionTest, ContinuesAfterRestoredEpochAndPositions) {
  start_cluster();
  const SubmitReply reply =
      restore_positions(*cluster_, AdvancePositions{Epoch(5000), {{"s", 40}}});
  EXPECT_EQ(reply.epoch, Epoch(5000));
  // The position has no hashes.
  EXPECT_EQ(get_error_code(cluster_->submit_events(39, 42)), ErrorCode::kSequenceConflict);
  ASSERT_TRUE(cluster_->wait_for_close(cluster_->submit_events(41, 42).epoch));
  EXPECT_THAT(get_applied_ids(), testing::ElementsAre(41, 42));
}

TEST_F(IngestionTest, AcceptsUpToByteBudgetWhilePartitionIsStalled) {
  start_cluster({.min_backlog_bytes = 2000, .max_unclosed_bytes = 50'000});
  freeze_durable_epochs();
  std::int64_t seq = 0;
  SubmitReply reply;
  while (!get_error_code(reply = cluster_->submit_events(seq + 1, seq + 500))) seq += 500;
  ASSERT_EQ(get_error_code(reply), ErrorCode::kThrottled);
  EXPECT_THAT(reply.error->message, HasSubstr("partition 0 has reached max_unclosed_bytes"));
  const ClusterStatusReply status = cluster_->fetch_status();
  EXPECT_EQ(status.blocking_partition, PartitionId(0));
  EXPECT_THAT(status.throttle_reason, HasSubstr("max_unclosed_bytes"));
  EXPECT_NEAR(status.unclosed_bytes, 52'500, 2500);
  // Replays are still answered, and the successor of a throttled batch is not blamed for a gap.
  EXPECT_EQ(get_error_code(cluster_->submit_events(1, 10)), std::nullopt);
  EXPECT_EQ(get_error_code(cluster_->submit_events(seq + 501, seq + 502)), ErrorCode::kThrottled);

  for (auto& [id, storage] : cluster_->storages) storage->durable_epoch.reset();
  EXPECT_EQ(get_error_code(cluster_->submit_events(seq + 1, seq + 500)), std::nullopt);
  EXPECT_EQ(get_applied_ids(), make_id_range(seq + 500));
}

TEST_F(IngestionTest, EarlyBatchesCannotExcludeTheirPredecessor) {
  start_cluster({.max_held_bytes = 20'000});
  for (std::int64_t seq = 101; seq < 5000; seq += 100) cluster_->send_events(seq, seq + 99);
  cluster_->run_for(100ms);
  EXPECT_LT(cluster_->fetch_status().held_bytes, 13'000U);
  EXPECT_EQ(get_error_code(cluster_->get_gateway().replies.rbegin()->second),
            ErrorCode::kThrottled);
  EXPECT_EQ(get_error_code(cluster_->submit_events(1, 100)), std::nullopt);
}

}  // namespace
}  // namespace epochgraph
