// The unit in which a partition takes memory from the system: one aligned huge page.
// Its first access takes 0.1 ms, and up to 10 ms in a virtual machine whose host must supply the
// memory first. So the thread of a partition has another thread create its regions in advance.
// Threads: any, one at a time.
#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "graph/memory/pages.h"

namespace epochgraph {

class MemoryRegion {
 public:
  static constexpr std::size_t kBytes = 2 << 20;

  // Asks for huge pages and makes them resident. All three functions abort if the system has no
  // memory. Mapping waits for the faults of other threads, so these should create many at once.
  static std::vector<MemoryRegion> create_resident_regions(std::size_t count);
  static MemoryRegion create_resident_region() { return std::move(create_resident_regions(1)[0]); }
  // Small pages, which become resident as they are used.
  static MemoryRegion create_lazy_region();

  char* get_address() const { return pages_.get(); }

 private:
  explicit MemoryRegion(graph_internal::Pages pages) : pages_(std::move(pages)) {}

  graph_internal::Pages pages_;
};

}  // namespace epochgraph
