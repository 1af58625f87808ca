#include "raft/log.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace epochgraph::raft {

Term Log::get_term(LogIndex index) const {
  GRAPH_CHECK(index >= base_.index && index <= get_last_index(), "index {} is outside [{}, {}]",
              index, base_.index, get_last_index());
  return index == base_.index ? base_.term : slots_[index - base_.index - 1].term;
}

LogPrefix Log::get_prefix(LogIndex index) const {
  return {index, get_term(index), get_voters(index)};
}

const std::vector<ServerId>& Log::get_voters(LogIndex index) const {
  const auto next_change = voter_changes_.upper_bound(index);
  return next_change == voter_changes_.begin() ? base_.voters : std::prev(next_change)->second;
}

std::uint64_t Log::get_end_offset(LogIndex index) const {
  return index <= base_.index ? base_offset_ : slots_[index - base_.index - 1].end_offset;
}

std::uint64_t Log::get_bytes_after(LogIndex index) const {
  return get_end_offset(get_last_index()) - get_end_offset(std::min(index, get_last_index()));
}

LogIndex Log::get_last_voter_change() const {
  return voter_changes_.empty() ? 0 : voter_changes_.rbegin()->first;
}

bool Log::contains_entry(LogIndex index, Term term) const {
  return index >= base_.index && index <= get_last_index() && get_term(index) == term;
}

LogIndex Log::find_last_index(LogIndex max_index, Term max_term) const {
  if (max_index < base_.index) return max_index;
  if (base_.term > max_term) return base_.index - 1;
  const auto end = std::ranges::upper_bound(slots_, max_term, {}, &Slot::term);
  return std::min(max_index, base_.index + static_cast<LogIndex>(end - slots_.begin()));
}

void Log::append_entry(Entry entry) {
  GRAPH_CHECK(entry.term >= get_last_term(), "an entry of term {} follows one of term {}",
              entry.term, get_last_term());
  const std::uint64_t end_offset = get_end_offset(get_last_index()) + entry.payload.get_size();
  cached_bytes_ += entry.payload.get_size();
  slots_.push_back({entry.term, end_offset, std::move(entry.payload)});
  eviction_order_.push_back(get_last_index());
  if (!entry.voters.empty()) voter_changes_[get_last_index()] = std::move(entry.voters);
}

void Log::truncate_after(LogIndex index) {
  GRAPH_CHECK(index >= base_.index, "index {} is below the base {}", index, base_.index);
  while (get_last_index() > index) {
    drop_payload(slots_.back());
    slots_.pop_back();
  }
  voter_changes_.erase(voter_changes_.upper_bound(index), voter_changes_.end());
}

void Log::trim_through(LogIndex index) {
  LogPrefix new_base = get_prefix(index);
  base_offset_ = get_end_offset(index);
  for (LogIndex trimmed = base_.index; trimmed < index; ++trimmed) {
    drop_payload(slots_.front());
    slots_.pop_front();
  }
  base_ = std::move(new_base);
  voter_changes_.erase(voter_changes_.begin(), voter_changes_.upper_bound(index));
  std::erase_if(eviction_order_, [&](LogIndex cached) { return cached <= index; });
}

std::optional<Entry> Log::find_entry(LogIndex index) {
  GRAPH_CHECK(index > base_.index && index <= get_last_index(), "index {} is outside ({}, {}]",
              index, base_.index, get_last_index());
  const Slot& slot = get_slot(index);
  if (!slot.payload.has_value()) {
    cache_miss_ = std::max(cache_miss_, index);
    return std::nullopt;
  }
  Entry entry{slot.term, {}, slot.payload};
  if (const auto change = voter_changes_.find(index); change != voter_changes_.end()) {
    entry.voters = change->second;
  }
  return entry;
}

LogIndex Log::take_cache_miss() { return std::exchange(cache_miss_, 0); }

void Log::cache_entry(LogIndex index, const Entry& entry) {
  if (index == base_.index || !contains_entry(index, entry.term)) return;
  Slot& slot = get_slot(index);
  if (slot.payload.has_value()) return;
  slot.payload = entry.payload;
  cached_bytes_ += entry.payload.get_size();
  eviction_order_.push_back(index);
}

void Log::evict_payloads(std::uint64_t max_bytes, LogIndex durable_index) {
  for (std::size_t remaining = eviction_order_.size(); remaining > 0 && cached_bytes_ > max_bytes;
       --remaining) {
    const LogIndex index = eviction_order_.front();
    eviction_order_.pop_front();
    if (index > get_last_index()) continue;
    if (index > durable_index) {
      eviction_order_.push_back(index);
    } else {
      drop_payload(get_slot(index));
    }
  }
}

void Log::drop_payload(Slot& slot) {
  cached_bytes_ -= slot.payload.get_size();
  slot.payload = {};
}

}  // namespace epochgraph::raft
