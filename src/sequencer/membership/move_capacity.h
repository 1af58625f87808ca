// Whether a server has the memory and the disk space for another replica.
#pragma once

#include <optional>
#include <string>

#include "sequencer/feed/progress_table.h"

namespace epochgraph {

// What `target` lacks for a replica of `partition`, if anything. The replica must fit above the
// reserves. One that `replaces_lost_replica` may take half of them, which leaves room for deletes,
// or all of a server without other replicas. A size or a limit that was never reported fits.
std::optional<std::string> describe_shortage(const Topology& topology,
                                             const ProgressTable& progress, PartitionId partition,
                                             ServerId target, bool replaces_lost_replica);

}  // namespace epochgraph
