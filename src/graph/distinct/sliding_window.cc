#include "graph/distinct/sliding_window.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/query_isolation.h"

namespace epochgraph::graph_internal {
namespace {

// These bound one call of roll_forward, unless a single epoch has more.
constexpr std::ptrdiff_t kMaxStepChangeCount = 4096;
constexpr std::ptrdiff_t kMaxStepTombstoneCount = 64;
constexpr WorkBudget kMaxNeighborScanWork = 200'000;
// Of versions, updates and changes. Bounds a rollback, which cannot be suspended.
constexpr std::size_t kMinHistorySize = 1 << 13;
constexpr std::size_t kMaxHistorySize = 1 << 17;
// A usual shift completes in one step whatever the budget, so no other read can undo it.
constexpr WorkBudget kMinShiftWork = 500;
constexpr int kMaxMoveCount = 16;

std::ptrdiff_t find_epoch_index(const Store& store, Epoch epoch) {
  return std::ranges::lower_bound(store.epochs, epoch, {}, &EpochState::epoch) -
         store.epochs.begin();
}

template <typename Entry>
auto find_position(const std::deque<Entry>& entries, UndoPosition position) {
  if (entries.empty() || entries.back().position < position) return entries.end();
  return std::ranges::lower_bound(entries, position, {}, &Entry::position);
}

// True if the sweep has purged no row that `window` has at `epoch`.
bool is_retained(const DistinctRead& read, Epoch epoch, const CellRange& window) {
  const EpochState& horizon = read.store.epochs.front();
  const auto ttl = read.store.make_ttl_filter(read.scan.list.edge_type, horizon);
  return epoch >= horizon.epoch && (!ttl || window.min >= ttl->range.min);
}

bool passes_condition(const DistinctRead& read, const RowChange& change, WorkBudget& budget) {
  constexpr WorkBudget kEvaluationCost = 15;
  charge_work(budget, kEvaluationCost);
  EdgeRow row;
  change.decode_row(row);
  return read.condition->accepts_edge(
      EdgeView(EdgeRowView{.layout = &read.get_layout(), .cells = row}));
}

std::unique_ptr<RowChange> copy_row(const EdgeRowView& view) {
  EdgeRow row(view.layout->get_column_count());
  for (std::size_t column = 0; column < row.size(); ++column) row[column] = view.get_cell(column);
  return std::make_unique<RowChange>(RowChange::make_change(kBeforeAll, false, row, *view.layout));
}

}  // namespace

auto SlidingWindow::count_keys(const Request& request, WorkBudget& budget, std::uint64_t& result)
    -> Outcome {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock && !is_built()) {
    // Another thread is building the multiset, so this one serves other requests meanwhile.
    budget = std::min<WorkBudget>(budget, 0);
    return Outcome::kSuspended;
  }
  if (!lock) lock.lock();
  const DistinctRead& read = request.read;
  if (is_abandoned() || read.state.epoch < first_epoch_ || read.state.end < changes_start_ ||
      !is_retained(read, read.state.epoch, read.window.range)) {
    return Outcome::kFailed;
  }
  if (std::exchange(is_moving_, true)) clear_multiset();
  const std::size_t initial_byte_count = get_byte_count();
  // A condition may fail for a row that this read does not see, so only a scan reports an error.
  const Result<Outcome> moved = catch_error([&] { return move_to_read(request, budget); });
  if (!moved) abandon_window();
  if (auto* used = read.condition != nullptr ? read.condition->dependencies : nullptr) {
    dependencies_.insert(used->begin(), used->end());
    used->insert(dependencies_.begin(), dependencies_.end());
  }
  const Outcome outcome = moved ? *moved : Outcome::kFailed;
  if (outcome == Outcome::kCounted) {
    multiset_.change_counts(request.excluded_keys, -1);
    result = multiset_.get_distinct_count();
    multiset_.change_counts(request.excluded_keys, 1);
  }
  update_byte_count();
  if (get_byte_count() > initial_byte_count) {
    require_spare_memory(get_byte_count() - initial_byte_count);
    if (get_byte_count() > request.max_byte_count) abandon_window();
  }
  is_moving_ = false;
  return outcome;
}

