// Elections and rejoins after damage to several disks, and over slow links. Durations are
// simulated.
#include <gmock/gmock.h>

#include <ranges>
#include <set>

#include "raft/messages.h"
#include "rpc/link_messages.h"
#include "rpc/waiting_work.h"
#include "sequencer/membership/round_trip_monitor.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

constexpr const char* kDirectory = SimulatedServer::kDataDirectory;

SimulatedDisk& get_disk(TestCluster& cluster, ServerId id) {
  return cluster.simulator.get_server(id).disk;
}

// Commits the events 1 to 10 while `down_members` are down, and then cuts the others' power.
void commit_without(TestCluster& cluster, const std::vector<ServerId>& down_members) {
  for (const ServerId id : down_members) cluster.cut_power(id);
  cluster.wait_for_leader();
  ASSERT_TRUE(cluster.wait_for_close(cluster.submit_events(1, 10).epoch));
  cluster.run_for(1s);
  while (!cluster.sequencers.empty()) cluster.cut_power(cluster.sequencers.begin()->first);
}

void expect_wait_for(TestCluster& cluster, ServerId intact_member) {
  EXPECT_FALSE(cluster.run_until([&] { return cluster.find_leader().has_value(); }));
  ASSERT_TRUE(cluster.start_sequencer(intact_member));
  cluster.wait_for_leader();
  EXPECT_EQ(cluster.submit_events(1, 1).position, 10U);
  cluster.run_for(5s);
  for (const auto& [id, storage] : cluster.storages) EXPECT_EQ(storage->last_failure, std::nullopt);
}

// Of five members, 1 and 2 run with old logs and 3 and 4 with empty disks.
void start_without_newest_log(TestCluster& cluster) {
  cluster.wait_for_leader();
  commit_without(cluster, {ServerId(1), ServerId(2)});
  get_disk(cluster, ServerId(3)).restore_image({});
  get_disk(cluster, ServerId(4)).restore_image({});
  for (ServerId id(1); id.value <= 4; ++id) ASSERT_TRUE(cluster.start_sequencer(id));
}

TEST(CampaignGuardTest, TwoEmptyDisksWaitForTheMemberThatHasTheLog) {
  TestCluster cluster({.sequencer_count = 5});
  start_without_newest_log(cluster);
  expect_wait_for(cluster, ServerId(5));
}

TEST(CampaignGuardTest, OverrideOnOldDisksWaitsForTheMemberThatHasTheLog) {
  TestCluster cluster;
  cluster.wait_for_leader();
  const SimulatedDisk::Image old_image = get_disk(cluster, ServerId(2)).take_image();
  commit_without(cluster, {ServerId(1)});
  get_disk(cluster, ServerId(2)).restore_image(old_image);
  for (const ServerId id : {ServerId(1), ServerId(2)}) {
    ASSERT_TRUE(trust_sequencer_directory(get_disk(cluster, id), kDirectory));
    ASSERT_TRUE(cluster.start_sequencer(id));
  }
  expect_wait_for(cluster, ServerId(3));
}

void commit_separately(TestCluster& cluster, std::int64_t first_seq, std::int64_t last_seq) {
  for (std::int64_t seq = first_seq; seq <= last_seq; ++seq)
    ASSERT_TRUE(cluster.wait_for_close(cluster.submit_events(seq, seq).epoch));
}

// Member 1 is down. Stops the others, and starts 1 and 2 with the override, 2 on `old_image`.
void trust_old_image(TestCluster& cluster, const SimulatedDisk::Image& old_image) {
  for (const ServerId id : {ServerId(2), ServerId(3)}) cluster.cut_power(id);
  get_disk(cluster, ServerId(2)).restore_image(old_image);
  for (const ServerId id : {ServerId(1), ServerId(2)}) {
    ASSERT_TRUE(trust_sequencer_directory(get_disk(cluster, id), kDirectory));
    ASSERT_TRUE(cluster.start_sequencer(id));
  }
}

TEST(CampaignGuardTest, CloseRecordsOfAnOldDiskDoNotCountAsEpochs) {
  TestCluster cluster;
  cluster.wait_for_leader();
  cluster.cut_power(ServerId(1));
  cluster.wait_for_leader();
  commit_separately(cluster, 1, 8);
  // Each of these has an epoch and a close record.
  for (int index = 0; index < 100; ++index) {
    const std::uint64_t request_id = cluster.send_events(1, 1, 100, fmt::format("s{}", index));
    ASSERT_TRUE(cluster.wait_for_close(cluster.wait_for_reply(request_id).epoch));
  }
  const SimulatedDisk::Image old_image = get_disk(cluster, ServerId(2)).take_image();
  commit_separately(cluster, 9, 10);
  trust_old_image(cluster, old_image);
  expect_wait_for(cluster, ServerId(3));
}

