// The greatest id that the rows of one edge type have had, at each retained epoch. A row with a
// greater id did not exist at that epoch, so writing it needs no undo record. If ids increase with
// time, that holds for every insert: a bulk load then keeps one entry per epoch, not one per edge.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "graph/adjacency/edge_row.h"
#include "graph/memory/undo_log.h"

namespace epochgraph::graph_internal {

class EdgeIdHistory {
 public:
  std::int64_t get_latest_max_id() const { return max_id_; }
  // A key with a time follows the keys of all ids, so it is recorded as the greatest one.
  static std::int64_t get_recorded_id(const EdgeKey& key) {
    return key.has_time() ? kMaxCell : key.id;
  }
  bool may_have_timed_keys() const { return max_id_ == kMaxCell; }

  // The greatest id among the changes that precede `end`, which is the end of a retained epoch.
  std::int64_t find_max_id(UndoPosition end) const {
    auto increase = increases_.end();
    // Most reads are at one of the last epochs.
    for (int step = 0; step < kLinearSearchLength; ++step, --increase) {
      if (increase == increases_.begin() || std::prev(increase)->position < end) {
        return increase == increases_.end() ? max_id_ : increase->previous_max_id;
      }
    }
    return std::ranges::lower_bound(increases_.begin(), increase, end, {}, &Increase::position)
        ->previous_max_id;
  }

  // Called for every written row. `applied_end` is the end of the applied epoch.
  void record_id(std::int64_t id, UndoPosition applied_end, UndoLog& log) {
    if (id <= max_id_) return;
    if (increases_.empty() || increases_.back().position < applied_end) {
      while (!increases_.empty() && increases_.front().position < log.get_start()) {
        increases_.pop_front();
      }
      increases_.push_back({log.advance_clock(), max_id_});
    }
    max_id_ = id;
  }

 private:
  static constexpr int kLinearSearchLength = 4;

  // The first increase within one epoch.
  struct Increase {
    UndoPosition position;
    std::int64_t previous_max_id;
  };

  std::int64_t max_id_ = kMinCell;
  std::deque<Increase> increases_;
};

}  // namespace epochgraph::graph_internal