auto SlidingWindow::move_to_read(const Request& request, WorkBudget& budget) -> Outcome {
  const DistinctRead& read = request.read;
  const auto is_scan_retained = [&](const PendingScan& scan) {
    return is_retained(read, current_->epoch, scan.times.range);
  };
  if (!current_ || !is_retained(read, current_->epoch, current_->window) ||
      !std::ranges::all_of(pending_scans_, is_scan_retained)) {
    if (++request.move_count > kMaxMoveCount) return Outcome::kFailed;
    begin_build(read);
  }
  if (!run_pending_scans(read, budget)) return Outcome::kSuspended;
  if (current_->epoch > read.state.epoch &&
      (++request.move_count > kMaxMoveCount || !roll_back(read, budget))) {
    return Outcome::kFailed;
  }
  while (current_->epoch < read.state.epoch) {
    if (!roll_forward(request, budget)) {
      abandon_window();
      return Outcome::kFailed;
    }
    if (budget <= 0 && current_->epoch < read.state.epoch) return Outcome::kSuspended;
  }
  if (++request.move_count > kMaxMoveCount) return Outcome::kFailed;
  begin_shift(read);
  const WorkBudget extra_budget = std::max(budget, kMinShiftWork) - budget;
  budget += extra_budget;
  const bool is_done = run_pending_scans(read, budget);
  budget -= extra_budget;
  return is_done ? Outcome::kCounted : Outcome::kSuspended;
}

void SlidingWindow::clear_multiset() {
  phase_ = Phase::kRecording;
  multiset_ = {};
  current_.reset();
  pending_scans_.clear();
  history_.clear();
  updates_.clear();
  keys_.clear();
}

void SlidingWindow::abandon_window() {
  clear_multiset();
  phase_ = Phase::kAbandoned;
  trim_changes(kNever);
  update_byte_count();
}

// The build reads a somewhat older epoch than `read`, since concurrent reads may be older too.
void SlidingWindow::begin_build(const DistinctRead& read) {
  constexpr std::ptrdiff_t kMaxEpochDistance = 256;
  clear_multiset();
  phase_ = Phase::kBuilding;
  const std::deque<EpochState>& epochs = read.store.epochs;
  std::ptrdiff_t index = find_epoch_index(read.store, read.state.epoch);
  index -= std::min(index / 2, kMaxEpochDistance);
  while (epochs[index].epoch < first_epoch_ || epochs[index].end < changes_start_) ++index;
  current_ = {epochs[index].epoch, epochs[index].end, read.window.range, 0};
  pending_scans_.push_back({read.window, 1});
}

void SlidingWindow::begin_shift(const DistinctRead& read) {
  // Scans the times in `range` that are not in `other`.
  const auto add_scans = [&](const CellRange& range, const CellRange& other, int difference) {
    const auto add_scan = [&](const CellRange& bounds) {
      pending_scans_.push_back({{read.window.column, intersect_ranges(range, bounds)}, difference});
    };
    if (range.min < other.min) add_scan({kMinCell, other.min - 1});
    if (range.max > other.max) add_scan({other.max + 1, kMaxCell});
  };
  add_scans(read.window.range, current_->window, 1);
  add_scans(current_->window, read.window.range, -1);
  current_->window = read.window.range;
}

bool SlidingWindow::run_pending_scans(const DistinctRead& read, WorkBudget& budget) {
  if (pending_scans_.empty()) return true;
  const EpochState& state = current_->epoch == read.state.epoch
                                ? read.state
                                : read.store.epochs[find_epoch_index(read.store, current_->epoch)];
  do {
    PendingScan& scan = pending_scans_.back();
    EdgeScanner scanner(read.store, state, read.record, shape_.get_scan());
    scanner.replace_time_filter(scan.times);
    const bool is_done = read.collect_keys(scanner, scan.position, budget, keys_);
    commit_keys(scan.difference, budget);
    if (is_done) pending_scans_.pop_back();
  } while (!pending_scans_.empty() && budget > 0);
  if (!pending_scans_.empty()) return false;
  save_version(read);
  phase_ = Phase::kBuilt;
  return true;
}

