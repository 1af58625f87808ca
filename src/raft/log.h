// The in-memory index of a Raft log, with a bounded cache of payloads.
// Invariant: the payload of every entry that is not durable is cached.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "raft/messages.h"

namespace epochgraph::raft {

class Log {
 public:
  explicit Log(LogPrefix base = {}) : base_(std::move(base)) {}

  // The log holds the indexes (get_base().index, get_last_index()].
  const LogPrefix& get_base() const { return base_; }
  LogIndex get_last_index() const { return base_.index + slots_.size(); }
  Term get_last_term() const { return get_term(get_last_index()); }
  // In the following, an index is from the base's to the last.
  Term get_term(LogIndex index) const;
  LogPrefix get_prefix(LogIndex index) const;
  const std::vector<ServerId>& get_voters(LogIndex index) const;
  // Of the entries after `index`, which may also be below the base.
  std::uint64_t get_bytes_after(LogIndex index) const;

  const std::vector<ServerId>& get_voters() const { return get_voters(get_last_index()); }
  // The index of the last entry that names voters, or 0.
  LogIndex get_last_voter_change() const;
  bool contains_entry(LogIndex index, Term term) const;
  // The largest index up to `max_index` whose term is at most `max_term`. Below the base, where
  // terms are unknown, the result is only an upper bound.
  LogIndex find_last_index(LogIndex max_index, Term max_term) const;

  void append_entry(Entry entry);
  void truncate_after(LogIndex index);
  void trim_through(LogIndex index);

  // Returns nullopt, and records a cache miss, if the payload is only on disk.
  std::optional<Entry> find_entry(LogIndex index);
  // The highest index that missed since the last call, or 0. Readers that are less far behind come
  // first, because they finish sooner.
  LogIndex take_cache_miss();
  // Ignores an entry that the log no longer holds.
  void cache_entry(LogIndex index, const Entry& entry);
  // Evicts payloads in the order of their insertion, but none after `durable_index`.
  void evict_payloads(std::uint64_t max_bytes, LogIndex durable_index);
  std::uint64_t get_cached_bytes() const { return cached_bytes_; }

 private:
  struct Slot {
    Term term = 0;
    std::uint64_t end_offset = 0;  // Cumulative payload size.
    SharedBytes payload;
  };

  Slot& get_slot(LogIndex index) { return slots_[index - base_.index - 1]; }
  std::uint64_t get_end_offset(LogIndex index) const;
  void drop_payload(Slot& slot);

  LogPrefix base_;
  std::uint64_t base_offset_ = 0;
  std::deque<Slot> slots_;
  std::map<LogIndex, std::vector<ServerId>> voter_changes_;
  std::deque<LogIndex> eviction_order_;  // May name entries that are gone.
  std::uint64_t cached_bytes_ = 0;
  LogIndex cache_miss_ = 0;
};

}  // namespace epochgraph::raft
