#include "graph/adjacency/window_neighbors.h"

#include <absl/container/flat_hash_set.h>

#include "graph/adjacency/edge_scanner.h"

namespace epochgraph::graph_internal {
namespace {

// The count cannot be suspended, so it fails beyond these limits.
constexpr WorkBudget kMaxWork = 50'000;
constexpr std::size_t kMaxExceptionCount = 128;
constexpr WorkBudget kLookupCost = 50;

// False if the RepeatIndex of `tree` lacks the epoch, or may have rows that a split places
// elsewhere.
bool has_usable_repeats(const EpochState& state, const EdgeScan& scan, EdgeTree tree) {
  const ListIndex* index = ListIndex::find_index(tree);
  const NeighborState* neighbors = index != nullptr ? index->get_neighbor_state() : nullptr;
  if (neighbors == nullptr || !neighbors->repeats || !neighbors->repeats->covers_epoch(state.end))
    return false;
  // An edge of a split node is stored with its neighbor, unless that is split too.
  return !state.catalog->is_split(scan.node) ||
         (neighbors->foreign_row_count == 0 && neighbors->last_foreign_change < state.end &&
          !state.catalog->split_nodes.has_label(scan.list.neighbor_label));
}

// The number of current rows of a list with a NeighborState whose keys are at least `key`.
std::int64_t count_rows_from(EdgeTree tree, const EdgeKey& key) {
  std::int64_t count = 0;
  while (tree.is_branch()) {
    const EdgeBranch& branch = *tree.get_branch();
    const std::size_t child = branch.find_child(key);
    for (std::size_t index = child + 1; index < branch.children.size(); ++index)
      count += static_cast<std::int64_t>(branch.children[index].row_count);
    tree = branch.children[child].tree;
  }
  const EdgeBlock& block = *tree.get_block();
  return count + static_cast<std::int64_t>(block.get_row_count() - block.find_lower_bound(key));
}

// The index counts the neighbors whose newest stored row is not older than the window. An
// exception is a neighbor for which that may be wrong: it has a dead row, a row after the window,
// or a matching row whose key has no time. Each exception is looked up.
class WindowNeighborCount {
 public:
  WindowNeighborCount(const Store& store, const EpochState& state, const NodeRecord& record,
                      const EdgeScan& scan, EdgeTree tree)
      : store_(store),
        state_(state),
        record_(record),
        scan_(scan),
        tree_(tree),
        index_(*ListIndex::find_index(tree)),
        repeats_(*index_.get_neighbor_state()->repeats) {}

  WorkBudget get_work() const { return kMaxWork - budget_; }

  std::optional<std::uint64_t> count_neighbors(const CellRange& window,
                                               std::span<const EdgeKey> excluded_rows) {
    for (const EdgeKey& row : excluded_rows)
      add_exception(row.get_neighbor(scan_.list.neighbor_label));
    if (!add_newer_neighbors(window.max) || !add_untimed_neighbors() || !add_deleted_neighbors())
      return std::nullopt;
    const auto count_time = [&](std::int64_t time) { return time >= window.min ? 1 : 0; };
    charge_work(budget_, 2 * kLookupCost);
    std::int64_t count =
        count_rows_from(tree_, make_first_key(window.min)) -
        static_cast<std::int64_t>(repeats_.get_times().count_values_from(window.min));
    for (const RepeatIndex::Change& change : repeats_.find_changes(state_.end)) {
      if (exceptions_.empty() || !exceptions_.contains(change.neighbor))
        count += count_time(change.old_time) - count_time(change.new_time);
    }
    for (const NodeKey& neighbor : ordered_exceptions_) {
      const std::optional<std::int64_t> newest_time = index_.find_newest_time(tree_, neighbor);
      EdgeScan lookup = scan_;
      lookup.neighbor = neighbor;
      const auto count_match = [&](const EdgeView& edge) {
        if (std::ranges::count(excluded_rows, edge.get_row().get_key()) > 0) return true;
        ++count;
        return false;
      };
      if (!newest_time || !run_scan(lookup, count_match)) return std::nullopt;
      count -= count_time(*newest_time);
    }
    GRAPH_CHECK(count >= 0, "a list has {} distinct neighbors at epoch {}", count, state_.epoch);
    return count;
  }

