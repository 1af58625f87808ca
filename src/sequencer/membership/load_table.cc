#include "sequencer/membership/load_table.h"

#include <algorithm>

namespace epochgraph {
namespace {

// The replicas other than `source` whose field `location` equals that of `server`.
std::ptrdiff_t count_neighbors(const Topology& topology, const PartitionPlacement& placement,
                               ServerId source, const ServerDescriptor& server,
                               std::string ServerDescriptor::* location) {
  if ((server.*location).empty()) return 0;
  return std::ranges::count_if(placement.replicas, [&](ServerId replica) {
    return replica != source && topology.find_server(replica)->*location == server.*location;
  });
}

bool accepts_replicas(const ServerDescriptor& server) {
  return server.is_storage && !server.is_draining;
}

}  // namespace

LoadTable::LoadTable(const Topology& topology) : topology_(topology) {
  for (const PartitionPlacement& placement : topology.partitions) {
    for (const ServerId replica : placement.replicas) ++replica_counts_[replica];
    for (const ServerId learner : placement.learners) ++replica_counts_[learner];
    if (placement.leaving_replica) --replica_counts_[*placement.leaving_replica];
  }
}

int LoadTable::get_replica_count(ServerId server) const {
  const auto found = replica_counts_.find(server);
  return found == replica_counts_.end() ? 0 : found->second;
}

int LoadTable::get_max_replica_count() const {
  int max_count = 0;
  for (const auto& [server, count] : replica_counts_) max_count = std::max(max_count, count);
  return max_count;
}

int LoadTable::compute_spare_limit() const {
  if (std::ranges::none_of(topology_.servers, &ServerDescriptor::awaits_replicas))
    return get_max_replica_count();
  int total_count = 0;
  for (const auto& [server, count] : replica_counts_) total_count += count;
  const int server_count =
      std::max(1, static_cast<int>(std::ranges::count_if(topology_.servers, accepts_replicas)));
  return (total_count + server_count - 1) / server_count;
}

void LoadTable::record_move(ServerId source, ServerId target) {
  --replica_counts_[source];
  ++replica_counts_[target];
}

std::optional<ServerId> LoadTable::choose_target(
    const PartitionPlacement& placement, ServerId source,
    absl::FunctionRef<bool(ServerId)> is_available) const {
  const ServerDescriptor& source_server = *topology_.find_server(source);
  const auto keeps_spread = [&](const ServerDescriptor& server,
                                std::string ServerDescriptor::* location) {
    return count_neighbors(topology_, placement, source, server, location) <=
           count_neighbors(topology_, placement, source, source_server, location);
  };
  std::optional<ServerId> target;
  for (const ServerDescriptor& server : topology_.servers) {
    if (accepts_replicas(server) &&
        (!target || get_replica_count(server.id) < get_replica_count(*target)) &&
        std::ranges::count(placement.replicas, server.id) == 0 && is_available(server.id) &&
        keeps_spread(server, &ServerDescriptor::failure_domain) &&
        keeps_spread(server, &ServerDescriptor::site)) {
      target = server.id;
    }
  }
  return target;
}

std::ptrdiff_t LoadTable::count_location_neighbors(const PartitionPlacement& placement,
                                                   ServerId source, ServerId server,
                                                   std::string ServerDescriptor::* location) const {
  return count_neighbors(topology_, placement, source, *topology_.find_server(server), location);
}

}  // namespace epochgraph
