// Reads the messages behind an open transaction with read_uncommitted, only to learn which nodes
// they name. Threads: the reader's. After any error, destroy it.
#pragma once

#include <set>

#include "api/kafka/partition_merger.h"

namespace epochgraph {

class UnstableReader {
 public:
  explicit UnstableReader(SourceDefinition definition);

  // Passes the prefetched messages of the merger's blocked partitions to it. Returns whether there
  // were any.
  Result<bool> read_blocked_partitions(PartitionMerger& merger);

 private:
  SourceDefinition definition_;
  std::unique_ptr<KafkaClient> client_;  // Created at the first blocked partition.
  std::set<std::size_t> started_partitions_;
};

}  // namespace epochgraph
