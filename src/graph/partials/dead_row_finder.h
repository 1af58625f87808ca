// Adds to the RowChangeLog of a list the stored rows that new tombstones have deleted; the writer
// adds those that it removes first. It uses the list's neighbor index if there is one, and
// otherwise keeps a Bloom filter of the neighbors in each segment of a few thousand rows.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "graph/nodes/tombstone_set.h"
#include "graph/partials/row_change_log.h"

namespace epochgraph::graph_internal {

struct Store;

class DeadRowFinder {
 public:
  // Returns true once `log` has the rows of all tombstones from its start to the position `end`.
  bool find_dead_rows(const Store& store, const ListId& list_id, EdgeTree tree, UndoPosition end,
                      RowChangeLog& log, WorkBudget& budget);
  // Returns true once the list has the filters that the first tombstone would otherwise need.
  bool build_filters(const Store& store, const ListId& list_id, EdgeTree tree, RowChangeLog& log,
                     WorkBudget& budget);
  // Called for every row that is inserted while the log is recording.
  void record_insert(const EdgeKey& key);
  std::size_t get_byte_count() const { return word_count_ * sizeof(std::uint64_t); }

 private:
  struct Segment {
    std::vector<std::uint64_t> filter;  // Empty until the segment is scanned.
    std::int64_t spare_key_count = 0;   // The filter is overfull if this is negative.
  };
  struct Search;

  // These advance `position_`.
  void search_index(const Search& search);
  void search_segments(const Search& search);
  const EdgeBlock& search_block(const Search& search);

  // The tombstones before `searched_end_` are done. Those of `batch_` are done below `position_`.
  UndoPosition searched_end_ = kBeforeAll;
  std::vector<Tombstone> batch_;
  EdgeKey position_ = kMinEdgeKey;
  EdgeKey filtered_end_ = kMinEdgeKey;          // The progress of build_filters.
  absl::btree_map<EdgeKey, Segment> segments_;  // By end key. Unless empty, it has kMaxEdgeKey.
  std::size_t word_count_ = 0;
};

}  // namespace epochgraph::graph_internal
