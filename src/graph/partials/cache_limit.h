// The size to which one cache of a partition may grow. The entries of the stored query sets have
// limits of their own, because the checkouts of a hub time out without them.
// See journal/design/aggregate-builds.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/time.h"
#include "graph/partials/background_build.h"

namespace epochgraph::graph_internal {

// Whether a query set needs an entry of a cache. Threads: those of the entry.
class CacheClaim {
 public:
  enum class State : std::uint8_t { kNone, kBuilding, kBuilt };

  // The state in which a read of this thread creates an entry.
  static State get_initial_state() {
    return get_query_set_build() != nullptr ? State::kBuilding : State::kNone;
  }

  State get_state() const { return state_; }
  bool is_claimed() const { return state_ != State::kNone; }
  // Does nothing unless this thread builds for a query set. `time` is that of the applied epoch.
  void renew_claim(TimestampMs time) {
    if (get_query_set_build() == nullptr) return;
    state_ = std::max(state_, State::kBuilding);
    time_ = time;
  }
  void mark_built() {
    if (is_claimed()) state_ = State::kBuilt;
  }
  void mark_unbuilt() { state_ = std::min(state_, State::kBuilding); }
  void expire_claim(TimestampMs horizon_time) {
    if (horizon_time > time_ + kDurationMs) state_ = State::kNone;
  }

 private:
  // A set's entry is updated at least every 20 s, and before the horizon passes its last update.
  static constexpr TimestampMs kDurationMs = 30'000;

  State state_ = State::kNone;
  TimestampMs time_ = 0;
};

// Threads: any.
class CacheLimit {
 public:
  // See MaintenanceLimits::cache_bytes.
  void limit_growth(std::uint64_t used_bytes, std::uint64_t growth_bytes,
                    std::uint64_t claimed_growth_bytes) {
    const auto add_growth = [&](std::uint64_t byte_count) {
      return byte_count == 0 ? 0 : used_bytes + std::min<std::uint64_t>(byte_count, INT64_MAX);
    };
    max_bytes_.store(add_growth(growth_bytes), std::memory_order_relaxed);
    max_claimed_bytes_.store(add_growth(std::max(growth_bytes, claimed_growth_bytes)),
                             std::memory_order_relaxed);
  }

  // The size to which an entry in `state` may bring the whole cache. `share_bytes` is the cache's
  // share in proportion to the graph. A build exceeds that only with memory that no upsert needs.
  std::uint64_t get_max_bytes(CacheClaim::State state, std::uint64_t share_bytes,
                              std::uint64_t claimed_bytes) const {
    const std::uint64_t max_bytes = max_bytes_.load(std::memory_order_relaxed);
    if (state == CacheClaim::State::kNone) return std::min(max_bytes, claimed_bytes + share_bytes);
    const std::uint64_t max_claimed_bytes = max_claimed_bytes_.load(std::memory_order_relaxed);
    if (state == CacheClaim::State::kBuilt) return max_claimed_bytes;
    return std::max(max_bytes, std::min(max_claimed_bytes, share_bytes));
  }

 private:
  std::atomic<std::uint64_t> max_bytes_ = UINT64_MAX;
  std::atomic<std::uint64_t> max_claimed_bytes_ = UINT64_MAX;
};

}  // namespace epochgraph::graph_internal
