// The checksum of a part of a file, for verifying files of any size with little memory.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <cstdint>
#include <memory>

#include "io/file_system.h"

namespace epochgraph {

// Equals XXH3_64bits_withSeed of the `size` bytes at `offset`, or of those up to the file's end.
inline Result<std::uint64_t> compute_file_checksum(File& file, std::uint64_t offset,
                                                   std::uint64_t size, std::uint64_t seed) {
  constexpr std::uint64_t kReadBytes = std::uint64_t{256} << 10;
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       &XXH3_freeState);
  GRAPH_CHECK(state != nullptr, "cannot allocate the state of a checksum");
  XXH3_64bits_reset_withSeed(state.get(), seed);
  for (std::uint64_t byte_count = 0; byte_count < size;) {
    const Result<std::string> bytes =
        file.read_at(offset + byte_count, std::min(kReadBytes, size - byte_count));
    RETURN_IF_ERROR(bytes);
    if (bytes->empty()) break;
    XXH3_64bits_update(state.get(), bytes->data(), bytes->size());
    byte_count += bytes->size();
  }
  return XXH3_64bits_digest(state.get());
}

}  // namespace epochgraph
