#include "sequencer/admission/capacity_table.h"

#include <algorithm>

#include "resources/resource_sampler.h"

namespace epochgraph {

void CapacityTable::record_report(ServerId server, CapacityReport report) {
  std::ranges::sort(report.replicas, {}, &ReplicaSize::partition);
  const std::pair key(server, report.is_sequencer);
  reports_[key] = std::move(report);
}

NeighborClaims CapacityTable::sum_neighbor_claims(const Topology& topology, ServerId server,
                                                  std::uint64_t file_system_id) const {
  NeighborClaims claims;
  if (file_system_id == 0) return claims;
  for (const auto& [key, report] : reports_) {
    if (report.file_system_id != file_system_id || key.first == server ||
        topology.find_server(key.first) == nullptr) {
      continue;
    }
    claims.claimed_bytes += report.claimed_bytes;
    claims.storage_count += report.replicas.empty() ? 0 : 1;
  }
  return claims;
}

std::uint64_t CapacityTable::estimate_disk_amplification(const Topology& topology, ServerId server,
                                                         std::uint64_t file_system_id) const {
  // A server without a report may share the file system.
  const auto has_other_file_system = [&](ServerId other) {
    bool has_report = false;
    for (auto entry = reports_.lower_bound({other, false});
         entry != reports_.end() && entry->first.first == other; ++entry) {
      const std::uint64_t id = entry->second.file_system_id;
      if (id == 0 || id == file_system_id) return false;
      has_report = true;
    }
    return has_report && other != server;
  };
  return estimate_amplification(topology, server, has_other_file_system).disk;
}

ReplicaSize CapacityTable::get_replica_size(PartitionId partition, ServerId server) const {
  const auto report = reports_.find({server, false});
  if (report == reports_.end()) return {partition};
  const std::vector<ReplicaSize>& replicas = report->second.replicas;
  const auto found = std::ranges::lower_bound(replicas, partition, {}, &ReplicaSize::partition);
  return found != replicas.end() && found->partition == partition ? *found : ReplicaSize{partition};
}

std::uint64_t CapacityTable::get_replicated_index_bytes(ServerId server) const {
  const auto report = reports_.find({server, false});
  return report == reports_.end() ? 0 : report->second.replicated_index_bytes;
}

std::uint64_t CapacityTable::get_file_system_id(ServerId server) const {
  const auto report = reports_.find({server, false});
  return report == reports_.end() ? 0 : report->second.file_system_id;
}

const ResourceHeadroom* CapacityTable::find_headroom(ServerId server) const {
  const auto report = reports_.find({server, false});
  return report == reports_.end() ? nullptr : &report->second.headroom;
}

}  // namespace epochgraph
