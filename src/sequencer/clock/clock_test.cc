// Epoch time while the wall clocks of all sequencers step.
#include <gmock/gmock.h>

#include <span>

#include "format/sequencer_files.h"
#include "rpc/metadata/unconfirmed_time.h"
#include "sequencer/clock/clock_filter.h"
#include "sequencer/clock/epoch_clock.h"
#include "sequencer/membership/peer_exchange.h"
#include "sequencer/test_cluster.h"
#include "wal/chunk_file.h"

namespace epochgraph {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Duration kWeek = std::chrono::days(7);
constexpr Duration kYear = std::chrono::days(365);
constexpr std::array kMembers{ServerId(1), ServerId(2), ServerId(3)};
constexpr const char* kClockPath = "/data/sequencer/clock";

class ClockTest : public testing::Test {
 protected:
  ClockTest() { cluster.wait_for_leader(); }

  void set_offset(Duration offset) {
    for (const ServerId id : kMembers) {
      cluster.simulator.get_server(id).conditions.wall_clock_offset = offset;
    }
  }
  TimestampMs get_true_time() {
    return SimulatedLoop::kStartWallTime + cluster.simulator.scheduler.get_elapsed_time() / 1ms;
  }
  void expect_epoch_time(Duration expected_offset, Duration max_lag = 100ms) {
    const TimestampMs lag_ms =
        get_true_time() + expected_offset / 1ms - cluster.get_storage().timestamp;
    EXPECT_THAT(lag_ms, testing::AllOf(testing::Ge(0), testing::Le(max_lag / 1ms)));
  }
  void restart_sequencers(std::span<const ServerId> ids = kMembers, Duration downtime = {}) {
    for (const ServerId id : ids) cluster.cut_power(id);
    cluster.run_for(downtime);
    for (const ServerId id : ids) EXPECT_TRUE(cluster.start_sequencer(id));
    cluster.wait_for_leader();
    cluster.run_for(2s);
  }
  void write_clock_file_of_earlier_boot(ServerId id) {
    EXPECT_TRUE(write_checked_file(
        cluster.simulator.get_server(id).disk, kClockPath, {"EGSEQCLK"},
        encode_to_string(format::StoredClockFile{"earlier", 0, get_true_time()})));
  }
  // Afterwards a member adopts a step of up to 2 minutes, which may be the downtime of the reboot.
  void reboot_members_during_step() {
    set_offset(2min);
    for (const ServerId id : kMembers) write_clock_file_of_earlier_boot(id);
    restart_sequencers();
    set_offset(0s);
    cluster.run_for(3s);
  }
  bool is_time_unconfirmed() {
    return testing::Value(cluster.fetch_status().clock_problems,
                          testing::Contains(HasSubstr(std::string(kTimeConfirmationAdvice))));
  }

