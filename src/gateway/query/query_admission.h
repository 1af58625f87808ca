// Decides on arrival whether a query request is accepted, and counts those that are pending.
// Threads: the event loop's.
#pragma once

#include <optional>

#include "gateway/query/statement_runner.h"
#include "gateway/view/cluster_view.h"
#include "resources/memory_budget.h"

namespace epochgraph {

std::size_t compute_input_bytes(const QueryRequest& input);
bool may_wait_for_epoch(const QueryRequest& input);
// Fails with kThrottled unless the process has spare memory for the state of `statement_count`
// waiting statements, and for `byte_count` more.
Status check_request_memory(std::size_t statement_count, std::size_t byte_count);

struct Admission {
  bool uses_event_reserve() const { return new_data_refusal.has_value(); }

  // Set for a request with events that exceeds the limits on pending queries, which throttled
  // checkouts may have filled. It must fail with this error instead of waiting for room, unless it
  // is a retry or adds no data.
  std::optional<Error> new_data_refusal;
};

class QueryAdmission {
 public:
  QueryAdmission(const GatewaySettings& settings, const ClusterView& view, StatementRunner& runner,
                 const SharedQueryLoad& load, const MemoryBudget& memory);

  // Reads the budget's last measurement, so that requests touch none of its shared state.
  void update_grant_limit();
  // Whether each statement of a new request may use kMemoryGrantBytes without asking the budget:
  // the grants of all pending statements then fit in the memory, or the request is the only one.
  bool has_memory_grants(std::size_t statement_count, std::size_t input_bytes) const;
  // Whether a pending request of `statement_count` statements is the only one of the process.
  bool is_only_request(std::size_t statement_count) const;
  // For a pending request that has waited. Requests without grants may have taken its memory.
  bool has_valid_grants(std::size_t statement_count) const {
    return is_only_request(statement_count) || has_memory_grants(0, 0);
  }
  // An accepted request is pending until release_request.
  Result<Admission> admit_request(const QueryRequest& input, std::size_t input_bytes,
                                  bool has_memory_grant, MonotonicTime now);
  void release_request(std::size_t statement_count, std::size_t input_bytes,
                       const Admission& admission);
  // Returns true, and counts a refusal, if the load rules out even a cheap request with `timeout`.
  bool try_refuse_request(Duration timeout, MonotonicTime now);
  // Call as the statements of a request begin and end a wait outside the runner, for the view
  // or for a witness, unless may_wait_for_epoch.
  void add_waiting_statements(std::int64_t count) { waiting_statement_count_ += count; }
  // Of this event loop.
  std::int64_t get_pending_count() const {
    return pending_.statement_count.get_own_amount() +
           event_reserve_.statement_count.get_own_amount();
  }

 private:
  Result<Admission> check_request(const QueryRequest& input, std::size_t input_bytes,
                                  MonotonicTime now);
  // For a request that waits for a later epoch.
  Status check_waiting_limits(std::size_t input_bytes) const;
  bool has_event_reserve(std::size_t input_bytes) const;
  // Of the process, with the event reserve.
  std::int64_t count_pending_statements() const;
  std::int64_t compute_pending_bytes(std::size_t input_bytes) const;
  std::int64_t get_unfinished_count() const;
  bool is_overloaded(Duration timeout, MonotonicTime now) const;
  void record_arrival(Duration timeout, bool is_refused, MonotonicTime now);
  Status check_load(CostClass cost, Duration max_delay, std::size_t input_bytes,
                    MonotonicTime now) const;
  Status check_pending_limits(CostClass cost, std::size_t input_bytes) const;
  // For a request that may wait for an epoch. Adds its statements to the projected queues.
  Status reserve_capacity(const QueryRequest& input, MonotonicTime now);

  const GatewaySettings& settings_;
  const ClusterView& view_;
  StatementRunner& runner_;
  const MemoryBudget& memory_;
  std::uint64_t grant_limit_bytes_ = kUnlimitedMemoryBytes;
  std::int64_t waiting_statement_count_ = 0;
  PendingLoad pending_;
  PendingLoad event_reserve_;
};

}  // namespace epochgraph
