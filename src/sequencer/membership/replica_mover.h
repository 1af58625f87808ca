// Moves whole replicas between storage servers: off draining and lost servers, back to those that
// return, and for balance.
//
// A move adds a learner to the partition. Once the learner has caught up, one epoch swaps it with
// the leaving replica, so a partition never has fewer replicas. All state is in the topology, and
// a new leader continues the moves of its predecessor.
#pragma once

#include <optional>

#include "model/catalog.h"
#include "sequencer/feed/progress_table.h"
#include "sequencer/membership/outage_monitor.h"
#include "sequencer/settings.h"

namespace epochgraph {

// Completes, cancels and starts moves. Returns the new topology if it differs from `current`.
// With `defers_new_moves`, a move starts only for a stalled partition or in place of a cancelled
// one whose target lacked room. `rebalance_duration` is how long this leader has known of the
// current rebalance.
std::optional<Topology> plan_moves(const Topology& current, const ProgressTable& progress,
                                   const SequencerSettings& settings, const Outages& outages,
                                   MonotonicTime now, bool defers_new_moves,
                                   Duration rebalance_duration);

}  // namespace epochgraph
