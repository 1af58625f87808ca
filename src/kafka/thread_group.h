// Threads for blocking librdkafka calls. The event loop joins only those that have finished, so a
// broker that does not answer cannot stall it.
// Threads: the event loop's. The destructor waits for every thread.
#pragma once

#include <atomic>
#include <list>

#include "io/thread_runtime.h"

namespace epochgraph {

class ThreadGroup {
 public:
  explicit ThreadGroup(ThreadRuntime& runtime) : runtime_(runtime) {}

  void start_thread(Task work) {
    Entry& entry = entries_.emplace_back();
    entry.thread = runtime_.start_thread([&entry, work = std::move(work)]() mutable {
      std::exchange(work, nullptr)();
      entry.is_finished = true;
    });
  }

  // Returns the number of threads that are still running.
  std::size_t join_finished_threads() {
    entries_.remove_if([](const Entry& entry) { return entry.is_finished.load(); });
    return entries_.size();
  }
  void join_threads() { entries_.clear(); }

 private:
  struct Entry {
    std::atomic<bool> is_finished = false;
    std::unique_ptr<Thread> thread;
  };
  ThreadRuntime& runtime_;
  std::list<Entry> entries_;
};

}  // namespace epochgraph
