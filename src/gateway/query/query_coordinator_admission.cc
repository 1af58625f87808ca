// The checks by which a QueryCoordinator refuses a request on arrival.
#include "gateway/deadline.h"
#include "gateway/query/query_coordinator.h"

namespace epochgraph {
namespace {

// A request is refused on arrival while the queue's delay exceeds this fraction of its timeout.
constexpr int kQueueDelayDivisor = 8;
// This fraction of the limits on pending queries is reserved for cheap ones.
constexpr int kReserveDivisor = 16;

}  // namespace

void QueryCoordinator::share_limits_with(const QueryCoordinator& other) {
  pending_statement_count_.share_total_with(other.pending_statement_count_);
  pending_bytes_.share_total_with(other.pending_bytes_);
  runner_.share_limits_with(other.runner_);
}

Status QueryCoordinator::check_request(const QueryRequest& input, std::size_t input_bytes,
                                       MonotonicTime now) {
  const QueryOptions& options = input.options;
  if (options.at_epoch &&
      (options.min_epoch || options.max_staleness || !options.min_positions.empty())) {
    return make_error(
        ErrorCode::kInvalidRequest,
        "at_epoch cannot be combined with min_epoch, min_positions or max_staleness_ms");
  }
  if (std::ssize(input.statements) > settings_.max_statements_per_request) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the request has {} queries; max_statements_per_request is {}",
                      input.statements.size(), settings_.max_statements_per_request);
  }
  // Without load, the statements' costs make no difference.
  if (runner_.get_queued_count() == 0 &&
      check_load(CostClass::kUnknown, options.timeout, input_bytes, now))
    return {};
  for (const Statement& statement : input.statements) {
    RETURN_IF_ERROR(
        check_load(runner_.predict_cost(statement.text), options.timeout, input_bytes, now));
  }
  return check_load(CostClass::kCheap, options.timeout, input_bytes, now);
}

Status QueryCoordinator::check_load(CostClass cost, Duration timeout, std::size_t input_bytes,
                                    MonotonicTime now) const {
  if (const Duration delay = runner_.get_queue_delay(cost, now);
      delay > timeout / kQueueDelayDivisor) {
    return make_error(ErrorCode::kThrottled, "overloaded: queries wait {} ms to start",
                      convert_to_milliseconds(delay));
  }
  const std::int64_t pending_count = pending_statement_count_.get_total();
  const std::int64_t pending_bytes = pending_bytes_.get_total();
  const auto get_share = [&](std::int64_t limit) {
    return cost == CostClass::kCheap ? limit : limit - limit / kReserveDivisor;
  };
  if (pending_count >= get_share(settings_.max_pending_queries) ||
      (pending_bytes > 0 && std::cmp_greater(pending_bytes + input_bytes,
                                             get_share(settings_.max_pending_query_bytes)))) {
    return make_error(ErrorCode::kThrottled,
                      "overloaded: {} queries of {} bytes are pending (max_pending_queries, "
                      "max_pending_query_bytes)",
                      pending_count, pending_bytes);
  }
  return {};
}

bool QueryCoordinator::refuse_before_parsing(const Session& session) {
  const Duration timeout = session.get_last_timeout();
  if (runner_.get_queued_count() == 0 || timeout == 0s ||
      runner_.get_queue_delay(CostClass::kCheap, loop_.get_time()) <=
          timeout / kQueueDelayDivisor) {
    return false;
  }
  ++metrics_.query_count;
  ++metrics_.query_error_counts[get_error_name(ErrorCode::kThrottled)];
  return true;
}

}  // namespace epochgraph
