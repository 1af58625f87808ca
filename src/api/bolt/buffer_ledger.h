// What the Bolt connections of all loops buffer for their clients.
// Threads: any.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "base/time.h"

namespace epochgraph {

class BoltServer;

class BufferLedger {
 public:
  // A server, and the id of one of its connections.
  using Key = std::pair<BoltServer*, std::uint64_t>;

  // A `byte_count` of 0 removes the connection.
  void set_usage(const Key& key, std::int64_t byte_count, MonotonicTime activity_time) {
    const std::lock_guard lock(mutex_);
    Usage& usage = usages_[key];
    total_bytes_ += byte_count - usage.byte_count;
    usage = {byte_count, activity_time};
    if (byte_count == 0) usages_.erase(key);
  }

  // While the total exceeds `max_bytes`, removes and returns the connection that has held the most
  // memory for the longest time without progress. Other limits bound a single connection.
  std::optional<Key> take_excess_connection(std::int64_t max_bytes, MonotonicTime now) {
    const std::lock_guard lock(mutex_);
    if (total_bytes_ <= max_bytes || usages_.size() < 2) return std::nullopt;
    const auto node = usages_.extract(std::ranges::max_element(usages_, {}, [&](const auto& entry) {
      return static_cast<double>(entry.second.byte_count) *
             (std::max(now - entry.second.activity_time, Duration()) + 1ms);
    }));
    total_bytes_ -= node.mapped().byte_count;
    return node.key();
  }

 private:
  struct Usage {
    std::int64_t byte_count = 0;
    MonotonicTime activity_time;
  };

  std::mutex mutex_;
  std::map<Key, Usage> usages_;   // Guarded by mutex_.
  std::int64_t total_bytes_ = 0;  // Guarded by mutex_.
};

}  // namespace epochgraph
