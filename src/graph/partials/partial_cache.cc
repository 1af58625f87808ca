#include "graph/partials/partial_cache.h"

#include <algorithm>

#include "graph/partials/list_partials.h"
#include "graph/partials/step_lock.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kMinCacheBytes = 8 << 20;
constexpr WorkBudget kFreeBudget = 5000;
constexpr int kListsPerStep = 2;
// A read applies this many changes to one set of tiles in about a millisecond.
constexpr std::size_t kReportedChangeCount = 1024;

}  // namespace

PartialCache::PartialCache() = default;
PartialCache::~PartialCache() = default;

ListPartials* PartialCache::find_list(const ListId& list_id) const {
  const std::unique_lock lock = lock_after_spinning(mutex_);
  const auto found = lists_.find(list_id);
  return found != lists_.end() ? found->second.get() : nullptr;
}

ListPartials& PartialCache::find_or_add_list(const ListId& list_id) const {
  const std::unique_lock lock = lock_after_spinning(mutex_);
  if (const auto found = lists_.find(list_id); found != lists_.end()) return *found->second;
  ListPartials& partials = *lists_.emplace(list_id, std::make_unique<ListPartials>()).first->second;
  queue_.push_back(list_id);
  return partials;
}

void PartialCache::update_byte_count(ListPartials& partials) const {
  add_bytes(partials.take_byte_difference());
}

void PartialCache::add_bytes(const CacheBytes& difference) const {
  if (difference.total != 0) byte_count_.fetch_add(difference.total, std::memory_order_relaxed);
  if (difference.unclaimed != 0)
    unclaimed_byte_count_.fetch_add(difference.unclaimed, std::memory_order_relaxed);
}

bool PartialCache::has_spare_memory(const Store& store, CacheClaim::State state) const {
  const std::size_t byte_count = get_byte_count();
  const std::size_t share = std::max<std::size_t>(store.arena.get_used_bytes() / 2, kMinCacheBytes);
  const std::size_t claimed_bytes = byte_count - std::min(byte_count, get_unclaimed_byte_count());
  return byte_count < limit_.get_max_bytes(state, share, claimed_bytes);
}

UndoPosition PartialCache::find_pinned_position(const Store& store) const {
  const auto state = std::ranges::lower_bound(
      store.epochs, pinned_epoch_.load(std::memory_order_relaxed), {}, &EpochState::epoch);
  return state != store.epochs.end() ? state->end : kNever;
}

ListPartials* PartialCache::find_logged_list(const ListId& list_id) {
  const auto found = lists_.find(list_id);
  return found != lists_.end() && found->second->log.is_recording() ? found->second.get() : nullptr;
}

std::set<UndoPosition> PartialCache::take_changed_incarnations() {
  const std::scoped_lock lock(changed_mutex_);
  return std::exchange(changed_incarnations_, {});
}

void PartialCache::count_changes(const ListId& list_id, ListPartials& partials,
                                 std::size_t change_count) {
  partials.unreported_change_count += change_count;
  if (partials.unreported_change_count < kReportedChangeCount) return;
  partials.unreported_change_count = 0;
  update_byte_count(partials);
  const std::scoped_lock lock(changed_mutex_);
  changed_incarnations_.insert(list_id.incarnation);
}

void PartialCache::log_write(Store& store, const ListId& list_id, RowSpan old_row,
                             UndoPosition death, RowSpan row) {
  ListPartials* partials = find_logged_list(list_id);
  if (partials == nullptr) return;
  const RowLayout& layout = store.layouts[list_id.key.edge_type.value];
  if (!old_row.empty()) partials->record_removal(store, layout, old_row, death);
  if (partials->log.is_recording()) partials->record_insert(store, layout, row, old_row.empty());
  count_changes(list_id, *partials, old_row.empty() ? 1 : 2);
}

void PartialCache::log_removals(Store& store, const ListId& list_id, const EdgeBlock& block,
                                std::span<const std::uint8_t> indexes) {
  ListPartials* partials = find_logged_list(list_id);
  if (partials == nullptr) return;
  const RowLayout& layout = store.layouts[list_id.key.edge_type.value];
  count_changes(list_id, *partials, indexes.size());
  const bool may_be_dead = store.tombstones.has_label(list_id.key.neighbor_label);
  EdgeRow row(layout.get_column_count());
  for (const std::uint8_t index : indexes) {
    if (!partials->log.is_recording()) return;
    block.decode_row(index, row);
    partials->record_removal(
        store, layout, row,
        may_be_dead ? store.tombstones.find_death(list_id, block, index) : kNever);
  }
}

bool PartialCache::trim_next_list(const Store& store, Discard discard, WorkBudget& budget) {
  constexpr WorkBudget kListCost = 50;
  const auto entry = lists_.find(queue_.front());
  ListPartials& partials = *entry->second;
  const bool is_discarded =
      discard == Discard::kAll || (discard == Discard::kUnclaimed && !partials.claim.is_claimed());
  if (is_discarded) {
    partials.discard_tile_sets();
  } else if (discard == Discard::kUnclaimed) {
    partials.discard_unclaimed_tile_sets();
  }
  const bool is_complete = partials.free_unused_memory(store, budget);
  charge_work(budget, kListCost);
  update_byte_count(partials);
  if (!is_complete) return false;
  if (partials.is_empty() &&
      (is_discarded || partials.applied_epoch < store.epochs.front().epoch)) {
    add_bytes({-partials.get_reported_bytes().total, -partials.get_reported_bytes().unclaimed});
    lists_.erase(entry);
  } else {
    queue_.push_back(queue_.front());
  }
  queue_.pop_front();
  return true;
}

void PartialCache::free_unused_memory(const Store& store) {
  WorkBudget budget = kFreeBudget;
  for (int count = 0; count < kListsPerStep && !queue_.empty(); ++count) {
    if (!trim_next_list(store, Discard::kNothing, budget)) return;
  }
}

void PartialCache::discard_lists(const Store& store, bool keeps_claimed, WorkBudget& budget) {
  while (budget > 0 && !queue_.empty() && (!keeps_claimed || get_unclaimed_byte_count() > 0))
    trim_next_list(store, keeps_claimed ? Discard::kUnclaimed : Discard::kAll, budget);
}

}  // namespace epochgraph::graph_internal
