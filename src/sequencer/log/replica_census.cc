#include "sequencer/log/replica_census.h"

#include <algorithm>

namespace epochgraph {
namespace {

constexpr Duration kReportLifetime = 6s;

// A server subscribes and copies only after it has replayed its WAL. Its earlier reports understate
// its epochs.
bool has_loaded_disk(const ProgressReport& report) {
  return !report.subscriptions.empty() ||
         std::ranges::any_of(report.replicas, [](const ReplicaProgress& replica) {
           return replica.copied_epoch != Epoch();
         });
}

}  // namespace

void ReplicaCensus::record_report(ServerId server, const ProgressReport& report,
                                  MonotonicTime now) {
  const auto found = servers_.find(server);
  const bool is_new_server = found == servers_.end();
  const bool is_new_incarnation = is_new_server || found->second.incarnation != report.incarnation;
  if (is_new_incarnation && !has_loaded_disk(report)) return;
  ServerEntry& entry = servers_[server];
  entry.incarnation = report.incarnation;
  entry.report_time = now;
  if (is_new_incarnation) entry.applied_epochs.clear();
  for (const ReplicaProgress& replica : report.replicas) {
    if (replica.applied_epoch == Epoch()) continue;
    Epoch& epoch = entry.applied_epochs[replica.partition];
    epoch = std::max(epoch, replica.applied_epoch);
    if (is_new_server) entry.intact_partitions.push_back(replica.partition);
  }
  if (!is_new_incarnation) return;
  std::erase_if(entry.intact_partitions,
                [&](PartitionId partition) { return !entry.applied_epochs.contains(partition); });
}

std::optional<UnverifiedPartition> ReplicaCensus::find_unverified_partition(
    const Topology& topology, Epoch last_epoch, MonotonicTime now) const {
  std::map<PartitionId, std::vector<ServerId>> ahead_servers;
  for (const auto& [server, entry] : servers_) {
    if (now - entry.report_time > kReportLifetime) continue;
    for (const auto& [partition, epoch] : entry.applied_epochs) {
      if (epoch > last_epoch) ahead_servers[partition].push_back(server);
    }
  }
  for (PartitionId partition; partition.value < topology.partitions.size(); ++partition) {
    UnverifiedPartition result{.partition = partition, .ahead_servers = ahead_servers[partition]};
    const std::vector<ServerId>& replicas = topology.partitions[partition.value].replicas;
    std::size_t covered_count = 0;
    std::size_t ahead_count = 0;
    for (const ServerId server : replicas) {
      const auto found = servers_.find(server);
      if (found == servers_.end() || now - found->second.report_time > kReportLifetime) {
        result.silent_servers.push_back(server);
      } else if (std::ranges::count(result.ahead_servers, server) != 0) {
        ++ahead_count;
      } else if (std::ranges::count(found->second.intact_partitions, partition) != 0) {
        ++covered_count;
      } else {
        // Also if it does not know that it is a replica, since its topology was on the lost disk.
        result.empty_servers.push_back(server);
      }
    }
    // The entries that the log lacks may have made that server a replica.
    if (result.ahead_servers.size() > ahead_count) return result;
    // A closed epoch is on a majority. An empty replica may have lost it, so it counts only if no
    // replica is left that could have it.
    if (2 * covered_count < replicas.size() && (ahead_count > 0 || !result.silent_servers.empty()))
      return result;
  }
  return std::nullopt;
}

}  // namespace epochgraph
