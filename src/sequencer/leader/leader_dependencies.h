// What the parts of a leader use of their sequencer. Everything in it outlives the leader.
#pragma once

#include "raft/member.h"
#include "rpc/server_context.h"
#include "sequencer/feed/progress_table.h"
#include "sequencer/log/epoch_history.h"
#include "sequencer/membership/location_votes.h"
#include "sequencer/membership/peer_exchange.h"
#include "sequencer/metrics.h"
#include "sequencer/settings.h"

namespace epochgraph {

struct LeaderDependencies {
  const ServerContext& context;
  const SequencerSettings& settings;
  raft::Member& raft;
  const EpochHistory& history;
  const ProgressTable& progress;
  const PeerExchange& peers;
  const LocationVotes& location_votes;
  SequencerCounters& counters;

  bool is_member_caught_up(ServerId member) const {
    constexpr TimestampMs kMaxMemberLagMs = 500;
    const raft::LogIndex recent_index =
        history.find_index_at_time(history.get_state().timestamp - kMaxMemberLagMs);
    return member == context.server_id ||
           raft.get_replicator().is_caught_up(member, recent_index, context.loop.get_time());
  }
};

}  // namespace epochgraph
