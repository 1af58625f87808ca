#include "graph/partials/tile_updater.h"

#include <algorithm>

#include "graph/adjacency/edge_rows.h"

#include "base/probe.h"

namespace epochgraph::graph_internal {
namespace {

using Verdict = EdgeFolder::Verdict;

// A read scans about half of a tile at each end of its window. A tile has more blocks if its
// aggregate would otherwise take more than kMaxBytesPerBlock.
constexpr std::size_t kMinTileBlockCount = 2;
constexpr std::size_t kMaxTileBlockCount = 32;
constexpr std::size_t kMaxBytesPerBlock = 512;
// Splitting a joined tile of this many full blocks takes under a millisecond.
constexpr int kMaxJoinedBlockCount = 256;
// A tile is built in one step, so it counts as unsupported beyond this work.
constexpr WorkBudget kMaxBuildWork = 100'000;
constexpr WorkBudget kEvaluationCost = 8;
constexpr WorkBudget kPathCost = 20;
constexpr std::size_t kPrefetchedAggregateBytes = 96;

class TileBlockVisitor final : public BlockVisitor {
 public:
  TileBlockVisitor(const FoldedScan& read, TileNode& tile) : read_(read), tile_(tile) {}

  bool try_add_rows(EdgeRows& rows, WorkBudget& budget) override {
    if (!read_.scan.folder->try_add_rows(rows, *tile_.aggregate, budget)) return false;
    std::array<std::int64_t, EdgeRows::kMaxRowCount> values;
    std::array<bool, EdgeRows::kMaxRowCount> null_flags;
    const std::size_t row_count = rows.get_row_count();
    for (std::size_t window = 0; window < read_.windows.size(); ++window) {
      rows.read_cells(read_.windows[window].column, values.data(), null_flags.data());
      CellRange range = tile_.ranges[window];
      for (std::size_t index = 0; index < row_count; ++index)
        range.include_cell({values[index], null_flags[index]});
      tile_.ranges[window] = range;
    }
    return true;
  }

