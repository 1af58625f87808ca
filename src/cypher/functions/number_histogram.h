// A multiset of ints, or of floats without NaN, from which a percentile selects by rank. Equal
// values usually share an entry, so amounts of money take far less space than their rows.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "cypher/value/value.h"

namespace epochgraph {

class NumberHistogram {
 public:
  // `type` is kInt or kFloat.
  explicit NumberHistogram(ScalarType type) : type_(type) {}

  std::uint64_t get_value_count() const { return value_count_; }
  std::size_t get_byte_size() const { return entries_.size() * sizeof(Entry); }
  // Adds the values with these Scalar::bits.
  void add_values(std::span<const std::int64_t> values);
  // The value at index `rank` in increasing order, in linear time. -0.0 precedes 0.0.
  Value select_value(std::uint64_t rank);
  // Calls `visitor(value, count)` for each entry.
  template <typename Visitor>
  void visit_entries(Visitor visitor) const {
    for (const Entry& entry : entries_) visitor(get_value(entry), entry.count);
  }

  void encode(ByteWriter& writer) const;
  // Malformed input marks `reader` as failed.
  void merge_encoded(ByteReader& reader);

 private:
  struct Entry {
    std::int64_t key;  // In the order of the values.
    std::uint64_t count;
  };

  // Maps Scalar::bits to a key, and back.
  std::int64_t reorder_bits(std::int64_t bits) const {
    return type_ == ScalarType::kFloat && bits < 0 ? bits ^ INT64_MAX : bits;
  }
  Value get_value(const Entry& entry) const {
    return Value::from_scalar({type_, reorder_bits(entry.key), {}});
  }
  void reserve_slots(std::size_t added_count);
  void add_entry(const Entry& entry);

  ScalarType type_;
  std::uint64_t value_count_ = 0;
  std::vector<Entry> entries_;
  // By hash, the index of the last entry with it. Its size is bounded, so it stays in the cache.
  std::vector<std::uint32_t> slots_;
};

// Reorders `entries`, and returns the one that has the value at index `rank` in the order
// `is_less`. An entry stands for `count` values, and all for `value_count`.
template <typename Entry, typename Less>
const Entry& select_weighted_entry(std::span<Entry> entries, std::uint64_t value_count,
                                   std::uint64_t rank, Less is_less) {
  if (value_count == entries.size()) {
    std::ranges::nth_element(entries, entries.begin() + rank, is_less);
    return entries[rank];
  }
  while (entries.size() > 1) {
    const std::size_t middle = entries.size() / 2;
    std::ranges::nth_element(entries, entries.begin() + middle, is_less);
    std::uint64_t lower_count = 0;
    for (const Entry& entry : entries.first(middle)) lower_count += entry.count;
    entries = rank < lower_count ? entries.first(middle) : entries.subspan(middle);
    if (rank >= lower_count) rank -= lower_count;
  }
  return entries[0];
}

}  // namespace epochgraph
