#include "gateway/query/pending_request.h"

#include <algorithm>

#include "gateway/query/session.h"
#include "gateway/view/view_waiters.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxRetainedTextBytes = 2048;
constexpr std::size_t kMaxRetainedStatementCount = 64;

}  // namespace

bool PendingRequest::is_label_reported() const {
  return is_label_always_reported || statement_count == 0 ||
         std::ranges::any_of(response.results, [](const auto& result) { return result.is_ok(); });
}

void PendingRequest::await_epoch() {
  GRAPH_CHECK(state != RequestState::kAwaitingEpoch, "the request already waits for an epoch");
  state = RequestState::kAwaitingEpoch;
  if (is_ordered()) session->begin_waiting();
}

void PendingRequest::begin_execution(Epoch epoch) {
  GRAPH_CHECK(!has_epoch(), "a request at epoch {} starts at epoch {}", response.label.epoch,
              epoch);
  if (is_ordered()) {
    if (state == RequestState::kAwaitingEpoch) session->end_waiting();
    session->begin_request(epoch);
    session_index = session->get_begun_count();
  }
  state = RequestState::kExecuting;
  response.label.epoch = epoch;
}

bool PendingRequest::try_abandon_epoch() {
  GRAPH_CHECK(has_epoch() && unfinished_count == 0,
              "the request has no epoch, or runs {} statements", unfinished_count);
  if (is_ordered()) {
    // A later request of the connection must not read an older epoch than this one.
    if (session->get_begun_count() != session_index || session->has_waiting_requests())
      return false;
    session->end_request(response.label.epoch, false);
  }
  for (PendingStatement& statement : statements) statement.plan = std::move(statement.started_plan);
  wait_cause = EpochOutcome::kAwaitingContact;
  result_bytes = 0;
  await_epoch();
  return true;
}

void PendingRequest::end_request(bool is_failed) {
  if (is_ordered()) {
    if (state == RequestState::kAwaitingEpoch) session->end_waiting();
    if (has_epoch()) session->end_request(response.label.epoch, !is_failed && is_label_reported());
  }
  state = RequestState::kArrived;
  statements.resize(std::min(statements.size(), kMaxRetainedStatementCount));
  statement_count = std::min(statement_count, statements.size());
  for (PendingStatement& statement : get_statements()) {
    if (statement.text.capacity() + statement.name.capacity() > kMaxRetainedTextBytes) {
      std::string().swap(statement.text);
      std::string().swap(statement.name);
    }
    statement.latency.reset();
    statement.usage = {};
    statement.parameters = {};
    statement.plan = nullptr;
    statement.started_plan = nullptr;
  }
  session = nullptr;
  positions = nullptr;
  options = {};
  if (preparation.has_work()) preparation = {};
  wait_cause = EpochOutcome::kAwaitingContact;
  result_bytes = 0;
  compiling_count = 0;
  schema_restart_count = 0;
  schema_deadline.reset();
  is_schema_unconfirmed = false;
}

Error describe_wait_timeout(const PendingRequest& request, const ClusterView& view) {
  const QueryOptions& options = request.options;
  const TimelineView& timeline = view.get_timeline();
  if (request.compiling_count > 0) {
    return make_error(ErrorCode::kDeadlineExceeded,
                      "the timeout elapsed while the query was being compiled");
  }
  for (const Result<StatementResult>& result : request.response.results) {
    if (result || request.invalid_count == 0) continue;
    Error error = make_timeout_error(view, "the newest schema");
    error.message += "; under the last known schema: " + result.get_error().message;
    return error;
  }
  switch (request.wait_cause) {
    case EpochOutcome::kSourceHalted:
    case EpochOutcome::kAwaitingFreshness: {
      std::string problem = view.describe_problem();
      if (const auto oldest =
              timeline.get_closed_entry().watermarks->find_oldest(options.fresh_sources);
          oldest && problem.empty()) {
        problem = fmt::format("source {} lags or is down", oldest->source);
      }
      return make_error(ErrorCode::kStaleSnapshot, "no epoch is within max_staleness_ms ({}){}{}",
                        *options.max_staleness / 1ms, problem.empty() ? "" : ": ", problem);
    }
    case EpochOutcome::kAwaitingCommit:
      return make_timeout_error(
          view, fmt::format("epoch {} (the newest is {})",
                            options.at_epoch.value_or(options.min_epoch.value_or(Epoch())),
                            timeline.get_newest_epoch()));
    case EpochOutcome::kUnknownSource:
      return make_timeout_error(view, "the newest list of sources, for fresh_sources");
    case EpochOutcome::kAwaitingPositions:
      return make_timeout_error(view, "the events of min_positions to be accepted");
    case EpochOutcome::kAwaitingClose:
      return make_timeout_error(view, "the required epoch to close");
    default:
      return make_timeout_error(view, view.is_leader_responsive()
                                          ? "an earlier query on this connection"
                                          : "the first contact with the sequencers");
  }
}

}  // namespace epochgraph
