// Finds the messages of a compacted topic whose change the graph may lack. It does no I/O.
#pragma once

#include <set>

#include "api/kafka/invalid_message_gate.h"
#include "api/kafka/recent_map.h"

namespace epochgraph {

class CompactionCheck {
 public:
  explicit CompactionCheck(bool has_mapping) : has_mapping_(has_mapping) {}

  // Call for each message in the order of application. May set the step's anomaly.
  void check_step(PartitionStep& step, const Schema& schema);

 private:
  void check_tombstone(PartitionStep& step, std::uint64_t key_hash);

  const bool has_mapping_;
  RecentMap<bool> is_key_deleted_;  // By the key's last message.
  std::set<std::size_t> reported_partitions_;
};

}  // namespace epochgraph
