#include "graph/partials/tile_reader.h"

#include <algorithm>
#include <numeric>

namespace epochgraph::graph_internal {
namespace {

// The corrections of one step cannot be suspended.
constexpr std::size_t kMaxCorrectionCount = 4096;
// Fewer changes are reverted about as fast as a version is stored and loaded.
constexpr std::size_t kMinVersionChangeCount = 32;
// A step moves a version by fewer changes than this, in about 0.15 ms.
constexpr std::size_t kMaxVersionChangeCount = 1024;
// Reverting one change costs at least as much as scanning this many rows.
constexpr std::size_t kScannedRowsPerChange = 4;
// A range that ends where the budget does has no version, so the usual merges get at least this.
constexpr WorkBudget kMinVersionMergeWork = 2000;
constexpr int kMaxVersionAttemptCount = 4;
constexpr WorkBudget kMergeCost = 8;

}  // namespace

TileReader::Step TileReader::read_tiles(const EdgeKey& begin_key, bool has_spare_memory,
                                        bool is_resumed) {
  std::size_t change_count = 0;
  const bool has_few_changes = partials_.log.visit_changes(
      {read_.state.end}, tile_set_.epoch_end,
      [&](const RowChange&) { return ++change_count < kMinVersionChangeCount; });
  if (has_few_changes || !try_read_version(begin_key, has_spare_memory, is_resumed))
    read_corrected_tiles(begin_key, has_spare_memory);
  budget_ += correction_budget_;
  return std::move(step_);
}

TileReader::Step TileReader::build_tiles(const EdgeKey& begin_key, bool has_spare_memory) {
  step_ = {nullptr, begin_key};
  merge_tiles(has_spare_memory);
  return std::move(step_);
}

bool TileReader::try_read_version(const EdgeKey& begin_key, bool has_spare_memory,
                                  bool is_resumed) {
  // A new tile has no version, so a read that is far behind the tiles would scan it too.
  const bool may_build_tiles = has_spare_memory && !is_scan_cheaper(tile_set_.epoch_end);
  for (int attempt = 0; attempt < kMaxVersionAttemptCount; ++attempt) {
    UniformRange& range = uniform_range_.emplace(UniformRange{begin_key, {}});
    step_ = {nullptr, begin_key};
    const WorkBudget extra_budget = std::max<WorkBudget>(kMinVersionMergeWork - budget_, 0);
    budget_ += extra_budget;
    merge_tiles(may_build_tiles);
    budget_ -= extra_budget;
    if (step_.end_key == range.begin_key) return true;

    const UndoPosition source = load_nearest_version();
    // A read that scans the range first moves its version by one step, so a repeated range reaches
    // the epoch. A resumed scan begins at an arbitrary key, whose version no read would use.
    const bool is_scanned = is_scan_cheaper(source);
    if (is_scanned && is_resumed) {
      step_ = {nullptr, range.begin_key, step_.end_key};
      return true;
    }
    const auto [target, change_count] = collect_nearest_changes(source);
    std::optional<EdgeKey> failed_key = apply_corrections();
    if (!failed_key) {
      const bool has_arrived = target == read_.state.end;
      const bool is_stored =
          has_spare_memory &&
          (has_arrived ? change_count >= kMinVersionChangeCount : target != source) &&
          tile_set_.versions.try_add_version({range.begin_key, step_.end_key, target},
                                             {copy_aggregate(step_.aggregate.get()), range.ranges,
                                              find_overlap(range.ranges) == Overlap::kInside});
      if (!has_arrived) {
        step_ = {nullptr, range.begin_key, is_scanned ? step_.end_key : range.begin_key};
        return is_scanned || is_stored;
      }
      corrections_.clear();
      collect_exclusions(range.begin_key);
      failed_key = apply_corrections();
      if (!failed_key) return true;
    }
    limit_ = *failed_key;  // The tile with that key is scanned.
  }
  return false;
}

bool TileReader::is_scan_cheaper(UndoPosition source) const {
  // Without a window, all later reads have the same key ranges, and so use the version.
  if (read_.windows.empty()) return false;
  return partials_.log.count_writes(source, read_.state.end) >
         std::max<std::size_t>(read_.list.row_count / kScannedRowsPerChange,
                               kMaxVersionChangeCount);
}

std::pair<UndoPosition, std::size_t> TileReader::collect_nearest_changes(UndoPosition source) {
  for (UndoPosition target = read_.state.end;; target = std::midpoint(source, target)) {
    if (partials_.log.count_writes(source, target) >= kMaxVersionChangeCount) continue;
    corrections_.clear();
    const std::size_t change_count =
        collect_changes(uniform_range_->begin_key, source, target, kMaxVersionChangeCount);
    if (change_count < kMaxVersionChangeCount) return {target, change_count};
  }
}

UndoPosition TileReader::load_nearest_version() {
  // A read must be able to use what its previous step has stored, or it would never arrive.
  const auto is_usable = [&](const TileVersions::Entry& entry) {
    const auto& [id, version] = entry;
    const Overlap overlap = find_overlap(version.ranges);
    return (overlap == Overlap::kOutside ||
            (overlap == Overlap::kInside && version.has_all_edges)) &&
           partials_.has_changes_from(read_.store, read_.scan.list.edge_type, id.position);
  };
  const TileVersions::Entry* entry = tile_set_.versions.find_nearest_version(
      {uniform_range_->begin_key, step_.end_key, read_.state.end},
      tile_set_.epoch_end - read_.state.end, is_usable);
  if (entry == nullptr) return tile_set_.epoch_end;
  const auto& [id, version] = *entry;
  uniform_range_->ranges = version.ranges;
  step_.aggregate = find_overlap(version.ranges) == Overlap::kInside
                        ? copy_aggregate(version.aggregate.get())
                        : nullptr;
  return id.position;
}

std::unique_ptr<EdgeAggregate> TileReader::copy_aggregate(const EdgeAggregate* aggregate) {
  if (aggregate == nullptr) return nullptr;
  charge_work(correction_budget_, kMergeCost + compute_byte_cost(aggregate->measure_bytes()));
  std::unique_ptr<EdgeAggregate> copy = folder_.create_aggregate();
  copy->merge_aggregate(*aggregate);
  return copy;
}

void TileReader::read_corrected_tiles(const EdgeKey& begin_key, bool may_build_tiles) {
  uniform_range_.reset();
  limit_ = kMaxEdgeKey;
  corrections_.clear();
  for (int attempt = 0;; ++attempt) {
    step_ = {nullptr, begin_key};
    merge_tiles(may_build_tiles);
    if (step_.end_key == begin_key) break;
    if (attempt == 0) {
      collect_changes(begin_key, tile_set_.epoch_end, read_.state.end);
      collect_exclusions(begin_key);
      limit_ = step_.end_key;
      limit_corrections(kMaxCorrectionCount);
    }
    if (step_.end_key > limit_) continue;
    const std::optional<EdgeKey> failed_key = apply_corrections();
    if (!failed_key) break;
    limit_ = *failed_key;
    // Halving bounds the work of all attempts.
    limit_corrections(attempt < 2 ? corrections_.size() : corrections_.size() / 2);
  }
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
      // The ranges of the blocks cover their old rows too, so the gap needs no corrections.
      if (uniform_range_ && uniform_range_->begin_key != position) break;
      position = std::min(block_begin, limit_);
      if (uniform_range_) uniform_range_->begin_key = position;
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

auto TileReader::find_overlap(const WindowRanges& ranges) const -> Overlap {
  bool is_inside = true;
  for (std::size_t index = 0; index < read_.windows.size(); ++index) {
    const CellFilter& window = read_.windows[index];
    const CellRange& range = ranges[index];
    if (!window.accepts_null && !range.intersects(window.range)) return Overlap::kOutside;
    is_inside &= range.min >= window.range.min && range.max <= window.range.max;
  }
  return is_inside ? Overlap::kInside : Overlap::kPartial;
}

bool TileReader::try_extend_range(WindowRanges ranges) {
  if (!uniform_range_) return true;
  for (std::size_t index = 0; index < read_.windows.size(); ++index)
    ranges[index].include_range(uniform_range_->ranges[index]);
  if (find_overlap(ranges) == Overlap::kPartial) return false;
  uniform_range_->ranges = ranges;
  return true;
}

bool TileReader::try_merge_node(const TileNode& node) {
  charge_work(budget_, 1);
  const Overlap overlap = find_overlap(node.ranges);
  if (overlap == Overlap::kPartial) return false;
  if (!try_extend_range(node.ranges)) return false;
  if (overlap == Overlap::kOutside) return true;
  charge_work(budget_, kMergeCost + compute_byte_cost(node.byte_count) / 2);
  if (!step_.aggregate) step_.aggregate = folder_.create_aggregate();
  step_.aggregate->merge_aggregate(*node.aggregate);
  return true;
}

std::size_t TileReader::collect_changes(const EdgeKey& begin_key, UndoPosition source,
                                        UndoPosition target, std::size_t max_change_count) {
  const auto [begin, end] = std::minmax(source, target);
  std::size_t change_count = 0;
  partials_.log.visit_changes({begin}, end, [&](const RowChange& change) {
    charge_work(correction_budget_, 1);
    if (change.id.key >= begin_key && change.id.key < step_.end_key)
      corrections_.push_back({change.is_removal == (source < target), &change});
    return ++change_count < max_change_count;
  });
  return change_count;
}

void TileReader::collect_exclusions(const EdgeKey& begin_key) {
  for (const RowChange& row : excluded_rows_) {
    if (row.id.key >= begin_key && row.id.key < step_.end_key) corrections_.push_back({true, &row});
  }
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
      WindowRanges row_ranges;
      for (std::size_t index = 0; index < read_.windows.size(); ++index)
        row_ranges[index].include_cell(get_row_cell(row, read_.windows[index].column));
      const bool is_uniform = try_extend_range(row_ranges);
      if (is_uniform && !std::ranges::all_of(read_.windows, is_in_window)) continue;
      const EdgeFolder::Verdict verdict = updater_.evaluate_row(row, correction_budget_);
      if (verdict == EdgeFolder::Verdict::kRejected) continue;
      if (verdict == EdgeFolder::Verdict::kUnsupported || !is_uniform) return correction.get_key();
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
