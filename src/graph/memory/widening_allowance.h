// The bytes by which the edge blocks and branches of a server's partitions may still grow beyond
// what the leader has charged for the events. It decides only the layout, never the contents.
// Threads: any.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <limits>

namespace epochgraph {

class WideningAllowance {
 public:
  explicit WideningAllowance(std::uint64_t byte_count = std::numeric_limits<std::uint64_t>::max())
      : byte_count_(byte_count) {}

  std::uint64_t get_bytes() const { return byte_count_; }
  void set_bytes(std::uint64_t byte_count) { byte_count_ = byte_count; }
  void limit_bytes(std::uint64_t max_bytes) {
    std::uint64_t remaining = byte_count_;
    while (remaining > max_bytes && !byte_count_.compare_exchange_weak(remaining, max_bytes)) {
    }
  }
  // Takes nothing and returns false unless `byte_count` bytes remain.
  bool try_take_bytes(std::uint64_t byte_count) {
    for (std::uint64_t remaining = byte_count_; remaining >= byte_count;) {
      if (byte_count_.compare_exchange_weak(remaining, remaining - byte_count)) return true;
    }
    return false;
  }

 private:
  std::atomic<std::uint64_t> byte_count_;
};

}  // namespace epochgraph
