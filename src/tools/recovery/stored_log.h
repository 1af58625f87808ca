// The part of a stopped sequencer's log that matches the graph of the surviving replicas.
// Errors are thrown as ErrorException.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sequencer/log/replicated_state.h"
#include "tools/recovery/known_history.h"

namespace epochgraph {

struct StoredLog {
  // The newest committed state whose events the replicas all have. Absent if there is none.
  std::optional<ReplicatedState> state;
  std::vector<EpochPosition> committed_positions;
  Epoch snapshot_epoch;
  Epoch closed_epoch;
  std::optional<IncompleteEpoch> first_incomplete_epoch;
};

// The state is not after `max_epoch`. A corrupt log counts as empty, with a warning on standard
// error. Fails if a closed epoch of the log contradicts `positions`.
StoredLog read_stored_log(const std::string& data_directory, const CommittedPositions& positions,
                          const PartitionEpochs& partitions, Epoch max_epoch);

}  // namespace epochgraph
