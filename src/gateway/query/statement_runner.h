// Executes compiled statements at a given epoch: admission, priorities and the exchange of
// sub-requests. A statement is in one of five phases:
//
//   kQueued ──▶ kInteractive ──▶ kStalled       (no replica answers; it gives up its slot)
//      │             │              │
//      └─────────────┴──────────────┴──▶ kLowQueued ──▶ kLowRunning     (it is expensive)
//
// Each class of predicted cost has its own queue and its own slots, so costly statements never
// hold back cheap ones. A statement that is predicted to be expensive starts in kLowQueued.
//
// A statement with a long evaluation is expensive too, and starts again on a worker thread.
//
// Reads of this server's own replicas are direct calls, so a statement that needs no other server
// ends in one go, and the next one reuses its execution while that is in the CPU cache.
//
// A slice runs in the handler of the request or reply that enables it, unless the loop's iteration
// is full. It then waits in a queue that is served for a bounded time in each iteration, so that
// deadline timers and replies stay on time at any load.
//
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/shared_counter.h"
#include "gateway/query/load_shedder.h"
#include "gateway/query/plan_costs.h"
#include "gateway/query/projected_queue.h"
#include "gateway/query/query_types.h"
#include "gateway/query/read_dispatcher.h"
#include "gateway/query/request_slots.h"
#include "gateway/query/shared_query_load.h"
#include "gateway/query/worker_execution.h"
#include "query/coordinator/query_execution.h"

namespace epochgraph {

// The statements of one request, or of the queue, start for this long without a poll in between.
inline constexpr Duration kMaxStartDuration = 1ms;

struct StatementTask {
  std::uint64_t request_id = 0;
  std::size_t statement_index = 0;
  QueryPlanPtr plan;
  Value parameters;
  QuerySnapshot snapshot;
  MonotonicTime deadline;
  Duration max_silence = Duration::max();  // See ReadParameters.
  StatementUsage* usage = nullptr;         // If set, it is increased until the statement ends.
  RequestSlots* slots = nullptr;  // Shared by the statements of a request, which it outlives.
  bool has_memory_grant = true;   // See QueryAdmission::has_memory_grants.
};

class StatementRunner final : private ReadListener {
 public:
  // May be called from inside start_statement.
  using CompletionHandler = absl::AnyInvocable<void(
      std::uint64_t request_id, std::size_t statement_index, Result<StatementResult> result)>;

  StatementRunner(EventLoop& loop, const GatewaySettings& settings, ReadDispatcher& dispatcher,
                  ConcurrencyLimit& concurrency_limit, QueryMetrics& metrics,
                  CompletionHandler handler);

  // See SharedCounter::share_total_with.
  void share_limits_with(const SharedQueryLoad& load) {
    low_running_count_.share_total_with(load.low_running_count);
  }

  CostClass predict_cost(std::string_view text) const;
  // How long a new statement would wait for a slot; zero for an expensive one.
  Duration get_queue_delay(CostClass cost, MonotonicTime now) const;
  ProjectedQueue& get_projected_queue(CostClass cost) { return get_admission(cost).projection; }
  // Of CostClass::kCheap.
  LoadShedder& get_load_shedder() { return load_shedder_; }
  // The cheap statements that are queued, or that have or retain a slot.
  std::int64_t get_unfinished_count() const;

  // Whether this iteration of the loop has lasted so long that I/O handlers only queue their work.
  bool is_iteration_full(MonotonicTime now) const;

  // Returns an id that is valid until the completion or the cancellation. The caller enforces
  // the deadline. Unless `may_run_now`, the statement is queued even if a slot is free.
  std::uint64_t start_statement(StatementTask task, bool may_run_now, MonotonicTime now);
  // The completion handler is not called. Does nothing if the statement has ended.
  void cancel_statement(std::uint64_t id);
  // The error of a running statement whose deadline has passed.
  Error describe_timeout(std::uint64_t id) const;
  bool is_low_priority(std::uint64_t id) const;

  // The time that all statements so far have spent in direct reads of this server's replicas.
  Duration get_local_read_time() const { return local_read_time_; }
  std::int64_t get_queued_count() const { return get_count(Phase::kQueued); }
  bool has_backlog() const { return get_queued_count() + get_count(Phase::kLowQueued) > 0; }

 private:
  enum class Phase : std::uint8_t { kQueued, kInteractive, kStalled, kLowQueued, kLowRunning };

  enum class NextStep : std::uint8_t {
    kNone,            // The statement has ended, or waits for replies.
    kProcessReplies,  // This server's own replicas have answered.
    kRunSlice,        // Its budget ran out.
  };

