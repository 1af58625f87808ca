// Moves whole replicas between storage servers: off draining and lost servers, and for balance.
//
// A move adds a learner to the partition. Once the learner has caught up, one epoch swaps it with
// the leaving replica, so a partition never has fewer replicas. All state is in the topology, and
// a new leader continues the moves of its predecessor.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/catalog.h"
#include "sequencer/feed/progress_table.h"
#include "sequencer/settings.h"

namespace epochgraph {

// Completes, cancels and starts moves. Returns the new topology if it differs from `current`.
// With `defers_new_moves`, a move starts only for a stalled partition or in place of a cancelled
// one whose target lacked room. `rebalance_duration` is how long this leader has known of the
// current rebalance.
std::optional<Topology> plan_moves(const Topology& current, const ProgressTable& progress,
                                   const SequencerSettings& settings, MonotonicTime now,
                                   bool defers_new_moves, Duration rebalance_duration);

// A partition with a replica on a draining server that no other server could take.
std::optional<PartitionId> find_immovable_partition(const Topology& topology);

// Fails if a replica of the draining server `source` fits on none of the servers that could take
// it.
Status check_drain_capacity(const Topology& topology, const ProgressTable& progress,
                            ServerId source, MonotonicTime now);
// One problem for each draining or lost server that has such a replica.
std::vector<std::string> describe_waiting_moves(const Topology& topology,
                                                const ProgressTable& progress,
                                                const SequencerSettings& settings,
                                                MonotonicTime now);

}  // namespace epochgraph
