// Why the replicas of a draining or lost server cannot move, for refusals and for the status.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sequencer/membership/outage_monitor.h"

namespace epochgraph {

// A partition with a replica on a draining server that no other server could take.
std::optional<PartitionId> find_immovable_partition(const Topology& topology);

// Fails if a replica of the draining server `source` fits on none of the servers that could take
// it.
Status check_drain_capacity(const Topology& topology, const ProgressTable& progress,
                            ServerId source, MonotonicTime now);
// One problem for each draining server that has such a replica, and for each lost server that has
// any replica, and one for the partitions whose replicas share a failure domain.
std::vector<std::string> describe_moves(const Topology& topology, const ProgressTable& progress,
                                        const Outages& outages, MonotonicTime now);

}  // namespace epochgraph
