#include "sequencer/admission/resource_limits.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace epochgraph {
namespace {

// A gateway needs about 2 MiB for this many epochs, so fewer do not cause its shortage.
constexpr std::uint64_t kMaxUnchargedEpochCount = 16'384;

struct ServerHeadroom {
  ServerId server;
  std::uint64_t base_offset = 0;
  ResourceHeadroom resources;
  Surcharge surcharge;  // Of the batches after `base_offset`.
};

// The live replicas of a partition, or the live voters.
using ServerGroup = absl::InlinedVector<ServerHeadroom, 5>;

// Lowers `limit` to the offset that `required_count` servers of `group` can take, or all of them if
// there are fewer.
void lower_limit(ServerGroup& group, std::size_t required_count,
                 Headroom ResourceHeadroom::* resource, std::uint64_t Headroom::* log_bytes,
                 const Topology& topology, IngestLimit& limit) {
  if (group.empty()) return;
  const auto get_end_offset = [&](const ServerHeadroom& server) {
    const std::uint64_t end_offset =
        server.base_offset + std::min(server.resources.*resource.*log_bytes, kUnlimitedLogBytes);
    return end_offset - std::min(end_offset, resource == &ResourceHeadroom::memory
                                                 ? server.surcharge.memory_bytes
                                                 : server.surcharge.disk_bytes);
  };
  std::ranges::sort(group, std::greater<>(), get_end_offset);
  const ServerHeadroom& limiting = group[std::min(required_count, group.size()) - 1];
  if (get_end_offset(limiting) >= limit.end_offset) return;
  const ServerDescriptor* server = topology.find_server(limiting.server);
  GRAPH_CHECK(server != nullptr, "server {} is not in the topology", limiting.server);
  limit = {.end_offset = get_end_offset(limiting),
           .reason = ThrottleReason::kResource,
           .server_name = server->name,
           .headroom = limiting.resources.*resource};
}

void lower_storage_limits(ServerGroup& group, std::size_t replica_count, const Topology& topology,
                          IngestLimits& limits) {
  const std::size_t majority_count = replica_count / 2 + 1;
  lower_limit(group, majority_count, &ResourceHeadroom::memory, &Headroom::growth_log_bytes,
              topology, limits.growth_costs.memory);
  lower_limit(group, majority_count, &ResourceHeadroom::disk, &Headroom::growth_log_bytes, topology,
              limits.growth_costs.disk);
  lower_limit(group, majority_count, &ResourceHeadroom::memory, &Headroom::total_log_bytes,
              topology, limits.any_batch_costs.memory);
  lower_limit(group, majority_count, &ResourceHeadroom::disk, &Headroom::total_log_bytes, topology,
              limits.any_batch_costs.disk);
}

// Every gateway keeps an entry for each unclosed epoch, and cannot fall behind like a replica.
void lower_gateway_limit(const EpochHistory& history, const ProgressTable& progress,
                         MonotonicTime now, IngestLimit& limit) {
  if (history.get_last_epoch() <= progress.get_closed_epoch() + kMaxUnchargedEpochCount) return;
  const Topology& topology = history.get_catalog().topology;
  for (const ServerDescriptor& server : topology.servers) {
    const RecordedHeadroom* headroom = progress.find_gateway_headroom(server.id);
    if (headroom == nullptr || !headroom->is_current(now) ||
        headroom->resources.memory.total_log_bytes > 0) {
      continue;
    }
    ServerGroup group{{server.id, 0, headroom->resources}};
    lower_limit(group, 1, &ResourceHeadroom::memory, &Headroom::total_log_bytes, topology, limit);
  }
}

bool is_below_memory_reserve(const RecordedHeadroom* headroom) {
  return headroom != nullptr &&
         headroom->resources.memory.available_bytes < headroom->resources.memory.reserve_bytes;
}

bool has_twice_the_reserve(const Headroom& memory) {
  return memory.available_bytes / 2 >= memory.reserve_bytes;
}

}  // namespace

std::uint64_t find_min_spare_memory(const Topology& topology, const ProgressTable& progress,
                                    MonotonicTime now) {
  std::uint64_t spare_bytes = kUnlimitedLogBytes;
  for (const ServerDescriptor& server : topology.servers) {
    const RecordedHeadroom* headroom = progress.find_storage_headroom(server.id);
    if (headroom == nullptr || !headroom->is_current(now)) continue;
    const Headroom& memory = headroom->resources.memory;
    if (memory.limit_bytes == 0) continue;
    const std::uint64_t kept_bytes = std::min(memory.available_bytes, memory.reserve_bytes / 4 * 5);
    spare_bytes = std::min(spare_bytes, memory.available_bytes - kept_bytes);
  }
  return spare_bytes;
}

void apply_leader_memory_limit(const Topology& topology, const ProgressTable& progress,
                               ServerId leader, IngestLimits& limits) {
  // A batch is held, in its entry, in the WAL's record and frame, and in the output to each
  // follower. The headroom counts two of these copies.
  const std::uint64_t copy_count = topology.get_sequencers().size() + 3;
  const RecordedHeadroom* headroom = progress.find_member_headroom(leader);
  if (headroom == nullptr || headroom->resources.memory.limit_bytes == 0 ||
      topology.find_server(leader) == nullptr) {
    return;
  }
  ServerGroup group{{leader, headroom->base_offset, headroom->resources}};
  std::uint64_t& log_bytes = group[0].resources.memory.total_log_bytes;
  log_bytes = log_bytes / copy_count * 2;
  IngestLimit& limit = limits.any_batch_costs.log;
  lower_limit(group, 1, &ResourceHeadroom::memory, &Headroom::total_log_bytes, topology, limit);
  if (limit.end_offset < limits.any_batch.end_offset) limits.any_batch = limit;
  if (limit.end_offset < limits.growth_costs.log.end_offset) limits.growth_costs.log = limit;
}

