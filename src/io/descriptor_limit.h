// Divides the process's file descriptors, so that connections never take those that files need.
#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <cstddef>

namespace epochgraph {

inline std::size_t get_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// Clients get only descriptors below this number. The kernel assigns the lowest free one, so the
// rest remains for files and for connections between servers.
inline std::size_t get_client_descriptor_limit() { return get_descriptor_limit() / 4 * 3; }

// Of connections to the peer port that have not authenticated.
inline std::size_t get_max_handshake_count() {
  return std::clamp<std::size_t>(get_descriptor_limit() / 8, 1, 2048);
}

}  // namespace epochgraph