  TestCluster cluster;
};

TEST_F(ClockTest, BriefStepChangesNothingAndIsReported) {
  for (const Duration offset : {Duration(5s), Duration(-1min), Duration(1h), -kWeek, kYear}) {
    set_offset(offset);
    cluster.run_for(3s);
    expect_epoch_time(0s);
    ClusterStatusReply status = cluster.fetch_status();
    EXPECT_THAT(status.clock_problems, SizeIs(3));
    EXPECT_THAT(status.clock_problems, Each(HasSubstr(offset > 0s ? "ahead" : "behind")));
    EXPECT_LT(std::abs(status.sequencers[0].clock.skew_ms - offset / 1ms), 10);
    set_offset(0s);
    cluster.run_for(1s);
    expect_epoch_time(0s);
    status = cluster.fetch_status();
    EXPECT_THAT(status.clock_problems, IsEmpty());
    EXPECT_LE(std::abs(status.sequencers[0].clock.recent_step_ms - offset / 1ms), 1);
  }
}

TEST_F(ClockTest, RepeatedStepsDoNotAddUp) {
  for (int count = 0; count < 10; ++count) {
    set_offset(count % 2 == 0 ? 3s : 0s);
    cluster.run_for(count % 2 == 0 ? 2s : 100ms);
  }
  expect_epoch_time(0s);
}

TEST_F(ClockTest, ElectionAndRestartDuringStepChangeNothing) {
  set_offset(kWeek);
  restart_sequencers(std::array{cluster.wait_for_leader()}, 2s);
  expect_epoch_time(0s);
  restart_sequencers(kMembers, 40s);
  expect_epoch_time(0s);
}

TEST_F(ClockTest, RestartDuringBackwardStepChangesNothing) {
  set_offset(-kWeek);
  restart_sequencers(kMembers, 2s);
  cluster.run_for(10s);
  expect_epoch_time(0s);
}

// Epoch time removes edges, and a wrong time server causes the same step as a pause of all hosts.
TEST_F(ClockTest, SmallStepOfRunningClocksNeedsConfirmation) {
  for (const Duration step : {Duration(4s), Duration(55s), Duration(9min)}) {
    set_offset(step);
    cluster.run_for(std::min<Duration>(step, 30s) + 3s);
    EXPECT_TRUE(is_time_unconfirmed());
    restart_sequencers();
    cluster.run_for(40s);
    expect_epoch_time(0s);
    set_offset(0s);
    cluster.run_for(1s);
    EXPECT_THAT(cluster.fetch_status().clock_problems, IsEmpty());
  }
}

TEST_F(ClockTest, LeaderChangeDoesNotRestartTheDelayOfAStep) {
  set_offset(5min);
  cluster.run_for(20s);
  SimulatedLoop& loop = cluster.simulator.get_server(cluster.wait_for_leader()).get_loop();
  loop.pause_tasks();
  cluster.run_for(3s);
  loop.resume_tasks();
  cluster.run_for(3s);
  EXPECT_FALSE(is_time_unconfirmed());
  cluster.run_for(8s);
  EXPECT_TRUE(is_time_unconfirmed());
}

TEST_F(ClockTest, SmallStepAtARebootIsAdoptedAndSurvivesRestart) {
  reboot_members_during_step();
  set_offset(55s);
  cluster.run_for(29s);
  expect_epoch_time(0s);
  cluster.run_for(2s);
  expect_epoch_time(55s);
  restart_sequencers();
  expect_epoch_time(55s);
  EXPECT_FALSE(is_time_unconfirmed());
}

TEST_F(ClockTest, SmallStepAtSuccessiveRebootsNeedsConfirmation) {
  for (const ServerId id : kMembers) {
    cluster.simulator.get_server(id).conditions.wall_clock_offset = 5min;
    write_clock_file_of_earlier_boot(id);
    restart_sequencers(std::array{id});
    cluster.run_for(40s);
    expect_epoch_time(0s);
  }
  EXPECT_TRUE(is_time_unconfirmed());
  set_offset(0s);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.fetch_status().clock_problems, IsEmpty());
}

TEST_F(ClockTest, SmallStepAtARebootOfTheMajorityNeedsConfirmation) {
  const auto rebooted_members = std::span(kMembers).first(2);
  for (const Duration step : {Duration(40s), Duration(5min)}) {
    cluster.run_for(2s);
    set_offset(step);
    for (const ServerId id : rebooted_members) write_clock_file_of_earlier_boot(id);
    restart_sequencers(rebooted_members, 90s);
    cluster.run_for(10s);
    // The measured time outlasts its source.
    cluster.cut_power(kMembers[2]);
    cluster.run_for(40s);
    expect_epoch_time(0s, 1s);
    EXPECT_TRUE(is_time_unconfirmed());
    set_offset(0s);
    restart_sequencers(std::span(kMembers).last(1));
    EXPECT_THAT(cluster.fetch_status().clock_problems, IsEmpty());
  }
}

// An election can end before the next PeerUpdate of the member that has kept running.
TEST_F(ClockTest, RebootedLeaderWaitsForTheClockOfARunningMember) {
  const ServerId running_member = kMembers.back();
  const auto rebooted_members = std::span(kMembers).first(2);
  cluster.run_for(2s);
  cluster.sequencers[running_member]->withdraw_candidacy();
  set_offset(40s);
  cluster.simulator.network.message_filter = [&](ServerId sender, ServerId, MessageType type,
                                                 std::string_view) {
    return sender != running_member || type != PeerUpdate::kType;
  };
  for (const ServerId id : rebooted_members) {
    write_clock_file_of_earlier_boot(id);
    cluster.cut_power(id);
  }
  cluster.run_for(1s);
  ASSERT_TRUE(trust_sequencer_directory(cluster.simulator.get_server(kMembers.front()).disk,
                                        SimulatedServer::kDataDirectory));
  for (const ServerId id : rebooted_members) ASSERT_TRUE(cluster.start_sequencer(id));
  ASSERT_TRUE(cluster.run_until([&] {
    return std::ranges::any_of(rebooted_members,
                               [&](ServerId id) { return cluster.sequencers[id]->is_leader(); });
  }));
  cluster.run_for(100ms);
  cluster.simulator.network.message_filter = nullptr;
  cluster.run_for(40s);
  expect_epoch_time(0s, 1s);
  EXPECT_TRUE(is_time_unconfirmed());
}

