#include <gmock/gmock.h>

#include "gateway/fake_cluster.h"

namespace epochgraph {
namespace {

using testing::ContainsRegex;
using testing::ElementsAre;
using testing::HasSubstr;

class StatusSummaryTest : public testing::Test {
 protected:
  ClusterSummary fetch_status() {
    Outcome<ClusterSummary> outcome;
    gateway.fetch_status(outcome.make_callback(cluster));
    ClusterSummary summary = *outcome.wait_for_result(cluster);
    elapsed = outcome.elapsed;
    return summary;
  }

  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway();
  Duration elapsed{};
};

TEST_F(StatusSummaryTest, HealthyClusterHasNoProblems) {
  const ClusterSummary summary = fetch_status();
  EXPECT_THAT(summary.problems, testing::IsEmpty());
  EXPECT_EQ(summary.leader, "n1");
  EXPECT_EQ(summary.partitions.at(0).replicas.at(2).state, "serving");
  EXPECT_EQ(summary.nodes.at(6).version, "9.9");
  EXPECT_TRUE(gateway.check_readiness());
}

TEST(GatewayReadinessTest, WaitsForTheStorageServersUntilATimeout) {
  FakeCluster cluster;
  cluster.get_loop(FakeCluster::kReplicas[2]).pause_tasks();
  Gateway& gateway = cluster.start_gateway();
  EXPECT_THAT(gateway.check_readiness().get_error().message, HasSubstr("connecting"));
  cluster.run_for(300ms);
  EXPECT_TRUE(gateway.check_readiness());
  gateway.mark_stopping();
  EXPECT_THAT(gateway.check_readiness().get_error().message, HasSubstr("stopping"));
}

TEST_F(StatusSummaryTest, NamesTheBlockingPartitionAndItsReplicas) {
  fetch_status();
  cluster.get_loop(ServerId(5)).pause_tasks();
  cluster.simulator.get_server(ServerId(6)).kill_process();
  cluster.is_closing = false;
  cluster.health.stalled_partitions = {{PartitionId(0), cluster.closed_epoch}};
  cluster.commit_epoch({{"s", 4}});
  cluster.run_for(3s);
  const ClusterSummary summary = fetch_status();
  EXPECT_THAT(summary.problems,
              ElementsAre(ContainsRegex("^partition 0 blocks closing: .*n5 down.*n6 down"),
                          "down: n5 (storage), n6 (storage)", HasSubstr("blocked by partition 0")));
  EXPECT_GE(summary.streams.at(0).lag_ms, 3000);
  EXPECT_TRUE(gateway.check_readiness());
  fetch_status();
  EXPECT_LT(elapsed, 10ms);
}

TEST_F(StatusSummaryTest, NamesAServingReplicaThatHasStoppedFollowingTheLog) {
  cluster.replicas[ServerId(6)].last_durable_epoch = cluster.closed_epoch;
  cluster.run_for(1s);
  EXPECT_THAT(fetch_status().problems, testing::IsEmpty());
  cluster.run_for(2s);
  EXPECT_THAT(fetch_status().problems, ElementsAre(ContainsRegex("^lagging .*: n6 ")));
}

TEST_F(StatusSummaryTest, BoltRoutesWaitForNoOtherServer) {
  cluster.get_loop(ServerId(5)).pause_tasks();
  std::optional<BoltRoutes> routes;
  gateway.get_frontend().fetch_bolt_routes([&](BoltRoutes result) { routes = std::move(result); });
  EXPECT_TRUE(routes);
}

TEST_F(StatusSummaryTest, CutOffGatewayStillAnswers) {
  cluster.simulator.isolate_servers({FakeCluster::kGateway});
  cluster.run_for(3s);
  const ClusterSummary summary = fetch_status();
  EXPECT_THAT(summary.problems.at(0), ContainsRegex("no sequencer leader.*: n1 down"));
  EXPECT_EQ(summary.leader, "");
  EXPECT_GE(summary.age_ms, 3000);
}

}  // namespace
}  // namespace epochgraph
