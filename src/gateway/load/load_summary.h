// Derives the state of a bulk load from the catalog and the reports of the storage servers.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "gateway/load/load_types.h"
#include "rpc/load_messages.h"

namespace epochgraph {

using LoadReports = std::map<ServerId, LoadReport>;

struct LoadSummary {
  LoadStatus status;
  // Of the partitions that a majority of their replicas has built with the same hash.
  std::vector<std::uint64_t> state_hashes;
  // Why a majority of some partition cannot build it.
  std::optional<Error> error;
};

LoadSummary summarize_load(const Catalog& catalog, Epoch saved_epoch, const LoadReports& reports);

// The runs that a majority of every partition has.
std::vector<StoredRun> list_majority_runs(const Topology& topology, const LoadReports& reports);

}  // namespace epochgraph
