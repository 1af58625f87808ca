// Refuses two different upserts of one edge where the loaders have declared that each has one.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "graph/bulk/sorted_bucket.h"

namespace epochgraph::graph_internal {

class UniqueEdgeChecker {
 public:
  // An edge type is checked if each run of `segments` that has its edges declares it.
  UniqueEdgeChecker(const Schema& schema, std::span<const BucketSegment> segments);

  // Throws kInvalidRequest for an edge whose rows differ or add to a sum.
  // May sort the rows as RowCombiner does.
  void check_group(const RowGroup& group) const;

 private:
  const Schema& schema_;
  absl::flat_hash_set<std::uint16_t> unchecked_types_;
};

}  // namespace epochgraph::graph_internal
