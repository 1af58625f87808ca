// Members whose writes hang while their processes and links work.
#include <gtest/gtest.h>

#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

void set_disk_latency(TestCluster& cluster, ServerId member, Duration latency) {
  MachineConditions& conditions = cluster.simulator.get_server(member).conditions;
  conditions.min_disk_latency = latency;
  conditions.max_disk_latency = latency;
}

TEST(StalledDiskTest, FollowerReportsItsDisk) {
  TestCluster cluster;
  const ServerId follower(cluster.wait_for_leader().value % 3 + 1);
  const auto has_waiting_work = [&] {
    MetricSamples samples;
    cluster.sequencers[follower]->collect_waiting_work(samples);
    return !samples.empty();
  };
  EXPECT_FALSE(has_waiting_work());
  set_disk_latency(cluster, follower, 8s);
  EXPECT_TRUE(cluster.run_until(has_waiting_work, 5s));
  set_disk_latency(cluster, follower, 1ms);
  EXPECT_TRUE(cluster.run_until([&] { return !has_waiting_work(); }));
}

TEST(StalledDiskTest, ProbeWaitsForTheEpochsThatWereSealedLongBeforeIt) {
  TestCluster cluster;
  const ServerId leader = cluster.wait_for_leader();
  const auto set_follower_latency = [&](Duration latency) {
    for (const auto& [id, sequencer] : cluster.sequencers) {
      if (id != leader) set_disk_latency(cluster, id, latency);
    }
  };
  set_follower_latency(10s);
  cluster.run_for(5s);
  set_follower_latency(1ms);
  const double stalled_epoch = cluster.get_metric(leader, "sequencer_committed_epoch");
  FakeGateway& gateway = cluster.get_gateway();
  gateway.send_message(leader, FreshnessProbe{1});
  cluster.run_for(1s);
  EXPECT_FALSE(gateway.probe_replies.contains(1));
  ASSERT_TRUE(cluster.run_until([&] { return gateway.probe_replies.contains(1); }));
  EXPECT_GT(gateway.probe_replies[1].committed_epoch.value_or(Epoch()).value, stalled_epoch + 10);
}

TEST(PausedLeaderTest, ProbeConfirmsNoEpochFromBeforeThePause) {
  TestCluster cluster({.sequencer_count = 1});
  const ServerId leader = cluster.wait_for_leader();
  set_disk_latency(cluster, leader, 10ms);
  cluster.run_for(1s);
  // No other epoch is in flight just after a commit.
  const auto get_committed_epoch = [&] {
    return Epoch(
        static_cast<std::uint64_t>(cluster.get_metric(leader, "sequencer_committed_epoch")));
  };
  const Epoch old_epoch = get_committed_epoch() + 1;
  ASSERT_TRUE(cluster.run_until([&] { return get_committed_epoch() == old_epoch; }));
  cluster.simulator.get_server(leader).get_loop().pause_tasks();
  cluster.run_for(8s);
  FakeGateway& gateway = cluster.get_gateway();
  gateway.send_message(leader, FreshnessProbe{1});
  cluster.simulator.get_server(leader).get_loop().resume_tasks();
  ASSERT_TRUE(cluster.run_until([&] { return gateway.probe_replies.contains(1); }));
  EXPECT_GT(gateway.probe_replies[1].committed_epoch, old_epoch);
}

}  // namespace
}  // namespace epochgraph
