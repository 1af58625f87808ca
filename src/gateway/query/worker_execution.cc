#include "gateway/query/worker_execution.h"

#include <atomic>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/query_isolation.h"
#include "cypher/functions/regex.h"
#include "query/planner/planner.h"

namespace epochgraph {
namespace {

// A few milliseconds, so that the hand-over is negligible.
constexpr WorkBudget kSliceBudget = 320'000;

struct StoredReply {
  std::uint32_t request_id = 0;
  std::string bytes;
};

}  // namespace

class WorkerExecution::State : public std::enable_shared_from_this<State> {
 public:
  State(EventLoop& loop, const QuerySettings& settings, const QueryPlan& plan,
        const Value& parameters, const QuerySnapshot& snapshot, SliceHandler handler)
      : loop_(loop),
        handler_(std::move(handler)),
        settings_(settings),
        text_(plan.text),
        catalog_(plan.catalog),
        encoded_parameters_(encode_to_string(parameters)),
        snapshot_(snapshot) {}

  void start_slice() {
    is_busy_ = true;
    loop_.run_on_worker(
        WorkerQueue::kQuery,
        [self = shared_from_this(), replies = std::exchange(replies_, {})] {
          self->run_slice(replies);
        },
        [self = shared_from_this()] { self->finish_slice(); });
  }

  void add_reply(std::uint32_t request_id, std::string_view bytes) {
    replies_.push_back({request_id, std::string(bytes)});
    if (!is_busy_) start_slice();
  }

  void cancel_statement() {
    is_cancelled_ = true;
    if (!is_busy_) free_execution();
  }

 private:
  // On a worker.
  void run_slice(const std::vector<StoredReply>& replies) {
    const MatchCancellationScope cancellation_scope(is_cancelled_);
    if (!execution_) {
      execution_.emplace(settings_).set_cancellation_flag(is_cancelled_);
      execution_->fail_on_error(run_isolated([&] {
        // Both were valid on the event loop, where only the text is subject to the settings'
        // limits.
        const Value parameters = *decode_from_string<Value>(std::exchange(encoded_parameters_, {}));
        plan_ = get_or_throw(compile_plan(text_, catalog_, settings_));
        execution_->start(plan_, parameters, snapshot_);
      }));
    }
    for (const StoredReply& reply : replies) execution_->add_reply(reply.request_id, reply.bytes);
    state_ = execution_->run(kSliceBudget);
    if (state_ != ExecutionState::kFinished) return;
    // Frees the intermediate values here, and not on the event loop.
    QueryResult result = std::move(execution_->get_result());
    execution_->clear();
    execution_->free_garbage(kUnlimitedWork);
    execution_->get_result() = std::move(result);
  }

  void finish_slice() {
    if (!is_cancelled_) handler_(*execution_, state_, plan_);
    is_busy_ = false;
    if (is_cancelled_) return free_execution();
    if (state_ == ExecutionState::kRunnable || !replies_.empty()) start_slice();
  }

  // A result shares values with the plan, and now belongs to the event loop.
  void free_execution() {
    if (state_ == ExecutionState::kFinished) return;
    loop_.run_on_worker(
        WorkerQueue::kQuery,
        [self = shared_from_this()] {
          self->execution_.reset();
          self->plan_.reset();
        },
        [] {});
  }

  // Only the event loop uses these.
  EventLoop& loop_;
  SliceHandler handler_;
  std::vector<StoredReply> replies_;
  bool is_busy_ = false;  // From the start of a slice to the end of its handler.

  std::atomic<bool> is_cancelled_ = false;  // A worker reads it during a long evaluation.

  // A worker owns these during a slice.
  const QuerySettings settings_;
  const std::string text_;
  const CatalogPtr catalog_;
  std::string encoded_parameters_;
  const QuerySnapshot snapshot_;
  QueryPlanPtr plan_;
  std::optional<QueryExecution> execution_;
  ExecutionState state_ = ExecutionState::kRunnable;
};

WorkerExecution::WorkerExecution(EventLoop& loop, const QuerySettings& settings,
                                 const QueryPlanPtr& plan, const Value& parameters,
                                 const QuerySnapshot& snapshot, SliceHandler handler)
    : state_(std::make_shared<State>(loop, settings, *plan, parameters, snapshot,
                                     std::move(handler))) {
  state_->start_slice();
}

WorkerExecution::~WorkerExecution() { state_->cancel_statement(); }

void WorkerExecution::add_reply(std::uint32_t request_id, std::string_view bytes) {
  state_->add_reply(request_id, bytes);
}

}  // namespace epochgraph