 private:
  // This and the following functions return false if a limit is exceeded.
  bool is_within_limits() const { return budget_ > 0 && exceptions_.size() <= kMaxExceptionCount; }

  bool run_scan(const EdgeScan& scan, EdgeVisitor visitor) {
    EdgeKey position = kMinEdgeKey;
    EdgeScanner(store_, state_, record_, scan).scan_tree(tree_, position, budget_, visitor);
    return is_within_limits();
  }

  bool add_exception(const NodeKey& neighbor) {
    if (exceptions_.insert(neighbor).second) ordered_exceptions_.push_back(neighbor);
    return is_within_limits();
  }

  bool add_newer_neighbors(std::int64_t max_time) {
    if (max_time == kMaxCell) return true;
    const RowLayout& layout = store_.layouts[scan_.list.edge_type.value];
    const PropertyFilter filter{
        PropertyId(static_cast<std::uint16_t>(layout.time_column - layout.first_property_column)),
        {Scalar::make_timestamp(max_time), {}, false}};
    return run_scan({.node = scan_.node, .list = scan_.list, .filters = {&filter, 1}},
                    [&](const EdgeView& edge) { return add_exception(edge.get_neighbor()); });
  }

  bool add_untimed_neighbors() {
    return run_scan(scan_, [&](const EdgeView& edge) {
      return !edge.get_row().get_key().has_time() && add_exception(edge.get_neighbor());
    });
  }

  bool add_deleted_neighbors() {
    for (const RepeatIndex::Change& change : repeats_.find_changes(state_.end)) {
      if (change.death < state_.end && !add_exception(change.neighbor)) return false;
    }
    record_work(std::ssize(repeats_.find_changes(state_.end)) / 2);
    const TombstoneSet& tombstones = store_.tombstones;
    for (const Tombstone* tombstone = tombstones.find_next(index_.get_neighbor_state()->purged_end);
         tombstone != nullptr && tombstone->position < state_.end && is_within_limits();
         tombstone = tombstones.find_next(tombstone->position + 1)) {
      charge_work(budget_, kLookupCost);
      if (tombstone->key.label == scan_.list.neighbor_label &&
          index_.skip_to_neighbor(tombstone->key, kMinEdgeKey) != kMaxEdgeKey) {
        add_exception(tombstone->key);
      }
    }
    return is_within_limits();
  }

  const Store& store_;
  const EpochState& state_;
  const NodeRecord& record_;
  const EdgeScan& scan_;
  const EdgeTree tree_;
  const ListIndex& index_;
  const RepeatIndex& repeats_;
  WorkBudget budget_ = kMaxWork;
  absl::flat_hash_set<NodeKey> exceptions_;
  std::vector<NodeKey> ordered_exceptions_;  // Makes the work deterministic.
};

}  // namespace

std::optional<std::uint64_t> count_window_neighbors(const Store& store, const EpochState& state,
                                                    const NodeRecord& record, const EdgeScan& scan,
                                                    EdgeTree tree,
                                                    std::span<const EdgeKey> excluded_rows,
                                                    WorkBudget& budget) {
  if (!has_usable_repeats(state, scan, tree)) return std::nullopt;
  const std::optional<CellFilter> filter =
      EdgeScanner(store, state, record, scan).find_sole_time_filter();
  if (!filter) return std::nullopt;
  const CellRange window = intersect_ranges(filter->range, {kNoTime + 1, kMaxCell});
  const CellFilter open_filter{filter->column, {window.min, kMaxCell}, filter->accepts_null};
  if (window.is_empty() ||
      store.tombstones.ranges.may_cover_rows(scan.list.edge_type, {&open_filter, 1})) {
    return std::nullopt;
  }
  WindowNeighborCount count(store, state, record, scan, tree);
  const std::optional<std::uint64_t> result = count.count_neighbors(window, excluded_rows);
  budget -= count.get_work();
  return result;
}

}  // namespace epochgraph::graph_internal
