#include "graph/partials/tile_reader.h"

#include <algorithm>

#include "base/probe.h"

namespace epochgraph::graph_internal {
namespace {

// The corrections of one step cannot be suspended.
constexpr std::size_t kMaxCorrectionCount = 4096;
constexpr WorkBudget kMergeCost = 8;

}  // namespace

TileReader::Step TileReader::read_tiles(const EdgeKey& begin_key, bool may_build_tiles) {
  for (int attempt = 0;; ++attempt) {
    step_ = {nullptr, begin_key};
    merge_tiles(may_build_tiles);
    if (step_.end_key == begin_key) break;
    if (attempt == 0) collect_corrections(begin_key);
    if (step_.end_key > limit_) continue;
    const std::optional<EdgeKey> failed_key = apply_corrections();
    if (!failed_key) break;
    limit_ = *failed_key;
    // Halving bounds the work of all attempts.
    limit_corrections(attempt < 2 ? corrections_.size() : corrections_.size() / 2);
  }
  budget_ += correction_budget_;
  return std::move(step_);
}

void TileReader::merge_tiles(bool may_build_tiles) {
  TileTree& tree = tile_set_.tree;
  const EdgeKey begin_key = step_.end_key;
  EdgeKey& position = step_.end_key;
  while (position != kMaxEdgeKey && !merge_subtree(tree.get_root(), kMaxEdgeKey)) {
    if (budget_ <= 0 && position != begin_key) break;
    const TileTree::Path path = tree.find_path(position);
    TileNode& leaf = path.get_leaf();
    if (leaf.is_joined && may_build_tiles) {
      // The next step has its own `limit_`, so it may be able to merge the tile.
      if (position != begin_key) break;
      tree.erase_tile(path);
      continue;
    }
    step_.scan_end = path.end_key;
    leaf.is_pinned = true;
    // The cause may have gone, so an unsupported tile is rebuilt after many scans.
    if (leaf.is_unsupported && 2 * ++leaf.drift > leaf.row_count) return tree.erase_tile(path);
    if (!leaf.is_gap() || position == limit_) return;
    const BlockSearchResult found =
        find_block(read_.list.tree, position, path.end_key, read_.windows);
    const EdgeKey block_begin = found.block != nullptr ? *found.begin_key : path.end_key;
    if (block_begin > position) {
      position = std::min(block_begin, limit_);
    } else if (may_build_tiles) {
      updater_.build_tile(EdgeKey(std::max(block_begin, leaf.begin_key)), path.end_key, budget_);
    } else {
      return;
    }
  }
  step_.scan_end = position;
}

bool TileReader::merge_subtree(TileNode& node, const EdgeKey& end_key) {
  if (node.aggregate && node.begin_key == step_.end_key && end_key <= limit_ &&
      try_merge_node(node)) {
    step_.end_key = end_key;
    return true;
  }
  if (node.children.empty()) return false;
  bool is_complete = true;
  const std::size_t first_index = node.find_child(step_.end_key);
  for (std::size_t index = first_index; is_complete && index < node.children.size(); ++index) {
    const bool is_last = index + 1 == node.children.size();
    if (!is_last) __builtin_prefetch(node.children[index + 1].aggregate.get());
    is_complete =
        (budget_ > 0 || index == first_index) &&
        merge_subtree(node.children[index], is_last ? end_key : node.children[index + 1].begin_key);
  }
  tile_set_.tree.merge_children(node, folder_, budget_);
  return is_complete;
}

bool TileReader::try_merge_node(const TileNode& node) {
  charge_work(budget_, 1);
  bool is_inside = true;
  for (std::size_t index = 0; index < read_.windows.size(); ++index) {
    const CellFilter& window = read_.windows[index];
    const CellRange& range = node.ranges[index];
    if (!window.accepts_null && !range.intersects(window.range)) return true;
    is_inside &= range.min >= window.range.min && range.max <= window.range.max;
  }
  if (!is_inside) return false;
  charge_work(budget_, kMergeCost + compute_byte_cost(node.byte_count) / 2);
  if (!step_.aggregate) step_.aggregate = folder_.create_aggregate();
  step_.aggregate->merge_aggregate(*node.aggregate);
  return true;
}

void TileReader::collect_corrections(const EdgeKey& begin_key) {
  limit_ = step_.end_key;
  const auto add_correction = [&](const RowChange& change, bool is_subtracted) {
    if (change.id.key >= begin_key && change.id.key < limit_)
      corrections_.push_back({is_subtracted, &change});
  };
  log_.visit_changes({read_.state.end}, tile_set_.epoch_end, [&](const RowChange& change) {
    charge_work(correction_budget_, 1);
    add_correction(change, !change.is_removal);
    return true;
  });
  for (const RowChange& change : excluded_rows_) add_correction(change, true);
  limit_corrections(kMaxCorrectionCount);
}

void TileReader::limit_corrections(std::size_t count) {
  if (count < corrections_.size()) {
    const auto first_dropped = corrections_.begin() + static_cast<std::ptrdiff_t>(count);
    std::ranges::nth_element(corrections_, first_dropped, {}, &Correction::get_key);
    limit_ = std::min(limit_, first_dropped->get_key());
  }
  std::erase_if(corrections_, [&](const Correction& entry) { return entry.get_key() >= limit_; });
}

std::optional<EdgeKey> TileReader::apply_corrections() {
  PROBE("tile.corrections"); PROBE_N("tile.correction_rows",corrections_.size());
  EdgeRow row;
  const auto is_in_window = [&](const CellFilter& window) {
    return window.accepts_cell(get_row_cell(row, window.column));
  };
  // A row that was inserted and removed after the epoch must be added before it is subtracted.
  for (const bool is_subtracted : {false, true}) {
    for (const Correction& correction : corrections_) {
      if (correction.is_subtracted != is_subtracted || correction.get_key() >= step_.end_key)
        continue;
      correction.change->decode_row(row);
      if (!std::ranges::all_of(read_.windows, is_in_window)) continue;
      const EdgeFolder::Verdict verdict = updater_.evaluate_row(row, correction_budget_);
      if (verdict == EdgeFolder::Verdict::kRejected) continue;
      if (verdict == EdgeFolder::Verdict::kUnsupported) return correction.get_key();
      if (!step_.aggregate) step_.aggregate = folder_.create_aggregate();
      if (!is_subtracted) {
        folder_.add_edge(*step_.aggregate);
      } else if (!folder_.subtract_edge(*step_.aggregate)) {
        return correction.get_key();
      }
    }
  }
  return std::nullopt;
}

}  // namespace epochgraph::graph_internal