TEST_F(ClockTest, SlowCommitsAfterARebootOfTheMajorityNeedNoConfirmation) {
  const auto rebooted_members = std::span(kMembers).first(2);
  const auto set_disk_latency = [&](Duration latency) {
    for (const ServerId id : rebooted_members) {
      MachineConditions& conditions = cluster.simulator.get_server(id).conditions;
      conditions.min_disk_latency = conditions.max_disk_latency = latency;
    }
  };
  cluster.run_for(2s);
  for (const ServerId id : rebooted_members) write_clock_file_of_earlier_boot(id);
  set_disk_latency(2500ms);
  for (const ServerId id : rebooted_members) cluster.cut_power(id);
  cluster.run_for(5min);
  for (const ServerId id : rebooted_members) ASSERT_TRUE(cluster.start_sequencer(id));
  cluster.run_for(40s);
  set_disk_latency(1ms);
  cluster.run_for(40s);
  expect_epoch_time(0s);
  EXPECT_FALSE(is_time_unconfirmed());
}

TEST_F(ClockTest, SlowCommitsAfterAShortPowerCutNeedNoConfirmation) {
  const auto set_disk_latency = [&](Duration latency) {
    for (const ServerId id : kMembers) {
      MachineConditions& conditions = cluster.simulator.get_server(id).conditions;
      conditions.min_disk_latency = conditions.max_disk_latency = latency;
    }
  };
  for (const ServerId id : kMembers) write_clock_file_of_earlier_boot(id);
  set_disk_latency(2500ms);
  for (const ServerId id : kMembers) cluster.cut_power(id);
  cluster.run_for(10s);
  for (const ServerId id : kMembers) ASSERT_TRUE(cluster.start_sequencer(id));
  cluster.run_for(40s);
  set_disk_latency(1ms);
  cluster.run_for(40s);
  expect_epoch_time(0s);
  EXPECT_FALSE(is_time_unconfirmed());
}

TEST_F(ClockTest, PersistentLargeStepIsUnconfirmedUntilTheClocksReturn) {
  set_offset(1h);
  cluster.run_for(29s);
  EXPECT_FALSE(is_time_unconfirmed());
  cluster.run_for(15s);
  expect_epoch_time(0s);
  EXPECT_TRUE(is_time_unconfirmed());
  restart_sequencers();
  expect_epoch_time(0s);
  EXPECT_TRUE(is_time_unconfirmed());
  set_offset(0s);
  cluster.run_for(1s);
  expect_epoch_time(0s);
  EXPECT_THAT(cluster.fetch_status().clock_problems, IsEmpty());
}

TEST_F(ClockTest, StoppedMemberDoesNotVoteForItsStep) {
  reboot_members_during_step();
  const ServerId leader = cluster.wait_for_leader();
  const ServerId follower(leader.value % 3 + 1);
  cluster.simulator.get_server(follower).conditions.wall_clock_offset = 55s;
  cluster.run_for(33s);
  cluster.cut_power(follower);
  cluster.simulator.get_server(leader).conditions.wall_clock_offset = 55s;
  cluster.run_for(33s);
  expect_epoch_time(0s);
}

