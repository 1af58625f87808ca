// The times of the rows of one list that are not the newest of their neighbor. The number of
// distinct neighbors from a time on is the number of rows minus the number of these repeats. Only
// rows whose keys have a time are covered, dead or not. See journal/design/distinct-neighbors.md.
#pragma once

#include <deque>
#include <ranges>

#include "base/time.h"
#include "graph/adjacency/counted_multiset.h"
#include "graph/adjacency/edge_tree.h"

namespace epochgraph::graph_internal {

class RepeatIndex {
 public:
  // A write of one row. The times are those of its neighbor's newest row, or kNoTime.
  struct Change {
    UndoPosition position;
    TimestampMs timestamp;  // Of the applied epoch.
    UndoPosition death;     // Of the removed or overwritten row, or kNever.
    NodeKey neighbor;
    std::int64_t old_time;
    std::int64_t new_time;
  };

  // Takes linear time. The index lacks the changes up to the position `start`.
  RepeatIndex(EdgeTree tree, UndoPosition start);

  CountedMultiset& get_times() { return times_; }
  const CountedMultiset& get_times() const { return times_; }

  void append_change(const Change& change);
  // Keeps only the changes of the last seconds before `timestamp`; an older read scans the list.
  void trim_changes(TimestampMs timestamp);
  bool covers_epoch(UndoPosition epoch_end) const { return start_ < epoch_end; }
  // Requires covers_epoch(epoch_end).
  auto find_changes(UndoPosition epoch_end) const {
    return std::ranges::subrange(
        std::ranges::lower_bound(changes_, epoch_end, {}, &Change::position), changes_.end());
  }
  // For an index that was built with the positions of another store, and has no changes.
  void reset_start() { start_ = kBeforeAll; }

 private:
  // For one of `pass_count` disjoint sets of neighbors.
  void add_repeats(EdgeTree tree, std::size_t pass, std::size_t pass_count);

  CountedMultiset times_;
  UndoPosition start_;
  std::deque<Change> changes_;
};

}  // namespace epochgraph::graph_internal
