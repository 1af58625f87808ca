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
  bool has_snapshot(PartitionId partition) { return get_entry(partition).partition != nullptr; }
  // Returns nullptr unless has_snapshot(partition). Holds the partition's latch, so the snapshot
  // may be read until the innermost ReadLatchScope ends. The thread may sleep on that latch.
  const Snapshot* find_snapshot(PartitionId partition) {
    Entry& entry = get_entry(partition);
    if (entry.partition == nullptr) return nullptr;
    entry.latch->hold_shared();
    return &get_latched_snapshot(entry);
  }
  // Like find_snapshot, but also returns nullptr instead of waiting for a writer.
  const Snapshot* try_find_snapshot(PartitionId partition) {
    Entry& entry = get_entry(partition);
    if (entry.partition == nullptr || !entry.latch->try_hold_shared()) return nullptr;
    return &get_latched_snapshot(entry);
  }
  // Holds the latch as find_snapshot does. If it returns false, a writer has the latch, and the
  // caller ends the slice as if its budget were spent.
  bool try_latch(PartitionId partition, LatchWait wait) {
    const Entry& entry = get_entry(partition);
    if (entry.partition == nullptr || entry.latch->try_hold_shared(wait)) return true;
    mark_blocked();
    return false;
  }
  // True if a read of this slice has met a writer, or a reader that excludes it.
  bool is_blocked() const { return is_blocked_; }
  void mark_blocked() { is_blocked_ = true; }
  void begin_slice() { is_blocked_ = false; }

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
    const Partition* partition = nullptr;
    SharedLatch* latch = nullptr;
    std::optional<Snapshot> snapshot;  // Opened by the first read, because that needs the latch.
  };

  Entry& get_entry(PartitionId partition) {
    Entry& entry = entries_[partition.value];
    if (entry.generation != generation_) entry = create_entry(partition);
    return entry;
  }
  const Snapshot& get_latched_snapshot(Entry& entry) const {
    if (!entry.snapshot) open_snapshot(entry);
    return *entry.snapshot;
  }
  Entry create_entry(PartitionId id) const;
  void open_snapshot(Entry& entry) const;

  PartitionProvider& provider_;
  FragmentTarget target_;
  std::uint64_t generation_ = 0;  // Invalidates all entries in constant time.
  std::vector<Entry> entries_;
  bool is_blocked_ = false;
};

}  // namespace epochgraph
