// A zero-initialized array whose memory grows with the number of elements written. A page is a hash
// map until an array is about as small, so no write rehashes more than one page.
// Threads: one thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

namespace epochgraph::bench {

template <typename Value>
class SparseArray {
 public:
  // With `is_dense`, a page is an array from its first write, which saves a cache miss per access.
  explicit SparseArray(std::uint64_t size, bool is_dense = false)
      : pages_(size / kPageSize + 1), is_dense_(is_dense) {}

  [[gnu::always_inline]] void prefetch_value(std::uint64_t index) const {
    const Page& page = pages_[index / kPageSize];
    if (!page.dense.empty()) __builtin_prefetch(&page.dense[index % kPageSize]);
  }

  Value get_value(std::uint64_t index) const {
    const Page& page = pages_[index / kPageSize];
    if (!page.dense.empty()) return page.dense[index % kPageSize];
    const auto position = page.sparse.find(index % kPageSize);
    return position == page.sparse.end() ? Value{} : position->second;
  }

  // The reference is valid until the next call.
  Value& get_mutable_value(std::uint64_t index) {
    Page& page = pages_[index / kPageSize];
    if (is_dense_ ? page.dense.empty() : page.sparse.size() == kMaxSparseCount) {
      page.dense.resize(kPageSize);
      for (const auto& [offset, value] : std::exchange(page.sparse, {})) page.dense[offset] = value;
    }
    return page.dense.empty() ? page.sparse[index % kPageSize] : page.dense[index % kPageSize];
  }

 private:
  static constexpr std::uint64_t kPageSize = 1 << 16;
  static constexpr std::uint64_t kMaxSparseCount = kPageSize / 10;

  struct Page {
    std::vector<Value> dense;
    absl::flat_hash_map<std::uint16_t, Value> sparse;
  };

  std::vector<Page> pages_;
  const bool is_dense_;
};

}  // namespace epochgraph::bench
