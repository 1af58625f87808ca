// Runs the rows of one stage on one server.
//
// A row passes through the operators in the frame, until it reaches one that yields several rows or
// reads a partition. It then waits in that operator's queue (see RowScheduler), or is forwarded
// if the partition is elsewhere (see RowForwarder). On a storage server, most rows that an
// expansion yields pass the next operators together (see pipeline_batches.h).
#pragma once

#include <cstdint>
#include <span>

#include "base/shared_latch.h"
#include "query/execution/evaluator.h"
#include "query/execution/row_forwarder.h"
#include "query/execution/row_scheduler.h"
#include "query/execution/sink.h"
#include "query/subrequest/graph_reader.h"
#include "query/subrequest/wire_format.h"

namespace epochgraph {

class Pipeline {
 public:
  // The arguments outlive this object.
  Pipeline(ExecutionContext& context, Frame& frame, PipelineHost& host);
  ~Pipeline();

  // Without a `sink`, finished rows go to the coordinator.
  void start(const Stage& stage, Sink* sink);
  // Until the next start(), a row with a long evaluation continues on the coordinator. Only for the
  // stage that the coordinator is running.
  void forward_long_rows() { forwards_long_rows_ = true; }
  // run returns false once it has waited this long for a writer. See LocalPartitions::try_latch.
  void set_latch_wait(LatchWait wait) { latch_wait_ = wait; }
  void replace_sink(Sink* sink) { sink_ = sink; }
  void clear();

  // Passes the frame's row to an operator, or to the sink. See Sink::count_rows for `row_count`.
  void push_row(std::uint32_t operator_index, std::uint64_t row_count = kPlainRow);
  // Queues the frame's row, which a sub-request addressed to the local `partition`.
  void accept_row(const DecodedRow& row, PartitionId partition);
  // Works until the context's budget is spent. Returns true if no row is left to run at the
  // operators from `first_index`; the rows of earlier ones wait.
  bool run(std::uint32_t first_index = 0);
  // Forwards every queued or partly processed row as a deferred row.
  void defer_rows();

  RowScheduler& get_scheduler() { return scheduler_; }
  const RowScheduler& get_scheduler() const { return scheduler_; }
  Evaluator& get_evaluator() { return evaluator_; }

 private:
  class BatchRunner;

  static constexpr std::uint32_t kRowEnded = std::numeric_limits<std::uint32_t>::max();
  // An attempt that fails costs an exception. After this many in a row, rows are forwarded untried.
  static constexpr std::uint32_t kMaxLongRowAttempts = 128;

  // Each returns the index of the row's next operator, or kRowEnded.
  std::uint32_t apply_operator(const FilterOperator& filter, std::uint32_t index);
  std::uint32_t apply_operator(const AssignOperator& assign, std::uint32_t index);
  std::uint32_t apply_operator(const NumberOperator& number, std::uint32_t index);
  std::uint32_t apply_operator(const JumpOperator& jump, std::uint32_t index);
  std::uint32_t apply_operator(const UnwindOperator& unwind, std::uint32_t index);
  std::uint32_t apply_operator(const ScanNodesOperator& scan, std::uint32_t index);
  std::uint32_t apply_operator(const LoadNodeOperator& load, std::uint32_t index);
  std::uint32_t apply_operator(const ExpandOperator& expand, std::uint32_t index);
  std::uint32_t apply_operator(const DegreeOperator& degree, std::uint32_t index);
  // The parts of those that need the evaluator.
  std::uint32_t evaluate_filter(const FilterOperator& filter, std::uint32_t index);
  std::uint32_t evaluate_assignments(const AssignOperator& assign, std::size_t assigned_count,
                                     std::uint32_t index);

  // Returns false if the evaluation is too long for a storage server, and the row must continue at
  // operator `index` on the coordinator. `assigned` has been executed for the row already.
  bool evaluate_in_operator(const PlanExpression& expression, std::uint32_t index, Value& result,
                            std::span<const SlotAssignment> assigned = {}) {
    if (forwards_long_rows_) {
      const bool is_repeated = &expression == long_expression_;
      if (!is_repeated || long_row_count_ < kMaxLongRowAttempts) {
        if (evaluator_.try_evaluate(expression, result)) {
          if (is_repeated) long_row_count_ = 0;
          return true;
        }
        long_expression_ = &expression;
        long_row_count_ = is_repeated ? long_row_count_ + 1 : 1;
      }
      if (can_restart_operator(index, assigned)) return false;
    }
    result = evaluator_.evaluate_root(expression);
    return true;
  }
  bool can_restart_operator(std::uint32_t index, std::span<const SlotAssignment> assigned) const;
  std::uint32_t suspend_row(std::uint32_t index);
  std::uint32_t route_row(std::uint32_t index, PartitionId partition);
  std::uint32_t broadcast_row(std::uint32_t index);
  std::uint32_t forward_row(std::uint32_t index, Destination destination);
  std::uint32_t enqueue_row(std::uint32_t index, PartitionId partition,
                            const OperatorCursor* cursor = nullptr);

  // Any local partition, for the properties of which each has a copy.
  const Snapshot* find_copy_snapshot(LatchWait wait);  // Null after a timeout.

  bool run_active_row(OperatorQueue& queue);
  bool run_unwind(const UnwindOperator& unwind, std::uint32_t index,
                  OperatorQueue::Progress& progress);
  bool run_expand(std::uint32_t index, PartitionId partition, OperatorCursor& cursor);
  GraphReader::BatchTarget find_batch_target(const ExpandOperator& expand, std::uint32_t index);
  // For a row that has passed the LoadNodeOperator `index`, and whose successors will too. Returns
  // the index of its next operator, or kRowEnded if it has joined a batch.
  std::uint32_t collect_loaded_row(std::uint32_t index);
  bool emit_row(std::uint32_t index, std::uint64_t row_count = kPlainRow);
  bool emit_scanned_row(std::uint32_t index, OperatorCursor& cursor);
  Value get_sort_bound(const std::optional<PushedSortKey>& key) const;
  bool is_row_obsolete();

  ExecutionContext& context_;
  Frame& frame_;
  Evaluator evaluator_;
  GraphReader reader_;
  const Stage* stage_ = nullptr;
  Sink* sink_ = nullptr;
  bool forwards_long_rows_ = false;
  bool uses_batches_ = false;
  LatchWait latch_wait_ = LatchWait::kLong;
  // The last expression that was too long, and for how many consecutive rows.
  const PlanExpression* long_expression_ = nullptr;
  std::uint32_t long_row_count_ = 0;
  std::size_t enqueued_count_ = 0;  // Since the active row last resumed.
  // The LoadNodeOperator whose rows join a batch, if there is one.
  std::optional<std::uint32_t> collected_load_;
  // ExecutionContext::edge_count at start(), or when a row was last found obsolete.
  std::uint64_t satisfied_edge_count_ = 0;
  std::int64_t next_ordinal_ = 0;
  RowScheduler scheduler_;
  RowForwarder forwarder_;
  std::unique_ptr<BatchRunner> batches_;  // Null on the coordinator, and until the first start().
};

}  // namespace epochgraph
