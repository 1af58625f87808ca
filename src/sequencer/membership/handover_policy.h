// Hands the leadership to a member that would commit measurably faster
// (journal/bugs/CRASH-240-handover-to-a-starved-member.md).
// Ownership: the constructor's arguments outlive the policy.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "raft/member.h"
#include "sequencer/admission/inbound_link_monitor.h"
#include "sequencer/membership/round_trip_monitor.h"

namespace epochgraph {

class HandoverPolicy {
 public:
  HandoverPolicy(const ServerContext& context, raft::Member& raft)
      : context_(context), raft_(raft), round_trips_(context) {}

  // Call when this member has been elected.
  void begin_term();
  // Call in each iteration, and at get_next_ping_time. It resigns only if `is_leader`.
  void check_links(bool is_leader);
  MonotonicTime get_next_ping_time() const { return round_trips_.get_next_ping_time(); }
  InboundLinkMonitor& get_inbound_link() { return inbound_link_; }

 private:
  void try_resign(const std::vector<ServerId>& candidates, bool requires_tenure,
                  std::string_view reason);

  const ServerContext& context_;
  raft::Member& raft_;
  RoundTripMonitor round_trips_;
  std::optional<ServerId> previous_leader_;
  // These are of this member's last term as the leader.
  InboundLinkMonitor inbound_link_{MonotonicTime()};
  MonotonicTime election_time_;
  // As measured before the election, so without the leader's own load.
  std::vector<ServerId> faster_voters_;
};

}  // namespace epochgraph
