#include "resources/resource_sampler.h"

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <tuple>

namespace epochgraph {
namespace {

std::string_view get_host(const ServerDescriptor& server) {
  return std::string_view(server.address).substr(0, server.address.rfind(':'));
}

// Deletes stop too once only `min_free_bytes` are left.
Headroom limit_log_bytes(Headroom headroom, std::uint64_t min_free_bytes,
                         std::uint64_t amplification) {
  const auto compute_log_bytes = [&](std::uint64_t free_bytes) {
    return (headroom.available_bytes - std::min(headroom.available_bytes, free_bytes)) /
           amplification;
  };
  headroom.growth_log_bytes = compute_log_bytes(headroom.reserve_bytes);
  headroom.total_log_bytes = compute_log_bytes(min_free_bytes);
  return headroom;
}

}  // namespace

LogAmplification estimate_amplification(const Topology& topology, ServerId server,
                                        absl::FunctionRef<bool(ServerId)> is_excluded) {
  const ServerDescriptor* self = topology.find_server(server);
  std::set<ServerId> host_servers;
  std::uint64_t host_sequencer_count = 0;
  for (const ServerDescriptor& other : topology.servers) {
    if (self == nullptr || get_host(other) != get_host(*self) || is_excluded(other.id)) continue;
    host_servers.insert(other.id);
    host_sequencer_count += other.is_sequencer ? 1 : 0;
  }
  std::uint64_t own_replica_count = 0;
  std::uint64_t host_replica_count = 0;
  for (const PartitionPlacement& placement : topology.partitions) {
    for (const ServerId replica : placement.replicas) {
      own_replica_count += replica == server ? 1 : 0;
      host_replica_count += host_servers.count(replica);
    }
  }
  const auto scale_to_replicas = [&](std::uint64_t factor, std::uint64_t replica_count) {
    return std::max(kMinAmplification,
                    factor * replica_count / std::max<std::size_t>(topology.partitions.size(), 1));
  };
  return {scale_to_replicas(kGraphBytesPerLogByte, own_replica_count),
          scale_to_replicas(kGraphBytesPerLogByte, host_replica_count),
          scale_to_replicas(kWalBytesPerLogByte, host_replica_count) + host_sequencer_count};
}

std::uint64_t count_max_host_replicas(const Topology& topology) {
  std::map<ServerId, std::string_view> hosts;
  for (const ServerDescriptor& server : topology.servers) hosts[server.id] = get_host(server);
  std::map<std::string_view, std::uint64_t> replica_counts;
  std::uint64_t max_count = 0;
  for (const PartitionPlacement& placement : topology.partitions) {
    for (const ServerId replica : placement.replicas)
      max_count = std::max(max_count, ++replica_counts[hosts[replica]]);
  }
  return max_count;
}

Headroom compute_memory_headroom(const MemoryUsage& usage, const LogAmplification& amplification) {
  Headroom headroom;
  for (const auto& [kind, limit_bytes, available_bytes] : usage.limits) {
    const bool is_shared = kind == ResourceKind::kHostMemory || kind == ResourceKind::kCgroupMemory;
    const std::uint64_t reserve_bytes = compute_memory_reserve(limit_bytes, usage.resident_bytes);
    const Headroom memory =
        limit_log_bytes({kind, limit_bytes, available_bytes, reserve_bytes},
                        compute_memory_floor(MemoryPriority::kDelete, limit_bytes, reserve_bytes),
                        is_shared ? amplification.host_memory : amplification.process_memory);
    if (std::tie(memory.growth_log_bytes, memory.total_log_bytes) <
        std::tie(headroom.growth_log_bytes, headroom.total_log_bytes)) {
      headroom = memory;
    }
  }
  return headroom;
}

ResourceSampler::ResourceSampler(EventLoop& loop, MemoryBudget& memory, DiskAccount& disk,
                                 absl::AnyInvocable<SampleHandler()> begin_sample)
    : loop_(loop), memory_(memory), disk_(disk), begin_sample_(std::move(begin_sample)) {}

void ResourceSampler::start_sampling() {
  const auto sample = std::make_shared<MemoryUsage>();
  loop_.run_on_worker(
      WorkerQueue::kCompute,
      [sample, &memory = memory_, &disk = disk_] {
        *sample = memory.measure_usage();
        disk.maintain_ballast();
      },
      [this, sample, handle_sample = begin_sample_()]() mutable {
        handle_sample(*sample);
        loop_.start_timer(kResourceSampleInterval, [this] { start_sampling(); });
      });
}

}  // namespace epochgraph
