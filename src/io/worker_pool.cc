#include "io/worker_pool.h"

#include <pthread.h>

#include <system_error>

#include "io/thread_scheduling.h"

namespace epochgraph {

WorkerPool::WorkerPool(std::string thread_name, std::size_t max_thread_count, Scheduling scheduling)
    : thread_name_(std::move(thread_name)),
      max_thread_count_(max_thread_count),
      scheduling_(scheduling) {}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void WorkerPool::submit_task(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (tasks_.size() >= idle_thread_count_ && threads_.size() < max_thread_count_) {
      try {
        threads_.emplace_back([this] { run_tasks(); });
      } catch (const std::system_error&) {
        // The process is at a limit of threads or memory. The lock keeps the tasks in order.
        if (threads_.empty()) return task();
      }
    }
    tasks_.push_back(std::move(task));
  }
  condition_.notify_one();
}

void WorkerPool::run_tasks() {
  pthread_setname_np(pthread_self(), thread_name_.c_str());
  if (scheduling_ != Scheduling::kInherited) request_batch_scheduling();
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    condition_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    --idle_thread_count_;
    if (is_stopping_) return;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
  }
}

}  // namespace epochgraph
