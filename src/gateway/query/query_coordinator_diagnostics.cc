// What a QueryCoordinator reports about its requests, and their cancellation by an operator.
#include <algorithm>

#include "gateway/query/query_coordinator.h"
#include "gateway/view/view_waiters.h"

namespace epochgraph {

Error QueryCoordinator::describe_wait_timeout(const Request& request) const {
  const QueryOptions& options = request.options;
  const EpochTimeline& timeline = view_.get_timeline();
  if (request.compiling_count > 0) {
    return make_error(ErrorCode::kDeadlineExceeded,
                      "the timeout elapsed while the query was being compiled");
  }
  for (const Result<StatementResult>& result : request.response.results) {
    if (result || !request.has_invalid_statement) continue;
    Error error = make_timeout_error(view_, "the newest schema");
    error.message += "; under the last known schema: " + result.get_error().message;
    return error;
  }
  switch (request.outcome) {
    case EpochOutcome::kAwaitingFreshness: {
      std::string problem = view_.describe_problem();
      if (const auto& oldest = timeline.get_closed_entry().oldest_watermark;
          oldest && problem.empty()) {
        problem = fmt::format("source {} lags or is down", oldest->source);
      }
      return make_error(ErrorCode::kStaleSnapshot, "no epoch is within max_staleness_ms ({}){}{}",
                        *options.max_staleness / 1ms, problem.empty() ? "" : ": ", problem);
    }
    case EpochOutcome::kAwaitingCommit:
      return make_timeout_error(
          view_, fmt::format("epoch {} (the newest is {})",
                             options.at_epoch.value_or(options.min_epoch.value_or(Epoch())),
                             timeline.get_newest_epoch()));
    case EpochOutcome::kAwaitingPositions:
      return make_timeout_error(view_, "the events of min_positions to be accepted");
    case EpochOutcome::kRefusedByRestore:
      return make_timeout_error(view_, "the state of a load or restore");
    case EpochOutcome::kAwaitingClose:
      return make_timeout_error(view_, "the required epoch to close");
    default:
      return make_timeout_error(view_, view_.is_leader_responsive()
                                           ? "an earlier query on this connection"
                                           : "the first contact with the sequencers");
  }
}

std::vector<RunningQuery> QueryCoordinator::list_queries() const {
  const MonotonicTime now = loop_.get_time();
  std::vector<std::pair<MonotonicTime, std::uint64_t>> oldest;
  requests_.visit_objects([&](std::uint64_t id, const Request& request) {
    if (request.statement_count > 0) oldest.emplace_back(request.receive_time, id);
  });
  std::ranges::sort(oldest);
  oldest.resize(std::min(oldest.size(), kMaxListedQueryCount));
  std::vector<RunningQuery> queries;
  for (const auto& [receive_time, id] : oldest) {
    const Request& request = *requests_.find_object(id);
    const auto statements = std::span(request.statements).first(request.statement_count);
    const auto running = std::ranges::find_if(statements, &PendingStatement::run_id);
    const PendingStatement& statement = running == statements.end() ? statements[0] : *running;
    queries.push_back({id, abbreviate_query(statement.text), std::nullopt, now - receive_time,
                       runner_.is_low_priority(statement.run_id)});
    if (request.outcome == EpochOutcome::kChosen)
      queries.back().epoch = request.response.label.epoch;
  }
  return queries;
}

bool QueryCoordinator::cancel_query(std::uint64_t id) {
  Request* request = requests_.find_object(id);
  if (request == nullptr) return false;
  abort_request(id, *request, make_error(ErrorCode::kCancelled, "an operator cancelled the query"));
  return true;
}

void QueryCoordinator::write_metrics(MetricWriter& writer) const {
  writer.add_gauge("queries_pending", "Queries that are waiting or executing.",
                   pending_statement_count_.get_own_amount());
  writer.add_gauge("queries_queued", "Queries that wait for a concurrency slot.",
                   runner_.get_queued_count());
  writer.add_counter("query_age_waits_total",
                     "Results that waited for another server to confirm their age.",
                     age_verifier_.get_wait_count());
  writer.add_counter("query_compilations_total", "Misses of the gateway's plan cache.",
                     plan_cache_.get_compile_count());
}

}  // namespace epochgraph
