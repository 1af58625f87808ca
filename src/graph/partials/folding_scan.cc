#include "graph/partials/folding_scan.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "graph/partials/background_build.h"
#include "graph/partials/block_folder.h"
#include "graph/partials/step_lock.h"
#include "graph/partials/tile_reader.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kMaxKeyBytes = 8192;
constexpr WorkBudget kMaxExclusionWork = 50'000;
constexpr WorkBudget kMaxEvictionWork = 5000;
constexpr WorkBudget kStepCost = 30;
// A BackgroundBuild holds the list's mutex for about one tile, which a query awaits by spinning.
constexpr WorkBudget kBackgroundStepWork = 150;
// It creates tiles only for this multiple of EdgeFolder::min_block_count.
constexpr std::size_t kBackgroundBlockFactor = 8;

// Subtracts the blocks from `position` that may pass `filters` from `count`, until that is 0.
void subtract_blocks(const EdgeBranch& branch, const EdgeKey& position,
                     std::span<const CellFilter> filters, std::size_t& count) {
  for (std::size_t index = branch.find_child(position); index < branch.children.size() && count > 0;
       ++index) {
    if (!branch.can_match(index, filters)) continue;
    if (const EdgeTree child = branch.children[index].tree; child.is_branch()) {
      subtract_blocks(*child.get_branch(), position, filters, count);
    } else {
      --count;
    }
  }
}

bool is_long_scan(const FoldedScan& read, std::span<const CellFilter> filters,
                  const EdgeKey& position, bool is_resumed) {
  const EdgeScan& scan = read.scan;
  std::size_t missing_count = scan.folder->min_block_count;
  if (thread_background_build != nullptr && thread_background_build->may_create)
    missing_count *= kBackgroundBlockFactor;
  if (is_resumed) missing_count = 1;
  if (scan.neighbor || !scan.edge_id.lower.is_null() || !scan.edge_id.upper.is_null()) {
    return false;
  }
  subtract_blocks(*read.list.tree.get_branch(), position, filters, missing_count);
  return missing_count == 0;
}

// Sets read.windows. Returns false if tiles cannot serve them.
bool find_windows(FoldedScan& read, std::span<const CellFilter> filters) {
  const RowLayout& layout = read.get_layout();
  for (const CellFilter& filter : filters) {
    if (filter.range.is_empty()) return false;
    if (layout.column_types[filter.column] == ScalarType::kTimestamp &&
        std::ranges::count(read.windows, filter.column, &CellFilter::column) == 0) {
      read.windows.push_back(combine_filters(filters, filter.column));
    }
  }
  std::ranges::sort(read.windows, {}, &CellFilter::column);
  // In a list with a WindowIndex, every tile spans nearly all times.
  const ListIndex* index = ListIndex::find_index(read.list.tree);
  return read.windows.size() <= kMaxWindowCount &&
         (index == nullptr || index->get_window_index() == nullptr ||
          combine_filters(filters, layout.time_column).accepts_null);
}

// Everything that determines which rows a tile includes, and their values. Nullopt if that is long.
std::optional<std::string> make_tile_key(const FoldedScan& read) {
  std::string key;
  key.reserve(128);
  if (!read.scan.folder->try_append_key(key)) return std::nullopt;
  const std::size_t folder_key_size = key.size();
  ByteWriter writer(key);
  const auto write_scalar = [&](const Scalar& value) {
    encode_values(writer, value.type, value.bits, value.text);
  };
  const Catalog& catalog = *read.state.catalog;
  const bool is_split = !catalog.split_nodes.empty() && catalog.is_split(read.scan.node);
  // The partition of an edge between two split nodes depends on both.
  const bool has_split_neighbors =
      is_split && catalog.split_nodes.has_label(read.scan.list.neighbor_label);
  encode_values(writer, is_split, has_split_neighbors ? catalog.version : Epoch(),
                read.windows.size());
  for (const CellFilter& window : read.windows)
    encode_values(writer, window.column, window.accepts_null);
  const RowLayout& layout = read.get_layout();
  for (const PropertyFilter& filter : read.scan.filters) {
    if (layout.column_types[layout.get_column(filter.property)] == ScalarType::kTimestamp) continue;
    encode_values(writer, filter.property, filter.range.includes_lower, filter.range.includes_upper,
                  filter.accepts_null, filter.excludes_values, filter.values.size());
    write_scalar(filter.range.lower);
    write_scalar(filter.range.upper);
    std::ranges::for_each(filter.values, write_scalar);
  }
  writer.write_fixed(static_cast<std::uint32_t>(folder_key_size));
  if (key.size() > kMaxKeyBytes) return std::nullopt;
  return key;
}

