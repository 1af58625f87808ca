// An expansion with ExpandOperator::counts_edges passes on one row for many edges. The values that
// the stage aggregates go to the sink beside it, in ExecutionContext::edge_batch.
#include <algorithm>

#include "query/subrequest/graph_reader.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;

// From this degree, it is cheaper to subtract the row's matched edges than to test every edge.
constexpr std::uint64_t kMinSubtractionDegree = 128;
constexpr WorkBudget kMaxSubtractionWork = 20'000;
// A plain count reports its first edges after this much work, since the sink may need no more.
constexpr WorkBudget kFirstCountWork = 64;

// Empties the batch, and gives it a column for each property that `expand` loads from `list`.
void start_edge_batch(const ExpandOperator& expand, const AdjacencyAccess& list,
                      ExecutionContext& context) {
  EdgeBatch& batch = context.edge_batch;
  batch.edge_count = 0;
  context.edge_batch_slots.clear();
  for (std::size_t index = 0; index < expand.loads.size(); ++index) {
    const FieldAccess& field = list.load_fields[index];
    if (field.kind != Kind::kProperty) continue;
    const std::size_t position = context.edge_batch_slots.size();
    EdgeBatch::Column& column =
        position < batch.columns.size() ? batch.columns[position] : batch.columns.emplace_back();
    column.property = field.property;
    column.type = field.type;
    column.values.clear();
    context.edge_batch_slots.push_back(expand.loads[index].slot);
  }
  batch.columns.resize(context.edge_batch_slots.size());
}

void add_edge(const EdgeView& edge, EdgeBatch& batch) {
  ++batch.edge_count;
  for (EdgeBatch::Column& column : batch.columns) {
    const Scalar value = edge.get_property(column.property);
    if (!value.is_null()) column.values.push_back(value.bits);
  }
}

// Requires that `batch` includes `edge`.
void subtract_edge(const EdgeView& edge, EdgeBatch& batch) {
  --batch.edge_count;
  for (EdgeBatch::Column& column : batch.columns) {
    const Scalar value = edge.get_property(column.property);
    if (value.is_null()) continue;
    const auto listed = std::ranges::find(column.values, value.bits);
    GRAPH_CHECK(listed != column.values.end(), "a batch lacks a value of property {}",
                column.property);
    column.values.erase(listed);
  }
}

// The sink only tests the slots of the batch's row for null.
void load_batch_row(const ExpandOperator& expand, const AdjacencyAccess& list, Frame& frame) {
  if (!expand.is_target_bound) frame[expand.target] = Value::make_bool(true);
  for (std::size_t index = 0; index < expand.loads.size(); ++index) {
    frame[expand.loads[index].slot] =
        list.load_fields[index].kind == Kind::kAbsent ? Value() : Value::make_bool(true);
  }
}

}  // namespace

// Fills the batch with the whole list minus the excluded edges. Returns false if that takes too
// long for one step, since a part of the list may not include those edges.
bool GraphReader::try_count_with_exclusions(const EdgeScan& scan, const Snapshot& snapshot) {
  EdgeScan part = scan;
  part.batch = &context_.edge_batch;
  const WorkBudget max_work = context_.settings.scale_threshold(kMaxSubtractionWork);
  WorkBudget budget = max_work;
  const auto try_scan = [&](auto visit_edge) {
    ScanCursor cursor;
    snapshot.scan_edges(part, cursor, budget, [&](const EdgeView& edge) {
      visit_edge(edge, context_.edge_batch);
      return true;
    });
    return cursor.is_done();
  };
  bool is_done = try_scan(add_edge);
  part.batch = nullptr;
  const ScalarType id_type = context_.get_schema().get_edge_type(scan.list.edge_type).id_type;
  for (const auto& [neighbor, id] : excluded_edges_) {
    if (!is_done || neighbor.label != scan.list.neighbor_label) continue;
    part.neighbor = neighbor;
    part.edge_id = ValueRange::make_equal(convert_to_scalar(id, id_type).value_or(Scalar()));
    is_done = try_scan(subtract_edge);
  }
  context_.deduct_recorded_work(max_work - budget);
  return is_done;
}

// Returns true if the list is exhausted.
bool GraphReader::count_list(const ExpandOperator& expand, const AdjacencyAccess& list,
                             EdgeScan& scan, const Snapshot& snapshot, ScanCursor& cursor,
                             RowVisitor visitor) {
  EdgeBatch& batch = context_.edge_batch;
  start_edge_batch(expand, list, context_);
  const bool may_reject = may_reject_edges();
  const bool is_at_start = cursor.state == ScanCursor::State::kStart;
  const bool reports_early = is_at_start && batch.columns.empty() && scan.filters.empty();
  const WorkBudget initial_budget = std::max<WorkBudget>(
      reports_early ? std::min(context_.budget, kFirstCountWork) : context_.budget, 1);
  WorkBudget budget = initial_budget;
  if (list.counts_neighbors) {
    const std::optional<std::uint64_t> count =
        count_distinct(expand, list, scan, snapshot, cursor, budget);
    if (!count) {
      context_.deduct_recorded_work(initial_budget - budget);
      return cursor.state != kInDistinctCount &&
             scan_distinct_list(expand, list, scan, snapshot, cursor, visitor);
    }
    context_.edge_batch_slots.clear();
    batch.edge_count = *count;
    cursor.state = ScanCursor::State::kDone;
  } else if (may_reject && is_at_start && !skips_self_loop_ && residual_ranges_.empty() &&
             scan.folder == nullptr && !scan.neighbor && scan.edge_id.lower.is_null() &&
             scan.edge_id.upper.is_null() &&
             snapshot.estimate_degree(scan.node, scan.list) >=
                 context_.settings.scale_threshold(kMinSubtractionDegree)) {
    if (try_count_with_exclusions(scan, snapshot)) {
      cursor.state = ScanCursor::State::kDone;
    } else {
      start_edge_batch(expand, list, context_);
    }
  }
  if (!cursor.is_done()) {
    scan.batch = may_reject ? nullptr : &batch;
    snapshot.scan_edges(scan, cursor, budget, [&](const EdgeView& edge) {
      if (may_reject && is_rejected(edge, edge.get_neighbor())) {
        ++context_.edge_count;
      } else {
        add_edge(edge, batch);
      }
      return true;
    });
  }
  context_.deduct_recorded_work(initial_budget - budget);
  context_.charge_work(kSeekCost);
  if (!list.counts_neighbors) context_.edge_count += batch.edge_count;
  if (batch.edge_count > 0) {
    load_batch_row(expand, list, frame_);
    visitor(batch.edge_count);
  }
  return cursor.is_done();
}

}  // namespace epochgraph
