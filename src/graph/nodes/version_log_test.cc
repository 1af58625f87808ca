#include "graph/nodes/version_log.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <random>

namespace epochgraph::graph_internal {
namespace {

TEST(VersionLogTest, FindsTheVersionOfEveryRetainedEpoch) {
  constexpr std::uint64_t kRetainedEpochCount = 1500;
  constexpr std::size_t kNodeCount = 12;
  std::mt19937_64 random(1);
  VersionLog log;
  std::array<std::optional<Version>, kNodeCount> newest_versions;
  // By node and first epoch; 0 stands for null.
  std::array<std::map<Epoch, std::int64_t>, kNodeCount> expected_values;
  for (Epoch epoch(1); epoch.value <= 4 * kRetainedEpochCount; ++epoch) {
    for (std::size_t step = 0; step < 2 * kNodeCount; ++step) {
      // Each node changes half as often as the previous one.
      const std::size_t node = step / 2;
      if (random() % (std::uint64_t{1} << node) != 0) continue;
      const auto value = static_cast<std::int64_t>(random() % 5);
      std::optional<Version>& newest = newest_versions[node];
      ASSERT_EQ(newest && log.begins_at(*newest, epoch), expected_values[node].contains(epoch));
      newest = !newest ? Version::make_first(value, value == 0, epoch)
               : log.begins_at(*newest, epoch)
                   ? log.overwrite_version(*newest, value, value == 0)
                   : log.replace_version({.low = node}, *newest, value, value == 0, epoch);
      expected_values[node][epoch] = value;
    }
    const Epoch horizon(epoch.value - std::min(epoch.value, kRetainedEpochCount));
    for (const auto* entry = log.find_first_entry(); entry != nullptr && entry->epoch <= horizon;
         entry = log.find_first_entry()) {
      ASSERT_EQ(entry->is_successor_null, expected_values[entry->key_low].at(entry->epoch) == 0);
      log.remove_first_entry();
    }
    for (std::size_t node = 0; node < kNodeCount; ++node) {
      if (!newest_versions[node]) continue;
      const Epoch read_epoch = horizon + random() % (epoch.value - horizon.value + 1);
      const auto end = expected_values[node].upper_bound(read_epoch);
      const std::int64_t expected =
          end == expected_values[node].begin() ? 0 : std::prev(end)->second;
      const Version found = log.find_version(*newest_versions[node], read_epoch);
      ASSERT_EQ(found.is_null(), expected == 0) << node << " at " << read_epoch.value;
      ASSERT_EQ(found.bits, expected) << node << " at " << read_epoch.value;
    }
  }
}

// Without the skip links, these reads would follow 45 billion links.
TEST(VersionLogTest, ReadsOldVersionsOfAHotNodeInLogarithmicTime) {
  constexpr std::int64_t kEpochCount = 300'000;
  VersionLog log;
  Version newest = Version::make_first(0, false, Epoch(0));
  for (std::int64_t epoch = 1; epoch < kEpochCount; ++epoch)
    newest =
        log.replace_version({}, newest, epoch, false, Epoch(static_cast<std::uint64_t>(epoch)));
  for (std::int64_t epoch = 0; epoch < kEpochCount; ++epoch)
    ASSERT_EQ(log.find_version(newest, Epoch(static_cast<std::uint64_t>(epoch))).bits, epoch);
}

}  // namespace
}  // namespace epochgraph::graph_internal
