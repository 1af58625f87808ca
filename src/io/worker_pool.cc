#include "io/worker_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdint>
#include <fstream>
#include <system_error>

#include "io/thread_scheduling.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMinThreadCount = 2;

// A thread's heap caches count against RLIMIT_DATA for good, and its stack of 8 MiB against
// RLIMIT_AS. So further threads start only while the process has mapped under a third of such a
// limit, and never take the memory reserve.
bool has_memory_for_thread() {
  rlimit data_limit{RLIM_INFINITY, RLIM_INFINITY};
  rlimit address_limit = data_limit;
  getrlimit(RLIMIT_DATA, &data_limit);
  getrlimit(RLIMIT_AS, &address_limit);
  if (data_limit.rlim_cur == RLIM_INFINITY && address_limit.rlim_cur == RLIM_INFINITY) return true;
  // Fields: size, resident, shared, text, library and data, in pages.
  std::ifstream file("/proc/self/statm");
  std::uint64_t mapped_pages = 0;
  std::uint64_t data_pages = 0;
  file >> mapped_pages;
  for (int index = 0; index < 5; ++index) file >> data_pages;
  const auto page_bytes = static_cast<std::uint64_t>(getpagesize());
  return mapped_pages * page_bytes < address_limit.rlim_cur / 3 &&
         data_pages * page_bytes < data_limit.rlim_cur / 3;
}

}  // namespace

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
  threads_.clear();
}

void WorkerPool::submit_task(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (tasks_.size() >= idle_thread_count_ && threads_.size() < max_thread_count_ &&
        (threads_.size() < kMinThreadCount || has_memory_for_thread())) {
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
