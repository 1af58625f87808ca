// Copies one closed epoch into a directory. Errors are thrown as ErrorException.
#pragma once

#include "tools/api_client.h"
#include "tools/backup/backup_files.h"
#include "tools/shard.h"

namespace epochgraph {

// A node that serves short reads exports in a fifth of its time, so a backup's speed comes from
// using many nodes at once (journal/design/backup.md).
inline constexpr std::size_t kDefaultExportThreadCount = 12;

struct BackupOptions {
  ClientOptions client;
  std::string directory;
  std::size_t thread_count = kDefaultExportThreadCount;
  std::uint32_t retry_seconds = 60;
  Shard shard;
};

struct ExportResult {
  std::vector<WrittenFile> files;
  std::size_t partition_count = 0;
  double elapsed_seconds = 0;
};

struct BackupResult {
  BackupManifest manifest;
  double elapsed_seconds = 0;  // Of the export.
};

BackupResult create_backup(const BackupOptions& options);

// Chooses the epoch for a backup that several processes write, each with export_shard.
Epoch prepare_sharded_backup(const BackupOptions& options);
ExportResult export_shard(const BackupOptions& options, Epoch epoch);

}  // namespace epochgraph
