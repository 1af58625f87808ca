#include "graph/partials/list_partials.h"

#include <algorithm>

#include "graph/partials/background_build.h"
#include "graph/partials/step_lock.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {
namespace {

// Besides those of the query sets.
constexpr std::ptrdiff_t kMaxTileSetCount = 64;
constexpr std::size_t kMaxScanHashCount = 256;
// The log keeps the changes of this time for reads at older epochs.
constexpr TimestampMs kRecentTimeMs = 2000;
// Replaying a longer log would cost about as much as rebuilding the tiles.
constexpr std::size_t kMinLogBytesPerRow = 32;
constexpr std::size_t kLogBytesPerCell = 2;
constexpr std::size_t kMinLogBytes = 64 << 10;
constexpr std::size_t kMaxLogBytes = 16 << 20;
// A longer list has this much, so that the changes during the build of a window fit.
constexpr std::size_t kHubLogBytesPerRow = 4;
// While memory is spare, the changes since the pinned epoch may take this multiple of those limits.
constexpr std::size_t kPinnedLogFactor = 8;
constexpr std::size_t kTrimIntervalBytes = 8 << 10;
constexpr WorkBudget kTrimBudget = 1000;

bool is_unclaimed(const std::unique_ptr<TileSet>& tile_set) {
  return !tile_set->claim.is_claimed();
}

UndoPosition find_recent_start(const Store& store) {
  return std::ranges::lower_bound(store.epochs, store.epochs.back().timestamp - kRecentTimeMs, {},
                                  &EpochState::timestamp)
      ->end;
}

}  // namespace

std::unique_lock<std::mutex> ListPartials::lock_for_step(WorkBudget& budget) {
  if (thread_background_build != nullptr) {
    if (has_blocked_reader_.exchange(false, std::memory_order_relaxed)) {
      end_blocked_step(budget);
      return {};
    }
    spin_until([&] { return waiting_reader_count_.load(std::memory_order_relaxed) == 0; },
               kStepLockTimeout);
    return lock_or_end_step(mutex, budget);
  }
  std::unique_lock lock(mutex, std::try_to_lock);
  if (lock) return lock;
  waiting_reader_count_.fetch_add(1, std::memory_order_relaxed);
  lock = lock_or_end_step(mutex, budget);
  waiting_reader_count_.fetch_sub(1, std::memory_order_relaxed);
  if (!lock) has_blocked_reader_.store(true, std::memory_order_relaxed);
  return lock;
}

TileSet* ListPartials::find_tile_set(std::string_view key) {
  const auto found = std::ranges::find(tile_sets_, key, &TileSet::key);
  if (found == tile_sets_.end()) return nullptr;
  std::rotate(tile_sets_.begin(), found, found + 1);
  return tile_sets_.front().get();
}

void ListPartials::record_scan(std::string_view key) {
  if (has_recorded_scan(key)) return;
  scan_hashes_.resize(std::min(scan_count_ + 1, kMaxScanHashCount));
  scan_hashes_[scan_count_++ % kMaxScanHashCount] = static_cast<std::uint32_t>(hash_string(key));
}

bool ListPartials::has_recorded_scan(std::string_view key) const {
  return std::ranges::count(scan_hashes_, static_cast<std::uint32_t>(hash_string(key))) > 0;
}

std::vector<std::unique_ptr<TileSet>>::iterator ListPartials::find_oldest_unclaimed_tile_set() {
  const auto found = std::find_if(tile_sets_.rbegin(), tile_sets_.rend(), is_unclaimed);
  return found != tile_sets_.rend() ? std::prev(found.base()) : tile_sets_.end();
}

TileSet& ListPartials::add_tile_set(const Store& store, std::string key) {
  if (!log.is_recording()) log.start_recording(store.partials.get_log_start(store.log));
  if (std::ranges::count_if(tile_sets_, is_unclaimed) >= kMaxTileSetCount) {
    const auto oldest = find_oldest_unclaimed_tile_set();
    discard_tiles(**oldest);
    tile_sets_.erase(oldest);
  }
  auto tile_set = std::make_unique<TileSet>();
  tile_set->key = std::move(key);
  tile_set->next_change = {std::max(log.get_start(), store.log.get_end())};
  return **tile_sets_.insert(tile_sets_.begin(), std::move(tile_set));
}

void ListPartials::discard_tiles(TileSet& tile_set) {
  garbage_.push_back(std::exchange(tile_set.tree, {}));
  tile_set.versions = {};
  tile_set.is_updating = false;
}

void ListPartials::discard_idle_tile_set(const Store& store) {
  const auto oldest = find_oldest_unclaimed_tile_set();
  if (oldest == tile_sets_.begin() || oldest == tile_sets_.end() ||
      (*oldest)->next_change.position >= find_recent_start(store)) {
    return;
  }
  discard_tiles(**oldest);
  tile_sets_.erase(oldest);
}

void ListPartials::discard_tile_sets() {
  for (const auto& tile_set : tile_sets_) discard_tiles(*tile_set);
  tile_sets_.clear();
  retained_epoch_.reset();
  claim = {};
}

