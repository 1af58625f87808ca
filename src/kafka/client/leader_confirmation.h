// Decides whether the brokers' answers prove who leads a topic's partitions. It does no I/O.
//
// A Kafka leader that is cut off from its controller keeps answering as the leader, with an end
// offset that no longer grows. Its in-sync set does not bound its successors: the controller may
// elect an eligible leader replica (KIP-966), hold an unclean election, or have added a member that
// the leader has not heard of. A leader is proven current if the replicas that do not name it
// - are a minority, and too few for min.insync.replicas, so that they can acknowledge nothing, or
// - cannot be elected; see are_ineligible.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "base/result.h"

namespace epochgraph {

struct PartitionLeadership {
  std::int32_t leader_id = -1;  // Negative if the partition has no leader.
  std::vector<std::int32_t> in_sync_ids;
  std::vector<std::int32_t> replica_ids;
  std::vector<std::int32_t> offline_ids;  // The replicas that the controller has fenced.
};

// The defaults are safe for a topic whose settings are unknown.
struct ElectionRules {
  std::size_t min_in_sync_count = 1;
  bool allows_unclean_election = true;
  // Also accepts a leader that its whole in-sync set names. That proves nothing, but lets a reader,
  // which verifies the log itself, continue.
  bool trusts_in_sync_set = false;
};

// One broker's answer, indexed by partition.
using TopicLeadership = std::vector<PartitionLeadership>;
using LeadershipByBroker = std::map<std::int32_t, TopicLeadership>;

// Returns the partition count if some answer has all partitions, and each of its leaders is proven
// current. Otherwise fails with kUnavailable. With `has_leader_epochs`, librdkafka ignores outdated
// answers; without, no answer may disagree.
// With `leaderless_partitions`, a partition without a leader is stored there, and is no error.
Result<std::size_t> confirm_leadership(const LeadershipByBroker& answers, bool has_leader_epochs,
                                       const ElectionRules& rules = {},
                                       std::set<std::size_t>* leaderless_partitions = nullptr);

}  // namespace epochgraph
