// The election after a leader with slow links has named its successor.
#include <gtest/gtest.h>

#include <random>

#include "raft/messages.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

// CRASH-280. The leader's entries and its resignation reach the followers at different times.
TEST(HandoverTest, NamedSuccessorWinsUnderLoad) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    TestCluster cluster({.sequencer_count = 6}, {}, seed);
    const ServerId leader = cluster.wait_for_leader();
    std::mt19937_64 random(seed);
    std::optional<ServerId> successor;
    SimulatedNetwork& network = cluster.simulator.network;
    network.get_link_delay = [&](ServerId sender, ServerId receiver) -> Duration {
      if (sender != leader || !cluster.sequencers.contains(receiver)) return {};
      return 60ms + static_cast<int>(random() % 40) * 1ms;
    };
    network.message_filter = [&](ServerId, ServerId, MessageType type, std::string_view payload) {
      if (type == raft::Resignation::kType)
        successor = decode_from_string<raft::Resignation>(payload)->successor;
      return true;
    };
    for (std::int64_t seq = 1; !successor && seq < 6000; ++seq) {
      cluster.send_events(seq, seq);
      cluster.run_for(5ms);
    }
    ASSERT_TRUE(successor);
    EXPECT_EQ(cluster.wait_for_leader(), successor);
    network.get_link_delay = nullptr;
    network.message_filter = nullptr;
  }
}

}  // namespace
}  // namespace epochgraph
