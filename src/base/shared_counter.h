// One thread's share of a process-wide total, such as the usage that a limit applies to.
// Threads: each object belongs to one thread; the total is atomic.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

namespace epochgraph {

class SharedCounter {
 public:
  // Call it before the first change of this counter, and before the threads start.
  void share_total_with(const SharedCounter& other) { total_ = other.total_; }

  void add_amount(std::int64_t amount) {
    if (amount == 0) return;
    own_amount_ += amount;
    total_->fetch_add(amount, std::memory_order_relaxed);
  }
  std::int64_t get_own_amount() const { return own_amount_; }
  std::int64_t get_total() const { return total_->load(std::memory_order_relaxed); }

 private:
  std::shared_ptr<std::atomic<std::int64_t>> total_ = std::make_shared<std::atomic<std::int64_t>>();
  std::int64_t own_amount_ = 0;
};

}  // namespace epochgraph
