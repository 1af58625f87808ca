// The replicas that have yet to build the aggregates of the stored query sets.
// Threads: the AggregateMonitor writes, and all front ends read.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"

namespace epochgraph {

class SharedColdReplicas {
 public:
  using List = std::vector<std::pair<PartitionId, ServerId>>;

  void publish_replicas(const List& replicas) {
    const std::scoped_lock lock(mutex_);
    if (replicas == replicas_) return;
    replicas_ = replicas;
    ++version_;
  }
  // Nullopt if they are still those of `version`, which it updates.
  std::optional<List> read_changed_replicas(std::uint64_t& version) const {
    if (version == version_.load(std::memory_order_relaxed)) return std::nullopt;
    const std::scoped_lock lock(mutex_);
    version = version_;
    return replicas_;
  }

 private:
  mutable std::mutex mutex_;
  List replicas_;
  std::atomic<std::uint64_t> version_ = 0;
};

}  // namespace epochgraph
