// Collects the rows that one expansion or load yields for many input rows, and runs them through
// the next operators together. Only on a storage server.
#pragma once

#include "query/execution/batch_evaluator.h"
#include "query/execution/pipeline.h"

namespace epochgraph {

class Pipeline::BatchRunner {
 public:
  // `pipeline` outlives this object.
  explicit BatchRunner(Pipeline& pipeline);

  void clear();

  bool has_rows() const { return batch_.get_row_count() > 0; }
  bool is_full() const {
    return batch_.get_row_count() >= context_.settings.scale_threshold(ColumnBatch::kFullRowCount);
  }
  // True if the batch collects the rows of the operator `source_index`, and has room for more.
  bool accepts_rows(std::uint32_t source_index) const {
    return state_ == State::kFilling && operator_index_ == source_index + 1 && !is_full();
  }
  // The batch to which the operator `source_index` may append rows, or nullptr.
  ColumnBatch* find_open_batch(std::uint32_t source_index) {
    return accepts_rows(source_index) || (!has_rows() && try_open_batch(source_index)) ? &batch_
                                                                                       : nullptr;
  }
  // Appends the frame's row, which has passed the operator `load_index`, if there is room for it.
  // No expansion may be under way.
  bool try_collect_row(std::uint32_t load_index);
  // Requires has_rows(). Works until no row is left or the context's budget is spent. It overwrites
  // the frame, so no operator may be under way.
  void run_batch();
  // Leaves no row. Those that it has no time for continue on the coordinator.
  void defer_rows();

 private:
  enum class State : std::uint8_t { kUnused, kFilling, kInColumns, kInRows };

  // After this many consecutive failures at one operator, only every kRetryInterval-th batch tries.
  static constexpr std::uint32_t kMaxFailureCount = 4;
  static constexpr std::uint32_t kRetryInterval = 16;

  // Returns false if the rows have too many slots.
  bool try_open_batch(std::uint32_t source_index);
  // Passes the whole batch through its next operator, or changes to State::kInRows.
  void run_operator();
  void run_rows();
  // Returns false, and leaves the batch unchanged, if its rows must pass one by one.
  bool try_operator(const OperatorAction& action);
  // After a failure, these two may leave incomplete columns.
  bool try_load_nodes(const LoadNodeOperator& load);
  bool try_load_owned_nodes(const LoadNodeOperator& load,
                            const LoadNodeOperator::LabelAccess& access,
                            std::span<const NodeKey> keys, std::span<ColumnBatch::Column> columns);

  Pipeline& pipeline_;
  ExecutionContext& context_;
  Frame& frame_;
  bool awaits_latch_ = false;  // The operator that has just failed runs again in the next slice.
  State state_ = State::kUnused;
  std::uint32_t operator_index_ = 0;  // The next operator of all rows.
  std::uint32_t failed_index_ = 0;
  std::uint32_t failure_count_ = 0;
  std::size_t next_row_ = 0;  // In State::kInRows, the earlier rows have left.
  ColumnBatch batch_;
  std::vector<NodeKey> node_keys_;  // Of the rows, for a LoadNodeOperator.
  BatchEvaluator evaluator_;
};

}  // namespace epochgraph
