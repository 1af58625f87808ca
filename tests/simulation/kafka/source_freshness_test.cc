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

}  // namespace
}  // namespace epochgraph::simulation