std::optional<ServerId> find_member_with_more_memory(std::span<const ServerId> voters,
                                                     const ProgressTable& progress, ServerId server,
                                                     MonotonicTime now) {
  if (!is_below_memory_reserve(progress.find_member_headroom(server))) return std::nullopt;
  std::vector<ServerId> members(voters.begin(), voters.end());
  const std::size_t majority_count = members.size() / 2 + 1;
  std::erase_if(members, [&](ServerId member) {
    const RecordedHeadroom* headroom = progress.find_member_headroom(member);
    return headroom == nullptr || !headroom->is_current(now) ||
           !has_twice_the_reserve(headroom->resources.memory);
  });
  if (members.size() < majority_count) return std::nullopt;
  return members.front();
}

std::optional<ServerId> choose_successor_by_memory(std::span<const ServerId> voters,
                                                   absl::FunctionRef<bool(ServerId)> is_caught_up,
                                                   const ProgressTable& progress, ServerId leader,
                                                   MonotonicTime now) {
  const RecordedHeadroom* own = progress.find_member_headroom(leader);
  if (!is_below_memory_reserve(own)) return std::nullopt;
  std::optional<ServerId> successor;
  std::uint64_t max_log_bytes = 0;
  for (const ServerId voter : voters) {
    const RecordedHeadroom* headroom = progress.find_member_headroom(voter);
    if (headroom == nullptr || !headroom->is_current(now) || !is_caught_up(voter)) continue;
    const Headroom& memory = headroom->resources.memory;
    if (memory.total_log_bytes > max_log_bytes &&
        (has_twice_the_reserve(memory) ||
         memory.total_log_bytes / 2 > own->resources.memory.total_log_bytes)) {
      successor = voter;
      max_log_bytes = memory.total_log_bytes;
    }
  }
  return successor;
}

std::map<ServerId, std::uint64_t> compute_follower_windows(const Topology& topology,
                                                           std::span<const ServerId> voters,
                                                           const ProgressTable& progress,
                                                           ServerId leader, MonotonicTime now) {
  // An entry is in the input buffer, the log's cache, the WAL's record and its frame.
  constexpr std::uint64_t kFollowerMemoryFactor = 4;
  std::map<ServerId, std::uint64_t> windows;
  std::vector<std::uint64_t> voter_windows;
  for (const ServerId member : topology.get_sequencers()) {
    const RecordedHeadroom* headroom = progress.find_member_headroom(member);
    if (headroom == nullptr) continue;
    const Headroom& memory = headroom->resources.memory;
    windows[member] = member == leader || memory.limit_bytes == 0
                          ? kUnlimitedLogBytes
                          : memory.available_bytes / kFollowerMemoryFactor;
    if (headroom->is_current(now) && std::ranges::count(voters, member) != 0)
      voter_windows.push_back(windows[member]);
  }
  if (voter_windows.size() <= voters.size() / 2) return {};
  std::ranges::sort(voter_windows, std::greater<>());
  std::erase_if(
      windows, [&](const auto& entry) { return entry.second >= voter_windows[voters.size() / 2]; });
  return windows;
}

void apply_resource_limits(const EpochHistory& history, std::span<const ServerId> voters,
                           const ProgressTable& progress, const CostLedger& ledger,
                           MonotonicTime now, IngestLimits& limits) {
  const Topology& topology = history.get_catalog().topology;
  for (PartitionId partition; partition.value < topology.partitions.size(); ++partition) {
    const std::vector<ServerId>& replicas = topology.partitions[partition.value].replicas;
    ServerGroup group;
    for (const ServerId server : replicas) {
      const RecordedHeadroom* headroom = progress.find_storage_headroom(server);
      if (headroom == nullptr) continue;
      if (headroom->is_current(now)) {
        group.push_back({server, headroom->base_offset, headroom->resources});
      } else if (progress.is_stalled(partition, now)) {
        // The replica must be able to take the backlog when it returns.
        group.push_back({server,
                         history.get_record(progress.get_durable_index(partition)).end_offset,
                         headroom->resources});
      }
    }
    for (ServerHeadroom& server : group)
      server.surcharge = ledger.compute_surcharge(server.base_offset);
    lower_storage_limits(group, replicas.size(), topology, limits);
  }

  ServerGroup group;
  for (const ServerId member : voters) {
    // After a restart, the voters of the log's end can be newer than the applied catalog.
    if (topology.find_server(member) == nullptr) continue;
    const RecordedHeadroom* headroom = progress.find_member_headroom(member);
    if (headroom != nullptr && headroom->is_current(now)) {
      group.push_back({member, headroom->base_offset, headroom->resources});
    }
  }
  const std::size_t majority_count = voters.size() / 2 + 1;
  for (const auto resource : {&ResourceHeadroom::memory, &ResourceHeadroom::disk}) {
    lower_limit(group, majority_count, resource, &Headroom::growth_log_bytes, topology,
                limits.growth_costs.log);
    lower_limit(group, majority_count, resource, &Headroom::total_log_bytes, topology,
                limits.any_batch_costs.log);
  }
  lower_gateway_limit(history, progress, now, limits.growth_costs.log);
  lower_gateway_limit(history, progress, now, limits.any_batch_costs.log);
  limits.growth = limits.growth_costs.find_tightest({});
  const IngestLimit& tightest = limits.any_batch_costs.find_tightest({});
  if (tightest.end_offset < limits.any_batch.end_offset) limits.any_batch = tightest;
}

}  // namespace epochgraph
