#include "storage/aggregates/aggregate_schedule.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

// Bounds the rows by which a query must move a sliding window.
constexpr Duration kMaxUpdateInterval = 20s;
// Of a build that has lacked memory.
constexpr Duration kMinRetryInterval = 5s;
constexpr int kMaxAttemptCount = 5;
// The closed epoch stands still for as long as any partition of the cluster is stalled.
constexpr Duration kClosingTimeout = 1s;
// After a run that has stored nothing, such as for lack of memory, a task pauses this much longer.
constexpr int kFailurePauseFactor = 50;
// Each of them repeats all changes of its list.
constexpr std::ptrdiff_t kMaxObservedTasksPerList = 16;
constexpr std::size_t kMaxObservedTaskCount = 4096;

bool is_due(const AggregateTask& task, const AggregateSchedule::Clock& clock) {
  if (task.is_scheduled || clock.time < task.earliest_time ||
      AggregateSchedule::select_run_epoch(task, clock) < task.min_epoch) {
    return false;
  }
  // A stored aggregate is lost once the horizon passes its epoch.
  const bool is_near_horizon = 2 * task.epoch.value < clock.horizon.value + clock.read_epoch.value;
  return !task.is_built || task.attempt_count > 0 || task.is_changed ||
         clock.time >= task.latest_time || (task.is_stored && is_near_horizon);
}

std::size_t sum_counts(const absl::flat_hash_map<QueryText, std::size_t>& counts,
                       std::span<const QueryText> texts) {
  std::size_t task_count = 0;
  for (const QueryText& text : texts) {
    if (const auto entry = counts.find(text); entry != counts.end()) task_count += entry->second;
  }
  return task_count;
}

}  // namespace

Epoch AggregateSchedule::select_run_epoch(const AggregateTask& task, const Clock& clock) {
  const bool is_stalled = clock.read_epoch < task.min_epoch && clock.time >= task.closing_deadline;
  return !task.is_built && is_stalled ? clock.latest_epoch : clock.read_epoch;
}

void AggregateSchedule::set_targets(std::vector<AggregateTarget> targets, const Clock& clock) {
  std::map<TaskKey, AggregateTaskPtr> previous_tasks = std::exchange(tasks_, {});
  for (AggregateTarget& target : targets) {
    const TaskKey key(target.list.node, *target.text, *target.site);
    auto previous = previous_tasks.extract(key);
    if (previous.empty()) {
      tasks_.emplace(key, std::make_shared<AggregateTask>(
                              AggregateTask{.min_epoch = clock.applied_epoch,
                                            .closing_deadline = clock.time + kClosingTimeout,
                                            .target = std::move(target)}));
      continue;
    }
    AggregateTask& task = *previous.mapped();
    // The window of a list that has grown may now be worth storing.
    if (!task.is_stored && target.list.row_count > task.target.list.row_count)
      task.is_changed = true;
    task.target.list = target.list;
    tasks_.insert(std::move(previous));
  }
  for (const auto& [key, task] : previous_tasks) task->is_removed = true;
  index_tasks();
}

void AggregateSchedule::index_tasks() {
  task_list_.clear();
  unbuilt_counts_.clear();
  oversized_counts_.clear();
  for (const auto& [key, task] : tasks_) {
    task_list_.push_back(task);
    count_task(*task);
  }
}

void AggregateSchedule::count_task(const AggregateTask& task) {
  if (!task.is_built) ++unbuilt_counts_[task.target.text];
  if (task.lacks_memory) ++oversized_counts_[task.target.text];
}

void AggregateSchedule::add_observed_target(std::uint64_t id, AggregateTarget target,
                                            MonotonicTime expiry_time, const Clock& clock) {
  for (auto entry = tasks_.lower_bound({target.list.node, *target.text, {}});
       entry != tasks_.end() && std::get<NodeKey>(entry->first) == target.list.node &&
       std::get<std::string_view>(entry->first) == *target.text;
       ++entry) {
    if (entry->second->target.list.key == target.list.key && entry->second->is_stored) return;
  }
  if (!observed_tasks_.contains(id)) {
    limit_observed_tasks(target.list);
    observed_tasks_[id] = std::make_shared<AggregateTask>(AggregateTask{
        .is_built = true, .is_stored = true, .is_changed = true, .epoch = clock.read_epoch});
  }
  AggregateTask& task = *observed_tasks_[id];
  task.target = std::move(target);
  task.expiry_time = expiry_time;
}

