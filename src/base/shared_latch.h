// A reader-writer latch for data that many threads read for microseconds at a time.
//
// A reader writes only its own thread's cache line. The writer blocks new readers and waits for the
// current ones, but only up to a timeout, after which it admits readers again. So a preempted
// reader does not stall the other readers, and readers may acquire latches in any order.
// Neither side starves: the timeout doubles with each failure, and the readers that waited for one
// write enter before the next. A reader on an event loop uses try_hold_shared, which never sleeps.
// After slow readers, the writer gets a turn without them: see WriterTurns.
// See journal/design/shared-readers.md.
//
// Threads: any number read. One at a time calls the writer's functions, and holds no other latch.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <utility>

#include "base/spin_wait.h"
#include "base/writer_turns.h"

namespace epochgraph {

// A latch contains the slots of this many threads, and allocates chunks of as many for further
// ones.
inline constexpr std::size_t kReaderSlotsPerChunk = 256;

// Of one reader thread.
struct LatchCounts {
  std::uint64_t conflict_count = 0;  // Calls of try_hold_shared that returned false.
  std::uint64_t sleep_count = 0;     // Sleeps in hold_shared.
};

namespace latch_internal {

struct alignas(kCacheLineAlignment) ReaderSlot {
  std::atomic<std::uint64_t> sequence = 0;  // Odd while the slot's thread holds the latch.
  ReaderSlot* previous_held = nullptr;      // Of the latch that the thread acquired before.
  std::atomic<ReaderPriority> priority = ReaderPriority::kNormal;
};

struct ReaderSlotChunk {
  ~ReaderSlotChunk() { delete next.load(); }

