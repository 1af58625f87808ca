#include "sequencer/membership/replica_mover.h"

#include <absl/functional/function_ref.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "sequencer/membership/move_capacity.h"

namespace epochgraph {
namespace {

// A learner may restart without losing its move.
constexpr Duration kLearnerTimeout = 15s;
// A target that was blocked looks fit again once its move is cancelled, so it is avoided this long.
constexpr Duration kBlockedTargetPenalty = 300s;
constexpr Duration kMaxReportAge = 1s;
// A copy waits for memory at an eighth of the reserve, plus at most this charge for its next batch.
constexpr std::uint64_t kCopyStepBytes = std::uint64_t{16} << 20;
constexpr int kUnlimited = std::numeric_limits<int>::max();

// The replicas of each server, as they will be after the running moves.
class LoadTable {
 public:
  explicit LoadTable(const Topology& topology) : topology_(topology) {
    for (const PartitionPlacement& placement : topology.partitions) {
      for (const ServerId replica : placement.replicas) ++replica_counts_[replica];
      for (const ServerId learner : placement.learners) ++replica_counts_[learner];
      if (placement.leaving_replica) --replica_counts_[*placement.leaving_replica];
    }
  }

  int get_replica_count(ServerId server) const {
    const auto found = replica_counts_.find(server);
    return found == replica_counts_.end() ? 0 : found->second;
  }
  int get_max_replica_count() const {
    int max_count = 0;
    for (const auto& [server, count] : replica_counts_) max_count = std::max(max_count, count);
    return max_count;
  }
  void record_move(ServerId source, ServerId target) {
    --replica_counts_[source];
    ++replica_counts_[target];
  }

  // The least loaded server that can replace `source` without sharing a failure domain with more
  // of the partition's replicas than `source` does.
  std::optional<ServerId> choose_target(const PartitionPlacement& placement, ServerId source,
                                        absl::FunctionRef<bool(ServerId)> is_available) const {
    const auto count_neighbors = [&](const ServerDescriptor& server) {
      return std::ranges::count_if(placement.replicas, [&](ServerId replica) {
        return replica != source && !server.failure_domain.empty() &&
               topology_.find_server(replica)->failure_domain == server.failure_domain;
      });
    };
    const auto max_neighbor_count = count_neighbors(*topology_.find_server(source));
    std::optional<ServerId> target;
    for (const ServerDescriptor& server : topology_.servers) {
      if (server.is_storage && !server.is_draining &&
          (!target || get_replica_count(server.id) < get_replica_count(*target)) &&
          std::ranges::count(placement.replicas, server.id) == 0 && is_available(server.id) &&
          count_neighbors(server) <= max_neighbor_count) {
        target = server.id;
      }
    }
    return target;
  }

 private:
  const Topology& topology_;
  std::map<ServerId, int> replica_counts_;
};

bool is_server_lost(const ProgressTable& progress, const SequencerSettings& settings,
                    ServerId server, MonotonicTime now) {
  return settings.rebuild_delay_ms > 0 && !progress.is_reporting(server, now) &&
         progress.get_silence(server, now) >= std::chrono::milliseconds(settings.rebuild_delay_ms);
}

// Describes a replica of `source` that only its size keeps from moving to a server that has fewer
// than `replica_limit` replicas.
std::optional<std::string> describe_oversized_replica(const Topology& topology,
                                                      const ProgressTable& progress,
                                                      ServerId source, int replica_limit,
                                                      MonotonicTime now) {
  const LoadTable loads(topology);
  for (const PartitionId partition : topology.get_hosted_partitions(source)) {
    const PartitionPlacement& placement = topology.partitions[partition.value];
    if (!placement.learners.empty()) continue;
    const auto find_shortage = [&](ServerId server) {
      return describe_shortage(topology, progress, partition, server,
                               !progress.is_reporting(source, now));
    };
    const auto is_candidate = [&](ServerId server) {
      return loads.get_replica_count(server) < replica_limit;
    };
    const auto has_room = [&](ServerId server) {
      return is_candidate(server) && !find_shortage(server);
    };
    const std::optional<ServerId> target = loads.choose_target(placement, source, is_candidate);
    if (!target || loads.choose_target(placement, source, has_room)) continue;
    return fmt::format(
        "its replica of partition {} fits on no other node ({}); add or enlarge a node, or delete "
        "data",
        partition, *find_shortage(*target));
  }
  return std::nullopt;
}

class MovePlanner {
 public:
  MovePlanner(Topology& topology, const ProgressTable& progress, const SequencerSettings& settings,
              MonotonicTime now, bool defers_new_moves)
      : topology_(topology),
        progress_(progress),
        settings_(settings),
        now_(now),
        defers_new_moves_(defers_new_moves) {}

