#include "gateway/status/site_recovery.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

TEST(SiteRecoveryTest, CountsThePartitionsThatOnlyOtherSitesServe) {
  Topology topology;
  for (const char* site : {"west", "west", "east"}) {
    topology.servers.push_back(
        {.id = ServerId(static_cast<std::uint32_t>(topology.servers.size() + 1)), .site = site});
  }
  topology.partitions.resize(4, {.replicas = {ServerId(1), ServerId(2), ServerId(3)}});
  ClusterHealth health;
  const auto add_impaired = [&](std::uint32_t partition, const std::vector<ReplicaState>& states) {
    for (std::uint32_t index = 0; index < states.size(); ++index) {
      health.impaired_replicas.push_back(
          {PartitionId(partition), ServerId(index + 1), states[index]});
    }
  };
  using enum ReplicaState;
  add_impaired(0, {kRecovering});
  add_impaired(1, {kDown, kRecovering});
  add_impaired(2, {kDown, kDown});
  add_impaired(3, {kRecovering, kRecovering, kRecovering});
  const auto backlogs = compute_site_backlogs(topology, health);
  EXPECT_EQ(backlogs.at("west").partition_count, 4U);
  EXPECT_EQ(backlogs.at("west").remote_count, 2U);
  EXPECT_EQ(backlogs.at("west").catching_up_count, 1U);
  EXPECT_EQ(backlogs.at("east").remote_count, 0U);
}

TEST(SiteRecoveryTest, StartsOnlyAfterAReturnWithMostPartitionsBehind) {
  SiteRecovery recovery;
  recovery.update_state({60, 60, 60}, false, {});
  recovery.update_state({60, 8, 8}, true, {});
  EXPECT_FALSE(recovery.is_active());
  recovery.update_state({60, 60, 0}, true, {});
  EXPECT_TRUE(recovery.is_active());
}

TEST(SiteRecoveryTest, LastsWhileReplicasCatchUp) {
  SiteRecovery recovery;
  MonotonicTime now;
  for (std::size_t count = 60; count > 8; --count, now += 4min) {
    recovery.update_state({60, count, count - 8}, count == 60, now);
    EXPECT_TRUE(recovery.is_active());
  }
  recovery.update_state({60, 8, 0}, false, now);
  EXPECT_FALSE(recovery.is_active());
}

TEST(SiteRecoveryTest, EndsWithoutProgress) {
  SiteRecovery recovery;
  const MonotonicTime start_time;
  recovery.update_state({60, 60, 60}, true, start_time);
  recovery.update_state({60, 60, 60}, false, start_time + SiteRecovery::kProgressTimeout);
  EXPECT_TRUE(recovery.is_active());
  recovery.update_state({60, 60, 60}, false, start_time + SiteRecovery::kProgressTimeout + 1s);
  EXPECT_FALSE(recovery.is_active());
}

}  // namespace
}  // namespace epochgraph
