// Closing, time, freshness, trimming and the leader's own catalog changes.
#include <gmock/gmock.h>

#include "rpc/metadata/source_streams.h"
#include "sequencer/log/epoch_history.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

constexpr SequencerSettings kShortRetention{.retention_ms = 1000, .snapshot_interval_ms = 200};

TEST(ClosingTest, NeedsMajorityOfEveryPartition) {
  TestCluster cluster({.storage_count = 6, .partition_count = 2});
  cluster.wait_for_leader();
  cluster.get_storage(3).durable_epoch = Epoch();
  EXPECT_TRUE(cluster.wait_for_close(cluster.submit_events(1, 5).epoch));

  cluster.get_storage(4).durable_epoch = cluster.get_storage(4).position.epoch;
  const Epoch epoch = cluster.submit_events(6, 9).epoch;
  EXPECT_FALSE(cluster.wait_for_close(epoch, 2s));
  ASSERT_EQ(cluster.get_gateway().health.stalled_partitions.size(), 1U);
  EXPECT_EQ(cluster.get_gateway().health.stalled_partitions[0].partition, PartitionId(1));

  cluster.get_storage(3).durable_epoch.reset();
  EXPECT_TRUE(cluster.wait_for_close(epoch));
  cluster.run_for(200ms);
  EXPECT_EQ(cluster.get_gateway().health, ClusterHealth{});
}

TEST(ClosingTest, RecordsTheCloseOfALoneWriteWithoutWaitingForAnIdleEpoch) {
  TestCluster cluster;
  cluster.wait_for_leader();
  for (std::int64_t seq = 1; seq <= 10; ++seq) {
    const Epoch epoch = cluster.submit_events(seq, seq).epoch;
    ASSERT_TRUE(cluster.wait_for_close(epoch));
    EXPECT_TRUE(
        cluster.run_until([&] { return cluster.get_gateway().saved_epoch >= epoch; }, 15ms));
  }
}

TEST(ClosingTest, ListsStalledPartitionUntilItHasCaughtUp) {
  TestCluster cluster({.storage_count = 1, .replica_count = 1});
  cluster.wait_for_leader();
  FakeStorage& storage = cluster.get_storage();
  const auto& stalled_partitions = cluster.get_gateway().health.stalled_partitions;
  storage.durable_epoch = storage.position.epoch;
  cluster.run_for(5s);
  ASSERT_FALSE(stalled_partitions.empty());

  for (int step = 0; step < 20; ++step) {
    storage.durable_epoch = *storage.durable_epoch + 1;
    cluster.run_for(50ms);
    ASSERT_FALSE(stalled_partitions.empty()) << step;
  }
  storage.durable_epoch.reset();
  cluster.run_for(300ms);
  EXPECT_TRUE(stalled_partitions.empty());
}

TEST(ClosingTest, ReportsSilentReplicaAsDown) {
  TestCluster cluster;
  cluster.wait_for_leader();
  const ServerId server = cluster.storages.begin()->first;
  cluster.cut_power(server);
  cluster.run_for(2s);
  EXPECT_THAT(cluster.get_gateway().health.impaired_replicas,
              testing::ElementsAre(ImpairedReplica{PartitionId(0), server, ReplicaState::kDown}));
  EXPECT_EQ(cluster.fetch_status().replicas.at(0).progress.state, ReplicaState::kDown);
}

TEST(ClosingTest, IgnoresAndRefusesReplicasOfAnotherLog) {
  TestCluster cluster({.storage_count = 1, .replica_count = 1});
  cluster.wait_for_leader();
  cluster.run_for(1s);
  FakeStorage& storage = cluster.get_storage();
  storage.position = {storage.position.epoch + 20, 12345};
  storage.subscribe_at_next_member();
  EXPECT_FALSE(cluster.wait_for_close(cluster.submit_events(1, 1).epoch, 500ms));
  ASSERT_TRUE(cluster.run_until([&] { return storage.last_failure.has_value(); }));
  EXPECT_EQ(storage.last_failure, SubscriptionFailure::kForked);
}

