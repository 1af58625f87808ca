// Elections after several sequencers have lost their logs, and the status of one that waits.
#include <gmock/gmock.h>

#include "raft/messages.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

// Servers 1 to 5 are sequencers, 6 is the gateway, and 7 to 9 hold the only partition.
class LostLogTest : public testing::Test {
 protected:
  LostLogTest() { cluster.wait_for_leader(); }

  SimulatedDisk& get_disk(std::uint32_t id) {
    return cluster.simulator.get_server(ServerId(id)).disk;
  }
  void stop_servers(std::initializer_list<std::uint32_t> ids) {
    for (const std::uint32_t id : ids) cluster.cut_power(ServerId(id));
  }
  void start_sequencers(std::initializer_list<std::uint32_t> ids) {
    for (const std::uint32_t id : ids) ASSERT_TRUE(cluster.start_sequencer(ServerId(id)));
  }
  void erase_disks(std::initializer_list<std::uint32_t> ids) {
    for (const std::uint32_t id : ids) get_disk(id).restore_image({});
  }
  void restart_as_trusted(std::uint32_t id) {
    stop_servers({id});
    ASSERT_TRUE(trust_sequencer_directory(get_disk(id), SimulatedServer::kDataDirectory));
    start_sequencers({id});
  }
  bool wait_for_election() {
    return cluster.run_until([&] { return cluster.find_leader().has_value(); });
  }
  std::vector<std::string> fetch_problems(std::uint32_t id) {
    cluster.get_gateway().hint.leader = ServerId(id);
    return cluster.fetch_status().clock_problems;
  }

  TestCluster cluster{{.sequencer_count = 5, .gateway_count = 1, .partition_count = 1}};
};

TEST_F(LostLogTest, TwoLostLogsWaitForTheMemberThatIsDown) {
  stop_servers({1, 2, 3, 4, 5});
  erase_disks({3, 4});
  start_sequencers({1, 2, 3, 4});
  EXPECT_FALSE(wait_for_election());
  EXPECT_THAT(fetch_problems(1), Contains(HasSubstr("waits for those that are down (n5)")));
  start_sequencers({5});
  EXPECT_TRUE(wait_for_election());
}

TEST_F(LostLogTest, OneLostLogNeedsNoFifthMember) {
  stop_servers({1, 2, 3, 4, 5});
  erase_disks({3});
  start_sequencers({1, 2, 3, 4});
  EXPECT_TRUE(wait_for_election());
}

TEST_F(LostLogTest, LogStaysLostThroughRestartsUntilTheMemberRejoins) {
  const auto count_marker_files = [&] {
    return std::ranges::count_if(get_disk(3).take_image().files, [](const auto& file) {
      return file.first.ends_with("/log_lost");
    });
  };
  stop_servers({3, 4});
  erase_disks({3, 4});
  // The two members receive entries, but no commit index.
  bool is_resending = false;
  cluster.simulator.network.message_filter = [&](ServerId sender, ServerId receiver,
                                                 MessageType type, std::string_view payload) {
    if (is_resending || type != raft::AppendRequest::kType) return true;
    if (receiver != ServerId(3) && receiver != ServerId(4)) return true;
    raft::AppendRequest request = *decode_from_string<raft::AppendRequest>(payload);
    request.commit_index = 0;
    is_resending = true;
    cluster.simulator.get_server(sender).get_context().messenger.send_message(receiver, request);
    is_resending = false;
    return false;
  };
  start_sequencers({3, 4});
  cluster.run_for(3s);
  cluster.simulator.network.message_filter = nullptr;
  stop_servers({1, 2, 3, 4, 5});
  EXPECT_EQ(count_marker_files(), 1);
  start_sequencers({1, 2, 3, 4});
  EXPECT_FALSE(wait_for_election());
  start_sequencers({5});
  cluster.wait_for_leader();
  cluster.run_for(1s);
  EXPECT_EQ(count_marker_files(), 0);
}

TEST_F(LostLogTest, MajorityOfLostLogsWaitsForEveryStorageServerOrTheOverride) {
  stop_servers({1, 2, 3, 4, 5, 9});
  erase_disks({2, 3, 4, 5});
  start_sequencers({1, 2, 3, 4, 5});
  EXPECT_FALSE(wait_for_election());
  EXPECT_THAT(fetch_problems(1), Contains(AllOf(HasSubstr("waits for every storage node"),
                                                HasSubstr("(down or loading: n9)"))));
  EXPECT_THAT(fetch_problems(2), testing::IsEmpty());
  restart_as_trusted(1);
  EXPECT_TRUE(wait_for_election());
}

TEST_F(LostLogTest, StatusSaysThatNoMemberHasALog) {
  stop_servers({1, 2, 3, 4, 5});
  erase_disks({1, 2});
  start_sequencers({1, 2});
  EXPECT_FALSE(wait_for_election());
  EXPECT_THAT(fetch_problems(1), Contains(HasSubstr("n1 has no log")));
}

TEST_F(LostLogTest, StatusNamesTheRemedyAfterADrainAndAReboot) {
  stop_servers({5});
  cluster.wait_for_leader();
  cluster.run_for(1s);
  ASSERT_EQ(get_error_code(cluster.submit_command(DrainServer{ServerId(4)})), std::nullopt);
  cluster.run_for(3s);
  stop_servers({1, 2, 3, 4});
  start_sequencers({1, 2, 3, 4});
  EXPECT_FALSE(wait_for_election());
  EXPECT_THAT(
      fetch_problems(1),
      Contains(AllOf(HasSubstr("4 voting sequencers; start those that are down (n5)"),
                     HasSubstr("trust-sequencer on those that are recovering (n1, n2, n3)"))));
  for (const std::uint32_t id : {1, 2, 3}) restart_as_trusted(id);
  EXPECT_TRUE(wait_for_election());
}

TEST_F(LostLogTest, EmptyReplicaIsNotRefilledWithoutALeader) {
  cluster.run_for(1s);
  stop_servers({3, 4, 5});
  cluster.run_for(2s);
  cluster.get_storage().position = {};
  cluster.get_storage().timestamp = 0;
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_storage().position.epoch, Epoch());
  start_sequencers({3, 4, 5});
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_storage().position.epoch != Epoch(); }));
}

}  // namespace
}  // namespace epochgraph
