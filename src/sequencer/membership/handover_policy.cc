#include "sequencer/membership/handover_policy.h"

#include <spdlog/spdlog.h>

namespace epochgraph {
namespace {

// The longest log wins an election, however slow its member. A faster one has this long to copy it.
constexpr Duration kMaxCatchUpTime = 2s;

}  // namespace

void HandoverPolicy::begin_term() {
  election_time_ = context_.loop.get_time();
  inbound_link_ = InboundLinkMonitor(election_time_);
  std::vector<ServerId> voters = raft_.get_log().get_voters();
  // Round trips may not show why it stopped leading.
  std::erase(voters, previous_leader_);
  faster_voters_.clear();
  if (round_trips_.is_settled()) faster_voters_ = round_trips_.list_successors(voters, false);
}

void HandoverPolicy::check_links(bool is_leader) {
  const MonotonicTime now = context_.loop.get_time();
  const std::vector<ServerId>& voters = raft_.get_log().get_voters();
  const bool is_distant = round_trips_.send_pings(voters);
  if (!is_leader) {
    if (raft_.get_leader() && !raft_.is_leader()) previous_leader_ = raft_.get_leader();
    return;
  }
  const bool has_late_batches = inbound_link_.check_window(now);
  const raft::UplinkState uplink = raft_.get_uplink_state();
  if (has_late_batches || uplink == raft::UplinkState::kSlowToAll) {
    try_resign(round_trips_.list_successors(voters, true), true,
               has_late_batches ? "the gateways' batches arrive late"
                                : "entries reach every follower late");
  } else if (is_distant || uplink == raft::UplinkState::kSlowToQuorum) {
    try_resign(round_trips_.list_successors(voters, false), true,
               is_distant ? "another sequencer reaches a majority much sooner"
                          : "entries reach a majority late");
  } else if (!faster_voters_.empty() && now - election_time_ < kMaxCatchUpTime) {
    try_resign(faster_voters_, false, "it was much faster than this sequencer before the election");
  }
}

void HandoverPolicy::try_resign(const std::vector<ServerId>& candidates, bool requires_tenure,
                                std::string_view reason) {
  const std::optional<ServerId> successor = raft_.resign_for_slow_link(candidates, requires_tenure);
  if (!successor) return;
  spdlog::warn(
      "handing over the leadership to sequencer {}, because {}; it reaches a majority in {}, and "
      "this sequencer in {}",
      *successor, reason, round_trips_.describe_round_trip(*successor),
      round_trips_.describe_round_trip(context_.server_id));
}

}  // namespace epochgraph
