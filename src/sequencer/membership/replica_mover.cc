#include "sequencer/membership/replica_mover.h"

#include <absl/functional/function_ref.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "sequencer/membership/load_table.h"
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

class MovePlanner {
 public:
  MovePlanner(Topology& topology, const ProgressTable& progress, const SequencerSettings& settings,
              const Outages& outages, MonotonicTime now, bool defers_new_moves)
      : topology_(topology),
        progress_(progress),
        settings_(settings),
        outages_(outages),
        now_(now),
        defers_new_moves_(defers_new_moves) {}

  void finish_moves() {
    for (PartitionId partition; partition.value < topology_.partitions.size(); ++partition) {
      PartitionPlacement& placement = topology_.partitions[partition.value];
      if (!placement.leaving_replica) continue;
      const ServerId learner = placement.learners.front();
      // The drain of a server without replicas has already returned.
      const bool is_draining = topology_.find_server(learner)->is_draining;
      if (is_rebuild_obsolete(partition)) {
        spdlog::info("cancelling the rebuild of partition {} on {}, since {} has returned",
                     partition, get_name(learner), get_name(*placement.leaving_replica));
      } else if (!is_draining && progress_.is_caught_up(partition, learner, now_)) {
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
    const int capacity = loads.compute_spare_limit();
    start_moves_up_to(loads, [&](ServerId source) {
      if (is_live(source)) return 0;
      if (topology_.find_server(source)->is_draining) return kUnlimited;
      return is_lost(source) ? capacity : 0;
    });
    start_overloading_rebuilds(loads, capacity);
    start_moves_up_to(loads, [&](ServerId source) {
      return topology_.find_server(source)->is_draining ? kUnlimited : 0;
    });
    for (ServerDescriptor& server : topology_.servers) {
      if (server.awaits_replicas && outages_.stable_servers.contains(server.id))
        server.awaits_replicas = continue_moving_back(loads, server.id);
    }
    if (!topology_.is_rebalancing) return;
    start_spreading_moves(loads, &ServerDescriptor::site);
    start_spreading_moves(loads, &ServerDescriptor::failure_domain);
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
      const PartitionPlacement& placement = topology_.partitions[partition.value];
      for (const ServerId source : placement.replicas) {
        const int limit = get_target_limit(source);
        if (limit == 0 || !can_start_move(partition)) continue;
        std::optional<ServerId> target = choose_target_with_room(loads, placement, source);
        if (!target) {
          // The copy would take the memory or disk space that the target's other replicas need for
          // deletes. Only the loss of a replica justifies that.
          target = loads.choose_target(placement, source, [&](ServerId server) {
            return is_live(server) &&
                   (!is_live(source) || !lacks_room(server) ||
                    loads.get_replica_count(server) == 0) &&
                   can_hold(server, placement,
                            is_live(source) ? ReserveUse::kNone : ReserveUse::kHalf);
          });
        }
        if (target && redirected_partitions_.contains(partition))
          target = choose_largest_target(loads, placement, source, *target, limit);
        if (target && progress_.has_blocked_replica(*target, kBlockedTargetPenalty, now_))
          target = choose_unblocked_target(loads, placement, source, limit).value_or(*target);
        // The source may be about to return like the target.
        if (target && outages_.returning_servers.contains(*target) && is_lost(source) &&
            limit != kUnlimited && !has_lost_majority(placement)) {
          continue;
        }
        // Waiting for the least loaded server keeps the result balanced.
        if (target && loads.get_replica_count(*target) < limit)
          try_start_move(loads, partition, source, *target);
      }
    }
  }

  // Rebuilds the replicas for which there is no spare, first those of partitions without a live
  // majority. Only those are rebuilt during a wide outage.
  void start_overloading_rebuilds(LoadTable& loads, int spare_limit) {
    if (!outages_.permits_overload || outages_.lost_servers.empty()) return;
    for (const bool requires_lost_majority : {true, false}) {
      if (!requires_lost_majority && outages_.defers_rebuilds()) return;
      for (PartitionId partition; partition.value < topology_.partitions.size(); ++partition) {
        const PartitionPlacement& placement = topology_.partitions[partition.value];
        if (requires_lost_majority && !has_lost_majority(placement)) continue;
        for (const ServerId source : placement.replicas) {
          if (!is_lost(source) || !can_start_move(partition)) continue;
          const auto target = loads.choose_target(placement, source, [&](ServerId server) {
            return is_ready_target(server, placement, ReserveUse::kKeepMargin);
          });
          // A spare's moves are left to start_moves_up_to.
          if (target && loads.get_replica_count(*target) >= spare_limit &&
              try_start_move(loads, partition, source, *target)) {
            std::ranges::find(topology_.servers, source, &ServerDescriptor::id)->awaits_replicas =
                true;
          }
        }
      }
    }
  }

  // Moves replicas from the fullest servers to `target`, which has returned after a rebuild.
  // Returns false once no move would even out the counts.
  bool continue_moving_back(LoadTable& loads, ServerId target) {
    bool has_candidate = busy_targets_.contains(target);
    for (int count = loads.get_max_replica_count(); count > loads.get_replica_count(target) + 1;
         --count) {
      for (PartitionId partition; partition.value < topology_.partitions.size(); ++partition) {
        const PartitionPlacement& placement = topology_.partitions[partition.value];
        for (const ServerId source : placement.replicas) {
          if (loads.get_replica_count(source) != count ||
              !loads.choose_target(placement, source, [&](ServerId id) { return id == target; })) {
            continue;
          }
          has_candidate = true;
          if (count_serving_replicas(partition) == std::ssize(placement.replicas) &&
              can_start_move(partition) && is_ready_target(target, placement, ReserveUse::kNone) &&
              try_start_move(loads, partition, source, target)) {
            return true;
          }
        }
      }
      if (has_candidate) break;
    }
    return has_candidate;
  }

  // Spreads the replicas that share a `location`, as they may after the configuration has changed.
  void start_spreading_moves(LoadTable& loads, std::string ServerDescriptor::* location) {
    for (PartitionId partition; partition.value < topology_.partitions.size(); ++partition) {
      const PartitionPlacement& placement = topology_.partitions[partition.value];
      for (const ServerId source : placement.replicas) {
        const auto neighbor_count =
            loads.count_location_neighbors(placement, source, source, location);
        if (neighbor_count == 0 || !can_start_move(partition)) continue;
        const auto target = loads.choose_target(placement, source, [&](ServerId server) {
          return loads.count_location_neighbors(placement, source, server, location) <
                     neighbor_count &&
                 is_fit_target(server, placement);
        });
        if (target) try_start_move(loads, partition, source, *target);
      }
    }
  }

  bool has_lost_majority(const PartitionPlacement& placement) const {
    const auto lost_count =
        std::ranges::count_if(placement.replicas, [&](ServerId id) { return is_lost(id); });
    return 2 * lost_count >= std::ssize(placement.replicas);
  }
  bool can_start_move(PartitionId partition) const {
    if (std::cmp_greater_equal(busy_targets_.size(), settings_.max_concurrent_moves) ||
        !topology_.partitions[partition.value].learners.empty() ||
        count_serving_replicas(partition) == 0) {
      return false;
    }
    // A stalled partition stops the horizon, so its move must not wait for the horizon.
    return !defers_new_moves_ || redirected_partitions_.contains(partition) ||
           progress_.is_stalled(partition, now_);
  }
  // Returns false if `target` is copying another replica.
  bool try_start_move(LoadTable& loads, PartitionId partition, ServerId source, ServerId target) {
    if (!busy_targets_.insert(target).second) return false;
    spdlog::info("moving partition {} from {} to {}", partition, get_name(source),
                 get_name(target));
    loads.record_move(source, target);
    topology_.partitions[partition.value].learners = {target};
    topology_.partitions[partition.value].leaving_replica = source;
    return true;
  }
  // True if the partition's move has no other reason than an outage of its source that has ended.
  bool is_rebuild_obsolete(PartitionId partition) const {
    const PartitionPlacement& placement = topology_.partitions[partition.value];
    const ServerId source = *placement.leaving_replica;
    return !topology_.is_rebalancing && !topology_.find_server(source)->is_draining &&
           !topology_.find_server(placement.learners.front())->awaits_replicas &&
           progress_.is_caught_up(partition, source, now_);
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
        count_serving_replicas(partition) == 0) {
      return false;
    }
    const LoadTable loads(topology_);
    const ServerId source = *placement.leaving_replica;
    int limit =
        topology_.find_server(source)->is_draining ? kUnlimited : loads.get_replica_count(learner);
    if (is_lost(source) && topology_.find_server(source)->awaits_replicas) {
      limit = kUnlimited;
    } else if (is_lost(source)) {
      // The capacity that start_moves computes once this move is cancelled.
      LoadTable loads_after_cancellation(topology_);
      loads_after_cancellation.record_move(learner, *placement.leaving_replica);
      limit = std::max(limit, loads_after_cancellation.compute_spare_limit());
    }
    return choose_unblocked_target(loads, placement, source, limit).has_value();
  }
  // `placement` is an element of `topology_`.
  bool can_hold(ServerId server, const PartitionPlacement& placement,
                ReserveUse reserve_use) const {
    const PartitionId partition(
        static_cast<std::uint32_t>(&placement - topology_.partitions.data()));
    return !describe_shortage(topology_, progress_, partition, server, reserve_use, outages_, now_);
  }
  bool is_fit_target(ServerId server, const PartitionPlacement& placement) const {
    return is_live(server) && !lacks_room(server) && can_hold(server, placement, ReserveUse::kNone);
  }
  // For the moves that nobody has requested, and that add to a server's load.
  bool is_ready_target(ServerId server, const PartitionPlacement& placement,
                       ReserveUse reserve_use) const {
    const RecordedHeadroom* headroom = progress_.find_storage_headroom(server);
    return is_live(server) && !lacks_room(server) && can_hold(server, placement, reserve_use) &&
           (headroom == nullptr || headroom->is_current(now_)) &&
           !progress_.has_blocked_replica(server, kBlockedTargetPenalty, now_);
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
  bool is_lost(ServerId server) const { return outages_.lost_servers.contains(server); }
  std::ptrdiff_t count_serving_replicas(PartitionId partition) const {
    return std::ranges::count_if(topology_.partitions[partition.value].replicas, [&](ServerId id) {
      return progress_.get_replica(partition, id, now_).state == ReplicaState::kServing;
    });
  }
  const std::string& get_name(ServerId server) const { return topology_.find_server(server)->name; }

  Topology& topology_;
  const ProgressTable& progress_;
  const SequencerSettings& settings_;
  const Outages& outages_;
  const MonotonicTime now_;
  const bool defers_new_moves_;
  std::set<ServerId> busy_targets_;              // Each copies one replica at a time.
  std::set<PartitionId> redirected_partitions_;  // Their target was short of memory or disk space.
};

}  // namespace

std::optional<Topology> plan_moves(const Topology& current, const ProgressTable& progress,
                                   const SequencerSettings& settings, const Outages& outages,
                                   MonotonicTime now, bool defers_new_moves,
                                   Duration rebalance_duration) {
  Topology topology = current;
  MovePlanner planner(topology, progress, settings, outages, now, defers_new_moves);
  planner.finish_moves();
  planner.start_moves(rebalance_duration);
  if (topology == current) return std::nullopt;
  return topology;
}

}  // namespace epochgraph
