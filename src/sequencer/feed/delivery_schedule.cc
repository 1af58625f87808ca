#include "sequencer/feed/delivery_schedule.h"

#include <algorithm>
#include <map>
#include <string_view>

namespace epochgraph {
namespace {

// Bounds the added staleness.
constexpr Duration kMaxDelay = 30ms;

std::string_view get_host(const ServerDescriptor& server) {
  return std::string_view(server.address).substr(0, server.address.rfind(':'));
}

}  // namespace

std::int64_t count_colocated_replicas(const Topology& topology) {
  std::map<std::string_view, std::int64_t> replica_counts_by_host;
  std::int64_t max_replica_count = 1;
  for (const PartitionPlacement& placement : topology.partitions) {
    for (const ServerId replica : placement.replicas) {
      if (const ServerDescriptor* server = topology.find_server(replica))
        max_replica_count =
            std::max(max_replica_count, ++replica_counts_by_host[get_host(*server)]);
    }
  }
  return max_replica_count;
}

std::int64_t count_colocated_storage_servers(const Topology& topology) {
  std::map<std::string_view, std::int64_t> server_counts_by_host;
  std::int64_t max_server_count = 1;
  for (const ServerDescriptor& server : topology.servers) {
    if (!server.is_storage) continue;
    max_server_count = std::max(max_server_count, ++server_counts_by_host[get_host(server)]);
  }
  return max_server_count;
}

void DeliverySchedule::set_topology(const Topology& topology) {
  const std::int64_t max_server_count = count_colocated_storage_servers(topology);
  max_delay_ =
      std::min(kMaxDelay, std::min(kMaxDelay, spacing_per_server_) * (max_server_count - 1));
  partition_count_ = std::max<std::int64_t>(1, std::ssize(topology.partitions));
}

Duration DeliverySchedule::get_delay(PartitionId partition) const {
  const Duration delay =
      max_delay_ * std::min<std::int64_t>(partition.value, partition_count_) / partition_count_;
  // Whole milliseconds limit the member's wake-ups.
  return std::chrono::floor<std::chrono::milliseconds>(delay);
}

}  // namespace epochgraph
