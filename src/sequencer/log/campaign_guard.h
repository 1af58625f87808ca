// Keeps a member from leading with a log that lacks epochs which storage servers have applied.
// Raft alone ensures that only while at most one failure domain has old disks, and without the
// operator's override. Otherwise such a leader would replace acknowledged epochs, although a
// sequencer that is down may still have them.
// If the recovering and the absent voters are a majority, all of them may have lost a committed
// epoch. The member then leads only after the replicas have shown that its log has every closed
// one. Ownership: the constructor's arguments outlive the guard.
#pragma once

#include <map>
#include <optional>

#include "raft/member.h"
#include "rpc/log_messages.h"
#include "sequencer/log/epoch_history.h"

namespace epochgraph {

class CampaignGuard {
 public:
  CampaignGuard(raft::Member& raft, const EpochHistory& history, MonotonicTime now);

  // The position of `request` is committed.
  void record_subscription(ServerId server, const Subscribe& request, MonotonicTime now);
  // Call before Member::check_timeouts.
  void update_restriction(MonotonicTime now);

 private:
  struct Subscription {
    Epoch epoch;
    MonotonicTime time;
  };

  // The newest epoch of two servers, unless partitions have one replica. A single server with a
  // foreign disk must not prevent elections.
  Epoch compute_applied_epoch() const;
  bool has_log_reached(Epoch epoch);
  // Returns a partition whose replicas may have closed an epoch that the log lacks.
  std::optional<PartitionId> find_unverified_partition(MonotonicTime now);
  void update_active_voter_requirement(MonotonicTime now);

  raft::Member& raft_;
  const EpochHistory& history_;
  // Until then, a running storage server may not have subscribed at this member yet.
  const MonotonicTime settling_end_time_;
  std::map<ServerId, Subscription> subscriptions_;  // Only those ahead of the history.
  // All subscriptions since the member last had a leader.
  std::map<PartitionId, std::map<ServerId, Subscription>> replica_subscriptions_;
  MonotonicTime next_verification_time_;
  // The index and term of the last entry that was decoded, and its epoch.
  std::pair<raft::LogIndex, raft::Term> decoded_entry_;
  Epoch decoded_epoch_;
  MonotonicTime next_log_time_;
};

}  // namespace epochgraph