// Makes room for another task of `list`, at the expense of the least recently used one.
void AggregateSchedule::limit_observed_tasks(const LongList& list) {
  const auto is_of_list = [&](const auto& entry) {
    const LongList& other = entry.second->target.list;
    return other.node == list.node && other.key == list.key;
  };
  const bool is_list_full =
      std::ranges::count_if(observed_tasks_, is_of_list) >= kMaxObservedTasksPerList;
  if (!is_list_full && observed_tasks_.size() < kMaxObservedTaskCount) return;
  const auto oldest = std::ranges::min_element(observed_tasks_, {}, [&](const auto& entry) {
    return std::pair(is_list_full && !is_of_list(entry), entry.second->expiry_time);
  });
  oldest->second->is_removed = true;
  observed_tasks_.erase(oldest);
}

void AggregateSchedule::remove_texts(absl::FunctionRef<bool(const QueryText&)> is_removed) {
  std::erase_if(tasks_, [&](const auto& entry) {
    return entry.second->is_removed = is_removed(entry.second->target.text);
  });
  index_tasks();
}

void AggregateSchedule::expire_observed_tasks(MonotonicTime time) {
  std::erase_if(observed_tasks_, [&](const auto& entry) {
    AggregateTask& task = *entry.second;
    return task.is_removed = time >= task.expiry_time || !task.is_stored;
  });
}

void AggregateSchedule::mark_tasks_changed(Epoch epoch) {
  for (const AggregateTaskPtr& task : task_list_) {
    task->is_changed = true;
    task->min_epoch = std::max(task->min_epoch, epoch);
  }
}

std::vector<AggregateTaskPtr> AggregateSchedule::take_due_tasks(
    const Clock& clock, std::span<const std::uint64_t> changed_incarnations) {
  std::vector<AggregateTaskPtr> due_tasks;
  unbuilt_counts_.clear();
  oversized_counts_.clear();
  const auto visit_task = [&](const AggregateTaskPtr& task) {
    count_task(*task);
    task->is_changed |=
        task->is_stored && std::ranges::binary_search(changed_incarnations, task->incarnation);
    if (!is_due(*task, clock)) return;
    task->is_scheduled = true;
    task->is_changed = false;
    due_tasks.push_back(task);
  };
  for (const AggregateTaskPtr& task : task_list_) visit_task(task);
  for (const auto& [id, task] : observed_tasks_) visit_task(task);
  return due_tasks;
}

void AggregateSchedule::record_run(AggregateTask& task, const BackgroundBuild& build, Epoch epoch,
                                   Duration duration, const Clock& clock) {
  task.is_scheduled = false;
  if (build.needs_later_epoch && ++task.attempt_count < kMaxAttemptCount) {
    task.min_epoch = clock.applied_epoch + 1;
    return;
  }
  task.attempt_count = 0;
  task.is_built = true;
  task.is_stored = build.is_stored;
  task.lacks_memory = build.lacks_memory;
  task.incarnation = build.incarnation;
  task.epoch = epoch;
  task.min_epoch = std::max(task.min_epoch, epoch);
  task.earliest_time = clock.time + (build.is_stored ? Duration() : kFailurePauseFactor * duration);
  task.latest_time =
      clock.time + (build.lacks_memory ? std::clamp<Duration>(kFailurePauseFactor * duration,
                                                              kMinRetryInterval, kMaxUpdateInterval)
                                       : kMaxUpdateInterval);
}

std::size_t AggregateSchedule::count_unbuilt_tasks(std::span<const QueryText> texts) const {
  return sum_counts(unbuilt_counts_, texts);
}

std::size_t AggregateSchedule::count_oversized_tasks(std::span<const QueryText> texts) const {
  return sum_counts(oversized_counts_, texts);
}

}  // namespace epochgraph::storage
