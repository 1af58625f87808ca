// The file `end` in a log's directory: a lower bound on the number of frames that were synced. It
// is in another disk block than the frames, so it reveals the loss of a log's last blocks.
// Threads: one at a time.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"
#include "io/file_system.h"

namespace epochgraph {

class LogEndFile {
 public:
  LogEndFile(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  // Returns 0 if the file is missing, torn or corrupt.
  Result<std::uint64_t> read_frame_count() const;
  // Overwrites the file in place, and syncs it.
  Status write_frame_count(std::uint64_t frame_count);

 private:
  std::string get_path() const { return directory_ + "/end"; }

  FileSystem& file_system_;
  const std::string directory_;
  std::unique_ptr<File> file_;
};

}  // namespace epochgraph
