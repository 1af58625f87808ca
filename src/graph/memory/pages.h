// Zero-filled memory that goes back to the system when it is freed.
// Threads: any.
#pragma once

#include <cstddef>
#include <memory>
#include <vector>

namespace epochgraph::graph_internal {

inline constexpr std::size_t kPageBytes = 4096;

struct PageDeleter {
  void operator()(char* address) const;

  std::size_t mapped_bytes = 0;  // 0 for memory from the heap.
};
using Pages = std::unique_ptr<char, PageDeleter>;

// Returns `count` allocations of `size` bytes, which is a multiple of `alignment`. If an address
// space limit refuses a new mapping, it uses the heap, which never unmaps its free space. Aborts if
// that fails too.
std::vector<Pages> allocate_pages(std::size_t count, std::size_t size, std::size_t alignment);

}  // namespace epochgraph::graph_internal
