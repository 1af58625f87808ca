// A file or subdirectory, on a disk or in S3.
#pragma once

#include <string>

namespace epochgraph {

struct DirectoryEntry {
  std::string name;
  bool is_directory = false;
  auto operator<=>(const DirectoryEntry&) const = default;
};

}  // namespace epochgraph
