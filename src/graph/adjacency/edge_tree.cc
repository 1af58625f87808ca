#include "graph/adjacency/edge_tree.h"

#include <algorithm>
#include <array>

#include "graph/adjacency/edge_branch.h"
#include "graph/adjacency/edge_history.h"
#include "graph/adjacency/edge_undo.h"
#include "graph/adjacency/list_index.h"
#include "model/edge_isolation_cost.h"

namespace epochgraph::graph_internal {

namespace {

// Also keeps the block small enough for a slab of the arena.
std::size_t limit_row_count(const EdgeBlock* block, std::size_t column_count) {
  constexpr std::size_t kMaxBlockBytes = 4088;
  const std::size_t count = get_max_row_count(column_count);
  if (block == nullptr || block->get_size() < kMaxBlockBytes / 2) return count;
  return std::clamp(block->count_fitting_rows(kMaxBlockBytes), kMinFullBlockRowCount, count);
}

// Rows in time order arrive at one point of the list, which rows with future times may follow. A
// split just before that point leaves a fuller block behind than one in the middle.
std::size_t select_split_index(const RowWrite& write, std::size_t row_count) {
  if (write.time_column == 0) return row_count / 2;
  return std::clamp(write.index, row_count / 2, row_count - row_count / 8 - 1);
}

EdgeBranch* create_branch(Arena& arena) {
  return std::pmr::polymorphic_allocator<>(&arena).new_object<EdgeBranch>(arena);
}

bool try_grow(WideningAllowance* allowance, std::size_t paid_bytes, std::size_t new_bytes) {
  return new_bytes <= paid_bytes || allowance == nullptr ||
         allowance->try_take_bytes(new_bytes - paid_bytes);
}

bool is_indexed_block(EdgeTree tree) {
  return !tree.is_branch() && tree.get_unverified_block()->undo.is_indexed != 0;
}

}  // namespace

BlockSearchResult find_block(EdgeTree tree, const EdgeKey& key) {
  const EdgeKey* end_key = &kMaxEdgeKey;
  while (tree.is_branch()) {
    const auto& children = tree.get_branch()->children;
    const std::size_t index = tree.get_branch()->find_child(key);
    if (index + 1 < children.size()) end_key = &children[index + 1].first_key;
    tree = children[index].tree;
  }
  return {tree.get_block(), *end_key};
}

BlockSearchResult find_block(EdgeTree tree, const EdgeKey& begin, const EdgeKey& end,
                             std::span<const CellFilter> filters) {
  if (!tree.is_branch() && (experiment_flags & 4)) tree.prefetch_root();
  if (!tree.is_branch() && (experiment_flags & 8)) return {tree.get_unverified_block()};
  if (!tree.is_branch()) return {tree.get_block()};
  const EdgeBranch& branch = *tree.get_branch();
  for (std::size_t index = branch.find_child(begin);; ++index) {
    const bool is_last = index + 1 == branch.children.size();
    const EdgeKey& end_key = is_last ? kMaxEdgeKey : branch.children[index + 1].first_key;
    if (branch.can_match(index, filters)) {
      BlockSearchResult result = find_block(branch.children[index].tree, begin, end, filters);
      result.end_key = std::min(result.end_key, end_key);
      if (index > 0 && result.begin_key == &kMinEdgeKey)
        result.begin_key = &branch.children[index].first_key;
      if (result.successor.is_null() && end_key < end && branch.can_match(index + 1, filters)) {
        result.successor = branch.children[index + 1].tree;
      }
      if (result.block != nullptr) return result;
    }
    if (end_key >= end) return {};
  }
}

BlockSearchResult find_last_block(EdgeTree tree, const EdgeKey& begin, const EdgeKey& end,
                                  std::span<const CellFilter> filters) {
  if (!tree.is_branch()) return {tree.get_block()};
  const EdgeBranch& branch = *tree.get_branch();
  for (std::size_t index = branch.find_child(end);; --index) {
    const EdgeKey& begin_key = index == 0 ? kMinEdgeKey : branch.children[index].first_key;
    if (begin_key < end && branch.can_match(index, filters)) {
      BlockSearchResult result = find_last_block(branch.children[index].tree, begin, end, filters);
      if (result.begin_key == &kMinEdgeKey) result.begin_key = &begin_key;
      if (index + 1 < branch.children.size())
        result.end_key = std::min(result.end_key, branch.children[index + 1].first_key);
      if (result.block != nullptr) return result;
    }
    if (begin_key <= begin) return {};
  }
}

void evacuate_branches(EdgeTree& root, const EdgeKey& key, Arena& arena) {
  const auto evacuate_vector = [&]<typename Vector>(Vector& vector) {
    if (arena.must_move(vector.data(), vector.capacity() * sizeof(vector[0])))
      vector = Vector(vector, &arena);
  };
  std::pmr::polymorphic_allocator<> allocator(&arena);
  for (EdgeTree* slot = &root; slot->is_branch();) {
    EdgeBranch* branch = slot->get_branch();
    if (arena.must_move(branch, sizeof(EdgeBranch))) {
      allocator.delete_object(
          std::exchange(branch, allocator.new_object<EdgeBranch>(std::move(*branch))));
      *slot = EdgeTree(branch);
    }
    evacuate_vector(branch->children);
    evacuate_vector(branch->ranges);
    slot = &branch->children[branch->find_child(key)].tree;
  }
}

void EdgeTreeEditor::seek_block(const EdgeKey& key) {
  path_.clear();
  slot_ = &root_;
  while (slot_->is_branch()) {
    EdgeBranch* branch = slot_->get_branch();
    const std::size_t index = branch->find_child(key);
    path_.push_back({branch, index});
    slot_ = &branch->children[index].tree;
  }
  if (!slot_->is_null()) get_block()->verify_checksum();
}

EdgeKey EdgeTreeEditor::get_end_key() const {
  for (auto step = path_.rbegin(); step != path_.rend(); ++step) {
    const auto& children = step->branch->children;
    if (step->index + 1 < children.size()) return children[step->index + 1].first_key;
  }
  return kMaxEdgeKey;
}

void EdgeTreeEditor::prefetch_next_block() const {
  if (path_.empty()) return;
  const auto [branch, index] = path_.back();
  if (index + 1 < branch->children.size()) branch->children[index + 1].tree.prefetch_root();
}

EdgeKey EdgeTreeEditor::get_begin_key() const {
  for (auto step = path_.rbegin(); step != path_.rend(); ++step) {
    if (step->index > 0) return step->branch->children[step->index].first_key;
  }
  return kMinEdgeKey;
}

EdgeTree& EdgeTreeEditor::get_slot(std::size_t depth) {
  return depth == 0 ? root_ : path_[depth - 1].branch->children[path_[depth - 1].index].tree;
}

void EdgeTreeEditor::add_to_row_counts(int difference) {
  for (const Step& step : path_) step.branch->children[step.index].row_count += difference;
}

void EdgeTreeEditor::write_row(const RowWrite& write, RowSpan row, UndoChain undo,
                               EdgeHistoryEditor* history, RowBuffer& scratch) {
  column_count_ = row.size();
  const auto [index, is_insert, is_above_undo_keys, time_column, allowance] = write;
  for (const Step& step : path_) {
    if (step.branch->range_count < EdgeBranch::get_range_offset(row.size())) [[unlikely]]
      widen_ranges(*step.branch, allowance);
  }
  EdgeBlock* block = get_block();
  const std::size_t row_count =
      (block != nullptr ? block->get_row_count() : 0) + (is_insert ? 1 : 0);
  const std::size_t max_row_count = limit_row_count(block, row.size());
  // Keys that arrive in increasing order leave full blocks behind.
  const bool is_append =
      is_insert && block != nullptr && index + 1 == row_count &&
      (row_count > max_row_count || block->fills_last_size_class(max_row_count)) &&
      get_end_key() == kMaxEdgeKey;
  const bool is_overfull = is_append || (is_insert && row_count > max_row_count);
  if (is_append && is_above_undo_keys) {
    scratch.reset_rows(row.size(), time_column);
    scratch.insert_row(0, row);
    return append_block(EdgeBlock::create_block(scratch, 0, 1, arena_));
  }
  for (const Step& step : path_) step.branch->include_row(step.index, row);
  EncodedRow encoded;
  if (block == nullptr || is_overfull || time_column > block->get_time_column() ||
      !block->try_encode_row(row, encoded)) {
    const std::size_t split_index = is_append     ? index
                                    : is_overfull ? select_split_index(write, row_count)
                                                  : row_count;
    return rebuild_block(write, row, split_index, undo, history, scratch);
  }
  if (is_insert) {
    block = EdgeBlock::insert_row(block, index, encoded, arena_);
  } else {
    block->overwrite_row(index, encoded);
  }
  block->undo = undo;
  replace_block(block);
}

void EdgeTreeEditor::widen_ranges(EdgeBranch& branch, WideningAllowance* allowance) const {
  const std::size_t count = EdgeBranch::get_range_offset(column_count_);
  const std::size_t column_bytes = branch.children.size() * sizeof(CellRange);
  if (try_grow(allowance, column_bytes * branch.range_count, column_bytes * count)) {
    branch.resize_ranges(count);
  } else {
    branch.omits_ranges = true;
  }
}

void EdgeTreeEditor::rebuild_block(const RowWrite& write, RowSpan row, std::size_t split_index,
                                   UndoChain undo, EdgeHistoryEditor* history, RowBuffer& scratch) {
  std::size_t paid_bytes = compute_isolation_block_bytes(row.size() - kLeadingColumnCount);
  scratch.reset_rows(row.size(), write.time_column);
  if (EdgeBlock* block = get_block()) {
    paid_bytes += block->get_size();
    block->append_rows_to(scratch);
    EdgeBlock::free_block(block, arena_);
  }
  write.is_insert ? scratch.insert_row(write.index, row) : scratch.set_row(write.index, row);
  const std::size_t row_count = scratch.get_row_count();
  EdgeBlock* first = EdgeBlock::create_block(scratch, 0, split_index, arena_);
  EdgeBlock* second = split_index < row_count
                          ? EdgeBlock::create_block(scratch, split_index, row_count, arena_)
                          : nullptr;
  const std::size_t new_bytes = first->get_size() + (second != nullptr ? second->get_size() : 0);
  if (row_count > 1 && !try_grow(write.allowance, paid_bytes, new_bytes)) {
    EdgeBlock::free_block(first, arena_);
    if (second != nullptr) EdgeBlock::free_block(second, arena_);
    isolate_row(scratch, write.index, undo, history);
  } else if (second != nullptr) {
    const bool is_append = split_index == write.index && split_index + 1 == row_count;
    const bool has_undo_record = row[kInsertEpochColumn].is_null;
    split_block({first, second}, undo, history, is_append && has_undo_record);
  } else {
    first->undo = undo;
    replace_block(first);
  }
}

void EdgeTreeEditor::isolate_row(const RowBuffer& rows, std::size_t index, UndoChain undo,
                                 EdgeHistoryEditor* history) {
  const auto split_rows = [&](EdgeTreeEditor& editor, std::size_t split_index, std::size_t end) {
    editor.column_count_ = column_count_;
    editor.is_isolating_ = true;
    editor.split_block({EdgeBlock::create_block(rows, 0, split_index, arena_),
                        EdgeBlock::create_block(rows, split_index, end, arena_)},
                       undo, history);
  };
  if (index + 1 == rows.get_row_count()) return split_rows(*this, index, index + 1);
  split_rows(*this, index + 1, rows.get_row_count());
  if (index == 0) return;
  EdgeTreeEditor editor(root_, rows.get_key(index), arena_, log_);
  undo = editor.get_block()->undo;
  EdgeBlock::free_block(editor.get_block(), arena_);
  split_rows(editor, index, index + 1);
}

void EdgeTreeEditor::split_block(const std::array<EdgeBlock*, 2>& blocks, UndoChain undo,
                                 EdgeHistoryEditor* history, bool is_append) {
  const EdgeKey split_key = blocks[1]->get_key(0);
  if (history != nullptr) {
    const std::array chains =
        history->split_chain(undo, {get_begin_key(), get_end_key()}, split_key, is_append);
    blocks[0]->undo = chains[0];
    blocks[1]->undo = chains[1];
  }
  replace_block(blocks[0]);
  insert_sibling(path_.size(), split_key, EdgeTree(blocks[1]));
}

void EdgeTreeEditor::append_block(EdgeBlock* block) {
  if (root_.is_null()) return replace_block(block);
  insert_sibling(path_.size(), block->get_key(0), EdgeTree(block), false);
}

// Inserts `sibling` after the tree at `depth` of the path, and computes its ranges; also those of
// that tree if it has changed or had no parent.
void EdgeTreeEditor::insert_sibling(std::size_t depth, const EdgeKey& first_key, EdgeTree sibling,
                                    bool is_tree_changed) {
  Step parent{nullptr, 0};
  if (depth == 0) {
    parent.branch = create_branch(arena_);
    parent.branch->insert_child(0, {kMinEdgeKey, root_});
    if (root_.is_branch()) std::swap(parent.branch->list_index, root_.get_branch()->list_index);
    root_ = EdgeTree(parent.branch);
  } else {
    parent = path_[depth - 1];
  }
  EdgeBranch& branch = *parent.branch;
  if (is_isolating_ && EdgeBranch::get_range_offset(column_count_) > kMaxIsolationRangeCount) {
    if (depth == 0 || branch.range_count > kMaxIsolationRangeCount)
      branch.resize_ranges(kMaxIsolationRangeCount);
    branch.omits_ranges = true;
  }
  branch.insert_child(parent.index + 1, {first_key, sibling});
  if (is_indexed_block(branch.children[parent.index].tree) || is_indexed_block(sibling)) {
    inherit_ranges(branch, parent.index, depth > 0);
  }
  if (is_tree_changed || depth == 0) compute_ranges(branch, parent.index);
  compute_ranges(branch, parent.index + 1);
  branch.compute_row_count(parent.index);
  branch.compute_row_count(parent.index + 1);
  for (std::size_t level = 0; level + 1 < depth; ++level) {
    path_[level].branch->include_ranges(path_[level].index, branch, parent.index + 1);
    path_[level].branch->non_null_columns &= branch.non_null_columns;
  }
  if (branch.children.size() < kMaxChildCount) return;

  EdgeBranch& upper_half = *create_branch(arena_);
  upper_half.non_null_columns = branch.non_null_columns;
  constexpr std::size_t kSplitIndex = kMaxChildCount / 2;
  for (std::size_t index = kSplitIndex; index < kMaxChildCount; ++index) {
    upper_half.insert_child(index - kSplitIndex, branch.children[index]);
    upper_half.include_ranges(index - kSplitIndex, branch, index);
  }
  branch.erase_children(kSplitIndex, kMaxChildCount);
  branch.children.shrink_to_fit();
  branch.ranges.shrink_to_fit();
  insert_sibling(depth - 1, upper_half.children[0].first_key, EdgeTree(&upper_half));
}

// An indexed block has too many old rows to read, so child `index` and its new successor start with
// the ranges of the block that they come from, or with unbounded ones if that block had none.
void EdgeTreeEditor::inherit_ranges(EdgeBranch& branch, std::size_t index, bool has_ranges) const {
  if (!has_ranges) {
    branch.reserve_ranges(EdgeBranch::get_range_offset(column_count_));
    std::ranges::fill(branch.get_ranges(index), CellRange{kMinCell, kMaxCell});
    branch.non_null_columns = 0;
  }
  branch.include_ranges(index + 1, branch, index);
}

void EdgeTreeEditor::compute_ranges(EdgeBranch& branch, std::size_t index) {
  const EdgeTree tree = branch.children[index].tree;
  if (!is_indexed_block(tree)) std::ranges::fill(branch.get_ranges(index), CellRange{});
  if (tree.is_branch()) {
    EdgeBranch& child = *tree.get_branch();
    branch.non_null_columns &= child.non_null_columns;
    for (std::size_t child_index = 0; child_index < child.children.size(); ++child_index) {
      branch.include_ranges(index, child, child_index);
    }
    return;
  }
  const EdgeBlock& block = *tree.get_block();
  branch.reserve_ranges(EdgeBranch::get_range_offset(block.get_column_count()));
  branch.include_nulls(block.get_column_count(),
                       [&](std::size_t column) { return block.may_have_nulls(column); });
  for (std::size_t column = 0; column < block.get_column_count(); ++column) {
    const std::size_t offset = EdgeBranch::get_range_offset(column);
    if (EdgeBranch::has_range(column) && offset < branch.range_count)
      branch.get_ranges(index)[offset].include_range(block.compute_range(column));
  }
  if (block.undo.has_old_rows == 0 || block.undo.is_indexed != 0) return;
  EdgeRow row;
  UndoPosition death = kNever;
  for (UndoPosition position = block.undo.head; position >= log_.get_start();
       position = log_.get_previous(position)) {
    if (EdgeUndoReader(log_, position).read_old_row(row, death)) branch.include_row(index, row);
  }
}

void EdgeTreeEditor::remove_block() {
  EdgeBlock::free_block(get_block(), arena_);
  if (path_.empty()) {
    root_ = EdgeTree();
    return;
  }
  const auto [branch, index] = path_.back();
  branch->erase_children(index, index + 1);
  if (branch->children.size() > 1) return;
  get_slot(path_.size() - 1) = branch->children[0].tree;
  if (branch->list_index != nullptr && root_.is_branch()) {
    root_.get_branch()->list_index = branch->list_index;
  } else if (branch->list_index != nullptr) {
    branch->list_index->mark_obsolete();
  }
  std::pmr::polymorphic_allocator<>(&arena_).delete_object(branch);
}

void EdgeTreeEditor::merge_block(RowBuffer& scratch, WideningAllowance* allowance) {
  if (path_.empty() || path_.back().index == 0) return;
  const auto [branch, index] = path_.back();
  EdgeTree& predecessor = branch->children[index - 1].tree;
  if (predecessor.is_branch()) return;
  EdgeBlock* first = predecessor.get_block();
  const EdgeBlock* second = get_block();
  const std::size_t column_count = std::max(first->get_column_count(), second->get_column_count());
  const std::size_t row_count = first->get_row_count() + second->get_row_count();
  if (row_count >
      std::min(limit_row_count(first, column_count), limit_row_count(second, column_count)) * 3 / 4)
    return;
  const bool has_first_chain = first->undo.head >= log_.get_start();
  if (has_first_chain && second->undo.head >= log_.get_start()) return;
  const UndoChain undo = has_first_chain ? first->undo : second->undo;

  scratch.reset_rows(column_count);
  first->append_rows_to(scratch);
  second->append_rows_to(scratch);
  EdgeBlock* merged = EdgeBlock::create_block(scratch, 0, row_count, arena_);
  const std::size_t old_bytes = first->get_size() + second->get_size();
  std::size_t new_bytes = merged->get_size();
  // A checkpoint encodes the old rows of the chain, of unknown width, with all other rows.
  if (undo.head >= log_.get_start() && undo.has_old_rows != 0) {
    const std::size_t range_count = branch->omits_ranges ? kMaxPropertyCount : branch->range_count;
    new_bytes += row_count * (kLeadingColumnCount + range_count) * sizeof(std::int64_t);
  }
  // A row that is far wider than its neighbors stays isolated.
  if (allowance != nullptr &&
      (merged->get_size() > 2 * old_bytes || !try_grow(allowance, old_bytes, new_bytes))) {
    return EdgeBlock::free_block(merged, arena_);
  }
  EdgeBlock::free_block(first, arena_);
  merged->undo = undo;
  predecessor = EdgeTree(merged);
  branch->include_ranges(index - 1, *branch, index);
  branch->children[index - 1].row_count += branch->children[index].row_count;
  remove_block();
}

}  // namespace epochgraph::graph_internal
