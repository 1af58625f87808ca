#include "base/shared_latch.h"

#include <algorithm>
#include <span>
#include <thread>

#include "base/check.h"

#include "base/probe.h"

namespace epochgraph {
namespace {

// Longer than almost every write, unless the writer is preempted.
constexpr Duration kReaderSpinTimeout = 80us;
// Longer than the interval between a writer's calls of admit_readers.
constexpr Duration kReaderTryTimeout = 20us;
// Enough for a spinning reader to enter. A sleeping one makes try_lock fail.
constexpr Duration kReaderEntryTimeout = 5us;
constexpr Duration kMaxDrainTimeout = 1s;
constexpr Duration kLockRetryInterval = 20us;

std::mutex slot_index_mutex;
std::array<bool, kMaxReaderThreadCount> is_slot_index_used;
std::atomic<std::size_t> slot_index_limit = 0;  // Above every index that was ever assigned.

// Reserves the lowest unused slot index for the lifetime of a thread.
class SlotIndexReservation {
 public:
  SlotIndexReservation() {
    const std::lock_guard lock(slot_index_mutex);
    while (index_ < kMaxReaderThreadCount && is_slot_index_used[index_]) ++index_;
    GRAPH_CHECK(index_ < kMaxReaderThreadCount, "more than {} threads read under latches",
                kMaxReaderThreadCount);
    is_slot_index_used[index_] = true;
    slot_index_limit = std::max(slot_index_limit.load(), index_ + 1);
  }
  ~SlotIndexReservation() {
    const std::lock_guard lock(slot_index_mutex);
    is_slot_index_used[index_] = false;
  }
  SlotIndexReservation(const SlotIndexReservation&) = delete;
  SlotIndexReservation& operator=(const SlotIndexReservation&) = delete;

  std::size_t get_index() const { return index_; }

 private:
  std::size_t index_ = 0;
};

}  // namespace

void latch_internal::assign_slot_index() {
  thread_local const SlotIndexReservation reservation;
  reader_thread.slot_index = reservation.get_index();
}

bool SharedLatch::wait_for_writer(ReaderSlot& slot, bool may_sleep) {
  LatchCounts& counts = latch_internal::reader_thread.counts;
  PROBE("r.spin");
  ++waiting_reader_count_;
  const auto is_unlocked = [this] { return !is_locked_.load(); };
  do {
    ++slot.sequence;
    // A writer that has not taken the last conflict is probably preempted.
    const Duration try_timeout =
        has_conflict_.load(std::memory_order_relaxed) ? Duration() : kReaderTryTimeout;
    if (!spin_until(is_unlocked, may_sleep ? kReaderSpinTimeout : try_timeout)) {
      if (!may_sleep) {
        ++counts.conflict_count; PROBE_N("r.conflict",1);
        has_conflict_.store(true, std::memory_order_relaxed);
        --waiting_reader_count_;
        return false;
      }
      ++counts.sleep_count; PROBE("r.sleep");
      std::unique_lock lock(sleep_mutex_);
      unlocked_.wait(lock, is_unlocked);
    }
    ++slot.sequence;
  } while (!is_unlocked());
  --waiting_reader_count_;
  return true;
}

bool SharedLatch::try_lock() {
  PROBE("w.try_lock"); const auto t0 = __rdtsc();
  const auto has_reader_left = [this] { return blocking_slot_->sequence != blocking_sequence_; };
  if (blocking_slot_ != nullptr && !has_reader_left()) return false;
  if (!spin_until([this] { return waiting_reader_count_ == 0; }, kReaderEntryTimeout)) return false;
  // Sequential consistency: a reader sees this store, or the loop below sees the reader's.
  const bool was_locked = is_locked_.exchange(true);
  GRAPH_CHECK(!was_locked, "a latch has two writers");
  for (const ReaderSlot& slot : std::span(slots_).first(slot_index_limit)) {
    const std::uint64_t sequence = slot.sequence;
    if (sequence % 2 == 0) continue;
    blocking_slot_ = &slot;
    blocking_sequence_ = sequence;
    if (spin_until(has_reader_left, drain_timeout_)) continue;
    PROBE_N("w.drain_timeout",1);
    drain_timeout_ = std::min(2 * drain_timeout_, kMaxDrainTimeout);
    unlock();
    return false;
  }
  blocking_slot_ = nullptr;
  drain_timeout_ = probe::knobs[5] ? 1us * probe::knobs[5].load() : kInitialDrainTimeout;
 probe::lock_time = __rdtsc(); probe::lock_wait = probe::lock_time - t0;
  return true;
}

void SharedLatch::lock() {
  GRAPH_CHECK(latch_internal::reader_thread.last_held == nullptr,
              "a thread waits for a write latch while it holds a read latch");
  const auto t0 = __rdtsc();
 if (!spin_until([this] { return try_lock(); }, 1us * probe::knobs[6].load()))
  while (!try_lock()) { PROBE("w.sleep"); std::this_thread::sleep_for(kLockRetryInterval); }
 probe::lock_wait = __rdtsc() - t0;
}

void SharedLatch::unlock() {
  is_locked_ = false;
  if (waiting_reader_count_ == 0) return;
  const std::lock_guard lock(sleep_mutex_);
  unlocked_.notify_all();
}

}  // namespace epochgraph
