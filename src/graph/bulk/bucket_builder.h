// One thread's part of a bulk build: turns buckets into nodes and blocks in a scratch store.
#pragma once

#include <memory>
#include <mutex>

#include "graph/bulk/list_part_merger.h"
#include "graph/bulk/row_combiner.h"
#include "graph/checkpoint/node_loader.h"
#include "graph/checkpoint/shared_text_coder.h"

namespace epochgraph::graph_internal {

class BucketBuilder {
 public:
  // `target_mutex` guards `target` while buckets are built. All outlive the builder.
  BucketBuilder(Store& target, std::mutex& target_mutex, const BuildMemory& memory);

  void build_bucket(std::span<const BucketSegment> segments,
                    const CheckpointLoader::Options& options);
  // Moves the memory to the target, after the last bucket of all threads.
  void merge_store();

 private:
  void add_node(const RowGroup& group, std::span<const PropertyUpdate> properties);
  // Adds the list once `group` completes it.
  void add_edges(const RowGroup& group);
  // In these two, each call of `write_next_row` sets `row_`, in key order.
  void add_list(const AdjacencyKey& list, std::size_t row_count,
                absl::FunctionRef<void()> write_next_row);
  void encode_blocks(const RowLayout& layout, std::size_t remaining_count,
                     absl::FunctionRef<void()> write_next_row,
                     absl::FunctionRef<void(EdgeBlock*)> add_block);
  void write_row(EdgeTypeId edge_type, const RowLayout& layout, const BulkRow& row);
  // Throws unless the arena may grow by another region.
  void check_growth();

  Store& target_;
  std::mutex& target_mutex_;
  const BuildMemory& memory_;
  std::shared_ptr<Store> scratch_;
  std::size_t checked_arena_bytes_ = 0;
  SharedTextCoder text_coder_;
  NodeLoader loader_;
  SortedBucket bucket_;
  RowCombiner combiner_;
  ListPartMerger part_merger_;
  std::string properties_;
  EdgeRow row_;
  RowBuffer rows_;
};

}  // namespace epochgraph::graph_internal
