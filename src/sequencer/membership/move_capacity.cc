#include "sequencer/membership/move_capacity.h"

#include <algorithm>

#include "io/file_system.h"

namespace epochgraph {
namespace {

std::uint64_t subtract_saturated(std::uint64_t left, std::uint64_t right) {
  return left - std::min(left, right);
}

// The maxima over all servers: the target of a move that just ended may not have reported it yet.
ReplicaSize find_partition_size(const Topology& topology, const CapacityTable& capacities,
                                PartitionId partition) {
  ReplicaSize size{partition};
  for (const ServerDescriptor& server : topology.servers) {
    const ReplicaSize reported = capacities.get_replica_size(partition, server.id);
    size.memory_bytes = std::max(size.memory_bytes, reported.memory_bytes);
    size.checkpoint_bytes = std::max(size.checkpoint_bytes, reported.checkpoint_bytes);
  }
  return size;
}

// How much `target`, which hosts `hosted`, grows from its last measurement until it has
// `partition`.
ReplicaSize compute_growth(const Topology& topology, const CapacityTable& capacities,
                           PartitionId partition, ServerId target,
                           std::span<const PartitionId> hosted) {
  const ReplicaSize moved = find_partition_size(topology, capacities, partition);
  ReplicaSize growth = moved;
  std::uint64_t max_checkpoint_bytes = 0;
  for (const PartitionId other : hosted) {
    const ReplicaSize complete = find_partition_size(topology, capacities, other);
    const ReplicaSize measured = capacities.get_replica_size(other, target);
    growth.memory_bytes += subtract_saturated(complete.memory_bytes, measured.memory_bytes);
    growth.checkpoint_bytes +=
        subtract_saturated(complete.checkpoint_bytes, measured.checkpoint_bytes);
    max_checkpoint_bytes = std::max(max_checkpoint_bytes, measured.checkpoint_bytes);
  }
  // A server claims the space for a second copy of its largest checkpoint.
  growth.checkpoint_bytes += subtract_saturated(moved.checkpoint_bytes, max_checkpoint_bytes);
  std::uint64_t index_bytes = 0;
  for (const ServerId server : topology.partitions[partition.value].replicas)
    index_bytes = std::max(index_bytes, capacities.get_replicated_index_bytes(server));
  growth.memory_bytes +=
      subtract_saturated(index_bytes, capacities.get_replicated_index_bytes(target));
  return growth;
}

std::string_view get_host(const ServerDescriptor& server) {
  return std::string_view(server.address).substr(0, server.address.rfind(':'));
}

// True if `neighbor` grows into `resource`, which `target` has reported.
bool shares_resource(const Topology& topology, const CapacityTable& capacities, ServerId target,
                     ServerId neighbor, const Headroom& resource) {
  if (neighbor == target) return false;
  if (resource.kind == ResourceKind::kDisk) {
    const std::uint64_t file_system_id = capacities.get_file_system_id(target);
    return file_system_id != 0 && file_system_id == capacities.get_file_system_id(neighbor);
  }
  if (get_host(*topology.find_server(target)) != get_host(*topology.find_server(neighbor)))
    return false;
  if (resource.kind != ResourceKind::kCgroupMemory)
    return resource.kind == ResourceKind::kHostMemory;
  // Reports do not name the cgroup, so equal limits count as one.
  const ResourceHeadroom* headroom = capacities.find_headroom(neighbor);
  return headroom != nullptr && headroom->memory.kind == resource.kind &&
         headroom->memory.limit_bytes == resource.limit_bytes;
}

// How much of `resource` the running copies of the other servers have yet to take.
std::uint64_t count_neighbor_bytes(const Topology& topology, const CapacityTable& capacities,
                                   ServerId target, const Headroom& resource) {
  std::uint64_t byte_count = 0;
  for (PartitionId partition; partition.value < topology.partitions.size(); ++partition) {
    for (const ServerId learner : topology.partitions[partition.value].learners) {
      if (!shares_resource(topology, capacities, target, learner, resource)) continue;
      const ReplicaSize complete = find_partition_size(topology, capacities, partition);
      const ReplicaSize measured = capacities.get_replica_size(partition, learner);
      // Its checkpoint and the claim for the next one.
      byte_count +=
          resource.kind == ResourceKind::kDisk
              ? 2 * subtract_saturated(complete.checkpoint_bytes, measured.checkpoint_bytes)
              : subtract_saturated(complete.memory_bytes, measured.memory_bytes);
    }
  }
  return byte_count;
}

// True if another server that is not lost has a replica, or a copy of one, that needs `resource`.
bool has_hosting_neighbor(const Topology& topology, const ProgressTable& progress, ServerId target,
                          const Headroom& resource, const Outages& outages, MonotonicTime now) {
  return std::ranges::any_of(topology.servers, [&](const ServerDescriptor& server) {
    const bool is_lost = outages.lost_servers.contains(server.id) ||
                         (server.is_draining && !progress.is_reporting(server.id, now));
    return !is_lost &&
           shares_resource(topology, progress.get_capacities(), target, server.id, resource) &&
           !topology.get_hosted_partitions(server.id).empty();
  });
}

}  // namespace

std::optional<std::string> describe_shortage(const Topology& topology,
                                             const ProgressTable& progress, PartitionId partition,
                                             ServerId target, ReserveUse reserve_use,
                                             const Outages& outages, MonotonicTime now) {
  const ResourceHeadroom* headroom = progress.get_capacities().find_headroom(target);
  const std::vector<PartitionId> hosted = topology.get_hosted_partitions(target);
  if (headroom == nullptr) return std::nullopt;
  const ReplicaSize growth =
      compute_growth(topology, progress.get_capacities(), partition, target, hosted);
  for (const Headroom& resource : {headroom->memory, headroom->disk}) {
    const std::uint64_t neighbor_bytes =
        count_neighbor_bytes(topology, progress.get_capacities(), target, resource);
    const bool may_use_reserve =
        reserve_use == ReserveUse::kHalf &&
        !has_hosting_neighbor(topology, progress, target, resource, outages, now);
    if (may_use_reserve && hosted.empty() && neighbor_bytes == 0) continue;
    const bool is_disk = resource.kind == ResourceKind::kDisk;
    const std::uint64_t needed_bytes = is_disk ? growth.checkpoint_bytes : growth.memory_bytes;
    std::uint64_t kept_bytes = resource.reserve_bytes;
    // The claims on the disk are never used.
    const std::uint64_t half_bytes =
        (is_disk ? DiskSpace{resource.limit_bytes}.get_reserve_bytes() : kept_bytes) / 2;
    std::string_view share;
    if (may_use_reserve) {
      kept_bytes = subtract_saturated(kept_bytes, half_bytes);
      share = "half of ";
    } else if (reserve_use == ReserveUse::kKeepMargin) {
      kept_bytes += half_bytes;
      share = "1.5 times ";
    }
    const std::uint64_t room_bytes =
        subtract_saturated(resource.available_bytes, kept_bytes + neighbor_bytes);
    if (resource.limit_bytes == 0 || needed_bytes <= room_bytes) continue;
    return fmt::format("{} needs {} MiB of {} for it, and has {} MiB above {}its reserve",
                       topology.find_server(target)->name, ((needed_bytes - 1) >> 20) + 1,
                       is_disk ? "disk space" : "memory", room_bytes >> 20, share);
  }
  return std::nullopt;
}

}  // namespace epochgraph
