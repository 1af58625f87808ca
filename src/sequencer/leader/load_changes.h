// The state machine of a bulk load, which the leader runs on the catalog of its open epoch.
#pragma once

#include <map>
#include <set>

#include "base/time.h"
#include "rpc/load_command.h"

namespace epochgraph {

// What one leader has received as AnnounceLoadRun. A new leader starts from 0, and IndexSelector
// removes any excess after the commit.
struct AnnouncedRuns {
  std::set<std::uint64_t> run_numbers;
  std::map<ReplicatedProperty, std::uint64_t> index_bytes;
};

struct LoadChangeContext {
  Epoch epoch;  // At which the change takes effect.
  TimestampMs timestamp = 0;
  std::uint64_t max_replicated_index_bytes = 0;
  AnnouncedRuns& announced_runs;
};

// WritePreconditions has the checks of streams and metadata.
// Leaves `catalog` unchanged if it fails, or if `command` is a repetition.
Status apply_load_change(const ChangeLoad& command, const LoadChangeContext& context,
                         Catalog& catalog);

// True from the begin of a load to its abort or through its commit epoch. Such an epoch has no
// records, and keeps the placement. Only the commit may change the schema.
bool is_load_epoch(const Catalog& catalog, Epoch epoch);

}  // namespace epochgraph
