// Reboots of six sequencers in three failure domains. Durations are simulated.
#include <gmock/gmock.h>

#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

constexpr std::uint32_t kDomainCount = 3;

// Closes the events 1 to 10, and waits until every running member has applied that.
void write_first_events(TestCluster& cluster) {
  cluster.wait_for_leader();
  ASSERT_TRUE(cluster.wait_for_close(cluster.submit_events(1, 10).epoch));
  cluster.run_for(1s);
}

void reboot_sequencers(TestCluster& cluster, absl::FunctionRef<bool(ServerId)> should_reboot) {
  std::vector<ServerId> ids;
  for (const auto& [id, sequencer] : cluster.sequencers) {
    if (should_reboot(id)) ids.push_back(id);
  }
  for (const ServerId id : ids) cluster.cut_power(id);
  cluster.run_for(2s);
  for (const ServerId id : ids) {
    ASSERT_TRUE(cluster.start_sequencer(id));
    ASSERT_TRUE(cluster.sequencers.at(id)->is_recovering());
  }
}

void reboot_all_except(TestCluster& cluster, ServerId absent_member) {
  cluster.cut_power(absent_member);
  reboot_sequencers(cluster, [](ServerId) { return true; });
}

void expect_writes_to_resume(TestCluster& cluster) {
  cluster.wait_for_leader();
  const SubmitReply reply = cluster.submit_events(11, 20);
  EXPECT_EQ(reply.position, 20U);
  EXPECT_TRUE(cluster.wait_for_close(reply.epoch));
}

// The parameter is the id of the sequencer that stays down.
class SixVotersTest : public testing::TestWithParam<std::uint32_t> {};

TEST_P(SixVotersTest, WritesResumeAfterARebootOfAllButOne) {
  // The shorter retention trims the log, so that the members start from a snapshot.
  for (const SequencerSettings& settings :
       {SequencerSettings{}, SequencerSettings{.retention_ms = 300, .snapshot_interval_ms = 100}}) {
    TestCluster cluster({.sequencer_count = 6}, settings, GetParam(), kNewestClusterVersion,
                        kDomainCount);
    write_first_events(cluster);
    cluster.run_for(3s);
    reboot_all_except(cluster, ServerId(GetParam()));
    expect_writes_to_resume(cluster);
  }
}

TEST_P(SixVotersTest, WritesResumeAfterARebootOfADomainWhileOneIsDown) {
  for (std::uint32_t domain = 0; domain < kDomainCount; ++domain) {
    SCOPED_TRACE(domain);
    TestCluster cluster({.sequencer_count = 6}, {}, GetParam(), kNewestClusterVersion,
                        kDomainCount);
    cluster.wait_for_leader();
    cluster.cut_power(ServerId(GetParam()));
    write_first_events(cluster);
    reboot_sequencers(cluster, [&](ServerId id) { return id.value % kDomainCount == domain; });
    expect_writes_to_resume(cluster);
  }
}

// Only 2 and 5 still have the events: 3 and 6 were down, and 1 and 4 return with old disks.
TEST_P(SixVotersTest, RebootWithOldDisksInOneDomainKeepsCommittedEvents) {
  TestCluster cluster({.sequencer_count = 6}, {}, GetParam(), kNewestClusterVersion, kDomainCount);
  cluster.wait_for_leader();
  cluster.run_for(1s);
  std::map<ServerId, SimulatedDisk::Image> old_images;
  for (const ServerId id : {ServerId(1), ServerId(4)})
    old_images[id] = cluster.simulator.get_server(id).disk.take_image();
  for (const ServerId id : {ServerId(3), ServerId(6)}) cluster.cut_power(id);
  write_first_events(cluster);
  while (!cluster.sequencers.empty()) cluster.cut_power(cluster.sequencers.begin()->first);
  for (const auto& [id, image] : old_images)
    cluster.simulator.get_server(id).disk.restore_image(image);
  for (ServerId id(1); id.value <= 6; ++id) {
    if (id.value == GetParam()) continue;
    ASSERT_TRUE(cluster.start_sequencer(id));
  }
  expect_writes_to_resume(cluster);
  for (const auto& [id, storage] : cluster.storages) EXPECT_EQ(storage->last_failure, std::nullopt);
}

TEST_P(SixVotersTest, AddedSixthVoterCountsBeforeTheLogIsTrimmed) {
  TestCluster cluster({.sequencer_count = 5}, {}, GetParam(), kNewestClusterVersion, kDomainCount);
  cluster.wait_for_leader();
  const ServerDescriptor sixth_voter{.id = ServerId(30),
                                     .name = "n30",
                                     .is_sequencer = true,
                                     .address = "n30:1",
                                     .failure_domain = "zone-0"};
  cluster.add_machine(sixth_voter, false);
  ASSERT_EQ(get_error_code(cluster.submit_command(AddServer{sixth_voter})), std::nullopt);
  cluster.run_for(2s);
  write_first_events(cluster);
  reboot_all_except(cluster, GetParam() == 6 ? sixth_voter.id : ServerId(GetParam()));
  expect_writes_to_resume(cluster);
}

INSTANTIATE_TEST_SUITE_P(AbsentMembers, SixVotersTest, testing::Range(1U, 7U));

TEST(SixVotersVersionTest, RebootAtClusterVersion3NeedsAllSix) {
  TestCluster cluster({.sequencer_count = 6}, {}, 1, kThirdClusterVersion, kDomainCount);
  write_first_events(cluster);
  ASSERT_EQ(cluster.get_gateway().catalog.cluster_version, kThirdClusterVersion);
  reboot_all_except(cluster, ServerId(1));
  EXPECT_FALSE(cluster.run_until([&] { return cluster.find_leader().has_value(); }));
  ASSERT_TRUE(cluster.start_sequencer(ServerId(1)));
  expect_writes_to_resume(cluster);
}

}  // namespace
}  // namespace epochgraph
