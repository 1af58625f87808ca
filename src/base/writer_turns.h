// Divides the time of one SharedLatch between its writer and readers that hold it for long. Each
// acquisition costs the writer one such hold, so it then gets a turn without those readers.
// It reads no clock, and has no state until a reader is slow. See journal/design/writer-turns.md.
// Threads: the writer's, except for the functions for readers.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <utility>

#include "base/spin_wait.h"

namespace epochgraph {

enum class ReaderPriority : std::uint8_t {
  kNormal,
  kContinued,  // Of a read that has taken several slices. A writer's turn refuses it like a scan.
  kScan,       // Of a long read. Only these start a turn before the writer is late.
};

class WriterTurns {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  static constexpr Duration kMinTurn = 2ms;
  static constexpr Duration kMaxTurn = 16ms;
  // Of the writer since it was last without work. Until then, only scans yield to it.
  static constexpr Duration kLateWaitTime = 5ms;
  // Bounds the delay that a turn adds to a short read.
  static constexpr Duration kMaxExclusiveTime = 1ms;
  // Scans enter again this long after the writer was expected, since it may never return.
  static constexpr Duration kWriterTimeout = 1ms;

  // For readers. If false, refuse_reader would return false.
  bool may_refuse_readers() const {
    return scan_refusal_end_.load(std::memory_order_relaxed) != TimePoint();
  }
  // For readers. Returns true if the reader must not enter at `now`.
  bool refuse_reader(ReaderPriority priority, TimePoint now);

  // If false, try_begin_step and end_turn have no effect.
  bool is_active() const { return phase_ != Phase::kIdle; }
  // If false, end_backlog has no effect either.
  bool has_waited() const { return is_active() || backlog_wait_time_ > Duration(); }
  // After each attempt to lock that a reader of `priority` has made fail.
  void record_slow_reader(ReaderPriority priority, TimePoint now);
  // `has_competed` is true if several slow readers of normal priority have delayed this lock. The
  // turn of a late writer then begins without any reader, for as long as it has waited.
  void record_lock(TimePoint now, bool has_competed);
  // Between two steps of the writer. Returns false during the turn of the scans.
  bool try_begin_step(TimePoint now);
  // The refused scans then get a turn of half the length.
  void end_turn(TimePoint now);
  // The writer has no more urgent work.
  void end_backlog(TimePoint now) {
    end_turn(now);
    backlog_wait_time_ = {};
  }
  // The time that slow readers have cost the writer since the previous call.
  Duration take_wait_time() { return std::exchange(wait_time_, {}); }

 private:
  enum class Phase : std::uint8_t { kIdle, kWaiting, kWriterTurn, kScanTurn };

  std::atomic<TimePoint> scan_refusal_end_{};
  std::atomic<TimePoint> exclusive_end_{};  // Not after scan_refusal_end_.
  std::atomic<bool> has_refused_scan_ = false;
  alignas(kCacheLineAlignment) Phase phase_ = Phase::kIdle;
  TimePoint wait_start_;  // Zero unless the last attempt has failed.
  TimePoint last_attempt_time_;
  Duration backlog_wait_time_{};
  TimePoint turn_start_;
  TimePoint turn_end_;
  Duration wait_time_{};
};

}  // namespace epochgraph