TEST_F(ClockTest, MemberWithACorrectedClockDoesNotVoteForItsFormerStep) {
  for (const bool is_restarted : {true, false}) {
    reboot_members_during_step();
    const ServerId leader = cluster.wait_for_leader();
    SimulatedServer& follower = cluster.simulator.get_server(ServerId(leader.value % 3 + 1));
    follower.conditions.wall_clock_offset = 55s;
    cluster.run_for(33s);
    is_restarted ? cluster.cut_power(ServerId(leader.value % 3 + 1))
                 : follower.get_loop().pause_tasks();
    follower.conditions.wall_clock_offset = 0s;
    cluster.simulator.get_server(leader).conditions.wall_clock_offset = 55s;
    cluster.run_for(33s);
    if (is_restarted) {
      ASSERT_TRUE(cluster.start_sequencer(ServerId(leader.value % 3 + 1)));
    } else {
      follower.get_loop().resume_tasks();
    }
    cluster.run_for(3s);
    expect_epoch_time(0s);
    set_offset(0s);
    cluster.run_for(33s);
  }
}

// TestCluster keeps no restart records, so the two members need the override.
TEST_F(ClockTest, OneWrongClockChangesNothingIfTheLeaderNeverHeardTheThirdMember) {
  cluster.run_for(1s);
  for (const ServerId id : kMembers) cluster.cut_power(id);
  const auto running_members = std::span(kMembers).first(2);
  for (const ServerId id : running_members) {
    ASSERT_TRUE(trust_sequencer_directory(cluster.simulator.get_server(id).disk,
                                          SimulatedServer::kDataDirectory));
    ASSERT_TRUE(cluster.start_sequencer(id));
  }
  cluster.wait_for_leader();
  for (const ServerId id : running_members) {
    for (const Duration offset : {-kWeek, Duration(55s)}) {
      cluster.simulator.get_server(id).conditions.wall_clock_offset = offset;
      cluster.run_for(40s);
      expect_epoch_time(0s);
      EXPECT_FALSE(is_time_unconfirmed());
      set_offset(0s);
      cluster.run_for(35s);
    }
  }
}

TEST_F(ClockTest, ClockThatWasWrongBeforeTheRestartChangesNothing) {
  const auto running_members = std::span(kMembers).first(2);
  for (const ServerId wrong_member : running_members) {
    cluster.simulator.get_server(wrong_member).conditions.wall_clock_offset = -kWeek;
    cluster.run_for(35s);
    for (const ServerId id : kMembers) cluster.cut_power(id);
    cluster.run_for(5s);
    for (const ServerId id : running_members) {
      ASSERT_TRUE(trust_sequencer_directory(cluster.simulator.get_server(id).disk,
                                            SimulatedServer::kDataDirectory));
      ASSERT_TRUE(cluster.start_sequencer(id));
    }
    // The second election moves the leadership, so that each member leads once.
    for (int round = 0; round < 2; ++round) {
      const ServerId leader = cluster.wait_for_leader();
      cluster.run_for(40s);
      expect_epoch_time(0s);
      EXPECT_FALSE(is_time_unconfirmed());
      if (round == 0) cluster.sequencers[leader]->withdraw_candidacy();
      cluster.run_for(1s);
    }
    set_offset(0s);
    ASSERT_TRUE(cluster.start_sequencer(kMembers.back()));
    cluster.run_for(35s);
  }
}

// A leader whose monotonic clock stood still for 55 s sees the same readings.
TEST_F(ClockTest, StoppedMemberDoesNotDoubleTheVoteOfALateLeader) {
  reboot_members_during_step();
  const ServerId leader = cluster.wait_for_leader();
  const ServerId follower(leader.value % 3 + 1);
  cluster.cut_power(ServerId(follower.value % 3 + 1));
  cluster.simulator.get_server(follower).conditions.wall_clock_offset = 55s;
  cluster.run_for(33s);
  expect_epoch_time(0s);
  cluster.simulator.get_server(leader).conditions.wall_clock_offset = 55s;
  cluster.run_for(500ms);
  expect_epoch_time(55s);
}

TEST_F(ClockTest, SlowClockDoesNotHideAnOutageFromARebootedMember) {
  cluster.simulator.get_server(kMembers[0]).conditions.wall_clock_offset = -1h;
  cluster.run_for(33s);
  cluster.cut_power(kMembers[1]);
  cluster.cut_power(kMembers[2]);
  write_clock_file_of_earlier_boot(kMembers[2]);
  ASSERT_TRUE(cluster.start_sequencer(kMembers[2]));
  cluster.run_for(65s);
  ASSERT_TRUE(cluster.start_sequencer(kMembers[1]));
  cluster.wait_for_leader();
  cluster.run_for(2s);
  expect_epoch_time(0s);
}

