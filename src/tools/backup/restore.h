// Loads a backup into an empty cluster, as a stream that is named after the backup.
// Each step is idempotent, so a later run resumes an interrupted one. Of several shards, each loads
// the files of its partitions, and shard 0 also performs the steps before and after the load.
// Errors are thrown as ErrorException.
#pragma once

#include "tools/backup/backup_files.h"
#include "tools/event_sender.h"
#include "tools/load/bulk_load.h"

namespace epochgraph {

// Leaves room for the old cluster's later epochs if this machine's clock contradicts the backup.
// Only a restore makes a cluster reach this epoch.
inline constexpr std::uint64_t kMinEpochJump = std::uint64_t{1} << 40;

struct RestoreOptions {
  ClientOptions client;
  std::string directory;
  std::size_t thread_count = get_default_sender_count();
  std::uint32_t retry_seconds = 60;
  std::uint32_t wait_seconds = kDefaultWaitSeconds;
  Shard shard;

  BulkLoadOptions get_load_options() const {
    return {client, shard, thread_count, retry_seconds * 1s, wait_seconds * 1s, "/v1/restore/load"};
  }
};

struct RestoreResult {
  Epoch epoch;  // It is closed, and has the whole backup.
  BackupManifest manifest;
};

RestoreResult restore_backup(const RestoreOptions& options);
// Returns false if no restore is in progress.
bool abort_restore(const RestoreOptions& options);

}  // namespace epochgraph
