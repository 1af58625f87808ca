// What the position slices in the replicas' WALs prove about the streams at one epoch.
#pragma once

#include <absl/container/btree_map.h>

#include <limits>
#include <map>
#include <optional>
#include <string>

#include "format/position_slice.h"
#include "model/event_hash.h"

namespace epochgraph {

class LoggedPositions {
 public:
  struct Position {
    Epoch epoch;
    std::uint64_t position = 0;
    std::optional<EventHash> hash;  // Absent for a Kafka offset, and after a bulk load.
    std::optional<std::uint64_t> sum;
  };
  struct MetadataValue {
    Epoch epoch;
    std::optional<std::string> value;
  };

  // The sequencers' state is of `state_epoch`, and the graph of `graph_epoch`.
  LoggedPositions(Epoch state_epoch, Epoch graph_epoch)
      : state_epoch_(state_epoch), graph_epoch_(graph_epoch), first_event_epoch_(graph_epoch) {}

  // The arguments of these two may come in any order, and repeatedly.
  void add_cluster_version(Epoch epoch, ClusterVersion version);
  // `slice` is null if the epoch has none.
  void add_epoch(Epoch previous_epoch, Epoch epoch, const format::StoredPositionSlice* slice);

  // Both have the last changes after the state's epoch.
  const std::map<std::string, Position>& get_positions() const { return positions_; }
  const std::map<std::string, MetadataValue>& get_metadata() const { return metadata_; }
  // The first known epoch with a producer's event, or else the graph's. No restore follows it.
  Epoch get_first_event_epoch() const { return first_event_epoch_; }

  // Returns nullopt if the WALs have every change since the state, which proves all positions.
  // Otherwise returns the streams that cannot have advanced after their last known change.
  std::optional<std::vector<std::string>> list_proven_streams() const;

 private:
  static constexpr Epoch kNoEpoch{std::numeric_limits<std::uint64_t>::max()};

  const Epoch state_epoch_;
  const Epoch graph_epoch_;
  Epoch first_event_epoch_;
  // From these on, the slices name the streams with sequence numbers, and all streams.
  Epoch first_version_3_epoch_ = kNoEpoch;
  Epoch first_version_4_epoch_ = kNoEpoch;
  Epoch last_partial_epoch_;
  absl::btree_map<Epoch, Epoch> previous_epochs_;
  std::map<std::string, Position> positions_;
  std::map<std::string, MetadataValue> metadata_;
};

}  // namespace epochgraph
