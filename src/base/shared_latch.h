// A reader-writer latch for data that many threads read for microseconds at a time.
//
// A reader writes only its own thread's cache line. The writer blocks new readers and waits for the
// current ones, but only up to a timeout, after which it admits readers again. So a preempted
// reader does not stall the other readers, and readers may acquire latches in any order.
// Neither side starves: the timeout doubles with each failure, and the readers that waited for one
// write enter before the next. See journal/design/shared-readers.md.
//
// Threads: any number read. One at a time calls the writer's functions, and holds no other latch.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>

#include "base/spin_wait.h"

namespace epochgraph {

inline constexpr std::size_t kMaxReaderThreadCount = 256;

namespace latch_internal {

struct alignas(kCacheLineAlignment) ReaderSlot {
  std::atomic<std::uint64_t> sequence = 0;  // Odd while the slot's thread holds the latch.
  ReaderSlot* previous_held = nullptr;      // Of the latch that the thread acquired before.
};

struct ReaderThread {
  std::size_t slot_index = kMaxReaderThreadCount;  // Assigned by the first ReadLatchScope.
  std::size_t scope_count = 0;
  ReaderSlot* last_held = nullptr;
};

constinit inline thread_local ReaderThread reader_thread;

void assign_slot_index();

}  // namespace latch_internal

// Its destructor releases the latches that this thread has acquired since its construction.
class ReadLatchScope {
 public:
  ReadLatchScope() : outer_last_held_(latch_internal::reader_thread.last_held) {
    if (latch_internal::reader_thread.slot_index == kMaxReaderThreadCount) [[unlikely]] {
      latch_internal::assign_slot_index();
    }
    ++latch_internal::reader_thread.scope_count;
  }
  ~ReadLatchScope() {
    using latch_internal::reader_thread;
    --reader_thread.scope_count;
    while (reader_thread.last_held != outer_last_held_) {
      latch_internal::ReaderSlot& slot = *reader_thread.last_held;
      reader_thread.last_held = slot.previous_held;
      slot.sequence.store(slot.sequence.load(std::memory_order_relaxed) + 1,
                          std::memory_order_release);
    }
  }
  ReadLatchScope(const ReadLatchScope&) = delete;
  ReadLatchScope& operator=(const ReadLatchScope&) = delete;

 private:
  latch_internal::ReaderSlot* outer_last_held_;
};

class SharedLatch {
 public:
  // Acquires the latch until the thread's innermost ReadLatchScope ends. Does nothing if the thread
  // holds it already, or has no scope: such a thread must not run concurrently with the writer.
  void hold_shared() {
    using latch_internal::reader_thread;
    if (reader_thread.scope_count == 0) return;
    ReaderSlot& slot = slots_[reader_thread.slot_index];
    const std::uint64_t sequence = slot.sequence.load(std::memory_order_relaxed);
    if (sequence % 2 == 1) return;
    slot.sequence.store(sequence + 1);
    if (is_locked_.load()) [[unlikely]] {
      wait_for_writer(slot);
    }
    slot.previous_held = reader_thread.last_held;
    reader_thread.last_held = &slot;
  }

  // Returns false if a reader is slow to leave or to enter. The caller should do other work first.
  bool try_lock();
  void lock();
  void unlock();

 private:
  using ReaderSlot = latch_internal::ReaderSlot;
  static constexpr Duration kInitialDrainTimeout = 40us;

  void wait_for_writer(ReaderSlot& slot);

  alignas(kCacheLineAlignment) std::atomic<bool> is_locked_ = false;
  alignas(kCacheLineAlignment) std::atomic<std::uint32_t> waiting_reader_count_ = 0;
  Duration drain_timeout_ = kInitialDrainTimeout;
  // The reader at which the last try_lock timed out, if it did.
  const ReaderSlot* blocking_slot_ = nullptr;
  std::uint64_t blocking_sequence_ = 0;
  std::mutex sleep_mutex_;
  std::condition_variable unlocked_;
  std::array<ReaderSlot, kMaxReaderThreadCount> slots_;
};

}  // namespace epochgraph
