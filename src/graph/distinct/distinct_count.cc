#include "graph/distinct/distinct_count.h"

#include "base/query_isolation.h"
#include "graph/adjacency/window_neighbors.h"
#include "graph/distinct/sliding_window.h"
#include "graph/partials/background_build.h"

namespace epochgraph {

using namespace graph_internal;

namespace {

using enum DistinctCount::Phase;
using Source = DistinctCount::Source;

constexpr WorkBudget kLookupCost = 10;
// The search for the excluded edges cannot be suspended.
constexpr WorkBudget kMaxExclusionWork = 50'000;
constexpr std::size_t kMaxExcludedRowCount = 64;

// One call of Snapshot::advance_distinct_count.
class CountStep {
 public:
  CountStep(const DistinctRead& read, const DistinctOptions& options, DistinctCount& count,
            WorkBudget& budget)
      : read_(read), options_(options), count_(count), budget_(budget) {}

  void run_step() {
    if (count_.phase == kStart) start_count();
    if (count_.phase == kSliding) slide_window();
    if (count_.phase == kScanning) scan_rows();
  }

 private:
  // A shorter list is scanned in about 0.1 ms, which is not worth the memory of a window.
  WorkBudget get_long_list_length() const {
    const std::size_t block_row_count = get_max_row_count(read_.get_layout().get_column_count());
    return static_cast<WorkBudget>(block_row_count * block_row_count / 4);
  }
  // Several times the cost of moving a window.
  WorkBudget get_min_saved_work() const { return get_long_list_length() / 2; }

  bool can_have_window() const {
    return (std::cmp_greater_equal(+read_.list.row_count, get_long_list_length()) ||
            (read_.list.tree.is_branch() && read_.state.catalog->is_split(read_.scan.node))) &&
           WindowShape::supports_read(read_);
  }

  void finish_count(std::uint64_t result, Source source) {
    count_.result = result;
    count_.source = source;
    count_.phase = kDone;
  }

  void start_count() {
    if (!find_excluded_rows()) {
      count_.phase = kDone;
      return;
    }
    count_.phase = can_have_window() ? kSliding : kScanning;
    if (build_ != nullptr && count_.phase == kScanning) return finish_count(0, Source::kScan);
    if (options_.property || options_.condition != nullptr) return;
    // The RepeatIndex looks up each neighbor that has a row after the window.
    const bool prefers_window = count_.phase == kSliding && read_.window.range.max != kMaxCell;
    if (prefers_window) {
      const auto window = read_.store.sliding_windows.find_window(read_).window;
      if (window && window->is_built()) slide_window();
      if (count_.is_done() || (window && window->is_built() && count_.phase == kSliding)) return;
    }
    const WorkBudget initial_budget = budget_;
    const std::optional<std::uint64_t> result =
        count_window_neighbors(read_.store, read_.state, read_.record, read_.scan, read_.list.tree,
                               count_.excluded_rows, budget_);
    if (!result) return;
    if (const WorkBudget work = initial_budget - budget_;
        prefers_window && work >= get_min_saved_work()) {
      if (build_ != nullptr) return build_window();
      prepare_window(4 * work);
    }
    finish_count(*result, Source::kRepeatIndex);
  }

  void build_window() {
    if (build_->may_create) read_.store.sliding_windows.add_window(read_);
    count_.scan_work = get_min_saved_work();
    count_.phase = kSliding;
  }

  // Spends `work` on a window for later counts.
  void prepare_window(WorkBudget work) {
    read_.store.sliding_windows.add_window(read_);
    WorkBudget remaining_work = work;
    std::uint64_t result = 0;
    count_in_window(remaining_work, result);
    budget_ -= work - remaining_work;
  }

  // Returns false if a limit is exceeded.
  bool find_excluded_rows() {
    KeyCollector collector(read_.get_layout(), options_.property, options_.condition,
                           read_.state.catalog->id_hash_key, count_.excluded_keys);
    WorkBudget budget = kMaxExclusionWork;
    std::vector<EdgeKey>& rows = count_.excluded_rows;
    const auto add_edge = [&](const EdgeView& edge) {
      if (std::ranges::count(rows, edge.get_row().get_key()) > 0) return true;
      rows.push_back(edge.get_row().get_key());
      collector.add_row(edge.get_row(), budget);
      return rows.size() < kMaxExcludedRowCount;
    };
    const auto find_rows = [&](const EdgeExclusion& exclusion) {
      EdgeScan scan = read_.scan;
      if ((exclusion.neighbor && scan.neighbor && exclusion.neighbor != scan.neighbor) ||
          (!exclusion.id.is_null() && !is_in_range(exclusion.id, scan.edge_id))) {
        return true;
      }
      if (exclusion.neighbor) scan.neighbor = exclusion.neighbor;
      if (!exclusion.id.is_null()) scan.edge_id = ValueRange::make_equal(exclusion.id);
      EdgeKey position = kMinEdgeKey;
      return EdgeScanner(read_.store, read_.state, read_.record, scan)
          .scan_tree(read_.list.tree, position, budget, add_edge);
    };
    const bool is_complete = std::ranges::all_of(options_.exclusions, find_rows);
    budget_ -= kMaxExclusionWork - budget;
    return is_complete;
  }

