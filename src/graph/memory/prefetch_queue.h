// Two ways to issue prefetches so that they do not stall the CPU.
// See journal/design/apply-stalls.md.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <utility>

#include "graph/memory/prefetch.h"

namespace epochgraph::graph_internal {

// Collects ranges, and prefetches them back to back. A prefetch that misses the TLB blocks the
// retirement of later instructions for 100 ns or more, but adjacent page walks overlap.
class PrefetchBatch {
 public:
  void add_range(const MemoryRange& range) {
    if (range_count_ == ranges_.size()) [[unlikely]]
      issue_prefetches();
    const auto first = reinterpret_cast<std::uintptr_t>(range.address);
    ranges_[range_count_] = {first, first + range.size - 1};
    range_count_ += range.size != 0 ? 1 : 0;
  }
  // Adds the first and the last byte, which loads the TLB entries of a range of up to a page.
  void add_ends(const MemoryRange& range) {
    if (range.size == 0) return;
    add_range({range.address, 1});
    add_range({static_cast<const char*>(range.address) + range.size - 1, 1});
  }
  void issue_prefetches() {
    const std::span ranges(ranges_.data(), std::exchange(range_count_, 0));
    std::size_t long_count = 0;
    for (const Range range : ranges) {
      __builtin_prefetch(reinterpret_cast<const void*>(range.first));
      __builtin_prefetch(reinterpret_cast<const void*>(range.last));
      ranges[long_count] = range;
      long_count += range.last - range.first > 64 ? 1 : 0;
    }
    for (const Range& range : ranges.first(long_count))
      prefetch_bytes(reinterpret_cast<const void*>(range.first + 64),
                     range.last - range.first - 64);
  }

 private:
  struct Range {
    std::uintptr_t first;
    std::uintptr_t last;
  };

  std::size_t range_count_ = 0;
  std::array<Range, 256> ranges_;
};

// Spreads the prefetches of long ranges over other work. A core has about 24 cache misses in
// flight, so a loop over the 64 lines of an edge block takes nearly as long as reading them.
class PrefetchQueue {
 public:
  void push_range(const MemoryRange& range) {
    if (range.size == 0) return;
    std::uintptr_t chunk = reinterpret_cast<std::uintptr_t>(range.address) & ~(kLineBytes - 1);
    const std::uintptr_t end = reinterpret_cast<std::uintptr_t>(range.address) + range.size;
    for (; chunk + kChunkBytes - kLineBytes < end; chunk += kChunkBytes) {
      if (pushed_count_ - issued_count_ == kCapacity) [[unlikely]]
        issue_chunk();
      chunks_[pushed_count_++ % kCapacity] = chunk;
    }
    if (chunk < end) prefetch_bytes(reinterpret_cast<const void*>(chunk), end - chunk);
  }
  // Prefetches the oldest chunk. Calls should be about 100 ns of work apart.
  void issue_chunk() {
    // An empty queue prefetches itself, which is cheaper than a mispredicted branch.
    const bool has_chunk = issued_count_ != pushed_count_;
    const std::uintptr_t mask = -std::uintptr_t{has_chunk};
    const std::uintptr_t chunk = (chunks_[issued_count_ % kCapacity] & mask) |
                                 (reinterpret_cast<std::uintptr_t>(this) & ~mask);
    issued_count_ += has_chunk ? 1 : 0;
#pragma GCC unroll 8
    for (std::size_t offset = 0; offset < kChunkBytes; offset += kLineBytes)
      __builtin_prefetch(reinterpret_cast<const void*>(chunk + offset));
  }
  void issue_all_chunks() {
    while (issued_count_ != pushed_count_) issue_chunk();
  }

 private:
  static constexpr std::size_t kLineBytes = 64;
  static constexpr std::size_t kChunkBytes = 8 * kLineBytes;
  static constexpr std::size_t kCapacity = 64;

  std::uint64_t pushed_count_ = 0;
  std::uint64_t issued_count_ = 0;
  std::array<std::uintptr_t, kCapacity> chunks_{};
};

constinit inline thread_local PrefetchQueue thread_prefetch_queue;

}  // namespace epochgraph::graph_internal
