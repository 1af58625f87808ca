// Time, timers and task scheduling of one server. The simulator implements the same interface.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <string_view>

#include "base/strong_integer.h"
#include "base/time.h"

namespace epochgraph {

using Task = absl::AnyInvocable<void()>;
// TimerId() never names a timer.
using TimerId = StrongInteger<struct TimerIdTag, std::uint64_t>;

enum class WorkerQueue : std::uint8_t {
  kLog,         // One thread, first in first out: log appends and syncs, which gate epochs.
  kBulk,        // One thread, first in first out: checkpoints, snapshots, log reads, file deletion.
  kCompute,     // Several threads, any order: CPU work such as parsing a request's events.
  kQuery,       // Two threads, any order: long compilations and evaluations, apart from ingestion.
  kLargeInput,  // Like kCompute, for bulk loads, so that they do not delay the applying of epochs.
  kReplica,  // Like kCompute, for the steps of replicas: epochs, maintenance, checkpoints, hashes.
};

// The queue for work on `byte_count` bytes of events. A live stream's batches are smaller.
constexpr WorkerQueue select_event_queue(std::size_t byte_count) {
  return byte_count < (std::size_t{1} << 20) ? WorkerQueue::kCompute : WorkerQueue::kLargeInput;
}

// Time since the host's boot, including suspension. Readings are comparable, also between
// processes, if their boot_id is equal and not empty.
struct BootTime {
  std::string_view boot_id;
  Duration uptime{};
};

// Threads: every call and every task is on the loop's thread, except post_task and the `work` of
// run_on_worker.
// Lifetime: pending tasks are destroyed without running when the loop stops, before the objects
// that they refer to.
// One iteration runs: posted tasks, I/O handlers, due timers, deferred tasks, the network flush,
// then one background task, or more for up to an eighth of the time that those took.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  // Reads the clock on each call. Includes time during which the machine was suspended.
  virtual MonotonicTime get_time() const = 0;
  // The time at which this iteration's poll returned. Cheaper than get_time.
  virtual MonotonicTime get_iteration_time() const = 0;
  virtual BootTime get_boot_time() const = 0;
  // May be arbitrarily wrong and may jump.
  virtual TimestampMs get_wall_time() const = 0;
  virtual std::uint64_t generate_random() = 0;

  virtual TimerId start_timer(Duration delay, Task task) = 0;
  // Does nothing if the timer has fired or was cancelled.
  virtual void cancel_timer(TimerId timer) = 0;

  // Runs `task` at the end of this iteration, before the network flush.
  virtual void defer_task(Task task) = 0;
  // Runs `task` in a later iteration, unless the loop has stopped. May be called from any thread;
  // tasks run in the order of the calls.
  virtual void post_task(Task task) = 0;
  // Runs `task` at low priority; first in first out. A task does a bounded number of
  // work units, about 200 microseconds' worth, and posts its continuation. Simulated time does
  // not advance inside a task, so the bound must not depend on the clock alone.
  virtual void post_background_task(Task task) = 0;
  // Runs `work` on another thread, then `completion` on the loop's thread.
  virtual void run_on_worker(WorkerQueue queue, Task work, Task completion) = 0;

  // Logs `reason` and ends the server with a failure status, as after a failed sync. The caller
  // returns without further effects: no task runs and no message is sent after this call.
  virtual void stop_with_failure(std::string_view reason) = 0;
};

}  // namespace epochgraph
