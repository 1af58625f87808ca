#include "graph/adjacency/packed_pairs.h"

#include <algorithm>
#include <bit>
#include <new>

#include "graph/adjacency/branchless_search.h"
#include "graph/memory/checksum.h"

namespace epochgraph::graph_internal {

PackedPairs* PackedPairs::create_array(std::span<const Entry> entries, Arena& arena) {
  if (entries.size() > kMaxEntryCount) return nullptr;
  CellRange values;
  for (const Entry& entry : entries) values.include_range({entry.value, entry.value});
  const auto min_value = static_cast<std::uint64_t>(values.min);
  const std::uint64_t value_span = static_cast<std::uint64_t>(values.max) - min_value;
  // The codes of a hash slot have a common prefix, so an aligned range soon covers all of them.
  const auto first_code = static_cast<std::uint64_t>(entries.front().code);
  const auto code_bit_count = static_cast<std::size_t>(
      std::bit_width((first_code ^ static_cast<std::uint64_t>(entries.back().code)) | 1));
  const std::size_t entry_size = (code_bit_count + std::bit_width(value_span) + 7) / 8;
  if (entry_size > sizeof(std::uint64_t)) return nullptr;

  PackedPairs header;
  header.entry_count_ = static_cast<std::uint8_t>(entries.size());
  header.entry_size_ = static_cast<std::uint8_t>(entry_size);
  header.value_bit_count_ = static_cast<std::uint8_t>(8 * entry_size - code_bit_count);
  header.code_base_ = static_cast<std::uint32_t>(first_code >> code_bit_count << code_bit_count);
  // Times tend to increase, so most of the unused offsets are above the values.
  const std::uint64_t margin = std::min((header.get_value_mask() - value_span) / 4,
                                        min_value - static_cast<std::uint64_t>(kMinCell));
  header.value_base_ = static_cast<std::int64_t>(min_value - margin);

  auto* array = new (arena.allocate_bytes(header.get_size())) PackedPairs(header);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const std::uint64_t word = header.make_word(entries[index]);
    std::memcpy(array->get_address(index), &word, entry_size);
  }
  array->checksum_ = array->compute_checksum();
  return array;
}

PackedPairs* PackedPairs::insert_entry(PackedPairs* array, const Entry& entry, Arena& arena) {
  const std::size_t index = array->find_lower_bound(entry);
  const std::size_t size = array->get_size();
  const std::size_t entry_size = array->entry_size_;
  if (array->spare_count_ > 0) {
    --array->spare_count_;
  } else {
    array = static_cast<PackedPairs*>(arena.resize_bytes(array, size, size + entry_size));
  }
  char* address = array->get_address(index);
  std::memmove(address + entry_size, address, (array->entry_count_++ - index) * entry_size);
  const std::uint64_t word = array->make_word(entry);
  std::memcpy(address, &word, entry_size);
  array->checksum_ = array->compute_checksum();
  return array;
}

PackedPairs* PackedPairs::erase_entry(PackedPairs* array, std::size_t index, Arena& arena) {
  std::memmove(array->get_address(index), array->get_address(index + 1),
               (--array->entry_count_ - index) * array->entry_size_);
  if (++array->spare_count_ > 2 + array->entry_count_ / 4)
    return release_spare_entries(array, arena);
  array->checksum_ = array->compute_checksum();
  return array;
}

PackedPairs* PackedPairs::release_spare_entries(PackedPairs* array, Arena& arena) {
  if (array->spare_count_ == 0) return array;
  const std::size_t allocated_size = array->get_allocated_size();
  array->spare_count_ = 0;
  array->checksum_ = array->compute_checksum();
  return static_cast<PackedPairs*>(arena.resize_bytes(array, allocated_size, array->get_size()));
}

PackedPairs* PackedPairs::compact_array(PackedPairs* array, Arena& arena) {
  array = release_spare_entries(array, arena);
  return static_cast<PackedPairs*>(arena.compact_bytes(array, array->get_size()));
}

std::size_t PackedPairs::find_lower_bound(const Entry& entry) const {
  if (entry.code < code_base_) return 0;
  if (get_code_offset(entry) > get_word_mask() >> value_bit_count_) return entry_count_;
  // The greatest word that precedes `entry`.
  std::uint64_t bound = get_code_offset(entry) << value_bit_count_;
  if (entry.value > value_base_) {
    bound |= std::min(get_value_offset(entry) - 1, get_value_mask());
  } else if (bound-- == 0) {
    return 0;
  }
  return count_leading_matches(entry_count_,
                               [&](std::size_t index) { return read_word(index) <= bound; });
}

bool PackedPairs::can_insert(const Entry& entry) const {
  return entry_count_ < kMaxEntryCount && entry.code >= code_base_ && entry.value >= value_base_ &&
         get_code_offset(entry) <= get_word_mask() >> value_bit_count_ &&
         get_value_offset(entry) <= get_value_mask();
}

std::uint64_t PackedPairs::compute_checksum() const {
  return compute_memory_checksum(
      {reinterpret_cast<const char*>(this) + sizeof(checksum_), get_size() - sizeof(checksum_)});
}

void PackedPairs::verify_checksum() const {
  if (compute_checksum() != checksum_) [[unlikely]]
    abort_on_checksum_mismatch("the index of an adjacency list");
}

}  // namespace epochgraph::graph_internal
