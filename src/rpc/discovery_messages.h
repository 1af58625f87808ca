// How a server finds the sequencers after it has missed the replacement of all that it knew.
// While it reaches none, it asks one gateway after another.
#pragma once

#include <vector>

#include "model/catalog.h"
#include "rpc/message_types.h"

namespace epochgraph {

inline constexpr Duration kDiscoveryInterval = 1s;

// Answered only by a gateway whose catalog is newer than `known_version`.
struct DiscoveryRequest {
  static constexpr MessageType kType = MessageType::kDiscoveryRequest;
  Epoch known_version;
  bool is_from_storage = false;  // Selects the reply, because one server may have both roles.
};

struct StorageDiscoveryReply {
  static constexpr MessageType kType = MessageType::kStorageDiscoveryReply;
  Catalog catalog;
};

struct GatewayDiscoveryReply {
  static constexpr MessageType kType = MessageType::kGatewayDiscoveryReply;
  Topology topology;
};

}  // namespace epochgraph
