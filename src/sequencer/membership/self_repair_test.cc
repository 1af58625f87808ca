// The rebuild of a dead host's replicas without spares, and the outages that must not start one.
#include <gmock/gmock.h>

#include "rpc/capacity_messages.h"
#include "sequencer/membership/site_rules.h"
#include "sequencer/test_cluster.h"
#include "simulator/site_layout.h"

namespace epochgraph {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kRebuildDelay = 4s;

// Each of the storage servers has four replicas.
class SelfRepairTest : public testing::Test {
 protected:
  explicit SelfRepairTest(std::uint32_t storage_count = 6, bool has_sites = false,
                          ClusterVersion version = kNewestClusterVersion)
      : cluster_({.gateway_count = 1,
                  .storage_count = storage_count,
                  .partition_count = storage_count / 3 * 4},
                 {.rebuild_delay_ms = kRebuildDelay / 1ms}, 1, version, 0, has_sites) {
    cluster_.wait_for_leader();
    cluster_.run_for(1s);
  }

  static ServerId get_storage_id(std::uint32_t index) { return ServerId(5 + index); }
  const Topology& get_topology() { return cluster_.get_gateway().catalog.topology; }
  std::vector<std::size_t> list_replica_counts() {
    std::vector<std::size_t> counts;
    for (const ServerDescriptor& server : get_topology().servers) {
      if (server.is_storage)
        counts.push_back(get_topology().get_hosted_partitions(server.id).size());
    }
    return counts;
  }
  void stop_storage(std::uint32_t index) { cluster_.cut_power(get_storage_id(index)); }
  void start_storage(std::uint32_t index) {
    SimulatedServer& server = cluster_.simulator.get_server(get_storage_id(index));
    server.start_process();
    cluster_.storages[get_storage_id(index)] = &server.add_role<FakeStorage>();
  }
  bool has_initial_placement() {
    return get_topology().partitions == cluster_.catalog->topology.partitions;
  }
  void expect_no_move_for(Duration duration) {
    EXPECT_FALSE(cluster_.run_until([&] { return !has_initial_placement(); }, duration));
  }
  std::vector<std::string> fetch_problems() { return cluster_.fetch_status().clock_problems; }
  double get_leader_metric(std::string_view name) {
    return cluster_.get_metric(cluster_.wait_for_leader(), name);
  }
  // Each replica takes 100 MiB, and the reserve is 200 MiB.
  void report_available_memory(std::uint64_t mebibyte_count) {
    for (const auto& [id, storage] : cluster_.storages) {
      CapacityReport report;
      report.headroom.memory = {ResourceKind::kHostMemory, 4ULL << 30, mebibyte_count << 20,
                                200 << 20};
      for (const PartitionId partition : get_topology().get_hosted_partitions(id))
        report.replicas.push_back({partition, 100 << 20});
      for (const ServerId member : get_topology().get_sequencers())
        cluster_.simulator.get_server(id).get_context().messenger.send_message(member, report);
    }
  }

