// Derives the throttle's limits from the servers' memory and disk space.
//
// A storage server that runs out of memory or disk space only falls behind, so the limits are those
// that a majority of each partition's replicas, and of the voting sequencers, can
// meet.
#pragma once

#include <absl/functional/function_ref.h>

#include "sequencer/admission/throttle.h"

namespace epochgraph {

// Lowers `limits`.
void apply_resource_limits(const EpochHistory& history, std::span<const ServerId> voters,
                           const ProgressTable& progress, const CostLedger& ledger,
                           MonotonicTime now, IngestLimits& limits);
// Lowers `limits` to the memory of `leader`, which cannot fall behind like another member.
void apply_leader_memory_limit(const Topology& topology, const ProgressTable& progress,
                               ServerId leader, IngestLimits& limits);
// If `server` is below its memory reserve and a majority of `voters` have twice theirs, returns
// one of them. The fault of a minority then leaves a member that sends epochs.
std::optional<ServerId> find_member_with_more_memory(std::span<const ServerId> voters,
                                                     const ProgressTable& progress, ServerId server,
                                                     MonotonicTime now);
// If `leader` is below its memory reserve, returns the voter that can admit the most, provided that
// it has twice its reserve or can admit twice as much as `leader`.
std::optional<ServerId> choose_successor_by_memory(std::span<const ServerId> voters,
                                                   absl::FunctionRef<bool(ServerId)> is_caught_up,
                                                   const ProgressTable& progress, ServerId leader,
                                                   MonotonicTime now);
// For Replicator::set_windows: the log bytes that a member can receive at once, for each one that
// has less memory than a majority of `voters`.
std::map<ServerId, std::uint64_t> compute_follower_windows(const Topology& topology,
                                                           std::span<const ServerId> voters,
                                                           const ProgressTable& progress,
                                                           ServerId leader, MonotonicTime now);
// The least memory that a storage server has beyond 5/4 of its reserve, for the fragments of hubs.
std::uint64_t find_min_spare_memory(const Topology& topology, const ProgressTable& progress,
                                    MonotonicTime now);

}  // namespace epochgraph
