// Consecutive records of the WAL, and their application to one replica in steps.
// Threads: any number of threads may replay one batch, each to its own replica.
#pragma once

#include <optional>
#include <vector>

#include "storage/log/epoch_application.h"
#include "storage/memory_guard.h"

namespace epochgraph::storage {

struct ReplayBatch {
  struct Entry {
    PendingEpoch pending;
    CatalogPtr new_catalog;
  };
  // The progress of one replica.
  struct Cursor {
    std::size_t entry_index = 0;
    std::optional<EpochApplication> application;  // Of that entry.
  };
  enum class StepResult : std::uint8_t { kProgressed, kAppliedEpoch, kOutOfMemory, kDone };

  // The caller advances the replica's horizon. If the replica has readers, the caller holds its
  // write latch unless Partition::has_replicated_work.
  StepResult run_step(Replica& replica, Cursor& cursor, MemoryGuard& guard) const;
  // Runs the steps of a replica without readers, with the maintenance that bounds its memory, until
  // the batch ends or a step does not fit. Returns true if the replica has grown by a region.
  bool run_steps(Replica& replica, Cursor& cursor, MemoryGuard& guard,
                 std::vector<MemoryRegion>& spare_regions) const;
  bool is_done(const Cursor& cursor) const { return cursor.entry_index == entries.size(); }

  std::vector<Entry> entries;
  Epoch max_epoch;
  Epoch final_horizon;
  std::size_t replica_count = 1;  // Of the server.
};

}  // namespace epochgraph::storage
