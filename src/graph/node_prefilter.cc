#include "graph/node_prefilter.h"

#include <algorithm>

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kMaxListPrefetchBytes = 512;

bool is_text_range(const ValueRange& range) {
  return range.lower.type == ScalarType::kString || range.upper.type == ScalarType::kString;
}

template <typename Predicate>
std::span<NodeRecord*> keep_records(std::span<NodeRecord*> records, Predicate predicate) {
  std::size_t count = 0;
  for (NodeRecord* record : records) {
    records[count] = record;
    count += predicate(*record) ? 1 : 0;
  }
  return records.first(count);
}

}  // namespace

SegmentFilter::SegmentFilter(const Store& store, const EpochState& state,
                             const NodePrefilter& prefilter)
    : store_(store), state_(state) {
  for (const PropertyFilter& filter : prefilter.properties) {
    property_tests_.push_back(
        {&filter, is_text_range(filter.range) ? CellRange{} : make_cell_range(filter.range)});
  }
  for (const NodePrefilter::List& list : prefilter.lists) {
    const RowLayout& layout = store.layouts[list.key.edge_type.value];
    ListTest& test = list_tests_.emplace_back(ListTest{list.key});
    for (const PropertyFilter& filter : list.filters) {
      const std::size_t column = layout.get_column(filter.property);
      if (layout.column_types[column] == ScalarType::kString) continue;
      test.filters.push_back({column, make_cell_range(filter.range), filter.accepts_null});
    }
  }
}

std::size_t SegmentFilter::select_records(std::span<NodeRecord*> records) const {
  records = keep_records(records, [&](const NodeRecord& newest) {
    const NodeRecord* record = newest.find_incarnation(state_.end);
    if (record == nullptr || !has_matching_properties(*record)) return false;
    for (const ListTest& test : list_tests_) {
      if (const AdjacencyList* list = record->find_list(test.list)) {
        list->tree.prefetch_root(kMaxListPrefetchBytes);
      }
    }
    return true;
  });
  if (list_tests_.empty()) return records.size();
  const Catalog& catalog = *state_.catalog;
  records = keep_records(records, [&](const NodeRecord& newest) {
    const NodeRecord& record = *newest.find_incarnation(state_.end);
    // The edges of a split node are in other partitions too.
    return std::ranges::any_of(
               list_tests_, [&](const ListTest& test) { return may_have_edges(record, test); }) ||
           (!catalog.split_nodes.empty() && catalog.is_split(record.key));
  });
  return records.size();
}

bool SegmentFilter::has_matching_properties(const NodeRecord& record) const {
  return std::ranges::all_of(property_tests_, [&](const PropertyTest& test) {
    const Scalar value = record.get_property(test.filter->property, store_.log, state_.end);
    if (value.type == ScalarType::kString) return is_in_range(value, test.filter->range);
    return !value.is_null() && test.cells.contains(encode_number(value));
  });
}

bool SegmentFilter::may_have_edges(const NodeRecord& record, const ListTest& test) const {
  const AdjacencyList* list = record.find_list(test.list);
  if (list == nullptr || list->tree.is_null()) return false;
  if (list->tree.is_branch() || test.filters.empty()) return true;
  const EdgeBlock& block = *list->tree.get_block();
  if (block.undo.head >= state_.end) return true;  // An old row might match.
  RowSelection selection(0, block.get_row_count());
  for (const CellFilter& filter : test.filters) {
    if (filter.range.is_empty()) return filter.accepts_null;
    block.filter_rows(filter, selection);
    if (selection.count == 0) return false;
  }
  return true;
}

}  // namespace epochgraph::graph_internal
