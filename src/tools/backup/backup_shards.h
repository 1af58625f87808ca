// A backup that several processes write. Instead of the file `manifest`, it has `snapshot`, a
// manifest without files, and for each shard `shard-I`, which lists that shard's files and is
// written after them. The processes need no common file system.
// Errors are thrown as ErrorException.
#pragma once

#include "tools/backup/backup_files.h"
#include "tools/directory_lock.h"
#include "tools/shard.h"

namespace epochgraph {

struct ShardManifest {
  Epoch epoch;
  std::string epoch_time;  // Tells apart equal epoch numbers of two clusters.
  Shard shard;
  std::vector<WrittenFile> files;
};

void write_backup_snapshot(const std::string& directory, const BackupManifest& manifest);
// Creates `directory`, and locks the files of `shard` and of its `partitions` until the result is
// destroyed. Fails if it holds the finished shard, or any part of another backup than that of
// `epoch`.
std::unique_ptr<DirectoryLock> lock_shard_directory(const std::string& directory, Epoch epoch,
                                                    Shard shard,
                                                    const std::vector<PartitionId>& partitions);
void write_shard_manifest(const std::string& directory, const ShardManifest& manifest);
// Returns nullopt if `directory` has no snapshot.
std::optional<BackupManifest> merge_shard_manifests(const std::string& directory);

}  // namespace epochgraph
