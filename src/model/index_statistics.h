// What one replica measures about one index, for the choice of the replicated indexes.
#pragma once

#include <cstdint>

#include "model/catalog.h"

namespace epochgraph {

// The counts are those since the replica's previous statistics.
struct IndexStatistics {
  PartitionId partition;
  ReplicatedProperty property;
  std::uint64_t value_bytes = 0;   // What the partition's values take in a replicated copy.
  std::uint64_t update_count = 0;  // Of existing values, so an import counts nothing.
  // Reads that need a round to the node's owner unless the index is replicated; from a sample.
  std::uint64_t read_count = 0;
};

}  // namespace epochgraph
