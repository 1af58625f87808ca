#include "gateway/scorer/aggregate_poll.h"

#include <xxhash.h>

#include <algorithm>

#include "base/codec.h"

namespace epochgraph {
namespace {

// All gateways ask a building server, so the interval grows with the cluster.
constexpr Duration kMinBuildingInterval = 40ms;
constexpr Duration kBuildingIntervalPerServer = 2ms;
// A server may get a new replica at any time.
constexpr Duration kBuiltInterval = 2s;
constexpr Duration kSilentInterval = 200ms;
constexpr Duration kSilenceTimeout = 1s;

}  // namespace

void AggregatePoll::set_demand(std::vector<std::string> texts, Epoch min_applied_epoch) {
  if (request_id_ != 0 && texts == texts_ && min_applied_epoch == min_applied_epoch_) return;
  texts_ = std::move(texts);
  const std::string bytes = encode_to_string(texts_);
  digest_ = XXH3_64bits(bytes.data(), bytes.size());
  min_applied_epoch_ = min_applied_epoch;
  request_id_ = context_.loop.generate_random() | 1;
  for (auto& [server, state] : servers_) {
    state.has_report = false;
    state.next_request_time = {};
  }
}

void AggregatePoll::send_requests(const Topology& topology, Epoch epoch) {
  const MonotonicTime now = context_.loop.get_time();
  std::erase_if(servers_,
                [&](const auto& entry) { return topology.find_server(entry.first) == nullptr; });
  for (const ServerDescriptor& server : topology.servers) {
    if (!server.is_storage) continue;
    ServerState& state = servers_[server.id];
    if (now < state.next_request_time) continue;
    state.silence_start_time = state.silence_start_time.value_or(now);
    state.next_request_time = now + kSilentInterval;
    send_request(server.id, epoch, false);
  }
}

void AggregatePoll::send_request(ServerId server, Epoch epoch, bool includes_texts) {
  AggregateRequest request{request_id_, is_proposal_, epoch, min_applied_epoch_, digest_};
  if (includes_texts || texts_.empty()) request.texts = texts_;
  context_.messenger.send_message(server, request);
}

bool AggregatePoll::handle_report(ServerId server, AggregateReport& report, Epoch epoch) {
  const auto entry = servers_.find(server);
  if (report.request_id != request_id_ || entry == servers_.end()) return false;
  ServerState& state = entry->second;
  const MonotonicTime now = context_.loop.get_time();
  if (report.needs_texts) {
    state.has_report = false;
    state.silence_start_time = now;
    send_request(server, epoch, true);
    return true;
  }
  const bool is_built = report.unbuilt_replicas.empty();
  const Duration building_interval =
      std::max(kMinBuildingInterval, kBuildingIntervalPerServer * std::ssize(servers_));
  std::map<PartitionId, MonotonicTime> state_start_times;
  for (const ReplicaAggregates& replica : report.unbuilt_replicas) {
    const bool is_unchanged = std::ranges::count(state.unbuilt_replicas, replica) > 0;
    state_start_times[replica.partition] =
        is_unchanged ? state.state_start_times.at(replica.partition) : now;
  }
  state = {.has_report = true,
           .has_restarted = state.has_restarted && !is_built,
           .unbuilt_replicas = std::move(report.unbuilt_replicas),
           .next_request_time = now + (is_built ? kBuiltInterval : building_interval),
           .has_unreported_replica = false,
           .state_start_times = std::move(state_start_times)};
  // Without texts a server has nothing to build, even after a restart.
  if (texts_.empty()) state.next_request_time = MonotonicTime::max();
  return true;
}

void AggregatePoll::handle_connection_loss(ServerId server) {
  const auto entry = servers_.find(server);
  if (entry == servers_.end()) return;
  const MonotonicTime now = context_.loop.get_time();
  entry->second = {.silence_start_time = now - kSilenceTimeout,
                   .next_request_time = now + kSilentInterval};
}

void AggregatePoll::handle_new_replica(ServerId server) {
  const auto entry = servers_.find(server);
  if (entry == servers_.end()) return;
  entry->second.has_unreported_replica = true;
  entry->second.next_request_time = {};
}

void AggregatePoll::copy_silence_times(const AggregatePoll& other) {
  for (const auto& [server, state] : other.servers_)
    servers_[server].silence_start_time = state.silence_start_time;
}

std::set<ServerId> AggregatePoll::list_cold_servers(const Topology& topology) const {
  std::set<ServerId> cold_servers;
  if (texts_.empty()) return cold_servers;
  const auto is_cold = [&](PartitionId partition, const ServerState& state) {
    if (state.has_unreported_replica) return true;
    const auto replica =
        std::ranges::find(state.unbuilt_replicas, partition, &ReplicaAggregates::partition);
    return replica != state.unbuilt_replicas.end() &&
           (replica->state == AggregateBuildState::kCold ||
            replica->state == AggregateBuildState::kRecovering) &&
           context_.loop.get_time() < state.state_start_times.at(partition) + kMaxAggregateDelay;
  };
  for (PartitionId partition; partition.value < topology.partitions.size(); ++partition) {
    for (const ServerId server : topology.partitions[partition.value].replicas) {
      const auto entry = servers_.find(server);
      if (entry == servers_.end() || is_cold(partition, entry->second)) cold_servers.insert(server);
    }
  }
  return cold_servers;
}

bool AggregatePoll::is_silent(const ServerState& state) const {
  return state.silence_start_time &&
         context_.loop.get_time() >= *state.silence_start_time + kSilenceTimeout;
}

auto AggregatePoll::summarize_reports(const Topology& topology) const -> Summary {
  Summary summary;
  if (texts_.empty()) return summary;
  for (PartitionId partition; partition.value < topology.partitions.size(); ++partition) {
    bool has_warm_replica = false;
    bool has_recovering_replica = false;
    bool has_restarted_replica = false;
    for (const ServerId server : topology.partitions[partition.value].replicas) {
      const auto entry = servers_.find(server);
      if (entry != servers_.end() && is_silent(entry->second)) continue;
      if (entry == servers_.end() || !entry->second.has_report) {
        summary.has_awaited_server = true;
        if (entry == servers_.end()) continue;
      }
      const ServerState& report = entry->second;
      const auto replica =
          std::ranges::find(report.unbuilt_replicas, partition, &ReplicaAggregates::partition);
      if (replica == report.unbuilt_replicas.end()) {
        has_warm_replica |= report.has_report || !report.has_restarted;
        continue;
      }
      // No wait helps in these two states, but the other replicas are preferred.
      const bool is_oversized = replica->state == AggregateBuildState::kOversized;
      if (is_oversized || replica->state == AggregateBuildState::kAheadOfClosedEpoch) {
        has_warm_replica = true;
        summary.has_oversized_replica |= is_oversized;
        summary.cold_replicas.emplace_back(partition, server);
        continue;
      }
      const bool is_recovering = replica->state == AggregateBuildState::kRecovering;
      has_warm_replica |= replica->state == AggregateBuildState::kBuilding;
      has_recovering_replica |= is_recovering;
      has_restarted_replica |= report.has_restarted;
      summary.has_unbuilt_replica |= !is_recovering;
      if (replica->state != AggregateBuildState::kBuilding)
        summary.cold_replicas.emplace_back(partition, server);
    }
    summary.has_unbuilt_replica |= has_recovering_replica && !has_warm_replica;
    summary.cold_partition_count += has_restarted_replica && !has_warm_replica ? 1 : 0;
    summary.warm_partition_count += has_warm_replica ? 1 : 0;
  }
  return summary;
}

}  // namespace epochgraph
