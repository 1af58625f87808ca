// The gateways' freshness probes. Each is answered once a quorum has confirmed the leadership after
// its arrival, with an epoch at least as new as any that was committed before it.
#pragma once

#include <deque>

#include "sequencer/leader/leader_dependencies.h"
#include "sequencer/leader/log_tail.h"
#include "sequencer/leader/uncommitted_epoch_tracker.h"

namespace epochgraph {

class ProbeQueue : private LeaderDependencies {
 public:
  // `first_index` is that of the term's first entry. `tail` outlives this object.
  ProbeQueue(const LeaderDependencies& dependencies, const LogTail& tail,
             raft::LogIndex first_index)
      : LeaderDependencies(dependencies), tail_(tail), min_index_(first_index) {}

  void add_probe(const GatewayRoute& route, const FreshnessProbe& probe);
  void handle_connection_loss(ServerId peer) {
    uncommitted_epoch_.record_connection_loss(peer, history.get_last_epoch());
  }
  // No waiting or later probe is answered with an entry before `index`.
  void raise_min_index(raft::LogIndex index);
  void answer_probes(const LeaderHint& hint);
  // Answers every probe without an epoch.
  void redirect_probes(const LeaderHint& hint) const;

 private:
  struct WaitingProbe {
    RequestOrigin origin;
    std::uint64_t round = 0;
    raft::LogIndex index = 0;
  };

  const LogTail& tail_;
  raft::LogIndex min_index_;
  std::deque<WaitingProbe> probes_;
  UncommittedEpochTracker uncommitted_epoch_;
};

}  // namespace epochgraph
