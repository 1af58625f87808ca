#include "kafka/client/leader_confirmation.h"

#include <algorithm>

namespace epochgraph {
namespace {

// There are eligible leader replicas only while the in-sync set is below min.insync.replicas, and a
// leader proposes no broker for that set which it sees offline.
bool are_ineligible(const std::vector<std::int32_t>& out_of_sync_ids,
                    const PartitionLeadership& leader_answer, const ElectionRules& rules) {
  return !rules.allows_unclean_election &&
         leader_answer.in_sync_ids.size() >= rules.min_in_sync_count &&
         std::ranges::all_of(out_of_sync_ids, [&](std::int32_t broker_id) {
           return std::ranges::count(leader_answer.offline_ids, broker_id) > 0;
         });
}

Status confirm_partition(std::size_t partition, const PartitionLeadership& claim,
                         const LeadershipByBroker& answers, bool has_leader_epochs,
                         const ElectionRules& rules) {
  constexpr ErrorCode kCode = ErrorCode::kUnavailable;
  if (claim.leader_id < 0) return make_error(kCode, "partition {} has no leader", partition);
  const auto check_broker = [&](std::int32_t broker_id) -> Status {
    const auto answer = answers.find(broker_id);
    if (answer == answers.end()) {
      return make_error(kCode, "broker {}, a replica of partition {}, does not answer", broker_id,
                        partition);
    }
    if (partition < answer->second.size() && answer->second[partition].leader_id == claim.leader_id)
      return {};
    return make_error(kCode, "broker {} does not name broker {} as the leader of partition {}",
                      broker_id, claim.leader_id, partition);
  };
  RETURN_IF_ERROR(check_broker(claim.leader_id));
  const PartitionLeadership& leader_answer = answers.at(claim.leader_id)[partition];
  std::vector<std::int32_t> unconfirmed_ids = leader_answer.replica_ids;
  std::erase_if(unconfirmed_ids, [&](std::int32_t id) { return check_broker(id).is_ok(); });
  const bool has_quorum =
      unconfirmed_ids.empty() || (unconfirmed_ids.size() < rules.min_in_sync_count &&
                                  2 * unconfirmed_ids.size() < leader_answer.replica_ids.size());
  for (const std::int32_t broker_id : leader_answer.in_sync_ids) {
    if (!has_quorum || answers.contains(broker_id)) RETURN_IF_ERROR(check_broker(broker_id));
  }
  if (!has_quorum && !rules.trusts_in_sync_set &&
      !are_ineligible(unconfirmed_ids, leader_answer, rules))
    return check_broker(unconfirmed_ids.front());
  if (has_leader_epochs) return {};
  for (const auto& [broker_id, answer] : answers) RETURN_IF_ERROR(check_broker(broker_id));
  return {};
}

}  // namespace

Result<std::size_t> confirm_leadership(const LeadershipByBroker& answers, bool has_leader_epochs,
                                       const ElectionRules& rules,
                                       std::set<std::size_t>* leaderless_partitions) {
  std::size_t partition_count = 0;
  for (const auto& [broker_id, answer] : answers)
    partition_count = std::max(partition_count, answer.size());
  Status status = make_error(ErrorCode::kUnavailable, "no broker answers");
  for (const auto& [broker_id, answer] : answers) {
    if (answer.size() < partition_count) continue;
    status = {};
    if (leaderless_partitions != nullptr) leaderless_partitions->clear();
    for (std::size_t partition = 0; partition < partition_count && status; ++partition) {
      if (leaderless_partitions != nullptr && answer[partition].leader_id < 0) {
        leaderless_partitions->insert(partition);
        continue;
      }
      status = confirm_partition(partition, answer[partition], answers, has_leader_epochs, rules);
    }
    if (status) return partition_count;
  }
  return status.get_error();
}

}  // namespace epochgraph
