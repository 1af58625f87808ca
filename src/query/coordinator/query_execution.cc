#include "query/coordinator/query_execution.h"

#include <algorithm>

#include "base/query_isolation.h"
#include "cypher/binder/binder.h"
#include "query/coordinator/subplan_run.h"
#include "query/optimizer/guarded_plan.h"
#include "query/plan/explain.h"
#include "query/planner/planner.h"

namespace epochgraph {
namespace {

constexpr std::uint64_t kExecutionsWithText = 2;
constexpr WorkBudget kMaxWorkBudget = WorkBudget{1} << 40;
// Replies of this total size are processed while the rest of their round is under way.
constexpr std::size_t kMaxInboxBytes = 16 << 10;
// Upper estimates of what no MemoryAccount has: the operators and buffers of a stage, the state for
// each slot, and the caller's state for a sub-request.
constexpr std::size_t kStageBytes = 4096;
constexpr std::size_t kSlotBytes = 256;
constexpr std::size_t kSubRequestBytes = 1024;

WorkBudget clamp_budget(WorkBudget work_budget) {
  return std::clamp<WorkBudget>(work_budget, 1, kMaxWorkBudget);
}

}  // namespace

class QueryExecution::Implementation {
 public:
  Implementation(const QuerySettings& settings, ExecutionThread thread)
      : context_(settings), thread_(thread) {}

  // An object without a query, which has failed with `error`.
  std::unique_ptr<Implementation> create_replacement(const Error& error) const {
    auto replacement = std::make_unique<Implementation>(context_.settings, thread_);
    replacement->error_ = error;
    return replacement;
  }
  void set_cancellation_flag(const std::atomic<bool>& flag) { context_.is_cancelled = &flag; }

  void start(QueryPlanPtr plan, const Value& parameters, const QuerySnapshot& snapshot,
             bool has_memory_grant = true) {
    clear();
    plan_ = std::move(plan);
    if (!has_memory_grant) {
      require_spare_memory(sizeof(*this) + plan_->stages.size() * kStageBytes +
                           plan_->slots.size() * kSlotBytes);
      context_.granted_bytes = 0;
    }
    context_.plan = plan_.get();
    context_.functions = {&plan_->catalog->schema, snapshot.epoch,
                          snapshot.epoch_time + snapshot.time_offset_ms, snapshot.age_ms,
                          snapshot.random_seed};
    context_.time_offset_ms = snapshot.time_offset_ms;
    context_.edge_count = context_.node_count = 0;
    context_.functions.can_move_to_worker = thread_ == ExecutionThread::kEventLoop;
    context_.begin_slice(0);
    needs_worker_ = false;
    requests_.counters = {};
    requests_.sends_text = plan_->execution_count++ < kExecutionsWithText;
    local_work_ = 0;
    state_ = ExecutionState::kRunnable;
    if (plan_->query.mode == QueryMode::kExplain) return explain_query();
    if (plan_->query.mode == QueryMode::kProfile) {
      requests_.is_partition_read.resize(plan_->catalog->get_partition_count());
    }
    const ValueLimitScope limit_scope(context_.settings.get_value_limits());
    try {
      evaluate_constants(parameters);
      main_run_.start(kMainSubplan, 0);
    } catch (const ErrorException& exception) {
      fail_query(exception.get_error());
      if (error_.code == ErrorCode::kEvaluationError && plan_->has_guarded_plan) {
        restart_query(plan_->text + std::string(kGuardedPlanSuffix), parameters, snapshot);
      }
    } catch (const LongEvaluation&) {
      request_worker();
    }
  }

  ExecutionState run(WorkBudget work_budget) {
    for (std::size_t index = 0; index < requests_.new_request_count; ++index) {
      reset_buffer(requests_.requests[index].bytes);
    }
    requests_.new_request_count = 0;
    if (has_ended()) return state_;
    const ValueLimitScope limit_scope(context_.settings.get_value_limits());
    const WorkBudget budget = clamp_budget(work_budget);
    context_.begin_slice(budget);
    try {
      state_ = context_.free_garbage() ? main_run_.run() : ExecutionState::kRunnable;
      while (state_ == ExecutionState::kFinished &&
             !main_run_.get_output().move_rows(result_.values)) {
        if (context_.budget <= 0) state_ = ExecutionState::kRunnable;
      }
    } catch (const ErrorException& exception) {
      fail_query(exception.get_error());
      // A guarded plan reads rows that the failed constant could have excluded.
      if (original_plan_ && error_.message != constant_error_) {
        error_.message += "; before that, a constant of the query failed: " + constant_error_;
      }
    } catch (const LongEvaluation&) {
      request_worker();
    }
    local_work_ += static_cast<std::uint64_t>(budget - context_.budget);
    requests_.counters.edge_count = context_.edge_count;
    requests_.counters.node_count = context_.node_count;
    requests_.counters.round_count = main_run_.get_round_count();
    if (state_ == ExecutionState::kFinished) finish_query();
    return state_;
  }

