// Bounds the threads of one server that run long reads outside of its event loops.
// Threads: any.
#pragma once

#include <atomic>
#include <cstddef>

#include "base/time.h"

namespace epochgraph::storage {

// Long reads pause only for this long after a short one.
inline constexpr Duration kInteractiveLoadTimeout = 100ms;

class ScanThreadLimit {
 public:
  // The threads of a reader's pool keep their slots in the latches, and each write of a latch
  // visits all slots.
  bool can_add_reader() const { return reader_count_ < kMaxReaderCount; }
  // Before a reader's first task.
  void add_reader() { ++reader_count_; }

  // Fails if `max_count` tasks are running already.
  bool try_begin_task(std::size_t max_count) {
    if (task_count_++ < max_count) return true;
    --task_count_;
    return false;
  }
  void end_task() { --task_count_; }

  // For each interactive read of any reader. It seldom writes, since all readers share the time.
  void record_interactive_read(MonotonicTime now) {
    if (now >= last_read_time_.load(std::memory_order_relaxed) + kReadTimeResolution)
      last_read_time_.store(now, std::memory_order_relaxed);
  }
  bool has_interactive_load(MonotonicTime now) const {
    return now < last_read_time_.load(std::memory_order_relaxed) + kInteractiveLoadTimeout;
  }

 private:
  static constexpr Duration kReadTimeResolution = 10ms;
  static constexpr std::size_t kMaxReaderCount = 24;

  std::atomic<std::size_t> reader_count_ = 0;
  std::atomic<std::size_t> task_count_ = 0;
  std::atomic<MonotonicTime> last_read_time_{};
};

}  // namespace epochgraph::storage
