// The exclusive right to write a backup into one directory. Errors are thrown as ErrorException.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "io/file_descriptor.h"

namespace epochgraph {

inline constexpr std::string_view kManifestName = "manifest";

class BackupDirectory {
 public:
  // Creates and locks `path`. Fails if another process holds the lock, or if the directory has
  // anything but the files of an unfinished backup.
  explicit BackupDirectory(std::string path);

  // Call before writing. Fails if a backup was completed just before the lock was taken.
  void remove_unfinished_files() const;
  // Call once the manifest is written, which keeps every later backup out.
  void remove_lock_file() const;

 private:
  std::vector<std::string> list_unfinished_files() const;

  const std::string path_;
  FileDescriptor lock_file_;
};

}  // namespace epochgraph
