// Blocking file operations. Servers call them from EventLoop::run_on_worker, or during start-up.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace epochgraph {

// Threads: calls may come from several threads.
class File {
 public:
  virtual ~File() = default;

  // Returns fewer than `size` bytes only at the end of the file.
  virtual Result<std::string> read_at(std::uint64_t offset, std::size_t size) = 0;
  virtual Status write_at(std::uint64_t offset, std::string_view bytes) = 0;
  // Until this returns, a power loss may keep any subset of the written 4 KiB blocks.
  virtual Status sync_data() = 0;
  virtual Status truncate_to(std::uint64_t size) = 0;
  // Extends the file to `size` bytes, and takes their space from the file system.
  virtual Status allocate_to(std::uint64_t size) = 0;
  virtual Result<std::uint64_t> get_size() = 0;
  // Hints that the synced contents before `end_offset` will not be read soon.
  virtual void drop_cached_pages(std::uint64_t end_offset) = 0;
  // Hints that the file will not change, and that one thread at a time will read all of it in
  // order.
  virtual void begin_sequential_read() {}
};

enum class OpenMode : std::uint8_t {
  kRead,       // Fails with kNotFound if the file is missing.
  kReadWrite,  // Fails with kNotFound if the file is missing.
  kCreate,     // Creates or truncates the file.
};

struct DiskSpace {
  std::uint64_t size_bytes = 0;
  std::uint64_t available_bytes = 0;
  // Equal in all processes that share this space, also across containers. 0 if it is unknown.
  std::uint64_t file_system_id = 0;

  // The free space that growth and spare files must leave for deletes, empty epochs and snapshots.
  std::uint64_t get_reserve_bytes() const {
    constexpr std::uint64_t kMinBytes = std::uint64_t{256} << 20;
    constexpr std::uint64_t kMaxBytes = std::uint64_t{1} << 30;
    return std::min(size_bytes / 4, std::clamp(size_bytes / 20, kMinBytes, kMaxBytes));
  }
};

// The name of the ErrorField that marks a lack of disk space.
inline constexpr std::string_view kDiskFullField = "disk_full";

// True if the operation can be repeated once space is freed. Never true for a failed sync, after
// which the file's contents are unknown.
inline bool is_disk_full(const Error& error) {
  return std::ranges::count(error.fields, kDiskFullField, &ErrorField::name) > 0;
}

// Creating, renaming or removing a file is durable after sync_directory of its directory.
// Failures are kIoError, with the path and the cause in the message.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;
  // Creates missing parents too, durably.
  virtual Status create_directories(const std::string& path) = 0;
  // Returns sorted names without the directory. A missing directory has none, and nor has a new
  // file system: lost+found is omitted.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  virtual Status rename_file(const std::string& old_path, const std::string& new_path) = 0;
  // Succeeds if the file is missing.
  virtual Status remove_file(const std::string& path) = 0;
  virtual Status sync_directory(const std::string& path) = 0;
  // Of the file system that holds `path`. Absent if that reports no size.
  virtual std::optional<DiskSpace> read_disk_space(const std::string& path) = 0;
};

// Returns "." for a path without a directory.
inline std::string get_parent_directory(const std::string& path) {
  const std::size_t separator = path.rfind('/');
  if (separator == std::string::npos) return ".";
  const std::size_t last_index = path.find_last_not_of('/', separator);
  return last_index == std::string::npos ? "/" : path.substr(0, last_index + 1);
}

}  // namespace epochgraph