class FoldingScan {
 public:
  FoldingScan(const FoldedScan& read, const FoldRequest& request, std::string key,
              ListPartials& partials, bool is_resumed)
      : read_(read),
        request_(request),
        key_(std::move(key)),
        list_id_(read.record, read.scan.list),
        partials_(partials),
        is_resumed_(is_resumed),
        is_counted_(is_resumed && build_ == nullptr) {}

  // Nullopt if the rest of the list must be scanned.
  std::optional<TileReader::Step> read_tiles(const EdgeKey& position, WorkBudget& budget) {
    const PartialCache& cache = read_.store.partials;
    TileReader::Step step{nullptr, position, position};
    std::unique_lock lock(partials_.mutex, std::defer_lock);
    if (build_ == nullptr && !lock.try_lock() &&
        partials_.is_building.load(std::memory_order_relaxed)) {
      // This thread serves other requests while another one builds tiles.
      budget = std::min<WorkBudget>(budget, 0);
      return step;
    }
    if (!lock) lock = partials_.lock_for_step(budget);
    if (!lock) return step;
    const absl::Cleanup update_byte_count = [&] { cache.update_byte_count(partials_); };
    partials_.record_read(read_.store, read_.list);
    bool has_spare_memory = false;
    TileSet* tile_set = find_tile_set(has_spare_memory);
    if (tile_set == nullptr) return std::nullopt;
    const bool has_epoch = select_epoch(*tile_set);
    if (build_ != nullptr) {
      build_->is_stored = true;
      build_->needs_later_epoch = !has_epoch;
      build_->incarnation = static_cast<std::uint64_t>(list_id_.incarnation);
    }
    if (!has_epoch || !find_excluded_rows()) return std::nullopt;
    TileUpdater updater(read_, *tile_set);
    tile_set->is_updating = true;
    if (partials_.dead_row_finder.find_dead_rows(read_.store, list_id_, read_.list.tree,
                                                 tile_set->epoch_end, partials_.log, budget) &&
        updater.apply_changes(partials_.log, budget)) {
      TileReader reader(read_, *tile_set, updater, partials_, *excluded_rows_, budget);
      if (build_ == nullptr) {
        step = reader.read_tiles(position, has_spare_memory, is_resumed_);
      } else if (!has_spare_memory ||
                 partials_.dead_row_finder.build_filters(read_.store, list_id_, read_.list.tree,
                                                         partials_.log, budget)) {
        step = reader.build_tiles(position, has_spare_memory);
        if (step.scan_end == kMaxEdgeKey && build_->may_create && !build_->lacks_memory)
          tile_set->claim.mark_built();
      }
    }
    read_.scan.folder->exchange_dependencies(tile_set->dependencies);
    tile_set->is_updating = false;
    tile_set->warming_schedule.record_read(read_.store, read_.scan.node, read_.list);
    partials_.is_building.store(build_ == nullptr && updater.has_built_tiles() && budget <= 0,
                                std::memory_order_relaxed);
    return step;
  }

 private:
  // Sets `has_spare_memory` to whether it may grow.
  TileSet* find_tile_set(bool& has_spare_memory) {
    const TimestampMs time = read_.store.epochs.back().timestamp;
    TileSet* tile_set = partials_.find_tile_set(key_);
    if (tile_set != nullptr) tile_set->claim.renew_claim(time);
    const CacheClaim::State state =
        tile_set != nullptr ? tile_set->claim.get_state() : CacheClaim::get_initial_state();
    has_spare_memory = read_.store.partials.has_spare_memory(read_.store, state);
    if (!has_spare_memory && state == CacheClaim::State::kBuilding) report_cache_memory_shortage();
    if (std::exchange(is_counted_, true)) return tile_set;
    if (!has_spare_memory) {
      if (build_ != nullptr) return tile_set;
      WorkBudget budget = kMaxEvictionWork;
      partials_.discard_idle_tile_set(read_.store);
      partials_.free_unused_memory(read_.store, budget);
      return partials_.find_tile_set(key_);
    }
    if (tile_set != nullptr ||
        !(build_ != nullptr ? build_->may_create : partials_.has_recorded_scan(key_))) {
      return tile_set;
    }
    tile_set = &partials_.add_tile_set(read_.store, key_);
    tile_set->claim.renew_claim(time);
    return tile_set;
  }

