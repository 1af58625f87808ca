#include "graph/nodes/text_directory.h"

#include <algorithm>

#include "base/check.h"

namespace epochgraph::graph_internal {
namespace {

// Each slice of a scan selects the hashes again, so a larger selection would cost more than it
// saves.
constexpr std::size_t kMaxSelectedTextCount = 4096;
constexpr std::size_t kTreeNodeBytes = 32;

}  // namespace

bool TextDirectory::is_listed(const IndexedText& value) const {
  const auto bucket = buckets_.find(value.order);
  return bucket != buckets_.end() && bucket->second.unlisted_hash != value.hash;
}

void TextDirectory::add_entry(const IndexedText& value, std::optional<std::uint32_t> other_hash) {
  if (other_hash) buckets_.try_emplace(value.order, Bucket{*other_hash});
  if (!is_listed(value)) return;
  auto position = texts_.lower_bound(value.text);
  if (position == texts_.end() || position->first != value.text) {
    position = texts_.emplace_hint(position, value.text, TextState{value.order, value.hash});
    ++buckets_[value.order].text_count;
    text_bytes_ += value.text.size();
  }
  ++position->second.entry_count;
}

void TextDirectory::retire_entry(const IndexedText& value, UndoPosition position) {
  if (!is_listed(value)) return;
  const auto found = texts_.find(value.text);
  GRAPH_CHECK(found != texts_.end() && found->second.entry_count > 0,
              "an index retires a string of {} bytes that has no current entry", value.text.size());
  if (--found->second.entry_count > 0) return;
  ++found->second.retirement_count;
  retirements_.emplace_back(found, position);
}

void TextDirectory::erase_retired_texts(UndoPosition end) {
  for (; !retirements_.empty() && retirements_.front().second < end; retirements_.pop_front()) {
    const Texts::iterator position = retirements_.front().first;
    TextState& state = position->second;
    if (--state.retirement_count > 0 || state.entry_count > 0) continue;
    if (--buckets_[state.order].text_count == 0) buckets_.erase(state.order);
    text_bytes_ -= position->first.size();
    texts_.erase(position);
  }
}

bool TextDirectory::erase_texts(WorkBudget& budget) {
  retirements_.clear();
  buckets_.clear();
  for (; budget > 0 && !texts_.empty(); charge_work(budget, 10)) {
    text_bytes_ -= texts_.begin()->first.size();
    texts_.erase(texts_.begin());
  }
  return texts_.empty();
}

std::optional<std::vector<std::uint32_t>> TextDirectory::select_hashes(std::int64_t order,
                                                                       const ValueRange& range,
                                                                       WorkBudget& budget) const {
  const auto bucket = buckets_.find(order);
  if (bucket == buckets_.end()) return std::nullopt;
  std::vector<std::uint32_t> hashes{bucket->second.unlisted_hash};
  // Returns false at the first text beyond the bucket or the range.
  const auto add_text = [&](const Texts::value_type& element) {
    const auto& [text, state] = element;
    if (state.order != order || (!range.upper.is_null() && text > range.upper.text)) return false;
    hashes.push_back(state.hash);
    return hashes.size() <= kMaxSelectedTextCount;
  };
  // The least text of the upper bound's bucket is its first 8 bytes without trailing zeros.
  std::string_view first = range.upper.text.substr(0, sizeof(order));
  first = first.substr(0, first.find_last_not_of('\0') + 1);
  auto position = texts_.lower_bound(range.lower.text);
  if (position != texts_.end() && position->second.order < order)
    position = texts_.lower_bound(first);
  while (position != texts_.end() && add_text(*position)) ++position;
  // A budget that this exhausted would let the scan advance by only one entry per slice.
  charge_work(budget, std::min<WorkBudget>(std::ssize(hashes), budget / 2));
  if (hashes.size() > kMaxSelectedTextCount) return std::nullopt;
  std::ranges::sort(hashes);
  return hashes;
}

bool TextDirectory::covers_text(const IndexedText& value) const {
  if (!is_listed(value)) return true;
  const auto found = texts_.find(value.text);
  return found != texts_.end() && found->second.order == value.order &&
         found->second.hash == value.hash && found->second.entry_count > 0;
}

std::size_t TextDirectory::estimate_bytes() const {
  return text_bytes_ + texts_.size() * (kTreeNodeBytes + sizeof(Texts::value_type)) +
         buckets_.capacity() * sizeof(decltype(buckets_)::value_type) +
         retirements_.size() * sizeof(decltype(retirements_)::value_type);
}

}  // namespace epochgraph::graph_internal
