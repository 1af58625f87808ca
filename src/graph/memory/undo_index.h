// Bounds the cost of reading a frequently updated node or edge block at an old epoch. A chain of
// undo records is the cheapest to write, but a read walks all of it. So a chain that grows long is
// replaced with entries of this ordered index, until the horizon passes its newest record.
#pragma once

#include <absl/container/btree_set.h>

#include <cstddef>
#include <deque>

#include "graph/memory/undo_log.h"

namespace epochgraph::graph_internal {

// Following a chain is one dependent cache miss per record.
inline constexpr WorkBudget kUndoRecordCost = 15;
inline constexpr WorkBudget kUndoLookupCost = 30;

// `Key` identifies the subject of a record within the partition. A `KeyReader` returns the Key of
// the record at a position. No chain has more than `kMaxChainLength` retained records.
template <typename Key, std::size_t kMaxChainLength>
class UndoIndex {
 public:
  struct Entry {
    Key key;
    UndoPosition position = kBeforeAll;
    auto operator<=>(const Entry&) const = default;
  };

  // The gap to kMaxChainLength amortizes the walk that measures a chain.
  static constexpr std::size_t kMinIndexedLength = kMaxChainLength * 3 / 4;

  // The oldest record of `key` in `chain` that is at or after `begin`, or kNever.
  template <typename KeyReader>
  UndoPosition find_record(const UndoLog& log, UndoChain chain, const Key& key, UndoPosition begin,
                           KeyReader read_key) const {
    UndoPosition oldest = kNever;
    if (chain.head < begin) return oldest;
    if (chain.is_indexed != 0) {
      record_work(kUndoLookupCost);
      const auto entry = entries_.lower_bound({key, begin});
      return entry != entries_.end() && entry->key == key ? entry->position : oldest;
    }
    for (UndoPosition position = chain.head; position >= begin;
         position = log.get_previous(position)) {
      record_work(1);
      if (read_key(position) == key) oldest = position;
    }
    return oldest;
  }

  // Appends a record of `key` to `log`, and returns `chain` with it.
  template <typename KeyReader>
  UndoChain append_record(UndoLog& log, UndoChain chain, const Key& key, std::string_view payload,
                          KeyReader read_key) {
    if (chain.head < log.get_start()) chain = {};
    if (chain.length == kMaxChainLength) [[unlikely]] {
      chain = index_long_chain(log, chain, read_key);
    }
    chain.head = log.append_record(chain.head, payload);
    if (chain.is_indexed != 0) {
      insert_entry({key, chain.head});
    } else {
      ++chain.length;
    }
    return chain;
  }

  // Includes entries below the log's start, and those of chains that are linked again.
  const absl::btree_set<Entry>& get_entries() const { return entries_; }

  bool has_expired_entries(UndoPosition start) const {
    return !insertion_order_.empty() && insertion_order_.front().position < start;
  }
  void erase_expired_entries(UndoPosition start, WorkBudget& budget) {
    while (budget > 0 && has_expired_entries(start)) {
      charge_work(budget, kUndoLookupCost);
      entries_.erase(insertion_order_.front());
      insertion_order_.pop_front();
    }
  }
  std::size_t estimate_bytes() const {
    return (entries_.size() * 4 / 3 + insertion_order_.size()) * sizeof(Entry);
  }

 private:
  static_assert(UndoChain{.length = kMaxChainLength}.length == kMaxChainLength);

  [[gnu::noinline]] void insert_entry(const Entry& entry) {
    if (entries_.insert(entry).second) insertion_order_.push_back(entry);
  }

  // Only corrects the length of `chain` if enough of its records have expired.
  template <typename KeyReader>
  [[gnu::noinline]] UndoChain index_long_chain(const UndoLog& log, UndoChain chain,
                                               KeyReader read_key) {
    const UndoPosition start = log.get_start();
    chain.length = 0;
    for (UndoPosition position = chain.head; position >= start;
         position = log.get_previous(position)) {
      ++chain.length;
    }
    record_work(kUndoRecordCost * static_cast<WorkBudget>(chain.length));
    if (chain.length < kMinIndexedLength) return chain;
    for (UndoPosition position = chain.head; position >= start;
         position = log.get_previous(position)) {
      insert_entry({read_key(position), position});
    }
    return {.head = chain.head, .is_indexed = 1};
  }

  absl::btree_set<Entry> entries_;
  std::deque<Entry> insertion_order_;
};

}  // namespace epochgraph::graph_internal
