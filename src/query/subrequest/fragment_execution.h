// The storage server's side of one sub-request: runs its rows as far down the plan as the locally
// hosted partitions allow. It does no I/O.
//
// Evaluation errors, exceeded limits and malformed requests travel in the
// reply's bytes, and so does a plan cache miss, which QueryExecution answers with a new sub-request
// that carries the query text.
//
// Threads: one. It latches the partitions that it reads, and holds no latch between calls.
// An object can run one sub-request after another and then reuses its buffers, so callers should
// keep a pool of them.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "base/work_budget.h"
#include "graph/partials/warming_schedule.h"
#include "model/catalog.h"
#include "query/plan/plan_cache.h"
#include "query/query_settings.h"

namespace epochgraph {

class Partition;

class PartitionProvider {
 public:
  virtual ~PartitionProvider() = default;
  // Returns the hosted partition `id` if it may serve reads at `epoch`, otherwise nullptr. It
  // retains `epoch` until the execution ends.
  virtual const Partition* find_partition(PartitionId id, Epoch epoch) = 0;
};

struct FragmentTarget {
  PartitionId partition;  // The caller has checked that find_partition returns it.
  Epoch epoch;
  TimestampMs epoch_time = 0;
};

// The query text in a sub-request; empty if it carries none, or is malformed.
std::string_view find_query_text(std::string_view request);
// The hash of its query text; arbitrary if the sub-request is malformed.
PlanFingerprint find_plan_fingerprint(std::string_view request);

// The reason to decline a sub-request whose text failed to compile with `cause`.
Error make_compilation_decline(const Error& cause);

class FragmentExecution {
 public:
  // The arguments outlive this object.
  FragmentExecution(const QuerySettings& settings, PlanCache& plan_cache,
                    PartitionProvider& partitions);
  ~FragmentExecution();

  // `catalog` is that of target.epoch. `request` stays valid until the first run() returns.
  // Discards the previous sub-request.
  void start(std::string_view request, const FragmentTarget& target, const CatalogPtr& catalog);
  // Performs about `work_budget` units of work, and returns true
  // once the reply is complete. Meanwhile, partitions may apply epochs and compact. The caller
  // pins target.epoch in all hosted partitions, and abandons the sub-request (clear) if it drops
  // or replaces any of them.
  bool run(WorkBudget work_budget);
  // Does what run() does for each of `executions`, which are at most kMaxBatchSize. They take
  // turns, so that their cache misses overlap: most sub-requests have too few rows to overlap their
  // own.
  static constexpr std::size_t kMaxBatchSize = 8;
  static void run_batch(std::span<FragmentExecution* const> executions, WorkBudget work_budget);
  // True if the reply is complete.
  bool is_done() const;
  // The work of the last run(), in the units of its budget, which it may exceed.
  WorkBudget get_slice_work() const;
  // True if the last run ended early, at data that another thread has locked.
  bool is_blocked() const;
  // After run() returned true. Null unless this replica cannot serve the sub-request although
  // another may: it lacks an index or the fragment of a split node, or compiles another plan.
  const Error* find_decline_reason() const;
  // The edges that the sub-request has read so far.
  std::uint64_t get_edge_count() const;
  // After run() returned true. True if the other replicas should repeat the sub-request; see
  // graph/partials/warming_schedule.h.
  bool requests_warming() const;
  // Requires requests_warming(). The last stored aggregate that has caused it.
  const AggregateUse& get_aggregate_use() const;
  // These two require requests_warming() or !is_done().
  std::string_view get_query_text() const;
  // Returns `request`, which start() got, with the text of its query.
  std::string add_query_text(std::string_view request) const;
  // After run() returned true. Valid until start() or clear().
  std::string_view get_reply() const;
  // Releases the plan, the rows and large buffers.
  void clear();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace epochgraph