TEST(EpochTimeTest, OneWrongClockMovesNoTimestamp) {
  for (const Duration offset : {Duration(1000h), Duration(-1000h)}) {
    TestCluster cluster;
    const ServerId leader = cluster.wait_for_leader();
    cluster.simulator.get_server(leader).conditions.wall_clock_offset = offset;
    cluster.cut_power(ServerId(leader.value % 3 + 1));
    cluster.run_for(3s);
    const TimestampMs true_time =
        SimulatedLoop::kStartWallTime + cluster.simulator.scheduler.get_elapsed_time() / 1ms;
    EXPECT_LE(cluster.get_storage().timestamp, true_time);
    EXPECT_GE(cluster.get_storage().timestamp, true_time - 100);
  }
}

TEST(EpochTimeTest, IntervalGrowsWithServerCount) {
  for (const auto& [server_count, interval_seconds] : {std::pair(3U, 0.002), {180U, 0.036}}) {
    TestCluster cluster({.storage_count = server_count});
    const ServerId leader = cluster.wait_for_leader();
    EXPECT_DOUBLE_EQ(cluster.get_metric(leader, "sequencer_epoch_interval_seconds"),
                     interval_seconds);
  }
}

TEST(EpochTimeTest, IntervalGrowsWithReplicaCount) {
  TestCluster cluster({.storage_count = 12, .partition_count = 60});
  EXPECT_DOUBLE_EQ(
      cluster.get_metric(cluster.wait_for_leader(), "sequencer_epoch_interval_seconds"), 0.009);
}

TEST(FreshnessTest, OnlyLeaderWithQuorumConfirmsProbe) {
  TestCluster cluster;
  const ServerId leader = cluster.wait_for_leader();
  FakeGateway& gateway = cluster.get_gateway();
  const Epoch epoch = cluster.submit_events(1, 1).epoch;
  gateway.send_message(leader, FreshnessProbe{1});
  cluster.run_for(100ms);
  EXPECT_GE(gateway.probe_replies[1].committed_epoch, epoch);

  cluster.simulator.isolate_servers({leader, ServerId(4)});
  gateway.send_message(leader, FreshnessProbe{2});
  const std::uint64_t request = cluster.send_events(2, 2);
  EXPECT_EQ(cluster.wait_for_reply(request).outcome, SubmitOutcome::kNotLeader);
  cluster.run_for(10ms);
  EXPECT_EQ(gateway.probe_replies.at(2).committed_epoch, std::nullopt);
}

class UncommittedEpochProbeTest : public testing::Test {
 protected:
  std::optional<Epoch> exchange_epoch(std::size_t gateway_index, std::optional<Epoch> epoch) {
    FakeGateway& gateway = *cluster.gateways.at(gateway_index);
    gateway.send_message(cluster.wait_for_leader(), FreshnessProbe{++probe_id, {false}, {epoch}});
    cluster.run_for(100ms);
    return gateway.probe_replies.at(probe_id).uncommitted_epoch.value;
  }

  TestCluster cluster;
  std::uint64_t probe_id = 0;
};

TEST_F(UncommittedEpochProbeTest, ReachesOtherGatewaysAlsoAfterAnElection) {
  EXPECT_EQ(exchange_epoch(0, std::nullopt), std::nullopt);
  const Epoch epoch = cluster.submit_events(1, 1).epoch;
  EXPECT_EQ(exchange_epoch(1, epoch), epoch);
  EXPECT_EQ(exchange_epoch(0, std::nullopt), epoch);
  cluster.cut_power(cluster.wait_for_leader());
  EXPECT_GE(exchange_epoch(0, Epoch()), epoch);
}

TEST_F(UncommittedEpochProbeTest, SilentGatewayRaisesItOnce) {
  cluster.wait_for_leader();
  exchange_epoch(1, Epoch());
  const Epoch epoch = cluster.submit_events(1, 1).epoch;
  EXPECT_LT(exchange_epoch(0, Epoch()), epoch);
  for (int count = 0; count < 10; ++count) exchange_epoch(0, Epoch());
  const std::optional<Epoch> raised_epoch = exchange_epoch(0, Epoch());
  EXPECT_GE(raised_epoch, epoch);
  for (int count = 0; count < 20; ++count) EXPECT_EQ(exchange_epoch(0, Epoch()), raised_epoch);
}

