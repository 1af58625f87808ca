// After each outage, a source has to be fresh again while its topic keeps receiving messages.
#include <gmock/gmock.h>

#include "kafka/source_status.h"
#include "tests/simulation/cluster_test_fixture.h"
#include "tests/simulation/gateway_apis.h"

namespace epochgraph::simulation {
namespace {

constexpr Duration kMessageInterval = 20ms;
constexpr Duration kRecoveryTimeout = 5s;

class SourceRecoveryTest : public ClusterTestFixture, public testing::WithParamInterface<int> {
 protected:
  explicit SourceRecoveryTest(bool counts_toward_age = true) {
    topic.partitions.resize(2);
    apis.install_apis();
    run_for(5s);
    const ClientProcess process(simulator, [&] {
      const std::string definition = fmt::format(
          R"({{"brokers": "kafka:9092", "topic": "t", "start": "earliest", "counts_toward_age": {}}})",
          counts_toward_age);
      get_or_throw(ApiClient(apis.make_client_options())
                       .send_request({"PUT", "/v1/sources/topic", definition}));
    });
    run_under_load(3s);
    EXPECT_TRUE(process.wait_for_exit(0s));
  }

  Duration get_outage_time() const { return GetParam() * 1s; }

  void run_under_load(Duration duration) {
    for (auto count = duration / kMessageInterval; count > 0; --count) {
      for (TopicPartition& log : topic.partitions)
        log.records.push_back({.value = R"({"op": "noop"})"});
      run_for(kMessageInterval);
    }
  }

  SourceStatus compute_status() {
    const SourceState source = get_or_throw(read_source(get_gateway().get_timeline(), "topic"));
    return compute_source_status(get_gateway(), source, get_gateway().get_loop().get_time());
  }

  // The simulated brokers deliver at least 1,000 messages per second and partition.
  void expect_recovery(Duration backlog_time) {
    run_under_load(kRecoveryTimeout + backlog_time / kMessageInterval * 1ms);
    for (int index = 0; index < 10; ++index) {
      const Result<QueryResponse> response =
          run_query("RETURN 1", {.timeout = 100ms, .max_staleness = 2s});
      ASSERT_TRUE(response) << response.get_error().message;
      run_under_load(500ms);
    }
    EXPECT_EQ(compute_status().state, "running");
  }

  SimulatedTopic topic;
  GatewayApis apis{simulator, cluster, topic};
};

TEST_P(SourceRecoveryTest, IsFreshAfterAPauseOfTheSequencers) {
  for (const ServerId id : sequencers) cluster.pause_server(id);
  run_under_load(get_outage_time());
  for (const ServerId id : sequencers) cluster.resume_server(id);
  expect_recovery(get_outage_time());
}

TEST_P(SourceRecoveryTest, IsFreshAfterItsBatchesWereLost) {
  simulator.network.message_filter = [](ServerId, ServerId, MessageType type, std::string_view) {
    return type != SubmitBatch::kType;
  };
  run_under_load(get_outage_time());
  simulator.network.message_filter = nullptr;
  expect_recovery(get_outage_time());
}

TEST_P(SourceRecoveryTest, StaysLiveAndIsFreshAfterAnOutageOfTheBrokers) {
  std::size_t backfill_count = 0;
  simulator.network.message_filter = [&](ServerId, ServerId, MessageType type,
                                         std::string_view payload) {
    if (type == SubmitBatch::kType)
      backfill_count += decode_from_string<SubmitBatch>(payload)->priority.value.has_value();
    return true;
  };
  topic.disconnected_gateways.insert(gateways.begin(), gateways.end());
  run_under_load(get_outage_time());
  topic.disconnected_gateways.clear();
  expect_recovery(get_outage_time());
  simulator.network.message_filter = nullptr;
  EXPECT_EQ(backfill_count, 0);
}

TEST_P(SourceRecoveryTest, LagCoversUnsavedMessagesWhileReplicasArePaused) {
  std::vector<ServerId> storage_ids;
  for (const ServerDescriptor& server : cluster.get_topology().servers) {
    if (server.is_storage) storage_ids.push_back(server.id);
  }
  for (const ServerId id : storage_ids) cluster.pause_server(id);
  run_under_load(get_outage_time());
  EXPECT_GE(compute_status().lag_ms.value_or(INT64_MAX), get_outage_time() / 1ms - 100);
  for (const ServerId id : storage_ids) cluster.resume_server(id);
  expect_recovery(get_outage_time());
  EXPECT_LT(compute_status().lag_ms.value_or(INT64_MAX), 1000);
}

INSTANTIATE_TEST_SUITE_P(Seconds, SourceRecoveryTest, testing::Values(1, 7, 20, 70),
                         testing::PrintToStringParamName());

class UncountedSourceRecoveryTest : public SourceRecoveryTest {
 protected:
  UncountedSourceRecoveryTest() : SourceRecoveryTest(false) {}
};

TEST_F(UncountedSourceRecoveryTest, CatchesUpAlthoughBackfillHasNoShare) {
  std::size_t backfill_count = 0;
  simulator.network.message_filter = [&](ServerId, ServerId, MessageType type,
                                         std::string_view payload) {
    const bool is_backfill = type == SubmitBatch::kType &&
                             decode_from_string<SubmitBatch>(payload)->priority.value.has_value();
    backfill_count += is_backfill ? 1 : 0;
    return !is_backfill;
  };
  topic.disconnected_gateways.insert(gateways.begin(), gateways.end());
  run_under_load(8s);
  topic.disconnected_gateways.clear();
  run_under_load(30s);
  simulator.network.message_filter = nullptr;
  EXPECT_GT(backfill_count, 0);
  EXPECT_LT(compute_status().lag_ms.value_or(INT64_MAX), 1000);
}

TEST_F(SourceRecoveryTest, ReportsAndReplacesAClientThatStopsFetching) {
  ++topic.fetch_generation;
  run_under_load(3s);
  EXPECT_THAT(compute_status().error, testing::HasSubstr("has delivered nothing"));
  expect_recovery(0s);
}

TEST_F(SourceRecoveryTest, TransactionDoesNotRereadTheMessagesSinceThePreviousOne) {
  const auto commit_transaction = [&] {
    for (TopicPartition& log : topic.partitions)
      log.records.push_back({TopicRecord::Kind::kTransactionMarker});
    run_under_load(1s);
  };
  commit_transaction();
  for (TopicPartition& log : topic.partitions)
    log.records.resize(log.records.size() + 60'000, {.value = "[]"});
  ASSERT_TRUE(simulator.scheduler.run_until(
      [&] {
        return std::ranges::all_of(topic.partitions, [](const TopicPartition& log) {
          return log.first_unfetched_offset == log.get_end_offset();
        });
      },
      120s));
  commit_transaction();
  EXPECT_LT(topic.scanned_record_count, 1000);
  expect_recovery(0s);
}

TEST_F(SourceRecoveryTest, OpenTransactionIsNoStall) {
  topic.partitions[0].open_transaction_offset = topic.partitions[0].get_end_offset();
  for (int index = 0; index < 100; ++index) {
    run_under_load(200ms);
    ASSERT_EQ(compute_status().error, "");
  }
  topic.partitions[0].open_transaction_offset.reset();
  expect_recovery(20s);
}

}  // namespace
}  // namespace epochgraph::simulation
