#include "graph/nodes/property_index.h"

#include <xxhash.h>

#include <algorithm>
#include <limits>

#include "base/parallel_for.h"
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

IndexKey make_last_key(std::int64_t order) {
  constexpr std::uint32_t kMaxWord = std::numeric_limits<std::uint32_t>::max();
  return {order, kMaxWord, kMaxWord, std::numeric_limits<std::uint64_t>::max()};
}

void sort_in_parallel(std::deque<IndexKey>::iterator begin, std::deque<IndexKey>::iterator end,
                      std::size_t thread_count) {
  constexpr std::ptrdiff_t kMinDividedKeyCount = 1 << 20;
  if (thread_count < 2 || end - begin < kMinDividedKeyCount) return std::sort(begin, end);
  const auto middle = begin + (end - begin) / 2;
  std::nth_element(begin, middle, end);
  run_parallel_for(2, 2, [&](std::size_t, std::size_t half) {
    sort_in_parallel(half == 0 ? begin : middle, half == 0 ? middle : end, thread_count / 2);
  });
}

}  // namespace

IndexKey IndexKey::make_key(const Scalar& value, const NodeKey& node) {
  if (value.type != ScalarType::kString) return {encode_number(value), 0, node.high, node.low};
  return {encode_text_prefix(value.text), hash_text(value.text), node.high, node.low};
}

std::pair<IndexKey, IndexKey> IndexKey::make_bounds(const ValueRange& range) {
  IndexKey first{kMinCell, 0, 0, 0};
  IndexKey last = make_last_key(kMaxCell);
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
  if (is_new || entry->second.is_retired != 0) count_current_entry(entry, value);
  entry->second = {.position = is_new ? position : kBeforeAll};
}

void PropertyIndex::count_current_entry(Entries::const_iterator entry, const Scalar& value) {
  value_bytes_ += ReplicatedColumn::estimate_value_bytes(id_type_, value);
  if (value.type != ScalarType::kString) return;
  const IndexKey& key = entry->first;
  std::optional<std::uint32_t> other_hash;
  // A bucket that the directory does not know has one hash besides this entry's.
  for (const auto neighbor :
       {entry == entries_.begin() ? entry : std::prev(entry), std::next(entry)}) {
    if (neighbor != entries_.end() && neighbor->first.order == key.order &&
        neighbor->first.text_hash != key.text_hash) {
      other_hash = neighbor->first.text_hash;
    }
  }
  if (other_hash && !texts_) texts_ = std::make_unique<TextDirectory>();
  if (texts_) texts_->add_entry({key.order, key.text_hash, value.text}, other_hash);
}

void PropertyIndex::stage_value(const Scalar& value, const NodeKey& node) {
  if (is_suspended_) return;
  if (value.type == ScalarType::kString) return add_value(value, node);
  if (!staged_keys_) staged_keys_ = std::make_unique<std::deque<IndexKey>>();
  staged_keys_->push_back(IndexKey::make_key(value, node));
  value_bytes_ += ReplicatedColumn::estimate_value_bytes(id_type_, value);
}

bool PropertyIndex::add_staged_values(const std::function<bool(std::uint64_t)>& may_extend) {
  constexpr std::size_t kKeysPerCheck = 1 << 15;
  constexpr std::size_t kMaxSortThreadCount = 8;
  if (!staged_keys_) return true;
  sort_in_parallel(staged_keys_->begin(), staged_keys_->end(), kMaxSortThreadCount);
  for (std::size_t count = 0; !staged_keys_->empty(); ++count, staged_keys_->pop_front()) {
    if (may_extend && count % kKeysPerCheck == 0 &&
        !may_extend(std::min(kKeysPerCheck, staged_keys_->size()) * sizeof(Entries::value_type))) {
      return false;
    }
    entries_.try_emplace(entries_.end(), staged_keys_->front());
  }
  staged_keys_.reset();
  return true;
}

