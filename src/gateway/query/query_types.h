// Queries and their results, independent of the client's protocol.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "cypher/value/value.h"
#include "model/catalog.h"
#include "query/coordinator/query_execution.h"

namespace epochgraph {

struct StreamSeq {
  std::string stream;
  std::uint64_t seq = 0;
  bool operator==(const StreamSeq&) const = default;
};

// One client connection. Its queries get non-decreasing epochs in the order of the calls of
// QueryFrontend::execute_queries, also while several are in flight.
class Session;
using SessionPtr = std::shared_ptr<Session>;

// The options of docs/http-api.md.
struct QueryOptions {
  Duration timeout = 5s;
  std::optional<Epoch> min_epoch;
  std::vector<StreamSeq> min_positions;
  std::optional<Duration> max_staleness;
  std::optional<Epoch> at_epoch;
  bool include_positions = false;
  // With `at_epoch`: `max_staleness` chose that epoch, for an earlier query of the transaction.
  bool had_max_staleness = false;
  // If not empty, exactly these sources count toward the age.
  std::vector<std::string> fresh_sources;
};

struct Statement {
  // `text` and `name` are valid only during the call of QueryFrontend::execute_queries.
  std::string_view text;
  Value parameters;       // A map, or null for none.
  std::string_view name;  // Labels its StatementRecord. May be empty.
  // Counts from the choice of the request's epoch. A statement that exceeds it fails alone.
  std::optional<Duration> timeout;
};

// What a statement has used. A cancelled sub-request counts up to its last ReadDeferred.
struct StatementUsage {
  Duration cpu_time{};  // Of its execution, on the gateway and on storage servers.
  std::uint64_t edge_count = 0;
};

// The end of one statement of an admitted request. The views are valid only during the call.
struct StatementRecord {
  std::string_view name;
  std::string_view text;
  std::optional<ErrorCode> error_code;
  std::optional<Duration> latency;  // From the choice of the epoch. Absent if it never started.
  StatementUsage usage;
  std::string_view query_set_name;  // Empty unless the request names a set.
};
// Called on the event loop, before the request's callback.
using StatementObserver = absl::AnyInvocable<void(const StatementRecord&)>;

// Events that are applied, exactly once for `request_id`, before a request's statements run.
struct RequestEvents {
  std::string json;  // A non-empty array of events without seq.
  std::string request_id;
  TimestampMs request_time = 0;
};

// The acknowledgement of RequestEvents.
struct EventReceipt {
  std::uint64_t position = 0;       // Of the last event, in kRequestStream.
  std::uint64_t skipped_count = 0;  // All events, if an earlier attempt has applied them.
  std::optional<std::uint64_t> suppressed_count;  // Absent if it is unknown.
};

struct QuerySet;

struct QueryRequest {
  // All read one epoch. With no statement the request only resolves an epoch, which a
  // transaction then passes as `at_epoch`.
  absl::InlinedVector<Statement, 1> statements;
  QueryOptions options;
  SessionPtr session;  // Null for a request that is ordered with no other.
  // Whether the client sees the label even if every statement fails. Only an epoch that the
  // client sees binds its session.
  bool is_label_always_reported = false;
  // When the request reached this process; the timeout counts from here. Default: now.
  std::optional<MonotonicTime> arrival_time;
  // If not empty, `statements` is, and the set's queries run with `query_set_parameters`.
  std::string query_set_name;
  Value query_set_parameters;
  std::optional<RequestEvents> events;
};

struct SnapshotLabel {
  Epoch epoch;
  TimestampMs epoch_time = 0;
  std::int64_t age_ms = 0;
  bool is_closed = true;
  std::vector<StreamSeq> positions;        // Sorted by stream; only with `include_positions`.
  CatalogPtr catalog;                      // Names the labels, types and properties of the values.
  std::vector<std::string> fresh_sources;  // As in the options.
  // Positive if the statements read at an unconfirmed time, this long after `epoch_time`.
  std::int64_t time_offset_ms = 0;

  TimestampMs get_read_time() const { return epoch_time + time_offset_ms; }
};

struct StatementResult : QueryResult {
  QueryPlanPtr plan;  // Owns `columns`.
};

struct QueryResponse {
  SnapshotLabel label;
  // One for each statement.
  absl::InlinedVector<Result<StatementResult>, 1> results;
  MonotonicTime deadline;                     // For a caller that takes long to encode the results.
  std::shared_ptr<const QuerySet> query_set;  // The definition that ran, if the request named one.
  std::optional<EventReceipt> receipt;
};

// Fails if no epoch could be chosen. A statement's own error is in QueryResponse::results.
using QueryCallback = absl::AnyInvocable<void(Result<QueryResponse>)>;

inline constexpr std::size_t kMaxListedQueryCount = 1000;

struct RunningQuery {
  std::uint64_t id = 0;
  std::string text;
  std::optional<Epoch> epoch;  // Absent while the query waits for its epoch.
  Duration elapsed{};
  bool is_low_priority = false;
};

}  // namespace epochgraph
