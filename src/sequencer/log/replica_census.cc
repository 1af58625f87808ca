#include "sequencer/log/replica_census.h"

#include <algorithm>
#include <set>

#include "rpc/position_message.h"

namespace epochgraph {
namespace {

constexpr Duration kReportLifetime = 6s;
// A server renews its subscriptions within this time, unless they wait for memory or disk space.
// It then sends ForwardedPosition, unless it has no replica with an epoch.
constexpr Duration kPositionTimeout = 3s;

}  // namespace

void ReplicaCensus::record_report(ServerId server, const ProgressReport& report,
                                  MonotonicTime now) {
  const auto found = servers_.find(server);
  const bool is_new_server = found == servers_.end();
  const bool is_new_incarnation = is_new_server || found->second.incarnation != report.incarnation;
  if (is_new_incarnation && !has_loaded_disk(report)) return;
  ServerEntry& entry = servers_[server];
  entry.incarnation = report.incarnation;
  if (is_new_server) entry.first_report_time = now;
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

void ReplicaCensus::record_position(ServerId server, EpochPosition position, MonotonicTime now) {
  RecordedPosition& recorded = positions_[server];
  if (position.epoch >= recorded.position.epoch || now - recorded.time > kReportLifetime)
    recorded = {position, now};
}

void ReplicaCensus::clear_reports() {
  servers_.clear();
  positions_.clear();
}

bool ReplicaCensus::has_answered(ServerId server, MonotonicTime now) const {
  const auto found = servers_.find(server);
  if (found == servers_.end() || now - found->second.report_time > kReportLifetime) return false;
  if (positions_.contains(server)) return true;
  return found->second.intact_partitions.empty() &&
         now - found->second.first_report_time >= kPositionTimeout;
}

bool ReplicaCensus::has_other_entry(ServerId server,
                                    std::span<const EpochPosition> positions) const {
  const auto recorded = positions_.find(server);
  if (recorded == positions_.end()) return false;
  const EpochPosition position = recorded->second.position;
  if (position.epoch <= positions.front().epoch) return false;
  const auto found = std::ranges::lower_bound(positions, position.epoch, {}, &EpochPosition::epoch);
  return found != positions.end() && *found != position;
}

std::map<PartitionId, std::vector<ServerId>> ReplicaCensus::list_ahead_servers(
    std::span<const EpochPosition> positions, MonotonicTime now) const {
  std::map<PartitionId, std::vector<ServerId>> ahead_servers;
  for (const auto& [server, entry] : servers_) {
    if (now - entry.report_time > kReportLifetime) continue;
    const bool has_forked = has_other_entry(server, positions);
    for (const auto& [partition, epoch] : entry.applied_epochs) {
      if (has_forked || epoch > positions.back().epoch) ahead_servers[partition].push_back(server);
    }
  }
  return ahead_servers;
}

std::optional<UnverifiedPartition> ReplicaCensus::find_unverified_servers(
    const Catalog& catalog, std::span<const EpochPosition> positions, MonotonicTime now) const {
  UnverifiedPartition result;
  for (const ServerDescriptor& server : catalog.topology.servers) {
    if (server.is_storage && !has_answered(server.id, now))
      result.silent_servers.push_back(server.id);
  }
  std::set<ServerId> ahead_servers;
  for (const auto& [partition, servers] : list_ahead_servers(positions, now))
    ahead_servers.insert(servers.begin(), servers.end());
  result.ahead_servers.assign(ahead_servers.begin(), ahead_servers.end());
  if (result.silent_servers.empty() && ahead_servers.empty()) return std::nullopt;
  return result;
}

std::optional<UnverifiedPartition> ReplicaCensus::find_unverified_partition(
    const Catalog& catalog, std::span<const EpochPosition> positions, MonotonicTime now) const {
  const Topology& topology = catalog.topology;
  std::map<PartitionId, std::vector<ServerId>> ahead_servers = list_ahead_servers(positions, now);
  for (PartitionId partition; partition.value < topology.partitions.size(); ++partition) {
    UnverifiedPartition result{.partition = partition, .ahead_servers = ahead_servers[partition]};
    const std::vector<ServerId>& replicas = topology.partitions[partition.value].replicas;
    std::size_t covered_count = 0;
    const auto is_replica = [&](ServerId id) { return std::ranges::count(replicas, id) != 0; };
    for (const ServerId server : replicas) {
      if (!has_answered(server, now)) {
        result.silent_servers.push_back(server);
      } else if (std::ranges::count(result.ahead_servers, server) != 0) {
        continue;
      } else if (std::ranges::count(servers_.at(server).intact_partitions, partition) != 0) {
        ++covered_count;
      } else {
        // Also if it does not know that it is a replica, since its topology was on the lost disk.
        result.empty_servers.push_back(server);
      }
    }
    // The entries that the log lacks may have made that server a replica.
    if (!std::ranges::all_of(result.ahead_servers, is_replica)) return result;
    // A closed epoch is on a majority. An empty replica may have lost it, so it counts only if no
    // replica is left that could have it.
    if (2 * covered_count < replicas.size() &&
        (!result.ahead_servers.empty() || !result.silent_servers.empty()))
      return result;
  }
  return std::nullopt;
}

}  // namespace epochgraph
