// Runs the rows of one stage on one server.
//
// A row passes through the operators in the frame, until it reaches one that yields several rows or
// reads a partition. It then waits in that operator's queue, or is forwarded if the partition is
// elsewhere. The last non-empty queue runs first, which bounds the queues, and rows that wait
// together have their cache misses overlapped. To make them more, an earlier queue first finishes
// the rows whose data is already in the cache.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

#include "query/execution/evaluator.h"
#include "query/execution/hash_index.h"
#include "query/execution/row_buffer.h"
#include "query/execution/sink.h"
#include "query/subrequest/graph_reader.h"
#include "query/subrequest/wire_format.h"

namespace epochgraph {

class PipelineHost : public SubqueryResolver {
 public:
  // Sends the encoded `row` (see RowEncoder) to another server.
  virtual void forward_row(Destination destination, std::string_view row) = 0;
};

class Pipeline {
 public:
  // The arguments outlive this object.
  Pipeline(ExecutionContext& context, Frame& frame, PipelineHost& host);

  // Without a `sink`, finished rows go to the coordinator.
  void start(const Stage& stage, Sink* sink);
  // Until the next start(), a row with a long evaluation continues on the coordinator. Only for the
  // stage that the coordinator is running.
  void forward_long_rows() { forwards_long_rows_ = true; }
  void replace_sink(Sink* sink) { sink_ = sink; }
  void clear();

  // Passes the frame's row to an operator, or to the sink. See Sink::count_rows for `row_count`.
  void push_row(std::uint32_t operator_index, std::uint64_t row_count = kPlainRow);
  // Queues the frame's row, which a sub-request addressed to the local `partition`.
  void accept_row(const DecodedRow& row, PartitionId partition);
  // Works until the context's budget is spent. Returns true if no row is left to run at the
  // operators from `first_index`; the rows of earlier ones wait.
  bool run(std::uint32_t first_index = 0);
  bool has_queued_rows() const { return !pending_indexes_.empty(); }

  // While `is_shared`, run() returns false instead of prefetching for a few rows, and is_stalled()
  // is then true. The caller prefetches the keys of several pipelines together.
  void share_prefetching(bool is_shared) { shares_prefetching_ = is_shared; }
  bool is_stalled() const { return stalled_state_ != nullptr; }
  // Appends the nodes that the next rows read, unless they have been prefetched.
  void take_prefetch_keys(std::vector<PrefetchKey>& keys);

  // Forwards every queued or partly processed row as a deferred row.
  void defer_rows();

  // On the coordinator, a row whose expression lacks a subquery result waits for retry_rows.
  bool has_suspended_rows() const { return suspended_row_count_ > 0; }
  // Requires that run() has returned true.
  void retry_suspended_rows();

  Evaluator& get_evaluator() { return evaluator_; }

 private:
  static constexpr std::uint32_t kNoState = ~std::uint32_t{0};
  // An attempt that fails costs an exception. After this many in a row, rows are forwarded untried.
  static constexpr std::uint32_t kMaxLongRowAttempts = 128;

  // A queued row is its live values, then its partition, then its encoded cursor or null.
  struct OperatorState {
    explicit OperatorState(ExecutionContext& context)
        : queue(context), suspended_rows(context), active_row(context) {}

    std::uint32_t operator_index = 0;
    bool is_pending = false;  // It is in `pending_indexes_`.
    RowBuffer queue;
    RowBuffer suspended_rows;  // In the format of `queue`.
    RowBuffer active_row;
    std::size_t dequeued_count = 0;  // For UNWIND, which takes its rows in order.
    std::size_t prefetched_count = 0;
    PartitionId active_partition;
    OperatorCursor cursor;
    Value unwound_list;
    std::uint64_t forwarded_count = 0;  // For deduplication.
    std::uint32_t tested_count = 0;
    std::uint32_t duplicate_count = 0;
  };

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
  // `forwarded_row` is the encoding of the frame's row if that leaves this server, or else empty.
  bool is_duplicate(std::uint32_t index, Deduplication deduplication,
                    std::string_view forwarded_row = {});

  OperatorState& get_state(std::uint32_t index) {
    std::uint32_t& number = state_numbers_[index];
    if (number == kNoState) {
      number = used_state_count_++;
      states_[number].operator_index = index;
    }
    return states_[number];
  }
  void mark_pending(OperatorState& state);

  OperatorState* select_next_state(std::uint32_t first_index);
  bool needs_prefetch(const OperatorState& state) const;
  void append_prefetch_keys(OperatorState& state, std::vector<PrefetchKey>& keys);
  void activate_next_row(OperatorState& state);
  bool run_active_row(std::uint32_t index);
  bool run_unwind(const UnwindOperator& unwind, std::uint32_t index);
  bool run_expand(std::uint32_t index, PartitionId partition, OperatorCursor& cursor);
  bool emit_row(std::uint32_t index, std::uint64_t row_count = kPlainRow);
  bool emit_scanned_row(std::uint32_t index, OperatorCursor& cursor);
  Value get_sort_bound(const std::optional<PushedSortKey>& key) const;
  bool is_row_obsolete() const;

  ExecutionContext& context_;
  Frame& frame_;
  PipelineHost& host_;
  Evaluator evaluator_;
  GraphReader reader_;
  const Stage* stage_ = nullptr;
  Sink* sink_ = nullptr;
  bool forwards_long_rows_ = false;
  // The last expression that was too long, and for how many consecutive rows.
  const PlanExpression* long_expression_ = nullptr;
  std::uint32_t long_row_count_ = 0;
  // Rows visit few of a plan's operators, so states are assigned in the order of their first use.
  std::vector<OperatorState> states_;
  std::vector<std::uint32_t> state_numbers_;  // By operator index, and one for the sink.
  std::uint32_t used_state_count_ = 0;
  // Increasing. No other operator has a row to run.
  absl::InlinedVector<std::uint32_t, 6> pending_indexes_;
  bool shares_prefetching_ = false;
  OperatorState* stalled_state_ = nullptr;
  std::vector<PrefetchKey> prefetch_keys_;
  std::size_t enqueued_count_ = 0;  // Since the active row last resumed.
  std::size_t suspended_row_count_ = 0;
  std::int64_t next_ordinal_ = 0;
  RowEncoder encoder_{context_};
  ByteStringSet seen_rows_;
};

}  // namespace epochgraph
