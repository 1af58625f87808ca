// Decides whether the brokers' answers prove who leads a topic's partitions. It does no I/O.
//
// A Kafka leader that is cut off from its controller keeps answering as the leader, with an end
// offset that no longer grows. It cannot shrink its in-sync set without the controller, so its
// successor is in the set that it reports. A leader is therefore current if every member of that
// set names it. It is also current if the replicas that do not name it are a minority, and too few
// for min.insync.replicas, since a successor could then commit nothing.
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
};

// One broker's answer, indexed by partition.
using TopicLeadership = std::vector<PartitionLeadership>;
using LeadershipByBroker = std::map<std::int32_t, TopicLeadership>;

// Returns the partition count if some answer has all partitions, and each of its leaders is proven
// current. Otherwise fails with kUnavailable. With `has_leader_epochs`, librdkafka ignores outdated
// answers; without, no answer may disagree.
// With `leaderless_partitions`, a partition without a leader is stored there, and is no error.
Result<std::size_t> confirm_leadership(const LeadershipByBroker& answers, bool has_leader_epochs,
                                       std::size_t min_in_sync_count = 1,
                                       std::set<std::size_t>* leaderless_partitions = nullptr);

}  // namespace epochgraph
