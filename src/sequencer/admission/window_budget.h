// The byte budget that the hash windows of all streams share, from cluster version 4 on.
//
// The leader stores the budget in the replicated metadata. The limit of a window's size follows
// from the budget and the streams' states alone, so every sequencer evicts the same hashes. Nothing
// is evicted below StreamState::kMinWindowSize; the leader admits only events whose hashes fit
// then.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "sequencer/admission/stream_state.h"

namespace epochgraph {

// Holds the budget in decimal digits.
inline constexpr std::string_view kWindowBudgetKey = "stream-hash-bytes";
inline constexpr std::uint64_t kDefaultWindowBudget = std::uint64_t{4} << 30;

// `value` is that of kWindowBudgetKey.
std::uint64_t parse_window_budget(std::optional<std::string_view> value);
// The number of hashes that a window of `size` gains up to its minimum by `event_count` events.
std::uint64_t count_required_hashes(std::uint64_t size, std::uint64_t event_count);

class WindowUsage {
 public:
  void add_stream(const StreamState& stream);
  void remove_stream(const StreamState& stream);

  // The size up to which every window may grow. It takes 11 values, so it seldom changes.
  std::size_t compute_size_limit(std::uint64_t budget_bytes) const;
  // Fails with kThrottled unless `hash_count` further required hashes fit in `budget_bytes`.
  Status check_growth(std::uint64_t hash_count, std::uint64_t budget_bytes) const;

 private:
  std::uint64_t required_hash_count_ = 0;  // Those that no eviction removes.
  std::uint64_t full_stream_count_ = 0;    // Streams whose window has reached the minimum.
};

}  // namespace epochgraph