TEST_F(ClockTest, UpdatesFromBeforeAPauseDoNotHoldTheTimeBack) {
  const ServerId paused_member = cluster.wait_for_leader();
  const ServerId stopped_member(paused_member.value % 3 + 1);
  const ServerId slow_member(stopped_member.value % 3 + 1);
  cluster.simulator.get_server(slow_member).conditions.wall_clock_offset = -1h;
  cluster.run_for(33s);
  cluster.simulator.get_server(paused_member).get_loop().pause_tasks();
  cluster.run_for(200ms);
  cluster.cut_power(stopped_member);
  cluster.run_for(40s);
  cluster.simulator.get_server(paused_member).get_loop().resume_tasks();
  cluster.run_for(2s);
  if (cluster.wait_for_leader() == slow_member)
    cluster.sequencers[slow_member]->withdraw_candidacy();
  cluster.run_for(10s);
  ASSERT_EQ(cluster.wait_for_leader(), paused_member);
  expect_epoch_time(0s);
}

TEST_F(ClockTest, OperatorConfirmsStepWithTheTime) {
  set_offset(kYear);
  cluster.run_for(1s);
  EXPECT_EQ(get_error_code(cluster.submit_command(ConfirmTime{get_true_time()})),
            ErrorCode::kInvalidRequest);
  expect_epoch_time(0s);
  EXPECT_EQ(get_error_code(cluster.submit_command(ConfirmTime{get_true_time() + kYear / 1ms})),
            std::nullopt);
  cluster.run_for(1s);
  expect_epoch_time(kYear);
  EXPECT_THAT(cluster.fetch_status().clock_problems, IsEmpty());
}

TEST_F(ClockTest, ShortDowntimeAcrossRebootIsTrusted) {
  for (const ServerId id : kMembers) write_clock_file_of_earlier_boot(id);
  restart_sequencers(kMembers, 40s);
  expect_epoch_time(0s);
  EXPECT_THAT(cluster.fetch_status().clock_problems, IsEmpty());
}

TEST_F(ClockTest, LongDowntimeAcrossRebootNeedsConfirmation) {
  for (const ServerId id : kMembers) write_clock_file_of_earlier_boot(id);
  set_offset(kWeek);
  restart_sequencers();
  // The duration of the restart itself is unknown.
  expect_epoch_time(0s, 2s);
  EXPECT_TRUE(is_time_unconfirmed());
  cluster.run_for(35s);
  expect_epoch_time(0s, 2s);
  EXPECT_EQ(get_error_code(cluster.submit_command(ConfirmTime{get_true_time() + kWeek / 1ms})),
            std::nullopt);
  cluster.run_for(1s);
  expect_epoch_time(kWeek);
  EXPECT_THAT(cluster.fetch_status().clock_problems, IsEmpty());
}

// Also the first start on data of release 0.1.0.
TEST_F(ClockTest, WrongClocksAtAStartWithoutClockFilesChangeNothing) {
  for (const ServerId id : kMembers) {
    SimulatedDisk& disk = cluster.simulator.get_server(id).disk;
    ASSERT_TRUE(disk.remove_file(kClockPath) && disk.sync_directory("/data/sequencer"));
  }
  set_offset(kYear);
  restart_sequencers();
  EXPECT_TRUE(is_time_unconfirmed());
  set_offset(0s);
  cluster.run_for(5s);
  expect_epoch_time(0s);
  EXPECT_THAT(cluster.fetch_status().clock_problems, IsEmpty());
}

TEST_F(ClockTest, ClocksBehindTheLogAfterARebootLeaveTheTimeUnconfirmed) {
  for (const ServerId id : kMembers) write_clock_file_of_earlier_boot(id);
  set_offset(-kYear);
  restart_sequencers();
  EXPECT_TRUE(is_time_unconfirmed());
  set_offset(0s);
  cluster.run_for(5s);
  expect_epoch_time(0s);
  EXPECT_FALSE(is_time_unconfirmed());
}

TEST_F(ClockTest, OneVerifiedClockDoesNotHideALateTime) {
  const auto rebooted_members = std::span(kMembers).first(2);
  for (const ServerId id : rebooted_members) cluster.cut_power(id);
  cluster.run_for(5min);
  for (const ServerId id : rebooted_members) {
    write_clock_file_of_earlier_boot(id);
    cluster.simulator.get_server(id).conditions.wall_clock_offset = -kYear;
  }
  for (const ServerId id : rebooted_members) ASSERT_TRUE(cluster.start_sequencer(id));
  cluster.wait_for_leader();
  cluster.run_for(2s);
  EXPECT_TRUE(is_time_unconfirmed());
}