TEST(HorizonTest, FollowsClosedEpochAndNotTheClock) {
  TestCluster cluster({}, kShortRetention);
  cluster.wait_for_leader();
  cluster.run_for(5s);
  FakeGateway& gateway = cluster.get_gateway();
  // An idle cluster of this size seals 20 epochs a second.
  EXPECT_NEAR(gateway.closed_epoch.value - gateway.horizon.value, 21, 1);
  for (auto& [id, storage] : cluster.storages) storage->durable_epoch = storage->position.epoch;
  cluster.run_for(10s);
  EXPECT_NEAR(gateway.closed_epoch.value - gateway.horizon.value, 20, 1);
}

TEST(HorizonTest, NewGatewayGetsStateAtHorizon) {
  TestCluster cluster({}, kShortRetention);
  cluster.wait_for_leader();
  cluster.submit_events(1, 7);
  cluster.submit_command(UpdateMetadata{{{"kept", "1"}, {"removed", "2"}}});
  cluster.submit_command(UpdateMetadata{{{"removed", std::nullopt}}});
  cluster.run_for(5s);
  const Epoch earlier_horizon = cluster.get_gateway().horizon;
  cluster.add_machine({.id = ServerId(50), .is_gateway = true}, false);
  cluster.run_for(10ms);
  FakeGateway& gateway = *cluster.gateways.back();
  EXPECT_THAT(gateway.first_epoch, testing::AnyOf(earlier_horizon, cluster.get_gateway().horizon));
  EXPECT_EQ(gateway.positions["s"], 7U);
  EXPECT_THAT(gateway.metadata, testing::ElementsAre(testing::Pair("kept", "1")));
}

TEST(HorizonTest, NewGatewayGetsRetainedEpochsThatLeftTheLog) {
  SequencerSettings settings;
  settings.retention_ms = 20'000;
  settings.max_log_bytes = 200'000;
  TestCluster cluster({}, settings);
  const ServerId leader = cluster.wait_for_leader();
  cluster.submit_command(UpdateMetadata{{{"kept", "1"}, {"removed", "2"}}});
  std::int64_t last_seq = 0;
  // The horizon is at first before the trimmed epochs, and then among them.
  for (const std::uint32_t gateway_id : {50, 51, 52, 53}) {
    for (int count = 0; count < 40; ++count) {
      ++last_seq;
      cluster.submit_events(last_seq, last_seq);
      cluster.submit_command(UpdateMetadata{{{"large", std::string(4000, 'x')}}});
      cluster.run_for(250ms);
    }
    EXPECT_LT(cluster.get_metric(leader, "sequencer_log_bytes"), settings.max_log_bytes);
    cluster.add_machine({.id = ServerId(gateway_id), .is_gateway = true}, false);
    cluster.run_for(100ms);
    const FakeGateway& gateway = *cluster.gateways.back();
    EXPECT_LE(gateway.first_epoch, cluster.get_gateway().horizon);
    EXPECT_EQ(gateway.positions, cluster.get_gateway().positions);
    const auto removed = gateway.metadata.find("removed");
    EXPECT_EQ(removed != gateway.metadata.end() && removed->second, gateway_id == 50);
    EXPECT_TRUE(gateway.metadata.contains("kept"));
    if (gateway_id == 50) cluster.submit_command(UpdateMetadata{{{"removed", std::nullopt}}});
  }
  EXPECT_GT(cluster.get_gateway().horizon, Epoch(10));
}

