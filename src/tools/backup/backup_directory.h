// The exclusive right to write a backup into one directory. Errors are thrown as ErrorException.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tools/directory_lock.h"

namespace epochgraph {

inline constexpr std::string_view kManifestName = "manifest";
// See backup_shards.h.
inline constexpr std::string_view kSnapshotName = "snapshot";
inline constexpr std::string_view kShardManifestPrefix = "shard-";

// True for the files that a backup writes before its manifest, the lock file included.
bool is_unfinished_backup_file(std::string_view name);

class BackupDirectory {
 public:
  // Creates and locks `path`. Fails if another process holds the lock, or if the directory has
  // anything but the files of an unfinished backup.
  explicit BackupDirectory(std::string path);

  // Call before writing. Fails if a backup was completed just before the lock was taken.
  void remove_unfinished_files() const;
  // Call once the manifest or the snapshot is written, which keeps every later backup out.
  void remove_lock_file() const { lock_->remove_lock_file(); }

 private:
  std::vector<std::string> list_unfinished_files() const;

  const std::string path_;
  std::optional<DirectoryLock> lock_;
};

}  // namespace epochgraph
