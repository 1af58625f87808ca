// Copies of the rows that have recently entered or left one list. An update is a removal and an
// insert. A row whose neighbor was deleted leaves at the position of the tombstone, whenever it is
// purged.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "graph/adjacency/edge_row.h"
#include "graph/memory/undo_log.h"

namespace epochgraph::graph_internal {

// Orders changes. Only the rows of one tombstone share a position.
struct ChangeId {
  UndoPosition position = kBeforeAll;
  EdgeKey key = kMinEdgeKey;
  auto operator<=>(const ChangeId&) const = default;
};

struct RowChange {
  static RowChange make_change(UndoPosition position, bool is_removal, RowSpan row,
                               const RowLayout& layout);
  // The text cells of `row` point into this object, or are dictionary codes, which stay valid until
  // the horizon passes the position.
  void decode_row(EdgeRow& row) const;
  bool operator<(const RowChange& other) const { return id < other.id; }

  ChangeId id;
  bool is_removal = false;
  // Most rows are inline, so the writer allocates none, and a reader finds them without a miss.
  absl::InlinedVector<char, 64> encoded_row;
};

class RowChangeLog {
 public:
  // The log has the changes from this position on, or none if it is kNever.
  UndoPosition get_start() const { return start_; }
  bool is_recording() const { return start_ != kNever; }
  bool is_empty() const { return writes_.empty() && deaths_.empty(); }
  std::size_t get_byte_count() const { return byte_count_; }

  // `start` follows all changes so far.
  void start_recording(UndoPosition start) { start_ = start; }
  // `change` follows all changes so far.
  void append_write(RowChange change);
  // Ignores a change that the log has already, or that precedes its start.
  void add_death(RowChange change);
  // Visits the changes from `begin` to the position `end` in their order, until `visitor` returns
  // false. Returns true if it never does.
  bool visit_changes(const ChangeId& begin, UndoPosition end,
                     absl::FunctionRef<bool(const RowChange&)> visitor) const;
  // Counts the changes between two positions, except deaths, in logarithmic time.
  std::size_t count_writes(UndoPosition source, UndoPosition target) const;
  // Raises the start to `min_start`, and further up to `max_start` while the log exceeds
  // `max_byte_count`. Returns false if the budget did not suffice to free the changes before it.
  bool trim_changes(UndoPosition min_start, UndoPosition max_start, std::size_t max_byte_count,
                    WorkBudget& budget);

 private:
  UndoPosition start_ = kNever;
  std::deque<RowChange> writes_;
  absl::btree_set<RowChange> deaths_;
  std::size_t byte_count_ = 0;
};

}  // namespace epochgraph::graph_internal
