// The operators that read a partition: each loads its results into the frame.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "graph/snapshot.h"
#include "query/execution/column_batch.h"
#include "query/execution/evaluator.h"
#include "query/subrequest/value_ranges.h"
#include "query/subrequest/wire_format.h"

namespace epochgraph {

namespace graph_internal {
struct EdgeRows;
}

struct EdgeExclusion;
class Sink;

// Returns nullptr if the operator does not expect `label`.
const LoadNodeOperator::LabelAccess* find_label_access(const LoadNodeOperator& load, LabelId label);

// The row count of a row that is no batch of edges.
inline constexpr std::uint64_t kPlainRow = 0;

class GraphReader {
 public:
  // Called for the row in the frame. `row_count` is kPlainRow, except with
  // ExpandOperator::counts_edges. Returns false to suspend the scan.
  using RowVisitor = absl::FunctionRef<bool(std::uint64_t row_count)>;
  static constexpr std::int64_t kNeedsAllEdges = INT64_MIN / 2;
  // Where an expansion may append the rows of a whole block, instead of visiting them.
  struct BatchTarget {
    ColumnBatch* batch = nullptr;    // Null if it must visit all rows.
    std::size_t min_block_rows = 0;  // It visits the rows of a block that has fewer.
    // If the sink may stop early, a block is appended only if at least as many edges have been read
    // since ExecutionContext::edge_count had this value. That bounds the wasted reads.
    std::int64_t first_needed_edge = kNeedsAllEdges;
    std::size_t pause_row_count = 0;  // It pauses once `batch` has this many rows.
  };

  struct SortBound {
    Value value;    // Sink::find_sort_bound, or null.
    Value edge_id;  // Sink::find_tie_bound with a PushedSortKey::id_order, or null.
  };

  // The arguments outlive this object.
  GraphReader(ExecutionContext& context, Frame& frame, Evaluator& evaluator);
  ~GraphReader();

  // Lets the last expansion of `stage` pass stored aggregates to `sink`, which may be null. Follows
  // reset().
  void start(const Stage& stage, Sink* sink) {
    fold_sink_ = sink;
    for (const EdgeFold& fold : context_.plan->edge_folds) {
      if (sink == nullptr || &context_.plan->stages[fold.stage_index] != &stage) continue;
      fold_ = &fold;
      folded_expansion_ = std::get_if<ExpandOperator>(&stage.operators[fold.operator_index].action);
    }
  }

  // Call before the plan or a global slot changes.
  void reset() {
    prepared_list_ = nullptr;
    folded_expansion_ = nullptr;
    suspended_count_.reset();
    replicated_node_slot_ = kNoSlot;
    for (EdgeBatch::Column& column : context_.edge_batch.columns) reset_buffer(column.values);
  }

  // These return true once the input row is exhausted, and otherwise leave `cursor` to resume from.
  bool expand_edges(const ExpandOperator& expand, const Snapshot& snapshot, OperatorCursor& cursor,
                    const SortBound& sort_bound, const BatchTarget& target, RowVisitor visitor);
  // `sort_bound` is Sink::find_sort_bound, or null.
  bool scan_nodes(const ScanNodesOperator& scan, const Snapshot& snapshot, OperatorCursor& cursor,
                  const Value& sort_bound, RowVisitor visitor);

  // `snapshot` satisfies access.location. Returns false if the node does not exist.
  bool load_node(const LoadNodeOperator& load, const LoadNodeOperator::LabelAccess& access,
                 const Snapshot* snapshot);
  // As load_node for each of `keys`, if access.location is not kOwner. It fills one of `columns`
  // per load. Returns false if a value does not fit a ColumnBatch.
  bool try_load_copied_columns(const LoadNodeOperator::LabelAccess& access,
                               const Snapshot& snapshot, std::span<const NodeKey> keys,
                               std::span<ColumnBatch::Column> columns);
  bool is_expanding() const { return is_expanding_; }
  bool is_scanning_nodes() const { return visited_node_ != nullptr; }
  // True while a scan is visiting the node `key`, which load_node then reads without a lookup.
  bool is_visiting(const NodeKey& key) const {
    return visited_node_ != nullptr && visited_node_->get_key() == key;
  }
  // True if `key` is the node that a scan or estimate_degree has just read, and if no other
  // expansion is under way. Queueing its expansion would then overlap no cache miss.
  bool can_expand_now(const NodeKey& key) const {
    return !is_expanding_ && (is_visiting(key) || estimated_node_ == key);
  }
  void estimate_degree(const DegreeOperator& degree, const Snapshot& snapshot);

 private:
  static constexpr WorkBudget kSeekCost = 20;
  // A scan of edges never has this state.
  static constexpr auto kInDistinctCount = ScanCursor::State::kInIndex;

  struct ExcludedEdge {
    NodeKey neighbor;
    Value id;
  };
  // A range predicate that the scan cannot test exactly.
  struct ResidualRange {
    bool accepts_edge(const EdgeView& edge) const;

    const FieldAccess* field;
    BinaryOperator comparison;
    const Value* bound;
  };
  class BatchAppender;
  class StageFolder;
  struct SuspendedCount;

