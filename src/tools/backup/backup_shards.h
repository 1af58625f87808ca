// A backup that several processes write. Instead of the file `manifest`, it has `snapshot`, a
// manifest without files, and for each shard `shard-I`, which lists that shard's files and is
// written after them. The processes need no common file system.
// Errors are thrown as ErrorException.
#pragma once

#include "tools/backup/backup_files.h"
#include "tools/shard.h"

namespace epochgraph {

void write_backup_snapshot(const std::string& directory, const BackupManifest& manifest);
// Creates `directory`. Fails if it holds the finished `shard`, or any part of another backup than
// that of `epoch`.
void prepare_shard_directory(const std::string& directory, Epoch epoch, Shard shard);
// Uses only the epoch and the files of `manifest`.
void write_shard_manifest(const std::string& directory, Shard shard,
                          const BackupManifest& manifest);
// Returns nullopt if `directory` has no snapshot.
std::optional<BackupManifest> merge_shard_manifests(const std::string& directory);

}  // namespace epochgraph
