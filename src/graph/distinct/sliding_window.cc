#include "graph/distinct/sliding_window.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/query_isolation.h"
#include "graph/partials/background_build.h"
#include "graph/partials/list_partials.h"
#include "graph/partials/step_lock.h"

namespace epochgraph::graph_internal {
namespace {

// Bounds one step forward, unless a single epoch has more. A longer step back fails.
constexpr std::size_t kMaxStepChangeCount = 8192;
// That of a BackgroundBuild, for which the writer and the list's other readers should not wait.
constexpr std::size_t kMaxBackgroundStepChangeCount = 256;
constexpr WorkBudget kDecodeCost = 8;
// A usual shift completes in one step whatever the budget, so no other read can undo it.
constexpr WorkBudget kMinShiftWork = 500;
constexpr int kMaxMoveCount = 16;

std::ptrdiff_t find_epoch_index(const Store& store, Epoch epoch) {
  return std::ranges::lower_bound(store.epochs, epoch, {}, &EpochState::epoch) -
         store.epochs.begin();
}

// True if the sweep has purged no row that `window` has at `epoch`.
bool is_retained(const DistinctRead& read, Epoch epoch, const CellRange& window) {
  const EpochState& horizon = read.store.epochs.front();
  const auto ttl = read.store.make_ttl_filter(read.scan.list.edge_type, horizon);
  return epoch >= horizon.epoch && (!ttl || window.min >= ttl->range.min);
}

ListPartials& find_partials(const DistinctRead& read) {
  return read.store.partials.find_or_add_list({read.record, read.scan.list});
}

// The position of the change that follows those of one step in [begin, end), or kNever.
UndoPosition find_step_limit(const RowChangeLog& log, UndoPosition begin, UndoPosition end) {
  const std::size_t max_count =
      thread_background_build != nullptr ? kMaxBackgroundStepChangeCount : kMaxStepChangeCount;
  UndoPosition limit = kNever;
  std::size_t count = 0;
  log.visit_changes({begin}, end, [&](const RowChange& change) {
    if (count++ == max_count) limit = change.id.position;
    return limit == kNever;
  });
  return limit;
}

// These two require the lock of `partials`.
void retain_log(const DistinctRead& read, ListPartials& partials) {
  partials.record_read(read.store, read.list);
  partials.retain_log(read.store);
  read.store.partials.update_byte_count(partials);
}

bool has_changes_from(const DistinctRead& read, const ListPartials& partials,
                      UndoPosition position) {
  return partials.has_changes_from(read.store, read.scan.list.edge_type, position);
}

}  // namespace

void SlidingWindow::retain_changes(const DistinctRead& read) {
  ListPartials& partials = find_partials(read);
  // Otherwise the first count does it.
  if (const std::unique_lock lock = try_lock_briefly(partials.mutex)) retain_log(read, partials);
}

auto SlidingWindow::count_keys(const Request& request, WorkBudget& budget, std::uint64_t& result)
    -> Outcome {
  BackgroundBuild* const build = thread_background_build;
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock && !is_built() && build == nullptr) {
    // Another thread is building the multiset, so this one serves other requests meanwhile.
    budget = std::min<WorkBudget>(budget, 0);
    return Outcome::kSuspended;
  }
  if (!lock) lock = lock_or_end_step(mutex_, budget);
  if (!lock) return Outcome::kSuspended;
  const DistinctRead& read = request.read;
  if (is_abandoned()) return Outcome::kFailed;
  ListPartials& partials = find_partials(read);
  std::unique_lock log_lock = partials.lock_for_step(budget);
  if (!log_lock) return Outcome::kSuspended;
  retain_log(read, partials);
  // A read of the multiset's own epoch needs no logged change.
  const auto can_reach = [&](UndoPosition position) {
    return current_ && current_->epoch == read.state.epoch
               ? ListPartials::is_loggable_position(read.store, read.scan.list.edge_type, position)
               : has_changes_from(read, partials, position);
  };
  if (read.state.epoch < first_epoch_ || !can_reach(read.state.end) ||
      !is_retained(read, read.state.epoch, read.window.range)) {
    if (build != nullptr) build->needs_later_epoch = true;
    return Outcome::kFailed;
  }
  if (build != nullptr &&
      read.store.partials.has_spare_memory(read.store, CacheClaim::get_initial_state()) &&
      !partials.dead_row_finder.build_filters(read.store, {read.record, read.scan.list},
                                              read.list.tree, partials.log, budget)) {
    return Outcome::kSuspended;
  }
  const bool lacks_changes = current_ && !can_reach(current_->end);
  log_lock.unlock();
  if (std::exchange(is_moving_, true) || lacks_changes) clear_multiset();
  const std::size_t initial_byte_count = get_byte_count();
  // A condition may fail for a row that this read does not see, so only a scan reports an error.
  const Result<Outcome> moved = catch_error([&] { return move_to_read(request, budget); });
  if (!moved) abandon_window();
  if (auto* used = read.condition != nullptr ? read.condition->dependencies : nullptr) {
    dependencies_.insert(used->begin(), used->end());
    used->insert(dependencies_.begin(), dependencies_.end());
  }
  const Outcome outcome = moved ? *moved : Outcome::kFailed;
  // A BackgroundBuild may leave the window at another epoch or other bounds than those of
  // `excluded_keys`, and needs no result.
  if (outcome == Outcome::kCounted && build == nullptr) {
    GRAPH_CHECK(current_->epoch == read.state.epoch, "a window at epoch {} has counted epoch {}",
                current_->epoch, read.state.epoch);
    multiset_.change_counts(request.excluded_keys, -1);
    result = multiset_.get_distinct_count();
    multiset_.change_counts(request.excluded_keys, 1);
    warming_schedule_.record_read(read.store, read.scan.node, read.list);
  }
  update_byte_count();
  if (get_byte_count() > initial_byte_count)
    check_growth(get_byte_count() - initial_byte_count, request.max_byte_count);
  is_moving_ = false;
  if (build != nullptr) {
    build->is_stored = is_built();
    build->incarnation = static_cast<std::uint64_t>(read.record.created_position);
  }
  return outcome;
}