  TestCluster cluster_;
};

TEST_F(SelfRepairTest, RebuildsOnOtherServersAndMovesBackAfterTheReturn) {
  stop_storage(0);
  expect_no_move_for(kRebuildDelay - 500ms);
  cluster_.run_for(4s);
  EXPECT_THAT(list_replica_counts(), ElementsAre(0, 4, 4, 6, 5, 5));
  EXPECT_THAT(fetch_problems(), IsEmpty());

  cluster_.cut_power(cluster_.wait_for_leader());
  start_storage(0);
  cluster_.run_for(kRebuildDelay - 500ms);
  EXPECT_EQ(list_replica_counts()[0], 0U);
  cluster_.run_for(8s);
  EXPECT_THAT(list_replica_counts(), testing::Each(4));
  EXPECT_FALSE(get_topology().find_server(get_storage_id(0))->awaits_replicas);
}

TEST_F(SelfRepairTest, ServerThatKeepsFailingGetsNoReplicaBack) {
  stop_storage(0);
  cluster_.run_for(2 * kRebuildDelay);
  for (int round = 0; round < 4; ++round) {
    start_storage(0);
    cluster_.run_for(kRebuildDelay - 2s);
    stop_storage(0);
    cluster_.run_for(2s);
    EXPECT_EQ(list_replica_counts()[0], 0U);
  }
}

TEST_F(SelfRepairTest, ReturnDuringTheCopyCancelsIt) {
  const auto has_move = [&] { return get_leader_metric("sequencer_moving_replicas") > 0; };
  stop_storage(0);
  cluster_.run_for(kRebuildDelay - 500ms);
  // The learners never catch up.
  for (const std::uint32_t index : {3, 4, 5}) {
    FakeStorage& storage = *cluster_.storages[get_storage_id(index)];
    storage.durable_epoch = storage.position.epoch;
  }
  cluster_.run_for(2s);
  ASSERT_TRUE(has_move());
  EXPECT_EQ(get_leader_metric("sequencer_lost_replicas"), 4);
  EXPECT_THAT(fetch_problems(),
              Contains("the replicas of n5 are being rebuilt on other nodes; 4 remain"));
  start_storage(0);
  cluster_.run_for(2s);
  EXPECT_FALSE(has_move());
  EXPECT_TRUE(has_initial_placement());
}

TEST_F(SelfRepairTest, RollingRestartMovesNothing) {
  for (std::uint32_t index = 0; index < 6; ++index) {
    stop_storage(index);
    expect_no_move_for(kRebuildDelay - 500ms);
    start_storage(index);
    expect_no_move_for(500ms);
  }
}

TEST_F(SelfRepairTest, PauseOfTheWholeClusterMovesNothing) {
  const auto get_loop = [&](ServerId id) -> auto& {
    return cluster_.simulator.get_server(id).get_loop();
  };
  for (const ServerDescriptor& server : cluster_.catalog->topology.servers)
    get_loop(server.id).pause_tasks();
  cluster_.run_for(3 * kRebuildDelay);
  for (const ServerDescriptor& server : cluster_.catalog->topology.servers) {
    if (server.id != get_storage_id(0)) get_loop(server.id).resume_tasks();
  }
  expect_no_move_for(2s);
  get_loop(get_storage_id(0)).resume_tasks();
  expect_no_move_for(2 * kRebuildDelay);
}

TEST_F(SelfRepairTest, TargetsKeepAMarginAboveTheirReserves) {
  report_available_memory(390);
  cluster_.run_for(100ms);
  stop_storage(0);
  expect_no_move_for(2 * kRebuildDelay);
  EXPECT_THAT(fetch_problems(), Contains(HasSubstr("has 90 MiB above 1.5 times its reserve")));
  report_available_memory(400);
  cluster_.run_for(2s);
  // The second replica would not fit on the same server.
  EXPECT_THAT(list_replica_counts(), ElementsAre(1, 4, 4, 5, 5, 5));
}

TEST_F(SelfRepairTest, WideOutageDefersRebuilds) {
  stop_storage(0);
  stop_storage(3);
  expect_no_move_for(29 * kRebuildDelay);
  EXPECT_THAT(fetch_problems(), Contains(HasSubstr("waits: 2 of 6 storage hosts are down")));
  EXPECT_EQ(get_leader_metric("sequencer_is_rebuild_deferred"), 1);
  cluster_.run_for(3 * kRebuildDelay);
  EXPECT_THAT(list_replica_counts(), ElementsAre(0, 6, 6, 0, 6, 6));
}

// PROMISE-137. The first server returns after the rebuild delay, or just before it.
TEST_F(SelfRepairTest, EndOfAWideOutageRestartsTheDelay) {
  for (const Duration outage_duration : {3 * kRebuildDelay, kRebuildDelay - 1s}) {
    stop_storage(0);
    stop_storage(3);
    expect_no_move_for(outage_duration);
    start_storage(0);
    expect_no_move_for(kRebuildDelay - 1s);
    start_storage(3);
    expect_no_move_for(2 * kRebuildDelay);
  }
}

TEST_F(SelfRepairTest, RebuildsAServerThatStaysDownAfterAWideOutage) {
  stop_storage(0);
  stop_storage(3);
  expect_no_move_for(3 * kRebuildDelay);
  start_storage(0);
  expect_no_move_for(kRebuildDelay / 2);
  EXPECT_THAT(fetch_problems(), Contains(HasSubstr("a wide outage has just ended")));
  cluster_.run_for(2 * kRebuildDelay);
  EXPECT_EQ(list_replica_counts()[3], 0U);
}

TEST_F(SelfRepairTest, WideOutageRestoresOnlyTheMajorities) {
  stop_storage(0);
  stop_storage(1);
  cluster_.run_for(3 * kRebuildDelay);
  EXPECT_TRUE(cluster_.wait_for_close(cluster_.submit_events(1, 10).epoch));
}

TEST_F(SelfRepairTest, KeepsTheReplicasOfAPartitionThatHasNoLiveOne) {
  for (const std::uint32_t index : {0, 1, 2}) stop_storage(index);
  expect_no_move_for(35 * kRebuildDelay);
}

class SiteRepairTest : public SelfRepairTest {
 protected:
  SiteRepairTest() : SelfRepairTest(9, true) {}