  void finish_moves() {
    for (PartitionId partition; partition.value < topology_.partitions.size(); ++partition) {
      PartitionPlacement& placement = topology_.partitions[partition.value];
      if (!placement.leaving_replica) continue;
      const ServerId learner = placement.learners.front();
      // The drain of a server without replicas has already returned.
      const bool is_draining = topology_.find_server(learner)->is_draining;
      if (!is_draining && progress_.is_caught_up(partition, learner, now_)) {
        spdlog::info("partition {} has moved from {} to {}", partition,
                     get_name(*placement.leaving_replica), get_name(learner));
        std::ranges::replace(placement.replicas, *placement.leaving_replica, learner);
      } else if (progress_.get_silence(learner, now_) >= kLearnerTimeout || is_draining ||
                 has_better_target(placement)) {
        spdlog::warn("cancelling the move of partition {} to {}", partition, get_name(learner));
        if (lacks_room(learner)) redirected_partitions_.insert(partition);
      } else if (can_replace_blocked_target(partition)) {
        spdlog::warn("cancelling the move of partition {} to {}, which makes no progress",
                     partition, get_name(learner));
        redirected_partitions_.insert(partition);
      } else {
        busy_targets_.insert(learner);
        continue;
      }
      placement.learners.clear();
      placement.leaving_replica.reset();
    }
  }

  void start_moves(Duration rebalance_duration) {
    LoadTable loads(topology_);
    // A spare is a server that would host no more replicas than another server already does.
    const int capacity = loads.get_max_replica_count();
    start_moves_up_to(loads, [&](ServerId source) {
      if (is_live(source)) return 0;
      if (topology_.find_server(source)->is_draining) return kUnlimited;
      return is_lost(source) ? capacity : 0;
    });
    start_moves_up_to(loads, [&](ServerId source) {
      return topology_.find_server(source)->is_draining ? kUnlimited : 0;
    });
    if (!topology_.is_rebalancing) return;
    // Taking from the fullest servers first avoids moving a replica twice.
    for (int count = loads.get_max_replica_count(); count > 1 && busy_targets_.empty(); --count) {
      start_moves_up_to(loads, [&](ServerId source) {
        return loads.get_replica_count(source) == count ? count - 1 : 0;
      });
    }
    // A server that is starting, or has not found a new leader yet, may still be a target.
    const bool awaits_server =
        rebalance_duration < kLearnerTimeout &&
        std::ranges::any_of(
            topology_.servers,
            [&](const ServerDescriptor& server) {
              return server.is_storage && !server.is_draining && !is_live(server.id);
            });
    topology_.is_rebalancing = !busy_targets_.empty() || defers_new_moves_ || awaits_server;
  }

 private:
  // `get_target_limit` returns how many replicas the target of a move from a server may then have.
  void start_moves_up_to(LoadTable& loads, absl::FunctionRef<int(ServerId)> get_target_limit) {
    for (PartitionId partition; partition.value < topology_.partitions.size(); ++partition) {
      if (std::cmp_greater_equal(busy_targets_.size(), settings_.max_concurrent_moves)) return;
      PartitionPlacement& placement = topology_.partitions[partition.value];
      for (const ServerId source : placement.replicas) {
        const int limit = get_target_limit(source);
        if (limit == 0 || !placement.learners.empty() || !has_serving_replica(partition)) continue;
        // A stalled partition stops the horizon, so its move must not wait for the horizon.
        if (defers_new_moves_ && !redirected_partitions_.contains(partition) &&
            !progress_.is_stalled(partition, now_)) {
          continue;
        }
        std::optional<ServerId> target = choose_target_with_room(loads, placement, source);
        if (!target) {
          // The copy would take the memory or disk space that the target's other replicas need for
          // deletes. Only the loss of a replica justifies that.
          target = loads.choose_target(placement, source, [&](ServerId server) {
            return is_live(server) &&
                   (!is_live(source) || !lacks_room(server) ||
                    loads.get_replica_count(server) == 0) &&
                   can_hold(server, placement, !is_live(source));
          });
        }
        if (target && redirected_partitions_.contains(partition))
          target = choose_largest_target(loads, placement, source, *target, limit);
        if (target && progress_.has_blocked_replica(*target, kBlockedTargetPenalty, now_))
          target = choose_unblocked_target(loads, placement, source, limit).value_or(*target);
        // Waiting for the least loaded server keeps the result balanced.
        if (!target || loads.get_replica_count(*target) >= limit ||
            !busy_targets_.insert(*target).second) {
          continue;
        }
        spdlog::info("moving partition {} from {} to {}", partition, get_name(source),
                     get_name(*target));
        loads.record_move(source, *target);
        placement.learners = {*target};
        placement.leaving_replica = source;
      }
    }
  }

