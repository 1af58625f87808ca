// Derives the throttle's limits from the servers' memory and disk space.
//
// A storage server that runs out of memory ends, so every replica's memory limits growth. A server
// with a full disk only falls behind, so the other limits are those that a majority of each
// partition's replicas, and of the sequencers, can meet.
#pragma once

#include "sequencer/admission/throttle.h"

namespace epochgraph {

// Lowers `limits`.
void apply_resource_limits(const EpochHistory& history, const ProgressTable& progress,
                           MonotonicTime now, IngestLimits& limits);

}  // namespace epochgraph
