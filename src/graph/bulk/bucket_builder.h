// One thread's part of a bulk build: turns buckets into nodes and blocks in a scratch store.
#pragma once

#include <memory>
#include <mutex>

#include "graph/bulk/row_combiner.h"
#include "graph/checkpoint/node_loader.h"
#include "graph/checkpoint/shared_text_coder.h"

namespace epochgraph::graph_internal {

class BucketBuilder {
 public:
  // `target_mutex` guards `target` while buckets are built. Both outlive the builder.
  BucketBuilder(Store& target, std::mutex& target_mutex);

  void build_bucket(std::span<const BucketSegment> segments,
                    const CheckpointLoader::Options& options);
  // Moves the memory to the target, after the last bucket of all threads.
  void merge_store();

 private:
  void add_node(const RowGroup& group, std::span<const PropertyUpdate> properties);
  void add_list(const AdjacencyKey& list, std::span<const BulkRow> rows);
  void buffer_row(EdgeTypeId edge_type, const RowLayout& layout, const BulkRow& row);

  Store& target_;
  std::mutex& target_mutex_;
  std::shared_ptr<Store> scratch_;
  SharedTextCoder text_coder_;
  NodeLoader loader_;
  SortedBucket bucket_;
  RowCombiner combiner_;
  std::string properties_;
  EdgeRow row_;
  RowBuffer rows_;
};

}  // namespace epochgraph::graph_internal