  SlidingWindow::Outcome count_in_window(WorkBudget& budget, std::uint64_t& result) {
    const SlidingWindowCache& cache = read_.store.sliding_windows;
    const auto [window, max_byte_count] = cache.find_window(read_);
    if (!window) return SlidingWindow::Outcome::kFailed;
    return window->count_keys(
        {read_, count_.excluded_keys, max_byte_count, count_.move_count, count_.fork_distance},
        budget, result);
  }

  void slide_window() {
    std::uint64_t result = 0;
    const SlidingWindow::Outcome outcome = count_in_window(budget_, result);
    if (outcome == SlidingWindow::Outcome::kCounted) finish_count(result, Source::kSlidingWindow);
    if (outcome != SlidingWindow::Outcome::kFailed) return;
    count_.phase = kScanning;
    // A BackgroundBuild scans only to find out whether the count is worth a window.
    if (build_ != nullptr && (!build_->may_create || count_.scan_work >= get_min_saved_work()))
      finish_count(0, Source::kScan);
  }

  void scan_rows() {
    DistinctCounter& counter = count_.counter;
    const WorkBudget initial_budget = budget_;
    const std::size_t initial_count = counter.get_stored_count();
    do {
      EdgeScanner scanner(read_.store, read_.state, read_.record, read_.scan);
      DistinctKeys& keys = counter.get_pending_keys();
      const std::size_t key_count = keys.size();
      if (read_.collect_keys(scanner, count_.position, budget_, keys)) count_.phase = kCounting;
      count_.scanned_row_count += keys.size() - key_count;
      counter.commit_keys(budget_);
      if (counter.get_stored_count() > options_.max_key_count) count_.phase = kDone;
    } while (count_.phase == kScanning && budget_ > 0);
    if (count_.phase == kCounting) {
      for (const DistinctKey& key : count_.excluded_keys) counter.remove_key(key);
    }
    const bool was_long = count_.scan_work >= get_min_saved_work();
    count_.scan_work += initial_budget - budget_;
    if (build_ != nullptr && count_.scan_work >= get_min_saved_work()) return build_window();
    if (!was_long && count_.scan_work >= get_min_saved_work() && can_have_window())
      read_.store.sliding_windows.add_window(read_);
    if (counter.is_large() && counter.get_stored_count() > initial_count) {
      require_spare_memory((counter.get_stored_count() - initial_count) *
                           KeyMultiset::kMaxBytesPerKey);
    }
  }

  const DistinctRead& read_;
  const DistinctOptions& options_;
  DistinctCount& count_;
  WorkBudget& budget_;
  const BackgroundBuild* const build_ = thread_background_build;
};

}  // namespace

void Snapshot::advance_distinct_count(const EdgeScan& scan, const DistinctOptions& options,
                                      DistinctCount& count, WorkBudget& budget) const {
  charge_work(budget, kLookupCost);
  const NodeRecord* record = find_edge_record(scan);
  const AdjacencyList* list = record != nullptr ? record->find_list(scan.list) : nullptr;
  if (list == nullptr) {
    count.phase = kCounting;
  } else if (count.phase != kCounting) {
    EdgeScan ascending = scan;
    ascending.batch = nullptr;
    ascending.is_descending = ascending.includes_merge_copies = false;
    const CellFilter window = EdgeScanner(*store_, *state_, *record, ascending).get_time_filter();
    const DistinctRead read{*store_,   *state_,          *record, *list,
                            ascending, options.property, window,  options.condition};
    CountStep(read, options, count, budget).run_step();
  }
  if (thread_background_build != nullptr && (count.phase == kCounting || count.is_done())) {
    count.result = 0;
    count.phase = kDone;
  }
  if (count.phase != kCounting) return;
  count.result = count.counter.count_distinct(budget);
  if (count.result) count.phase = kDone;
}

std::optional<std::uint64_t> Snapshot::count_neighbors(const EdgeScan& scan,
                                                       std::size_t max_key_count,
                                                       WorkBudget& budget) const {
  constexpr WorkBudget kStepWork = 100'000;
  DistinctCount count;
  while (!count.is_done()) {
    WorkBudget remaining_work = kStepWork;
    advance_distinct_count(scan, {.max_key_count = max_key_count}, count, remaining_work);
    budget -= kStepWork - remaining_work;
  }
  return count.result;
}

}  // namespace epochgraph