  std::optional<ServerId> choose_target_with_room(const LoadTable& loads,
                                                  const PartitionPlacement& placement,
                                                  ServerId source) const {
    return loads.choose_target(placement, source,
                               [&](ServerId server) { return is_fit_target(server, placement); });
  }
  bool has_better_target(const PartitionPlacement& placement) const {
    const ServerId learner = placement.learners.front();
    const RecordedHeadroom* headroom = progress_.find_storage_headroom(learner);
    if (headroom == nullptr || !lacks_room(learner)) return false;
    const auto& [memory, disk] = std::tie(headroom->resources.memory, headroom->resources.disk);
    const LoadTable loads(topology_);
    const ServerId source = *placement.leaving_replica;
    if (disk.available_bytes < disk.reserve_bytes)
      return choose_target_with_room(loads, placement, source).has_value();
    // A copy proceeds inside the reserve. Only a higher limit ends the sequence of targets.
    return memory.available_bytes < memory.reserve_bytes / 8 + kCopyStepBytes &&
           choose_largest_target(loads, placement, source, learner,
                                 loads.get_replica_count(learner)) != learner;
  }
  std::optional<ServerId> choose_unblocked_target(const LoadTable& loads,
                                                  const PartitionPlacement& placement,
                                                  ServerId source, int replica_limit) const {
    return loads.choose_target(placement, source, [&](ServerId server) {
      return is_fit_target(server, placement) && loads.get_replica_count(server) < replica_limit &&
             !progress_.has_blocked_replica(server, kBlockedTargetPenalty, now_);
    });
  }
  // A lack of memory or disk space is left to has_better_target.
  bool can_replace_blocked_target(PartitionId partition) const {
    const PartitionPlacement& placement = topology_.partitions[partition.value];
    const ServerId learner = placement.learners.front();
    if (progress_.get_replica(partition, learner, now_).is_progressing || lacks_room(learner) ||
        !progress_.has_blocked_replica(learner, kMaxReportAge, now_) ||
        !has_serving_replica(partition)) {
      return false;
    }
    const LoadTable loads(topology_);
    const ServerId source = *placement.leaving_replica;
    int limit =
        topology_.find_server(source)->is_draining ? kUnlimited : loads.get_replica_count(learner);
    if (is_lost(source)) {
      // The capacity that start_moves computes once this move is cancelled.
      LoadTable loads_after_cancellation(topology_);
      loads_after_cancellation.record_move(learner, *placement.leaving_replica);
      limit = std::max(limit, loads_after_cancellation.get_max_replica_count());
    }
    return choose_unblocked_target(loads, placement, source, limit).has_value();
  }
  // `placement` is an element of `topology_`.
  bool can_hold(ServerId server, const PartitionPlacement& placement,
                bool replaces_lost_replica) const {
    const PartitionId partition(
        static_cast<std::uint32_t>(&placement - topology_.partitions.data()));
    return !describe_shortage(topology_, progress_, partition, server, replaces_lost_replica);
  }
  bool is_fit_target(ServerId server, const PartitionPlacement& placement) const {
    return is_live(server) && !lacks_room(server) &&
           can_hold(server, placement, /*replaces_lost_replica=*/false);
  }
  bool lacks_room(ServerId server) const {
    const RecordedHeadroom* headroom = progress_.find_storage_headroom(server);
    const auto is_below_reserve = [](const Headroom& resource) {
      return resource.available_bytes < resource.reserve_bytes;
    };
    return headroom != nullptr && (is_below_reserve(headroom->resources.disk) ||
                                   is_below_reserve(headroom->resources.memory));
  }
  std::uint64_t get_memory_limit(ServerId server) const {
    const RecordedHeadroom* headroom = progress_.find_storage_headroom(server);
    const std::uint64_t limit_bytes =
        headroom != nullptr ? headroom->resources.memory.limit_bytes : 0;
    return limit_bytes > 0 ? limit_bytes : std::numeric_limits<std::uint64_t>::max();
  }
  // A target that is too small looks fit again once it has dropped its copy. So after a cancelled
  // move, the next target has the highest memory limit among those below `replica_limit`.
  ServerId choose_largest_target(const LoadTable& loads, const PartitionPlacement& placement,
                                 ServerId source, ServerId target, int replica_limit) const {
    const auto is_larger = [&](ServerId server) {
      return is_fit_target(server, placement) && loads.get_replica_count(server) < replica_limit &&
             get_memory_limit(server) > get_memory_limit(target);
    };
    while (const auto larger = loads.choose_target(placement, source, is_larger)) target = *larger;
    return target;
  }
  bool is_live(ServerId server) const { return progress_.is_reporting(server, now_); }
  bool is_lost(ServerId server) const { return is_server_lost(progress_, settings_, server, now_); }
  bool has_serving_replica(PartitionId partition) const {
    return std::ranges::any_of(topology_.partitions[partition.value].replicas, [&](ServerId id) {
      return progress_.get_replica(partition, id, now_).state == ReplicaState::kServing;
    });
  }
  const std::string& get_name(ServerId server) const { return topology_.find_server(server)->name; }

