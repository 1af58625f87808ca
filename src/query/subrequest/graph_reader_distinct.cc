// A list with AdjacencyAccess::counts_neighbors passes on one row for all its distinct neighbors,
// or for all distinct values of the one property that it loads.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>

#include "cypher/value/zone_usage.h"
#include "graph/distinct/distinct_count.h"
#include "query/optimizer/edge_fold_planner.h"
#include "query/plan/edge_condition.h"
#include "query/subrequest/graph_reader.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;

// A scan with more distinct keys ends, and its edges become rows instead.
constexpr std::size_t kMaxKeyCount = 1 << 24;
// A count that cannot be suspended does the same after this work.
constexpr WorkBudget kMaxIndivisibleWork = 400'000;
constexpr WorkBudget kMaxSoleMatchWork = 2000;
// Each step of a count encodes the key.
constexpr std::size_t kMaxConditionKeyBytes = 16 << 10;

}  // namespace

// The other fields identify the count.
struct GraphReader::SuspendedCount {
  const AdjacencyAccess* list;
  const Snapshot* snapshot;
  NodeKey node;
  std::optional<NodeKey> neighbor;
  std::vector<Value> bounds;
  std::vector<ExcludedEdge> excluded_edges;
  DistinctCount count;
};

// The operands of an AND were successive filters: each has its own max_expression_steps, and none
// runs after one that is null.
bool GraphReader::test_edge_condition(const PlanExpression& predicate) {
  const auto is_true = [&](const PlanExpression& filter) {
    return convert_to_truth(evaluator_.evaluate_root(filter)) == true;
  };
  return predicate.opcode == Opcode::kAnd ? std::ranges::all_of(predicate.operands, is_true)
                                          : is_true(predicate);
}

bool GraphReader::scan_distinct_list(const ExpandOperator& expand, const AdjacencyAccess& list,
                                     EdgeScan& scan, const Snapshot& snapshot, ScanCursor& cursor,
                                     RowVisitor visitor) {
  const PlanExpression* predicate = find_edge_condition(expand);
  return scan_list(expand, list, scan, snapshot, cursor, {}, [&](std::uint64_t row_count) {
    return predicate == nullptr || test_edge_condition(*predicate) ? visitor(row_count)
                                                                   : context_.charge_work(kRowCost);
  });
}

bool GraphReader::has_sole_match(EdgeScan scan, const Snapshot& snapshot) {
  if (snapshot.get_catalog()->is_split(scan.node)) return false;
  scan.batch = nullptr;
  scan.folder = nullptr;
  ScanCursor cursor;
  WorkBudget budget = kMaxSoleMatchWork;
  int match_count = 0;
  snapshot.scan_edges(scan, cursor, budget, [&](const EdgeView&) { return ++match_count == 1; });
  context_.deduct_recorded_work(kMaxSoleMatchWork - budget);
  return cursor.is_done() && match_count <= 1;
}

std::optional<std::vector<EdgeExclusion>> GraphReader::list_exclusions(const EdgeScan& scan) const {
  const ScalarType id_type = context_.get_schema().get_edge_type(scan.list.edge_type).id_type;
  std::vector<EdgeExclusion> exclusions;
  if (skips_self_loop_) exclusions.push_back({scan.node, {}});
  for (const auto& [neighbor, id] : excluded_edges_)
    exclusions.push_back({neighbor, convert_to_scalar(id, id_type).value_or(Scalar())});
  for (const auto& [field, comparison, bound] : residual_ranges_) {
    if (field->kind != Kind::kId || comparison != BinaryOperator::kNotEqual) return std::nullopt;
    const std::optional<Scalar> id = convert_to_scalar(*bound, id_type);
    if (!id || id->is_null() || !are_equivalent(Value::from_scalar(*id), *bound))
      return std::nullopt;
    exclusions.push_back({std::nullopt, *id});
  }
  return exclusions;
}

