#include "graph/nodes/property_index.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace epochgraph::graph_internal {
namespace {

NodeKey make_node(std::uint64_t number) { return {number, 0, LabelId(0)}; }

std::set<IndexKey> read_range(const PropertyIndex& index, const ValueRange& range) {
  WorkBudget budget = 1000;
  const IndexSelection selection = index.select_keys(range, budget);
  std::set<IndexKey> keys;
  std::optional<IndexKey> last_key;
  std::array<IndexKey, 3> batch;
  while (const std::size_t count = index.read_keys(selection, last_key, false, batch)) {
    keys.insert(batch.begin(), batch.begin() + count);
    last_key = batch[count - 1];
  }
  return keys;
}

TEST(PropertyIndex, RangeIsNarrowBehindALongCommonPrefix) {
  const std::string prefix = "https://" + std::string(200, 'x');
  PropertyIndex index(ScalarType::kInt);
  for (std::uint64_t number = 0; number < 20'000; ++number)
    index.stage_value(Scalar::make_string(fmt::format("{}{:05}", prefix, number)),
                      make_node(number));
  index.add_staged_values();
  const auto count_keys = [&](const std::string& lower, const std::string& upper) {
    return read_range(index, {Scalar::make_string(lower), Scalar::make_string(upper)}).size();
  };
  // Each includes the entry of the bucket's first hash.
  EXPECT_EQ(count_keys(prefix + "1234", prefix + "1235"), 11U);
  EXPECT_EQ(count_keys("a", prefix + "00009"), 10U);
  EXPECT_EQ(count_keys(prefix + "1999", "z"), 11U);
  EXPECT_EQ(count_keys(prefix + "0", prefix + "2"), 20'000U);
}

// Enough of them for a sort on several threads.
TEST(PropertyIndex, AddsStagedValuesWhileMemoryLasts) {
  constexpr std::uint64_t kValueCount = 1'100'000;
  PropertyIndex index(ScalarType::kInt);
  for (std::uint64_t number = 0; number < kValueCount; ++number) {
    const auto value = static_cast<std::int64_t>(number * 7919 % kValueCount);
    index.stage_value(Scalar::make_int(value), make_node(number));
  }
  std::uint64_t charged_bytes = 0;
  EXPECT_FALSE(index.add_staged_values(
      [&](std::uint64_t byte_count) { return (charged_bytes += byte_count) < 30 * kValueCount; }));
  const auto count_keys = [&](std::int64_t lowest, std::int64_t highest) {
    return read_range(index, {Scalar::make_int(lowest), Scalar::make_int(highest)}).size();
  };
  // The keys were added in order, also across the middle.
  EXPECT_EQ(count_keys(549'000, 550'999), 2000U);
  EXPECT_EQ(count_keys(kValueCount - 1000, kValueCount), 0U);
}

TEST(PropertyIndex, ChecksMemoryBeforeFirstStagedValue) {
  PropertyIndex index(ScalarType::kInt);
  index.stage_value(Scalar::make_int(1), make_node(1));
  EXPECT_FALSE(index.add_staged_values([](std::uint64_t) { return false; }));
}

TEST(PropertyIndex, RangesFindEveryRetainedString) {
  std::mt19937 random(1);
  const auto draw_text = [&] {
    std::string text = std::array{"", "abcdefg", "abcdefgh", "abcdefgh\xff"}[random() % 4];
    for (auto length = random() % 3; length > 0; --length) text += "\0a\xff"[random() % 3];
    return text;
  };
  struct Version {
    std::string text;
    UndoPosition begin = kBeforeAll;
    UndoPosition end = kNever;
  };
  for (const std::uint64_t node_count : {3, 60}) {
    PropertyIndex index(ScalarType::kInt);
    std::map<std::uint64_t, std::vector<Version>> versions;
    UndoPosition position = 1;
    UndoPosition applied_end = 1;
    UndoPosition horizon = 0;
    const auto retire_value = [&](std::uint64_t node) {
      if (versions[node].empty() || versions[node].back().end != kNever) return;
      Version& version = versions[node].back();
      version.end = ++position;
      index.retire_value(Scalar::make_string(version.text), make_node(node), position, applied_end);
      // No epoch has seen it.
      if (version.begin >= applied_end) versions[node].pop_back();
    };
    for (int step = 0; step < 3000; ++step) {
      const std::uint64_t node = random() % node_count;
      retire_value(node);
      if (random() % 4 > 0) {
        versions[node].push_back({draw_text(), ++position});
        const Scalar value = Scalar::make_string(versions[node].back().text);
        index.add_value(value, make_node(node), position);
        ASSERT_TRUE(index.has_current_entry(value, make_node(node)));
      }
      if (random() % 3 == 0) applied_end = position + 1;
      if (random() % 5 == 0) horizon += random() % (applied_end - horizon + 1);
      WorkBudget budget = static_cast<WorkBudget>(random() % 150);
      index.erase_expired_entries(horizon, budget);

      const std::string lower = draw_text();
      const std::string upper = draw_text();
      const ValueRange range{step % 7 == 0 ? Scalar() : Scalar::make_string(lower),
                             step % 5 == 0 ? Scalar() : Scalar::make_string(upper)};
      const std::set<IndexKey> keys = read_range(index, range);
      for (const auto& [number, history] : versions) {
        for (const Version& version : history) {
          const Scalar value = Scalar::make_string(version.text);
          if (version.end < horizon || (!range.lower.is_null() && version.text < lower) ||
              (!range.upper.is_null() && version.text > upper)) {
            continue;
          }
          ASSERT_TRUE(keys.contains(IndexKey::make_key(value, make_node(number)))) << step;
        }
      }
    }
    for (std::uint64_t node = 0; node < node_count; ++node) retire_value(node);
    WorkBudget budget = 1 << 30;
    index.erase_expired_entries(kNever, budget);
    // Only the capacity of the table of buckets remains.
    EXPECT_LT(index.estimate_bytes(), 800U);
  }
}

}  // namespace
}  // namespace epochgraph::graph_internal
