// The snapshots that one sub-request can read on this server.
#pragma once

#include <optional>
#include <vector>

#include "base/check.h"
#include "graph/snapshot.h"
#include "query/subrequest/fragment_execution.h"

namespace epochgraph {

class LocalPartitions {
 public:
  explicit LocalPartitions(PartitionProvider& provider) : provider_(provider) {}

  void start(const FragmentTarget& target, std::uint32_t partition_count);

  // The partition that the sub-request is addressed to.
  PartitionId get_target() const { return target_.partition; }
  // Returns nullptr unless this server has `partition` at the query's epoch.
  const Snapshot* find_snapshot(PartitionId partition) {
    Entry& entry = entries_[partition.value];
    if (entry.generation != generation_) entry = {generation_, open_snapshot(partition)};
    return entry.snapshot ? &*entry.snapshot : nullptr;
  }

  // For a partition that find_snapshot has returned.
  const Snapshot& get_snapshot(PartitionId partition) {
    const Snapshot* snapshot = find_snapshot(partition);
    GRAPH_CHECK(snapshot != nullptr, "a row was queued for partition {}, which lacks epoch {}",
                partition, target_.epoch);
    return *snapshot;
  }

 private:
  struct Entry {
    std::uint64_t generation = 0;
    std::optional<Snapshot> snapshot;
  };

  std::optional<Snapshot> open_snapshot(PartitionId id) const;

  PartitionProvider& provider_;
  FragmentTarget target_;
  std::uint64_t generation_ = 0;  // Invalidates all entries in constant time.
  std::vector<Entry> entries_;
};

}  // namespace epochgraph
