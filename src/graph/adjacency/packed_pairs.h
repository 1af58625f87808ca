// A short sorted array of (code, value) pairs in one allocation. Each pair is one integer of up to
// 8 bytes: the distances of its code and its value from their bases. It takes less space than the
// same pairs in an EdgeBlock, and a search or an update takes a quarter of the instructions.
#pragma once

#include <cstdint>
#include <cstring>
#include <span>

#include "graph/adjacency/pair_set.h"
#include "graph/memory/word_load.h"

namespace epochgraph::graph_internal {

// The static functions that take an array may move it, and return its new address.
class PackedPairs {
 public:
  using Entry = PairSet::Entry;
  static constexpr std::size_t kMaxEntryCount = 192;

  // `entries` are ordered by code and value, not empty, and their codes have at most 32 bits.
  // Returns null if they are too many, or if their ranges need more than 64 bits.
  static PackedPairs* create_array(std::span<const Entry> entries, Arena& arena);
  static void free_array(PackedPairs* array, Arena& arena) {
    arena.free_bytes(array, array->get_allocated_size());
  }
  // Requires can_insert(entry).
  static PackedPairs* insert_entry(PackedPairs* array, const Entry& entry, Arena& arena);
  // Keeps the space of a few entries, so that alternating updates do not move the array.
  static PackedPairs* erase_entry(PackedPairs* array, std::size_t index, Arena& arena);
  // Releases the spare space, and applies Arena::compact_bytes.
  static PackedPairs* compact_array(PackedPairs* array, Arena& arena);

  std::size_t get_entry_count() const { return entry_count_; }
  std::size_t get_size() const {
    return sizeof(PackedPairs) + std::size_t{entry_count_} * entry_size_;
  }
  Entry get_entry(std::size_t index) const {
    const std::uint64_t word = read_word(index);
    return {static_cast<std::int64_t>(code_base_ + (word >> value_bit_count_)),
            static_cast<std::int64_t>(static_cast<std::uint64_t>(value_base_) +
                                      (word & get_value_mask()))};
  }
  // The index of the first entry that is not below `entry`.
  std::size_t find_lower_bound(const Entry& entry) const;
  bool can_insert(const Entry& entry) const;

  // Aborts the process if the array does not match its checksum. Every update computes a new
  // checksum, so this call must precede it.
  void verify_checksum() const;

 private:
  static PackedPairs* release_spare_entries(PackedPairs* array, Arena& arena);

  std::uint64_t compute_checksum() const;
  std::size_t get_allocated_size() const {
    return get_size() + std::size_t{spare_count_} * entry_size_;
  }
  std::uint64_t get_word_mask() const { return ~std::uint64_t{0} >> (64 - 8 * entry_size_); }
  std::uint64_t get_value_mask() const { return (std::uint64_t{1} << value_bit_count_) - 1; }
  // Requires that the code and the value are not below their bases.
  std::uint64_t get_code_offset(const Entry& entry) const {
    return static_cast<std::uint64_t>(entry.code) - code_base_;
  }
  std::uint64_t get_value_offset(const Entry& entry) const {
    return static_cast<std::uint64_t>(entry.value) - static_cast<std::uint64_t>(value_base_);
  }
  std::uint64_t make_word(const Entry& entry) const {
    return get_code_offset(entry) << value_bit_count_ | get_value_offset(entry);
  }
  const char* get_address(std::size_t index) const {
    return reinterpret_cast<const char*>(this + 1) + index * entry_size_;
  }
  char* get_address(std::size_t index) {
    return reinterpret_cast<char*>(this + 1) + index * entry_size_;
  }
  std::uint64_t read_word(std::size_t index) const {
    const std::uint64_t word = load_word(get_address(index));
    return word & get_word_mask();
  }

  std::uint64_t checksum_ = 0;  // Of the following fields and the entries.
  std::int64_t value_base_ = 0;
  std::uint32_t code_base_ = 0;
  std::uint8_t entry_count_ = 0;
  std::uint8_t spare_count_ = 0;
  std::uint8_t entry_size_ = 0;
  std::uint8_t value_bit_count_ = 0;  // Below 8 * entry_size_; the code has the other bits.
};
static_assert(sizeof(PackedPairs) == 24);

}  // namespace epochgraph::graph_internal
