// Identifies a file by its decompressed bytes. Clusters keep the checksums, so they must never
// change. Errors are thrown as ErrorException.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

namespace epochgraph {

struct ContentChecksums {
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;
  std::vector<std::uint64_t> prefix_checksums;
};

// Includes each proper prefix whose size is in `prefix_sizes`, unless it ends inside a line.
ContentChecksums compute_content_checksums(const std::string& location,
                                           const std::set<std::uint64_t>& prefix_sizes);

}  // namespace epochgraph
