// A member whose process is short of memory, for example because of a replica in it.
#include <gtest/gtest.h>

#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

void fill_memory(TestCluster& cluster, ServerId member) {
  constexpr std::uint64_t kLimitBytes = std::uint64_t{512} << 20;
  SimulatedMemory& memory = cluster.simulator.get_server(member).memory;
  memory.limit_bytes = kLimitBytes;
  memory.get_used_bytes = [] { return kLimitBytes / 6 * 5; };
}

TEST(LowMemoryTest, LeaderHandsOverToAMemberWithMemory) {
  TestCluster cluster;
  const ServerId leader = cluster.wait_for_leader();
  cluster.run_for(11s);
  fill_memory(cluster, leader);
  cluster.run_for(1s);
  EXPECT_NE(cluster.wait_for_leader(), leader);
  EXPECT_TRUE(cluster.wait_for_close(cluster.submit_events(1, 10).epoch));
}

TEST(LowMemoryTest, LeaderStaysIfAllMembersAreShort) {
  TestCluster cluster;
  const ServerId leader = cluster.wait_for_leader();
  for (const auto& [id, sequencer] : cluster.sequencers) fill_memory(cluster, id);
  cluster.run_for(15s);
  EXPECT_EQ(cluster.wait_for_leader(), leader);
}

}  // namespace
}  // namespace epochgraph
