#include "gateway/query/query_admission.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/query_isolation.h"
#include "gateway/deadline.h"
#include "query/execution/execution_context.h"

namespace epochgraph {
namespace {

// A request is refused on arrival while the queue's delay exceeds this fraction of its timeout.
constexpr int kQueueDelayDivisor = 8;
// Requests that wait for one epoch join the queue together, also without an overload. So the former
// fraction bounds their projected delay, and this one the queue's own.
constexpr int kBurstDelayDivisor = 3;
// This fraction of the limits on pending queries is reserved for cheap ones.
constexpr int kReserveDivisor = 16;
constexpr std::int64_t kNonWaitingReserveDivisor = 4;
// Retries and deletes may take this fraction of those limits, in addition to them.
constexpr int kEventReserveDivisor = 16;
// Grants may take this fraction of the available memory.
constexpr int kGrantDivisor = 2;
// An upper estimate of a statement's entries in the coordinator, the runner and the response.
constexpr std::size_t kWaitingStatementBytes = 1024;

// Counts parameters that several statements share once. The statements either share their whole
// map, or have their own maps with shared values.
class ParameterCounter {
 public:
  std::size_t count_new_bytes(const Value& parameters) {
    if (is_repeated(parameters)) return sizeof(Value);
    std::size_t byte_count = parameters.get_byte_size();
    if (byte_count < kMinTrackedBytes || !parameters.is_map()) return byte_count;
    for (const MapEntry& entry : parameters.get_entries()) {
      if (is_repeated(entry.value)) byte_count -= entry.value.get_byte_size() - sizeof(Value);
    }
    return byte_count;
  }

 private:
  // The parameters of a usual request need no hash set.
  static constexpr std::size_t kMinTrackedBytes = 2048;

  bool is_repeated(const Value& value) {
    return value.get_byte_size() >= kMinTrackedBytes && value.get_reference_count() > 1 &&
           !addresses_.insert(value.get_address()).second;
  }

