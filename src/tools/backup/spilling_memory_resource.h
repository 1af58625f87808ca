// Allocates from the heap up to a budget, and beyond it from mappings of unnamed temporary files,
// whose pages the kernel can evict. If no such file can be made, it warns and uses the heap.
// Threads: one at a time.
#pragma once

#include <cstddef>
#include <memory_resource>
#include <set>
#include <string>

namespace epochgraph {

class SpillingMemoryResource final : public std::pmr::memory_resource {
 public:
  // The budget is half of the memory that is available beside `reserved_bytes`, which the caller
  // may need later. The files are in $TMPDIR, or else in /var/tmp.
  explicit SpillingMemoryResource(std::size_t reserved_bytes = 0);
  SpillingMemoryResource(std::size_t max_heap_bytes, std::string directory);

 private:
  void* do_allocate(std::size_t byte_count, std::size_t alignment) override;
  void do_deallocate(void* address, std::size_t byte_count, std::size_t alignment) override;
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  const std::size_t max_heap_bytes_;
  const std::string directory_;
  std::size_t heap_bytes_ = 0;
  std::set<void*> mappings_;
};

}  // namespace epochgraph