  Topology& topology_;
  const ProgressTable& progress_;
  const SequencerSettings& settings_;
  const MonotonicTime now_;
  const bool defers_new_moves_;
  std::set<ServerId> busy_targets_;              // Each copies one replica at a time.
  std::set<PartitionId> redirected_partitions_;  // Their target was short of memory or disk space.
};

}  // namespace

std::optional<Topology> plan_moves(const Topology& current, const ProgressTable& progress,
                                   const SequencerSettings& settings, MonotonicTime now,
                                   bool defers_new_moves, Duration rebalance_duration) {
  Topology topology = current;
  MovePlanner planner(topology, progress, settings, now, defers_new_moves);
  planner.finish_moves();
  planner.start_moves(rebalance_duration);
  if (topology == current) return std::nullopt;
  return topology;
}

Status check_drain_capacity(const Topology& topology, const ProgressTable& progress,
                            ServerId source, MonotonicTime now) {
  const auto cause = describe_oversized_replica(topology, progress, source, kUnlimited, now);
  if (!cause) return {};
  return make_error(ErrorCode::kInvalidRequest, "cannot drain {}: {}",
                    topology.find_server(source)->name, *cause);
}

std::vector<std::string> describe_waiting_moves(const Topology& topology,
                                                const ProgressTable& progress,
                                                const SequencerSettings& settings,
                                                MonotonicTime now) {
  std::vector<std::string> problems;
  for (const ServerDescriptor& server : topology.servers) {
    if (!server.is_storage ||
        !(server.is_draining || is_server_lost(progress, settings, server.id, now)))
      continue;
    const int limit = server.is_draining ? kUnlimited : LoadTable(topology).get_max_replica_count();
    if (const auto cause = describe_oversized_replica(topology, progress, server.id, limit, now)) {
      problems.push_back(fmt::format(
          "the {} of {} waits: {}", server.is_draining ? "drain" : "rebuild", server.name, *cause));
    }
  }
  return problems;
}

std::optional<PartitionId> find_immovable_partition(const Topology& topology) {
  const LoadTable loads(topology);
  for (PartitionId partition; partition.value < topology.partitions.size(); ++partition) {
    PartitionPlacement placement = topology.partitions[partition.value];
    for (ServerId& replica : placement.replicas) {
      if (!topology.find_server(replica)->is_draining) continue;
      const auto target = loads.choose_target(placement, replica, [](ServerId) { return true; });
      if (!target) return partition;
      replica = *target;
    }
  }
  return std::nullopt;
}

}  // namespace epochgraph