  absl::flat_hash_set<const void*> addresses_;
};

// Whether `timeline` has no epoch yet that `input` can read without waiting for a stall to end.
bool needs_later_epoch(const QueryRequest& input, const TimelineView& timeline) {
  if (!may_wait_for_epoch(input)) return false;
  if (input.events || !timeline.has_history()) return true;
  const QueryOptions& options = input.options;
  // With a staleness bound, a query reads an unclosed epoch or fails early.
  const Epoch readable_epoch =
      options.max_staleness ? timeline.get_newest_epoch() : timeline.get_closed_epoch();
  return options.min_epoch > readable_epoch ||
         std::ranges::any_of(options.min_positions, [&](const StreamSeq& position) {
           const std::optional<Epoch> epoch =
               timeline.find_epoch_with_position(position.stream, position.seq);
           return !epoch || *epoch > readable_epoch;
         });
}

Status check_queue_delay(Duration delay, Duration max_delay) {
  if (delay <= max_delay) return {};
  return make_error(ErrorCode::kThrottled, "overloaded: queries wait {} ms to start",
                    convert_to_milliseconds(delay));
}

}  // namespace

std::size_t compute_input_bytes(const QueryRequest& input) {
  std::size_t byte_count = 0;
  ParameterCounter counter;
  for (const Statement& statement : input.statements) {
    byte_count += statement.text.size() + statement.name.size() +
                  counter.count_new_bytes(statement.parameters);
  }
  if (input.events) byte_count += input.events->json.size();
  for (const StreamSeq& position : input.options.min_positions) {
    byte_count += sizeof(position) + position.stream.size();
  }
  for (const std::string& name : input.options.fresh_sources)
    byte_count += sizeof(std::string) + name.size();
  return byte_count;
}

bool may_wait_for_epoch(const QueryRequest& input) {
  return input.events || input.options.min_epoch || !input.options.min_positions.empty();
}

Status check_request_memory(std::size_t statement_count, std::size_t byte_count) {
  return run_isolated(
      [&] { require_spare_memory(statement_count * kWaitingStatementBytes + byte_count); });
}

QueryAdmission::QueryAdmission(const GatewaySettings& settings, const ClusterView& view,
                               StatementRunner& runner, const SharedQueryLoad& load,
                               const MemoryBudget& memory)
    : settings_(settings), view_(view), runner_(runner), memory_(memory) {
  pending_.share_totals_with(load.pending);
  event_reserve_.share_totals_with(load.event_reserve);
}

std::int64_t QueryAdmission::count_pending_statements() const {
  return pending_.statement_count.get_total() + event_reserve_.statement_count.get_total();
}

void QueryAdmission::update_grant_limit() {
  grant_limit_bytes_ = memory_.get_spare_bytes(MemoryPriority::kRequest) / kGrantDivisor;
}

bool QueryAdmission::has_memory_grants(std::size_t statement_count, std::size_t input_bytes) const {
  const auto pending_count = static_cast<std::uint64_t>(count_pending_statements());
  const auto pending_bytes = static_cast<std::uint64_t>(pending_.byte_count.get_total() +
                                                        event_reserve_.byte_count.get_total());
  return pending_count == 0 ||
         (pending_count + statement_count) * kMemoryGrantBytes + pending_bytes + input_bytes <=
             grant_limit_bytes_;
}

bool QueryAdmission::is_only_request(std::size_t statement_count) const {
  return std::cmp_less_equal(count_pending_statements(), statement_count);
}

Result<Admission> QueryAdmission::admit_request(const QueryRequest& input, std::size_t input_bytes,
                                                bool has_memory_grant, MonotonicTime now) {
  Result<Admission> admission = check_request(input, input_bytes, now);
  RETURN_IF_ERROR(admission);
  if (!has_memory_grant)
    RETURN_IF_ERROR(check_request_memory(input.statements.size() + 1, input_bytes));
  if (may_wait_for_epoch(input)) RETURN_IF_ERROR(reserve_capacity(input, now));
  PendingLoad& load = admission->uses_event_reserve() ? event_reserve_ : pending_;
  load.statement_count.add_amount(std::max<std::int64_t>(std::ssize(input.statements), 1));
  load.byte_count.add_amount(compute_pending_bytes(input_bytes));
  return admission;
}

// A request that fills the limit by itself is admitted only while no other is pending. Its whole
// size would then get all others refused.
std::int64_t QueryAdmission::compute_pending_bytes(std::size_t input_bytes) const {
  const std::int64_t limit = settings_.max_pending_query_bytes;
  return std::cmp_greater(input_bytes, limit - limit / kReserveDivisor)
             ? (limit + 1) / 2
             : static_cast<std::int64_t>(input_bytes);
}

Status QueryAdmission::reserve_capacity(const QueryRequest& input, MonotonicTime now) {
  const Duration max_delay = input.options.timeout / kQueueDelayDivisor;
  absl::InlinedVector<ProjectedQueue*, 32> queues;
  for (const Statement& statement : input.statements) {
    queues.push_back(&runner_.get_projected_queue(runner_.predict_cost(statement.text)));
    RETURN_IF_ERROR(check_queue_delay(queues.back()->get_delay(now), max_delay));
  }
  for (ProjectedQueue* queue : queues) queue->add_statement(now);
  return {};
}

void QueryAdmission::release_request(std::size_t statement_count, std::size_t input_bytes,
                                     const Admission& admission) {
  PendingLoad& load = admission.uses_event_reserve() ? event_reserve_ : pending_;
  load.statement_count.add_amount(
      -static_cast<std::int64_t>(std::max<std::size_t>(statement_count, 1)));
  load.byte_count.add_amount(-compute_pending_bytes(input_bytes));
  GRAPH_CHECK(load.statement_count.get_own_amount() >= 0 && load.byte_count.get_own_amount() >= 0,
              "a request of {} bytes releases more than is pending", input_bytes);
}

bool QueryAdmission::try_refuse_request(Duration timeout, MonotonicTime now) {
  if (!is_overloaded(timeout, now)) return false;
  record_arrival(timeout, /*is_refused=*/true, now);
  return true;
}

std::int64_t QueryAdmission::get_unfinished_count() const {
  GRAPH_CHECK(waiting_statement_count_ >= 0, "{} statements wait", waiting_statement_count_);
  return runner_.get_unfinished_count() + waiting_statement_count_;
}

bool QueryAdmission::is_overloaded(Duration timeout, MonotonicTime now) const {
  return runner_.get_load_shedder().is_limit_exceeded(get_unfinished_count(), timeout) ||
         runner_.get_queue_delay(CostClass::kCheap, now) > timeout / kQueueDelayDivisor;
}

void QueryAdmission::record_arrival(Duration timeout, bool is_refused, MonotonicTime now) {
  runner_.get_load_shedder().record_arrival(get_unfinished_count(), timeout, is_refused, now);
}

Result<Admission> QueryAdmission::check_request(const QueryRequest& input, std::size_t input_bytes,
                                                MonotonicTime now) {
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
  const Duration max_delay =
      options.timeout / (may_wait_for_epoch(input) ? kBurstDelayDivisor : kQueueDelayDivisor);
  // The present load says little about a request that first waits; see reserve_capacity.
  if (!may_wait_for_epoch(input)) {
    if (try_refuse_request(options.timeout, now)) {
      return make_error(ErrorCode::kThrottled,
                        "overloaded: {} unfinished queries are too many for a timeout of {} ms",
                        get_unfinished_count(), convert_to_milliseconds(options.timeout));
    }
    record_arrival(options.timeout, /*is_refused=*/false, now);
  }
  if (needs_later_epoch(input, view_.get_timeline())) {
    if (const Status status = check_waiting_limits(input_bytes); !status) {
      if (!input.events || !has_event_reserve(input_bytes)) return status.get_error();
      // reserve_capacity still applies the limit on the queue's delay.
      return Admission{status.get_error()};
    }
  }
  // Without load, the statements' costs make no difference.
  if (runner_.get_queued_count() == 0 &&
      check_load(CostClass::kUnknown, max_delay, input_bytes, now))
    return Admission{};
  for (const Statement& statement : input.statements) {
    RETURN_IF_ERROR(check_load(runner_.predict_cost(statement.text), max_delay, input_bytes, now));
  }
  RETURN_IF_ERROR(check_load(CostClass::kCheap, max_delay, input_bytes, now));
  return Admission{};
}

// In a stall, such requests accumulate for their whole timeout. They must leave room for others.
Status QueryAdmission::check_waiting_limits(std::size_t input_bytes) const {
  const std::int64_t pending_count = pending_.statement_count.get_total();
  const std::int64_t limit = settings_.max_pending_queries;
  if (pending_count >= limit - limit / kNonWaitingReserveDivisor) {
    return make_error(ErrorCode::kThrottled,
                      "overloaded: {} queries are pending, and a request that waits for an epoch "
                      "may use only three quarters of max_pending_queries",
                      pending_count);
  }
  return check_pending_limits(CostClass::kUnknown, input_bytes);
}

bool QueryAdmission::has_event_reserve(std::size_t input_bytes) const {
  return event_reserve_.statement_count.get_total() <
             settings_.max_pending_queries / kEventReserveDivisor &&
         std::cmp_less_equal(event_reserve_.byte_count.get_total() + input_bytes,
                             settings_.max_pending_query_bytes / kEventReserveDivisor);
}

Status QueryAdmission::check_load(CostClass cost, Duration max_delay, std::size_t input_bytes,
                                  MonotonicTime now) const {
  RETURN_IF_ERROR(check_queue_delay(runner_.get_queue_delay(cost, now), max_delay));
  return check_pending_limits(cost, input_bytes);
}

Status QueryAdmission::check_pending_limits(CostClass cost, std::size_t input_bytes) const {
  const std::int64_t pending_count = pending_.statement_count.get_total();
  const std::int64_t pending_bytes = pending_.byte_count.get_total();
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
