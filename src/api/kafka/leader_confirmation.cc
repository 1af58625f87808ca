#include "api/kafka/leader_confirmation.h"

#include <algorithm>

namespace epochgraph {
namespace {

Status confirm_partition(std::size_t partition, const PartitionLeadership& claim,
                         const LeadershipByBroker& answers, bool has_leader_epochs,
                         std::size_t min_in_sync_count) {
  constexpr ErrorCode kCode = ErrorCode::kUnavailable;
  if (claim.leader_id < 0) return make_error(kCode, "partition {} has no leader", partition);
  const auto check_broker = [&](std::int32_t broker_id) -> Status {
    const auto answer = answers.find(broker_id);
    if (answer == answers.end()) {
      return make_error(kCode, "broker {}, an in-sync replica of partition {}, does not answer",
                        broker_id, partition);
    }
    if (partition < answer->second.size() && answer->second[partition].leader_id == claim.leader_id)
      return {};
    return make_error(kCode, "broker {} does not name broker {} as the leader of partition {}",
                      broker_id, claim.leader_id, partition);
  };
  RETURN_IF_ERROR(check_broker(claim.leader_id));
  const auto unconfirmed_count = static_cast<std::size_t>(std::ranges::count_if(
      claim.replica_ids, [&](std::int32_t broker_id) { return !check_broker(broker_id); }));
  const bool has_quorum =
      unconfirmed_count < min_in_sync_count && 2 * unconfirmed_count < claim.replica_ids.size();
  for (const std::int32_t broker_id : claim.in_sync_ids) {
    if (!has_quorum || answers.contains(broker_id)) RETURN_IF_ERROR(check_broker(broker_id));
  }
  if (has_leader_epochs) return {};
  for (const auto& [broker_id, answer] : answers) RETURN_IF_ERROR(check_broker(broker_id));
  return {};
}

}  // namespace

Result<std::size_t> confirm_leadership(const LeadershipByBroker& answers, bool has_leader_epochs,
                                       std::size_t min_in_sync_count,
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
      status = confirm_partition(partition, answer[partition], answers, has_leader_epochs,
                                 min_in_sync_count);
    }
    if (status) return partition_count;
  }
  return status.get_error();
}

}  // namespace epochgraph