TEST_F(ClockTest, RestartBeforeJoiningDoesNotVerifyAClock) {
  set_offset(kWeek);
  for (const ServerId id : kMembers) write_clock_file_of_earlier_boot(id);
  for (const ServerId id : kMembers) cluster.cut_power(id);
  for (const ServerId id : kMembers) {
    ASSERT_TRUE(cluster.start_sequencer(id));
    cluster.run_for(100ms);
    cluster.cut_power(id);
  }
  for (const ServerId id : kMembers) ASSERT_TRUE(cluster.start_sequencer(id));
  cluster.wait_for_leader();
  cluster.run_for(2s);
  expect_epoch_time(0s, 3s);
}

TEST_F(ClockTest, MembersThatRebootDuringStepTakeTheTimeOfTheGroup) {
  set_offset(kWeek);
  for (const ServerId id : kMembers) {
    write_clock_file_of_earlier_boot(id);
    restart_sequencers(std::array{id});
  }
  expect_epoch_time(0s, 200ms);
}

TEST_F(ClockTest, EpochTimeAheadOfTheClocksRunsAtHalfSpeedAndRecovers) {
  set_offset(-kYear);
  cluster.run_for(31s);
  const TimestampMs start_time = cluster.get_storage().timestamp;
  cluster.run_for(4s);
  EXPECT_LT(std::abs(cluster.get_storage().timestamp - start_time - 2000), 100);
  EXPECT_THAT(cluster.fetch_status().clock_problems, testing::Contains(HasSubstr("behind")));
  set_offset(0s);
  cluster.run_for(8s);
  expect_epoch_time(0s);
}

class TimeOffsetTest : public ClockTest {
 protected:
  void power_off_hosts(Duration downtime) {
    cluster.run_for(1s);
    for (const ServerId id : kMembers) {
      cluster.cut_power(id);
      write_clock_file_of_earlier_boot(id);
    }
    cluster.run_for(downtime);
  }
  void start_members(std::span<const ServerId> ids) {
    for (const ServerId id : ids) ASSERT_TRUE(cluster.start_sequencer(id));
    cluster.run_for(5s);
  }
  // Checks that the read time increases, and is the true time, in the epochs of `duration`.
  void check_read_times(Duration duration) {
    const FakeGateway& gateway = cluster.get_gateway();
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      const std::optional<Epoch> previous_epoch = gateway.epoch;
      const TimestampMs previous_time = get_read_time();
      cluster.run_for(1ms);
      if (gateway.epoch == previous_epoch) continue;
      ASSERT_GT(get_read_time(), previous_time);
      ASSERT_LT(get_read_time() - get_true_time(), 100);
    }
    EXPECT_LT(get_true_time() - get_read_time(), 100);
  }
  TimestampMs get_read_time() {
    FakeGateway& gateway = cluster.get_gateway();
    return gateway.timestamp +
           parse_time_offset(gateway.metadata[std::string(kUnconfirmedTimeKey)]);
  }
};

TEST_F(TimeOffsetTest, ReadTimeIsContinuousWhenEpochTimeAdoptsASmallGap) {
  power_off_hosts(5min);
  start_members(kMembers);
  EXPECT_TRUE(is_time_unconfirmed());
  check_read_times(1s);
  check_read_times(30s);
  expect_epoch_time(0s);
  EXPECT_THAT(cluster.fetch_status().clock_problems, IsEmpty());
}

TEST_F(TimeOffsetTest, ReadTimeSurvivesAnElectionAndOneWrongClock) {
  power_off_hosts(20min);
  start_members(kMembers);
  const ServerId stopped_member = cluster.wait_for_leader();
  cluster.cut_power(stopped_member);
  check_read_times(5s);
  for (const ServerId id : kMembers) {
    for (const Duration error : {Duration(-20min), Duration(-1min), Duration(1h)}) {
      cluster.simulator.get_server(id).conditions.wall_clock_offset = error;
      check_read_times(2s);
    }
    set_offset(0s);
    check_read_times(1s);
  }
}

