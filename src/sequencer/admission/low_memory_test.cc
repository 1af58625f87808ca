// A member whose process is short of memory, for example because of a replica in it.
#include <gmock/gmock.h>

#include "rpc/gateway_headroom.h"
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

TEST(LowMemoryTest, LeaderDoesNotHandOverToAMemberThatLacksTheLog) {
  TestCluster cluster;
  const ServerId leader = cluster.wait_for_leader();
  const ServerId lagging(leader.value % 3 + 1);
  cluster.simulator.get_server(lagging).disk.set_capacity(0);
  cluster.submit_events(1, 5000);
  cluster.run_for(11s);
  const double term = cluster.get_metric(leader, "sequencer_term");
  fill_memory(cluster, ServerId(lagging.value % 3 + 1));
  fill_memory(cluster, leader);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_metric(leader, "sequencer_term"), term);
  EXPECT_TRUE(cluster.sequencers[leader]->is_leader());
}

TEST(LowMemoryTest, FollowerIsSentNoEntryThatExceedsItsMemoryUnlessTheCommitNeedsIt) {
  TestCluster cluster;
  const ServerId leader = cluster.wait_for_leader();
  const ServerId follower(leader.value % 3 + 1);
  SimulatedMemory& memory = cluster.simulator.get_server(follower).memory;
  memory.limit_bytes = 64 << 20;
  memory.get_used_bytes = [] { return 58 << 20; };
  cluster.run_for(1s);
  const SubmitReply reply = cluster.submit_events(1, 400'000);
  ASSERT_TRUE(cluster.wait_for_close(reply.epoch));
  cluster.run_for(5s);
  EXPECT_LT(cluster.get_metric(follower, "sequencer_committed_epoch"), reply.epoch.value);
  EXPECT_THAT(cluster.fetch_status().clock_problems,
              testing::Contains(testing::HasSubstr("lacks the memory")));
  cluster.simulator.get_server(ServerId(follower.value % 3 + 1)).disk.set_capacity(0);
  EXPECT_TRUE(cluster.run_until(
      [&] { return cluster.get_metric(follower, "sequencer_committed_epoch") > reply.epoch.value; },
      60s));
}

TEST(LowMemoryTest, LeaderChargesACopyForEachFollower) {
  for (const std::uint32_t member_count : {1U, 5U}) {
    TestCluster cluster({.sequencer_count = member_count});
    SimulatedMemory& memory = cluster.simulator.get_server(cluster.wait_for_leader()).memory;
    // About 6.5 times the batch.
    memory.limit_bytes = make_records(1, 400'000).size() * 13 / 2;
    memory.get_used_bytes = [] { return 0; };
    cluster.run_for(1s);
    EXPECT_EQ(get_error_code(cluster.submit_events(1, 400'000)),
              member_count == 1 ? std::nullopt : std::optional(ErrorCode::kThrottled));
  }
}

TEST(LowMemoryTest, GatewayWithoutMemoryStopsTheEpochsOfALongStall) {
  TestCluster cluster({.sequencer_count = 1});
  const ServerId leader = cluster.wait_for_leader();
  const auto submit_event = [&](std::int64_t seq, std::uint64_t gateway_room_bytes) {
    cluster.get_gateway().send_message(leader,
                                       GatewayHeadroom{{.total_log_bytes = gateway_room_bytes}});
    cluster.run_for(1ms);
    SubmitBatch batch{.timeout = 20ms,
                      .stream = "s",
                      .previous_position = static_cast<std::uint64_t>(seq - 1),
                      .last_position = static_cast<std::uint64_t>(seq)};
    const std::string records = make_records(seq, seq);
    batch.records = records;
    return get_error_code(cluster.wait_for_reply(cluster.send_request(batch)));
  };
  ASSERT_TRUE(cluster.wait_for_close(cluster.submit_events(1, 1).epoch));
  while (!cluster.storages.empty()) cluster.cut_power(cluster.storages.begin()->first);
  cluster.run_for(2s);
  std::int64_t seq = 2;
  while (seq < 20'000 && !submit_event(seq, 0)) ++seq;
  EXPECT_THAT(seq, testing::AllOf(testing::Gt(10'000), testing::Lt(17'000)));
  EXPECT_EQ(submit_event(seq, 0), ErrorCode::kThrottled);
  cluster.get_gateway().send_message(leader, GatewayHeadroom{});
  EXPECT_EQ(get_error_code(cluster.submit_events(seq, seq)), std::nullopt);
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
