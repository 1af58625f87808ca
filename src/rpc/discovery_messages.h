// How a server finds the sequencers after it has missed the replacement of all that it knew.
// While it reaches none, it asks one gateway after another.
#pragma once

#include <vector>

#include "io/network.h"
#include "model/catalog.h"

namespace epochgraph {

inline constexpr Duration kDiscoveryInterval = 1s;

// Answered only by a gateway whose catalog is newer than `known_version`.
struct DiscoveryRequest {
  static constexpr MessageType kType = 10;
  Epoch known_version;
  bool is_from_storage = false;  // Selects the reply, because one server may have both roles.
};

struct StorageDiscoveryReply {
  static constexpr MessageType kType = 11;
  Catalog catalog;
};

struct GatewayDiscoveryReply {
  static constexpr MessageType kType = 12;
  Topology topology;
};

}  // namespace epochgraph
