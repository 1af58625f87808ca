#include "simulator/simulated_loop.h"

namespace epochgraph {
namespace {

void run_as_worker(Task& work) {
  const WorkBudget loop_work = thread_charged_work;
  work();
  thread_charged_work = loop_work;
}

}  // namespace

MonotonicTime SimulatedLoop::get_time() const {
  return MonotonicTime(scheduler_.get_elapsed_time() + conditions_.monotonic_clock_offset);
}

TimestampMs SimulatedLoop::get_wall_time() const {
  return kStartWallTime + (scheduler_.get_elapsed_time() + conditions_.wall_clock_offset) / 1ms;
}

TimerId SimulatedLoop::start_timer(Duration delay, Task task) {
  const TimerId timer = ++last_timer_;
  tasks_.emplace_hint(tasks_.end(), timer, std::move(task));
  scheduler_.schedule_task(delay, [self = std::weak_ptr(self_), timer] {
    if (const auto loop = self.lock()) (*loop)->run_timer(timer);
  });
  return timer;
}

void SimulatedLoop::post_task(Task task) {
  // The long delays are those of a descheduled thread.
  const Duration delay = random_.draw_duration(1us, random_.draw_bool(0.02) ? 3ms : 100us);
  const Duration now = scheduler_.get_elapsed_time();
  last_post_time_ = std::max(last_post_time_, now + delay);
  start_timer(last_post_time_ - now, std::move(task));
}

void SimulatedLoop::post_background_task(Task task) {
  background_tasks_.push_back(std::move(task));
  if (background_tasks_.size() == 1) start_next_background_task();
}

void SimulatedLoop::run_on_worker(WorkerQueue queue, Task work, Task completion) {
  if (queue != WorkerQueue::kLog && queue != WorkerQueue::kBulk) {
    start_timer(random_.draw_duration(10us, 500us),
                [work = std::move(work), completion = std::move(completion)]() mutable {
                  run_as_worker(work);
                  completion();
                });
    return;
  }
  std::deque<WorkerTask>& tasks = disk_tasks_[static_cast<std::size_t>(queue)];
  tasks.push_back({std::move(work), std::move(completion)});
  if (tasks.size() == 1) start_next_disk_task(queue);
}

void SimulatedLoop::stop_with_failure(std::string_view reason) {
  if (!is_stopped()) main_loop_->stop_reason_ = reason;
}

void SimulatedLoop::add_worker_loop(SimulatedLoop& worker) {
  worker.main_loop_ = this;
  worker_loops_.push_back(&worker);
}

void SimulatedLoop::pause_tasks() {
  is_paused_ = true;
  for (SimulatedLoop* worker : worker_loops_) worker->pause_tasks();
}

void SimulatedLoop::run_io_handler(Task task) {
  tasks_.emplace_hint(tasks_.end(), ++last_timer_, std::move(task));
  run_timer(last_timer_);
}

void SimulatedLoop::resume_tasks() {
  for (SimulatedLoop* worker : worker_loops_) worker->resume_tasks();
  is_paused_ = false;
  while (!overdue_timers_.empty() && !is_paused_) {
    const TimerId timer = overdue_timers_.front();
    overdue_timers_.pop_front();
    run_timer(timer);
  }
}

void SimulatedLoop::discard_tasks() {
  stop_with_failure("crashed");
  for (SimulatedLoop* worker : worker_loops_) worker->discard_tasks();
  // Moved out first, because a task's destructor may cancel a timer.
  const auto tasks = std::exchange(tasks_, {});
  const auto background_tasks = std::exchange(background_tasks_, {});
  const auto disk_tasks = std::exchange(disk_tasks_, {});
}

void SimulatedLoop::run_timer(TimerId timer) {
  if (is_stopped()) return;
  if (is_paused_) {
    overdue_timers_.push_back(timer);
  } else if (auto entry = tasks_.extract(timer)) {
    const WorkBudget start_work = thread_charged_work;
    entry.mapped()();
    WorkBudget& max_work = main_loop_->max_task_work_;
    max_work = std::max(max_work, thread_charged_work - start_work);
  }
}

void SimulatedLoop::start_next_background_task() {
  start_timer(random_.draw_duration(10us, 200us), [this] {
    background_tasks_.front()();
    background_tasks_.pop_front();
    if (!background_tasks_.empty()) start_next_background_task();
  });
}

void SimulatedLoop::start_next_disk_task(WorkerQueue queue) {
  const Duration latency =
      random_.draw_duration(conditions_.min_disk_latency, conditions_.max_disk_latency);
  start_timer(latency, [this, queue] {
    std::deque<WorkerTask>& tasks = disk_tasks_[static_cast<std::size_t>(queue)];
    WorkerTask task = std::move(tasks.front());
    tasks.pop_front();
    if (!tasks.empty()) start_next_disk_task(queue);
    run_as_worker(task.work);
    // A fixed delay keeps completions in order, and lets a crash separate work from completion.
    start_timer(20us, std::move(task.completion));
  });
}

}  // namespace epochgraph
