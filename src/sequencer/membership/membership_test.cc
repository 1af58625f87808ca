// Adding, draining, replacing and rebalancing servers, through the gateway protocol.
#include <gmock/gmock.h>

#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

ServerDescriptor make_server(std::uint32_t id, bool is_sequencer, const std::string& domain = "") {
  const std::string name = fmt::format("n{}", id);
  return {ServerId(id), name, is_sequencer, false, !is_sequencer, name + ":1", "", "", domain};
}

void add_running_server(TestCluster& cluster, const ServerDescriptor& server) {
  cluster.add_machine(server, false);
  ASSERT_EQ(get_error_code(cluster.submit_command(AddServer{server})), std::nullopt);
}

std::size_t count_replicas(TestCluster& cluster, std::uint32_t id) {
  return cluster.get_gateway().catalog.topology.get_hosted_partitions(ServerId(id)).size();
}

std::string get_refusal(TestCluster& cluster, Command command) {
  return cluster.submit_command(std::move(command)).error.value_or(Error{}).message;
}

// Servers 1 to 3 are sequencers, 4 is the gateway, and storage servers follow.
constexpr ClusterShape kShape{.gateway_count = 1, .partition_count = 4};

TEST(MembershipTest, RefusesChangesThatWouldReduceRedundancy) {
  TestCluster cluster(kShape);
  cluster.wait_for_leader();
  EXPECT_THAT(get_refusal(cluster, DrainServer{ServerId(1)}), HasSubstr("too few sequencers"));
  EXPECT_THAT(get_refusal(cluster, DrainServer{ServerId(4)}), HasSubstr("no gateway"));
  EXPECT_THAT(get_refusal(cluster, DrainServer{ServerId(5)}), HasSubstr("partition 0"));
  EXPECT_THAT(get_refusal(cluster, DrainServer{ServerId(99)}), HasSubstr("no node"));
  EXPECT_THAT(get_refusal(cluster, RemoveServer{ServerId(5)}), HasSubstr("drain it first"));
  EXPECT_THAT(get_refusal(cluster, AddServer{make_server(1, false)}), HasSubstr("already exists"));

  add_running_server(cluster, make_server(20, false, "n6"));
  EXPECT_THAT(get_refusal(cluster, DrainServer{ServerId(5)}), HasSubstr("failure domains"));
  EXPECT_EQ(get_refusal(cluster, DrainServer{ServerId(6)}), "");
}

TEST(MembershipTest, RefusesTheNumberOfARemovedServer) {
  TestCluster cluster(kShape);
  cluster.wait_for_leader();
  add_running_server(cluster, make_server(20, false));
  ASSERT_EQ(get_refusal(cluster, DrainServer{ServerId(20)}), "");
  ASSERT_EQ(get_refusal(cluster, RemoveServer{ServerId(20)}), "");
  // Removing an unknown number changes nothing.
  ASSERT_EQ(get_refusal(cluster, RemoveServer{ServerId(21)}), "");
  cluster.cut_power(cluster.wait_for_leader());
  cluster.run_for(3s);
  cluster.wait_for_leader();
  EXPECT_THAT(get_refusal(cluster, AddServer{make_server(20, true)}), HasSubstr("removed node"));
  ServerDescriptor renumbered = make_server(20, false);
  renumbered.id = ServerId(21);
  add_running_server(cluster, renumbered);
}

TEST(MembershipTest, RefusesDrainThatLeavesNoLiveMajority) {
  TestCluster cluster({.sequencer_count = 5});
  const ServerId leader = cluster.wait_for_leader();
  cluster.cut_power(ServerId(leader.value % 5 + 1));
  cluster.cut_power(ServerId((leader.value + 1) % 5 + 1));
  cluster.run_for(1s);
  EXPECT_THAT(get_refusal(cluster, DrainServer{leader}), HasSubstr("no majority"));
}

