// One sub-request in execution, together with the replicas that it may read.
// Threads: the event loop's. After restart_with_own_plan, any one thread may call run_slice.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "query/subrequest/fragment_execution.h"
#include "rpc/read_messages.h"
#include "storage/reads/partition_exporter.h"
#include "storage/reads/replica_view.h"

namespace epochgraph::storage {

// An interactive read moves to the background after this many slices.
inline constexpr std::int64_t kMaxShortSliceCount = 128;

// A ReadRequest with the server's own bookkeeping.
struct AcceptedRead {
  ServerId sender;
  ReadRequest request;
  MonotonicTime deadline;
  MonotonicTime arrival_time;
};

// Returns kOk if `replica` may answer a read of `epoch`; otherwise kNotYetApplied or kExpired.
ReadStatus check_readable(const Replica& replica, Epoch epoch, bool is_epoch_closed);

class ReadExecution final : private PartitionProvider {
 public:
  ReadExecution(const QuerySettings& settings, PlanCache& plan_cache)
      : settings_(settings), fragment_(std::in_place, settings, plan_cache, get_provider()) {}

  // `snapshot` is that of the read's partition and epoch. The payload must stay valid until the
  // first run_slice returns, or until detach_read. Fails as PartitionExporter::start_page does.
  Status begin_read(const AcceptedRead& read, ReaderPin pin, const Snapshot& snapshot);
  // Prepares for slices in later iterations.
  void detach_read();
  // True for an incomplete query whose payload detach_read has kept.
  bool can_restart() const;
  // Discards the progress, and continues with a plan that shares no Value with the event loop's.
  // The next slice compiles it. This object can then serve no further read.
  void restart_with_own_plan();
  bool has_own_plan() const { return own_plan_cache_ != nullptr; }
  // Returns true once get_reply() is complete.
  bool run_slice(WorkBudget work_budget);
  // For a query, the first slice in two steps: start_fragment, then run_first_slices for several
  // reads together, before anything else runs on the event loop.
  void start_fragment() {
    has_started_ = true;
    fragment_->start(read_.request.payload, target_, catalog_);
  }
  static void run_first_slices(std::span<const std::unique_ptr<ReadExecution>> executions,
                               WorkBudget work_budget);
  bool is_fragment_done() const { return fragment_->is_done(); }
  void clear_read();

  const AcceptedRead& get_read() const { return read_; }
  std::string_view get_reply() const {
    return read_.request.kind == ReadKind::kQuery ? fragment_->get_reply() : encoded_reply_;
  }
  const Error* find_decline_reason() const { return fragment_->find_decline_reason(); }
  // Of a complete read: what the other replicas should run to keep their stored aggregates current.
  std::optional<std::string> make_warming_payload() const;
  // Requires such a payload.
  const AggregateUse& get_aggregate_use() const { return fragment_->get_aggregate_use(); }
  const Catalog& get_catalog() const { return *catalog_; }
  std::size_t get_payload_bytes() const { return read_.request.payload.size(); }
  // True if the last slice ended early, at a write latch. Such a slice does not count.
  bool is_blocked() const { return is_blocked_; }
  std::int64_t get_slice_count() const { return slice_count_; }
  // The work of the last slice, in the units of its budget.
  WorkBudget get_slice_work() const { return slice_work_; }
  // The callers time the slices.
  void add_cpu_time(Duration duration) { cpu_time_ += duration; }
  // Only for ReadKind::kQuery does it have a meaningful `edge_count`.
  ReadUsage get_usage() const {
    return {cpu_time_, std::max(fragment_->get_edge_count(), discarded_edge_count_)};
  }

 private:
  PartitionProvider& get_provider() { return *this; }
  const Partition* find_partition(PartitionId id, Epoch epoch) override;
  ReaderPriority get_latch_priority() const;
  bool run_export_slice(WorkBudget work_budget);
  void end_fragment_slice();

  const QuerySettings& settings_;
  AcceptedRead read_;
  FragmentTarget target_;
  CatalogPtr catalog_;
  std::string owned_payload_;
  bool has_started_ = false;
  bool is_blocked_ = false;
  std::int64_t slice_count_ = 0;
  WorkBudget slice_work_ = 0;
  Duration cpu_time_{};
  std::optional<ReaderPin> pin_;  // Outlives the scans in fragment_.
  std::unique_ptr<PlanCache> own_plan_cache_;
  std::uint64_t discarded_edge_count_ = 0;
  std::optional<FragmentExecution> fragment_;  // Never empty.
  // Used instead of fragment_ for ReadKind::kExport.
  std::unique_ptr<PartitionExporter> exporter_;
  std::string encoded_reply_;  // Of any kind but ReadKind::kQuery.
};

using ExecutionPtr = std::unique_ptr<ReadExecution>;

}  // namespace epochgraph::storage