  void store_reply(std::uint32_t request_id, std::string bytes) {
    RowBatch* batch =
        request_id < requests_.batches.size() ? requests_.batches[request_id] : nullptr;
    if (batch != nullptr) batch->exchange->store_reply(*batch, std::move(bytes));
  }
  const RequestTable& get_requests() const { return requests_; }

  bool free_garbage(WorkBudget work_budget) {
    context_.budget = clamp_budget(work_budget);
    return context_.free_garbage();
  }

  void clear() {
    if (!plan_) return;
    main_run_.clear();
    context_.end_execution();
    GRAPH_CHECK(requests_.expected_count == 0 && requests_.early_stop_count == 0 &&
                    requests_.held_reply_count == 0,
                "a cleared query expects {} replies and holds {}", requests_.expected_count,
                requests_.held_reply_count);
    requests_.batches.clear();
    requests_.new_request_count = 0;
    requests_.is_partition_read.clear();
    if (!requests_.zone_overrides.get_bytes().empty()) requests_.zone_overrides = {};
    reset_buffer(result_.values);
    result_.profile = {};
    plan_.reset();
    original_plan_.reset();
  }

  std::span<SubRequest> get_new_requests() {
    return std::span(requests_.requests).first(requests_.new_request_count);
  }
  QueryResult& get_result() { return result_; }
  const Error& get_error() const { return error_; }
  bool needs_worker() const { return needs_worker_; }
  const QueryCounters& get_counters() const { return requests_.counters; }
  bool is_expensive() const {
    return (plan_ && plan_->has_label_scan) ||
           local_work_ / kRowCost + context_.edge_count + context_.node_count >
               static_cast<std::uint64_t>(context_.settings.expensive_work_units);
  }

 private:
  bool has_ended() const {
    return state_ == ExecutionState::kFinished || state_ == ExecutionState::kFailed;
  }

  // Runs the plan of `text` in place of `plan_`, which has failed before reading a row.
  void restart_query(const std::string& text, const Value& parameters,
                     const QuerySnapshot& snapshot) {
    if (thread_ == ExecutionThread::kEventLoop) return request_worker();
    Result<QueryPlanPtr> guarded_plan = compile_plan(text, plan_->catalog, context_.settings);
    if (!guarded_plan && guarded_plan.get_error().code == ErrorCode::kThrottled)
      error_ = guarded_plan.get_error();
    if (!guarded_plan) return;  // It exceeds a limit, so the constant's error stands.
    QueryPlanPtr original_plan = plan_;
    std::string constant_error = error_.message;
    start(*std::move(guarded_plan), parameters, snapshot);
    original_plan_ = std::move(original_plan);
    constant_error_ = std::move(constant_error);
  }

  void evaluate_constants(const Value& parameters) {
    Frame& frame = main_run_.get_frame();
    frame.resize(plan_->slots.size());
    std::vector<Value> values = get_or_throw(resolve_parameters(plan_->query, parameters));
    for (const Value& value : values) {
      check_value_size(value.get_byte_size());
      check_value_depth(value.get_depth());
    }
    std::ranges::move(values, frame.begin() + plan_->first_parameter);
    std::size_t constant_bytes = 0;
    for (const auto& [assignment, is_conditional] : plan_->constants) {
      try {
        frame[assignment.slot] = main_run_.get_evaluator().evaluate_root(assignment.expression);
      } catch (const ErrorException& exception) {
        if (!is_conditional || exception.get_error().code != ErrorCode::kEvaluationError) throw;
      }
      context_.check_memory(constant_bytes += frame[assignment.slot].get_byte_size());
    }
  }

  std::vector<Value> describe_plan() const {
    std::vector<Value> lines;
    for (const std::string& line : explain_plan(*plan_)) lines.push_back(Value::make_string(line));
    return lines;
  }

  void explain_query() {
    static const std::string kColumn = "plan";
    result_.columns = std::span(&kColumn, 1);
    result_.values = describe_plan();
    state_ = ExecutionState::kFinished;
  }

  void finish_query() {
    requests_.new_request_count = 0;
    result_.columns = (original_plan_ ? original_plan_ : plan_)->query.column_names;
    GRAPH_CHECK(result_.values.size() % result_.columns.size() == 0,
                "a result of {} columns has {} values", result_.columns.size(),
                result_.values.size());
    if (plan_->query.mode != QueryMode::kProfile) return;
    const QueryCounters& counters = requests_.counters;
    const auto make_entry = [](const char* key, std::uint64_t count) {
      return MapEntry{key, Value::make_int(static_cast<std::int64_t>(count))};
    };
    const auto partition_count =
        std::count(requests_.is_partition_read.begin(), requests_.is_partition_read.end(), true);
    result_.profile = Value::make_map({
        make_entry("rounds", counters.round_count),
        make_entry("sub_requests", counters.sub_request_count),
        make_entry("partitions", static_cast<std::uint64_t>(partition_count)),
        make_entry("edges_read", counters.edge_count),
        make_entry("nodes_read", counters.node_count),
        make_entry("request_bytes", counters.request_bytes),
        make_entry("reply_bytes", counters.reply_bytes),
        {"plan", Value::make_list(describe_plan())},
    });
  }

