// Elections after a reboot of the sequencers, with moved, empty and silent replicas.
#include <gmock/gmock.h>

#include "rpc/position_message.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Servers 1 to 3 are sequencers, 4 is the gateway, and 5 to 7 hold the only partition.
class RebootTest : public testing::Test {
 protected:
  static constexpr ServerId kSpare{20};

  RebootTest() : cluster({.gateway_count = 1, .partition_count = 1}) { cluster.wait_for_leader(); }

  void move_replica_to_spare(ServerId source) {
    const ServerDescriptor spare{.id = kSpare, .name = "n20", .is_storage = true, .address = "s:1"};
    cluster.add_machine(spare, false);
    ASSERT_EQ(get_error_code(cluster.submit_command(AddServer{spare})), std::nullopt);
    cluster.run_for(1s);
    ASSERT_EQ(get_error_code(cluster.submit_command(DrainServer{source})), std::nullopt);
    ASSERT_TRUE(cluster.run_until([&] {
      return cluster.get_gateway().catalog.topology.get_hosted_partitions(source).empty();
    }));
    cluster.run_for(1s);
  }
  void stop_sequencers() {
    for (ServerId id(1); id.value <= 3; ++id) cluster.cut_power(id);
    cluster.run_for(1s);
  }
  void start_sequencers() {
    for (ServerId id(1); id.value <= 3; ++id) ASSERT_TRUE(cluster.start_sequencer(id));
  }
  // Replaces the server's process by one that reports `replicas` to member 1 only.
  void replace_storage(ServerId id, std::vector<ReplicaProgress> replicas, bool has_loaded = true) {
    if (cluster.storages.contains(id)) cluster.cut_power(id);
    cluster.simulator.get_server(id).start_process();
    reports[id] = {.incarnation = 1, .replicas = std::move(replicas)};
    if (has_loaded) reports[id].subscriptions.emplace_back();
  }
  bool wait_for_election() {
    for (int round = 0; round < 50 && !cluster.find_leader(); ++round) {
      for (const auto& [id, report] : reports) {
        Messenger& messenger = cluster.simulator.get_server(id).get_context().messenger;
        if (sends_positions) messenger.send_message(ServerId(1), ForwardedPosition{id});
        messenger.send_message(ServerId(1), report);
      }
      cluster.run_for(kMaxReportInterval);
    }
    return cluster.find_leader().has_value();
  }
  static std::vector<ReplicaProgress> make_replicas(Epoch epoch) {
    return {{.applied_epoch = epoch}};
  }

  TestCluster cluster;
  std::map<ServerId, ProgressReport> reports;
  bool sends_positions = true;
};

TEST_F(RebootTest, EmptyServerCountsWithoutKnowingItsReplica) {
  move_replica_to_spare(ServerId(5));
  cluster.cut_power(ServerId(5));
  stop_sequencers();
  replace_storage(kSpare, {});
  replace_storage(ServerId(6), make_replicas(Epoch()));
  sends_positions = false;  // A server without an epoch sends no ForwardedPosition.
  start_sequencers();
  EXPECT_TRUE(wait_for_election());
}

TEST_F(RebootTest, FormerReplicaDoesNotCount) {
  move_replica_to_spare(ServerId(5));
  stop_sequencers();
  cluster.cut_power(kSpare);
  cluster.cut_power(ServerId(7));
  start_sequencers();
  EXPECT_FALSE(wait_for_election());
  replace_storage(ServerId(5), make_replicas(Epoch(1)));
  EXPECT_FALSE(wait_for_election());
  EXPECT_THAT(cluster.fetch_status().clock_problems,
              Contains(HasSubstr("partition 0 to show that the log has their epochs (down or "
                                 "loading: n20, n7)")));
}

TEST_F(RebootTest, ReportsToOneMemberElectAnother) {
  cluster.cut_power(ServerId(1));
  cluster.wait_for_leader();
  cluster.run_for(1s);
  for (ServerId id(2); id.value <= 3; ++id) cluster.cut_power(id);
  for (ServerId id(5); id.value <= 7; ++id) replace_storage(id, make_replicas(Epoch(1)));
  start_sequencers();
  EXPECT_TRUE(wait_for_election());
}

TEST_F(RebootTest, LoadingServerDoesNotCount) {
  stop_sequencers();
  for (ServerId id(5); id.value <= 6; ++id) replace_storage(id, make_replicas(Epoch(1)), false);
  start_sequencers();
  EXPECT_FALSE(wait_for_election());
  reports[ServerId(5)].subscriptions.emplace_back();
  EXPECT_TRUE(wait_for_election());
}

TEST_F(RebootTest, ReplicaDoesNotCountWithoutItsChainHash) {
  stop_sequencers();
  for (ServerId id(5); id.value <= 6; ++id) replace_storage(id, make_replicas(Epoch(1)));
  sends_positions = false;
  start_sequencers();
  EXPECT_FALSE(wait_for_election());
  sends_positions = true;
  EXPECT_TRUE(wait_for_election());
}

TEST_F(RebootTest, RefilledReplicaStaysEmptyUntilTheOverride) {
  stop_sequencers();
  cluster.cut_power(ServerId(7));
  replace_storage(ServerId(5), make_replicas(Epoch()));
  start_sequencers();
  EXPECT_FALSE(wait_for_election());
  reports[ServerId(5)].replicas = make_replicas(Epoch(1));
  EXPECT_FALSE(wait_for_election());
  EXPECT_THAT(cluster.fetch_status().clock_problems,
              Contains(HasSubstr("(down or loading: n7; empty: n5)")));
  for (ServerId id(1); id.value <= 2; ++id) {
    cluster.cut_power(id);
    ASSERT_TRUE(trust_sequencer_directory(cluster.simulator.get_server(id).disk,
                                          SimulatedServer::kDataDirectory));
    ASSERT_TRUE(cluster.start_sequencer(id));
  }
  EXPECT_TRUE(wait_for_election());
}

TEST_F(RebootTest, ServerOfAnUnknownMoveThatIsAheadPreventsTheElection) {
  cluster.add_machine({.id = kSpare, .is_storage = true}, false);
  stop_sequencers();
  cluster.cut_power(ServerId(7));
  replace_storage(kSpare, make_replicas(Epoch(1'000'000)));
  replace_storage(ServerId(6), make_replicas(Epoch(1)), false);
  start_sequencers();
  EXPECT_FALSE(wait_for_election());
  reports[ServerId(6)].subscriptions.emplace_back();
  EXPECT_FALSE(wait_for_election());
}

TEST_F(RebootTest, EpochWithAnotherChainHashIsNotInTheLog) {
  cluster.run_for(1s);
  stop_sequencers();
  for (std::size_t index = 0; index < 2; ++index) ++cluster.get_storage(index).position.chain_hash;
  start_sequencers();
  EXPECT_FALSE(wait_for_election());
}

}  // namespace
}  // namespace epochgraph
