#include <fmt/ranges.h>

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