  void request_worker() {
    fail_query(make_error(ErrorCode::kInternal, "the statement needs a worker thread"));
    needs_worker_ = true;
  }

  void fail_query(const Error& error) {
    error_ = error;
    state_ = ExecutionState::kFailed;
    requests_.new_request_count = 0;
    main_run_.clear();
  }

  ExecutionContext context_;
  const ExecutionThread thread_;
  bool needs_worker_ = false;
  QueryPlanPtr plan_;
  QueryPlanPtr original_plan_;  // The caller's, if restart_query has replaced it.
  std::string constant_error_;  // With `original_plan_`: the message with which that plan failed.
  RequestTable requests_;
  SubplanRun main_run_{context_, requests_};
  ExecutionState state_ = ExecutionState::kFailed;
  std::uint64_t local_work_ = 0;
  QueryResult result_;
  Error error_;
};

QueryExecution::QueryExecution(const QuerySettings& settings, ExecutionThread thread)
    : implementation_(std::make_unique<Implementation>(settings, thread)) {}
QueryExecution::~QueryExecution() = default;

void QueryExecution::start(QueryPlanPtr plan, const Value& parameters,
                           const QuerySnapshot& snapshot, bool has_memory_grant) {
  prefetch_object(*implementation_);
  has_memory_grant_ = has_memory_grant;
  inbox_.clear();
  awaited_count_ = 0;
  fail_on_error(run_isolated(
      [&] { implementation_->start(std::move(plan), parameters, snapshot, has_memory_grant); }));
  is_expensive_ = implementation_->is_expensive();
}
ExecutionState QueryExecution::run(WorkBudget work_budget) {
  prefetch_object(*implementation_);
  ExecutionState state = ExecutionState::kFailed;
  fail_on_error(run_isolated([&] {
    for (StoredReply& reply : inbox_) {
      __builtin_prefetch(reply.bytes.data());
      implementation_->store_reply(reply.request_id, std::move(reply.bytes));
    }
    inbox_.clear();
    inbox_bytes_ = 0;
    const ExecutionState new_state = implementation_->run(work_budget);
    if (!has_memory_grant_) {
      for (const SubRequest& request : get_new_requests())
        require_spare_memory(kSubRequestBytes + request.bytes.capacity());
    }
    state = new_state;
  }));
  is_expensive_ = implementation_->is_expensive();
  const RequestTable& requests = implementation_->get_requests();
  may_stop_early_ = requests.early_stop_count > 0;
  const bool awaits_round = state == ExecutionState::kWaiting && requests.held_reply_count == 0;
  awaited_count_ = awaits_round ? requests.expected_count : 0;
  return state;
}
std::span<SubRequest> QueryExecution::get_new_requests() {
  return implementation_->get_new_requests();
}
bool QueryExecution::add_reply(std::uint32_t request_id, std::string_view bytes) {
  const Status status = run_isolated([&] {
    has_memory_grant_ ? require_memory_for_value(bytes.size())
                      : require_spare_memory(2 * bytes.size());
    inbox_.push_back({request_id, std::string(bytes)});
  });
  fail_on_error(status);
  if (!status) return true;
  inbox_bytes_ += bytes.size();
  return inbox_.size() >= awaited_count_ || inbox_bytes_ >= kMaxInboxBytes ||
         (may_stop_early_ ? has_reply_content(bytes)
                          : !bytes.starts_with(static_cast<char>(ReplyKind::kRows)));
}
void QueryExecution::clear() {
  inbox_.clear();
  fail_on_error(run_isolated([&] { implementation_->clear(); }));
}
void QueryExecution::fail_on_error(const Status& status) {
  if (status) return;
  inbox_.clear();
  implementation_ = implementation_->create_replacement(status.get_error());
}
void QueryExecution::set_cancellation_flag(const std::atomic<bool>& flag) {
  implementation_->set_cancellation_flag(flag);
}
bool QueryExecution::free_garbage(WorkBudget work_budget) {
  return implementation_->free_garbage(work_budget);
}
QueryResult& QueryExecution::get_result() { return implementation_->get_result(); }
const Error& QueryExecution::get_error() const { return implementation_->get_error(); }
bool QueryExecution::needs_worker() const { return implementation_->needs_worker(); }
const QueryCounters& QueryExecution::get_counters() const {
  return implementation_->get_counters();
}

}  // namespace epochgraph
