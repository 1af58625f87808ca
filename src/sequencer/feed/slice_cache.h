// The slices of committed epochs, computed on demand and kept within a byte budget.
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
#include "sequencer/log/epoch_history.h"

namespace epochgraph {

class SliceCache {
 public:
  struct Slices {
    std::uint64_t get_memory_size() const {
      return payload.get_size() + records.get_memory_size() + position_slice.size();
    }

    raft::SharedBytes payload;  // `records` points into it.
    SlicedRecords records;
    std::string position_slice;  // Empty before cluster version 3.
  };

  // The references outlive the cache. Calls `on_ready` when a worker has sliced an epoch.
  SliceCache(EventLoop& loop, raft::Log& log, const EpochHistory& history, Task on_ready)
      : loop_(loop), log_(log), history_(history), on_ready_(std::move(on_ready)) {}

  // Returns null while the epoch at `index` is being read or sliced.
  std::shared_ptr<const Slices> find_slices(raft::LogIndex index);
  void evict_slices(std::uint64_t max_bytes);
  std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  void start_slicing(raft::LogIndex index);
  void insert_slices(raft::LogIndex index, Slices slices);

  EventLoop& loop_;
  raft::Log& log_;
  const EpochHistory& history_;
  Task on_ready_;
  std::map<raft::LogIndex, std::shared_ptr<const Slices>> epochs_;
  std::deque<raft::LogIndex> eviction_order_;
  std::uint64_t byte_count_ = 0;
  std::set<raft::LogIndex> running_indexes_;
};

}  // namespace epochgraph
