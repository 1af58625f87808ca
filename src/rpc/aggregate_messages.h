// A gateway tells the storage servers for which queries they keep stored aggregates, and learns
// whether those are built. Since cluster version 5. See journal/design/aggregate-builds.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "rpc/message_types.h"

namespace epochgraph {

// Bounds each wait for a build. Afterwards, slow answers for the largest hubs are
// better than none for anybody.
inline constexpr Duration kMaxAggregateDelay = 180s;

struct AggregateRequest {
  static constexpr MessageType kType = MessageType::kAggregateRequest;
  std::uint64_t request_id = 0;
  // If false, the texts are those of all stored query sets at `epoch`, and replace older ones.
  // Otherwise they are about to be stored, and are kept for a minute.
  bool is_proposal = false;
  Epoch epoch;
  Epoch min_applied_epoch;   // A replica below it counts as recovering.
  std::uint64_t digest = 0;  // Of the texts.
  // Present after a report with `needs_texts`.
  std::optional<std::vector<std::string>> texts;
};

// The numeric values are part of the wire format.
enum class AggregateBuildState : std::uint8_t {
  kBuilt,
  kBuilding,
  kCold,  // Building, and it has never had those of the stored query sets.
  kRecovering,
  kOversized,  // Only for a proposal: some of its aggregates do not fit in memory.
  // Built during a stall of closing, so that reads at the closed epoch may have to scan.
  kAheadOfClosedEpoch,
};

struct ReplicaAggregates {
  PartitionId partition;
  AggregateBuildState state = AggregateBuildState::kBuilt;
  bool operator==(const ReplicaAggregates&) const = default;
};

struct AggregateReport {
  static constexpr MessageType kType = MessageType::kAggregateReport;
  std::uint64_t request_id = 0;
  bool needs_texts = false;
  std::vector<ReplicaAggregates> unbuilt_replicas;  // The other hosted ones are kBuilt.
};

}  // namespace epochgraph
