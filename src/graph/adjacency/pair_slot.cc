#include "graph/adjacency/pair_slot.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace epochgraph::graph_internal {
namespace {

// Below PackedPairs::kMaxEntryCount, so that a slot does not alternate between its two forms.
constexpr std::size_t kMaxRepackedEntryCount = kMaxBlockRowCount;

}  // namespace

template <typename Update>
void PairSlot::update_set(const Storage& storage, Update update) {
  PairSet set = get_set(storage);
  update(set);
  bits_ = std::bit_cast<std::uintptr_t>(set.get_tree());
}

PackedPairs* PairSlot::get_array() const {
  PackedPairs* array = get_unverified_array();
  array->verify_checksum();
  return array;
}

std::vector<PairSlot::Entry> PairSlot::take_packed_entries(const Storage& storage) {
  const Arena::DerivedScope scope(*storage.arena);
  PackedPairs* array = get_array();
  std::vector<Entry> entries;
  entries.reserve(array->get_entry_count() + 1);
  for (std::size_t index = 0; index < array->get_entry_count(); ++index)
    entries.push_back(array->get_entry(index));
  PackedPairs::free_array(array, *storage.arena);
  bits_ = 0;
  return entries;
}

void PairSlot::load_entries(std::span<const Entry> entries, const Storage& storage) {
  if (entries.empty()) return;
  if (is_packed()) {
    std::vector<Entry> all_entries = take_packed_entries(storage);
    all_entries.insert(all_entries.end(), entries.begin(), entries.end());
    return load_entries(all_entries, storage);
  }
  const Arena::DerivedScope scope(*storage.arena);
  if (PackedPairs* array =
          bits_ == 0 ? PackedPairs::create_array(entries, *storage.arena) : nullptr)
    return set_array(array);
  update_set(storage, [&](PairSet& set) { set.load_entries(entries); });
}

void PairSlot::add_entry(const Entry& entry, const Storage& storage) {
  if (bits_ == 0) return load_entries({&entry, 1}, storage);
  if (!is_packed()) return update_set(storage, [&](PairSet& set) { set.add_entry(entry); });
  PackedPairs* array = get_array();
  if (array->can_insert(entry)) {
    const Arena::DerivedScope scope(*storage.arena);
    return set_array(PackedPairs::insert_entry(array, entry, *storage.arena));
  }
  const auto index = static_cast<std::ptrdiff_t>(array->find_lower_bound(entry));
  std::vector<Entry> entries = take_packed_entries(storage);
  entries.insert(entries.begin() + index, entry);
  load_entries(entries, storage);
}

void PairSlot::remove_entry(const Entry& entry, const Storage& storage) {
  if (!is_packed()) return update_set(storage, [&](PairSet& set) { set.remove_entry(entry); });
  const Arena::DerivedScope scope(*storage.arena);
  PackedPairs* array = get_array();
  const std::size_t index = array->find_lower_bound(entry);
  GRAPH_CHECK(index < array->get_entry_count() && array->get_entry(index) == entry,
              "list index lacks the entry ({}, {})", entry.code, entry.value);
  if (array->get_entry_count() > 1)
    return set_array(PackedPairs::erase_entry(array, index, *storage.arena));
  PackedPairs::free_array(array, *storage.arena);
  bits_ = 0;
}

PairSlot PairSlot::split_at_code(std::int64_t code, const Storage& storage) {
  PairSlot upper;
  if (!is_packed()) {
    update_set(storage, [&](PairSet& set) {
      upper.bits_ = std::bit_cast<std::uintptr_t>(set.split_at_code(code));
    });
    return upper;
  }
  const std::vector<Entry> entries = take_packed_entries(storage);
  const auto middle = std::ranges::lower_bound(entries, code, {}, &Entry::code);
  load_entries({entries.begin(), middle}, storage);
  upper.load_entries({middle, entries.end()}, storage);
  return upper;
}

bool PairSlot::try_move_entries(PairSlot& target, const Storage& storage) {
  if (is_packed()) {
    for (const Entry& entry : take_packed_entries(storage)) target.add_entry(entry, storage);
    return true;
  }
  if (get_tree().is_branch()) return false;
  if (bits_ == 0) return true;
  // One row of a PairSet may stand for very many equal entries, so the target becomes one too.
  const auto packed_entries =
      target.is_packed() ? target.take_packed_entries(storage) : std::vector<Entry>();
  update_set(storage, [&](PairSet& source) {
    target.update_set(storage, [&](PairSet& set) {
      if (!packed_entries.empty()) set.load_entries(packed_entries);
      source.move_entries({0, kMaxCell - 1}, set);
    });
    source.sweep_block(kMinEdgeKey, true);
  });
  return true;
}

bool PairSlot::visit_values(const Entry& first, Visitor visitor, const Storage& storage) const {
  if (!is_packed()) return get_set(storage).visit_values(first, first.code, visitor);
  const PackedPairs& array = *get_array();
  std::optional<std::int64_t> previous_value;
  for (std::size_t index = array.find_lower_bound(first); index < array.get_entry_count();
       ++index) {
    const auto [code, value] = array.get_entry(index);
    if (code != first.code) break;
    if (std::exchange(previous_value, value) != value && !visitor(value)) return false;
  }
  return true;
}

void PairSlot::visit_values_descending(std::int64_t code, Visitor visitor,
                                       const Storage& storage) const {
  if (!is_packed()) return get_set(storage).visit_values_descending(code, visitor);
  const PackedPairs& array = *get_array();
  std::optional<std::int64_t> previous_value;
  for (std::size_t index = array.find_lower_bound({code + 1, kMinCell}); index-- > 0;) {
    const Entry entry = array.get_entry(index);
    if (entry.code != code) return;
    if (std::exchange(previous_value, entry.value) != entry.value && !visitor(entry.value)) return;
  }
}

std::optional<std::int64_t> PairSlot::guess_value(std::int64_t code) const {
  if (!is_packed()) return std::nullopt;
  const PackedPairs& array = *get_unverified_array();
  const std::size_t index = array.find_lower_bound({code, kMinCell});
  if (index == array.get_entry_count()) return std::nullopt;
  const Entry entry = array.get_entry(index);
  return entry.code == code ? std::optional(entry.value) : std::nullopt;
}

std::optional<std::int64_t> PairSlot::guess_last_value(std::int64_t code,
                                                       std::int64_t excluded_value) const {
  if (!is_packed()) return std::nullopt;
  const PackedPairs& array = *get_unverified_array();
  for (std::size_t index = array.find_lower_bound({code + 1, kMinCell}); index-- > 0;) {
    const Entry entry = array.get_entry(index);
    if (entry.code != code) break;
    if (entry.value != excluded_value) return entry.value;
  }
  return std::nullopt;
}

EdgeKey PairSlot::sweep_block(const EdgeKey& position, bool is_obsolete, const Storage& storage) {
  if (is_packed()) {
    const Arena::DerivedScope scope(*storage.arena);
    if (is_obsolete) {
      PackedPairs::free_array(get_array(), *storage.arena);
      bits_ = 0;
    } else {
      set_array(PackedPairs::compact_array(get_array(), *storage.arena));
    }
    return kMaxEdgeKey;
  }
  EdgeKey next_position = kMaxEdgeKey;
  std::vector<Entry> entries;
  update_set(storage, [&](PairSet& set) {
    next_position = set.sweep_block(position, is_obsolete);
    if (next_position == kMaxEdgeKey) entries = set.take_few_entries(kMaxRepackedEntryCount);
  });
  load_entries(entries, storage);
  return next_position;
}

}  // namespace epochgraph::graph_internal
