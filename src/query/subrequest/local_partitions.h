// The snapshots that one sub-request can read on this server.
#pragma once

#include <optional>
#include <vector>

#include "base/check.h"
#include "base/shared_latch.h"
#include "graph/snapshot.h"
#include "query/subrequest/fragment_execution.h"

namespace epochgraph {

class LocalPartitions {
 public:
  explicit LocalPartitions(PartitionProvider& provider) : provider_(provider) {}

  void start(const FragmentTarget& target, std::uint32_t partition_count);

  // The partition that the sub-request is addressed to.
  PartitionId get_target() const { return target_.partition; }
  // True if this server has `partition` at the query's epoch.
  bool has_snapshot(PartitionId partition) { return get_entry(partition).snapshot.has_value(); }
  // Returns nullptr unless has_snapshot(partition). Holds the partition's latch, so the snapshot
  // may be read until the innermost ReadLatchScope ends.
  const Snapshot* find_snapshot(PartitionId partition) {
    const Entry& entry = get_entry(partition);
    if (!entry.snapshot) return nullptr;
    entry.latch->hold_shared();
    return &*entry.snapshot;
  }

  // Like find_snapshot. Requires has_snapshot(partition).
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
    SharedLatch* latch = nullptr;
  };

  const Entry& get_entry(PartitionId partition) {
    Entry& entry = entries_[partition.value];
    if (entry.generation != generation_) entry = open_snapshot(partition);
    return entry;
  }
  Entry open_snapshot(PartitionId id) const;

  PartitionProvider& provider_;
  FragmentTarget target_;
  std::uint64_t generation_ = 0;  // Invalidates all entries in constant time.
  std::vector<Entry> entries_;
};

}  // namespace epochgraph
