#include "gateway/query/query_admission.h"

#include <algorithm>

#include "gateway/deadline.h"

namespace epochgraph {
namespace {

// A request is refused on arrival while the queue's delay exceeds this fraction of its timeout.
constexpr int kQueueDelayDivisor = 8;
// This fraction of the limits on pending queries is reserved for cheap ones.
constexpr int kReserveDivisor = 16;

}  // namespace

std::size_t compute_input_bytes(const QueryRequest& input) {
  std::size_t byte_count = 0;
  for (const Statement& statement : input.statements) {
    byte_count +=
        statement.text.size() + statement.name.size() + statement.parameters.get_byte_size();
  }
  if (input.events) byte_count += input.events->json.size();
  for (const StreamSeq& position : input.options.min_positions) {
    byte_count += sizeof(position) + position.stream.size();
  }
  for (const std::string& name : input.options.fresh_sources)
    byte_count += sizeof(std::string) + name.size();
  return byte_count;
}

QueryAdmission::QueryAdmission(const GatewaySettings& settings, const StatementRunner& runner,
                               const SharedQueryLoad& load)
    : settings_(settings), runner_(runner) {
  pending_statement_count_.share_total_with(load.pending_statement_count);
  pending_bytes_.share_total_with(load.pending_bytes);
}

Status QueryAdmission::admit_request(const QueryRequest& input, std::size_t input_bytes,
                                     MonotonicTime now) {
  RETURN_IF_ERROR(check_request(input, input_bytes, now));
  pending_statement_count_.add_amount(std::max<std::int64_t>(std::ssize(input.statements), 1));
  pending_bytes_.add_amount(static_cast<std::int64_t>(input_bytes));
  return {};
}

void QueryAdmission::release_request(std::size_t statement_count, std::size_t input_bytes) {
  pending_statement_count_.add_amount(
      -static_cast<std::int64_t>(std::max<std::size_t>(statement_count, 1)));
  pending_bytes_.add_amount(-static_cast<std::int64_t>(input_bytes));
  GRAPH_CHECK(
      pending_statement_count_.get_own_amount() >= 0 && pending_bytes_.get_own_amount() >= 0,
      "a request of {} bytes releases more than is pending", input_bytes);
}

bool QueryAdmission::is_queue_too_slow(Duration timeout, MonotonicTime now) const {
  return runner_.get_queue_delay(CostClass::kCheap, now) > timeout / kQueueDelayDivisor;
}

Status QueryAdmission::check_request(const QueryRequest& input, std::size_t input_bytes,
                                     MonotonicTime now) const {
  const QueryOptions& options = input.options;
  if (options.at_epoch &&
      (options.min_epoch || options.max_staleness || !options.min_positions.empty())) {
    return make_error(
        ErrorCode::kInvalidRequest,
        "at_epoch cannot be combined with min_epoch, min_positions or max_staleness_ms");
  }
  if (input.events && options.at_epoch)
    return make_error(ErrorCode::kInvalidRequest, "at_epoch cannot be combined with events");
  if (input.events && std::ssize(input.events->json) > settings_.max_request_events_bytes) {
    return make_error(ErrorCode::kRequestTooLarge,
                      "the events have {} bytes; max_request_events_bytes is {}",
                      input.events->json.size(), settings_.max_request_events_bytes);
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

Status QueryAdmission::check_load(CostClass cost, Duration timeout, std::size_t input_bytes,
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

}  // namespace epochgraph