  // Returns false if the tiles cannot serve the epoch of the scan.
  bool select_epoch(TileSet& tile_set) {
    const auto has_changes_from = [&](UndoPosition position) {
      return partials_.has_changes_from(read_.store, list_id_.key.edge_type, position);
    };
    if (!has_changes_from(read_.state.end)) {
      return tile_set.is_at_position(read_.state.end) &&
             ListPartials::is_loggable_position(read_.store, list_id_.key.edge_type,
                                                read_.state.end);
    }
    if (tile_set.is_updating || !has_changes_from(tile_set.next_change.position)) {
      partials_.discard_tiles(tile_set);
      tile_set.next_change = {read_.state.end};
    }
    if (read_.state.epoch >= tile_set.epoch) {
      tile_set.epoch = read_.state.epoch;
      tile_set.epoch_end = read_.state.end;
    }
    return true;
  }

  // Returns false if that takes too long.
  bool find_excluded_rows() {
    if (excluded_rows_) return true;
    std::vector<RowChange> rows;
    WorkBudget budget = kMaxExclusionWork;
    const auto copy_row = [&](const EdgeView& edge) {
      EdgeRow cells(read_.get_layout().get_column_count());
      charge_work(budget, std::ssize(cells));
      for (std::size_t column = 0; column < cells.size(); ++column)
        cells[column] = edge.get_row().get_cell(column);
      rows.push_back(RowChange::make_change(kNever, true, cells, read_.get_layout()));
      return true;
    };
    for (const auto& [id, neighbor] : request_.excluded_edges) {
      EdgeScan lookup = read_.scan;
      lookup.batch = nullptr;
      lookup.neighbor = neighbor;
      lookup.edge_id = ValueRange::make_equal(id);
      EdgeKey position = kMinEdgeKey;
      if (budget <= 0 || !EdgeScanner(read_.store, read_.state, read_.record, lookup)
                              .scan_tree(read_.list.tree, position, budget, copy_row)) {
        return false;
      }
    }
    std::ranges::sort(rows, {}, &RowChange::id);
    rows.erase(std::ranges::unique(rows, {}, &RowChange::id).begin(), rows.end());
    excluded_rows_ = std::move(rows);
    return true;
  }

  const FoldedScan& read_;
  const FoldRequest& request_;
  const std::string key_;
  const ListId list_id_;
  ListPartials& partials_;
  BackgroundBuild* const build_ = thread_background_build;
  const bool is_resumed_;
  bool is_counted_;
  std::optional<std::vector<RowChange>> excluded_rows_;
};

// As scan_with_folder. Nullopt if the list must be scanned from `position`.
std::optional<bool> scan_tiles(FoldingScan& folding_scan, const EdgeScanner& scanner, EdgeTree tree,
                               BlockFolder& block_folder, EdgeKey& position, WorkBudget& budget,
                               EdgeVisitor visitor) {
  // Each call makes progress, whatever the caller has spent already.
  const WorkBudget extra_budget = std::max<WorkBudget>(kStepCost - budget, 0);
  budget += extra_budget;
  const absl::Cleanup restore_budget = [&] { budget -= extra_budget; };
  while (position != kMaxEdgeKey) {
    if (budget <= 0) return false;
    std::optional<TileReader::Step> step = folding_scan.read_tiles(position, budget);
    if (!step) return std::nullopt;
    charge_work(budget, kStepCost);
    block_folder.add_aggregate(std::move(step->aggregate));
    position = step->end_key;
    if (position == step->scan_end) continue;
    EdgeScanner tile_scanner = scanner;
    tile_scanner.set_key_limit(step->scan_end);
    if (!tile_scanner.scan_tree(tree, position, budget, visitor)) return false;
    position = step->scan_end;
  }
  return true;
}

