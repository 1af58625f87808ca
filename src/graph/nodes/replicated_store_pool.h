// Lets the partitions of one server share a copy of the replicated properties. A partition starts
// with a copy of its own, from its checkpoint, and leaves it as soon as a copy that precedes it
// here has all of the partition's retained epochs. So a replica that lags keeps its own.
// Threads: any.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/ids.h"

namespace epochgraph {
namespace graph_internal {
class ReplicatedStore;
class ReplicatedPin;
}  // namespace graph_internal

class ReplicatedStorePool {
 public:
  struct Statistics {
    std::uint64_t copy_count = 0;
    std::uint64_t checkpoint_bytes = 0;  // Of the largest copy, in each checkpoint.
    std::uint64_t max_copy_bytes = 0;
    std::uint64_t byte_count = 0;  // Of all copies, with their old versions.
  };

  Statistics get_statistics() const;

  void add_store(const std::shared_ptr<graph_internal::ReplicatedStore>& store);
  // Moves `pin` to the first store that has the epochs from that of `pin` to `last_epoch`.
  void select_store(graph_internal::ReplicatedPin& pin, Epoch last_epoch);

 private:
  mutable std::mutex mutex_;
  std::vector<std::weak_ptr<graph_internal::ReplicatedStore>> stores_;
};

}  // namespace epochgraph
