// A list with AdjacencyAccess::counts_neighbors passes on one row for all its distinct neighbors,
// or for all distinct values of the one property that it loads.
#include <algorithm>
#include <bit>

#include "graph/distinct/distinct_count.h"
#include "query/subrequest/graph_reader.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;

// A scan with more distinct keys ends, and its edges become rows instead.
constexpr std::size_t kMaxKeyCount = 1 << 24;
// A count that cannot be suspended does the same after this work.
constexpr WorkBudget kMaxIndivisibleWork = 400'000;
constexpr WorkBudget kMaxSoleMatchWork = 2000;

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

std::optional<std::uint64_t> GraphReader::count_distinct(const AdjacencyAccess& list,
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
  if (const auto field = std::ranges::find(list.load_fields, Kind::kProperty, &FieldAccess::kind);
      field != list.load_fields.end()) {
    // Unlike their neighbors, the values of the fragments are not disjoint.
    if (snapshot.get_catalog()->is_split(scan.node)) return std::nullopt;
    options.property = field->property;
  }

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
  snapshot.advance_distinct_count(scan, options, count, remaining_work);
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
