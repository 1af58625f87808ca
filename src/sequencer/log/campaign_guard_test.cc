// Which entries of a rebooted member's log the guard reports as committed. Elections are in
// quorum_recovery_test.cc.
#include "sequencer/log/campaign_guard.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace epochgraph {
namespace {

// A change from six voters to five needs a majority of the six until it is committed, so three
// supporters are a quorum exactly if the member knows that it is.
class ProvenCommitTest : public testing::Test {
 protected:
  ProvenCommitTest() {
    history.reset_to(0, {.catalog = catalog}, now);
    append_entry({Epoch(1), 10}, list_voters(6));
  }

  static std::vector<ServerId> list_voters(std::uint32_t count) {
    std::vector<ServerId> voters;
    for (ServerId id(1); id.value <= count; ++id) voters.push_back(id);
    return voters;
  }

  void append_entry(const EpochEntry& entry, std::vector<ServerId> voters = {}) {
    member.get_log().append_entry(
        {term, std::move(voters), raft::SharedBytes(encode_to_string(entry))});
  }

  bool is_voter_change_proven() {
    guard.update_restriction(now);
    return member.has_quorum([](ServerId id) { return raft::to_support(id.value <= 3, false); });
  }

  Simulator simulator{1};
  const CatalogPtr catalog = make_initial_catalog({.sequencer_count = 6});
  ServerContext& context = simulator.add_server(ServerId(1), catalog).start_process();
  const MonotonicTime now = context.loop.get_time();
  raft::Term term = 1;
  raft::Member member{{ServerId(1), 1}, {.log = raft::Log({0, 0, list_voters(6)})}, {}, now};
  EpochHistory history{1000, 1 << 20};
  ProgressTable progress{history, now};
  MemberClock clock{context};
  PeerExchange peers{context, history, progress, clock};
  CampaignGuard guard{member, history, peers, context, now};
};

TEST_F(ProvenCommitTest, CloseRecordProvesItsEpoch) {
  append_entry({Epoch(2), 20, Epoch(1)}, list_voters(5));
  EXPECT_FALSE(is_voter_change_proven());
  append_entry({Epoch(2), 20, Epoch(2)});
  EXPECT_TRUE(is_voter_change_proven());
}

TEST_F(ProvenCommitTest, CloseRecordDoesNotProveItself) {
  append_entry({Epoch(2), 20, Epoch(1)});
  append_entry({Epoch(2), 20, Epoch(2)});
  guard.update_restriction(now);
  // The next leader lacks the record, and appends a change of voters at its index.
  member.get_log().truncate_after(2);
  ++term;
  append_entry({Epoch(3), 30, Epoch(1)}, list_voters(5));
  EXPECT_FALSE(is_voter_change_proven());
}

TEST_F(ProvenCommitTest, EarlierCloseRecordsDoNotShiftTheProvenIndex) {
  append_entry({Epoch(1), 10, Epoch(1)});
  append_entry({Epoch(2), 20, Epoch(1)}, list_voters(5));
  append_entry({Epoch(3), 30, Epoch(1)});
  EXPECT_FALSE(is_voter_change_proven());
  append_entry({Epoch(3), 30, Epoch(2)});
  EXPECT_TRUE(is_voter_change_proven());
}

}  // namespace
}  // namespace epochgraph