  std::array<ReaderSlot, kReaderSlotsPerChunk> slots;
  std::atomic<ReaderSlotChunk*> next = nullptr;  // Owned. The first reader that needs it sets it.
};

inline constexpr std::size_t kNoSlotIndex = SIZE_MAX;

struct ReaderThread {
  std::size_t slot_index = kNoSlotIndex;  // Assigned by the first ReadLatchScope.
  std::size_t scope_count = 0;
  ReaderSlot* last_held = nullptr;
  ReaderPriority priority = ReaderPriority::kNormal;
  LatchCounts counts;
};

constinit inline thread_local ReaderThread reader_thread;

void assign_slot_index();

}  // namespace latch_internal

inline const LatchCounts& get_thread_latch_counts() { return latch_internal::reader_thread.counts; }

// Its destructor releases the latches that this thread has acquired since its construction.
class ReadLatchScope {
 public:
  ReadLatchScope() : outer_last_held_(latch_internal::reader_thread.last_held) {
    if (latch_internal::reader_thread.slot_index == latch_internal::kNoSlotIndex) [[unlikely]] {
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

// Sets the priority with which this thread acquires latches.
class ReaderPriorityScope {
 public:
  explicit ReaderPriorityScope(ReaderPriority priority)
      : outer_priority_(std::exchange(latch_internal::reader_thread.priority, priority)) {}
  ~ReaderPriorityScope() { latch_internal::reader_thread.priority = outer_priority_; }
  ReaderPriorityScope(const ReaderPriorityScope&) = delete;
  ReaderPriorityScope& operator=(const ReaderPriorityScope&) = delete;

 private:
  ReaderPriority outer_priority_;
};

// How long a reader waits for the writer.
enum class LatchWait : std::uint8_t {
  // Until the writer's next call of admit_readers, if that is on time. Only with this wait does a
  // writer's turn refuse a reader, and only one that holds no other latch.
  kBrief,
  kLong,  // For a whole step of the writer. For a read that would lose its work.
  kUnlimited,
};

class SharedLatch {
 public:
  // Acquires the latch until the thread's innermost ReadLatchScope ends. Does nothing if the thread
  // holds it already, or has no scope: such a thread must not run concurrently with the writer.
  void hold_shared() { acquire_shared(LatchWait::kUnlimited); }
  // Like hold_shared, but returns false if the writer keeps the latch for longer than `wait`. The
  // caller does other work, and tries again.
  [[nodiscard]] bool try_hold_shared(LatchWait wait = LatchWait::kBrief) {
    return acquire_shared(wait);
  }

  // Returns false if a reader is slow to leave or to enter, and during the turn of scans. The
  // caller should do other work first.
  bool try_lock();
  void lock();
  void unlock();
  // For a writer without further steps, so that readers do not wait for the rest of its turn.
  void end_turn() {
    if (turns_.is_active()) turns_.end_turn(std::chrono::steady_clock::now());
  }
  // Like end_turn, for a writer that has caught up. Has no effect unless has_writer_waited().
  void end_backlog() { turns_.end_backlog(std::chrono::steady_clock::now()); }
  bool has_writer_waited() const { return turns_.has_waited(); }
  Duration take_writer_wait_time() { return turns_.take_wait_time(); }
  // For the writer, wherever the data is consistent. If it holds the latch and readers wait, it
  // lets them enter and then locks again. After a slow reader, several calls do nothing, so that
  // the writer does not wait for such a reader after every few records.
  void admit_readers() {
    if (!take_admission() || waiting_reader_count_.load(std::memory_order_relaxed) == 0) [[likely]]
      return;
    unlock();
    lock();
  }
  // Like admit_readers, for work of the writer that changes nothing that readers use.
  template <typename Work>
  void run_beside_readers(Work work) {
    if (!take_admission()) return work();
    unlock();
    const absl::Cleanup lock_again = [this] { lock(); };
    work();
  }
  // True if try_hold_shared has failed since the last call. A writer with further steps then
  // pauses, so that the reader's next attempt succeeds.
  bool take_reader_conflict() {
    return has_conflict_.load(std::memory_order_relaxed) &&
           has_conflict_.exchange(false, std::memory_order_relaxed);
  }

 private:
  using ReaderSlot = latch_internal::ReaderSlot;
  static constexpr Duration kInitialDrainTimeout = 40us;

  bool take_admission() {
    if (skipped_admission_count_ == 0) return is_locked_;
    --skipped_admission_count_;
    return false;
  }
  bool acquire_shared(LatchWait wait) {
    using latch_internal::reader_thread;
    if (reader_thread.scope_count == 0) return true;
    const std::size_t index = reader_thread.slot_index;
    ReaderSlot& slot =
        index < kReaderSlotsPerChunk ? first_chunk_.slots[index] : find_or_create_slot(index);
    const std::uint64_t sequence = slot.sequence.load(std::memory_order_relaxed);
    if (sequence % 2 == 1) return true;
    if (turns_.may_refuse_readers() && is_refused(wait)) [[unlikely]]
      return false;
    slot.priority.store(reader_thread.priority, std::memory_order_relaxed);
    slot.sequence.store(sequence + 1);
    if (is_locked_.load()) [[unlikely]] {
      if (!wait_for_writer(slot, wait)) return false;
    }
    slot.previous_held = reader_thread.last_held;
    reader_thread.last_held = &slot;
    return true;
  }
  [[gnu::cold]] ReaderSlot& find_or_create_slot(std::size_t index);
  bool is_refused(LatchWait wait);
  bool try_drain_readers();
  // Returns false, and unlocks, if the reader of `slot` does not leave within the timeout.
  bool try_drain_slot(const ReaderSlot& slot, std::uint64_t sequence);
  // Returns true if `slot` holds the latch.
  bool wait_for_writer(ReaderSlot& slot, LatchWait wait);

  alignas(kCacheLineAlignment) std::atomic<bool> is_locked_ = false;
  WriterTurns turns_;
  alignas(kCacheLineAlignment) std::atomic<std::uint32_t> waiting_reader_count_ = 0;
  std::atomic<bool> has_conflict_ = false;
  Duration drain_timeout_ = kInitialDrainTimeout;
  std::int64_t skipped_admission_count_ = 0;  // Of the next ones.
  // The reader at which the last try_lock timed out, if it did.
  const ReaderSlot* blocking_slot_ = nullptr;
  std::uint64_t blocking_sequence_ = 0;
  std::mutex sleep_mutex_;
  std::condition_variable unlocked_;
  latch_internal::ReaderSlotChunk first_chunk_;
};

}  // namespace epochgraph
