#include "sequencer/membership/peer_exchange.h"

#include <gtest/gtest.h>

#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

TEST(PeerExchangeTest, ForwardsReportsAtOnceOnlyToTheLeader) {
  constexpr int kEpochCount = 200;
  TestCluster cluster({.sequencer_count = 5, .storage_count = 5, .partition_count = 5});
  const ServerId leader = cluster.wait_for_leader();
  cluster.run_for(1s);
  int leader_update_count = 0;
  int follower_update_count = 0;
  cluster.simulator.network.message_filter = [&](ServerId, ServerId receiver, MessageType type,
                                                 std::string_view) {
    if (type == PeerUpdate::kType)
      ++(receiver == leader ? leader_update_count : follower_update_count);
    return true;
  };
  for (int seq = 1; seq <= kEpochCount; ++seq)
    ASSERT_TRUE(cluster.wait_for_close(cluster.submit_events(seq, seq).epoch, 15ms)) << seq;
  EXPECT_GE(leader_update_count, kEpochCount);
  // With a broadcast of each report, the followers would receive five times as many.
  EXPECT_LT(follower_update_count, 2 * leader_update_count);
  cluster.simulator.network.message_filter = nullptr;
}

}  // namespace
}  // namespace epochgraph
