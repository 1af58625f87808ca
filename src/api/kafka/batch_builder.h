// Turns the steps of a topic into one chain of batches for each partition. It does no I/O.
#pragma once

#include <map>

#include "api/kafka/invalid_message_gate.h"
#include "api/kafka/reader_channel.h"

namespace epochgraph {

class BatchBuilder {
 public:
  // Advances `cursors`, which has an element for each partition and outlives the builder.
  explicit BatchBuilder(std::vector<PartitionCursor>& cursors) : cursors_(cursors) {}

  void add_step(PartitionStep step);
  std::map<std::size_t, PartitionBatch> take_batches() { return std::exchange(batches_, {}); }

 private:
  std::vector<PartitionCursor>& cursors_;
  std::map<std::size_t, PartitionBatch> batches_;
};

}  // namespace epochgraph