// As scan_tiles, for a BackgroundBuild. It skips the rows between the tiles.
bool build_tiles(FoldingScan& folding_scan, EdgeKey& position, WorkBudget& budget) {
  const std::uint64_t blocked_step_count = thread_blocked_step_count;
  do {
    WorkBudget step_budget = kBackgroundStepWork;
    const std::optional<TileReader::Step> step = folding_scan.read_tiles(position, step_budget);
    if (!step) return true;
    budget -= kBackgroundStepWork - step_budget;
    charge_work(budget, kStepCost);
    position = step->scan_end;
  } while (position != kMaxEdgeKey && budget > 0 &&
           thread_blocked_step_count == blocked_step_count);
  return position == kMaxEdgeKey;
}

bool fold_list(FoldedScan& read, BlockFolder& block_folder, bool is_resumed, EdgeKey& position,
               WorkBudget& budget, EdgeVisitor visitor) {
  const PartialCache& cache = read.store.partials;
  const ListId list_id(read.record, read.scan.list);
  EdgeScanner scanner(read.store, read.state, read.record, read.scan);
  scanner.set_block_visitor(block_folder);
  const std::span<const CellFilter> filters = scanner.get_filters();
  const EdgeKey initial_position = position;
  const auto find_key = [&]() -> std::optional<std::string> {
    if (!is_long_scan(read, filters, initial_position, is_resumed) ||
        !find_windows(read, filters) || block_folder.get_request() == nullptr)
      return std::nullopt;
    return make_tile_key(read);
  };
  if (const BackgroundBuild* build = thread_background_build) {
    const std::optional<std::string> key = read.list.tree.is_branch() ? find_key() : std::nullopt;
    if (!key) return true;
    ListPartials* partials =
        build->may_create ? &cache.find_or_add_list(list_id) : cache.find_list(list_id);
    if (partials == nullptr) return true;
    FoldingScan folding_scan(read, *block_folder.get_request(), *key, *partials, is_resumed);
    return build_tiles(folding_scan, position, budget);
  }
  if (!read.list.tree.is_branch())
    return scanner.scan_tree(read.list.tree, position, budget, visitor);
  ListPartials* partials = cache.find_list(list_id);
  std::optional<std::string> key = partials != nullptr ? find_key() : std::nullopt;
  if (key) {
    FoldingScan folding_scan(read, *block_folder.get_request(), *key, *partials, is_resumed);
    if (const std::optional<bool> is_done = scan_tiles(folding_scan, scanner, read.list.tree,
                                                       block_folder, position, budget, visitor)) {
      return *is_done;
    }
  }
  const WorkBudget initial_work = thread_charged_work;
  const bool is_done = scanner.scan_tree(read.list.tree, position, budget, visitor);
  // A scan that needs a third call is long too.
  const bool is_long = thread_charged_work - initial_work >= read.scan.folder->min_scan_work ||
                       (is_resumed && !is_done);
  if (!is_long || !cache.has_spare_memory(read.store, CacheClaim::State::kNone)) return is_done;
  if (partials == nullptr) key = find_key();
  if (!key) return is_done;
  if (partials == nullptr) partials = &cache.find_or_add_list(list_id);
  const std::unique_lock lock = try_lock_briefly(partials->mutex);
  if (!lock) return is_done;  // A later scan is recorded instead.
  partials->record_read(read.store, read.list);
  partials->record_scan(*key);
  cache.update_byte_count(*partials);
  return is_done;
}

}  // namespace

bool scan_with_folder(const Store& store, const EpochState& state, const NodeRecord& record,
                      const AdjacencyList& list, const EdgeScan& scan, bool is_resumed,
                      EdgeKey& position, WorkBudget& budget, EdgeVisitor visitor,
                      BlockVisitor* block_visitor) {
  FoldedScan read{store, state, record, list, scan};
  BlockFolder block_folder(*scan.folder, *state.catalog, block_visitor);
  const bool is_done = fold_list(read, block_folder, is_resumed, position, budget, visitor);
  block_folder.report_aggregate();
  return is_done;
}

}  // namespace epochgraph::graph_internal
