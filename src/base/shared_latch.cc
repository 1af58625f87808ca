#include "base/shared_latch.h"

#include <algorithm>
#include <memory>
#include <span>
#include <thread>
#include <vector>

#include "base/check.h"

namespace epochgraph {
namespace {

// Longer than almost every write, unless the writer is preempted.
constexpr Duration kReaderSpinTimeout = 80us;
// Longer than the interval between a writer's calls of admit_readers.
constexpr Duration kReaderTryTimeout = 20us;
// Enough for a spinning reader to enter. A sleeping one makes try_lock fail.
constexpr Duration kReaderEntryTimeout = 5us;
// Longer than a scan that copies its rows holds the latch.
constexpr Duration kScanDrainTimeout = 15us;
// The writer skips one admission for each such time that a reader has made it wait.
constexpr Duration kWaitPerSkippedAdmission = 2500ns;
constexpr std::int64_t kMaxSkippedAdmissionCount = 256;
constexpr Duration kMaxDrainTimeout = 1s;
// Longer than almost every read. A thread of a pool may wait for a millisecond after each sleep.
constexpr Duration kWriterSpinTimeout = 300us;
constexpr Duration kLockRetryInterval = 20us;

std::mutex slot_index_mutex;
std::atomic<std::size_t> slot_index_limit = 0;  // Above every index that was ever assigned.

// Guarded by slot_index_mutex. Never destroyed, since a thread may end after the static objects.
std::vector<bool>& get_used_slot_flags() {
  static auto* const flags = new std::vector<bool>();
  return *flags;
}

// Reserves the lowest unused slot index for the lifetime of a thread.
class SlotIndexReservation {
 public:
  SlotIndexReservation() {
    const std::lock_guard lock(slot_index_mutex);
    std::vector<bool>& used_flags = get_used_slot_flags();
    while (index_ < used_flags.size() && used_flags[index_]) ++index_;
    if (index_ == used_flags.size()) used_flags.emplace_back();
    used_flags[index_] = true;
    slot_index_limit = std::max(slot_index_limit.load(), index_ + 1);
  }
  ~SlotIndexReservation() {
    const std::lock_guard lock(slot_index_mutex);
    get_used_slot_flags()[index_] = false;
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

SharedLatch::ReaderSlot& SharedLatch::find_or_create_slot(std::size_t index) {
  latch_internal::ReaderSlotChunk* chunk = &first_chunk_;
  for (; index >= kReaderSlotsPerChunk; index -= kReaderSlotsPerChunk) {
    latch_internal::ReaderSlotChunk* next = chunk->next;
    if (next == nullptr) {
      auto created = std::make_unique<latch_internal::ReaderSlotChunk>();
      if (chunk->next.compare_exchange_strong(next, created.get())) next = created.release();
    }
    chunk = next;
  }
  return chunk->slots[index];
}

bool SharedLatch::is_refused(LatchWait wait) {
  using latch_internal::reader_thread;
  if (wait != LatchWait::kBrief || reader_thread.last_held != nullptr ||
      !turns_.refuse_reader(reader_thread.priority, std::chrono::steady_clock::now())) {
    return false;
  }
  ++reader_thread.counts.conflict_count;
  return true;
}

bool SharedLatch::wait_for_writer(ReaderSlot& slot, LatchWait wait) {
  LatchCounts& counts = latch_internal::reader_thread.counts;
  ++waiting_reader_count_;
  const auto is_unlocked = [this] { return !is_locked_.load(); };
  do {
    ++slot.sequence;
    // A writer that has not taken the last conflict is probably preempted.
    const Duration brief_timeout =
        has_conflict_.load(std::memory_order_relaxed) ? Duration() : kReaderTryTimeout;
    if (!spin_until(is_unlocked, wait == LatchWait::kBrief ? brief_timeout : kReaderSpinTimeout)) {
      if (wait != LatchWait::kUnlimited) {
        ++counts.conflict_count;
        has_conflict_.store(true, std::memory_order_relaxed);
        --waiting_reader_count_;
        return false;
      }
      ++counts.sleep_count;
      std::unique_lock lock(sleep_mutex_);
      unlocked_.wait(lock, is_unlocked);
    }
    ++slot.sequence;
  } while (!is_unlocked());
  --waiting_reader_count_;
  return true;
}

bool SharedLatch::try_lock() {
  return (!turns_.is_active() || turns_.try_begin_step(std::chrono::steady_clock::now())) &&
         try_drain_readers();
}

bool SharedLatch::try_drain_readers() {
  if (blocking_slot_ != nullptr && blocking_slot_->sequence == blocking_sequence_) {
    turns_.record_slow_reader(blocking_slot_->priority, std::chrono::steady_clock::now());
    return false;
  }
  if (!spin_until([this] { return waiting_reader_count_ == 0; }, kReaderEntryTimeout)) return false;
  // Sequential consistency: a reader sees this store, or the loop below sees the reader's.
  const bool was_locked = is_locked_.exchange(true);
  GRAPH_CHECK(!was_locked, "a latch has two writers");
  std::size_t remaining_count = slot_index_limit;
  for (const auto* chunk = &first_chunk_; chunk != nullptr;
       chunk = remaining_count > 0 ? chunk->next.load() : nullptr) {
    const std::size_t slot_count = std::min(remaining_count, kReaderSlotsPerChunk);
    for (const ReaderSlot& slot : std::span(chunk->slots).first(slot_count)) {
      const std::uint64_t sequence = slot.sequence;
      if (sequence % 2 == 1 && !try_drain_slot(slot, sequence)) return false;
    }
    remaining_count -= slot_count;
  }
  if (blocking_slot_ != nullptr)
    turns_.record_lock(std::chrono::steady_clock::now(), drain_timeout_ > 2 * kInitialDrainTimeout);
  blocking_slot_ = nullptr;
  drain_timeout_ = kInitialDrainTimeout;
  return true;
}

bool SharedLatch::try_drain_slot(const ReaderSlot& slot, std::uint64_t sequence) {
  blocking_slot_ = &slot;
  blocking_sequence_ = sequence;
  // Scans stop entering after the first timeout, so they need no longer one.
  const ReaderPriority priority = slot.priority.load(std::memory_order_relaxed);
  const bool is_scan = priority == ReaderPriority::kScan ||
                       (priority == ReaderPriority::kContinued && turns_.may_refuse_readers());
  const auto has_reader_left = [&] { return slot.sequence != sequence; };
  if (spin_until(has_reader_left, is_scan ? kScanDrainTimeout : drain_timeout_)) return true;
  if (!is_scan) {
    skipped_admission_count_ = std::min<std::int64_t>(drain_timeout_ / kWaitPerSkippedAdmission,
                                                      kMaxSkippedAdmissionCount);
    drain_timeout_ = std::min(2 * drain_timeout_, kMaxDrainTimeout);
  }
  turns_.record_slow_reader(slot.priority, std::chrono::steady_clock::now());
  unlock();
  return false;
}

void SharedLatch::lock() {
  if (try_drain_readers()) return;
  GRAPH_CHECK(latch_internal::reader_thread.last_held == nullptr,
              "a thread waits for a write latch while it holds a read latch");
  if (spin_until([this] { return try_drain_readers(); }, kWriterSpinTimeout)) return;
  while (!try_drain_readers()) std::this_thread::sleep_for(kLockRetryInterval);
}

void SharedLatch::unlock() {
  is_locked_ = false;
  if (waiting_reader_count_ == 0) return;
  const std::lock_guard lock(sleep_mutex_);
  unlocked_.notify_all();
}

}  // namespace epochgraph
