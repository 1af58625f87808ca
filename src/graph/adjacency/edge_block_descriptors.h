// The private template that the implementation files of EdgeBlock share.
#pragma once

#include "graph/adjacency/edge_block.h"

namespace epochgraph::graph_internal {

template <typename Visitor>
[[gnu::always_inline]] inline void EdgeBlock::visit_descriptors(Visitor visitor) const {
  const Column* descriptor = get_descriptors();
  const std::size_t column_count = column_count_;
  if (has_ids_ != 0) visitor(kEdgeIdColumn, *descriptor++);
  if (neighbor_size_ == 0) visitor(kNeighborLowColumn, *descriptor++);
  for (std::size_t column = has_insert_epochs() ? kInsertEpochColumn : kLeadingColumnCount;
       column < column_count; ++column) {
    visitor(column, *descriptor++);
  }
}

}  // namespace epochgraph::graph_internal
