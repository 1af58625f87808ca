#include "graph/adjacency/hashed_pair_set.h"

#include <bit>

namespace epochgraph::graph_internal {
namespace {

// A slot that is about to be divided has twice as many, which almost always fit into one array.
constexpr std::uint64_t kEntriesPerSlot = 48;
constexpr std::size_t kMaxSlotCount = std::size_t{1} << HashedPairSet::kCodeBits;

// Slots are selected by the leading bits of a code, so that each has a range of codes, which an
// array compresses.
std::uint32_t reverse_code_bits(std::uint32_t bits) {
  bits = __builtin_bswap32(bits);
  bits = (bits & 0x0f0f0f0f) << 4 | (bits >> 4 & 0x0f0f0f0f);
  bits = (bits & 0x33333333) << 2 | (bits >> 2 & 0x33333333);
  bits = (bits & 0x55555555) << 1 | (bits >> 1 & 0x55555555);
  return bits >> (32 - HashedPairSet::kCodeBits);
}

// The slot from which slot `index` is divided.
std::size_t get_parent_index(std::size_t index) { return index - std::bit_floor(index); }

}  // namespace

std::size_t HashedPairSet::find_slot_index(std::int64_t code) const {
  const std::size_t index =
      reverse_code_bits(static_cast<std::uint32_t>(code)) & (std::bit_ceil(slots_.size()) - 1);
  return index < slots_.size() ? index : get_parent_index(index);
}

void HashedPairSet::create_slots(std::uint64_t entry_count) {
  slots_.resize(std::min(entry_count / kEntriesPerSlot + 1, kMaxSlotCount));
}

void HashedPairSet::load_entries(std::span<const Entry> entries) {
  entry_count_ += entries.size();
  for (auto begin = entries.begin(); begin != entries.end();) {
    const std::size_t index = find_slot_index(begin->code);
    const auto end = std::find_if(begin, entries.end(), [&](const Entry& entry) {
      return find_slot_index(entry.code) != index;
    });
    slots_[index].load_entries({begin, end}, storage_);
    begin = end;
  }
}

bool HashedPairSet::has_entry(const Entry& entry) const {
  bool is_found = false;
  visit_values(entry, [&](std::int64_t value) {
    is_found = value == entry.value;
    return false;
  });
  return is_found;
}

void HashedPairSet::add_entry(const Entry& entry) {
  slots_[find_slot_index(entry.code)].add_entry(entry, storage_);
  if (++entry_count_ > kEntriesPerSlot * slots_.size() && slots_.size() < kMaxSlotCount) add_slot();
}

void HashedPairSet::remove_entry(const Entry& entry) {
  slots_[find_slot_index(entry.code)].remove_entry(entry, storage_);
  --entry_count_;
}

void HashedPairSet::add_slot() {
  const std::size_t index = slots_.size();
  const PairSlot upper = slots_[get_parent_index(index)].split_at_code(
      reverse_code_bits(static_cast<std::uint32_t>(index)), storage_);
  slots_.push_back(upper);
}

bool HashedPairSet::try_remove_slot() {
  const std::size_t index = slots_.size() - 1;
  if (index == 0 || !slots_[index].try_move_entries(slots_[get_parent_index(index)], storage_))
    return false;
  slots_.pop_back();
  if (slots_.size() < slots_.capacity() / 4) slots_.shrink_to_fit();
  return true;
}

EdgeKey HashedPairSet::sweep_block(const EdgeKey& position, bool is_obsolete) {
  const auto index = static_cast<std::size_t>(position.time - kNoTime);
  if (index >= slots_.size()) {
    const bool is_sparse = !is_obsolete && entry_count_ < kEntriesPerSlot / 3 * slots_.size();
    return is_sparse && try_remove_slot() ? position : kMaxEdgeKey;
  }
  constexpr std::size_t kPrefetchDistance = 8;
  prefetch_range(
      slots_[std::min(index + kPrefetchDistance, slots_.size() - 1)].get_entries_range());
  EdgeKey next = slots_[index].sweep_block(
      {position.id, position.neighbor_low, position.neighbor_high}, is_obsolete, storage_);
  if (next == kMaxEdgeKey) return make_first_key(position.time + 1);
  next.time = position.time;
  return next;
}

}  // namespace epochgraph::graph_internal
