// Threads that run tasks in submission order. A thread starts only when no other one is idle.
// If none can start, submit_task runs the task itself, so a task must not submit to its own pool.
// Threads: submit_task may be called from any thread.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <mutex>
#include <string>

#include "io/event_loop.h"
#include "io/pool_thread.h"

namespace epochgraph {

class WorkerPool {
 public:
  enum class Scheduling : std::uint8_t {
    kInherited,  // The time slice of the submitting thread.
    kBatch,      // See request_batch_scheduling.
  };

  WorkerPool(std::string thread_name, std::size_t max_thread_count, Scheduling scheduling);
  // Waits for running tasks and destroys the queued ones.
  ~WorkerPool();

  void submit_task(Task task);

 private:
  void run_tasks();

  const std::string thread_name_;
  const std::size_t max_thread_count_;
  const Scheduling scheduling_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable condition_;
  std::deque<Task> tasks_;
  std::deque<PoolThread> threads_;
  std::size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace epochgraph