  void charge_copy(const Value& value) {
    if (value.get_byte_size() > sizeof(Value)) context_.charge_bytes(value.get_byte_size());
  }
  void evaluate_bounds(const std::vector<RangePredicate>& ranges, std::vector<Value>& bounds);
  // These are in graph_reader_sorted.cc, for ExpandOperator::sort_key. The first completes
  // `edge_scan_` and `filters_` for the next part of the list.
  void prepare_sorted_scan(const PushedSortKey& key, const AdjacencyAccess& list,
                           const SortBound& bound, const Snapshot& snapshot, ScanCursor& cursor);
  // True if the list is not exhausted once `cursor` is done.
  static bool has_next_pass(const ScanCursor& cursor);
  void apply_sort_bound(const PushedSortKey& key, const FieldAccess& field, const SortBound& bound);
  bool scan_list(const ExpandOperator& expand, const AdjacencyAccess& list, EdgeScan& scan,
                 const Snapshot& snapshot, ScanCursor& cursor, const BatchTarget& target,
                 RowVisitor visitor);
  // These are in graph_reader_columns.cc. They return false if a value does not fit a ColumnBatch;
  // the first then leaves `batch` unchanged.
  bool try_append_edges(const ExpandOperator& expand, const AdjacencyAccess& list,
                        graph_internal::EdgeRows& rows, ColumnBatch& batch);
  bool try_append_field(const ExpandOperator& expand, const FieldAccess& field,
                        const graph_internal::EdgeRows& rows, std::vector<Value>& values);
  void remove_rejected_edges(graph_internal::EdgeRows& rows) const;
  // These are in graph_reader_batches.cc, for ExpandOperator::counts_edges.
  bool count_list(const ExpandOperator& expand, const AdjacencyAccess& list, EdgeScan& scan,
                  const Snapshot& snapshot, ScanCursor& cursor, RowVisitor visitor);
  bool try_count_with_exclusions(const EdgeScan& scan, const Snapshot& snapshot);
  // These are in graph_reader_distinct.cc, for AdjacencyAccess::counts_neighbors. Without a result,
  // the count is suspended if `cursor` is kInDistinctCount, and otherwise the edges must become
  // rows.
  std::optional<std::uint64_t> count_distinct(const ExpandOperator& expand,
                                              const AdjacencyAccess& list, const EdgeScan& scan,
                                              const Snapshot& snapshot, ScanCursor& cursor,
                                              WorkBudget& budget);
  // As scan_list, for the edges that pass find_edge_condition(expand).
  bool scan_distinct_list(const ExpandOperator& expand, const AdjacencyAccess& list, EdgeScan& scan,
                          const Snapshot& snapshot, ScanCursor& cursor, RowVisitor visitor);
  // For the edge whose loads are in the frame.
  bool test_edge_condition(const PlanExpression& predicate);
  // True only if `scan` has at most one edge in all partitions.
  bool has_sole_match(EdgeScan scan, const Snapshot& snapshot);
  // Nullopt if is_rejected tests more than that.
  std::optional<std::vector<EdgeExclusion>> list_exclusions(const EdgeScan& scan) const;
  Narrowing add_string_set(const FieldAccess& field, BinaryOperator comparison,
                           std::size_t range_index);
  bool prepare_filters(const ExpandOperator& expand, const AdjacencyAccess& list);
  void prepare_exclusions(const ExpandOperator& expand, const EdgeScan& scan);
  bool may_reject_edges() const {
    return skips_self_loop_ || !excluded_edges_.empty() || !residual_ranges_.empty();
  }
  bool is_rejected(const EdgeView& edge, const NodeKey& neighbor) const;
  Value read_edge_field(const ExpandOperator& expand, const EdgeScan& scan, const EdgeView& edge,
                        const FieldAccess& field) const;
  void load_edge_fields(const ExpandOperator& expand, const AdjacencyAccess& list,
                        const EdgeScan& scan, const EdgeView& edge);
  Value read_whole_node(const NodeView& node) const;
  std::optional<PropertyFilter> prepare_index_filter(const ScanNodesOperator& scan, LabelId label);

  ExecutionContext& context_;
  Frame& frame_;
  Evaluator& evaluator_;
  const NodeView* visited_node_ = nullptr;
  std::optional<NodeKey> estimated_node_;
  bool is_expanding_ = false;
  // The node slot and the property of the last read of a replicated property; a prefetching hint.
  Slot replicated_node_slot_ = kNoSlot;
  PropertyId replicated_property_;
  // ExecutionContext::expanded_list of the node before the visited one.
  std::optional<AdjacencyKey> prefetched_list_;
  std::vector<Value> index_bounds_;
  Value index_prefix_end_;
  // Of the current expansion. The filters' text points into `bounds_`.
  const AdjacencyAccess* prepared_list_ = nullptr;  // Set if they also serve its next rows.
  EdgeScan edge_scan_;  // Initializing a new one would cost as much as a short scan.
  std::vector<Value> bounds_;
  ValueRange edge_id_range_;
  TieFilter tie_filter_;
  std::vector<PropertyFilter> filters_;
  std::vector<std::vector<Scalar>> string_sets_;  // By range.
  std::vector<ResidualRange> residual_ranges_;
  std::vector<ExcludedEdge> excluded_edges_;
  bool skips_self_loop_ = false;
  bool has_sole_match_ = false;
  std::shared_ptr<SuspendedCount> suspended_count_;
  // The next two are valid if this is set.
  const ExpandOperator* folded_expansion_ = nullptr;
  const EdgeFold* fold_ = nullptr;
  Sink* fold_sink_ = nullptr;
  const std::unique_ptr<StageFolder> folder_;
};

}  // namespace epochgraph