// Like a process that has just started, a candidate that was cut off has heard no storage server.
TEST(CampaignGuardTest, TrustedVoteWaitsUntilTheCandidateHasHeardTheStorageServers) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    TestCluster cluster({}, {}, seed);
    cluster.wait_for_leader();
    const SimulatedDisk::Image old_image = get_disk(cluster, ServerId(2)).take_image();
    commit_separately(cluster, 1, 5);
    cluster.run_for(500ms);
    cluster.cut_power(ServerId(1));
    cluster.wait_for_leader();
    commit_separately(cluster, 6, 10);
    trust_old_image(cluster, old_image);
    ASSERT_FALSE(cluster.run_until([&] { return cluster.find_leader().has_value(); }));

    const auto drop_messages_of_candidate = [](ServerId sender, ServerId receiver, auto, auto) {
      return sender != ServerId(1) && receiver != ServerId(1);
    };
    cluster.simulator.network.message_filter = drop_messages_of_candidate;
    cluster.run_for(8s + seed * 60ms);
    cluster.simulator.network.message_filter = nullptr;
    expect_wait_for(cluster, ServerId(3));
  }
}

void expect_no_leader_while_muted(TestCluster& cluster, const std::set<ServerId>& muted_servers) {
  cluster.simulator.network.message_filter = [&](ServerId sender, ServerId, MessageType,
                                                 std::string_view) {
    return !muted_servers.contains(sender);
  };
  EXPECT_FALSE(cluster.run_until([&] { return cluster.find_leader().has_value(); }));
  cluster.simulator.network.message_filter = nullptr;
}

std::set<ServerId> list_storage_servers(const TestCluster& cluster) {
  const auto ids = std::views::keys(cluster.storages);
  return {ids.begin(), ids.end()};
}

TEST(CampaignGuardTest, TwoEmptyDisksWaitWhileTheStorageServersAreDown) {
  TestCluster cluster({.sequencer_count = 5});
  start_without_newest_log(cluster);
  expect_no_leader_while_muted(cluster, list_storage_servers(cluster));
  expect_wait_for(cluster, ServerId(5));
}

// The parameter is the number of storage servers that have lost their disks too.
class OldLogTest : public testing::TestWithParam<std::size_t> {};

TEST_P(OldLogTest, AllVotesDoNotElectALogThatIsBehindAReplica) {
  TestCluster cluster({.partition_count = 1});
  cluster.wait_for_leader();
  commit_without(cluster, {ServerId(1)});
  get_disk(cluster, ServerId(2)).restore_image({});
  get_disk(cluster, ServerId(3)).restore_image({});
  for (std::size_t index = 0; index < GetParam(); ++index) cluster.get_storage(index).position = {};
  for (ServerId id(1); id.value <= 3; ++id) ASSERT_TRUE(cluster.start_sequencer(id));
  EXPECT_FALSE(cluster.run_until([&] { return cluster.find_leader().has_value(); }, 30s));
}

INSTANTIATE_TEST_SUITE_P(EmptyReplicaCounts, OldLogTest, testing::Values(0, 1, 2));

TEST(CampaignGuardTest, RebootNeedsNoMoreThanAMajorityOfEachPartition) {
  TestCluster cluster({.partition_count = 1});
  cluster.wait_for_leader();
  commit_without(cluster, {cluster.storages.begin()->first});
  for (ServerId id(1); id.value <= 3; ++id) ASSERT_TRUE(cluster.start_sequencer(id));
  expect_no_leader_while_muted(cluster, {cluster.storages.begin()->first});
  cluster.wait_for_leader();
}

