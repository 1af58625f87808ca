#include "graph/adjacency/pair_set.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/check.h"
#include "graph/adjacency/edge_branch.h"

namespace epochgraph::graph_internal {
namespace {

// The number of equal entries, or null for one, which takes no space.
constexpr std::size_t kCountColumn = kLeadingColumnCount;
using IndexRow = std::array<Cell, kCountColumn + 1>;

IndexRow make_row(const PairSet::Entry& entry, std::int64_t count) {
  return {Cell::make_value(entry.code), Cell::make_value(entry.value), Cell::make_value(0), Cell{},
          count == 1 ? Cell{} : Cell::make_value(count)};
}

std::int64_t get_entry_count(const EdgeBlock& block, std::size_t index) {
  const Cell cell = block.get_cell(index, kCountColumn);
  return cell.is_null ? 1 : cell.value;
}

}  // namespace

void PairSet::sort_by_code(std::vector<PairSet::Entry>& entries, int code_bit_count) {
  std::vector<PairSet::Entry> sorted(entries.size());
  for (int shift = 0; shift < code_bit_count; shift += 8) {
    std::array<std::size_t, 256> offsets{};
    for (const PairSet::Entry& entry : entries) ++offsets[entry.code >> shift & 0xff];
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), std::size_t{0});
    for (const PairSet::Entry& entry : entries)
      sorted[offsets[entry.code >> shift & 0xff]++] = entry;
    entries.swap(sorted);
  }
}

void PairSet::load_entries(std::span<const Entry> entries) {
  const Arena::DerivedScope scope(*arena_);
  // The inserts that follow are uniformly distributed, so full blocks would all split at once.
  constexpr std::size_t kLoadedRowCount = kMaxBlockRowCount * 7 / 8;
  const auto find_run_end = [&](auto first) {
    return std::find_if(first, entries.end(), [&](const Entry& other) { return other != *first; });
  };
  auto entry = entries.begin();
  // Equal entries share one row, also if an earlier call has loaded some of them.
  if (!is_empty() && !entries.empty() && has_entry(entries.front())) {
    entry = find_run_end(entry);
    change_count(entries.front(), entry - entries.begin());
  }
  RowBuffer& rows = get_scratch_rows();
  while (entry != entries.end()) {
    rows.reset_rows(kCountColumn + 1);
    while (entry != entries.end() && rows.get_row_count() < kLoadedRowCount) {
      const auto end = find_run_end(entry);
      rows.insert_row(rows.get_row_count(), make_row(*entry, end - entry));
      entry = end;
    }
    EdgeTreeEditor(tree_, kMaxEdgeKey, *arena_, *log_)
        .append_block(EdgeBlock::create_block(rows, 0, rows.get_row_count(), *arena_));
  }
}

void PairSet::change_count(const Entry& entry, std::int64_t difference) {
  const Arena::DerivedScope scope(*arena_);
  const EdgeKey key = entry.get_key();
  EdgeTreeEditor editor(tree_, key, *arena_, *log_);
  EdgeBlock* block = editor.get_block();
  const std::size_t index = block != nullptr ? block->find_lower_bound(key) : 0;
  const std::int64_t old_count =
      block != nullptr && block->has_key_at(index, key) ? get_entry_count(*block, index) : 0;
  const std::int64_t count = old_count + difference;
  GRAPH_CHECK(count >= 0, "list index lacks the entry ({}, {})", entry.code, entry.value);
  if (count == 0) {
    const auto erased = static_cast<std::uint8_t>(index);
    return editor.replace_block(EdgeBlock::erase_rows(block, {&erased, 1}, *arena_));
  }
  editor.write_row({index, old_count == 0}, make_row(entry, count), {}, nullptr,
                   get_scratch_rows());
}

void PairSet::move_entries(const CellRange& codes, PairSet& target) {
  const Arena::DerivedScope scope(*arena_);
  for (EdgeKey position{codes.min, kMinCell}; position.id <= codes.max && !tree_.is_null();) {
    EdgeTreeEditor editor(tree_, position, *arena_, *log_);
    EdgeBlock* block = editor.get_block();
    const RowSelection moved(block->find_lower_bound(position),
                             block->find_lower_bound({codes.max + 1, kMinCell}));
    for (const std::uint8_t index : moved.get_indexes()) {
      const EdgeKey key = block->get_key(index);
      target.change_count({key.id, key.neighbor_low}, get_entry_count(*block, index));
    }
    record_work(10 * static_cast<WorkBudget>(moved.count));
    position = editor.get_end_key();
    editor.replace_block(EdgeBlock::erase_rows(block, moved.get_indexes(), *arena_));
  }
}

