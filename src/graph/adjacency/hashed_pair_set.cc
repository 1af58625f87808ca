#include "graph/adjacency/hashed_pair_set.h"

#include <bit>

namespace epochgraph::graph_internal {
namespace {

// A slot that is about to be divided has twice as many, which almost always fit into one block.
constexpr std::uint64_t kEntriesPerSlot = 48;
constexpr std::size_t kMaxSlotCount = std::size_t{1} << HashedPairSet::kCodeBits;

// Slots are selected by the leading bits of a code, so that each has a range of codes, which a
// block compresses.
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

void HashedPairSet::load_entries(std::span<const Entry> entries) {
  entry_count_ = entries.size();
  slots_.resize(std::min(entry_count_ / kEntriesPerSlot + 1, kMaxSlotCount));
  for (auto begin = entries.begin(); begin != entries.end();) {
    const std::size_t index = find_slot_index(begin->code);
    const auto end = std::find_if(begin, entries.end(), [&](const Entry& entry) {
      return find_slot_index(entry.code) != index;
    });
    PairSet slot = get_slot(index);
    slot.load_entries({begin, end});
    slots_[index] = slot.get_tree();
    begin = end;
  }
}

void HashedPairSet::change_count(const Entry& entry, std::int64_t difference) {
  const std::size_t index = find_slot_index(entry.code);
  PairSet slot = get_slot(index);
  slot.change_count(entry, difference);
  slots_[index] = slot.get_tree();
  entry_count_ += difference;
}

void HashedPairSet::add_entry(const Entry& entry) {
  change_count(entry, 1);
  if (entry_count_ > kEntriesPerSlot * slots_.size() && slots_.size() < kMaxSlotCount) add_slot();
}

void HashedPairSet::remove_entry(const Entry& entry) { change_count(entry, -1); }

void HashedPairSet::add_slot() {
  const std::size_t index = slots_.size();
  PairSet parent = get_slot(get_parent_index(index));
  slots_.push_back(parent.split_at_code(reverse_code_bits(static_cast<std::uint32_t>(index))));
  slots_[get_parent_index(index)] = parent.get_tree();
}

bool HashedPairSet::try_remove_slot() {
  const std::size_t index = slots_.size() - 1;
  if (index == 0 || slots_[index].is_branch()) return false;
  PairSet last = get_slot(index);
  PairSet parent = get_slot(get_parent_index(index));
  last.move_entries({0, kMaxCell - 1}, parent);
  last.sweep_block(kMinEdgeKey, true);
  slots_[get_parent_index(index)] = parent.get_tree();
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
  slots_[std::min(index + kPrefetchDistance, slots_.size() - 1)].prefetch_root(1);
  PairSet slot = get_slot(index);
  EdgeKey next =
      slot.sweep_block({position.id, position.neighbor_low, position.neighbor_high}, is_obsolete);
  slots_[index] = slot.get_tree();
  if (next == kMaxEdgeKey) return make_first_key(position.time + 1);
  next.time = position.time;
  return next;
}

}  // namespace epochgraph::graph_internal
