// A few bytes in /dev/shm, which outlive the process but not the host's boot. No copy or snapshot
// of a disk includes them.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "io/file_descriptor.h"

namespace epochgraph {

class VolatileFile {
 public:
  // `key` selects the file among those of this user. Returns null if there is no such storage, or
  // if another user could write the file.
  static std::unique_ptr<VolatileFile> open_file(std::string_view key);
  static void remove_file(std::string_view key);

  // Returns nullopt if nothing was stored, or if the contents are damaged.
  std::optional<std::string> read_contents() const;
  // `contents` has at most 200 bytes. Returns false if the old contents may remain.
  [[nodiscard]] bool write_contents(std::string_view contents);

 private:
  explicit VolatileFile(FileDescriptor file) : file_(std::move(file)) {}

  FileDescriptor file_;
};

}  // namespace epochgraph
