// Threads, clocks and waits for code that blocks, such as Kafka readers and command-line tools.
// The simulator implements the same interface with cooperative threads in simulated time. There,
// a wait other than a join may throw, to unwind a thread of a killed process.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <mutex>
#include <optional>

#include "io/event_loop.h"

namespace epochgraph {

class Thread {
 public:
  virtual ~Thread() = default;  // Joins the thread.
};

class ConditionVariable {
 public:
  virtual ~ConditionVariable() = default;

  virtual void notify_all() = 0;
  // Returns false if `condition` is still false after `timeout`.
  virtual bool wait_until(std::unique_lock<std::mutex>& lock, absl::FunctionRef<bool()> condition,
                          std::optional<Duration> timeout) = 0;
};

// Threads: any. A thread holds no mutex during a wait, except the one that it passes to it.
class ThreadRuntime {
 public:
  virtual ~ThreadRuntime() = default;

  virtual std::unique_ptr<Thread> start_thread(Task work) = 0;
  virtual std::unique_ptr<ConditionVariable> create_condition_variable() = 0;
  virtual void sleep_for(Duration duration) = 0;
  virtual MonotonicTime get_time() const = 0;
  // Since 1970.
  virtual Duration get_wall_time() const = 0;
  virtual std::uint64_t generate_random() = 0;
  // Writes one line to the standard error stream.
  virtual void print_diagnostic(std::string_view line) = 0;
};

// Set by a runtime other than the operating system's while one of its threads runs.
constinit inline thread_local ThreadRuntime* current_thread_runtime = nullptr;

// The runtime that has started the calling thread.
ThreadRuntime& get_thread_runtime();

}  // namespace epochgraph
