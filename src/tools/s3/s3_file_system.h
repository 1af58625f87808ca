// S3 as a FileSystem whose paths are s3:// URLs, for files that are written once.
//
// A file is created as PATH + kTemporaryFileSuffix and written sequentially. It is renamed to PATH
// while it is open, which uploads its rest and makes it visible; otherwise it leaves no object.
// All reads of a path see one version of its object, or fail, until this process replaces it.
// Threads: any, but one at a time for each file.
#pragma once

#include <map>
#include <mutex>

#include "io/file_system.h"
#include "tools/s3/s3_client.h"

namespace epochgraph {

class S3FileSystem final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Status create_directories(const std::string& /*path*/) override { return {}; }
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status rename_file(const std::string& old_path, const std::string& new_path) override;
  Status remove_file(const std::string& path) override;
  Status sync_directory(const std::string& /*path*/) override { return {}; }
  std::optional<DiskSpace> read_disk_space(const std::string& /*path*/) override { return {}; }

 private:
  class Upload;

  std::unique_ptr<File> open_download(const std::string& path);

  std::mutex mutex_;                        // Guards the members below.
  std::map<std::string, Upload*> uploads_;  // By their temporary path.
  std::map<std::string, std::optional<ObjectVersion>> read_versions_;
};

}  // namespace epochgraph
