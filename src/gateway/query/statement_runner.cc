#include "gateway/query/statement_runner.h"

#include "base/query_isolation.h"
#include "gateway/deadline.h"
#include "query/plan/plan.h"

namespace epochgraph {
namespace {

// Work units of one slice: about 400 and 75 microseconds.
constexpr WorkBudget kInteractiveBudget = 40'000;
constexpr WorkBudget kLowPriorityBudget = 7500;
// The time of one iteration for slices in I/O handlers, and for those that had to wait.
constexpr Duration kFullIterationDuration = 3ms;
constexpr Duration kMaxReadySliceDuration = 2ms;
// A statement yields after this many consecutive rounds of direct reads.
constexpr int kMaxLocalRoundCount = 16;
constexpr Duration kSlotPollInterval = 10ms;
constexpr std::size_t kMaxIdleExecutionCount = 2048;
// An execution keeps the buffers of its subqueries, so fewer are pooled after a plan with many.
constexpr std::size_t kMaxSmallSubplanCount = 16;
constexpr std::size_t kMaxLargeIdleExecutionCount = 128;
// While memory is too short for grants, the pool must not keep what a burst has taken.
constexpr std::size_t kMaxUngrantedIdleExecutionCount = 32;
constexpr std::size_t kMaxRetainedReadIdCount = 256;
constexpr std::array kInteractiveClasses{CostClass::kCheap, CostClass::kUnknown,
                                         CostClass::kCostly};
// A costly statement takes this many of the slots that the concurrency limit allows.
constexpr std::int64_t kSlotsPerCostlyStatement = 16;
// Retained slots count up to this share of the limit, so a few slow statements block no others.
constexpr std::int64_t kMaxRetainedPercent = 75;
constexpr std::int64_t kExpensivePerCostlyWork = 10;

}  // namespace

StatementRunner::StatementRunner(EventLoop& loop, const GatewaySettings& settings,
                                 ReadDispatcher& dispatcher, ConcurrencyLimit& concurrency_limit,
                                 QueryMetrics& metrics, CompletionHandler handler)
    : loop_(loop),
      settings_(settings),
      dispatcher_(dispatcher),
      concurrency_limit_(concurrency_limit),
      metrics_(metrics),
      handler_(std::move(handler)) {}

CostClass StatementRunner::predict_cost(std::string_view text) const {
  return plan_costs_.predict_cost(std::hash<std::string_view>()(text));
}

void StatementRunner::record_cost(const Run& run, bool is_complete) {
  const QueryCounters& counters = run.execution->get_counters();
  CostClass cost = CostClass::kCheap;
  if (run.execution->is_expensive() || run.worker) {
    cost = CostClass::kExpensive;
  } else if (std::cmp_greater(counters.edge_count + counters.node_count,
                              settings_.query.expensive_work_units / kExpensivePerCostlyWork)) {
    cost = CostClass::kCostly;
  }
  // The cost of an incomplete execution is only a lower bound.
  if (is_complete || cost > run.predicted_cost) plan_costs_.record_cost(run.text_hash, cost);
}

std::int64_t StatementRunner::get_count(Phase phase) const {
  std::int64_t count = 0;
  for (const Admission& admission : admissions_) count += admission.get_count(phase);
  return count;
}

std::int64_t StatementRunner::get_unfinished_count() const {
  const Admission& admission = admissions_[static_cast<int>(CostClass::kCheap)];
  return admission.get_count(Phase::kQueued) + admission.get_count(Phase::kInteractive) +
         retained_slot_count_;
}

bool StatementRunner::has_free_slot(CostClass cost) const {
  const std::int64_t limit = concurrency_limit_.get_limit();
  const std::int64_t count = admissions_[static_cast<int>(cost)].get_count(Phase::kInteractive);
  if (cost == CostClass::kCostly) return count * kSlotsPerCostlyStatement < limit;
  if (cost != CostClass::kCheap) return count < limit;
  return count + std::min(retained_slot_count_, limit * kMaxRetainedPercent / 100) < limit;
}

Duration StatementRunner::get_queue_delay(CostClass cost, MonotonicTime now) const {
  const Admission& admission = admissions_[static_cast<int>(cost)];
  if (admission.queue.empty()) return {};
  const Run* oldest = runs_.find_object(admission.queue.front());
  // The oldest statement's wait alone would admit a whole burst before it starts to grow.
  return std::max(oldest == nullptr ? Duration::zero() : now - oldest->queue_time,
                  concurrency_limit_.estimate_wait(admission.get_count(Phase::kQueued)));
}

bool StatementRunner::is_iteration_full(MonotonicTime now) const {
  return now - loop_.get_iteration_time() >= kFullIterationDuration;
}

CostClass StatementRunner::choose_cost_class(const Run& run, MonotonicTime now) {
  if (run.task.plan->has_label_scan) return CostClass::kExpensive;
  const CostClass cost = plan_costs_.predict_cost(run.text_hash);
  const bool is_probe = cost == CostClass::kExpensive && !has_low_priority_slot() &&
                        plan_costs_.try_begin_probe(run.text_hash, now);
  return is_probe ? CostClass::kCostly : cost;
}

std::uint64_t StatementRunner::start_statement(StatementTask task, bool may_run_now,
                                               MonotonicTime now) {
  const auto [id, run] = runs_.acquire_slot();
  run.task = std::move(task);
  run.queue_time = now;
  run.phase = Phase::kQueued;
  run.text_hash = std::hash<std::string_view>()(run.task.plan->text);
  const CostClass cost = run.predicted_cost = choose_cost_class(run, now);
  ++get_phase_count(run);
  std::deque<std::uint64_t>& queue = get_admission(cost).queue;
  if (cost == CostClass::kExpensive) {
    demote_run(id, run);
  } else if (may_run_now && has_free_slot(cost) && queue.empty()) {
    begin_execution(id, run, now);
  } else {
    queue.push_back(id);
    has_free_slot(cost) ? schedule_admission() : concurrency_limit_.record_saturation();
  }
  return id;
}

void StatementRunner::begin_execution(std::uint64_t id, Run& run, MonotonicTime now) {
  set_phase(run, Phase::kInteractive);
  run.start_time = now;
  get_projected_queue(run.predicted_cost).record_start(run.queue_time, now);
  create_execution(run);
  continue_execution(id, run);
}

void StatementRunner::create_execution(Run& run) {
  if (idle_executions_.empty()) {
    run.execution = std::make_unique<QueryExecution>(settings_.query, ExecutionThread::kEventLoop);
  } else {
    run.execution = std::move(idle_executions_.back());
    idle_executions_.pop_back();
  }
  if (run.task.plan->is_volatile) run.task.snapshot.random_seed = loop_.generate_random();
  run.execution->start(run.task.plan, run.task.parameters, run.task.snapshot,
                       run.task.has_memory_grant);
}

void StatementRunner::continue_execution(std::uint64_t id, Run& run) {
  if (run.phase == Phase::kLowQueued || run.is_slice_posted) return;
  if (run.phase == Phase::kLowRunning) return post_slice(id, run);
  if (run.execution->is_expensive()) return demote_run(id, run);
  run_slice(id, run);
}

void StatementRunner::run_slice(std::uint64_t id, Run& run) {
  QueryExecution& execution = *run.execution;
  MonotonicTime start_time = loop_.get_time();
  const MonotonicTime end_time = start_time + kMaxStartDuration;
  for (int round_count = 1;; ++round_count) {
    const ExecutionState state =
        execution.run(run.phase == Phase::kLowRunning ? kLowPriorityBudget : kInteractiveBudget);
    const MonotonicTime now = loop_.get_time();
    if (run.task.usage != nullptr) run.task.usage->cpu_time += now - start_time;
    if (state == ExecutionState::kFailed && execution.needs_worker())
      return move_to_worker(id, run);
    const NextStep step = handle_slice_end(id, run, execution, state, run.task.plan, now);
    if (step == NextStep::kRunSlice) post_slice(id, run);
    if (step != NextStep::kProcessReplies) return;
    start_time = loop_.get_time();
    if (round_count == kMaxLocalRoundCount || start_time >= end_time)
      return queue_ready_run(id, run, start_time);
  }
}

void StatementRunner::move_to_worker(std::uint64_t id, Run& run) {
  cancel_reads(run);
  // The next slice, once the statement has a low-priority slot, fails in the same way.
  if (run.phase != Phase::kLowRunning) return demote_run(id, run);
  ++metrics_.worker_query_count;
  const Status status = run_isolated([&] {
    require_memory_for_value(run.task.parameters.get_byte_size());
    run.worker = std::make_unique<WorkerExecution>(
        loop_, settings_.query, run.task.plan, run.task.parameters, run.task.snapshot,
        [this, id](QueryExecution& execution, ExecutionState state, const QueryPlanPtr& plan) {
          handle_slice_end(id, get_run(id), execution, state, plan, loop_.get_time());
        });
  });
  if (!status) finish_run(id, run, status.get_error());
}

StatementRunner::NextStep StatementRunner::handle_slice_end(std::uint64_t id, Run& run,
                                                            QueryExecution& execution,
                                                            ExecutionState state,
                                                            const QueryPlanPtr& plan,
                                                            MonotonicTime now) {
  run.edge_count = execution.get_counters().edge_count;
  if (state == ExecutionState::kFailed) {
    record_cost(run, false);
    finish_run(id, run, execution.get_error());
    return NextStep::kNone;
  }
  if (state == ExecutionState::kFinished) {
    record_execution(run, now);
    record_cost(run, true);
    finish_run(id, run, StatementResult{std::move(execution.get_result()), plan});
    return NextStep::kNone;
  }
  const Result<bool> are_replies_due = start_reads(id, run, execution, now);
  if (!are_replies_due) {
    finish_run(id, run, are_replies_due.get_error());
    return NextStep::kNone;
  }
  if (state == ExecutionState::kRunnable) return NextStep::kRunSlice;
  return *are_replies_due ? NextStep::kProcessReplies : NextStep::kNone;
}

Result<bool> StatementRunner::start_reads(std::uint64_t id, Run& run, QueryExecution& execution,
                                          MonotonicTime now) {
  const bool is_expensive = execution.is_expensive() || run.phase >= Phase::kLowQueued;
  ReadParameters read{
      .listener = this,
      .owner_id = id,
      .epoch = run.task.snapshot.epoch,
      .priority = is_expensive ? ReadPriority::kBackground : ReadPriority::kInteractive,
      .deadline = run.task.deadline,
      .max_silence = run.task.max_silence,
      .usage = run.task.usage};
  bool are_replies_due = false;
  bool has_local_reply = false;
  const auto add_local_reply = [&](std::string_view payload) {
    has_local_reply = true;
    are_replies_due |= execution.add_reply(read.sub_request_id, payload);
  };
  const LocalPayloadHandler local_handler = add_local_reply;
  // If add_reply fails, it discards the remaining requests.
  for (std::size_t index = 0; index < execution.get_new_requests().size(); ++index) {
    SubRequest& request = execution.get_new_requests()[index];
    read.sub_request_id = request.id;
    read.partition = request.partition;
    const Result<std::uint64_t> read_id =
        dispatcher_.start_read(read, request.bytes, now, is_expensive ? nullptr : &local_handler);
    RETURN_IF_ERROR(read_id);
    if (*read_id != 0) run.read_ids.push_back(*read_id);
  }
  if (has_local_reply) local_read_time_ += loop_.get_time() - now;
  return are_replies_due;
}

void StatementRunner::post_slice(std::uint64_t id, Run& run) {
  GRAPH_CHECK(run.execution && !run.worker, "statement {} has no execution on the event loop", id);
  run.is_slice_posted = true;
  loop_.post_background_task([this, id] {
    Run* current = runs_.find_object(id);
    if (current == nullptr) return;
    current->is_slice_posted = false;
    current->phase == Phase::kLowRunning ? run_slice(id, *current)
                                         : continue_execution(id, *current);
  });
}

void StatementRunner::run_ready_slices() {
  const MonotonicTime start_time = loop_.get_time();
  MonotonicTime now = start_time;
  for (; !ready_runs_.empty() && now - start_time < kMaxReadySliceDuration;
       now = loop_.get_time()) {
    const std::uint64_t id = ready_runs_.front().id;
    ready_runs_.pop_front();
    if (Run* run = runs_.find_object(id)) {
      run->is_slice_posted = false;
      continue_execution(id, *run);
    }
  }
  if (!ready_runs_.empty()) loop_.start_timer({}, [this] { run_ready_slices(); });
}

void StatementRunner::demote_run(std::uint64_t id, Run& run) {
  ++metrics_.low_priority_query_count;
  // Ids of statements that timed out accumulate while every low-priority slot is taken.
  if (std::ssize(low_priority_queue_) > 2 * get_count(Phase::kLowQueued) + 64) {
    std::erase_if(low_priority_queue_,
                  [&](std::uint64_t queued_id) { return runs_.find_object(queued_id) == nullptr; });
  }
  set_phase(run, Phase::kLowQueued);
  low_priority_queue_.push_back(id);
  schedule_admission();
}

void StatementRunner::handle_read_reply(const ReadParameters& read, std::string_view payload,
                                        MonotonicTime now) {
  Run& run = get_run(read.owner_id);
  if (run.worker) return run.worker->add_reply(read.sub_request_id, payload);
  if (!run.execution->add_reply(read.sub_request_id, payload) || run.is_slice_posted) return;
  if (!is_iteration_full(now) || run.phase >= Phase::kLowQueued) {
    return continue_execution(read.owner_id, run);
  }
  queue_ready_run(read.owner_id, run, now);
}

void StatementRunner::queue_ready_run(std::uint64_t id, Run& run, MonotonicTime now) {
  run.is_slice_posted = true;
  if (ready_runs_.empty()) loop_.defer_task([this] { run_ready_slices(); });
  ready_runs_.push_back({id, now});
}

void StatementRunner::handle_read_failure(const ReadParameters& read, Error error) {
  finish_run(read.owner_id, get_run(read.owner_id), std::move(error));
}

void StatementRunner::handle_read_stall(const ReadParameters& read) {
  Run& run = get_run(read.owner_id);
  if (run.phase != Phase::kInteractive) return;
  set_phase(run, Phase::kStalled);
  schedule_admission();
}

void StatementRunner::finish_run(std::uint64_t id, Run& run, Result<StatementResult> result) {
  const std::uint64_t request_id = run.task.request_id;
  const std::size_t statement_index = run.task.statement_index;
  release_run(id, run);
  handler_(request_id, statement_index, std::move(result));
}

void StatementRunner::cancel_statement(std::uint64_t id) {
  Run* run = runs_.find_object(id);
  if (run == nullptr) return;
  record_execution(*run, loop_.get_time());
  if (run->execution) record_cost(*run, false);
  release_run(id, *run);
}

void StatementRunner::record_execution(const Run& run, MonotonicTime now) {
  const Duration timeout = run.task.deadline - run.queue_time;
  const bool is_cheap = run.predicted_cost == CostClass::kCheap;
  if (is_cheap && run.phase == Phase::kStalled)
    load_shedder_.record_stalled_execution(now - run.queue_time, timeout);
  if (run.phase != Phase::kInteractive) return;
  concurrency_limit_.record_execution(now - run.start_time, timeout, now);
  if (is_cheap) load_shedder_.record_execution(now - run.queue_time, timeout, now);
}

void StatementRunner::cancel_reads(Run& run) {
  for (const std::uint64_t read_id : run.read_ids) dispatcher_.cancel_read(read_id);
  run.read_ids.clear();
}

void StatementRunner::release_run(std::uint64_t id, Run& run) {
  cancel_reads(run);
  run.worker = nullptr;
  if (run.read_ids.capacity() > kMaxRetainedReadIdCount) run.read_ids.shrink_to_fit();
  if (run.execution) {
    metrics_.round_count += run.execution->get_counters().round_count;
    run.execution->clear();
    const bool is_large = run.task.plan->subplans.size() > kMaxSmallSubplanCount;
    const std::size_t max_count = is_large ? kMaxLargeIdleExecutionCount : kMaxIdleExecutionCount;
    recycle_execution(std::move(run.execution),
                      run.task.has_memory_grant ? max_count : kMaxUngrantedIdleExecutionCount);
  }
  metrics_.edge_count += run.edge_count;
  if (run.task.usage != nullptr) run.task.usage->edge_count += run.edge_count;
  run.edge_count = 0;
  if (run.phase == Phase::kInteractive) release_slot(run);
  run.task = {};
  run.is_slice_posted = false;
  if (run.phase == Phase::kLowRunning) low_running_count_.add_amount(-1);
  --get_phase_count(run);
  runs_.release_slot(id);
  schedule_admission();
}

void StatementRunner::recycle_execution(std::unique_ptr<QueryExecution> execution,
                                        std::size_t max_idle_count) {
  if (!execution->free_garbage(kLowPriorityBudget)) {
    loop_.post_background_task([this, execution = std::move(execution), max_idle_count]() mutable {
      recycle_execution(std::move(execution), max_idle_count);
    });
  } else if (idle_executions_.size() < max_idle_count) {
    idle_executions_.push_back(std::move(execution));
  }
}

StatementRunner::Run& StatementRunner::get_run(std::uint64_t id) {
  Run* run = runs_.find_object(id);
  GRAPH_CHECK(run != nullptr, "statement {} has ended, but its reads or its worker have not", id);
  return *run;
}

void StatementRunner::set_phase(Run& run, Phase phase) {
  GRAPH_CHECK(phase > run.phase && get_phase_count(run) > 0,
              "a statement moves from phase {} to {}", static_cast<int>(run.phase),
              static_cast<int>(phase));
  if (run.phase == Phase::kInteractive) release_slot(run);
  if (phase == Phase::kInteractive && run.task.slots != nullptr) ++run.task.slots->running_count;
  --get_phase_count(run);
  run.phase = phase;
  ++get_phase_count(run);
}

void StatementRunner::release_slot(const Run& run) {
  RequestSlots* const slots = run.task.slots;
  if (slots == nullptr) return;
  if (--slots->running_count == 0) {
    retained_slot_count_ -= std::exchange(slots->retained_count, 0);
  } else if (run.predicted_cost == CostClass::kCheap &&
             slots->retained_count + 1 < kSlotsPerCostlyStatement) {
    ++slots->retained_count;
    ++retained_slot_count_;
  }
}

void StatementRunner::schedule_admission() {
  if (is_admission_scheduled_ || (low_priority_queue_.empty() &&
                                  std::ranges::all_of(admissions_, [](const Admission& admission) {
                                    return admission.queue.empty();
                                  })))
    return;
  is_admission_scheduled_ = true;
  loop_.defer_task([this] { admit_queued_runs(); });
}

void StatementRunner::admit_queued_runs() {
  const MonotonicTime now = loop_.get_time();
  // Iterations are bounded, so the rest of the loop's backlog is in ready_runs_.
  concurrency_limit_.record_loop_delay(
      dispatcher_.get_loop_delay() +
      (ready_runs_.empty() ? Duration() : now - ready_runs_.front().ready_time));
  for (const CostClass cost : kInteractiveClasses) admit_runs_of(cost, now);
  admit_low_priority_runs();
  is_admission_scheduled_ = std::ranges::any_of(kInteractiveClasses, [&](CostClass cost) {
    return !get_admission(cost).queue.empty() && has_free_slot(cost);
  });
  if (is_admission_scheduled_) loop_.post_background_task([this] { admit_queued_runs(); });
}

void StatementRunner::admit_runs_of(CostClass cost, MonotonicTime now) {
  std::deque<std::uint64_t>& queue = get_admission(cost).queue;
  while (!queue.empty()) {
    const std::uint64_t id = queue.front();
    Run* run = runs_.find_object(id);
    // A statement that has spent half its time in the queue would probably only waste work.
    const bool is_late = run != nullptr && run->is_late(now);
    if (run != nullptr && !is_late && !has_free_slot(cost))
      return concurrency_limit_.record_saturation();
    queue.pop_front();
    if (run == nullptr) continue;
    is_late ? finish_run(id, *run, describe_timeout(id)) : begin_execution(id, *run, now);
    // Checked last, so that every class makes progress.
    if (loop_.get_time() - now >= kMaxStartDuration) return;
  }
}

// A worker may always run one statement. Otherwise another worker's backlog would starve it.
bool StatementRunner::has_low_priority_slot() const {
  return low_running_count_.get_own_amount() == 0 ||
         low_running_count_.get_total() < settings_.max_low_priority_queries;
}

void StatementRunner::admit_low_priority_runs() {
  while (!low_priority_queue_.empty() && has_low_priority_slot()) {
    // Under a sustained overload, the oldest statement would start just before its deadline, and
    // waste its slot. So the newest one starts, and the oldest may time out in the queue.
    const Run* oldest = runs_.find_object(low_priority_queue_.front());
    const bool takes_newest = oldest != nullptr && oldest->is_late(loop_.get_time());
    const std::uint64_t id =
        takes_newest ? low_priority_queue_.back() : low_priority_queue_.front();
    takes_newest ? low_priority_queue_.pop_back() : low_priority_queue_.pop_front();
    if (Run* run = runs_.find_object(id)) {
      set_phase(*run, Phase::kLowRunning);
      low_running_count_.add_amount(1);
      if (!run->execution) create_execution(*run);
      post_slice(id, *run);
    }
  }
  // Another worker does not announce the slots that it frees.
  if (get_count(Phase::kLowQueued) == 0 || std::exchange(is_slot_poll_scheduled_, true)) return;
  loop_.start_timer(kSlotPollInterval, [this] {
    is_slot_poll_scheduled_ = false;
    admit_low_priority_runs();
  });
}

Error StatementRunner::describe_timeout(std::uint64_t id) const {
  const Run& run = *runs_.find_object(id);
  if (run.phase == Phase::kQueued) {
    return make_error(ErrorCode::kThrottled, "overloaded: the query waited {} ms to start",
                      convert_to_milliseconds(loop_.get_time() - run.queue_time));
  }
  for (const std::uint64_t read_id : run.read_ids) {
    if (const std::optional<PartitionId> partition = dispatcher_.find_stalled_partition(read_id)) {
      return make_error(ErrorCode::kUnavailable,
                        "no replica of partition {} answered at epoch {} within the timeout",
                        *partition, run.task.snapshot.epoch);
    }
  }
  if (run.phase == Phase::kLowQueued) {
    return make_error(ErrorCode::kDeadlineExceeded,
                      "the timeout elapsed while the query waited for one of {} other expensive "
                      "queries to end (max_low_priority_queries)",
                      low_running_count_.get_total());
  }
  return make_error(ErrorCode::kDeadlineExceeded, "the query did not finish within its timeout");
}

bool StatementRunner::is_low_priority(std::uint64_t id) const {
  const Run* run = runs_.find_object(id);
  return run != nullptr && run->phase >= Phase::kLowQueued;
}

}  // namespace epochgraph
