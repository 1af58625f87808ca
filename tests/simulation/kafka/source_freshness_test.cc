#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "gateway/view/epoch_timeline.h"
#include "tests/simulation/cluster_test_fixture.h"
#include "tests/simulation/gateway_apis.h"

namespace epochgraph::simulation {
namespace {

using SourceFreshnessTest = ClusterTestFixture;

TEST_F(SourceFreshnessTest, IsFreshAfterUnreadMessagesAreTruncated) {
  SimulatedTopic topic;
  TopicPartition& log = topic.partitions.emplace_back();
  log.records.resize(3, {.value = R"({"op": "noop"})"});
  log.open_transaction_offset = 1;
  GatewayApis apis(simulator, cluster, topic);
  apis.install_apis();
  run_for(5s);
  const ClientProcess process(simulator, [&] {
    get_or_throw(
        ApiClient(apis.make_client_options())
            .send_request({"PUT", "/v1/sources/topic",
                           R"({"brokers": "kafka:9092", "topic": "t", "start": "earliest"})"}));
  });
  run_for(5s);
  ASSERT_TRUE(process.wait_for_exit(0s));
  const QueryOptions options{.timeout = 3s, .max_staleness = 1s};
  ASSERT_FALSE(run_query("RETURN 1", options));

  log.records.resize(1);
  log.open_transaction_offset.reset();
  ++log.leader_epoch;
  EXPECT_TRUE(run_query("RETURN 1", options));
}

class HaltedSourceTest : public ClusterTestFixture {
 protected:
  HaltedSourceTest() {
    topic.partitions.emplace_back();
    apis.install_apis();
    run_for(5s);
    send_command("PUT", R"({"brokers": "kafka:9092", "topic": "t", "start": "earliest"})");
    run_for(2s);
  }

  // Through the last gateway, which is not the one of run_query.
  void send_command(std::string_view method, std::string_view body = {},
                    std::string_view path = "/v1/sources/topic") {
    ClientOptions options = apis.make_client_options();
    options.urls = {fmt::format("http://n{}:7474", gateways.back())};
    const ClientProcess process(simulator, [&] {
      get_or_throw(ApiClient(options).send_request({method, std::string(path), body}));
    });
    while (!process.get_exit_status()) run_for(100us);
    ASSERT_TRUE(*process.get_exit_status());
  }

  bool is_halted() {
    const EpochTimeline& timeline = get_gateway(gateways.size() - 1).get_timeline();
    return timeline.get_newest_entry().watermarks->find_oldest_halted({}).has_value();
  }

  void append_invalid_message() { topic.partitions[0].records.push_back({.value = "invalid"}); }

  SimulatedTopic topic;
  GatewayApis apis{simulator, cluster, topic};
};

TEST_F(HaltedSourceTest, HaltDoesNotWaitForAHeartbeat) {
  for (int offset = 0; offset < 20; ++offset) {
    append_invalid_message();
    // A fetch takes up to 42 ms, and heartbeats are 100 ms apart.
    ASSERT_TRUE(simulator.scheduler.run_until([&] { return is_halted(); }, 80ms)) << offset;
    send_command("POST", fmt::format(R"({{"partition": 0, "offset": {}}})", offset),
                 "/v1/sources/topic/skip");
    run_for(500ms + offset * 7ms);
  }
}

TEST_F(HaltedSourceTest, SkipAndNextHaltTakeFewRoundTrips) {
  constexpr int kSkipCount = 20;
  constexpr Duration kRoundTrip = 30ms;
  for (int index = 0; index <= kSkipCount; ++index) {
    topic.partitions[0].records.push_back({.value = R"({"op": "noop"})"});
    append_invalid_message();
  }
  simulator.network.conditions = {.min_latency = kRoundTrip / 2, .max_latency = kRoundTrip / 2};
  run_for(2s);
  const auto start_time = simulator.scheduler.get_elapsed_time();
  for (int offset = 1; offset < 2 * kSkipCount; offset += 2) {
    send_command("POST", fmt::format(R"({{"partition": 0, "offset": {}}})", offset),
                 "/v1/sources/topic/skip");
    ASSERT_TRUE(simulator.scheduler.run_until([&] { return is_halted(); }, 1s)) << offset;
  }
  EXPECT_LT((simulator.scheduler.get_elapsed_time() - start_time) / kRoundTrip, 10 * kSkipCount);
}

TEST_F(HaltedSourceTest, QueryFailsAtOnceUntilAnotherGatewayHasDeletedTheSource) {
  append_invalid_message();
  run_for(3s);
  const QueryOptions options{.timeout = 3s, .max_staleness = 1s};
  const auto start_time = simulator.scheduler.get_elapsed_time();
  const Result<QueryResponse> refusal = run_query("RETURN 1", options);
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.get_error().message, testing::HasSubstr("source topic is halted"));
  EXPECT_LT(simulator.scheduler.get_elapsed_time() - start_time, 20ms);

  simulator.network.message_filter = [&](ServerId, ServerId to, MessageType, std::string_view) {
    return to != gateways[0];
  };
  send_command("DELETE");
  simulator.network.message_filter = nullptr;
  const Result<QueryResponse> response = run_query("RETURN 1", options);
  EXPECT_TRUE(response) << response.get_error().message;
}

TEST_F(SourceFreshnessTest, SourceIsBackfillInSmallBatchesUntilItHasCaughtUp) {
  constexpr std::size_t kMessageCount = 200;
  SimulatedTopic topic;
  TopicPartition& log = topic.partitions.emplace_back();
  const std::string message = R"({"op": "noop"})";
  log.records.resize(kMessageCount,
                     {.value = fmt::format("[{}]", fmt::join(std::vector(1000, message), ","))});
  GatewayApis apis(simulator, cluster, topic);
  apis.install_apis();
  run_for(5s);
  std::map<IngestPriority, std::uint64_t> last_positions;
  simulator.network.message_filter = [&](ServerId, ServerId, MessageType type,
                                         std::string_view payload) {
    if (type != SubmitBatch::kType) return true;
    const SubmitBatch batch = *decode_from_string<SubmitBatch>(payload);
    EXPECT_LT(batch.records.size(), kBackfillPartBytes * 3 / 2);
    last_positions[batch.priority.value.value_or(IngestPriority::kLive)] = batch.last_position;
    return true;
  };
  const ClientProcess process(simulator, [&] {
    get_or_throw(
        ApiClient(apis.make_client_options())
            .send_request({"PUT", "/v1/sources/topic",
                           R"({"brokers": "kafka:9092", "topic": "t", "start": "earliest"})"}));
  });
  run_for(5s);
  ASSERT_TRUE(process.wait_for_exit(0s));
  log.records.push_back({.value = message});
  run_for(1s);
  simulator.network.message_filter = nullptr;
  EXPECT_EQ(last_positions[IngestPriority::kBackfill], kMessageCount);
  EXPECT_EQ(last_positions[IngestPriority::kLive], kMessageCount + 1);
}

}  // namespace
}  // namespace epochgraph::simulation
