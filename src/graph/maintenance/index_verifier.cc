#include "graph/maintenance/index_verifier.h"

#include <algorithm>

#include "graph/adjacency/edge_branch.h"

namespace epochgraph::graph_internal {
namespace {

constexpr WorkBudget kLookupCost = 30;

struct PathStep {
  const EdgeBranch* branch;
  std::size_t index;
};
using TreePath = absl::InlinedVector<PathStep, 6>;
using ColumnList = absl::InlinedVector<std::size_t, 8>;  // In increasing order.

// The SchemaPurger clears these columns without updating their ranges.
ColumnList list_dropped_columns(const EdgeTypeDefinition& type, const RowLayout& layout) {
  ColumnList columns;
  for (PropertyId property; property.value < type.properties.size(); ++property) {
    if (type.properties[property.value].is_dropped) columns.push_back(layout.get_column(property));
  }
  return columns;
}

bool has_entry(const PairSet& set, const PairSet::Entry& entry, WorkBudget& budget) {
  charge_work(budget, kLookupCost);
  return set.has_entry(entry);
}

bool has_valid_keys(const TreePath& path, const EdgeBlock& block) {
  if (block.get_row_count() == 0) return true;
  const EdgeKey first = block.get_key(0);
  const EdgeKey last = block.get_key(block.get_row_count() - 1);
  return std::ranges::all_of(path, [&](const PathStep& step) {
    return step.branch->find_child(first) == step.index &&
           step.branch->find_child(last) == step.index;
  });
}

bool has_valid_ranges(const TreePath& path, const EdgeBlock& block, const RowLayout& layout,
                      const ColumnList& dropped_columns) {
  for (std::size_t column = 0; column < layout.get_column_count(); ++column) {
    if (!EdgeBranch::has_range(column) || std::ranges::binary_search(dropped_columns, column))
      continue;
    const bool is_text = layout.column_types[column] == ScalarType::kString;
    CellRange values;
    std::size_t value_count = 0;
    block.visit_values(column, block.get_row_count(), [&](std::size_t, std::int64_t value) {
      // Of a string column, scans use only the range of the dictionary codes.
      if (!is_text || (column >= layout.first_property_column && !is_text_address(value)))
        values.include_range({value, value});
      ++value_count;
    });
    for (const auto& [branch, index] : path) {
      if (value_count < block.get_row_count() && !branch->may_have_nulls(column)) return false;
      const CellRange range = branch->get_range(index, column);
      if (!values.is_empty() && !(range.contains(values.min) && range.contains(values.max)))
        return false;
    }
  }
  return true;
}

bool has_valid_row_counts(const TreePath& path, const EdgeBlock& block) {
  std::uint64_t expected = block.get_row_count();
  for (auto step = path.rbegin(); step != path.rend(); ++step) {
    if (step->branch->children[step->index].row_count != std::exchange(expected, 0)) return false;
    for (const EdgeBranch::Child& child : step->branch->children) expected += child.row_count;
  }
  return true;
}

// Overlaps the cache misses of the lookups of the block's rows in `set`.
void prefetch_entries(const HashedPairSet& set, const EdgeBlock& block,
                      PairSet::Entry (*make_entry)(const EdgeKey&)) {
  std::array<std::int64_t, kMaxBlockRowCount> codes;
  for (std::size_t row = 0; row < block.get_row_count(); ++row)
    codes[row] = make_entry(block.get_key(row)).code;
  set.prefetch_slots(std::span(codes).first(block.get_row_count()));
}

bool has_index_entries(const ListIndex* index, const EdgeBlock& block, const RowLayout& layout,
                       WorkBudget& budget) {
  // The index of a shorter list stays in the CPU cache from one block to the next.
  constexpr std::uint64_t kMinPrefetchedRowCount = 1 << 16;
  if (index != nullptr && index->get_row_count() >= kMinPrefetchedRowCount) {
    prefetch_entries(index->get_id_index(), block, ListIndex::make_id_entry);
    prefetch_entries(index->get_neighbor_index(), block, ListIndex::make_neighbor_entry);
  }
  for (std::size_t row = 0; row < block.get_row_count(); ++row) {
    const EdgeKey key = block.get_key(row);
    if (key.has_time()) {
      charge_work(budget, kLookupCost);
      if (index == nullptr || !index->has_id_entry(key)) return false;
    }
    if (index == nullptr) continue;
    if (index->get_neighbor_state() != nullptr) {
      charge_work(budget, kLookupCost);
      if (!index->get_neighbor_index().has_entry(ListIndex::make_neighbor_entry(key))) return false;
    }
    if (const WindowIndex* window = index->get_window_index()) {
      const std::optional<PairSet::Entry> entry =
          WindowIndex::make_entry(layout, key, block.get_cell(row, layout.time_column));
      if (entry && !has_entry(window->entries, *entry, budget)) return false;
    }
  }
  return true;
}

}  // namespace

Result<std::uint64_t> IndexVerifier::run_step(WorkBudget& budget) {
  if (!walker_) walker_.emplace(store_, kNodeRoles);
  std::uint64_t element_count = 0;
  do {
    const NodeWalker::Item* item = walker_->peek_item(budget);
    if (item == nullptr) {
      walker_.reset();
      break;
    }
    charge_work(budget, 5);
    const NodeRecord* record = store_.find_live_node(item->role, item->key);
    if (record != nullptr &&
        std::exchange(incarnation_, record->created_position) != record->created_position) {
      position_ = {};
      if (item->role == NodeRole::kOwned) RETURN_IF_ERROR(verify_properties(*record, budget));
    }
    if (record != nullptr && position_.list_index < record->get_lists().size()) {
      const Result<std::uint64_t> row_count =
          verify_block(record->get_lists()[position_.list_index], budget);
      RETURN_IF_ERROR(row_count);
      element_count += *row_count;
    } else {
      walker_->pop_item();
      incarnation_ = kNever;
      ++element_count;
    }
  } while (budget > 0);
  return element_count;
}

Status IndexVerifier::verify_properties(const NodeRecord& record, WorkBudget& budget) const {
  if (store_.indexes.empty()) return {};
  for (ByteReader reader(record.get_properties()); !reader.is_at_end(); charge_work(budget, 2)) {
    const PropertyUpdate stored = read_property(reader);
    const auto index = store_.indexes.find({record.key.label, stored.property});
    if (index == store_.indexes.end() || index->second.ready_position == kNever) continue;
    charge_work(budget, kLookupCost + compute_byte_cost(stored.value.text.size()));
    if (index->second.has_current_entry(stored.value, record.key)) continue;
    const auto& label = store_.catalog->schema.get_label(record.key.label);
    return make_error(ErrorCode::kDataLoss, "the index of {}.{} contradicts a node", label.name,
                      label.properties[stored.property.value].name);
  }
  return {};
}

Result<std::uint64_t> IndexVerifier::verify_block(const AdjacencyList& list, WorkBudget& budget) {
  if (!list.tree.is_branch()) {
    position_.advance_to(kMaxEdgeKey);
    return std::uint64_t{list.row_count};
  }
  TreePath path;
  EdgeTree tree = list.tree;
  while (tree.is_branch()) {
    path.push_back({tree.get_branch(), tree.get_branch()->find_child(position_.key)});
    tree = tree.get_branch()->children[path.back().index].tree;
  }
  position_.advance_to(find_block(list.tree, position_.key).end_key);
  const EdgeBlock& block = *tree.get_block();
  const EdgeTypeId edge_type = list.get_key().edge_type;
  const RowLayout& layout = store_.layouts[edge_type.value];
  charge_work(budget,
              20 + static_cast<WorkBudget>(block.get_row_count() * layout.get_column_count()) / 4);
  const auto make_failure = [&](std::string_view structure) {
    return make_error(ErrorCode::kDataLoss, "the {} of a list of {} edges contradict its rows",
                      structure, store_.catalog->schema.get_edge_type(edge_type).name);
  };
  const ColumnList dropped_columns =
      list_dropped_columns(store_.catalog->schema.get_edge_type(edge_type), layout);
  if (!has_valid_keys(path, block)) return make_failure("branch keys");
  if (!has_valid_ranges(path, block, layout, dropped_columns)) return make_failure("value ranges");
  const ListIndex* index = ListIndex::find_index(list.tree);
  if (index != nullptr && index->get_neighbor_state() != nullptr &&
      !has_valid_row_counts(path, block)) {
    return make_failure("row counts");
  }
  if (!has_index_entries(index, block, layout, budget)) return make_failure("indexes");
  return std::uint64_t{block.get_row_count()};
}

}  // namespace epochgraph::graph_internal
