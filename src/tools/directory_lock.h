// The exclusive right to write a backup or an export, or some partitions of it, into a directory.
// Errors are thrown as ErrorException.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "io/file_descriptor.h"

namespace epochgraph {

bool is_lock_file(std::string_view name);

class DirectoryLock {
 public:
  // Locks the partitions `indexes` of the existing directory `path`, or all of it if there are
  // none. Fails if another process has locked one of them. In S3, which has no locks, this creates
  // objects that outlast a killed process.
  explicit DirectoryLock(std::string path, std::span<const std::uint32_t> indexes = {});
  ~DirectoryLock() { delete_objects(); }
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;

  // Call once the directory has a file that keeps every later writer out.
  void remove_lock_file() const;

 private:
  void lock_file_ranges(std::span<const std::uint32_t> indexes);
  void create_objects(std::span<const std::uint32_t> indexes);
  void delete_objects();

  const std::string path_;
  FileDescriptor file_;
  std::vector<std::string> object_urls_;
};

}  // namespace epochgraph
