// For tests: damage to a file of a running server.
#pragma once

#include <string_view>

#include "simulator/simulated_disk.h"

namespace epochgraph {

// Durably changes the first file whose path contains `path_part`. Returns false if there is none.
inline bool flip_file_bit(SimulatedDisk& disk, std::string_view path_part, std::size_t offset) {
  for (const auto& [path, contents] : disk.take_image().files) {
    if (path.find(path_part) == std::string::npos || offset >= contents.size()) continue;
    const auto file = disk.open_file(path, OpenMode::kReadWrite);
    const std::string byte(1, static_cast<char>(contents[offset] ^ 1));
    return file && (*file)->write_at(offset, byte) && (*file)->sync_data();
  }
  return false;
}

}  // namespace epochgraph
