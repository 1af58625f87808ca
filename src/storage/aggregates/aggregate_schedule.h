// The stored aggregates that one replica keeps, and when each must be built or updated.
// Threads: the main loop's.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <tuple>
#include <vector>

#include "storage/aggregates/aggregate_worker.h"

namespace epochgraph::storage {

struct AggregateTask {
  bool has_tiles() const { return target.site && target.site->has_tiles; }

  bool is_built = false;      // Or it has turned out that nothing can be stored.
  bool is_stored = false;     // By the last run.
  bool lacks_memory = false;  // In the last run.
  bool is_changed = false;    // Its list has many changes that it has not applied.
  bool is_scheduled = false;  // Queued or running.
  bool is_removed = false;
  int attempt_count = 0;  // Consecutive runs that needed a later epoch.
  std::uint64_t incarnation = 0;
  Epoch epoch;      // Of the last run.
  Epoch min_epoch;  // Of the next one.
  MonotonicTime earliest_time;
  MonotonicTime latest_time;
  // From then on, its first build does not wait for the closed epoch to reach `min_epoch`.
  MonotonicTime closing_deadline;
  MonotonicTime expiry_time;  // Of an observed one.
  AggregateTarget target;
};
using AggregateTaskPtr = std::shared_ptr<AggregateTask>;

class AggregateSchedule {
 public:
  struct Clock {
    MonotonicTime time;
    Epoch horizon;
    Epoch read_epoch;     // The closed one, as far as the replica retains it.
    Epoch latest_epoch;   // The newest that a run can pin.
    Epoch applied_epoch;  // By the writer, which may be ahead of `latest_epoch`.
  };

  // Replaces the tasks that are not observed. Those that remain keep their state. The lists may
  // be absent before `clock.applied_epoch`.
  void set_targets(std::vector<AggregateTarget> targets, const Clock& clock);
  // Keeps the aggregate `id` until `expiry_time`, unless a task of a stored query does so.
  void add_observed_target(std::uint64_t id, AggregateTarget target, MonotonicTime expiry_time,
                           const Clock& clock);
  void remove_texts(absl::FunctionRef<bool(const QueryText&)> is_removed);
  // Removes those that have lost their aggregate, or whose expiry_time is not after `time`.
  void expire_observed_tasks(MonotonicTime time);

  // Makes all tasks due from `epoch` on.
  void mark_tasks_changed(Epoch epoch);

  // Marks the due tasks as scheduled, and returns them.
  std::vector<AggregateTaskPtr> take_due_tasks(const Clock& clock,
                                               std::span<const std::uint64_t> changed_incarnations);
  // The epoch of a run that starts now. Only a first build passes the closed epoch: an update would
  // move the aggregate away from the default reads of a stall.
  static Epoch select_run_epoch(const AggregateTask& task, const Clock& clock);
  // After a run of `task` at `epoch` that has taken `duration`.
  static void record_run(AggregateTask& task, const BackgroundBuild& build, Epoch epoch,
                         Duration duration, const Clock& clock);

  // As of the last take_due_tasks or change of the tasks.
  std::size_t count_unbuilt_tasks(std::span<const QueryText> texts) const;
  // Likewise, those whose aggregates do not fit in memory. They count as built.
  std::size_t count_oversized_tasks(std::span<const QueryText> texts) const;
  std::size_t get_task_count() const { return tasks_.size() + observed_tasks_.size(); }

 private:
  using TaskKey = std::tuple<NodeKey, std::string_view, AggregateSite>;

  void index_tasks();
  void count_task(const AggregateTask& task);
  void limit_observed_tasks(const LongList& list);

  std::map<TaskKey, AggregateTaskPtr> tasks_;
  std::vector<AggregateTaskPtr> task_list_;  // Of `tasks_`, for a fast pass.
  absl::flat_hash_map<QueryText, std::size_t> unbuilt_counts_;
  absl::flat_hash_map<QueryText, std::size_t> oversized_counts_;
  std::map<std::uint64_t, AggregateTaskPtr> observed_tasks_;  // By AggregateUse::id.
};

}  // namespace epochgraph::storage
