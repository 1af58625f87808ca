#include <gmock/gmock.h>

#include "rpc/discovery_messages.h"
#include "storage/storage_test_fixture.h"

namespace epochgraph::storage {
namespace {

using testing::HasSubstr;

class LogFollowingTest : public StorageTest {
 protected:
  ServerId find_member(ServerId server) {
    for (const auto& [member, sequencer] : sequencers_) {
      if (sequencer->count_subscriptions(server) > 0) return member;
    }
    return {};
  }

  void set_only_sequencer(ServerId member) {
    Catalog catalog = log_.catalog;
    for (ServerDescriptor& server : catalog.topology.servers)
      server.is_sequencer = server.id == member;
    log_.append_epoch({}, std::move(catalog));
  }

  // Afterwards the storage servers know only sequencer 1, which has been replaced.
  void replace_sequencers_unnoticed() {
    set_only_sequencer(ServerId(1));
    run_workload(5);
    simulator_.scheduler.run_for(1s);
    simulator_.get_server(ServerId(1)).kill_process();
    set_only_sequencer(ServerId(2));
    ASSERT_FALSE(wait_until_durable(kServer, 1s));
  }
};

TEST_F(LogFollowingTest, UsesOneSyncPerEpochAndAnotherMemberThanItsPeers) {
  start_cluster();
  const double initial_sync_count = get_metric(kServer, "storage_wal_syncs_total");
  run_workload(30);
  EXPECT_EQ(get_metric(kServer, "storage_wal_syncs_total") - initial_sync_count, 30);
  EXPECT_EQ(
      (std::set{find_member(kReplicas[0]), find_member(kReplicas[1]), find_member(kReplicas[2])})
          .size(),
      3U);
  expect_correct_state(kServer);
}

TEST_F(LogFollowingTest, ReportsDurabilityOnlyAfterTheSync) {
  start_cluster();
  simulator_.get_server(kServer).conditions = {.min_disk_latency = 2s, .max_disk_latency = 2s};
  const Epoch epoch = append_edges(10);
  append_edges(0);
  simulator_.scheduler.run_for(1s);
  const ReplicaProgress progress = log_.reports[kServer].replicas[0];
  EXPECT_EQ(progress.applied_epoch, epoch + 1);
  EXPECT_EQ(progress.durable_epoch, epoch - 1);
  EXPECT_TRUE(wait_until_durable(kServer));
}

TEST_F(LogFollowingTest, SyncsEmptyEpochsRarely) {
  start_cluster();
  const double initial_sync_count = get_metric(kServer, "storage_wal_syncs_total");
  run_workload(20, 0);
  EXPECT_TRUE(is_durable(kServer));
  EXPECT_EQ(log_.reports[kServer].replicas[0].restart_epoch, Epoch(1));
  run_workload(100, 0);
  EXPECT_GT(log_.reports[kServer].replicas[0].restart_epoch, Epoch(20));
  EXPECT_EQ(get_metric(kServer, "storage_wal_syncs_total") - initial_sync_count, 1);
}

TEST_F(LogFollowingTest, LeavesPausedMemberAndReturnsAfterItResumes) {
  start_cluster();
  const ServerId member = find_member(kServer);
  simulator_.get_server(member).get_loop().pause_tasks();
  run_workload(10);
  EXPECT_TRUE(is_durable(kServer));
  // Trials of the paused member must not interrupt the subscription.
  for (int count = 0; count < 300; ++count) {
    run_workload(1);
    ASSERT_TRUE(is_durable(kServer));
  }
  simulator_.get_server(member).get_loop().resume_tasks();
  run_workload(250);
  for (const auto& [id, sequencer] : sequencers_) {
    EXPECT_EQ(sequencer->count_subscriptions(kServer), id == member ? 1U : 0U);
  }
}

TEST_F(LogFollowingTest, LeavesPausedMemberEarlyWhenAReadLacksItsEpoch) {
  start_cluster();
  run_workload(5);
  simulator_.get_server(find_member(kServer)).get_loop().pause_tasks();
  EXPECT_EQ(probe_epoch(kServer, append_edges(1)), ReadStatus::kNotYetApplied);
  EXPECT_TRUE(wait_until_durable(kServer, 50ms));
}

TEST_F(LogFollowingTest, TriesConfiguredSequencersDespiteStaleTopologyFile) {
  start_cluster();
  replace_sequencers_unnoticed();
  simulator_.get_server(kServer).kill_process();
  start_server(kServer);
  EXPECT_TRUE(wait_until_durable(kServer));
}

TEST_F(LogFollowingTest, LearnsReplacedSequencersFromGateway) {
  start_cluster();
  replace_sequencers_unnoticed();
  Messenger& messenger = simulator_.get_server(kGateway).get_context().messenger;
  messenger.register_handler<DiscoveryRequest>([&](ServerId sender, const DiscoveryRequest&) {
    messenger.send_message(sender, StorageDiscoveryReply{log_.catalog});
  });
  EXPECT_TRUE(wait_until_durable(kServer));
}

TEST_F(LogFollowingTest, SurvivesLostAndReorderedMessages) {
  start_cluster();
  simulator_.network.conditions.loss_probability = 0.1;
  simulator_.network.conditions.reorder_probability = 0.1;
  run_workload(300);
  simulator_.network.conditions = {};
  run_workload(20);
  for (const ServerId server : kReplicas) expect_correct_state(server);
}

TEST_F(LogFollowingTest, StopsOnForkAndRefusesToRestart) {
  start_cluster();
  run_workload(5);
  append_edges(1);
  ++log_.entries.back().epoch.previous.chain_hash;
  simulator_.scheduler.run_for(100ms);
  EXPECT_THAT(get_stop_reason(kServer), HasSubstr("hash chain"));
  simulator_.get_server(kServer).cut_power();
  start_server(kServer);
  ASSERT_FALSE(start_status_);
  EXPECT_THAT(start_status_.get_error().message, HasSubstr("hash chain"));
}

TEST_F(LogFollowingTest, StopsOnlyOnDivergenceOfItsOwnDigest) {
  start_cluster();
  run_workload(40);
  Messenger& messenger = simulator_.get_server(ServerId(1)).get_context().messenger;
  messenger.send_message(kServer, DivergenceNotice{{PartitionId(0), Epoch(10), 1}});
  simulator_.scheduler.run_for(10ms);
  EXPECT_EQ(get_stop_reason(kServer), "");
  messenger.send_message(kServer, DivergenceNotice{log_.digests[kServer].at(0)});
  simulator_.scheduler.run_for(10ms);
  EXPECT_THAT(get_stop_reason(kServer), HasSubstr("differs from its peers"));
}

TEST_F(LogFollowingTest, StopsOnFailedSyncWithoutReportingTheEpoch) {
  start_cluster();
  simulator_.get_server(kServer).disk.fail_after(1);
  const Epoch epoch = append_edges(10);
  simulator_.scheduler.run_for(1s);
  EXPECT_THAT(get_stop_reason(kServer), HasSubstr("WAL append failed"));
  EXPECT_LT(log_.reports[kServer].replicas[0].durable_epoch, epoch);
}

TEST_F(LogFollowingTest, ProposesNodeAboveDegreeThresholdAsHub) {
  settings_.hub_split_degree = 2000;
  start_cluster();
  run_workload(30, 50);
  EXPECT_TRUE(log_.hub_candidates.empty());
  run_workload(40, 50);
  ASSERT_FALSE(log_.hub_candidates.empty());
  EXPECT_THAT(log_.hub_candidates,
              testing::Each(log_.catalog.make_key(LabelId(0), Scalar::make_int(0))));
}

}  // namespace
}  // namespace epochgraph::storage
