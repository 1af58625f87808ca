// The right to be a partition's writer: to change it, and to read it without its latch. Queries
// never take this lock. A thread that locks for each of many steps cannot starve another one.
#pragma once

#include <mutex>

#include "graph/partition.h"

namespace epochgraph::storage {

class WriterMutex {
 public:
  void lock() {
    // A waiting thread holds `entry_mutex_`, so the thread that unlocks cannot overtake it.
    const std::lock_guard entry_lock(entry_mutex_);
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex entry_mutex_;
  std::mutex mutex_;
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
