// The coordinator's side of one query. It does no I/O: the caller delivers each sub-request to any
// replica of its partition that has the query's epoch, and may retry or hedge it.
//
//   execution.start(plan, parameters, snapshot);
//   after start() and after each add_reply(), until kFinished or kFailed:
//     state = execution.run(budget);
//     for (SubRequest& request : execution.get_new_requests()) send(request);
//     if (state == kRunnable) call run() again in a later slice
//
// Threads: one, that of the plan. An object can run one query after another and then reuses its
// buffers, so callers should keep a pool of them.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/work_budget.h"
#include "cypher/value/value.h"
#include "query/plan/plan_cache.h"
#include "query/query_settings.h"

namespace epochgraph {

struct QuerySnapshot {
  Epoch epoch;
  TimestampMs epoch_time = 0;
  std::int64_t age_ms = 0;
  std::uint64_t random_seed = 0;  // Of rand(). It should differ between executions.
  // Added to `epoch_time` for the current time and for the expiry of edges. Not negative.
  std::int64_t time_offset_ms = 0;
};

struct SubRequest {
  std::uint32_t id = 0;  // Counts from 0 within one query.
  PartitionId partition;
  std::string bytes;  // For FragmentExecution. The caller may move from it.
};

struct QueryCounters {
  std::uint32_t round_count = 0;  // The longest chain of dependent sub-requests.
  std::uint32_t sub_request_count = 0;
  std::uint64_t edge_count = 0;  // Edges that adjacency scans returned.
  std::uint64_t node_count = 0;  // Nodes that were read at their owners.
  std::uint64_t request_bytes = 0;
  std::uint64_t reply_bytes = 0;
};

enum class ExecutionState : std::uint8_t {
  kRunnable,  // The budget ran out.
  kWaiting,   // For a reply.
  kFinished,  // Outstanding sub-requests are no longer needed.
  kFailed,
};

// On an event loop, a long evaluation is not started; see QueryExecution::needs_worker.
enum class ExecutionThread : std::uint8_t { kWorker, kEventLoop };

// Every node in `values` is loaded. The values own their data and may outlive the execution.
struct QueryResult {
  std::span<const std::string> columns;  // Points into the plan.
  std::vector<Value> values;             // Row after row.
  Value profile;  // For PROFILE, a map of the counters and the plan; otherwise null.

  std::size_t get_row_count() const { return values.size() / columns.size(); }
  std::span<const Value> get_row(std::size_t index) const {
    return std::span(values).subspan(index * columns.size(), columns.size());
  }
};

class QueryExecution {
 public:
  // `settings` outlives this object.
  explicit QueryExecution(const QuerySettings& settings,
                          ExecutionThread thread = ExecutionThread::kWorker);
  ~QueryExecution();

  // `plan` was compiled for the catalog of snapshot.epoch. `parameters` is a map or null. An error
  // is reported by the next run(). Discards the previous query. Unless `has_memory_grant`, the
  // query needs spare memory from its first byte on, instead of only beyond kMemoryGrantBytes.
  void start(QueryPlanPtr plan, const Value& parameters, const QuerySnapshot& snapshot,
             bool has_memory_grant = true);
  // Performs about `work_budget` units of work.
  ExecutionState run(WorkBudget work_budget);
  // The sub-requests that the last run() produced. Valid until the next run().
  std::span<SubRequest> get_new_requests();
  // Copies `bytes`. Replies may come in any order; a repeated or obsolete one is ignored. Returns
  // false if the caller should skip run(): small replies are processed together, once their round
  // is complete, because the query's state has left the CPU cache by the time that each arrives.
  bool add_reply(std::uint32_t request_id, std::string_view bytes);
  // Unless `status` is ok, discards the query's state. The next run() then reports that error.
  void fail_on_error(const Status& status);
  // Once another thread sets `flag`, a long evaluation ends early. It outlives this object.
  void set_cancellation_flag(const std::atomic<bool>& flag);
  // Releases the query's plan, rows and large buffers.
  void clear();
  // After clear(), a query that held millions of rows has yet to free them. This frees some, and
  // returns true once none are left. run() and the destructor also free them.
  bool free_garbage(WorkBudget work_budget);

  QueryResult& get_result();       // After kFinished.
  const Error& get_error() const;  // After kFailed.
  // After kFailed: the query is valid so far, and must start again with ExecutionThread::kWorker.
  bool needs_worker() const;
  const QueryCounters& get_counters() const;
  // True from the start for a plan with a scan, otherwise after settings.expensive_work_units.
  // The query and its further sub-requests should then run at lower priority.
  bool is_expensive() const { return is_expensive_; }

 private:
  class Implementation;
  struct StoredReply {
    std::uint32_t request_id = 0;
    std::string bytes;
  };

  std::unique_ptr<Implementation> implementation_;
  // add_reply and is_expensive read only these members.
  bool has_memory_grant_ = true;
  bool is_expensive_ = false;
  std::uint32_t awaited_count_ = 0;  // The replies after which run() is due.
  bool may_stop_early_ = false;      // A reply with rows may finish the query.
  std::size_t inbox_bytes_ = 0;
  absl::InlinedVector<StoredReply, 4> inbox_;
};

}  // namespace epochgraph
