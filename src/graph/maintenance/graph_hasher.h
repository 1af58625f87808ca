// Hashes the logical graph of a partition at one epoch, by reading it from the store: the owned
// nodes with their ids and properties, the replicated properties, and the visible half-edges. The
// hash is a sum over those elements, so it depends on neither their order, the layout of blocks,
// unpurged garbage, nor fragments that await their cutover.
// Threads: the partition's.
// Ownership: the partition outlives the hasher, and its horizon must not pass the epoch meanwhile.
#pragma once

#include <cstdint>
#include <memory>

#include "graph/snapshot.h"

namespace epochgraph {

// Selects the same nodes on all replicas. The nodes form kShardCount shards by the hash of their
// keys. A sample starts as one shard, and doubles until it has `min_element_count` elements or all
// shards. If the samples have n shards, kShardCount / n consecutive rounds cover all of them.
struct GraphSample {
  static constexpr int kShardBits = 9;
  static constexpr std::uint64_t kShardCount = 1 << kShardBits;

  std::uint64_t round = 0;
  std::uint64_t min_element_count = 0;
};

class GraphHasher {
 public:
  // Increase it with any change of the hash or of the sampling.
  static constexpr std::uint32_t kVersion = 1;

  // Hashes the whole graph, except for the fragments for which Snapshot::can_scan_edges is false.
  explicit GraphHasher(const Snapshot& snapshot);
  GraphHasher(const Snapshot& snapshot, const GraphSample& sample);
  // Hashes the shards of an inclusive range of node hashes.
  GraphHasher(const Snapshot& snapshot, std::uint64_t first_hash, std::uint64_t last_hash);
  ~GraphHasher();

  // Returns true once the hash is complete.
  bool run_step(WorkBudget& budget);
  std::uint64_t get_hash() const;
  // The number of node records that it has finished.
  std::uint64_t get_node_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace epochgraph