bool SlidingWindow::roll_back(const DistinctRead& read, WorkBudget& budget) {
  const auto later = std::ranges::upper_bound(history_, read.state.epoch, {}, &Version::epoch);
  if (later == history_.begin() || !is_retained(read, later[-1].epoch, later[-1].window))
    return false;
  history_.erase(later, history_.end());
  current_ = history_.back();
  for (; update_count_ > current_->update_count; --update_count_) {
    charge_work(budget, KeyMultiset::kUpdateCost);
    multiset_.change_count(updates_.back().key, -updates_.back().difference);
    updates_.pop_back();
  }
  return true;
}

bool SlidingWindow::roll_forward(const Request& request, WorkBudget& budget) {
  const DistinctRead& read = request.read;
  const std::deque<EpochState>& epochs = read.store.epochs;
  auto change = find_position(changes_, current_->end);
  auto tombstone = find_position(request.tombstones, current_->end);
  UndoPosition last_position = kNever;
  if (changes_.end() - change > kMaxStepChangeCount)
    last_position = change[kMaxStepChangeCount].position;
  if (request.tombstones.end() - tombstone > kMaxStepTombstoneCount)
    last_position = std::min(last_position, tombstone[kMaxStepTombstoneCount].position);
  const EpochState& target =
      last_position >= read.state.end
          ? read.state
          : *std::ranges::upper_bound(epochs, last_position, {}, &EpochState::end);

  absl::flat_hash_set<DistinctKey> scanned_neighbors;
  const auto apply_changes_before = [&](UndoPosition end) {
    for (; change != changes_.end() && change->position < end; ++change) {
      charge_work(budget, KeyMultiset::kUpdateCost);
      const bool is_in_window = change->time == kNoTime ? read.window.accepts_null
                                                        : current_->window.contains(change->time);
      if (is_in_window && !scanned_neighbors.contains(change->neighbor) &&
          (!change->row || passes_condition(read, *change->row, budget)))
        update_count(change->key, change->difference);
    }
  };
  WorkBudget scan_budget = kMaxNeighborScanWork;
  for (; tombstone != request.tombstones.end() && tombstone->position < target.end; ++tombstone) {
    charge_work(budget, KeyMultiset::kUpdateCost);
    if (tombstone->key.label != read.scan.list.neighbor_label) continue;
    const DistinctKey neighbor = DistinctKey::from_node(tombstone->key);
    if (!shape_.get_property()) {
      apply_changes_before(tombstone->position);
      update_count(neighbor, -multiset_.get_count(neighbor));
    } else if (scanned_neighbors.insert(neighbor).second) {
      // The multiset cannot tell which of its keys are of the neighbor's rows.
      const EpochState& source = epochs[find_epoch_index(read.store, current_->epoch)];
      if (!scan_neighbor(read, source, tombstone->key, -1, scan_budget) ||
          !scan_neighbor(read, target, tombstone->key, 1, scan_budget)) {
        return false;
      }
    }
  }
  budget -= kMaxNeighborScanWork - scan_budget;
  apply_changes_before(target.end);
  current_->epoch = target.epoch;
  current_->end = target.end;
  save_version(read);
  return true;
}

bool SlidingWindow::scan_neighbor(const DistinctRead& read, const EpochState& state,
                                  const NodeKey& neighbor, std::int32_t difference,
                                  WorkBudget& budget) {
  EdgeScan scan = shape_.get_scan();
  scan.neighbor = neighbor;
  for (EdgeKey position = kMinEdgeKey; budget > 0;) {
    EdgeScanner scanner(read.store, state, read.record, scan);
    scanner.replace_time_filter({read.window.column, current_->window, read.window.accepts_null});
    const bool is_done = read.collect_keys(scanner, position, budget, keys_);
    commit_keys(difference, budget);
    if (is_done) return true;
  }
  return false;
}

