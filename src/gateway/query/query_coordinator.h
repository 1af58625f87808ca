// Carries a query request from its arrival to its reply: admission, epoch choice in session order,
// compilation, and the deadline. StatementRunner executes its statements.
// Threads: the event loop's.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "gateway/freshness/pause_detector.h"
#include "gateway/query/overload_margin.h"
#include "gateway/query/session.h"
#include "gateway/query/slow_query_log.h"
#include "gateway/query/statement_runner.h"
#include "gateway/view/epoch_choice.h"
#include "query/plan/plan_compiler.h"

namespace epochgraph {

inline constexpr std::size_t kMaxListedQueryCount = 1000;

class QueryCoordinator {
 public:
  QueryCoordinator(EventLoop& loop, const GatewaySettings& settings, ClusterView& view,
                   PauseDetector& pause_detector, ReadDispatcher& dispatcher,
                   ConcurrencyLimit& concurrency_limit, GatewayMetrics& metrics);

  // See SharedCounter::share_total_with.
  void share_limits_with(const QueryCoordinator& other);

  bool refuse_before_parsing(const Session& session);
  void execute_queries(QueryRequest& input, QueryCallback& callback);
  std::vector<RunningQuery> list_queries() const;
  bool cancel_query(std::uint64_t id);
  void interrupt_query(const Session& session);
  void write_metrics(MetricWriter& writer) const;

 private:
  struct PendingStatement {
    std::string text;
    Value parameters;
    QueryPlanPtr plan;  // From its compilation until it starts.
    QueryPlanPtr started_plan;
    std::uint64_t run_id = 0;  // Not 0 while the runner has the statement.
  };

  struct Request {
    QueryOptions options;
    SessionPtr session;
    QueryCallback callback;
    // The first `statement_count` are in use; the others keep their buffers.
    std::vector<PendingStatement> statements;
    std::size_t statement_count = 0;
    std::size_t input_bytes = 0;
    bool is_label_always_reported = false;
    MonotonicTime receive_time;
    Epoch process_closed_epoch;  // At `receive_time`.
    // Until then, the request waits for a probe that was sent after `receive_time`.
    MonotonicTime synchronization_deadline;
    QueryResponse response;
    // kChosen once the statements run; until then, what the request waits for.
    EpochOutcome outcome = EpochOutcome::kAwaitingContact;
    bool is_waiting = false;
    std::uint64_t witness_round = 0;  // See PauseDetector::request_round.
    std::int64_t lost_ms = 0;         // The pauses that the label's age includes.
    bool is_age_corrected = false;
    bool is_confirmed_after_arrival = false;  // See EpochChoice.
    TimestampMs aged_time = 0;                // Likewise.
    bool is_time_unconfirmed = false;
    bool is_restarted = false;           // See try_restart_request.
    std::uint64_t session_index = 0;     // Session::get_begun_count after its start.
    bool has_invalid_statement = false;  // Under response.label.catalog.
    std::size_t compiling_count = 0;     // Statements that a worker compiles under that catalog.
    std::size_t unfinished_count = 0;
    std::size_t result_bytes = 0;

    bool is_ordered() const { return session && !options.at_epoch; }
    // Whether the response, unless the whole request fails, states the epoch and its age.
    bool is_label_reported() const;
  };

  Status check_request(const QueryRequest& input, std::size_t input_bytes, MonotonicTime now);
  Status check_load(CostClass cost, Duration timeout, std::size_t input_bytes,
                    MonotonicTime now) const;
  void begin_synchronization(Request& request, MonotonicTime now);
  // Whether the view may lack a closed epoch that the client has already seen.
  bool is_view_behind(const Request& request, MonotonicTime now) const;
  // Starts or fails the request and returns true, or returns false if it must wait.
  bool try_start_request(std::uint64_t id, Request& request, MonotonicTime now);
  void compile_statements(std::uint64_t id, Request& request, const CatalogPtr& catalog);
  void store_compilation(Request& request, std::size_t index, const Compilation& compilation);
  void handle_compilation(std::uint64_t id, std::size_t index, const Compilation& compilation);
  bool needs_newer_catalog(const Request& request);
  void start_statements(std::uint64_t id, Request& request, const EpochChoice& choice,
                        MonotonicTime now);
  // Starts statements from `index` on, and leaves the rest to a background task if that takes long.
  // Unless `may_run_now`, it only queues them.
  void continue_statements(std::uint64_t id, Request& request, std::size_t index, bool may_run_now,
                           MonotonicTime now);
  void end_waiting(Request& request);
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
  // False if this gateway's clock may have stood still for longer than the label's age includes.
  bool is_age_proven(const Request& request) const;
  std::optional<std::int64_t> cross_check_age(const Request& request, std::int64_t age_ms,
                                              TimestampMs epoch_time) const;

  void schedule_expiry(MonotonicTime time, MonotonicTime now);
  void expire_requests();
  Error describe_wait_timeout(const Request& request) const;
  // Ends the unfinished statements with `error`, or if it is absent each with its own timeout.
  void abort_request(std::uint64_t id, Request& request, const std::optional<Error>& error);
  void finish_request(std::uint64_t id, Request& request, const Error* error);

  EventLoop& loop_;
  const GatewaySettings& settings_;
  ClusterView& view_;
  PauseDetector& pause_detector_;
  const ReadDispatcher& dispatcher_;
  GatewayMetrics& metrics_;
  PlanCache plan_cache_;
  PlanCompiler compiler_{loop_, plan_cache_};
  StatementRunner runner_;
  SlowQueryLog slow_query_log_;
  SlotPool<Request> requests_{loop_.generate_random()};  // The ids differ between workers.
  SharedCounter pending_statement_count_;
  SharedCounter pending_bytes_;

  std::vector<std::uint64_t> witness_waiting_ids_;  // May include ended requests.
  std::vector<std::uint64_t> waiting_ids_;          // In arrival order; may include ended requests.
  std::uint64_t pass_number_ = 0;
  MonotonicTime next_pass_time_;

  // One timer serves all deadlines.
  TimerId expiry_timer_;
  OverloadMargin overload_margin_;
  MonotonicTime expiry_time_ = MonotonicTime::max();
};

}  // namespace epochgraph