void PropertyIndex::retire_value(const Scalar& value, const NodeKey& node, UndoPosition position,
                                 UndoPosition applied_end) {
  if (value.is_null() || is_suspended_) return;
  const IndexKey key = IndexKey::make_key(value, node);
  const auto [entry, is_new] = entries_.try_emplace(key);
  ++update_count_;
  // An index that is being built may not have the value yet.
  if (is_new || entry->second.is_retired != 0) count_current_entry(entry, value);
  value_bytes_ -= ReplicatedColumn::estimate_value_bytes(id_type_, value);
  if (texts_) texts_->retire_entry({key.order, key.text_hash, value.text}, position);
  if (entry->second.is_retired == 0 && entry->second.position >= applied_end) {
    entries_.erase(entry);
    // The text is erased when this expires.
    if (texts_) retired_.emplace_back(key, position);
    return;
  }
  entry->second = {.position = position, .is_retired = 1};
  retired_.emplace_back(key, position);
}

IndexSelection PropertyIndex::select_keys(const ValueRange& range, WorkBudget& budget) const {
  const auto [lowest, highest] = IndexKey::make_bounds(range);
  IndexSelection selection{lowest, highest};
  if (!texts_ || range.lower == range.upper) return selection;
  const auto narrow_bucket = [&](std::int64_t order) {
    if (auto hashes = texts_->select_hashes(order, range, budget))
      selection.narrowed_buckets.push_back({order, *std::move(hashes)});
  };
  if (!range.lower.is_null()) narrow_bucket(lowest.order);
  if (!range.upper.is_null() && (range.lower.is_null() || highest.order != lowest.order))
    narrow_bucket(highest.order);
  return selection;
}

std::size_t PropertyIndex::read_keys(const IndexSelection& selection,
                                     const std::optional<IndexKey>& last_key, bool is_descending,
                                     std::span<IndexKey> keys) const {
  std::size_t count = 0;
  const auto accepts_entry = [&](auto entry, auto end) {
    return count < keys.size() && entry != end && selection.lowest <= entry->first &&
           entry->first <= selection.highest;
  };
  if (is_descending) {
    std::reverse_iterator entry(last_key ? entries_.lower_bound(*last_key)
                                         : entries_.upper_bound(selection.highest));
    for (; accepts_entry(entry, entries_.rend()); ++entry) keys[count++] = entry->first;
    return count;
  }
  auto entry = last_key ? entries_.upper_bound(*last_key) : entries_.lower_bound(selection.lowest);
  while (accepts_entry(entry, entries_.end())) {
    const IndexKey& key = entry->first;
    const auto bucket =
        std::ranges::find(selection.narrowed_buckets, key.order, &IndexSelection::Bucket::order);
    if (bucket != selection.narrowed_buckets.end()) {
      const auto hash = std::ranges::lower_bound(bucket->hashes, key.text_hash);
      if (hash == bucket->hashes.end() || *hash != key.text_hash) {
        entry = hash == bucket->hashes.end() ? entries_.upper_bound(make_last_key(key.order))
                                             : entries_.lower_bound({key.order, *hash});
        continue;
      }
    }
    keys[count++] = key;
    ++entry;
  }
  return count;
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
  if (texts_ && !texts_->covers_text({entry->first.order, entry->first.text_hash, value.text}))
    return false;
  const auto next = std::next(entry);
  return (entry == entries_.begin() || std::prev(entry)->first < entry->first) &&
         (next == entries_.end() || entry->first < next->first);
}

std::size_t PropertyIndex::estimate_bytes() const {
  // The nodes of a B-tree are about three quarters full.
  return (entries_.size() * 4 / 3 + retired_.size() + (staged_keys_ ? staged_keys_->size() : 0)) *
             sizeof(Entries::value_type) +
         (texts_ ? texts_->estimate_bytes() : 0);
}

void PropertyIndex::discard_entries() {
  discarded_bytes_ = std::max<std::uint64_t>(discarded_bytes_, estimate_bytes());
  entries_.clear();
  texts_.reset();
  retired_.clear();
  staged_keys_.reset();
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
  if (texts_) texts_->erase_retired_texts(get_first_retired_position());
}

bool PropertyIndex::erase_entries(WorkBudget& budget) {
  for (; budget > 0 && !entries_.empty(); charge_work(budget, 2))
    entries_.erase(std::prev(entries_.end()));
  return entries_.empty() && (!texts_ || texts_->erase_texts(budget));
}

}  // namespace epochgraph::graph_internal