void SlidingWindow::update_count(const DistinctKey& key, std::int64_t difference) {
  if (difference == 0) return;
  multiset_.change_count(key, difference);
  updates_.push_back({key, static_cast<std::int32_t>(difference)});
  ++update_count_;
}

void SlidingWindow::commit_keys(std::int32_t difference, WorkBudget& budget) {
  charge_work(budget, KeyMultiset::kUpdateCost * std::ssize(keys_));
  multiset_.change_counts(keys_, difference);
  if (updates_.size() > 2 * kMaxHistorySize) history_.clear();
  if (!history_.empty()) {
    for (const DistinctKey& key : keys_) updates_.push_back({key, difference});
    update_count_ += keys_.size();
  }
  keys_.clear();
}

void SlidingWindow::save_version(const DistinctRead& read) {
  current_->update_count = update_count_;
  history_.push_back(*current_);
  // Reverting more than this would cost about as much as a scan.
  const std::size_t max_size =
      std::clamp<std::size_t>(read.list.row_count / 8, kMinHistorySize, kMaxHistorySize);
  const std::size_t later_count = changes_.end() - find_position(changes_, current_->end);
  for (;; history_.pop_front()) {
    const Version& oldest = history_.front();
    while (updates_.size() > update_count_ - oldest.update_count) updates_.pop_front();
    changes_start_ = std::max(changes_start_, oldest.end);
    trim_changes(oldest.end);
    const std::size_t size = history_.size() + updates_.size() + changes_.size() - later_count;
    if (size <= max_size && oldest.epoch >= read.store.epochs.front().epoch) return;
  }
}

void SlidingWindow::trim_changes(UndoPosition start) {
  for (; !changes_.empty() && changes_.front().position < start; changes_.pop_front())
    change_byte_count_ -= changes_.front().measure_bytes();
}

void SlidingWindow::update_byte_count() {
  byte_count_.store(multiset_.get_byte_count() + change_byte_count_ +
                        history_.size() * sizeof(Version) + updates_.size() * sizeof(Update),
                    std::memory_order_relaxed);
}

void SlidingWindow::record_change(Store& store, const NodeRecord& record,
                                  const EdgeRowView* old_row, const EdgeRowView* row) {
  constexpr WorkBudget kRecordCost = 10;
  if (is_abandoned()) return;
  WorkBudget budget = 0;
  charge_work(budget, kRecordCost);
  EdgeScanner scanner(store, store.epochs.back(), record, shape_.get_scan());
  const RowLayout& layout = store.layouts[shape_.get_scan().list.edge_type.value];
  scanner.replace_time_filter({layout.time_column, {kMinCell, kMaxCell}, true});
  const auto make_change = [&](const EdgeRowView* view, int difference) -> std::optional<Change> {
    if (view == nullptr || !scanner.matches_row(*view, budget)) return std::nullopt;
    keys_.clear();
    KeyCollector(layout, shape_.get_property(), nullptr, store.catalog->id_hash_key, keys_)
        .add_row(*view, budget);
    if (keys_.empty()) return std::nullopt;
    const Cell time = layout.time_column != 0 ? view->get_cell(layout.time_column) : Cell{};
    return Change{store.log.advance_clock(),
                  time.is_null ? kNoTime : time.value,
                  keys_[0],
                  DistinctKey::from_node(EdgeView(*view).get_neighbor()),
                  difference,
                  shape_.has_condition() ? copy_row(*view) : nullptr};
  };
  std::optional<Change> removal = make_change(old_row, -1);
  std::optional<Change> insert = make_change(row, 1);
  keys_.clear();
  if (removal && insert && removal->time == insert->time && removal->key == insert->key &&
      !shape_.has_condition())
    return;
  for (std::optional<Change>* change : {&removal, &insert}) {
    if (*change) change_byte_count_ += changes_.emplace_back(std::move(**change)).measure_bytes();
  }
  // No version below the horizon can be moved.
  trim_changes(store.epochs.front().end);
  update_byte_count();
}

}  // namespace epochgraph::graph_internal
