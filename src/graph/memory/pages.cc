#include "graph/memory/pages.h"

#include <sys/mman.h>

#include <cstdint>
#include <cstdlib>
#include <cstring>

#include "base/check.h"

namespace epochgraph::graph_internal {
namespace {

// Returns null if the system refuses.
char* map_aligned_memory(std::size_t size, std::size_t alignment) {
  const std::size_t padding = alignment > kPageBytes ? alignment : 0;
  void* mapping =
      mmap(nullptr, size + padding, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return nullptr;
  const std::size_t tail_size = reinterpret_cast<std::uintptr_t>(mapping) % alignment;
  char* address = static_cast<char*>(mapping) + padding - tail_size;
  if (padding > 0) munmap(mapping, padding - tail_size);
  if (tail_size > 0) munmap(address + size, tail_size);
  return address;
}

Pages allocate_from_heap(std::size_t size, std::size_t alignment) {
  Pages pages(static_cast<char*>(std::aligned_alloc(alignment, size)));
  GRAPH_CHECK(pages != nullptr, "allocation of {} bytes failed", size);
  std::memset(pages.get(), 0, size);
  return pages;
}

}  // namespace

void PageDeleter::operator()(char* address) const {
  if (mapped_bytes > 0) {
    munmap(address, mapped_bytes);
  } else {
    std::free(address);
  }
}

std::vector<Pages> allocate_pages(std::size_t count, std::size_t size, std::size_t alignment) {
  char* mapping = map_aligned_memory(count * size, alignment);
  std::vector<Pages> allocations;
  allocations.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    allocations.push_back(mapping != nullptr ? Pages(mapping + index * size, {size})
                                             : allocate_from_heap(size, alignment));
  }
  return allocations;
}

}  // namespace epochgraph::graph_internal
