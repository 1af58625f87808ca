// Folds the upserts of each node and edge into its final properties.
#pragma once

#include <span>
#include <vector>

#include "graph/bulk/sorted_bucket.h"
#include "model/property_merger.h"

namespace epochgraph::graph_internal {

// By key, and then in input order.
void sort_by_key(std::span<BulkRow> rows);

class RowCombiner {
 public:
  // The upserts belong to an epoch with `timestamp`. `bucket` has their groups.
  RowCombiner(const Schema& schema, TimestampMs timestamp, SortedBucket& bucket)
      : schema_(schema), timestamp_(timestamp), bucket_(bucket) {}

  // The non-null properties of the node. Valid until the next call.
  std::span<const PropertyUpdate> combine_node_rows(LabelId label, std::span<const BulkRow> rows);
  // Rewrites the rows of a list in place. Returns one for each unexpired edge, with its complete
  // key, in key order.
  std::span<const BulkRow> combine_edge_rows(EdgeTypeId edge_type, const RowLayout& layout,
                                             std::span<BulkRow> rows);

 private:
  void merge_updates(const std::vector<PropertyDefinition>& definitions,
                     std::span<const CompactUpdate> updates);
  Scalar get_property(PropertyId property) const;
  // `rows` are the upserts of one edge, in input order.
  std::span<CompactUpdate> combine_values(EdgeTypeId edge_type, const RowLayout& layout,
                                          std::span<const BulkRow> rows);
  bool is_expired(const RowLayout& layout, const Scalar& ttl_value) const;

  const Schema& schema_;
  const TimestampMs timestamp_;
  SortedBucket& bucket_;
  PropertyMerger merger_;
  std::vector<PropertyUpdate> properties_;  // Of the current element; sorted, and not null.
  std::vector<PropertyUpdate> updates_;
  std::vector<PropertyUpdate> merged_;
};

}  // namespace epochgraph::graph_internal
