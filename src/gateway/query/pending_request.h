// The state of one query request in the QueryCoordinator, which reuses these objects.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "gateway/freshness/freshness_monitor.h"
#include "gateway/query/position_lists.h"
#include "gateway/query/query_admission.h"
#include "gateway/query/query_types.h"
#include "gateway/query/request_slots.h"
#include "gateway/scorer/request_preparation.h"

namespace epochgraph {

// A request may skip either wait. From the last two states it returns to kAwaitingEpoch for a newer
// schema or a fresher epoch, and to kExecuting after its age was raised.
enum class RequestState : std::uint8_t {
  kArrived,
  kAwaitingEpoch,  // Or the compilation under its catalog. Holds back the session's later requests.
  kExecuting,
  kAwaitingWitness,  // The statements have ended.
};

struct PendingStatement {
  std::string text;
  Value parameters;
  std::string name;
  std::optional<Duration> timeout;
  QueryPlanPtr plan;  // From its compilation until it starts.
  QueryPlanPtr started_plan;
  bool may_need_newer_schema = false;  // Its compilation has failed.
  std::uint64_t run_id = 0;            // Not 0 while the runner has the statement.
  std::optional<Duration> latency;     // Set when its execution ends.
  StatementUsage usage;
};

struct PendingRequest {
  RequestState state = RequestState::kArrived;
  QueryOptions options;
  SessionPtr session;
  QueryCallback callback;
  // The first `statement_count` are in use; the others keep their buffers.
  std::vector<PendingStatement> statements;
  std::size_t statement_count = 0;
  std::size_t input_bytes = 0;
  Admission admission;
  std::size_t admitted_count = 0;  // The first `statement_count`; a query set may change.
  bool has_memory_grant = true;    // See QueryAdmission::has_memory_grants.
  bool may_wait = false;           // See may_wait_for_epoch.
  std::int64_t waiting_count = 0;  // See QueryAdmission::add_waiting_statements.
  RequestPreparation preparation;
  bool is_label_always_reported = false;
  MonotonicTime receive_time;
  Epoch process_closed_epoch;  // At `receive_time`.
  // Until then, the request waits for a probe that was sent after `receive_time`.
  MonotonicTime synchronization_deadline;
  QueryResponse response;
  QueryAge age;
  int schema_restart_count = 0;  // See QueryCoordinator::try_restart_request.

  // Until has_epoch().
  EpochOutcome wait_cause = EpochOutcome::kAwaitingContact;
  // Under response.label.catalog: the statements that a worker compiles, and those that have failed
  // but that a newer schema may make valid.
  std::size_t compiling_count = 0;
  std::size_t invalid_count = 0;
  // Once they wait for that schema: when the other statements start without it.
  std::optional<MonotonicTime> schema_deadline;
  bool is_schema_unconfirmed = false;  // That deadline has passed.

  // Once has_epoch().
  MonotonicTime start_time;
  PositionLists::ListPtr positions;  // With `include_positions`. The label gets them at the end.
  bool is_time_unconfirmed = false;  // See TimelineEntry.
  std::uint64_t session_index = 0;   // Session::get_begun_count after its start.
  std::size_t unfinished_count = 0;
  RequestSlots slots;
  std::size_t result_bytes = 0;

  bool has_epoch() const { return state >= RequestState::kExecuting; }
  bool is_ordered() const { return session && !options.at_epoch; }
  // Requires has_epoch(). At most the request's deadline.
  MonotonicTime get_deadline(const PendingStatement& statement) const {
    return statement.timeout ? std::min(response.deadline, start_time + *statement.timeout)
                             : response.deadline;
  }
  std::span<PendingStatement> get_statements() {
    return std::span(statements).first(statement_count);
  }
  // Whether the response, unless the whole request fails, states the epoch and its age.
  bool is_label_reported() const;

  // The transitions. They keep the session's counts of waiting and running requests.
  void await_epoch();
  void begin_execution(Epoch epoch);
  // Returns to kAwaitingEpoch after the statements have ended, unless that could break the
  // session's order.
  bool try_abandon_epoch();
  // Returns to kArrived, and frees all but `callback`, `response` and small buffers.
  void end_request(bool is_failed);
};

// The error of a request whose deadline passed before it had an epoch.
Error describe_wait_timeout(const PendingRequest& request, const ClusterView& view);

}  // namespace epochgraph