TEST(MembershipTest, SwapsReplicaOnlyAfterLearnerHasCaughtUp) {
  TestCluster cluster(kShape);
  cluster.wait_for_leader();
  add_running_server(cluster, make_server(20, false));
  cluster.storages[ServerId(20)]->durable_epoch = Epoch();
  cluster.run_for(1s);  // In a younger cluster, an empty replica is not far behind.
  cluster.submit_command(DrainServer{ServerId(5)});
  cluster.run_for(3s);
  EXPECT_EQ(count_replicas(cluster, 5), 4U);
  EXPECT_EQ(count_replicas(cluster, 20), 1U);
  EXPECT_EQ(get_error_code(cluster.submit_command(RemoveServer{ServerId(5)})),
            ErrorCode::kUnavailable);

  cluster.cut_power(cluster.wait_for_leader());
  cluster.storages[ServerId(20)]->durable_epoch.reset();
  cluster.run_for(5s);
  EXPECT_EQ(count_replicas(cluster, 20), 4U);
  ASSERT_TRUE(cluster.wait_for_close(cluster.submit_command(RemoveServer{ServerId(5)}).epoch));
  EXPECT_EQ(cluster.get_gateway().catalog.topology.find_server(ServerId(5)), nullptr);
}

TEST(MembershipTest, RebuildsLostReplicasOnSpareAfterDelay) {
  TestCluster cluster({.gateway_count = 1, .storage_count = 6, .partition_count = 2},
                      {.rebuild_delay_ms = 5000});
  cluster.wait_for_leader();
  add_running_server(cluster, make_server(20, false));
  cluster.cut_power(ServerId(5));
  cluster.cut_power(ServerId(8));
  cluster.run_for(4s);
  EXPECT_EQ(count_replicas(cluster, 20), 0U);
  cluster.run_for(4s);
  // The spare takes the first replica, and the least loaded server of those that remain the second.
  EXPECT_EQ(count_replicas(cluster, 20), 1U);
  EXPECT_EQ(count_replicas(cluster, 6), 2U);
  EXPECT_EQ(count_replicas(cluster, 5) + count_replicas(cluster, 8), 0U);
}

TEST(MembershipTest, RebalancesUntilCountsAreEven) {
  TestCluster cluster(kShape);
  cluster.wait_for_leader();
  for (const std::uint32_t id : {20, 21, 22}) add_running_server(cluster, make_server(id, false));
  cluster.run_for(1s);
  cluster.submit_command(RebalanceReplicas{});
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.get_gateway().catalog.topology.is_rebalancing);
  for (const auto& [id, storage] : cluster.storages)
    EXPECT_EQ(count_replicas(cluster, id.value), 2U);
}

TEST(MembershipTest, RebalanceWaitsForAStartingServerButNotForADeadOne) {
  TestCluster cluster(kShape);
  cluster.wait_for_leader();
  cluster.run_for(20s);
  for (const std::uint32_t id : {20, 21}) cluster.submit_command(AddServer{make_server(id, false)});
  cluster.submit_command(RebalanceReplicas{});
  cluster.run_for(3s);
  cluster.add_machine(make_server(20, false), false);
  cluster.run_for(20s);
  EXPECT_EQ(count_replicas(cluster, 20), 3U);
  EXPECT_FALSE(cluster.get_gateway().catalog.topology.is_rebalancing);
}

TEST(MembershipTest, ReplacesEverySequencerDeadOrAlive) {
  TestCluster cluster(kShape, {.retention_ms = 500, .snapshot_interval_ms = 200});
  cluster.wait_for_leader();
  cluster.submit_events(1, 100);
  cluster.cut_power(ServerId(1));
  for (const std::uint32_t id : {1, 2, 3}) {
    cluster.run_for(2s);
    add_running_server(cluster, make_server(20 + id, true));
    EXPECT_EQ(get_refusal(cluster, DrainServer{ServerId(id)}), "");
    cluster.run_for(3s);
    EXPECT_EQ(get_refusal(cluster, RemoveServer{ServerId(id)}), "");
    cluster.cut_power(ServerId(id));
  }
  // Their snapshots may predate some of the voters.
  for (const std::uint32_t id : {21, 22, 23}) {
    cluster.cut_power(ServerId(id));
    ASSERT_TRUE(cluster.start_sequencer(ServerId(id)));
  }
  cluster.wait_for_leader();
  cluster.cut_power(cluster.wait_for_leader());
  cluster.wait_for_leader();
  const SubmitReply reply = cluster.submit_events(90, 110);
  EXPECT_TRUE(cluster.wait_for_close(reply.epoch));
  EXPECT_EQ(cluster.get_gateway().positions["s"], 110U);
}

}  // namespace
}  // namespace epochgraph