TEST(HorizonTest, RestoredHistoryEqualsTheOneBeforeTheTrims) {
  const CatalogPtr catalog = make_initial_catalog({});
  EpochHistory history(/*trim_interval_ms=*/5, UINT64_MAX);
  history.reset_to(0, {.catalog = catalog}, {});
  for (std::uint64_t number = 1; number <= 30; ++number) {
    const std::string stream = fmt::format("s{}", number / 4);
    EpochEntry entry{.epoch = Epoch(number), .timestamp = static_cast<TimestampMs>(number)};
    if (number % 7 == 1) entry.catalog.emplace(*catalog).version = entry.epoch;
    entry.metadata.push_back({fmt::format("k{}", number % 8), std::to_string(number)});
    entry.metadata.push_back({fmt::format("k{}", (number + 3) % 8), std::nullopt});
    entry.batches.push_back(
        {.stream = stream, .kind = StreamKind::kOffset, .last_position = number});
    ASSERT_TRUE(history.apply_entry(encode_to_string(entry), {}));
  }
  const auto describe_epochs = [](const EpochHistory& source) {
    std::vector<std::string> descriptions;
    for (raft::LogIndex index = 0; index <= 25; ++index) {
      descriptions.push_back(encode_to_string(source.capture_state(index).summarize_state()));
      if (index > 0) descriptions.push_back(encode_to_string(source.summarize_epoch(index)));
    }
    return descriptions;
  };
  const std::vector<std::string> expected_descriptions = describe_epochs(history);
  std::vector<std::string> files;
  TrimPoint point;
  for (const raft::LogIndex index : {5, 15, 25}) {
    point = history.find_trim_point(index).value();
    files.push_back(history.encode_trimmed_epochs(point).value());
    history.trim_to(point);
  }

  EpochHistory restored(/*trim_interval_ms=*/5, UINT64_MAX);
  restored.reset_to(point.index, *point.state, {});
  std::uint64_t remaining_bytes = 100;
  EXPECT_FALSE(restored.restore_trimmed_epochs(files[2], remaining_bytes));
  remaining_bytes = UINT64_MAX;
  EXPECT_FALSE(restored.restore_trimmed_epochs(files[1], remaining_bytes));
  for (const int index : {2, 1, 0})
    ASSERT_TRUE(restored.restore_trimmed_epochs(files[index], remaining_bytes));
  EXPECT_EQ(describe_epochs(restored), expected_descriptions);
}

TEST(HorizonTest, CatalogsCountTowardTheMemoryBoundsOfHistoryFiles) {
  const CatalogPtr catalog = make_initial_catalog({});
  EpochHistory history(/*trim_interval_ms=*/5, UINT64_MAX);
  history.reset_to(0, {.catalog = catalog}, {});
  for (std::uint64_t number = 1; number <= 40; ++number) {
    EpochEntry entry{.epoch = Epoch(number), .timestamp = static_cast<TimestampMs>(number)};
    entry.catalog.emplace(*catalog).version = entry.epoch;
    entry.catalog->schema.labels.push_back({.name = std::string(std::size_t{1} << 20, 'x')});
    ASSERT_TRUE(history.apply_entry(encode_to_string(entry), {}));
  }
  EXPECT_FALSE(history.encode_trimmed_epochs(history.find_trim_point(40).value()).has_value());

  const TrimPoint point = history.find_trim_point(5).value();
  const std::string file = history.encode_trimmed_epochs(point).value();
  EpochHistory restored(/*trim_interval_ms=*/5, UINT64_MAX);
  restored.reset_to(point.index, *point.state, {});
  std::uint64_t remaining_bytes = 3 << 20;
  ASSERT_FALSE(restored.restore_trimmed_epochs(file, remaining_bytes));
  remaining_bytes = 5 << 20;
  ASSERT_TRUE(restored.restore_trimmed_epochs(file, remaining_bytes));
  EXPECT_LT(remaining_bytes, 1 << 20);
}

