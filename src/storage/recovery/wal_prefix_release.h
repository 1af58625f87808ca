// Frees the replayed start of the WAL during a restart. On a full disk the checkpoints of the
// horizon may not fit, while those of an early epoch do, and make room for the next larger ones.
// Threads: a worker's, while nothing else uses the replicas.
#pragma once

#include <span>

#include "storage/replica.h"
#include "storage/storage_context.h"
#include "wal/write_ahead_log.h"

namespace epochgraph::storage {

// Writes a checkpoint of each replica at or below `horizon`, and trims `log` accordingly. All
// records before `replayed_position` are applied. Returns the size of the replicas' checkpoints.
Result<std::uint64_t> release_wal_prefix(const StorageContext& context,
                                         std::span<const ReplicaPtr> replicas, Epoch horizon,
                                         WriteAheadLog& log, WalPosition replayed_position);

}  // namespace epochgraph::storage
