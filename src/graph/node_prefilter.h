// Applies a NodePrefilter to the records of one hash segment, before a scan orders and visits them.
// Each step runs over the whole segment, so that the cache misses of its nodes overlap.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "graph/store.h"

namespace epochgraph::graph_internal {

// Ownership: the arguments of the constructor outlive it.
class SegmentFilter {
 public:
  SegmentFilter(const Store& store, const EpochState& state, const NodePrefilter& prefilter);

  // Moves the records that might pass to the front, and returns their number.
  std::size_t select_records(std::span<NodeRecord*> records) const;

 private:
  struct PropertyTest {
    const PropertyFilter* filter;
    CellRange cells;  // Unless the property is a string.
  };
  struct ListTest {
    AdjacencyKey list;
    absl::InlinedVector<CellFilter, 4> filters;
  };

  bool has_matching_properties(const NodeRecord& record) const;
  bool may_have_edges(const NodeRecord& record, const ListTest& test) const;

  const Store& store_;
  const EpochState& state_;
  absl::InlinedVector<PropertyTest, 4> property_tests_;
  absl::InlinedVector<ListTest, 2> list_tests_;
};

}  // namespace epochgraph::graph_internal
