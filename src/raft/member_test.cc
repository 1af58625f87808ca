// Random schedules of messages, writes, timeouts, crashes, old disks and changes of voters.
#include "raft/member.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "base/defect.h"
#include "raft/test_group.h"

namespace epochgraph::raft {
namespace {

class RandomSchedule {
 public:
  RandomSchedule(std::uint32_t voter_count, std::uint64_t seed, bool keeps_restart_records = false)
      : random_(seed),
        // Groups of one or two tolerate no old disk, so larger ones never shrink below three.
        has_old_disks_(voter_count >= 3),
        group_(voter_count, voter_count + (seed % 3 == 0 ? 2 : 0),
               Options{.max_message_bytes = 16, .max_in_flight_bytes = 64}) {
    group_.last_nonce = seed << 20;
    group_.keeps_restart_records = keeps_restart_records;
    if (voter_count == kPairedVoterCount) group_.pair_failure_domains();
    for (const ServerId id : group_.ids) group_.start_server(id);
  }

  // Returns the first violation, or an empty string.
  std::string run_schedule() {
    for (int step = 0; step < 20'000 && violation_.empty(); ++step) {
      if (step % 500 == 0) reachable_mask_ = draw_below(3) == 0 ? ~0ULL : random_() | random_();
      run_step(true);
    }
    reachable_mask_ = ~0ULL;
    for (const ServerId id : group_.ids) {
      if (!group_.servers[id].member) group_.start_server(id);
    }
    const std::size_t target_count = committed_.size() + 3;
    for (int step = 0; violation_.empty() && !has_converged(target_count); ++step) {
      if (step == 500'000) return "no progress after the faults:" + describe_members();
      run_step(false);
    }
    return violation_;
  }

 private:
  std::uint64_t draw_below(std::uint64_t count) { return random_() % count; }

  std::string describe_members() const {
    std::string text;
    for (const auto& [id, server] : group_.servers) {
      text += fmt::format("\n{}: {}", id, group_.describe_member(*server.member));
    }
    return text;
  }

  bool has_converged(std::size_t target_count) {
    return std::ranges::all_of(group_.servers, [&](const auto& server) {
      const Member& member = *server.second.member;
      return !member.is_recovering() && member.get_commit_index() >= target_count;
    });
  }

  void run_step(bool has_faults) {
    const ServerId id = group_.ids[draw_below(group_.ids.size())];
    TestServer& server = group_.servers[id];
    const std::uint64_t choice = draw_below(1000);
    if (choice < 600) {
      deliver_message(has_faults);
    } else if (!server.member) {
      if (choice < 650) group_.start_server(id);
    } else if (choice < 800) {
      server.complete_write();
    } else if (choice < 900) {
      group_.advance_time(std::chrono::milliseconds(draw_below(has_faults ? 60 : 10)));
      server.member->check_timeouts();
    } else if (choice < 980) {
      if (server.member->is_leader()) append_entry(*server.member, has_faults);
    } else if (choice < 990) {
      shrink_log(server);
    } else if (has_faults) {
      inject_fault(id);
    }
    check_member(id);
  }

  void deliver_message(bool has_faults) {
    std::deque<SentMessage>& messages = group_.messages;
    if (has_faults && !delayed_messages_.empty() && draw_below(100) == 0) {
      messages.push_front(delayed_messages_[draw_below(delayed_messages_.size())]);
    }
    if (messages.empty()) return;
    const SentMessage sent = std::move(messages.front());
    messages.pop_front();
    const auto get_side = [&](ServerId id) { return (reachable_mask_ >> id.value) & 1; };
    if (has_faults && (get_side(sent.sender) != get_side(sent.receiver) || draw_below(20) == 0)) {
      delayed_messages_.push_back(sent);
      if (delayed_messages_.size() > 100) delayed_messages_.pop_front();
      return;
    }
    group_.deliver_message(sent);
    check_member(sent.receiver);
  }

  void append_entry(Member& leader, bool may_change_voters) {
    std::vector<ServerId> voters;
    if (may_change_voters && leader.can_change_voters() && draw_below(20) == 0 &&
        old_disks_.empty()) {
      voters = leader.get_log().get_voters();
      const ServerId changed = group_.ids[draw_below(group_.ids.size())];
      if (std::erase(voters, changed) == 0) voters.push_back(changed);
      if (voters.size() < (has_old_disks_ ? 3U : 1U)) voters.clear();
      // A domain of two voters must remain a minority.
      if (!group_.failure_domains.empty() && voters.size() < 5) voters.clear();
    }
    leader.append_entry(SharedBytes(fmt::format("{};", ++last_value_)), voters);
  }

  void shrink_log(TestServer& server) {
    Member& member = *server.member;
    member.get_log().evict_payloads(0, member.get_durable_index());
    const LogIndex index = std::min(member.get_commit_index(), member.get_durable_index());
    if (index > member.get_log().get_base().index && draw_below(4) == 0) {
      server.trim_log(index, fmt::format("the state at index {}", index));
    }
  }

  void inject_fault(ServerId id) {
    TestServer& server = group_.servers[id];
    const std::uint64_t choice = draw_below(10);
    if (choice < 5) {
      saved_disks_[id] = server.disk;
      return;
    }
    group_.stop_server(id);
    if (group_.keeps_restart_records && draw_below(4) == 0) server.restart_record.reset();
    const bool is_loss_tolerated = std::ranges::all_of(old_disks_, [&](const auto& old_disk) {
      return is_colocated(group_.failure_domains, &MemberLocation::domain, old_disk.first, id);
    });
    if (choice < 8 && has_old_disks_ && is_loss_tolerated && !committed_.empty()) {
      old_disks_.try_emplace(id, committed_.size());
      server.disk =
          choice < 7 && saved_disks_.contains(id) ? saved_disks_[id] : group_.make_empty_disk();
    }
  }

  void check_member(ServerId id) {
    if (!group_.servers[id].member) return;
    Member& member = *group_.servers[id].member;
    const Log& log = member.get_log();
    if (old_disks_.contains(id) && !member.is_recovering() &&
        member.get_durable_index() >= old_disks_.at(id)) {
      old_disks_.erase(id);
    }
    if (member.get_failure()) violation_ = *member.get_failure();
    if (const auto& [prefix, state] = group_.servers[id].disk.snapshot;
        prefix.index > 0 &&
        state.get_view() != fmt::format("the state at index {}", prefix.index)) {
      violation_ = "a snapshot changed in transfer";
    }
    if (member.is_leader() && leaders_.try_emplace(member.get_term(), id).first->second != id) {
      violation_ = fmt::format("term {} has two leaders", member.get_term());
    }
    for (LogIndex index = std::max<LogIndex>(log.get_base().index, 1);
         index <= member.get_commit_index(); ++index) {
      if (index > committed_.size()) committed_.push_back(log.get_term(index));
      if (committed_[index - 1] != log.get_term(index)) {
        violation_ = fmt::format("member {} committed another entry {}", id, index);
      }
    }
    if (member.is_leader()) check_read_round(id, member);
    group_.collect_output(id);
  }

  // A confirmed round must cover everything that was committed anywhere before it was requested.
  void check_read_round(ServerId id, Member& leader) {
    Probe& probe = probes_[id];
    if (probe.term == leader.get_term()) {
      if (probe.read_index > leader.get_commit_index() || !leader.is_round_confirmed(probe.round)) {
        return;
      }
      if (probe.read_index < probe.committed_count) violation_ = "a read index was stale";
    }
    if (draw_below(10) != 0) return;
    probe = {leader.get_term(), leader.get_replicator().request_read_round(),
             std::max(leader.get_commit_index(), leader.get_replicator().get_first_index()),
             committed_.size()};
  }

  struct Probe {
    Term term = 0;
    std::uint64_t round = 0;
    LogIndex read_index = 0;
    LogIndex committed_count = 0;
  };

  std::mt19937_64 random_;
  const bool has_old_disks_;
  TestGroup group_;
  std::uint64_t reachable_mask_ = 0;
  std::deque<SentMessage> delayed_messages_;
  std::map<ServerId, TestDisk> saved_disks_;
  // The members, all of one domain, that have not yet recovered their disks, each with the commit
  // index at the time of its loss.
  std::map<ServerId, LogIndex> old_disks_;
  std::uint64_t last_value_ = 0;
  std::vector<Term> committed_;
  std::map<Term, ServerId> leaders_;
  std::map<ServerId, Probe> probes_;
  std::string violation_;
};

std::uint64_t get_seed_count() {
  const char* text = std::getenv("RAFT_SEED_COUNT");
  return text == nullptr ? 100 : std::stoull(text);
}

class RaftScheduleTest : public testing::TestWithParam<std::uint32_t> {};

TEST_P(RaftScheduleTest, KeepsCommittedEntriesAndConverges) {
  for (std::uint64_t seed = 1; seed <= get_seed_count(); ++seed) {
    ASSERT_EQ(RandomSchedule(GetParam(), seed).run_schedule(), "") << "seed " << seed;
  }
}

TEST_P(RaftScheduleTest, RestartRecordsAdmitNoOldDisk) {
  for (std::uint64_t seed = 1; seed <= get_seed_count() / 2; ++seed) {
    ASSERT_EQ(RandomSchedule(GetParam(), seed, true).run_schedule(), "") << "seed " << seed;
  }
}

TEST(MemberTableTest, OnlyAContinuationOfTheLatestStartIsCurrent) {
  const ServerId id(1);
  const std::uint64_t replaced = 1;
  const std::uint64_t first = 2;
  const std::uint64_t second = continue_lineage(first, 7);
  const MemberTable table{.nonces = {{id, {replaced, first, second}}}};
  // The last is the start of a machine whose memory and disk were both rolled back.
  for (const std::uint64_t nonce :
       {replaced, continue_lineage(replaced, 7), first, continue_lineage(first, 8)}) {
    EXPECT_TRUE(table.is_superseded({id, nonce})) << nonce;
  }
  for (const std::uint64_t nonce : {second, continue_lineage(second, 7), std::uint64_t{3}}) {
    EXPECT_FALSE(table.is_superseded({id, nonce})) << nonce;
  }
}

TEST(MemberTableTest, RestartsOfTheSuccessorKeepAProcessSuperseded) {
  const ServerId id(1);
  MemberTable table{.nonces = {{id, {1}}}};
  for (std::uint64_t lineage = 2; lineage < 12; ++lineage) {
    std::uint64_t nonce = lineage;
    for (int count = 0; count < 1000; ++count, nonce = continue_lineage(nonce, 7))
      append_nonce(table.nonces[id], nonce);
  }
  EXPECT_TRUE(table.is_superseded({id, 1}));
  EXPECT_TRUE(table.is_superseded({id, continue_lineage(2, 7)}));
  EXPECT_LT(table.nonces[id].size(), 30U);
}

// Otherwise two restarts would take a machine with rolled-back memory past the recorded count.
TEST(RestartRecordTest, UnrecordedStartsDoNotAdvanceTheRestartCount) {
  const ServerId id(1);
  RestartRecord record{.is_active = true, .nonce = 5};
  for (std::uint64_t random_bits = 1; random_bits <= 3; ++random_bits) {
    Member member({id, random_bits}, {.log = Log(), .restart_record = record}, {}, {});
    member.set_applied_index(0, true);
    EXPECT_FALSE(member.set_recorded_nonces({{id, {5}}}));
    EXPECT_FALSE(member.is_recovering());
    record = member.get_restart_record();
    EXPECT_EQ(record.nonce, 5U);
  }
  Member member({id, 4}, {.log = Log(), .restart_record = record}, {}, {});
  member.set_applied_index(0, true);
  EXPECT_TRUE(member.set_recorded_nonces({{id, {5, continue_lineage(5, 0)}}}));
  EXPECT_FALSE(member.get_restart_record().is_active);
}

TEST(RestartRecordTest, VoteSaysThatTheLogIsBehindTheRecord) {
  for (const LogIndex recorded_index : {1, 2}) {
    Log log(LogPrefix{1, 1, {ServerId(1), ServerId(2), ServerId(3)}});
    const RestartRecord record{.last_index = recorded_index, .last_term = 1};
    Member member({ServerId(1), 1}, {.log = std::move(log), .restart_record = record}, {}, {});
    member.handle_message(ServerId(2), VoteRequest{{.term = 1}, true, 1, 1});
    EXPECT_EQ(std::get<VoteReply>(member.take_messages().at(0).message).has_lost_log,
              recorded_index == 2);
  }
}

INSTANTIATE_TEST_SUITE_P(VoterCounts, RaftScheduleTest, testing::Values(1, 2, 3, 4, 5, 6));

TEST(RaftDefectTest, DetectsOrdinaryVoteAfterRollback) {
  injected_defect = Defect::kOrdinaryVoteAfterRollback;
  std::string violation;
  for (std::uint64_t seed = 1; seed <= 200 && violation.empty(); ++seed) {
    violation = RandomSchedule(3, seed).run_schedule();
  }
  injected_defect = Defect::kNone;
  EXPECT_NE(violation, "");
}

}  // namespace
}  // namespace epochgraph::raft
