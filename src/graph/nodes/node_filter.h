// A counting Bloom filter of node keys. A test reads one word of an 8 KiB bitmap, which stays in
// the CPU cache; only updates read the counts. It admits 0.2% of absent keys with 1,000 nodes, 10%
// with 12,000, and all of them with several hundred thousand.
#pragma once

#include <cstdint>
#include <limits>
#include <memory>

#include "base/hash.h"

namespace epochgraph::graph_internal {

// `key_low` is NodeKey::low. A key may be added several times, and is then removed as often.
class NodeFilter {
 public:
  bool may_contain_key(std::uint64_t key_low) const {
    if (table_ == nullptr) return false;
    const Position position(key_low);
    const std::uint64_t word = table_->words[position.word];
    return (word >> position.bits[0] & word >> position.bits[1] & 1) != 0;
  }

  void add_key(std::uint64_t key_low) {
    if (table_ == nullptr) table_ = std::make_unique<Table>();
    const Position position(key_low);
    for (const unsigned bit : position.bits) {
      std::uint8_t& count = table_->counts[position.word][bit];
      if (count != kMaxCount) ++count;
      table_->words[position.word] |= std::uint64_t{1} << bit;
    }
  }
  void remove_key(std::uint64_t key_low) {
    const Position position(key_low);
    for (const unsigned bit : position.bits) {
      std::uint8_t& count = table_->counts[position.word][bit];
      if (count != kMaxCount && --count == 0) {
        table_->words[position.word] &= ~(std::uint64_t{1} << bit);
      }
    }
  }

  std::size_t get_byte_size() const { return table_ != nullptr ? sizeof(Table) : 0; }

 private:
  static constexpr int kWordIndexBits = 10;
  // A count that has reached this value stays there.
  static constexpr std::uint8_t kMaxCount = std::numeric_limits<std::uint8_t>::max();

  struct Position {
    explicit Position(std::uint64_t key_low) {
      const std::uint64_t hash = key_low * kGoldenRatioBits >> (64 - kWordIndexBits - 12);
      word = hash >> 12;
      bits[0] = hash >> 6 & 63;
      bits[1] = hash & 63;
    }

    std::size_t word;
    unsigned bits[2];
  };
  struct Table {
    std::uint64_t words[1 << kWordIndexBits];
    std::uint8_t counts[1 << kWordIndexBits][64];
  };

  std::unique_ptr<Table> table_;  // Null until a key is added.
};

}  // namespace epochgraph::graph_internal
