// The slices of epochs, computed during their commit or on demand, and kept within a byte budget.
// Threads: the event loop's; large epochs are sliced on workers.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "model/slicer.h"
#include "raft/log.h"
#include "rpc/preview_messages.h"
#include "sequencer/log/epoch_history.h"

namespace epochgraph {

// True about once a second; see DeliveredEpoch.
bool is_digest_epoch(TimestampMs previous_timestamp, TimestampMs timestamp);

class SliceCache {
 public:
  // It determines an entry and all its predecessors, whether or not they are committed.
  using EntryId = std::pair<raft::LogIndex, raft::Term>;

  struct UncommittedEpoch {
    EntryId id;
    DeliveredEpoch header;  // Without slices.
  };

  struct Slices {
    std::uint64_t get_memory_size() const { return payload.get_size() + records.get_memory_size(); }
    // An upper bound of what copy_slices returns.
    std::uint64_t count_bytes(const std::vector<PartitionId>& partitions) const;
    // Omits empty slices. The others point into new elements of `buffers`.
    std::vector<PartitionSlice> copy_slices(const std::vector<PartitionId>& partitions,
                                            std::deque<std::string>& buffers) const;

    raft::SharedBytes payload;  // `records` points into it.
    SlicedRecords records;
  };

  // The references outlive the cache. Calls `on_ready` when a worker or a background task has
  // sliced an epoch.
  SliceCache(EventLoop& loop, raft::Log& log, const EpochHistory& history, Task on_ready)
      : loop_(loop), log_(log), history_(history), on_ready_(std::move(on_ready)) {}

  // Returns null while the epoch at `index` is being read or sliced.
  std::shared_ptr<const Slices> find_slices(raft::LogIndex index);
  // Slices the uncommitted entries in a background task, so that no message waits for that.
  void prefetch_slices();
  // The consecutive epochs that were uncommitted at the last prefetch, up to the last with records.
  const std::vector<UncommittedEpoch>& get_uncommitted_epochs() const {
    return uncommitted_epochs_;
  }
  // Returns null instead of slicing the entry.
  std::shared_ptr<const Slices> find_cached_slices(const EntryId& id) const;
  void evict_slices(std::uint64_t max_bytes);

 private:
  EntryId get_entry_id(raft::LogIndex index) const { return {index, log_.get_term(index)}; }
  void slice_uncommitted_entries();
  void slice_committed_entry(raft::LogIndex index);
  void start_slicing(raft::LogIndex index, const CatalogPtr& catalog);
  void insert_slices(EntryId id, Slices slices);

  EventLoop& loop_;
  raft::Log& log_;
  const EpochHistory& history_;
  Task on_ready_;
  std::map<EntryId, std::shared_ptr<const Slices>> epochs_;
  std::deque<EntryId> eviction_order_;
  std::uint64_t byte_count_ = 0;
  std::set<EntryId> running_ids_;
  EntryId last_prefetched_id_;
  std::vector<UncommittedEpoch> uncommitted_epochs_;
};

}  // namespace epochgraph
