// The right to be a partition's writer: to change it, and to read it without its latch. Queries
// never take this lock. A thread that locks for each of many steps cannot starve another one.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "graph/partition.h"

namespace epochgraph::storage {

// Recursive, because a simulated measurement of memory reads the metrics during a step.
class WriterMutex {
 public:
  void lock() {
    if (mutex_owner_.load(std::memory_order_relaxed) != std::this_thread::get_id()) {
      // A waiting thread holds `entry_mutex_`, so the thread that unlocks cannot overtake it.
      const std::lock_guard entry_lock(entry_mutex_);
      mutex_.lock();
      mutex_owner_.store(std::this_thread::get_id(), std::memory_order_relaxed);
    }
    ++depth_;
  }
  void unlock() {
    if (--depth_ > 0) return;
    mutex_owner_.store({}, std::memory_order_relaxed);
    mutex_.unlock();
  }

 private:
  std::mutex entry_mutex_;
  std::mutex mutex_;
  std::atomic<std::thread::id> mutex_owner_;
  int depth_ = 0;
};

// A thread holds one at a time, for one bounded step, and takes it before the write latch.
class PartitionLock {
 public:
  PartitionLock(WriterMutex& mutex, Partition& partition) : lock_(mutex), partition_(partition) {}

  Partition& operator*() const { return partition_; }
  Partition* operator->() const { return &partition_; }

 private:
  std::lock_guard<WriterMutex> lock_;
  Partition& partition_;
};

}  // namespace epochgraph::storage