  struct Run {
    // Whether over half of its time has passed.
    bool is_late(MonotonicTime now) const { return now - queue_time > task.deadline - now; }

    StatementTask task;
    MonotonicTime queue_time;
    MonotonicTime start_time;
    Phase phase = Phase::kQueued;
    std::uint64_t text_hash = 0;
    CostClass predicted_cost = CostClass::kUnknown;
    std::unique_ptr<QueryExecution> execution;  // Null while queued.
    std::vector<std::uint64_t> read_ids;        // May include reads that have ended.
    bool is_slice_posted = false;
    std::uint64_t edge_count = 0;             // As of the last slice.
    std::unique_ptr<WorkerExecution> worker;  // Replaces `execution` if that needs a worker.
  };

  // The statements of one class of predicted cost.
  struct Admission {
    std::deque<std::uint64_t> queue;  // May hold the ids of statements that have ended.
    std::array<std::int64_t, 5> phase_counts{};
    ProjectedQueue projection;

    std::int64_t get_count(Phase phase) const { return phase_counts[static_cast<int>(phase)]; }
  };

  struct ReadyRun {
    std::uint64_t id = 0;
    MonotonicTime ready_time;
  };

  void handle_read_reply(const ReadParameters& read, std::string_view payload,
                         MonotonicTime now) override;
  void handle_read_failure(const ReadParameters& read, Error error) override;
  void handle_read_stall(const ReadParameters& read) override;

  CostClass choose_cost_class(const Run& run, MonotonicTime now);
  void create_execution(Run& run);
  void begin_execution(std::uint64_t id, Run& run, MonotonicTime now);
  // Runs a slice now, later, or once the statement has a low-priority slot.
  void continue_execution(std::uint64_t id, Run& run);
  void run_slice(std::uint64_t id, Run& run);
  // `plan` is the one that `execution` runs.
  NextStep handle_slice_end(std::uint64_t id, Run& run, QueryExecution& execution,
                            ExecutionState state, const QueryPlanPtr& plan, MonotonicTime now);
  // Returns true if direct reads have answered, and `execution` should run again.
  Result<bool> start_reads(std::uint64_t id, Run& run, QueryExecution& execution,
                           MonotonicTime now);
  // Continues a statement whose replies have arrived, when the iteration has time for it.
  void queue_ready_run(std::uint64_t id, Run& run, MonotonicTime now);
  void move_to_worker(std::uint64_t id, Run& run);
  void cancel_reads(Run& run);
  void post_slice(std::uint64_t id, Run& run);
  void run_ready_slices();
  void demote_run(std::uint64_t id, Run& run);
  void finish_run(std::uint64_t id, Run& run, Result<StatementResult> result);
  void record_execution(const Run& run, MonotonicTime now);
  void release_run(std::uint64_t id, Run& run);
  void recycle_execution(std::unique_ptr<QueryExecution> execution, std::size_t max_idle_count);
  Run& get_run(std::uint64_t id);
  void set_phase(Run& run, Phase phase);
  // For a statement that leaves Phase::kInteractive.
  void release_slot(const Run& run);
  void schedule_admission();
  void admit_queued_runs();
  void admit_runs_of(CostClass cost, MonotonicTime now);
  bool has_low_priority_slot() const;
  void admit_low_priority_runs();
  std::int64_t get_count(Phase phase) const;
  bool has_free_slot(CostClass cost) const;
  void record_cost(const Run& run, bool is_complete);
  Admission& get_admission(CostClass cost) { return admissions_[static_cast<int>(cost)]; }
  std::int64_t& get_phase_count(const Run& run) {
    return get_admission(run.predicted_cost).phase_counts[static_cast<int>(run.phase)];
  }

  EventLoop& loop_;
  const GatewaySettings& settings_;
  ReadDispatcher& dispatcher_;
  ConcurrencyLimit& concurrency_limit_;
  QueryMetrics& metrics_;
  CompletionHandler handler_;
  SlotPool<Run> runs_;
  std::vector<std::unique_ptr<QueryExecution>> idle_executions_;
  PlanCosts plan_costs_;
  std::array<Admission, 4> admissions_;   // Indexed by CostClass.
  std::int64_t retained_slot_count_ = 0;  // Of CostClass::kCheap; see RequestSlots.
  LoadShedder load_shedder_{settings_.max_concurrent_queries};
  SharedCounter low_running_count_;
  // Both may hold the ids of statements that have ended.
  std::deque<ReadyRun> ready_runs_;  // Their replies arrived in a full iteration.
  std::deque<std::uint64_t> low_priority_queue_;
  Duration local_read_time_{};
  bool is_admission_scheduled_ = false;
  bool is_slot_poll_scheduled_ = false;
};

}  // namespace epochgraph