TEST(HorizonTest, CatalogsThatLeftTheLogCountTowardTheThrottleOfSchemaChanges) {
  TestCluster cluster({}, {.retention_ms = 3'600'000, .max_log_bytes = 1'000'000});
  SimulatedServer& leader = cluster.simulator.get_server(cluster.wait_for_leader());
  leader.memory.limit_bytes = 128 << 20;
  Schema schema = cluster.catalog->schema;
  for (int index = 0; index < 8; ++index) {
    LabelDefinition& label = schema.labels.emplace_back(fmt::format("L{}", index));
    for (int number = 0; number < 1000; ++number)
      label.properties.push_back({fmt::format("p{}", number), ScalarType::kInt});
  }
  std::optional<ErrorCode> error;
  for (int index = 0; index < 100 && !error; ++index) {
    cluster.run_for(3s);
    schema.labels.emplace_back(fmt::format("Extra{}", index));
    error = get_error_code(cluster.submit_command(ExtendSchema{schema}));
  }
  EXPECT_EQ(error, ErrorCode::kThrottled);
}

TEST(HorizonTest, HistoryFilesOutlastARestartUntilTheHorizonPassesThem) {
  TestCluster cluster({}, {.retention_ms = 30'000, .max_log_bytes = 200'000});
  const ServerId leader = cluster.wait_for_leader();
  const auto count_history_files = [&] {
    return std::ranges::count_if(
        cluster.simulator.get_server(leader).disk.take_image().files,
        [](const auto& file) { return file.first.find("/history-") != std::string::npos; });
  };
  for (std::int64_t seq = 1; seq <= 60; ++seq) {
    cluster.submit_events(seq, seq);
    cluster.submit_command(UpdateMetadata{{{"large", std::string(4000, 'x')}}});
    cluster.run_for(250ms);
  }
  for (const ServerId member : cluster.catalog->topology.get_sequencers()) {
    cluster.cut_power(member);
    ASSERT_TRUE(cluster.start_sequencer(member));
  }
  cluster.run_for(5s);
  cluster.add_machine({.id = ServerId(50), .is_gateway = true}, false);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.gateways.back()->first_epoch, Epoch());
  EXPECT_EQ(cluster.gateways.back()->positions, cluster.get_gateway().positions);
  EXPECT_GT(count_history_files(), 1);
  cluster.run_for(30s);
  EXPECT_EQ(count_history_files(), 0);
}

