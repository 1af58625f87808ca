// The entries that have recently left an index of the latest state, for reads at older epochs.
#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "graph/memory/arena.h"
#include "graph/memory/undo_log.h"

namespace epochgraph::graph_internal {

template <typename Entry>
class RemovalLog {
 public:
  static constexpr std::size_t kMaxKeptCount = 1 << 18;

  struct Removal {
    UndoPosition position;
    Entry entry;
  };

  // The log lacks the removals up to the position `start`.
  explicit RemovalLog(UndoPosition start) : start_(start) {}

  bool covers_epoch(UndoPosition epoch_end) const { return start_ < epoch_end; }
  // Accounts the cost of reading the result. Requires covers_epoch(epoch_end).
  std::span<const Removal> find_removals(UndoPosition epoch_end) const {
    const std::span later(std::ranges::lower_bound(removals_, epoch_end, {}, &Removal::position),
                          removals_.end());
    record_work(std::ssize(later) / 8);
    return later;
  }

  MemoryRange get_end_range() const {
    return {removals_.data() + removals_.size(), sizeof(Removal)};
  }
  void append_entry(const Entry& entry, UndoLog& log, std::size_t max_kept_count = kMaxKeptCount) {
    if (removals_.size() == removals_.capacity()) trim_entries(log, max_kept_count);
    removals_.push_back({log.advance_clock(), entry});
  }

  // Leaves spare capacity for half of the remaining entries, which amortizes the copy.
  void trim_entries(const UndoLog& log, std::size_t max_kept_count = kMaxKeptCount) {
    std::span<const Removal> kept = find_removals(log.get_start());
    kept = kept.last(std::min(kept.size(), max_kept_count));
    if (kept.size() < removals_.size())
      start_ = removals_[removals_.size() - kept.size() - 1].position;
    std::vector<Removal> remaining;
    remaining.reserve(kept.size() * 3 / 2);
    remaining.assign(kept.begin(), kept.end());
    removals_ = std::move(remaining);
  }

 private:
  UndoPosition start_;
  std::vector<Removal> removals_;
};

}  // namespace epochgraph::graph_internal