TEST_F(TimeOffsetTest, SilentMembersDoNotConfirmTheTime) {
  power_off_hosts(20min);
  start_members(kMembers);
  const ServerId leader = cluster.wait_for_leader();
  cluster.simulator.network.message_filter = [&](ServerId, ServerId receiver, MessageType type,
                                                 std::string_view) {
    return receiver != leader || type != PeerUpdate::kType;
  };
  check_read_times(3s);
  cluster.simulator.network.message_filter = nullptr;
  check_read_times(1s);
  EXPECT_TRUE(is_time_unconfirmed());
}

TEST_F(TimeOffsetTest, StatusWithoutALeaderReportsOnlyTrueSkew) {
  // The first entries reach a snapshot, so a member knows an epoch time without a leader.
  cluster.run_for(150s);
  power_off_hosts(80s);
  for (const ServerId id : std::span(kMembers).first(2)) {
    start_members(std::array{id});
    ASSERT_FALSE(cluster.find_leader());
    cluster.get_gateway().hint.leader = kMembers[0];
    const ClusterStatusReply status = cluster.fetch_status();
    ASSERT_GT(status.committed_epoch, Epoch());
    EXPECT_THAT(status.clock_problems, Each(testing::Not(HasSubstr("clock skew"))));
    EXPECT_LT(std::abs(status.sequencers[0].clock.skew_ms), 100);
  }
  cluster.simulator.get_server(kMembers[1]).conditions.wall_clock_offset = 1min;
  cluster.run_for(1s);
  EXPECT_THAT(cluster.fetch_status().clock_problems,
              testing::Contains(HasSubstr("n2 is 60 s ahead")));
}

TEST(TimeStateTest, MetadataHasAStableFormat) {
  const std::vector<MetadataUpdate> updates = make_time_updates({}, {true, 65'000, 65'000}, true);
  ASSERT_THAT(updates, SizeIs(2));
  EXPECT_EQ(updates[0].key, "clock/unconfirmed");
  EXPECT_EQ(updates[1].key, "clock/last_offset");
  EXPECT_THAT(updates, Each(testing::Field(&MetadataUpdate::value, "65000")));
}

TEST(NewClusterClockTest, SlowMinorityThatStartsFirstDoesNotSetTheTime) {
  for (const std::uint32_t member_count : {3U, 5U}) {
    TestCluster cluster({.sequencer_count = member_count});
    for (ServerId id(1); id.value <= member_count; ++id) cluster.cut_power(id);
    for (ServerId id(1); id.value <= member_count; ++id) {
      SimulatedDisk& disk = cluster.simulator.get_server(id).disk;
      ASSERT_TRUE(disk.remove_file(kClockPath));
      if (id.value <= member_count / 2)
        cluster.simulator.get_server(id).conditions.wall_clock_offset = -3h;
      ASSERT_TRUE(cluster.start_sequencer(id));
      cluster.run_for(2s);
    }
    cluster.wait_for_leader();
    cluster.run_for(1s);
    const TimestampMs true_time =
        SimulatedLoop::kStartWallTime + cluster.simulator.scheduler.get_elapsed_time() / 1ms;
    EXPECT_LT(std::abs(true_time - cluster.get_storage().timestamp), 1000) << member_count;
  }
}

class EdgeTimeTest : public ClockTest {
 protected:
  void create_edge_type(Duration ttl) {
    Schema schema = cluster.catalog->schema;
    EdgeTypeDefinition& type = schema.edge_types.emplace_back();
    type.name = "E";
    type.endpoints = {{LabelId(), LabelId()}};
    type.properties = {{"at", ScalarType::kTimestamp}};
    type.ttl = TtlDefinition{PropertyId(), ttl / 1ms, fmt::format("PT{}S", ttl / 1s)};
    ASSERT_EQ(get_error_code(cluster.submit_command(ExtendSchema{schema})), std::nullopt);
  }
  // The edge's time is the true time plus `offset`.
  std::optional<ErrorCode> submit_edge(Duration offset) {
    const NodeReference node{LabelId(), Scalar::make_int(1)};
    std::string records;
    append_record(
        {.operation = Operation::kUpsertEdge,
         .node = node,
         .target = node,
         .properties = {{PropertyId(), Scalar::make_timestamp(get_true_time() + offset / 1ms)}}},
        records);
    return get_error_code(cluster.wait_for_reply(
        cluster.send_request(SubmitBatch{.timeout = 2s,
                                         .stream = fmt::format("s{}", ++stream_count_),
                                         .last_position = 1,
                                         .records = records})));
  }