void SlidingWindow::check_growth(std::size_t growth_bytes, std::size_t max_byte_count) {
  absl::Cleanup report_shortage = report_cache_memory_shortage;
  require_spare_memory(growth_bytes);
  if (get_byte_count() <= max_byte_count) return std::move(report_shortage).Cancel();
  is_oversized_ = true;
  abandon_window();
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
  // A BackgroundBuild never moves the window back from where a query has left it.
  const bool is_background = thread_background_build != nullptr;
  if (is_background && current_->epoch > read.state.epoch) return Outcome::kCounted;
  if (current_->epoch > read.state.epoch && ++request.move_count > kMaxMoveCount)
    return Outcome::kFailed;
  while (current_->epoch != read.state.epoch) {
    if (const Outcome outcome = replay_changes(read, budget); outcome != Outcome::kCounted)
      return outcome;
    if (budget <= 0 && current_->epoch != read.state.epoch) return Outcome::kSuspended;
  }
  if (is_background && read.window.range.min <= current_->window.min &&
      read.window.range.max <= current_->window.max) {
    return Outcome::kCounted;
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
  keys_ = {};
  removed_keys_ = {};
}

void SlidingWindow::abandon_window() {
  clear_multiset();
  phase_ = Phase::kAbandoned;
  update_byte_count();
}

void SlidingWindow::begin_build(const DistinctRead& read) {
  clear_multiset();
  phase_ = Phase::kBuilding;
  current_ = {read.state.epoch, read.state.end, read.window.range};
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
    commit_keys(keys_, scan.difference, budget);
    if (is_done) pending_scans_.pop_back();
  } while (!pending_scans_.empty() && budget > 0);
  if (!pending_scans_.empty()) return false;
  phase_ = Phase::kBuilt;
  return true;
}

auto SlidingWindow::replay_changes(const DistinctRead& read, WorkBudget& budget) -> Outcome {
  ListPartials& partials = find_partials(read);
  std::unique_lock lock = partials.lock_for_step(budget);
  if (!lock) return Outcome::kSuspended;
  const auto [begin, end] = std::minmax(current_->end, read.state.end);
  // Another reader may have trimmed the log since count_keys tested it.
  if (!has_changes_from(read, partials, begin)) return Outcome::kFailed;
  // Each call makes progress, whatever the caller has spent already.
  const WorkBudget extra_budget = std::max(budget, kMinShiftWork) - budget;
  budget += extra_budget;
  const bool is_complete = partials.dead_row_finder.find_dead_rows(
      read.store, {read.record, read.scan.list}, read.list.tree, end, partials.log, budget);
  budget -= extra_budget;
  if (!is_complete) return Outcome::kSuspended;
  const bool is_forward = current_->epoch < read.state.epoch;
  const UndoPosition limit = find_step_limit(partials.log, begin, end);
  if (limit != kNever && !is_forward) return Outcome::kFailed;
  const EpochState& target =
      limit == kNever ? read.state
                      : *std::ranges::upper_bound(read.store.epochs, limit, {}, &EpochState::end);

  EdgeScanner scanner(read.store, read.state, read.record, shape_.get_scan());
  scanner.replace_time_filter({read.window.column, current_->window, read.window.accepts_null});
  EdgeRow row;
  partials.log.visit_changes({begin}, is_forward ? target.end : end, [&](const RowChange& change) {
    charge_work(budget, 1);
    warming_schedule_.count_change();
    if (change.id.key.has_time() && !current_->window.contains(change.id.key.time)) return true;
    charge_work(budget, kDecodeCost + compute_byte_cost(change.encoded_row.size()));
    change.decode_row(row);
    const EdgeRowView view{&read.get_layout(), read.scan.list.neighbor_label, nullptr, 0, row};
    if (!scanner.matches_row(view, budget)) return true;
    KeyCollector(read.get_layout(), read.property, read.condition, read.state.catalog->id_hash_key,
                 change.is_removal == is_forward ? removed_keys_ : keys_)
        .add_row(view, budget);
    return true;
  });
  lock.unlock();
  // In this order, no count becomes negative.
  commit_keys(keys_, 1, budget);
  commit_keys(removed_keys_, -1, budget);
  current_->epoch = target.epoch;
  current_->end = target.end;
  return Outcome::kCounted;
}

void SlidingWindow::commit_keys(DistinctKeys& keys, std::int32_t difference, WorkBudget& budget) {
  charge_work(budget, KeyMultiset::kUpdateCost * std::ssize(keys));
  multiset_.change_counts(keys, difference);
  keys.clear();
}

void SlidingWindow::update_byte_count() {
  const std::size_t key_count = keys_.capacity() + removed_keys_.capacity();
  byte_count_.store(multiset_.get_byte_count() + key_count * sizeof(DistinctKey),
                    std::memory_order_relaxed);
}

}  // namespace epochgraph::graph_internal
