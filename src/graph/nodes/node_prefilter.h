// Applies a NodePrefilter to the records of one hash segment, before a scan orders and visits them.
// Each test runs some nodes behind the prefetch of its data, so that cache misses overlap.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "graph/store.h"

namespace epochgraph::graph_internal {

// Ownership: `state` and `prefilter` outlive it.
class SegmentFilter {
 public:
  SegmentFilter(const Store& store, const EpochState& state, const NodeTable& table,
                const NodePrefilter& prefilter);

  // Moves the records that might pass to the front, and returns their number.
  std::size_t select_records(std::span<NodeRecord*> records) const;

 private:
  struct PropertyTest {
    const PropertyFilter* filter;
    CellRange cells;                                   // For a string, of its first 8 bytes.
    absl::InlinedVector<std::int64_t, 4> value_cells;  // Likewise, of PropertyFilter::values.
    bool has_bounds = false;
  };
  struct ListTest {
    AdjacencyKey list;
    absl::InlinedVector<CellFilter, 4> filters;
    absl::InlinedVector<std::size_t, 2> text_columns;
  };

  bool may_match_properties(const NodeRecord& record) const;
  bool may_have_edges(const NodeRecord& record) const;
  bool may_have_rows(const EdgeBlock& block, const ListTest& test) const;

  const EpochState& state_;
  const NodeTable& table_;
  const RowSelection all_rows_{0, kMaxBlockRowCount};
  absl::InlinedVector<PropertyTest, 4> property_tests_;  // By property.
  absl::InlinedVector<ListTest, 2> list_tests_;
};

}  // namespace epochgraph::graph_internal
