// Verifies the indexes of each replica in the background, and stops the server if one is damaged.
// Indexes are not stored, so the next start rebuilds them.
// Threads: the event loop's.
#pragma once

#include <deque>
#include <memory>

#include "storage/replica_set.h"
#include "storage/scheduling.h"

namespace epochgraph::storage {

class IndexScrubber {
 public:
  IndexScrubber(EventLoop& loop, const ReplicaSet& replica_set);

 private:
  struct Job {
    std::weak_ptr<Replica> replica;
    std::uint64_t remaining_element_count;
  };

  void start_round();
  // The first job runs on another thread. Its result is the number of elements that remain.
  void start_slices();
  void finish_slices(PartitionId partition, const Result<std::uint64_t>& remaining_count);

  EventLoop& loop_;
  const ReplicaSet& replica_set_;
  std::deque<Job> jobs_;
  OwnedTimer round_timer_;
  OwnedTimer pause_timer_;
  TaskScope scope_;
};

}  // namespace epochgraph::storage