TEST(TrimmingTest, WaitsForMajorityAndKeepsBudgetForTheRest) {
  SequencerSettings settings = kShortRetention;
  settings.catch_up_log_bytes = 100'000;
  settings.cache_bytes = 4000;
  TestCluster cluster({}, settings);
  const ServerId leader = cluster.wait_for_leader();
  FakeStorage& storage = cluster.get_storage(0);
  const auto restart_from_empty_disk = [&] {
    storage.position = {};
    storage.timestamp = 0;
    storage.node_ids.clear();
    storage.subscribe_at_next_member();
    cluster.run_for(1s);
  };
  storage.restart_epoch = Epoch();
  cluster.submit_events(1, 1000);
  cluster.run_for(4s);
  restart_from_empty_disk();
  EXPECT_EQ(storage.node_ids, make_id_range(1000));

  cluster.get_storage(1).restart_epoch = Epoch();
  cluster.run_for(1s);
  for (std::int64_t seq = 1001; seq < 50'000; seq += 1000) cluster.submit_events(seq, seq + 999);
  cluster.run_for(20s);
  restart_from_empty_disk();
  EXPECT_EQ(storage.node_ids, make_id_range(50'000));

  cluster.get_storage(1).restart_epoch.reset();
  cluster.run_for(3s);
  EXPECT_LT(cluster.get_metric(leader, "sequencer_log_bytes"), 100'000);
  restart_from_empty_disk();
  EXPECT_EQ(storage.last_failure, SubscriptionFailure::kTrimmed);
}

TEST(TrimmingTest, LeaseOfAStoppedServerEndsWithinTheErasureDelay) {
  SequencerSettings settings = kShortRetention;
  settings.erasure.erasure_delay_ms = 6000;
  TestCluster cluster({}, settings);
  const ServerId leader = cluster.wait_for_leader();
  cluster.get_storage(0).is_progressing = true;
  cluster.run_for(1s);
  cluster.cut_power(cluster.storages.begin()->first);
  cluster.submit_events(1, 50'000);
  ASSERT_GT(cluster.get_metric(leader, "sequencer_log_bytes"), 100'000);
  cluster.run_for(4s);
  EXPECT_LT(cluster.get_metric(leader, "sequencer_log_bytes"), 100'000);
}

TEST(TrimmingTest, ReplacedDefinitionLeavesTheFilesDespiteALargeSnapshot) {
  TestCluster cluster({}, kShortRetention);
  cluster.wait_for_leader();
  const auto put_value = [&](const std::string& key, const std::string& value) {
    const SubmitReply reply = cluster.submit_command(UpdateMetadata{.updates = {{key, value}}});
    ASSERT_EQ(get_error_code(reply), std::nullopt);
  };
  const std::string key = std::string(kSourceDefinitionPrefix) + "orders";
  put_value(key, "old password");
  for (int index = 0; index < 20; ++index)
    put_value(fmt::format("padding/{}", index), std::string(50'000, 'x'));
  cluster.run_for(10s);
  put_value(key, "new password");
  cluster.run_for(8s);
  for (const auto& [id, sequencer] : cluster.sequencers) {
    for (const auto& [path, bytes] : cluster.simulator.get_server(id).disk.take_image().files)
      EXPECT_EQ(bytes.find("old password"), std::string::npos) << path;
  }
}

TEST(CatalogTuningTest, CutsOverHubsTogetherOnceMajoritiesAreReady) {
  TestCluster cluster({.partition_count = 2}, {.max_split_node_count = 2});
  cluster.wait_for_leader();
  cluster.run_for(1s);
  cluster.get_storage(0).prepared_epoch = cluster.get_storage(1).prepared_epoch = Epoch(1);
  cluster.get_storage().propose_splits({{9}, {9}, {4}, {7}});
  cluster.run_for(1s);
  const SplitNodeSet& nodes = cluster.get_gateway().catalog.split_nodes;
  ASSERT_EQ(nodes.size(), 2U);
  EXPECT_EQ(nodes[0].key.low, 4U);
  EXPECT_EQ(nodes[0].cutover_epoch, Epoch());

  cluster.cut_power(cluster.wait_for_leader());
  cluster.get_storage(1).prepared_epoch.reset();
  cluster.run_for(3s);
  EXPECT_GT(nodes[0].cutover_epoch, nodes[0].prepare_epoch);
  EXPECT_EQ(nodes[1].cutover_epoch, nodes[0].cutover_epoch);
}

TEST(CatalogTuningTest, DemotesLargestReplicatedIndexPastBudget) {
  TestCluster cluster({}, {.max_replicated_index_bytes = 1000});
  cluster.wait_for_leader();
  Schema schema = cluster.catalog->schema;
  schema.labels[0].properties = {{"a", ScalarType::kInt, true}, {"b", ScalarType::kInt, true}};
  ASSERT_TRUE(cluster.wait_for_close(cluster.submit_command(ExtendSchema{schema}).epoch));
  const ReplicatedProperty small{LabelId(), PropertyId(0)};
  const ReplicatedProperty large{LabelId(), PropertyId(1)};
  cluster.get_storage().send_statistics(
      {.indexes = {{PartitionId(), small, 400}, {PartitionId(), large, 700}}});
  cluster.run_for(1s);
  EXPECT_THAT(cluster.get_gateway().catalog.replicated_properties, testing::ElementsAre(small));
}

TEST(DigestTest, StopsOnlyTheReplicaThatContradictsTheMajority) {
  TestCluster cluster;
  cluster.wait_for_leader();
  cluster.run_for(1s);
  for (const std::size_t index : {0, 1, 2}) {
    cluster.get_storage(index).send_statistics(
        {.digests = {{PartitionId(), Epoch(1), index == 0 ? 8U : 7U}}});
    cluster.run_for(10ms);
    EXPECT_EQ(cluster.get_storage(0).has_diverged, index == 2);
  }
  EXPECT_FALSE(cluster.get_storage(1).has_diverged || cluster.get_storage(2).has_diverged);
}

}  // namespace
}  // namespace epochgraph