void ListPartials::discard_unclaimed_tile_sets() {
  for (const auto& tile_set : tile_sets_) {
    if (is_unclaimed(tile_set)) discard_tiles(*tile_set);
  }
  std::erase_if(tile_sets_, is_unclaimed);
}

void ListPartials::record_read(const Store& store, const AdjacencyList& list) {
  const std::size_t column_count = store.layouts[list.get_key().edge_type.value].get_column_count();
  max_log_bytes_ = std::clamp<std::size_t>(
      list.row_count * std::max(kMinLogBytesPerRow, kLogBytesPerCell * column_count), kMinLogBytes,
      std::max<std::size_t>(kMaxLogBytes, list.row_count * kHubLogBytesPerRow));
  applied_epoch = store.epochs.back().epoch;
  claim.renew_claim(store.epochs.back().timestamp);
}

void ListPartials::retain_log(const Store& store) {
  if (!log.is_recording()) log.start_recording(store.partials.get_log_start(store.log));
  retained_epoch_ = store.epochs.back().epoch;
}

bool ListPartials::is_loggable_position(const Store& store, EdgeTypeId edge_type,
                                        UndoPosition position) {
  // The log lacks the rows that a schema change has deleted.
  return position >= store.epochs.front().end &&
         !store.tombstones.ranges.has_tombstone(edge_type, position);
}

bool ListPartials::has_changes_from(const Store& store, EdgeTypeId edge_type,
                                    UndoPosition position) const {
  return position >= log.get_start() && is_loggable_position(store, edge_type, position);
}

void ListPartials::append_write(Store& store, const RowLayout& layout, RowSpan row,
                                bool is_removal) {
  log.append_write(RowChange::make_change(store.log.advance_clock(), is_removal, row, layout));
  if (log.get_byte_count() < trimmed_byte_count_ + kTrimIntervalBytes) return;
  WorkBudget budget = kTrimBudget;
  free_unused_memory(store, budget);
}

void ListPartials::record_insert(Store& store, const RowLayout& layout, RowSpan row,
                                 bool is_new_key) {
  if (is_new_key) dead_row_finder.record_insert(get_row_key(row, layout.time_column));
  append_write(store, layout, row, false);
}

void ListPartials::record_removal(Store& store, const RowLayout& layout, RowSpan row,
                                  UndoPosition death) {
  if (death == kNever) return append_write(store, layout, row, true);
  log.add_death(RowChange::make_change(death, true, row, layout));
}

bool ListPartials::free_unused_memory(const Store& store, WorkBudget& budget) {
  const UndoPosition usable_start = std::max(log.get_start(), store.epochs.front().end);
  const UndoPosition pinned_position = store.partials.find_pinned_position(store);
  UndoPosition needed_start = kNever;
  claim.expire_claim(store.epochs.front().timestamp);
  std::erase_if(tile_sets_, [&](const std::unique_ptr<TileSet>& tile_set) {
    tile_set->claim.expire_claim(store.epochs.front().timestamp);
    const UndoPosition position = tile_set->next_change.position;
    const bool is_unusable = position < usable_start && !tile_set->is_at_position(pinned_position);
    if (is_unusable) {
      discard_tiles(*tile_set);
    } else {
      needed_start = std::min(needed_start, position);
    }
    return is_unusable;
  });
  if (retained_epoch_ >= store.epochs.front().epoch) {
    needed_start = usable_start;
  } else if (tile_sets_.empty()) {
    dead_row_finder = {};
  } else {
    needed_start = std::min({needed_start, find_recent_start(store), pinned_position});
  }
  for (const auto& tile_set : tile_sets_) tile_set->versions.trim_versions(log.get_start());
  const bool may_exceed_limit = store.partials.has_spare_memory(store, claim.get_state());
  const bool is_trimmed =
      log.trim_changes(needed_start, pinned_position, max_log_bytes_, budget) &&
      log.trim_changes(needed_start, kNever,
                       max_log_bytes_ * (may_exceed_limit ? kPinnedLogFactor : 1), budget);
  trimmed_byte_count_ = log.get_byte_count();
  while (!garbage_.empty() && garbage_.back().free_tiles(budget)) garbage_.pop_back();
  return is_trimmed && garbage_.empty();
}

CacheBytes ListPartials::take_byte_difference() {
  CacheBytes bytes;
  const auto add_bytes = [&](std::size_t byte_count, bool is_claimed) {
    bytes.total += static_cast<std::int64_t>(byte_count);
    if (!is_claimed) bytes.unclaimed += static_cast<std::int64_t>(byte_count);
  };
  add_bytes(sizeof(*this) + scan_hashes_.size() * sizeof(scan_hashes_[0]) + log.get_byte_count() +
                dead_row_finder.get_byte_count(),
            claim.is_claimed());
  for (const auto& tile_set : tile_sets_) {
    add_bytes(sizeof(TileSet) + tile_set->key.size() + tile_set->tree.get_byte_count() +
                  tile_set->versions.get_byte_count(),
              tile_set->claim.is_claimed());
  }
  for (const TileTree& tree : garbage_) add_bytes(tree.get_byte_count(), false);
  const CacheBytes previous = std::exchange(reported_bytes_, bytes);
  return {bytes.total - previous.total, bytes.unclaimed - previous.unclaimed};
}

}  // namespace epochgraph::graph_internal
