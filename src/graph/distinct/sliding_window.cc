#include "graph/distinct/sliding_window.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/query_isolation.h"
#include "graph/partials/background_build.h"
#include "graph/partials/list_partials.h"
#include "graph/partials/step_lock.h"

namespace epochgraph::graph_internal {
namespace {

// Bounds one step, unless a single epoch has more. A longer way back is left to the fork.
constexpr std::size_t kMaxStepChangeCount = 8192;
// That of a BackgroundBuild, for which the writer and the list's other readers should not wait.
constexpr std::size_t kMaxBackgroundStepChangeCount = 256;
// That of the fork, whose updates are slower, and delay the reads of newer epochs.
constexpr std::size_t kMaxForkStepChangeCount = 1024;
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

// The position of the change that follows the first `max_count` in [begin, end), or kNever.
UndoPosition find_step_limit(const RowChangeLog& log, UndoPosition begin, UndoPosition end,
                             std::size_t max_count) {
  UndoPosition limit = kNever;
  std::size_t count = 0;
  log.visit_changes({begin}, end, [&](const RowChange& change) {
    if (count++ == max_count) limit = change.id.position;
    return limit == kNever;
  });
  return limit;
}

// The epoch to which one step of at most `max_count` changes, or of one epoch, leads from `epoch`
// toward that of `read`.
const EpochState& find_step_target(const DistinctRead& read, const RowChangeLog& log, Epoch epoch,
                                   UndoPosition position, std::size_t max_count) {
  const auto [begin, end] = std::minmax(position, read.state.end);
  const UndoPosition limit = find_step_limit(log, begin, end, max_count);
  if (limit == kNever) return read.state;
  const auto& epochs = read.store.epochs;
  if (epoch < read.state.epoch)
    return *std::ranges::upper_bound(epochs, limit, {}, &EpochState::end);
  // The log can only be visited forward, so the search doubles its distance.
  const std::ptrdiff_t index = find_epoch_index(read.store, epoch);
  const std::ptrdiff_t max_distance = index - find_epoch_index(read.store, read.state.epoch);
  std::ptrdiff_t distance = 1;
  while (2 * distance < max_distance &&
         find_step_limit(log, epochs[index - 2 * distance].end, end, max_count) == kNever) {
    distance *= 2;
  }
  return distance < max_distance ? epochs[index - distance] : read.state;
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
  if (fork_ &&
      !(has_changes_from(read, partials, fork_->version.end) && fork_->version.is_retained(read))) {
    fork_.reset();
  }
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
    result = count_distinct_keys(request);
    warming_schedule_.record_read(read.store, read.scan.node, read.list);
  }
  update_byte_count();
  check_growth(initial_byte_count, request.max_byte_count);
  is_moving_ = false;
  if (build != nullptr) {
    build->is_stored = is_built();
    build->incarnation = static_cast<std::uint64_t>(read.record.created_position);
  }
  return outcome;
}

std::uint64_t SlidingWindow::count_distinct_keys(const Request& request) {
  const Epoch epoch = request.read.state.epoch;
  if (current_->epoch == epoch) {
    multiset_.change_counts(request.excluded_keys, -1);
    const std::uint64_t count = multiset_.get_distinct_count();
    multiset_.change_counts(request.excluded_keys, 1);
    return count;
  }
  GRAPH_CHECK(fork_ && fork_->version.epoch == epoch, "a window at epoch {} has counted epoch {}",
              current_->epoch, epoch);
  fork_->multiset.change_counts(multiset_, request.excluded_keys, -1);
  const std::uint64_t count = fork_->multiset.get_distinct_count();
  fork_->multiset.change_counts(multiset_, request.excluded_keys, 1);
  return count;
}

void SlidingWindow::check_growth(std::size_t initial_byte_count, std::size_t max_byte_count) {
  if (get_byte_count() <= initial_byte_count) return;
  const auto require_memory = [&] { require_spare_memory(get_byte_count() - initial_byte_count); };
  if (fork_) {
    if (get_byte_count() <= max_byte_count && catch_error(require_memory)) return;
    fork_.reset();
    update_byte_count();
    if (get_byte_count() <= initial_byte_count) return;
  }
  absl::Cleanup report_shortage = report_cache_memory_shortage;
  require_memory();
  if (get_byte_count() <= max_byte_count) return std::move(report_shortage).Cancel();
  is_oversized_ = true;
  abandon_window();
}

bool SlidingWindow::Version::is_retained(const DistinctRead& read) const {
  return graph_internal::is_retained(read, epoch, window) &&
         std::ranges::all_of(pending_scans, [&](const PendingScan& scan) {
           return graph_internal::is_retained(read, epoch, scan.times.range);
         });
}

std::uint64_t SlidingWindow::Version::measure_distance(const DistinctRead& read) const {
  return std::max(end, read.state.end) - std::min(end, read.state.end);
}

auto SlidingWindow::move_to_read(const Request& request, WorkBudget& budget) -> Outcome {
  const DistinctRead& read = request.read;
  if (!current_ || !current_->is_retained(read)) {
    if (++request.move_count > kMaxMoveCount) return Outcome::kFailed;
    begin_build(read);
  }
  if (!run_pending_scans(*current_, read, budget)) return Outcome::kSuspended;
  if (current_->epoch <= read.state.epoch) return move_version(*current_, request, budget);
  // A BackgroundBuild never moves the window back from where a query has left it.
  if (thread_background_build != nullptr) return Outcome::kCounted;
  ListPartials& partials = find_partials(read);
  std::unique_lock lock = partials.lock_for_step(budget);
  if (!lock) return Outcome::kSuspended;
  const bool uses_fork = select_fork(read, partials.log);
  lock.unlock();
  if (!uses_fork) {
    if (++request.move_count > kMaxMoveCount) return Outcome::kFailed;
    return move_version(*current_, request, budget);
  }
  Version& version = fork_->version;
  if (version.measure_distance(read) > request.fork_distance &&
      ++request.move_count > kMaxMoveCount) {
    return Outcome::kFailed;
  }
  const Outcome outcome = run_pending_scans(version, read, budget)
                              ? move_version(version, request, budget)
                              : Outcome::kSuspended;
  request.fork_distance = version.measure_distance(read);
  return outcome;
}

bool SlidingWindow::select_fork(const DistinctRead& read, const RowChangeLog& log) {
  if (fork_ && fork_->version.measure_distance(read) <= current_->measure_distance(read))
    return true;
  if (find_step_limit(log, read.state.end, current_->end, kMaxStepChangeCount) == kNever)
    return false;
  fork_ = {*current_, KeyMultisetFork(multiset_)};
  return true;
}

auto SlidingWindow::move_version(Version& version, const Request& request, WorkBudget& budget)
    -> Outcome {
  const DistinctRead& read = request.read;
  while (version.epoch != read.state.epoch) {
    if (const Outcome outcome = replay_changes(version, read, budget); outcome != Outcome::kCounted)
      return outcome;
    if (budget <= 0 && version.epoch != read.state.epoch) return Outcome::kSuspended;
  }
  if (thread_background_build != nullptr && read.window.range.min <= version.window.min &&
      read.window.range.max <= version.window.max) {
    return Outcome::kCounted;
  }
  if (++request.move_count > kMaxMoveCount) return Outcome::kFailed;
  begin_shift(version, read);
  const WorkBudget extra_budget = std::max(budget, kMinShiftWork) - budget;
  budget += extra_budget;
  const bool is_done = run_pending_scans(version, read, budget);
  budget -= extra_budget;
  return is_done ? Outcome::kCounted : Outcome::kSuspended;
}

void SlidingWindow::clear_multiset() {
  phase_ = Phase::kRecording;
  multiset_ = {};
  current_.reset();
  fork_.reset();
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
  current_ = {read.state.epoch, read.state.end, read.window.range, {{read.window, 1}}};
}

void SlidingWindow::begin_shift(Version& version, const DistinctRead& read) {
  // Scans the times in `range` that are not in `other`.
  const auto add_scans = [&](const CellRange& range, const CellRange& other, int difference) {
    const auto add_scan = [&](const CellRange& bounds) {
      version.pending_scans.push_back(
          {{read.window.column, intersect_ranges(range, bounds)}, difference});
    };
    if (range.min < other.min) add_scan({kMinCell, other.min - 1});
    if (range.max > other.max) add_scan({other.max + 1, kMaxCell});
  };
  add_scans(read.window.range, version.window, 1);
  add_scans(version.window, read.window.range, -1);
  version.window = read.window.range;
}

bool SlidingWindow::run_pending_scans(Version& version, const DistinctRead& read,
                                      WorkBudget& budget) {
  if (version.pending_scans.empty()) return true;
  const EpochState& state = version.epoch == read.state.epoch
                                ? read.state
                                : read.store.epochs[find_epoch_index(read.store, version.epoch)];
  do {
    PendingScan& scan = version.pending_scans.back();
    EdgeScanner scanner(read.store, state, read.record, shape_.get_scan());
    scanner.replace_time_filter(scan.times);
    const bool is_done = read.collect_keys(scanner, scan.position, budget, keys_);
    commit_keys(version, keys_, scan.difference, budget);
    if (is_done) version.pending_scans.pop_back();
  } while (!version.pending_scans.empty() && budget > 0);
  if (!version.pending_scans.empty()) return false;
  phase_ = Phase::kBuilt;
  return true;
}

auto SlidingWindow::replay_changes(Version& version, const DistinctRead& read, WorkBudget& budget)
    -> Outcome {
  ListPartials& partials = find_partials(read);
  std::unique_lock lock = partials.lock_for_step(budget);
  if (!lock) return Outcome::kSuspended;
  const auto [begin, end] = std::minmax(version.end, read.state.end);
  // Another reader may have trimmed the log since count_keys tested it.
  if (!has_changes_from(read, partials, begin)) return Outcome::kFailed;
  // Each call makes progress, whatever the caller has spent already.
  const WorkBudget extra_budget = std::max(budget, kMinShiftWork) - budget;
  budget += extra_budget;
  const bool is_complete = partials.dead_row_finder.find_dead_rows(
      read.store, {read.record, read.scan.list}, read.list.tree, end, partials.log, budget);
  budget -= extra_budget;
  if (!is_complete) return Outcome::kSuspended;
  const bool is_forward = version.epoch < read.state.epoch;
  std::size_t max_count = is_fork(version) ? kMaxForkStepChangeCount : kMaxStepChangeCount;
  if (thread_background_build != nullptr) max_count = kMaxBackgroundStepChangeCount;
  const EpochState& target =
      find_step_target(read, partials.log, version.epoch, version.end, max_count);
  const auto [step_begin, step_end] = std::minmax(version.end, target.end);

  EdgeScanner scanner(read.store, read.state, read.record, shape_.get_scan());
  scanner.replace_time_filter({read.window.column, version.window, read.window.accepts_null});
  EdgeRow row;
  partials.log.visit_changes({step_begin}, step_end, [&](const RowChange& change) {
    charge_work(budget, 1);
    warming_schedule_.count_change();
    if (change.id.key.has_time() && !version.window.contains(change.id.key.time)) return true;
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
  commit_keys(version, keys_, 1, budget);
  commit_keys(version, removed_keys_, -1, budget);
  version.epoch = target.epoch;
  version.end = target.end;
  return Outcome::kCounted;
}

void SlidingWindow::commit_keys(const Version& version, DistinctKeys& keys, std::int32_t difference,
                                WorkBudget& budget) {
  if (fork_) charge_work(budget, KeyMultisetFork::kUpdateCost * std::ssize(keys));
  if (is_fork(version)) {
    fork_->multiset.change_counts(multiset_, keys, difference);
  } else {
    charge_work(budget, KeyMultiset::kUpdateCost * std::ssize(keys));
    multiset_.change_counts(keys, difference);
    if (fork_) fork_->multiset.record_base_change(keys, difference);
  }
  keys.clear();
}

void SlidingWindow::update_byte_count() {
  const std::size_t key_count = keys_.capacity() + removed_keys_.capacity();
  const std::size_t fork_bytes = fork_ ? fork_->multiset.get_byte_count() : 0;
  byte_count_.store(multiset_.get_byte_count() + fork_bytes + key_count * sizeof(DistinctKey),
                    std::memory_order_relaxed);
}

}  // namespace epochgraph::graph_internal
