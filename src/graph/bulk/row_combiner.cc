#include "graph/bulk/row_combiner.h"

#include <algorithm>

namespace epochgraph::graph_internal {
namespace {

std::size_t count_id_values(const RowLayout& layout) {
  return layout.id_type == ScalarType::kString ? 1 : 0;
}

Scalar find_value(const BulkRow& row, const RowLayout& layout, std::size_t column) {
  for (const CompactUpdate& update : row.values.subspan(count_id_values(layout))) {
    if (layout.get_column(update.get_property()) == column) return update.get_value();
  }
  return {};
}

}  // namespace

// Input that is ordered by id needs only the first pass.
void sort_by_key(std::span<BulkRow> rows) {
  const auto is_less = [](const BulkRow& left, const BulkRow& right) {
    const std::strong_ordering order = left.key <=> right.key;
    return order != 0 ? order < 0 : left.values.data() < right.values.data();
  };
  if (!std::ranges::is_sorted(rows, is_less)) std::ranges::sort(rows, is_less);
}

std::span<const PropertyUpdate> RowCombiner::combine_node_rows(LabelId label,
                                                               std::span<const BulkRow> rows) {
  properties_.clear();
  for (const BulkRow& row : rows) merge_updates(schema_.get_label(label).properties, row.values);
  return properties_;
}

std::span<const BulkRow> RowCombiner::combine_edge_rows(EdgeTypeId edge_type,
                                                        const RowLayout& layout,
                                                        std::span<BulkRow> rows) {
  const bool has_rules = needs_merger(schema_.get_edge_type(edge_type).properties);
  sort_by_key(rows);
  std::size_t count = 0;
  bool has_times = false;
  for (std::size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
    BulkRow row = rows[begin];
    while (end < rows.size() && rows[end].key == row.key) ++end;
    if (end - begin > 1 || has_rules)
      row.values = combine_values(edge_type, layout, rows.subspan(begin, end - begin));
    if (layout.ttl &&
        is_expired(layout, find_value(row, layout, layout.get_column(layout.ttl->property)))) {
      continue;
    }
    if (layout.time_column != 0 && is_wide_id(row.key.id)) {
      const Scalar time = find_value(row, layout, layout.time_column);
      row.key.time = get_key_time(row.key.id, {time.bits, time.is_null()});
      has_times = true;
    }
    rows[count++] = row;
  }
  if (has_times) sort_by_key(rows.first(count));
  return rows.first(count);
}

std::span<CompactUpdate> RowCombiner::combine_values(EdgeTypeId edge_type, const RowLayout& layout,
                                                     std::span<const BulkRow> rows) {
  const std::size_t id_count = count_id_values(layout);
  properties_.clear();
  for (const BulkRow& row : rows) {
    if (layout.ttl && is_expired(layout, get_property(layout.ttl->property))) properties_.clear();
    merge_updates(schema_.get_edge_type(edge_type).properties, row.values.subspan(id_count));
  }
  const std::span<CompactUpdate> values = bucket_.allocate_values(id_count + properties_.size());
  std::copy_n(rows.front().values.begin(), id_count, values.begin());
  for (std::size_t index = 0; index < properties_.size(); ++index)
    values[id_count + index] = CompactUpdate(properties_[index]);
  return values;
}

void RowCombiner::merge_updates(const std::vector<PropertyDefinition>& definitions,
                                std::span<const CompactUpdate> updates) {
  updates_.clear();
  for (const CompactUpdate& update : updates)
    updates_.push_back({update.get_property(), update.get_value()});
  // No value is older than its rule, so the result points to no string of the merger.
  const std::span<const PropertyUpdate> overwrites = merger_.resolve_updates(
      definitions, updates_, [this](PropertyId property) { return get_property(property); });
  merged_.clear();
  // Of equal properties, set_union takes that of its first range.
  std::ranges::set_union(overwrites, properties_, std::back_inserter(merged_), {},
                         &PropertyUpdate::property, &PropertyUpdate::property);
  std::erase_if(merged_, [](const PropertyUpdate& update) { return update.value.is_null(); });
  properties_.swap(merged_);
}

Scalar RowCombiner::get_property(PropertyId property) const {
  const auto found = std::ranges::lower_bound(properties_, property, {}, &PropertyUpdate::property);
  return found != properties_.end() && found->property == property ? found->value : Scalar{};
}

bool RowCombiner::is_expired(const RowLayout& layout, const Scalar& ttl_value) const {
  return !layout.make_ttl_filter(timestamp_).accepts_cell({ttl_value.bits, ttl_value.is_null()});
}

}  // namespace epochgraph::graph_internal