EdgeTree PairSet::split_at_code(std::int64_t code) {
  const Arena::DerivedScope scope(*arena_);
  if (tree_.is_null()) return {};
  if (tree_.is_branch()) {
    // The smaller part moves, so the many entries of a frequent code do not.
    const auto& children = tree_.get_branch()->children;
    const bool moves_upper_part = children[children.size() / 2].first_key.id < code;
    PairSet part(*arena_, *log_);
    move_entries(moves_upper_part ? CellRange{code, kMaxCell - 1} : CellRange{kMinCell, code - 1},
                 part);
    return moves_upper_part ? part.tree_ : std::exchange(tree_, part.tree_);
  }
  EdgeBlock* block = tree_.get_block();
  const std::size_t index = block->find_lower_bound({code, kMinCell});
  if (index == block->get_row_count()) return {};
  if (index == 0) return std::exchange(tree_, {});
  RowBuffer& rows = get_scratch_rows();
  rows.reset_rows(kCountColumn + 1);
  block->append_rows_to(rows);
  EdgeBlock::free_block(block, *arena_);
  tree_ = EdgeTree(EdgeBlock::create_block(rows, 0, index, *arena_));
  return EdgeTree(EdgeBlock::create_block(rows, index, rows.get_row_count(), *arena_));
}

std::vector<PairSet::Entry> PairSet::take_few_entries(std::size_t max_count) {
  if (tree_.is_null() || tree_.is_branch()) return {};
  const EdgeBlock& block = *tree_.get_block();
  std::vector<Entry> entries;
  for (std::size_t index = 0; index < block.get_row_count(); ++index) {
    const auto count = static_cast<std::size_t>(get_entry_count(block, index));
    if (count > max_count - entries.size()) return {};
    const EdgeKey key = block.get_key(index);
    entries.insert(entries.end(), count, {key.id, key.neighbor_low});
  }
  sweep_block(kMinEdgeKey, true);
  return entries;
}

bool PairSet::has_entry(const Entry& entry) const {
  bool is_found = false;
  visit_values(entry, entry.code, [&](std::int64_t value) {
    is_found = value == entry.value;
    return false;
  });
  return is_found;
}

bool PairSet::visit_values(const Entry& first, std::int64_t last_code,
                           absl::FunctionRef<bool(std::int64_t)> visitor) const {
  for (EdgeKey position = first.get_key(); position.id <= last_code && !tree_.is_null();) {
    const BlockSearchResult found = find_block(tree_, position);
    const EdgeBlock& block = *found.block;
    for (std::size_t index = block.find_lower_bound(position); index < block.get_row_count();
         ++index) {
      const EdgeKey key = block.get_key(index);
      if (key.id > last_code) return true;
      if (!visitor(key.neighbor_low)) return false;
    }
    position = found.end_key;
  }
  return true;
}

void PairSet::visit_values_descending(std::int64_t code,
                                      absl::FunctionRef<bool(std::int64_t)> visitor) const {
  const EdgeKey begin{code, kMinCell};
  for (EdgeKey end{code, kMaxCell, 1}; begin < end && !tree_.is_null();) {
    const BlockSearchResult found = find_last_block(tree_, begin, end, {});
    for (std::size_t index = found.block->find_lower_bound(end); index-- > 0;) {
      const EdgeKey key = found.block->get_key(index);
      if (key.id != code || !visitor(key.neighbor_low)) return;
    }
    end = *found.begin_key;
  }
}

EdgeKey PairSet::sweep_block(const EdgeKey& position, bool is_obsolete) {
  const Arena::DerivedScope scope(*arena_);
  if (tree_.is_null()) return kMaxEdgeKey;
  if (arena_->is_evacuating()) evacuate_branches(tree_, position, *arena_);
  EdgeTreeEditor editor(tree_, position, *arena_, *log_);
  const EdgeKey end_key = editor.get_end_key();
  if (is_obsolete || editor.get_block()->get_row_count() == 0) {
    editor.remove_block();
  } else {
    editor.replace_block(EdgeBlock::compact_block(editor.get_block(), *arena_));
    editor.merge_block(get_scratch_rows());
  }
  return end_key;
}

}  // namespace epochgraph::graph_internal
