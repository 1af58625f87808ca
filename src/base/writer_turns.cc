#include "base/writer_turns.h"

#include <algorithm>

namespace epochgraph {
namespace {

// The writer's turn over its wait, and over the turn of the scans.
constexpr int kWriterWeight = 2;

}  // namespace

bool WriterTurns::refuse_reader(ReaderPriority priority, TimePoint now) {
  if (priority == ReaderPriority::kNormal) return now < exclusive_end_.load();
  if (now >= scan_refusal_end_.load()) return false;
  if (!has_refused_scan_) has_refused_scan_ = true;
  return true;
}

void WriterTurns::record_slow_reader(ReaderPriority priority, TimePoint now) {
  // A writer that returns after its timeout has not waited meanwhile.
  if (wait_start_ == TimePoint() || now >= last_attempt_time_ + kWriterTimeout) wait_start_ = now;
  last_attempt_time_ = now;
  const bool is_late = backlog_wait_time_ + (now - wait_start_) >= kLateWaitTime;
  const bool has_turn = phase_ == Phase::kWaiting || phase_ == Phase::kWriterTurn;
  if (priority != ReaderPriority::kScan && !is_late && !has_turn) return;
  // A preempted reader must not stall the others.
  if (exclusive_end_.load() != TimePoint()) exclusive_end_ = TimePoint();
  if (phase_ != Phase::kWriterTurn) phase_ = Phase::kWaiting;
  // The writer calls this in a loop, and each store invalidates the readers' cache line.
  if (scan_refusal_end_.load() < now + kWriterTimeout / 2) scan_refusal_end_ = now + kWriterTimeout;
}

void WriterTurns::record_lock(TimePoint now, bool has_competed) {
  if (wait_start_ == TimePoint()) return;
  const Duration wait = now - std::exchange(wait_start_, {});
  wait_time_ += wait;
  backlog_wait_time_ += wait;
  if (phase_ == Phase::kWaiting) {
    phase_ = Phase::kWriterTurn;
    turn_start_ = now;
    turn_end_ = now + std::clamp(kWriterWeight * wait, kMinTurn, kMaxTurn);
  }
  if (phase_ != Phase::kWriterTurn) return;
  if (has_competed && backlog_wait_time_ >= kLateWaitTime) {
    const TimePoint exclusive_end = now + std::min(wait, kMaxExclusiveTime);
    exclusive_end_ = exclusive_end;
    turn_end_ = std::max(turn_end_, std::min(exclusive_end, turn_start_ + kMaxTurn));
  }
  scan_refusal_end_ = std::max(turn_end_, now) + kWriterTimeout;
}

bool WriterTurns::try_begin_step(TimePoint now) {
  if (phase_ == Phase::kWriterTurn && now >= turn_end_) {
    end_turn(now);
    if (phase_ == Phase::kScanTurn) wait_time_ += std::max<Duration>(turn_end_ - now, 0s);
  }
  if (phase_ != Phase::kScanTurn) return true;
  if (now < turn_end_) return false;
  phase_ = Phase::kIdle;
  return true;
}

void WriterTurns::end_turn(TimePoint now) {
  if (phase_ != Phase::kWriterTurn) return;
  const TimePoint end = std::min(now, turn_end_ + kWriterTimeout);
  scan_refusal_end_ = exclusive_end_ = wait_start_ = TimePoint();
  phase_ = has_refused_scan_.exchange(false) ? Phase::kScanTurn : Phase::kIdle;
  turn_end_ = end + (end - turn_start_) / kWriterWeight;
}

}  // namespace epochgraph
