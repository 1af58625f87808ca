#include "graph/distinct/window_shape.h"

#include <algorithm>

#include "graph/adjacency/edge_rows.h"

namespace epochgraph::graph_internal {
namespace {

// Bounds the keys that one call of collect_keys appends.
constexpr WorkBudget kMaxCollectionWork = 1000;

class BlockKeyCollector final : public BlockVisitor {
 public:
  explicit BlockKeyCollector(KeyCollector& collector) : collector_(collector) {}

  bool try_add_rows(EdgeRows& rows, WorkBudget& budget) override {
    collector_.add_rows(rows.block, rows.selection, budget);
    for (std::size_t index = rows.selection.count; index < rows.get_row_count(); ++index)
      collector_.add_row(rows.get_row(index), budget);
    return true;
  }

 private:
  KeyCollector& collector_;
};

bool is_time_filter(const DistinctRead& read, const PropertyFilter& filter) {
  return read.get_layout().get_column(filter.property) == read.get_layout().time_column;
}

bool are_filters_equal(const PropertyFilter& left, const PropertyFilter& right) {
  const auto tie_fields = [](const PropertyFilter& filter) {
    const auto& [property, range, accepts_null, values, excludes_values] = filter;
    const auto& [lower, upper, includes_lower, includes_upper] = range;
    return std::tie(property, lower, upper, includes_lower, includes_upper, accepts_null,
                    excludes_values);
  };
  return tie_fields(left) == tie_fields(right) && std::ranges::equal(left.values, right.values);
}

}  // namespace

bool DistinctRead::collect_keys(EdgeScanner& scanner, EdgeKey& position, WorkBudget& budget,
                                DistinctKeys& keys) const {
  KeyCollector collector(get_layout(), property, condition, state.catalog->id_hash_key, keys);
  BlockKeyCollector block_collector(collector);
  scanner.set_block_visitor(block_collector);
  const WorkBudget initial_budget = std::clamp<WorkBudget>(budget, 1, kMaxCollectionWork);
  WorkBudget step_budget = initial_budget;
  const bool is_done =
      scanner.scan_tree(list.tree, position, step_budget, [&](const EdgeView& edge) {
        collector.add_row(edge.get_row(), step_budget);
        return true;
      });
  budget -= initial_budget - step_budget;
  return is_done;
}

bool WindowShape::supports_read(const DistinctRead& read) {
  const EdgeScan& scan = read.scan;
  const std::optional<CellFilter> ttl = read.store.make_ttl_filter(scan.list.edge_type, read.state);
  return !scan.neighbor && scan.edge_id.lower.is_null() && scan.edge_id.upper.is_null() &&
         !read.window.range.is_empty() && (!ttl || ttl->column == read.get_layout().time_column) &&
         read.store.get_edge_order(scan.list.edge_type, read.state) == EdgeOrderHistory::kTimeOrder;
}

WindowShape::WindowShape(const DistinctRead& read)
    : property_(read.property),
      accepts_null_time_(read.window.accepts_null),
      condition_key_(read.get_condition_key()) {
  for (PropertyFilter filter : read.scan.filters) {
    if (is_time_filter(read, filter)) continue;
    filter.range.lower = copy_scalar(filter.range.lower);
    filter.range.upper = copy_scalar(filter.range.upper);
    std::vector<Scalar>& values = string_sets_.emplace_back();
    for (const Scalar& value : filter.values) values.push_back(copy_scalar(value));
    filter.values = values;
    filters_.push_back(filter);
  }
  scan_ = {.node = read.scan.node, .list = read.scan.list, .filters = filters_};
}

Scalar WindowShape::copy_scalar(const Scalar& value) {
  if (value.type != ScalarType::kString) return value;
  return Scalar::make_string(strings_.emplace_back(value.text));
}

bool WindowShape::matches_read(const DistinctRead& read) const {
  if (read.property != property_ || read.window.accepts_null != accepts_null_time_ ||
      read.get_condition_key() != condition_key_)
    return false;
  auto expected = filters_.begin();
  for (const PropertyFilter& filter : read.scan.filters) {
    if (is_time_filter(read, filter)) continue;
    if (expected == filters_.end() || !are_filters_equal(filter, *expected++)) return false;
  }
  return expected == filters_.end();
}

}  // namespace epochgraph::graph_internal
