// Queries without a staleness bound on a partition whose replicas are stopped or slow.
#include <gmock/gmock.h>

#include "model/schema_json.h"
#include "tests/simulation/cluster_test_fixture.h"

namespace epochgraph::simulation {
namespace {

class StoppedPartitionTest : public ClusterTestFixture {
 protected:
  StoppedPartitionTest() : ClusterTestFixture({.storage_count = 6, .partition_count = 2}) {
    run_for(2s);
    submit_command(ExtendSchema{*parse_schema_json(R"({"nodes": {"A": {"id": "int"}}})")});
    run_for(2s);
  }

  void pause_servers(std::span<const ServerId> servers, Duration duration) {
    for (const ServerId server : servers) {
      cluster.pause_server(server);
      simulator.scheduler.schedule_task(duration,
                                        [this, server] { cluster.resume_server(server); });
    }
  }

  Status run_scan(Duration timeout = 30s) {
    const Result<QueryResponse> response =
        run_query("MATCH (a:A) RETURN count(a)", {.timeout = timeout});
    RETURN_IF_ERROR(response);
    RETURN_IF_ERROR(response->results.at(0));
    return {};
  }

  void expect_failure_within(Duration max_elapsed, Duration timeout = 30s) {
    const Duration start_time = simulator.scheduler.get_elapsed_time();
    const Status status = run_scan(timeout);
    ASSERT_FALSE(status);
    EXPECT_EQ(status.get_error().code, ErrorCode::kUnavailable);
    EXPECT_EQ(status.get_error().message,
              "the query needs partition 1, all of whose replicas are down");
    EXPECT_LT((simulator.scheduler.get_elapsed_time() - start_time) / 1ms, max_elapsed / 1ms);
  }

  const std::vector<ServerId> replicas = cluster.get_topology().partitions[1].replicas;
};

TEST_F(StoppedPartitionTest, QueryFailsOnPausedReplicasAndSucceedsDirectlyAfterTheyResume) {
  for (const ServerId server : replicas) cluster.pause_server(server);
  expect_failure_within(2200ms);
  expect_failure_within(520ms);
  expect_failure_within(220ms, 600ms);
  for (const ServerId server : replicas) cluster.resume_server(server);
  EXPECT_TRUE(run_scan());
}

TEST_F(StoppedPartitionTest, QueryFailsOnEndedReplicasAndSucceedsDirectlyAfterARestart) {
  for (const ServerId server : replicas) simulator.get_server(server).kill_process();
  expect_failure_within(1200ms);
  expect_failure_within(20ms);
  cluster.restart_server(replicas[2]);
  EXPECT_TRUE(run_scan());
}

TEST_F(StoppedPartitionTest, QueryOutlastsRepeatedShortPauses) {
  for (int count = 0; count < 5; ++count, run_for(130ms)) {
    pause_servers(replicas, 1700ms);
    EXPECT_TRUE(run_scan());
  }
}

TEST_F(StoppedPartitionTest, QueryOutlastsAPauseOfAllNodesFromWhichTheReplicasResumeLast) {
  for (const ServerDescriptor& server : cluster.get_topology().servers)
    pause_servers(std::array{server.id}, server.is_storage ? 5900ms : 5000ms);
  EXPECT_TRUE(run_scan());
}

TEST_F(StoppedPartitionTest, QueryWaitsForAReplicaThatStillReportsToTheSequencers) {
  pause_servers(std::span(replicas).first(2), 20s);
  simulator.network.block_link(replicas[2], gateways[0]);
  simulator.scheduler.schedule_task(5s, [this] { simulator.network.unblock_links(); });
  EXPECT_TRUE(run_scan());
}

TEST_F(StoppedPartitionTest, QueryReadsReplicasThatOnlyTheSequencersCannotReach) {
  for (const ServerId server : replicas) {
    for (const ServerId member : sequencers) simulator.network.block_link(server, member);
  }
  run_for(5s);
  EXPECT_TRUE(run_scan());
}

}  // namespace
}  // namespace epochgraph::simulation
