#include "storage/parallel_steps.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>

#include "base/spin_wait.h"

namespace epochgraph::storage {
namespace {

constexpr WorkBudget kStepCost = 50;
constexpr Duration kJoinSpinTimeout = 100us;

// The items of one round, which each participating thread claims one by one.
struct ItemQueue {
  void run_items(WorkBudget& budget) {
    while (budget > 0 && !is_stopped) {
      const std::size_t index = next_index++;
      if (index >= item_count) return;
      bool has_next_step = false;
      do {
        const WorkBudget previous_work = thread_charged_work;
        record_work(kStepCost);
        has_next_step = run_step(index);
        budget -= thread_charged_work - previous_work;
      } while (has_next_step && budget > 0 && !is_stopped);
    }
  }
  std::size_t get_started_count() const { return std::min(next_index.load(), item_count); }

  std::size_t item_count;
  ItemStep run_step;
  std::atomic<std::size_t> next_index = 0;
  std::atomic<bool> is_stopped = false;
};

// Outlives the round, because a helper may start after its end.
class HelperGroup {
 public:
  explicit HelperGroup(ItemQueue& queue) : queue_(&queue) {}

  void run_helper(WorkBudget budget) {
    std::unique_lock lock(mutex_);
    ItemQueue* const queue = queue_;
    if (queue == nullptr) return;
    ++active_count_;
    lock.unlock();
    queue->run_items(budget);
    lock.lock();
    if (--active_count_ == 0) all_idle_.notify_one();
  }

  void join_helpers() {
    std::unique_lock lock(mutex_);
    queue_ = nullptr;
    lock.unlock();
    const auto is_idle = [this] { return active_count_ == 0; };
    if (spin_until(is_idle, kJoinSpinTimeout)) return;
    lock.lock();
    all_idle_.wait(lock, is_idle);
  }

 private:
  std::mutex mutex_;
  std::condition_variable all_idle_;
  ItemQueue* queue_;  // Null once the round has ended.
  std::atomic<std::size_t> active_count_ = 0;
};

}  // namespace

std::size_t run_parallel_steps(EventLoop& loop, std::size_t item_count, std::size_t helper_count,
                               WorkBudget& budget, ItemStep run_step) {
  ItemQueue queue{item_count, run_step};
  std::shared_ptr<HelperGroup> helpers;
  for (std::size_t count = 1; count <= helper_count && count < item_count; ++count) {
    if (!helpers) helpers = std::make_shared<HelperGroup>(queue);
    loop.run_on_worker(
        WorkerQueue::kCompute, [helpers, budget] { helpers->run_helper(budget); }, [] {});
  }
  queue.run_items(budget);
  if (budget <= 0) queue.is_stopped = true;
  if (helpers) helpers->join_helpers();
  return queue.get_started_count();
}

}  // namespace epochgraph::storage
