#include "graph/adjacency/hashed_pair_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace epochgraph::graph_internal {
namespace {

using Entry = PairSet::Entry;
using Values = std::vector<std::int64_t>;

class HashedPairSetTest : public testing::Test {
 protected:
  void add_entry(const Entry& entry) {
    set_.add_entry(entry);
    reference_.emplace(entry.code, entry.value);
    entries_.push_back(entry);
  }

  Entry remove_random_entry() {
    std::swap(entries_[random_() % entries_.size()], entries_.back());
    const Entry entry = entries_.back();
    entries_.pop_back();
    set_.remove_entry(entry);
    reference_.erase(reference_.find({entry.code, entry.value}));
    return entry;
  }

  Values find_expected_values(const Entry& first) const {
    Values values;
    for (auto entry = reference_.lower_bound({first.code, first.value});
         entry != reference_.end() && entry->first == first.code;
         entry = reference_.upper_bound(*entry)) {
      values.push_back(entry->second);
    }
    return values;
  }

  void verify_code(const Entry& probe) const {
    Values values;
    const auto append_value = [&](std::int64_t value) {
      values.push_back(value);
      return true;
    };
    set_.visit_values(probe, append_value);
    ASSERT_EQ(values, find_expected_values(probe));
    ASSERT_EQ(set_.has_entry(probe), reference_.contains({probe.code, probe.value}));
    values.clear();
    set_.visit_values_descending(probe.code, append_value);
    std::ranges::reverse(values);
    ASSERT_EQ(values, find_expected_values({probe.code, kMinCell}));
  }

  void sweep_set(bool is_obsolete) {
    for (EdgeKey position = kMinEdgeKey; position != kMaxEdgeKey;)
      position = set_.sweep_block(position, is_obsolete);
  }

  // Grows the set with the entries of `draw_entry`, shrinks it, and frees it.
  template <typename EntryFactory>
  void compare_with_reference(EntryFactory draw_entry) {
    for (const unsigned insert_percent : {80U, 20U, 60U}) {
      for (int step = 1; step <= 4000 && !HasFailure(); ++step) {
        if (entries_.empty() || random_() % 100 < insert_percent) {
          add_entry(draw_entry());
          verify_code(entries_.back());
        } else {
          verify_code(remove_random_entry());
        }
        verify_code(draw_entry());
        if (step % 500 == 0) sweep_set(false);
      }
      for (const Entry& entry : entries_) ASSERT_TRUE(set_.has_entry(entry));
      EXPECT_EQ(arena_.get_derived_bytes(), arena_.get_used_bytes());
    }
    sweep_set(true);
    EXPECT_EQ(arena_.get_used_bytes(), 0U);
  }

  std::int64_t draw_bits(int bit_count) {
    return static_cast<std::int64_t>(random_() >> (64 - bit_count));
  }
  std::int64_t draw_code() { return draw_bits(HashedPairSet::kCodeBits); }

  Arena arena_;
  UndoLog log_;
  HashedPairSet set_{arena_, log_};
  std::multiset<std::pair<std::int64_t, std::int64_t>> reference_;
  std::vector<Entry> entries_;
  std::mt19937_64 random_;
};

TEST_F(HashedPairSetTest, StoresIncreasingTimes) {
  std::int64_t time = 1'800'000'000'000;
  compare_with_reference([&] { return Entry{draw_code(), time += draw_bits(12) - 1000}; });
}

TEST_F(HashedPairSetTest, StoresValuesAtTheLimitsOfTheirType) {
  compare_with_reference([&] {
    const std::int64_t code = draw_bits(9) << 15;
    const bool is_low = (code >> 23 == 0) != (draw_bits(7) == 0);
    return Entry{code, is_low ? kMinCell + draw_bits(3) : kMaxCell - draw_bits(3)};
  });
}

TEST_F(HashedPairSetTest, StoresValuesOfEveryWidth) {
  compare_with_reference([&] {
    const std::int64_t code = draw_code();
    return Entry{code, draw_bits(1 + static_cast<int>(code >> 18))};
  });
}

TEST_F(HashedPairSetTest, StoresFrequentCodesAndEqualEntries) {
  compare_with_reference([&] {
    const std::array<Entry, 3> choices{
        {{0xffffff, 5}, {0x400000, draw_bits(8)}, {draw_code(), draw_bits(2)}}};
    return choices[random_() % choices.size()];
  });
}

TEST_F(HashedPairSetTest, LoadsChunksThatDivideSlotsAndEqualEntries) {
  for (int index = 0; index < 6000; ++index) {
    const std::array<Entry, 3> choices{
        {{0x400000, 5}, {0x400001, draw_bits(9)}, {draw_code(), draw_bits(9)}}};
    reference_.emplace(choices[index % 3].code, choices[index % 3].value);
  }
  for (const auto& [code, value] : reference_) entries_.push_back({code, value});
  set_.create_slots(entries_.size());
  for (std::span<const Entry> rest = entries_; !rest.empty();) {
    const std::size_t chunk_size = std::min<std::size_t>(rest.size(), 1 + random_() % 300);
    set_.load_entries(rest.first(chunk_size));
    rest = rest.subspan(chunk_size);
  }
  while (!entries_.empty() && !HasFailure()) verify_code(remove_random_entry());
  sweep_set(true);
  EXPECT_EQ(arena_.get_used_bytes(), 0U);
}

TEST_F(HashedPairSetTest, ReadOrUpdateOfACorruptedArrayAborts) {
  const std::vector<Entry> entries{{1, 10}, {2, 20}};
  PackedPairs* array = PackedPairs::create_array(entries, arena_);
  array->verify_checksum();
  reinterpret_cast<char*>(array)[array->get_size() - 1] ^= 1;
  EXPECT_DEATH(array->verify_checksum(), "the index of an adjacency list is damaged");

  set_.add_entry({1, 10});
  constexpr std::uintptr_t kAddressMask = (std::uintptr_t{1} << 48) - 8;
  const std::uintptr_t address = std::bit_cast<std::uintptr_t>(set_.find_slot(1)) & kAddressMask;
  reinterpret_cast<char*>(address)[sizeof(PackedPairs)] ^= 1;
  EXPECT_DEATH(set_.has_entry({1, 10}), "is damaged");
  EXPECT_DEATH(set_.add_entry({1, 11}), "is damaged");
  EXPECT_DEATH(set_.remove_entry({1, 10}), "is damaged");
}

}  // namespace
}  // namespace epochgraph::graph_internal
