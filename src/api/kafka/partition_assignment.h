// Which of a source's consumers reads which topic partition.
#pragma once

#include <cstddef>

#include "api/kafka/source_definition.h"

namespace epochgraph {

// Each consumer commits ten heartbeats a second, which every gateway receives.
inline constexpr std::size_t kMaxConsumerCount = 8;

struct PartitionAssignment {
  std::size_t consumer_index = 0;
  std::size_t consumer_count = 1;

  bool has_partition(std::size_t partition) const {
    return partition % consumer_count == consumer_index;
  }
  // Sets the offsets of the other consumers' partitions to 0.
  PartitionOffsets mask_offsets(PartitionOffsets offsets) const;
};

// True if a message may delete a node that a delayed upsert would create again. Only one consumer
// can order the two, so it reads all partitions. See journal/kafka-shared-partitions.md.
bool needs_timestamp_order(const SourceDefinition& definition);

}  // namespace epochgraph
