// Whether a server has the memory and the disk space for another replica.
#pragma once

#include <optional>
#include <string>

#include "sequencer/feed/progress_table.h"
#include "sequencer/membership/outage_monitor.h"

namespace epochgraph {

// How a new replica treats its server's reserves of memory and disk space.
enum class ReserveUse : std::uint8_t {
  kNone,
  // For a lost replica on a spare. The other half leaves room for deletes. A server without other
  // replicas may be filled. Like kNone for a resource that a server with replicas shares.
  kHalf,
  // For a lost replica on another server, whose own replicas must be able to grow: half a reserve
  // stays free above the reserve.
  kKeepMargin,
};

// What `target` lacks for a replica of `partition`, if anything. A size or a limit that was never
// reported fits. The running copies of servers that share its memory or its disk count as complete.
std::optional<std::string> describe_shortage(const Topology& topology,
                                             const ProgressTable& progress, PartitionId partition,
                                             ServerId target, ReserveUse reserve_use,
                                             const Outages& outages, MonotonicTime now);

}  // namespace epochgraph
