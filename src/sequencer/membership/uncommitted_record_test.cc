// A record of a member's start that a candidate holds without knowing that it is committed.
#include <gtest/gtest.h>

#include "raft/restart_record.h"
#include "sequencer/log/epoch_entry.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

// The leader sends one follower a record of the other's nonce, followed by a successor's if
// `is_replaced`, and is then cut off. Returns true if the two elect a leader.
bool do_followers_elect_leader(bool is_replaced) {
  TestCluster cluster;
  const ServerId leader = cluster.wait_for_leader();
  const ServerId holder(leader.value % 3 + 1);
  const ServerId other(holder.value % 3 + 1);
  std::optional<std::uint64_t> nonce;
  std::optional<raft::AppendRequest> request;
  auto& filter = cluster.simulator.network.message_filter;
  filter = [&](ServerId sender, ServerId receiver, MessageType type, std::string_view payload) {
    if (type == raft::AppendReply::kType && sender == other)
      nonce = decode_from_string<raft::AppendReply>(payload)->header.nonce;
    if (type != raft::AppendRequest::kType || !nonce) return true;
    raft::AppendRequest sent = *decode_from_string<raft::AppendRequest>(payload);
    if (!request && receiver == holder && !sent.entries.empty()) request = std::move(sent);
    return false;
  };
  EXPECT_TRUE(cluster.run_until([&] { return request.has_value(); }));
  filter = nullptr;
  if (!request) return false;

  std::vector<std::uint64_t> nonces{*nonce};
  if (is_replaced) nonces.push_back(raft::begin_lineage(*nonce + 1));
  raft::SharedBytes& payload = request->entries.back().payload;
  EpochEntry entry = *decode_from_string<EpochEntry>(payload.get_view());
  entry.metadata.push_back({fmt::format("cluster/nonces/{}", other), encode_to_string(nonces)});
  payload = raft::SharedBytes(encode_to_string(entry));
  cluster.simulator.get_server(leader).get_context().messenger.send_message(holder, *request);
  filter = [&](ServerId sender, ServerId, MessageType, std::string_view) {
    return sender != leader;
  };
  const bool has_leader = cluster.run_until([&] {
    return cluster.sequencers[holder]->is_leader() || cluster.sequencers[other]->is_leader();
  });
  filter = nullptr;
  return has_leader;
}

TEST(UncommittedRecordTest, SupersededProcessCompletesNoMajority) {
  EXPECT_TRUE(do_followers_elect_leader(false));
  EXPECT_FALSE(do_followers_elect_leader(true));
}

}  // namespace
}  // namespace epochgraph
