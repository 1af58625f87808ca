#include "graph/nodes/property_index.h"

#include <xxhash.h>

#include <algorithm>
#include <limits>

#include "graph/memory/cell.h"
#include "graph/nodes/replicated_column.h"

namespace epochgraph::graph_internal {
namespace {

std::int64_t encode_text_prefix(std::string_view text) {
  std::uint64_t prefix = 0;
  text.copy(reinterpret_cast<char*>(&prefix), sizeof(prefix));
  return static_cast<std::int64_t>(__builtin_bswap64(prefix)) ^ kMinCell;
}

std::uint32_t hash_text(std::string_view text) {
  return static_cast<std::uint32_t>(XXH3_64bits(text.data(), text.size()));
}

}  // namespace

IndexKey IndexKey::make_key(const Scalar& value, const NodeKey& node) {
  if (value.type != ScalarType::kString) return {encode_number(value), 0, node.high, node.low};
  return {encode_text_prefix(value.text), hash_text(value.text), node.high, node.low};
}

std::pair<IndexKey, IndexKey> IndexKey::make_bounds(const ValueRange& range) {
  constexpr std::uint32_t kMaxWord = std::numeric_limits<std::uint32_t>::max();
  IndexKey first{kMinCell, 0, 0, 0};
  IndexKey last{kMaxCell, kMaxWord, kMaxWord, std::numeric_limits<std::uint64_t>::max()};
  if (range.lower.type != ScalarType::kString && range.upper.type != ScalarType::kString) {
    const CellRange cells = make_cell_range(range);
    first.order = cells.min;
    last.order = cells.max;
    return {first, last};
  }
  if (!range.lower.is_null()) first.order = encode_text_prefix(range.lower.text);
  if (!range.upper.is_null()) last.order = encode_text_prefix(range.upper.text);
  if (range.lower == range.upper) first.text_hash = last.text_hash = hash_text(range.lower.text);
  return {first, last};
}

void PropertyIndex::add_value(const Scalar& value, const NodeKey& node, UndoPosition position) {
  if (value.is_null() || is_suspended_) return;
  const auto [entry, is_new] = entries_.try_emplace(IndexKey::make_key(value, node));
  if (is_new || entry->second.is_retired != 0)
    value_bytes_ += ReplicatedColumn::estimate_value_bytes(id_type_, value);
  entry->second = {.position = is_new ? position : kBeforeAll};
}

void PropertyIndex::stage_value(const Scalar& value, const NodeKey& node) {
  // Bounds the memory that add_staged_values allocates, which no memory check precedes.
  constexpr std::size_t kMaxStagedKeyCount = 1 << 16;
  if (is_suspended_) return;
  if (staged_keys_.size() == kMaxStagedKeyCount) add_staged_values();
  staged_keys_.push_back(IndexKey::make_key(value, node));
  value_bytes_ += ReplicatedColumn::estimate_value_bytes(id_type_, value);
}

void PropertyIndex::add_staged_values() {
  std::ranges::sort(staged_keys_);
  for (const IndexKey& key : std::exchange(staged_keys_, {}))
    entries_.try_emplace(entries_.end(), key);
}

void PropertyIndex::retire_value(const Scalar& value, const NodeKey& node, UndoPosition position,
                                 UndoPosition applied_end) {
  if (value.is_null() || is_suspended_) return;
  const IndexKey key = IndexKey::make_key(value, node);
  const auto [entry, is_new] = entries_.try_emplace(key);
  ++update_count_;
  if (!is_new && entry->second.is_retired == 0)
    value_bytes_ -= ReplicatedColumn::estimate_value_bytes(id_type_, value);
  if (entry->second.is_retired == 0 && entry->second.position >= applied_end) {
    entries_.erase(entry);
    return;
  }
  entry->second = {.position = position, .is_retired = 1};
  retired_.emplace_back(key, position);
}

std::size_t PropertyIndex::read_keys(const ValueRange& range,
                                     const std::optional<IndexKey>& last_key, bool is_descending,
                                     std::span<IndexKey> keys) const {
  const auto [lowest, highest] = IndexKey::make_bounds(range);
  const auto copy_keys = [&, &lowest = lowest, &highest = highest](auto entry, auto end) {
    std::size_t count = 0;
    for (; count < keys.size() && entry != end && lowest <= entry->first && entry->first <= highest;
         ++entry) {
      keys[count++] = entry->first;
    }
    return count;
  };
  if (is_descending) {
    return copy_keys(std::reverse_iterator(last_key ? entries_.lower_bound(*last_key)
                                                    : entries_.upper_bound(highest)),
                     entries_.rend());
  }
  return copy_keys(last_key ? entries_.upper_bound(*last_key) : entries_.lower_bound(lowest),
                   entries_.end());
}

bool PropertyIndex::has_entries(const ValueRange& range, std::size_t count) const {
  const auto [lowest, highest] = IndexKey::make_bounds(range);
  for (auto entry = entries_.lower_bound(lowest);
       count > 0 && entry != entries_.end() && entry->first <= highest; ++entry) {
    --count;
  }
  return count == 0;
}

bool PropertyIndex::has_current_entry(const Scalar& value, const NodeKey& node) const {
  const auto entry = entries_.find(IndexKey::make_key(value, node));
  if (entry == entries_.end() || entry->second.is_retired != 0) return false;
  const auto next = std::next(entry);
  return (entry == entries_.begin() || std::prev(entry)->first < entry->first) &&
         (next == entries_.end() || entry->first < next->first);
}

std::size_t PropertyIndex::estimate_bytes() const {
  // The nodes of a B-tree are about three quarters full.
  return (entries_.size() * 4 / 3 + retired_.size() + staged_keys_.size()) *
         sizeof(Entries::value_type);
}

void PropertyIndex::discard_entries() {
  discarded_bytes_ = std::max<std::uint64_t>(discarded_bytes_, estimate_bytes());
  entries_.clear();
  retired_.clear();
  staged_keys_ = std::vector<IndexKey>();
  value_bytes_ = 0;
  ready_position = kNever;
  is_suspended_ = true;
}

void PropertyIndex::erase_expired_entries(UndoPosition horizon, WorkBudget& budget) {
  while (budget > 0 && has_expired_entries(horizon)) {
    charge_work(budget, 50);
    const auto found = entries_.find(retired_.front().first);
    if (found != entries_.end() && found->second.is_retired != 0 &&
        found->second.position == retired_.front().second) {
      entries_.erase(found);
    }
    retired_.pop_front();
  }
}

bool PropertyIndex::erase_entries(WorkBudget& budget) {
  for (; budget > 0 && !entries_.empty(); charge_work(budget, 2))
    entries_.erase(std::prev(entries_.end()));
  return entries_.empty();
}

}  // namespace epochgraph::graph_internal