std::optional<std::uint64_t> GraphReader::count_distinct(const ExpandOperator& expand,
                                                         const AdjacencyAccess& list,
                                                         const EdgeScan& scan,
                                                         const Snapshot& snapshot,
                                                         ScanCursor& cursor, WorkBudget& budget) {
  const bool is_resumed = cursor.state == kInDistinctCount;
  if (!is_resumed && cursor.state != ScanCursor::State::kStart) return std::nullopt;
  cursor.state = ScanCursor::State::kStart;
  if (!list.range_fields.empty() && list.range_fields[0].kind == Kind::kIsSoleMatch &&
      convert_to_truth(bounds_[0]) != true) {
    return std::nullopt;
  }
  const std::optional<std::vector<EdgeExclusion>> exclusions = list_exclusions(scan);
  if (!exclusions) return std::nullopt;
  const QuerySettings& settings = context_.settings;
  DistinctOptions options{
      .exclusions = *exclusions,
      .max_key_count = std::min(settings.scale_threshold(settings.scale_threshold(kMaxKeyCount)),
                                static_cast<std::size_t>(settings.max_memory_bytes) /
                                    graph_internal::KeyMultiset::kMaxBytesPerKey)};
  // The loads of a condition follow that of the count.
  const auto field = std::ranges::find_if(
      list.load_fields, [](const FieldAccess& load) { return load.kind != Kind::kAbsent; });
  if (field->kind == Kind::kProperty) {
    // Unlike their neighbors, the values of the fragments are not disjoint.
    if (snapshot.get_catalog()->is_split(scan.node)) return std::nullopt;
    options.property = field->property;
  }

  const PlanExpression* predicate = find_edge_condition(expand);
  WorkBudget condition_steps = 0;
  const auto accepts_edge = [&](const EdgeView& edge) {
    // A count cannot pause between any two edges, but rows can.
    if (condition_steps > context_.get_max_row_steps())
      throw_error(ErrorCode::kEvaluationError, "the condition of a distinct count is too slow");
    // Each edge is a row with its own limit.
    const WorkBudget step_allowance = context_.step_allowance;
    const absl::Cleanup restore_allowance = [&] {
      condition_steps += step_allowance - std::exchange(context_.step_allowance, step_allowance);
    };
    load_edge_fields(expand, list, scan, edge);
    return test_edge_condition(*predicate);
  };
  if (predicate != nullptr &&
      (bounds_.back().get_byte_size() > kMaxConditionKeyBytes || contains_map(bounds_.back())))
    return std::nullopt;
  // A window holds only results of this server's time zone rules, which the gateway then checks.
  ZoneUsage* zones = ZoneUsageScope::find_usage();
  if (predicate != nullptr && zones != nullptr &&
      !(zones->overridden_rules.empty() && zones->refused_names.empty())) {
    return std::nullopt;
  }
  const std::string condition_key = predicate != nullptr ? encode_to_string(bounds_.back()) : "";
  const EdgeCondition condition{condition_key, accepts_edge,
                                zones != nullptr ? &zones->local_zone_ids : nullptr};
  if (predicate != nullptr) options.condition = &condition;

  std::shared_ptr<SuspendedCount> suspended = std::exchange(suspended_count_, nullptr);
  const auto is_same_edge = [](const ExcludedEdge& left, const ExcludedEdge& right) {
    return left.neighbor == right.neighbor && are_equivalent(left.id, right.id);
  };
  const bool continues_count =
      is_resumed && suspended && suspended->list == &list && suspended->snapshot == &snapshot &&
      suspended->node == scan.node && suspended->neighbor == scan.neighbor &&
      std::ranges::equal(suspended->bounds, bounds_, are_equivalent) &&
      std::ranges::equal(suspended->excluded_edges, excluded_edges_, is_same_edge);
  DistinctCount new_count;
  DistinctCount& count = continues_count ? suspended->count : new_count;
  const std::uint64_t initial_row_count = count.scanned_row_count;
  // If the row has moved to another request, suspending it again might repeat that forever.
  const bool can_suspend = continues_count || !is_resumed;
  const WorkBudget max_work = can_suspend ? budget : settings.scale_threshold(kMaxIndivisibleWork);
  WorkBudget remaining_work = max_work;
  try {
    snapshot.advance_distinct_count(scan, options, count, remaining_work);
  } catch (const ErrorException& exception) {
    // The condition may have failed for an excluded edge. Otherwise a row raises the error again.
    const ErrorCode code = exception.get_error().code;
    if (code != ErrorCode::kEvaluationError && code != ErrorCode::kLimitExceeded) throw;
    return std::nullopt;
  }
  budget -= max_work - remaining_work;
  context_.edge_count += count.scanned_row_count - initial_row_count;
  if (count.is_done() || !can_suspend) return count.result;

  suspended_count_ = continues_count ? std::move(suspended)
                                     : std::make_shared<SuspendedCount>(SuspendedCount{
                                           &list, &snapshot, scan.node, scan.neighbor, bounds_,
                                           excluded_edges_, std::move(new_count)});
  // A replica of release 0.2.1 resumes with a scan from this position.
  cursor.state = kInDistinctCount;
  cursor.position = std::bit_cast<decltype(cursor.position)>(graph_internal::kMinEdgeKey);
  return std::nullopt;
}

}  // namespace epochgraph
