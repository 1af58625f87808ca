// How a gateway learns the number of a batch's upserts that were suppressed. The leader knows those
// that a delete of their own epoch suppresses, and any replica knows the earlier deadlines.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/node_key.h"
#include "model/suppression.h"

namespace epochgraph {

// From the leader, about a batch that it has accepted.
struct SuppressionReport {
  SuppressionTime time;  // Of the batch's epoch.
  // Ascending, from 0 at the first new record: the upserts that a delete of that epoch suppresses.
  std::vector<std::uint32_t> record_indexes;
};

// The results of make_suppression_key for the nodes that one upsert names.
struct UpsertKeys {
  NodeKey node;
  std::optional<NodeKey> target;
};

inline constexpr std::size_t kMaxLookupUpsertCount = 2048;

// The request of ReadKind::kSuppressionCount. The reply is a std::uint64_t: the number of `upserts`
// with a key whose deadline is after `time`.
struct SuppressionLookup {
  SuppressionTime time;
  std::vector<UpsertKeys> upserts;
};

}  // namespace epochgraph
