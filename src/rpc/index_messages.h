// How the sequencer leader reads the existing values of an index that becomes replicated.
#pragma once

#include <cstdint>
#include <string>

#include "model/catalog.h"
#include "rpc/message_types.h"

namespace epochgraph {

// A replica that cannot answer at once sends nothing.
struct IndexPageRequest {
  static constexpr MessageType kType = MessageType::kIndexPageRequest;
  std::uint64_t request_id = 0;  // Random.
  PartitionId partition;
  ReplicatedProperty property;
  Epoch min_epoch;
  std::string cursor;  // Empty for the first page. Valid on every replica of the partition.
};

struct IndexPage {
  static constexpr MessageType kType = MessageType::kIndexPage;
  std::uint64_t request_id = 0;
  // A record sequence of upsert_node, with the values at one epoch from min_epoch on.
  std::string records;
  std::string next_cursor;  // Empty after the last page.
};

}  // namespace epochgraph