 private:
  const FoldedScan& read_;
  TileNode& tile_;
};

}  // namespace

TileUpdater::TileUpdater(const FoldedScan& read, TileSet& tile_set)
    : read_(read), tile_set_(tile_set), folder_(*read.scan.folder) {}

EdgeScanner TileUpdater::create_scanner() {
  if (!state_) {
    // The key of the tiles covers what the scanner uses of the catalog. The pointer has no owner,
    // so that readers share no reference count.
    state_ = {.epoch = tile_set_.epoch,
              .catalog = CatalogPtr(CatalogPtr(), read_.state.catalog.get()),
              .end = tile_set_.epoch_end};
    scan_ = {.node = read_.scan.node, .list = read_.scan.list, .filters = read_.scan.filters};
  }
  EdgeScanner scanner(read_.store, *state_, read_.record, *scan_);
  for (const CellFilter& window : read_.windows) scanner.remove_bounds(window.column);
  return scanner;
}

Verdict TileUpdater::evaluate_row(RowSpan row, WorkBudget& budget) {
  if (!row_filter_) row_filter_.emplace(create_scanner());
  charge_work(budget, kEvaluationCost);
  const EdgeRowView view{&read_.get_layout(), read_.scan.list.neighbor_label, nullptr, 0, row};
  return row_filter_->matches_row(view, budget) ? folder_.evaluate_edge(EdgeView(view))
                                                : Verdict::kRejected;
}

void TileUpdater::include_row(const EdgeRowView& row, TileNode& node) const {
  for (std::size_t index = 0; index < read_.windows.size(); ++index)
    node.ranges[index].include_cell(row.get_cell(read_.windows[index].column));
}

bool TileUpdater::apply_changes(const RowChangeLog& log, WorkBudget& budget) {
  PROBE("tile.apply");
  const bool is_complete =
      tile_set_.tree.get_root().is_gap() ||
      log.visit_changes(tile_set_.next_change, tile_set_.epoch_end, [&](const RowChange& change) {
        if (budget <= 0) {
          tile_set_.next_change = change.id;
          return false;
        }
        apply_change(change, budget);
        return true;
      });
  if (is_complete) tile_set_.next_change = {tile_set_.epoch_end};
  return is_complete;
}

void TileUpdater::apply_change(const RowChange& change, WorkBudget& budget) {
  PROBE_N("tile.changes",1);charge_work(budget, kPathCost);
  tile_set_.warming_schedule.count_change();
  const TileTree::Path path = tile_set_.tree.find_path(change.id.key);
  TileNode& tile = path.get_leaf();
  if (tile.is_gap()) return;
  // The evaluation of the row hides this cache miss.
  if (tile.aggregate) prefetch_bytes(tile.aggregate.get(), kPrefetchedAggregateBytes);
  tile.drift += change.is_removal && !tile.is_unsupported ? -1 : 1;
  const bool is_underfull = 4 * tile.drift < -3 * tile.row_count;
  const bool is_overfull = 2 * tile.drift > tile.row_count;
  const auto block_row_count =
      static_cast<int>(get_max_row_count(read_.get_layout().get_column_count()));
  const bool is_small = tile.row_count + tile.drift < block_row_count / 2;
  if (is_underfull || is_overfull ||
      (!tile.is_unsupported && !update_aggregates(path, change, budget))) {
    tile_set_.tree.erase_tile(path, is_underfull && is_small);
  } else {
    tile_set_.tree.join_tiles(path, kMaxJoinedBlockCount * block_row_count, budget);
  }
}

bool TileUpdater::update_aggregates(const TileTree::Path& path, const RowChange& change,
                                    WorkBudget& budget) {
  charge_bytes(budget, change.encoded_row.size());
  change.decode_row(row_);
  // The sweep erases an expired row without an undo record, so the tile may not include it.
  const std::optional<CellFilter> ttl_filter =
      read_.store.make_ttl_filter(read_.scan.list.edge_type, read_.store.epochs.front());
  if (ttl_filter && !ttl_filter->accepts_cell(get_row_cell(row_, ttl_filter->column))) return false;
  const Verdict verdict = evaluate_row(row_, budget);
  if (verdict != Verdict::kAccepted) return verdict == Verdict::kRejected;
  for (TileNode* node : path.nodes) {
    if (!node->aggregate) continue;
    charge_work(budget, kEvaluationCost);
    if (change.is_removal) {
      if (!folder_.subtract_edge(*node->aggregate)) return false;
    } else {
      folder_.add_edge(*node->aggregate);
      include_row({.cells = row_}, *node);
    }
  }
  return true;
}

void TileUpdater::build_tile(const EdgeKey& begin_key, const EdgeKey& gap_end, WorkBudget& budget) {
  PROBE("tile.build");
  TileNode tile{.begin_key = begin_key, .aggregate = folder_.create_aggregate()};
  WorkBudget remaining_work = kMaxBuildWork;
  const auto add_edge = [&](const EdgeView& edge) {
    charge_work(remaining_work, kEvaluationCost);
    const Verdict verdict = folder_.evaluate_edge(edge);
    if (verdict != Verdict::kAccepted) return verdict == Verdict::kRejected;
    folder_.add_edge(*tile.aggregate);
    include_row(edge.get_row(), tile);
    return true;
  };
  TileBlockVisitor block_visitor(read_, tile);
  EdgeKey end_key = begin_key;
  for (std::size_t block_count = 0; !tile.is_unsupported && end_key < gap_end;) {
    EdgeKey position = end_key;
    for (std::size_t count = 0; count < kMinTileBlockCount && end_key < gap_end; ++count) {
      const BlockSearchResult found = find_block(read_.list.tree, end_key, kMaxEdgeKey);
      if (!found.successor.is_null()) found.successor.prefetch_root();
      const std::size_t first_index = found.block->find_lower_bound(end_key);
      end_key = std::min(found.end_key, gap_end);
      tile.row_count += static_cast<int>(found.block->find_lower_bound(end_key) - first_index);
    }
    block_count += kMinTileBlockCount;
    EdgeScanner scanner = create_scanner();
    scanner.set_key_limit(end_key);
    scanner.set_block_visitor(block_visitor);
    tile.is_unsupported = !scanner.scan_tree(read_.list.tree, position, remaining_work, add_edge);
    const std::size_t byte_count = tile.aggregate->measure_bytes();
    if (byte_count <= block_count * kMaxBytesPerBlock) break;
    tile.is_unsupported |= byte_count > kMaxTileBlockCount * kMaxBytesPerBlock;
  }
  budget -= kMaxBuildWork - remaining_work;
  charge_work(budget, 2 * kPathCost);
  has_built_tiles_ = true;
  if (tile.is_unsupported) tile.aggregate.reset();
  tile.is_pinned = end_key == kMaxEdgeKey;  // Appended rows soon make it overfull.
  tile_set_.tree.insert_tile(std::move(tile), end_key);
}

}  // namespace epochgraph::graph_internal
