#include "graph/distinct/sliding_window_cache.h"

#include <algorithm>
#include <cmath>

#include "graph/distinct/sliding_window.h"
#include "graph/partials/background_build.h"
#include "graph/partials/step_lock.h"

namespace epochgraph::graph_internal {
namespace {

// Besides those of the query sets. A read searches them linearly.
constexpr std::size_t kMaxWindowsPerList = 32;
// A window copies the strings of its filters.
constexpr std::size_t kMaxFilterBytes = 4096;
// Of a window without rows, its shape included.
constexpr std::size_t kWindowBytes = 8192;
constexpr TimestampMs kScanIntervalMs = 1000;

std::size_t count_filter_bytes(const EdgeScan& scan) {
  std::size_t byte_count = 0;
  for (const PropertyFilter& filter : scan.filters) {
    byte_count += sizeof(filter) + filter.range.lower.text.size() + filter.range.upper.text.size();
    for (const Scalar& value : filter.values) byte_count += sizeof(value) + value.text.size();
  }
  return byte_count;
}

// True if each bound of `read` is close to that of `bounds`, which a read at `timestamp` had, or to
// where that would be if it moved with the clock.
bool has_close_bounds(const DistinctRead& read, const CellRange& bounds, TimestampMs timestamp) {
  constexpr double kMinToleranceMs = 1000;
  constexpr double kMaxJitterMs = 10'000;  // Of a bound that follows the times of events.
  constexpr double kMaxToleranceMs = 12 * 3'600'000;
  constexpr double kLengthShare = 1.0 / 64;
  const auto subtract = [](std::int64_t left, std::int64_t right) {
    return static_cast<double>(left) - static_cast<double>(right);
  };
  const CellRange& range = read.window.range;
  const double length_ms = subtract(std::min(range.max, read.state.timestamp), range.min);
  const double jitter_ms = std::clamp(length_ms * kLengthShare, kMinToleranceMs, kMaxJitterMs);
  const double elapsed_ms = subtract(read.state.timestamp, timestamp);
  const auto is_close = [&](std::int64_t bound, std::int64_t previous_bound) {
    const double age_ms = std::abs(subtract(read.state.timestamp, bound));
    const double shift_ms = subtract(bound, previous_bound);
    return std::min(std::abs(shift_ms), std::abs(shift_ms - elapsed_ms)) <=
           std::clamp(age_ms * kLengthShare, jitter_ms, kMaxToleranceMs);
  };
  return is_close(range.min, bounds.min) && is_close(range.max, bounds.max);
}

}  // namespace

std::size_t SlidingWindowCache::get_max_byte_count(const DistinctRead& read,
                                                   CacheClaim::State state) const {
  constexpr std::size_t kMinByteCount = 4 << 20;
  return limit_.get_max_bytes(
      state, std::max<std::size_t>(read.store.arena.get_used_bytes() / 2, kMinByteCount),
      byte_count_ - unclaimed_byte_count_);
}

auto SlidingWindowCache::find_entry(const DistinctRead& read) const -> Entry* {
  const auto list = lists_.find(ListId(read.record, read.scan.list));
  if (list == lists_.end()) return nullptr;
  for (Entry& entry : list->second) {
    if (has_close_bounds(read, entry.bounds, entry.timestamp) &&
        entry.window->get_shape().matches_read(read)) {
      return &entry;
    }
  }
  return nullptr;
}

void SlidingWindowCache::update_byte_count(Entry& entry) const {
  const std::size_t byte_count = kWindowBytes + entry.window->get_byte_count();
  if (byte_count == entry.byte_count) return;
  // The difference is modulo 2^64.
  const std::size_t difference = byte_count - std::exchange(entry.byte_count, byte_count);
  byte_count_ += difference;
  if (!entry.claim.is_claimed()) unclaimed_byte_count_ += difference;
}

void SlidingWindowCache::update_entry(Entry& entry, const DistinctRead& read) const {
  update_byte_count(entry);
  const bool was_claimed = entry.claim.is_claimed();
  entry.claim.renew_claim(read.store.epochs.back().timestamp);
  if (!was_claimed && entry.claim.is_claimed()) unclaimed_byte_count_ -= entry.byte_count;
  if (entry.window->is_built()) entry.claim.mark_built();
  // The bounds of a mere update may come from an old parameter.
  if (thread_background_build == nullptr || thread_background_build->may_create) {
    entry.bounds = read.window.range;
    entry.timestamp = read.state.timestamp;
  }
  // An abandoned window prevents another attempt until it is freed.
  if (!entry.window->is_abandoned()) entry.applied_epoch = read.store.epochs.back().epoch;
}

auto SlidingWindowCache::find_window(const DistinctRead& read) const -> Match {
  const std::unique_lock lock = lock_after_spinning(mutex_);
  Entry* entry = find_entry(read);
  if (entry == nullptr) return {};
  update_entry(*entry, read);
  // A build stops early, so that it does not displace the complete windows when those grow.
  std::size_t limit = get_max_byte_count(read, entry->claim.get_state());
  if (!entry->window->is_built()) {
    const std::size_t own_bytes = entry->claim.is_claimed() ? entry->byte_count : 0;
    limit -= (limit - std::min(limit, byte_count_ - unclaimed_byte_count_ - own_bytes)) / 8;
  }
  return {entry->window, limit - std::min(limit, byte_count_ - entry->byte_count)};
}

void SlidingWindowCache::add_window(const DistinctRead& read) const {
  // The catalog of an epoch that is being applied has passed adopt_catalog already.
  if (read.store.epochs.back().catalog != read.store.catalog ||
      count_filter_bytes(read.scan) + read.get_condition_key().size() > kMaxFilterBytes) {
    return;
  }
  const std::unique_lock lock = lock_after_spinning(mutex_);
  const BackgroundBuild* const build = get_query_set_build();
  Entry* entry = find_entry(read);
  // A query set may have more room than the read that has abandoned a window.
  if (entry != nullptr &&
      (build == nullptr || build->lacks_memory || !entry->window->is_oversized()))
    return;
  if (byte_count_ >= get_max_byte_count(read, CacheClaim::get_initial_state()))
    return report_cache_memory_shortage();
  auto window = std::make_shared<SlidingWindow>(read, last_catalog_epoch_);
  if (entry == nullptr) entry = allocate_entry(lists_[ListId(read.record, read.scan.list)]);
  if (entry == nullptr) return;
  entry->window = std::move(window);
  entry->claim.mark_unbuilt();
  SlidingWindow::retain_changes(read);
  update_entry(*entry, read);
}

auto SlidingWindowCache::allocate_entry(std::vector<Entry>& entries) const -> Entry* {
  const auto is_unclaimed = [](const Entry& entry) { return !entry.claim.is_claimed(); };
  if (get_query_set_build() != nullptr ||
      std::cmp_less(std::ranges::count_if(entries, is_unclaimed), kMaxWindowsPerList)) {
    return &entries.emplace_back();
  }
  // Any fixed order of replacement has a sequence of reads for which no window is ever built.
  Entry& entry = entries[mix_bits(++replacement_count_) % entries.size()];
  return is_unclaimed(entry) && !entry.window->has_multiset() ? &entry : nullptr;
}

std::size_t SlidingWindowCache::count_bytes() const {
  const std::scoped_lock lock(mutex_);
  for (auto& [list, entries] : lists_) {
    for (Entry& entry : entries) update_byte_count(entry);
  }
  return byte_count_;
}

template <typename Predicate>
void SlidingWindowCache::erase_entries(Predicate is_erased) {
  std::size_t byte_count = 0;
  std::size_t unclaimed_byte_count = 0;
  for (auto list = lists_.begin(); list != lists_.end();) {
    std::erase_if(list->second, is_erased);
    for (const Entry& entry : list->second) {
      byte_count += entry.byte_count;
      if (!entry.claim.is_claimed()) unclaimed_byte_count += entry.byte_count;
    }
    list = list->second.empty() ? lists_.erase(list) : std::next(list);
  }
  byte_count_ = byte_count;
  unclaimed_byte_count_ = unclaimed_byte_count;
}

void SlidingWindowCache::adopt_catalog(const Store& store, const Catalog& previous) {
  last_catalog_epoch_ = store.epochs.back().epoch + 1;
  const Catalog& next = *store.catalog;
  const bool has_same_splits =
      previous.split_nodes == next.split_nodes && previous.merging_node == next.merging_node;
  erase_entries([&](const Entry& entry) {
    const EdgeScan& scan = entry.window->get_shape().get_scan();
    const EdgeTypeId type = scan.list.edge_type;
    return previous.schema.get_edge_type(type) != next.schema.get_edge_type(type) ||
           (!has_same_splits && (previous.is_split(scan.node) || next.is_split(scan.node)));
  });
}

void SlidingWindowCache::free_unused_windows(const Store& store) {
  const EpochState& horizon = store.epochs.front();
  if (horizon.timestamp < last_scan_time_ + kScanIntervalMs) return;
  last_scan_time_ = horizon.timestamp;
  for (auto& [list, entries] : lists_) {
    for (Entry& entry : entries) entry.claim.expire_claim(horizon.timestamp);
  }
  erase_entries([&](const Entry& entry) { return entry.applied_epoch < horizon.epoch; });
}

void SlidingWindowCache::discard_unclaimed_windows() {
  if (has_unclaimed_windows())
    erase_entries([](const Entry& entry) { return !entry.claim.is_claimed(); });
}

void SlidingWindowCache::clear() {
  erase_entries([](const Entry&) { return true; });
}

}  // namespace epochgraph::graph_internal
