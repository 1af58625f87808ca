#include "sequencer/leader/probe_queue.h"

#include <algorithm>

namespace epochgraph {
namespace {

// Followers with stalled disks still answer read rounds. A probe waits for the commit of older
// epochs, so that it confirms no epoch whose time has long passed.
constexpr Duration kMaxUnconfirmedSealAge = 1s;
constexpr std::size_t kMaxWaitingCount = 4096;

}  // namespace

void ProbeQueue::add_probe(const GatewayRoute& route, const FreshnessProbe& probe) {
  if (probes_.size() >= kMaxWaitingCount) probes_.pop_front();
  uncommitted_epoch_.record_probe(route.gateway, probe, context.loop.get_time());
  raft::LogIndex index = std::max(raft.get_commit_index(), min_index_);
  for (const SealedEpoch& epoch : tail_.sealed) {
    if (context.loop.get_time() - epoch.seal_time < kMaxUnconfirmedSealAge) break;
    index = std::max(index, epoch.index);
  }
  raft::Replicator& replicator = raft.get_replicator();
  const std::uint64_t round = probe.is_periodic.value == true
                                  ? replicator.request_piggybacked_round(context.loop.get_time())
                                  : replicator.request_read_round();
  probes_.push_back({{route, probe.probe_id}, round, index});
}

void ProbeQueue::raise_min_index(raft::LogIndex index) {
  min_index_ = index;
  for (WaitingProbe& probe : probes_) probe.index = std::max(probe.index, index);
}

void ProbeQueue::answer_probes(const LeaderHint& hint) {
  for (; !probes_.empty(); probes_.pop_front()) {
    const WaitingProbe& probe = probes_.front();
    if (probe.index > history.get_last_index() || !raft.is_round_confirmed(probe.round)) return;
    const Epoch committed_epoch =
        history.get_record(std::max(probe.index, history.get_first_index())).position.epoch;
    FreshnessReply reply{probe.origin.request_id, committed_epoch, progress.get_closed_epoch(),
                         hint};
    if (history.get_catalog().cluster_version >= kFifthClusterVersion) {
      reply.recorded_closed_epoch.value = history.get_state().closed_epoch;
      reply.uncommitted_epoch.value = uncommitted_epoch_.compute_epoch(
          history.get_last_epoch(), context.loop.get_iteration_time());
    }
    send_to_gateway(context.messenger, probe.origin.route, reply);
  }
}

void ProbeQueue::redirect_probes(const LeaderHint& hint) const {
  for (const WaitingProbe& probe : probes_) {
    send_to_gateway(context.messenger, probe.origin.route,
                    FreshnessReply{.probe_id = probe.origin.request_id, .hint = hint});
  }
}

}  // namespace epochgraph