TEST(RejoinTest, SnapshotTransferOutlastsTheTrimInterval) {
  TestCluster cluster({}, {.retention_ms = 300, .snapshot_interval_ms = 100});
  const ServerId leader = cluster.wait_for_leader();
  for (int index = 0; index < 12; ++index) {
    cluster.wait_for_reply(cluster.send_events(1, 100'000, 0, fmt::format("stream{}", index)));
  }
  cluster.run_for(3s);
  const ServerId follower(leader.value % 3 + 1);
  cluster.cut_power(follower);
  get_disk(cluster, follower).restore_image({});
  // The snapshot has 4.8 MB. Each chunk is delayed, and the log grows by that size meanwhile.
  Duration next_chunk_time{};
  cluster.simulator.network.message_filter = [&](ServerId, ServerId, MessageType type,
                                                 std::string_view) {
    const Duration now = cluster.simulator.scheduler.get_elapsed_time();
    if (type != raft::SnapshotChunk::kType) return true;
    if (now < next_chunk_time) return false;
    next_chunk_time = now + 1s;
    return true;
  };
  ASSERT_TRUE(cluster.start_sequencer(follower));
  const std::string value(512 << 10, 'x');
  for (int round = 0; round < 100 && cluster.sequencers[follower]->is_recovering(); ++round) {
    cluster.submit_command(UpdateMetadata{.updates = {{"padding", value}}});
    cluster.run_for(200ms);
  }
  EXPECT_FALSE(cluster.sequencers[follower]->is_recovering());
  cluster.simulator.network.message_filter = nullptr;
}

TEST(RejoinTest, StartWaitsForDiskSpace) {
  TestCluster cluster({}, {.retention_ms = 300, .snapshot_interval_ms = 100});
  const ServerId follower(cluster.wait_for_leader().value % 3 + 1);
  cluster.submit_events(1, 5000);
  cluster.run_for(3s);
  cluster.cut_power(follower);
  // As after a crash during the installation of a snapshot, so that the start must write.
  SimulatedDisk& disk = get_disk(cluster, follower);
  SimulatedDisk::Image image = disk.take_image();
  std::erase_if(image.files,
                [](const auto& file) { return file.first.find("/log/") != std::string::npos; });
  disk.restore_image(image);
  disk.set_capacity(0);
  ASSERT_TRUE(cluster.start_sequencer(follower));
  cluster.run_for(3s);
  disk.set_capacity(std::nullopt);
  cluster.wait_for_leader();
}

TEST(RejoinTest, FollowerReportsThatItsDiskIsFull) {
  TestCluster cluster;
  const ServerId follower(cluster.wait_for_leader().value % 3 + 1);
  const auto has_waiting_work = [&] {
    MetricSamples samples;
    cluster.sequencers[follower]->collect_metrics(samples);
    return std::ranges::count(samples, kWaitingWorkMetric, &MetricSample::name) != 0;
  };
  EXPECT_FALSE(has_waiting_work());
  get_disk(cluster, follower).set_capacity(0);
  cluster.submit_events(1, 5000);
  EXPECT_TRUE(cluster.run_until(has_waiting_work));
  get_disk(cluster, follower).set_capacity(std::nullopt);
  EXPECT_TRUE(cluster.run_until([&] { return !has_waiting_work(); }));
}

TEST(GatewayFeedTest, BoundsTheBytesOfAnUpdate) {
  TestCluster cluster;
  cluster.wait_for_leader();
  const std::string padding(512 << 10, 'x');
  for (int index = 0; index < 20; ++index) {
    cluster.submit_command(UpdateMetadata{.updates = {{"key", padding + std::to_string(index)}}});
  }
  std::size_t max_update_bytes = 0;
  cluster.simulator.network.message_filter = [&](ServerId, ServerId, MessageType type,
                                                 std::string_view payload) {
    if (type == FeedUpdate::kType) max_update_bytes = std::max(max_update_bytes, payload.size());
    return true;
  };
  SimulatedServer& server = cluster.simulator.get_server(ServerId(5));
  server.kill_process();
  server.start_process();
  FakeGateway& gateway = server.add_role<FakeGateway>();
  EXPECT_TRUE(cluster.run_until([&] { return gateway.metadata["key"] == padding + "19"; }));
  EXPECT_LT(max_update_bytes, 2U << 20);
  cluster.simulator.network.message_filter = nullptr;
}

// Returns true if the leadership moves while the marks of so many of two gateways are 1 s late.
bool does_leader_resign(std::size_t delayed_gateway_count) {
  TestCluster cluster;
  const ServerId leader = cluster.wait_for_leader();
  for (int round = 0; round < 200 && cluster.sequencers[leader]->is_leader(); ++round) {
    for (std::size_t index = 0; index < cluster.gateways.size(); ++index) {
      const Duration delay = round >= 100 && index < delayed_gateway_count ? 1s : 0s;
      cluster.gateways[index]->send_message(
          leader, SubmissionMark{1, cluster.simulator.scheduler.get_elapsed_time() - delay});
    }
    cluster.run_for(kSubmissionMarkInterval);
  }
  return cluster.wait_for_leader() != leader;
}

// Returns true if the leadership moves while the round trips with one member seem 300 ms longer.
bool does_delay_move_leader(bool is_leader_delayed) {
  TestCluster cluster;
  const ServerId leader = cluster.wait_for_leader();
  const ServerId delayed = is_leader_delayed ? leader : ServerId(leader.value % 3 + 1);
  bool is_resending = false;
  Simulator& simulator = cluster.simulator;
  simulator.network.message_filter = [&](ServerId sender, ServerId receiver, MessageType type,
                                         std::string_view payload) {
    if (is_resending || type != MemberPong::kType || (sender != delayed && receiver != delayed))
      return true;
    simulator.scheduler.schedule_task(
        300ms, [&, sender, receiver, pong = *decode_from_string<MemberPong>(payload)] {
          is_resending = true;
          simulator.get_server(sender).get_context().messenger.send_message(receiver, pong);
          is_resending = false;
        });
    return false;
  };
  cluster.run_for(20s);
  simulator.network.message_filter = nullptr;
  return cluster.wait_for_leader() != leader;
}

TEST(RoundTripTest, LeaderResignsIfAnotherMemberIsMuchCloserToAMajority) {
  EXPECT_FALSE(does_delay_move_leader(false));
  EXPECT_TRUE(does_delay_move_leader(true));
}

TEST(InboundLinkTest, LeaderResignsIfMostGatewaysReachItLate) {
  EXPECT_FALSE(does_leader_resign(0));
  EXPECT_FALSE(does_leader_resign(1));
  EXPECT_TRUE(does_leader_resign(2));
}

}  // namespace
}  // namespace epochgraph
