// Applies epochs that nobody will read to one partition, on several threads. It divides the nodes
// into shards, each with a store and an Applier of its own, and finally joins them as if they had
// been loaded from a checkpoint. The rows of a node with many updates are divided among all shards
// meanwhile. See journal/design/parallel-replay.md.
// Threads: one at a time calls it. Until finish_replay, the partition has its epoch, catalog and
// replicated values, but no nodes: it must not be read, checkpointed, maintained or applied to.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "graph/apply/node_shard.h"
#include "graph/partition.h"

namespace epochgraph {

namespace graph_internal {
class ReplayShard;
struct DetachedList;
}  // namespace graph_internal

// The arguments of Partition::begin_epoch.
struct ReplayedEpoch {
  Epoch epoch;
  TimestampMs timestamp = 0;
  CatalogPtr catalog;
  std::string_view records;
  std::string_view replicated_records;
};

class ShardedApplier {
 public:
  static constexpr std::uint32_t kMaxShardCount = 64;

  struct Options {
    std::uint32_t shard_count = 2;  // At least 2. It is also the greatest number of threads.
    // Of records or of the graph. Less work than this starts no thread.
    std::uint64_t min_bytes_per_thread = std::uint64_t{256} << 10;
    // As in CheckpointLoader::Options.
    std::function<bool(std::uint64_t)> may_extend_indexes;
    // Optional. Returns whether the division of a node may allocate this many bytes.
    std::function<bool(std::uint64_t)> may_divide_node;
  };

  // `partition` is empty or loaded from a checkpoint, has applied no epoch, and outlives this.
  ShardedApplier(Partition& partition, Options options);
  ~ShardedApplier();

  // Applies the successors of the applied epoch, and advances the horizon to the last of them.
  void apply_epochs(std::span<const ReplayedEpoch> epochs);
  // Called last. The partition then has the graph of its applied epoch, with all fragments, but no
  // record digest until the next window.
  void finish_replay();
  // How often the rows of a node were divided.
  std::uint64_t get_division_count() const { return division_count_; }

 private:
  using ShardTask = std::function<void(graph_internal::ReplayShard&)>;

  std::size_t count_threads(std::uint64_t byte_count) const;
  void move_nodes_to_shards();
  // Only the first of `epochs` may have a catalog.
  void apply_segment(std::span<const ReplayedEpoch> epochs);
  // Applies the catalog and the replicated records to the partition.
  void apply_shared_parts(std::span<const ReplayedEpoch> epochs);
  // Returns the nodes whose updates have delayed their shards for as long as a division takes.
  std::vector<NodeKey> select_hot_nodes();
  void divide_nodes(std::span<const NodeKey> nodes);
  void join_divided_nodes();
  // Returns the results of ReplayShard::detach_lists, ordered by node and key.
  std::vector<graph_internal::DetachedList> detach_lists(std::span<const NodeKey> nodes);
  // Runs `task` for each shard and `other_task` once, and then takes back what the shards borrowed.
  void run_shards(std::size_t thread_count, const ShardTask& task,
                  const std::function<void()>& other_task = nullptr);

  Partition& partition_;
  const Options options_;
  graph_internal::DividedNodes divided_nodes_;
  std::vector<std::unique_ptr<graph_internal::ReplayShard>> shards_;
  // The updates of each undivided node in the segments of which it had a large share.
  std::map<NodeKey, std::uint64_t> hot_update_counts_;
  std::uint64_t division_count_ = 0;
};

}  // namespace epochgraph
