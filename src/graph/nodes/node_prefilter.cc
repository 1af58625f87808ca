#include "graph/nodes/node_prefilter.h"

#include <algorithm>
#include <cstring>

namespace epochgraph::graph_internal {
namespace {

// How many nodes a prefetch precedes its use.
constexpr std::size_t kLookahead = 12;

// A fixed number of lines, because a loop over the real size would be mispredicted.
void prefetch_object_start(const void* address) {
  const auto start = reinterpret_cast<std::uintptr_t>(address);
#pragma GCC unroll 4
  for (const std::size_t offset : {0, 64, 128, 176}) {
    __builtin_prefetch(reinterpret_cast<const void*>(start + offset));
  }
  asm volatile("");  // See prefetch_bytes.
}

// The first 8 bytes, in the order of IndexKey::order. `text` is in an arena.
std::int64_t read_text_prefix(std::string_view text) {
  std::uint64_t word = 0;
  std::memcpy(&word, text.data(), sizeof(word));
  const std::size_t size = std::min(text.size(), sizeof(word));
  const std::uint64_t mask = ~(~std::uint64_t{0} >> (4 * size) >> (4 * size));
  return static_cast<std::int64_t>(__builtin_bswap64(word) & mask) ^ kMinCell;
}

}  // namespace

SegmentFilter::SegmentFilter(const Store& store, const EpochState& state, const NodeTable& table,
                             const NodePrefilter& prefilter)
    : state_(state), table_(table) {
  for (const PropertyFilter& filter : prefilter.properties) {
    const auto [first, last] = IndexKey::make_bounds(filter.range);
    PropertyTest& test =
        property_tests_.emplace_back(PropertyTest{&filter, {first.order, last.order}});
    test.has_bounds = !filter.range.lower.is_null() || !filter.range.upper.is_null();
    for (const Scalar& value : filter.values)
      test.value_cells.push_back(IndexKey::make_key(value, {}).order);
  }
  std::ranges::sort(property_tests_, {},
                    [](const PropertyTest& test) { return test.filter->property; });
  for (const NodePrefilter::List& list : prefilter.lists) {
    const RowLayout& layout = store.layouts[list.key.edge_type.value];
    ListTest& test = list_tests_.emplace_back(ListTest{list.key});
    if (layout.id_type == ScalarType::kInt &&
        !(list.edge_id.lower.is_null() && list.edge_id.upper.is_null())) {
      test.filters.push_back({kEdgeIdColumn, make_cell_range(list.edge_id)});
    }
    for (const PropertyFilter& filter : list.filters) {
      const std::size_t column = layout.get_column(filter.property);
      if (layout.column_types[column] == ScalarType::kString) continue;
      test.filters.push_back({column, make_cell_range(filter.range), filter.accepts_null});
    }
    for (const PropertyId property : list.text_properties) {
      test.text_columns.push_back(layout.get_column(property));
    }
  }
}

std::size_t SegmentFilter::select_records(std::span<NodeRecord*> records) const {
  for (const NodeRecord* record : records.first(std::min(kLookahead, records.size()))) {
    prefetch_object_start(record);
  }
  // records[0, selected_count) have passed all tests, and [tested_count, pending_count) wait for
  // their lists.
  std::size_t selected_count = 0;
  std::size_t tested_count = 0;
  std::size_t pending_count = 0;
  const auto test_lists = [&] {
    NodeRecord* newest = records[tested_count++];
    records[selected_count] = newest;
    selected_count += may_have_edges(*table_.find_incarnation(*newest, state_.end)) ? 1 : 0;
  };
  for (std::size_t index = 0; index < records.size(); ++index) {
    prefetch_object_start(records[std::min(index + kLookahead, records.size() - 1)]);
    const NodeRecord* record = table_.find_incarnation(*records[index], state_.end);
    if (record == nullptr || !may_match_properties(*record)) continue;
    records[pending_count++] = records[index];
    if (list_tests_.empty()) continue;
    for (const ListTest& test : list_tests_) {
      if (const AdjacencyList* list = record->find_list(test.list)) {
        prefetch_object_start(list->tree.get_address());
      }
    }
    if (pending_count - tested_count > kLookahead) test_lists();
  }
  if (list_tests_.empty()) return pending_count;
  while (tested_count < pending_count) test_lists();
  return selected_count;
}

inline bool SegmentFilter::may_match_properties(const NodeRecord& record) const {
  // An old value might match.
  if (property_tests_.empty() || record.undo.head >= state_.end) return true;
  std::string_view properties = record.get_properties();
  return std::ranges::all_of(property_tests_, [&](const PropertyTest& test) {
    const Scalar value = seek_property(properties, test.filter->property);
    if (value.is_null()) return test.filter->accepts_null;
    const bool is_string = value.type == ScalarType::kString;
    const std::int64_t cell = is_string ? read_text_prefix(value.text) : encode_number(value);
    return test.cells.contains(cell) &&
           (test.value_cells.empty() || std::ranges::count(test.value_cells, cell) > 0) &&
           (!is_string || !test.has_bounds || is_in_range(value, test.filter->range));
  });
}

inline bool SegmentFilter::may_have_edges(const NodeRecord& record) const {
  for (const ListTest& test : list_tests_) {
    const AdjacencyList* list = record.find_list(test.list);
    if (list == nullptr || list->tree.is_null()) continue;
    if (list->tree.is_branch() || may_have_rows(*list->tree.get_block(), test)) return true;
  }
  // The edges of a split node are in other partitions too.
  return !state_.catalog->split_nodes.empty() && state_.catalog->is_split(record.key);
}

inline bool SegmentFilter::may_have_rows(const EdgeBlock& block, const ListTest& test) const {
  if (test.filters.empty() && test.text_columns.empty()) return true;
  if (block.undo.head >= state_.end) return true;  // An old row might match.
  RowSelection selection = all_rows_;
  selection.count = block.get_row_count();
  for (const CellFilter& filter : test.filters) {
    if (filter.range.is_empty()) return filter.accepts_null;
    block.filter_rows(filter, selection);
    if (selection.count == 0) return false;
  }
  for (const std::size_t column : test.text_columns) block.prefetch_text(column, selection);
  return true;
}

}  // namespace epochgraph::graph_internal