 private:
  int stream_count_ = 0;
};

TEST_F(EdgeTimeTest, EdgeThatWouldExpireEarlyIsRefusedRightAfterACorrection) {
  create_edge_type(kWeek);
  set_offset(-kYear);
  cluster.run_for(500ms);
  EXPECT_EQ(submit_edge(-kYear), ErrorCode::kUnavailable);
  // Its producer agrees with epoch time, or it has expired by both times.
  EXPECT_EQ(submit_edge(0s), std::nullopt);
  EXPECT_EQ(submit_edge(-2 * kYear), std::nullopt);
}

TEST_F(EdgeTimeTest, ShortTtlIsProtectedUntilTheClocksHaveCaughtUp) {
  create_edge_type(10s);
  set_offset(-50s);
  for (const Duration delay : {1s, 40s, 60s}) {
    cluster.run_for(delay);
    EXPECT_EQ(submit_edge(-50s), ErrorCode::kUnavailable);
  }
  cluster.run_for(40s);
  EXPECT_EQ(submit_edge(-50s), std::nullopt);
}

TEST(EpochClockTest, FrequentEpochsDoNotOutrunTheClocks) {
  constexpr TimestampMs kStartTime = SimulatedLoop::kStartWallTime;
  EpochClock clock;
  for (MonotonicTime now; now < MonotonicTime(10s);
       now = std::max(now + 500us, clock.get_min_seal_time())) {
    const TimestampMs time = kStartTime + now.time_since_epoch() / 1ms;
    ASSERT_LT(clock.advance_timestamp({time, time, time}, 0, now) - time, 25);
  }
}

TEST(EpochClockTest, NewLeaderKeepsAGapThatTheRunningVotersDoNotExclude) {
  constexpr TimestampMs kTime = SimulatedLoop::kStartWallTime;
  for (const std::int64_t gap_ms : {8h / 1ms, -5min / 1ms, std::int64_t{0}}) {
    EpochClock clock;
    clock.set_timestamp(kTime);
    // One voter shows the gap, one shows epoch time, and the third is down.
    const GroupTime group{kTime, kTime, kTime, kTime + std::min<std::int64_t>(gap_ms, 0),
                          kTime + std::max<std::int64_t>(gap_ms, 0)};
    for (const Duration elapsed : {0ms, 5ms}) {
      clock.advance_timestamp(group, 0, MonotonicTime(elapsed), {.is_unconfirmed = true});
      EXPECT_EQ(clock.get_state().is_unconfirmed, gap_ms != 0) << gap_ms;
      EXPECT_LT(std::abs(clock.get_gap_ms() - gap_ms), 10) << gap_ms;
    }
  }
}

TEST(ClockFilterTest, FollowsDriftButNotARunawayClock) {
  for (const auto& [speed_percent, expected_offset_ms] :
       {std::pair(110, 1000), {90, -1000}, {1000, 0}}) {
    ClockFilter filter;
    for (std::int64_t uptime_ms = 0; uptime_ms <= 10'000; uptime_ms += 10) {
      filter.record_reading({uptime_ms, uptime_ms * speed_percent / 100},
                            uptime_ms + filter.get_offset_ms(), kMinLargeStepMs);
    }
    EXPECT_LE(std::abs(filter.get_offset_ms() - expected_offset_ms), 2) << speed_percent;
  }
}

TEST(ClockFilterTest, ShortestTtlLimitsTheStep) {
  Schema schema;
  EXPECT_EQ(compute_max_step_ms(schema) * 1ms, 10min);
  for (const auto& [ttl, expected_step] :
       {std::pair<Duration, Duration>(kWeek, 10min), {200min, 2min}, {1min, 1min}}) {
    schema.edge_types.push_back({.ttl = TtlDefinition{.duration_ms = ttl / 1ms}});
    EXPECT_EQ(compute_max_step_ms(schema) * 1ms, expected_step);
  }
}

}  // namespace
}  // namespace epochgraph
