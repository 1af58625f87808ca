#include "graph/memory/memory_region.h"

#include <sys/mman.h>

namespace epochgraph {

using namespace graph_internal;

MemoryRegion MemoryRegion::create_lazy_region() {
  return MemoryRegion(std::move(allocate_pages(1, kBytes, kBytes)[0]));
}

std::vector<MemoryRegion> MemoryRegion::create_resident_regions(std::size_t count) {
  std::vector<MemoryRegion> regions;
  regions.reserve(count);
  for (Pages& pages : allocate_pages(count, kBytes, kBytes)) {
    // Mapped regions are adjacent.
    if (regions.empty() && pages.get_deleter().mapped_bytes > 0)
      madvise(pages.get(), count * kBytes, MADV_HUGEPAGE);
    // Unlike MADV_POPULATE_WRITE, a fault does not hold the lock of the whole address space.
    volatile char* bytes = pages.get();
    for (std::size_t offset = 0; offset < kBytes; offset += kPageBytes) bytes[offset] = 0;
    regions.push_back(MemoryRegion(std::move(pages)));
  }
  return regions;
}

}  // namespace epochgraph
