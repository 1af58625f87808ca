// Carries a query request from its arrival to its reply: admission, epoch choice in session order,
// compilation, and the deadline. StatementRunner executes its statements.
// Threads: the event loop's.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "gateway/query/overload_margin.h"
#include "gateway/query/pending_request.h"
#include "gateway/query/query_admission.h"
#include "gateway/query/request_counts.h"
#include "gateway/query/session.h"
#include "gateway/query/slow_query_log.h"
#include "gateway/query/statement_runner.h"
#include "gateway/scorer/request_preparer.h"
#include "query/plan/plan_compiler.h"

namespace epochgraph {

class QueryCoordinator {
 public:
  QueryCoordinator(EventLoop& loop, const GatewaySettings& settings, ClusterView& view,
                   FreshnessMonitor& freshness, ReadDispatcher& dispatcher,
                   ConcurrencyLimit& concurrency_limit, const SharedGatewayState& shared,
                   const MemoryBudget& memory, QueryMetrics& metrics);

  void set_statement_observer(StatementObserver observer) { observer_ = std::move(observer); }
  bool may_refuse_requests() {
    return runner_.get_queued_count() > 0 || runner_.get_load_shedder().is_active();
  }
  bool refuse_before_parsing(const Session& session);
  void execute_queries(QueryRequest& input, QueryCallback& callback);
  std::vector<RunningQuery> list_queries() const;
  bool cancel_query(std::uint64_t id);
  void interrupt_query(const Session& session);
  void write_metrics(MetricWriter& writer) const;
  const RequestCounts& get_request_counts() const { return request_counts_; }

 private:
  using Request = PendingRequest;

  // Whether admission counts the request's statements although the runner does not have them.
  void set_waiting(Request& request, bool is_waiting);
  // Until when a request that may still take `timeout` waits for the leader's state.
  MonotonicTime compute_synchronization_deadline(Duration timeout, MonotonicTime now) const;
  void begin_synchronization(Request& request, MonotonicTime now);
  // Whether the view may lack a closed epoch that the client has already seen.
  bool is_view_behind(const Request& request, MonotonicTime now) const;
  // The oldest epoch that the request's session may read.
  Epoch compute_session_epoch(const Request& request, MonotonicTime now) const;
  // Starts or fails the request and returns true, or returns false if it must wait.
  bool try_start_request(std::uint64_t id, Request& request, MonotonicTime now);
  void compile_statements(std::uint64_t id, Request& request, const CatalogPtr& catalog);
  void store_compilation(Request& request, std::size_t index, const Compilation& compilation);
  void handle_compilation(std::uint64_t id, std::size_t index, const Compilation& compilation);
  bool needs_newer_catalog(const Request& request);
  // For a request that needs one. Returns false once its other statements should start, and has
  // then made the errors of the invalid ones retryable.
  bool await_newer_catalog(Request& request, MonotonicTime now);
  void start_statements(std::uint64_t id, Request& request, const EpochChoice& choice,
                        MonotonicTime now);
  // Starts statements from `index` on, and leaves the rest to a background task if that takes long.
  // Unless `may_run_now`, it only queues them.
  void continue_statements(std::uint64_t id, Request& request, std::size_t index, bool may_run_now,
                           MonotonicTime now);
  void retry_waiting_requests();
  void handle_statement_result(std::uint64_t id, std::size_t index, Result<StatementResult> result);
  // If a statement has met an undeclared property, which a newer schema may declare, lets the
  // request wait for that schema and run again, and returns true.
  bool try_restart_request(std::uint64_t id, Request& request);
  // Lets a request whose statements have ended choose its epoch again, after a new probe. Returns
  // false if that could break its session's order.
  bool requeue_request(std::uint64_t id, Request& request);
  // Replies, unless the age that the statements used has turned out to be too small.
  void complete_statements(std::uint64_t id, Request& request);
  void resume_witnessed_requests();

  void schedule_expiry(MonotonicTime time, MonotonicTime now);
  void expire_requests();
  // Fails the running statements that have exceeded their own timeouts, which may end the request.
  // Returns the earliest deadline of the others.
  MonotonicTime expire_statements(std::uint64_t id, Request& request, MonotonicTime now);
  // Ends the unfinished statements with `error`, or if it is absent each with its own timeout.
  void abort_request(std::uint64_t id, Request& request, const std::optional<Error>& error);
  // Gives the label its positions, and replies.
  void complete_request(std::uint64_t id, Request& request);
  void finish_request(std::uint64_t id, Request& request, const Error* error);

  EventLoop& loop_;
  const GatewaySettings& settings_;
  ClusterView& view_;
  FreshnessMonitor& freshness_;
  const ReadDispatcher& dispatcher_;
  UncommittedEpoch& uncommitted_epoch_;
  QueryMetrics& metrics_;
  RequestCounts request_counts_;
  PlanCache plan_cache_;
  PlanCompiler compiler_{loop_, plan_cache_};
  StatementRunner runner_;
  QueryAdmission admission_;
  PositionLists position_lists_;
  SlowQueryLog slow_query_log_;
  StatementObserver observer_;
  SlotPool<Request> requests_{loop_.generate_random()};  // The ids differ between workers.
  RequestPreparer preparer_;

  std::vector<std::uint64_t> witness_waiting_ids_;  // May include ended requests.
  std::vector<std::uint64_t> waiting_ids_;          // In arrival order; may include ended requests.
  std::uint64_t pass_number_ = 0;
  bool is_probe_deferred_ = false;
  MonotonicTime next_pass_time_;

  // One timer serves all deadlines.
  TimerId expiry_timer_;
  OverloadMargin overload_margin_;
  MonotonicTime expiry_time_ = MonotonicTime::max();
};

}  // namespace epochgraph
