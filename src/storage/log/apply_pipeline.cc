#include "storage/log/apply_pipeline.h"

namespace epochgraph::storage {
namespace {

// About 40 records. The main loop and the replica's background work wait for one step.
constexpr WorkBudget kStepBudget = 2'000;
constexpr WorkBudget kStepCost = 50;
// Longer than the delay after which a suspended read is tried again.
constexpr Duration kReaderTurn = 50us;

}  // namespace

void ApplyPipeline::submit_tasks(std::span<ApplyTask* const> tasks) {
  const std::lock_guard lock(mutex_);
  for (ApplyTask* task : tasks) {
    if (task->queue_index >= queues_.size()) queues_.resize(task->queue_index + 1);
    std::deque<QueuedTask>& queue = queues_[task->queue_index];
    queue.push_back({++submitted_count_, task});
    if (queue.size() == 1) ready_tasks_.push(queue.front());
    record_bytes_ += task->application.get_record_bytes();
  }
}

ApplyPipeline::Backlog ApplyPipeline::get_backlog() const {
  const std::lock_guard lock(mutex_);
  return {ready_tasks_.size(), record_bytes_};
}

ApplyTask* ApplyPipeline::take_task() {
  const std::lock_guard lock(mutex_);
  if (ready_tasks_.empty()) return nullptr;
  ApplyTask* const task = ready_tasks_.top().task;
  ready_tasks_.pop();
  return task;
}

void ApplyPipeline::return_tasks(std::vector<ApplyTask*>& tasks) {
  if (tasks.empty()) return;
  const std::lock_guard lock(mutex_);
  for (const ApplyTask* task : tasks) ready_tasks_.push(queues_[task->queue_index].front());
  tasks.clear();
}

bool ApplyPipeline::has_next_task(const ApplyTask& task) const {
  const std::lock_guard lock(mutex_);
  return queues_[task.queue_index].size() > 1;
}

bool ApplyPipeline::finish_task(ApplyTask& task) {
  const std::lock_guard lock(mutex_);
  std::deque<QueuedTask>& queue = queues_[task.queue_index];
  queue.pop_front();
  if (!queue.empty()) ready_tasks_.push(queue.front());
  record_bytes_ -= task.application.get_record_bytes();
  task.is_done = true;
  return --task.unfinished_count == 0;
}

bool ApplyPipeline::run_tasks(WorkBudget budget, Duration spin_timeout,
                              absl::FunctionRef<void()> on_epoch_applied) {
  // Those that wait for readers or for memory. They are tried again after the next other task.
  std::vector<ApplyTask*> unfinished_tasks;
  Duration spin_time{};  // Since the last step.
  while (budget > 0) {
    ApplyTask* const task = take_task();
    if (task == nullptr) {
      if (unfinished_tasks.empty() || is_waiting_for_memory_ || spin_time >= spin_timeout) break;
      spin_until([] { return false; }, kReaderTurn);
      spin_time += kReaderTurn;
      return_tasks(unfinished_tasks);
      continue;
    }
    StepResult result = StepResult::kProgressed;
    while (result == StepResult::kProgressed && budget > 0) {
      const WorkBudget previous_work = thread_charged_work;
      record_work(kStepCost);
      result = run_step(*task);
      if (result != StepResult::kBlocked) spin_time = {};
      budget -= thread_charged_work - previous_work;
    }
    if (result != StepResult::kDone) {
      unfinished_tasks.push_back(task);
      continue;
    }
    if (finish_task(*task)) on_epoch_applied();
    replica_set_.get_shared().notify_readers();
    // A wait for memory is long, and ends only with end_memory_wait.
    if (!is_waiting_for_memory_) return_tasks(unfinished_tasks);
  }
  return_tasks(unfinished_tasks);
  return budget <= 0;
}

bool ApplyPipeline::try_charge_step(const Partition& partition) {
  if (!is_waiting_for_memory_ && memory_guard_.try_charge_apply_step(partition, kStepBudget))
    return true;
  is_waiting_for_memory_ = true;
  return false;
}

ApplyPipeline::StepResult ApplyPipeline::run_step(ApplyTask& task) {
  EpochApplication& application = task.application;
  Replica& replica = application.get_replica();
  const PartitionLock partition = replica.lock_partition();
  const EpochApplication::Step step = application.get_next_step();
  if (application.allocates_memory(step) && !try_charge_step(*partition))
    return StepResult::kBlocked;
  SharedLatch& latch = partition->get_latch();
  std::unique_lock latch_lock(latch, std::defer_lock);
  if (EpochApplication::needs_latch(step) && !latch_lock.try_lock()) return StepResult::kBlocked;
  application.run_step(step, kStepBudget, [this] { return replica_set_.get_maintenance_limits(); });
  if (application.is_done()) replica_set_.free_released_epochs(replica);
  if (latch_lock) latch_lock.unlock();
  const bool has_suspended_reader = latch.take_reader_conflict();
  if (application.is_done() || partition->needs_region())
    replica.publish_maintenance_needs(replica_set_.get_maintenance_limits());
  if (application.is_done()) {
    if (latch.has_writer_waited() && !has_next_task(task)) latch.end_backlog();
    return StepResult::kDone;
  }
  return has_suspended_reader ? StepResult::kYielded : StepResult::kProgressed;
}

}  // namespace epochgraph::storage
