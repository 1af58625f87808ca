// The production FileSystem, and whole-file helpers for tools. Threads: any.
#pragma once

#include <sys/types.h>

#include "io/file_system.h"

namespace epochgraph {

// Files and directories are created without permissions for other users.
class PosixFileSystem final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Status create_directories(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status rename_file(const std::string& old_path, const std::string& new_path) override;
  Status remove_file(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  std::optional<DiskSpace> read_disk_space(const std::string& path) override;
};

// Reads to the end, so `path` may be a pipe or in /proc. Fails with kNotFound if it is missing.
Result<std::string> read_whole_file(const std::string& path);
// Replaces `path` atomically and durably.
Status replace_whole_file(const std::string& path, std::string_view contents,
                          mode_t permissions = 0644);

}  // namespace epochgraph