  void TearDown() override { EXPECT_THAT(describe_site_violations(get_topology()), IsEmpty()); }

  std::string submit_and_get_refusal(Command command) {
    return cluster_.submit_command(std::move(command)).error.value_or(Error{}).message;
  }
  // Returns the refusal, if any.
  std::string add_server(std::uint32_t id, bool is_sequencer, const std::string& site) {
    const std::string name = fmt::format("n{}", id);
    const ServerDescriptor server{.id = ServerId(id),
                                  .name = name,
                                  .is_sequencer = is_sequencer,
                                  .is_storage = !is_sequencer,
                                  .address = name + ":1",
                                  .failure_domain = name};
    cluster_.add_machine(server, false);
    return submit_and_get_refusal(AddServer{server, {site}});
  }
};

TEST_F(SiteRepairTest, RebuildStaysInTheSiteEvenIfAnotherHasASpare) {
  ASSERT_EQ(add_server(20, false, "site-1"), "");
  stop_storage(0);
  cluster_.run_for(3 * kRebuildDelay);
  EXPECT_THAT(list_replica_counts(), ElementsAre(0, 4, 4, 6, 4, 4, 6, 4, 4, 0));
}

TEST_F(SiteRepairTest, ReturningSpareWaitsForTheRestOfItsSite) {
  constexpr std::uint32_t kSpareIndex = 15;
  ASSERT_EQ(add_server(get_storage_id(kSpareIndex).value, false, "site-0"), "");
  for (const std::uint32_t index : {0U, 3U, 6U, kSpareIndex}) stop_storage(index);
  expect_no_move_for(3 * kRebuildDelay);
  start_storage(kSpareIndex);
  expect_no_move_for(kRebuildDelay - 1s);
  for (const std::uint32_t index : {0, 3, 6}) start_storage(index);
  expect_no_move_for(2 * kRebuildDelay);
}

TEST_F(SiteRepairTest, LostSiteMovesNothing) {
  for (const std::uint32_t index : {0, 3, 6}) stop_storage(index);
  expect_no_move_for(35 * kRebuildDelay);
  EXPECT_THAT(fetch_problems(), Contains(HasSubstr("add one in the site site-0")));
}

TEST_F(SiteRepairTest, NewSiteReplacesALostOne) {
  const std::vector<ServerId> lost_servers{ServerId(1), get_storage_id(0), get_storage_id(3),
                                           get_storage_id(6)};
  for (const ServerId id : lost_servers) cluster_.cut_power(id);
  cluster_.run_for(3s);
  ASSERT_EQ(add_server(20, true, "site-3"), "");
  ASSERT_EQ(add_server(21, false, "site-3"), "");
  cluster_.run_for(3s);
  for (const ServerId id : lost_servers) EXPECT_EQ(submit_and_get_refusal(DrainServer{id}), "");
  cluster_.run_for(15s);
  for (const ServerId id : lost_servers) EXPECT_EQ(submit_and_get_refusal(RemoveServer{id}), "");
  EXPECT_EQ(get_topology().get_hosted_partitions(ServerId(21)).size(), 12U);
}

TEST_F(SiteRepairTest, DrainsAndRebalancingKeepOneReplicaInEachSite) {
  ASSERT_EQ(add_server(20, false, "site-1"), "");
  EXPECT_EQ(submit_and_get_refusal(DrainServer{get_storage_id(0)}), "");
  EXPECT_EQ(submit_and_get_refusal(DrainServer{get_storage_id(3)}), "");
  EXPECT_THAT(submit_and_get_refusal(DrainServer{get_storage_id(6)}), HasSubstr("and sites"));
  cluster_.submit_command(RebalanceReplicas{});
  cluster_.run_for(15s);
  EXPECT_THAT(list_replica_counts(), ElementsAre(0, 3, 4, 0, 3, 4, 12, 3, 4, 3));
  EXPECT_FALSE(get_topology().is_rebalancing);
}

TEST_F(SiteRepairTest, NoSiteGetsAMajorityOfTheSequencers) {
  EXPECT_THAT(add_server(20, true, ""), HasSubstr("has a site"));
  EXPECT_EQ(add_server(21, true, "site-0"), "");
  EXPECT_THAT(add_server(22, true, "site-0"), HasSubstr("site-0 would have a majority"));
  cluster_.run_for(3s);
  EXPECT_THAT(submit_and_get_refusal(DrainServer{ServerId(2)}),
              HasSubstr("add one in site-1 first"));
  EXPECT_EQ(submit_and_get_refusal(DrainServer{ServerId(1)}), "");
}

}  // namespace
}  // namespace epochgraph
