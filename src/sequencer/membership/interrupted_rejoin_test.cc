// Restarts of one of three members while another is down, with restart records in /dev/shm.
#include <gmock/gmock.h>
#include <unistd.h>

#include "io/volatile_file.h"
#include "raft/messages.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

constexpr ServerId kRestarted(2);

class RestartingGroup {
 public:
  explicit RestartingGroup(std::uint64_t seed) : cluster({}, {}, seed) {
    cluster.wait_for_leader();
    restart_member();
    cluster.wait_for_leader();
    cluster.run_for(1s);
    cluster.cut_power(ServerId(3));
    cluster.wait_for_leader();
  }
  ~RestartingGroup() { VolatileFile::remove_file(key_); }

  std::unique_ptr<VolatileFile> open_record() const { return VolatileFile::open_file(key_); }
  SimulatedServer& get_server() { return cluster.simulator.get_server(kRestarted); }

  void restart_member() {
    get_server().kill_process();
    get_server().start_process();
    Sequencer& sequencer = get_server().add_role<Sequencer>(cluster.settings);
    cluster.sequencers[kRestarted] = &sequencer;
    sequencer.set_restart_file(open_record());
    ASSERT_TRUE(sequencer.start());
  }

  // Runs until a leader sends the entry that records the member's start.
  [[nodiscard]] bool wait_for_nonce_record() {
    bool is_sent = false;
    cluster.simulator.network.message_filter = [&](ServerId, ServerId receiver, MessageType type,
                                                   std::string_view payload) {
      is_sent = is_sent || (type == raft::AppendRequest::kType && receiver != ServerId(3) &&
                            payload.find("cluster/nonces/2") != std::string_view::npos);
      return true;
    };
    const bool has_record = cluster.run_until([&] { return is_sent; });
    cluster.simulator.network.message_filter = nullptr;
    return has_record;
  }

  bool commits_event(std::int64_t seq) {
    cluster.run_for(10s);
    if (!cluster.find_leader()) return false;
    return cluster.submit_events(seq, seq).outcome == SubmitOutcome::kAccepted;
  }

  TestCluster cluster;

 private:
  const std::string key_ = fmt::format("interrupted-rejoin-test-{}", getpid());
};

// CRASH-94. The delays cover the write, the commit and the application of the entry.
TEST(InterruptedRejoinTest, WritesResumeAfterCrashesBeforeTheStartIsRecorded) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    RestartingGroup group(seed);
    group.restart_member();
    for (std::uint64_t count = 0; count <= seed % 3; ++count) {
      ASSERT_TRUE(group.wait_for_nonce_record());
      group.cluster.run_for(static_cast<int>(seed / 3) * 500us);
      group.restart_member();
    }
    ASSERT_TRUE(group.commits_event(1));
    group.restart_member();
    ASSERT_TRUE(group.commits_event(2));
  }
}

TEST(InterruptedRejoinTest, RolledBackMachineCompletesNoMajorityUntilItIsTrusted) {
  RestartingGroup group(1);
  group.restart_member();
  ASSERT_TRUE(group.wait_for_nonce_record());
  group.get_server().kill_process();
  const SimulatedDisk::Image old_disk = group.get_server().disk.take_image();
  const std::string old_record = group.open_record()->read_contents().value();
  group.restart_member();
  ASSERT_TRUE(group.commits_event(1));

  group.get_server().kill_process();
  group.get_server().disk.restore_image(old_disk);
  ASSERT_TRUE(group.open_record()->write_contents(old_record));
  group.cluster.run_for(1s);
  for (int count = 0; count < 3; ++count) {
    group.restart_member();
    EXPECT_FALSE(group.commits_event(2));
  }
  group.cluster.get_gateway().hint.leader = ServerId(1);
  EXPECT_THAT(group.cluster.fetch_status().clock_problems,
              testing::Contains(testing::HasSubstr("those that are recovering (n2)")));

  group.get_server().kill_process();
  ASSERT_TRUE(trust_sequencer_directory(group.get_server().disk, SimulatedServer::kDataDirectory));
  group.restart_member();
  EXPECT_TRUE(group.commits_event(2));
}

}  // namespace
}  // namespace epochgraph
