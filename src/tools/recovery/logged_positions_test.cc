#include "tools/recovery/logged_positions.h"

#include <gtest/gtest.h>

#include <random>

namespace epochgraph {
namespace {

constexpr std::uint64_t kEpochCount = 24;
// The last two have offsets.
constexpr std::array<std::string_view, 5> kStreams = {"a", "b", "c", "k/0", "k/1"};
using Positions = std::map<std::string_view, std::uint64_t>;

struct ModelEpoch {
  ClusterVersion version = 0;
  Positions positions;
  std::optional<format::StoredPositionSlice> slice;
};

std::vector<ModelEpoch> generate_history(std::mt19937_64& random) {
  std::vector<ModelEpoch> history{{static_cast<ClusterVersion>(2 + random() % 3)}};
  while (history.size() <= kEpochCount) {
    ModelEpoch epoch{history.back().version, history.back().positions};
    if (epoch.version < 4 && random() % 8 == 0) ++epoch.version;
    format::StoredPositionSlice slice{.version = epoch.version - 2};
    for (const std::string_view stream : kStreams) {
      if (random() % 5 != 0) continue;
      const std::uint64_t position = ++epoch.positions[stream];
      if (epoch.version == 4 && random() % 30 == 0) {
        slice.is_partial = true;
      } else if (!stream.starts_with("k/")) {
        slice.last_events.push_back({stream, position});
        slice.sums.emplace_back();
      } else if (epoch.version == 4) {
        slice.offsets.push_back({stream, position});
      }
      if (epoch.version >= 3) epoch.slice = slice;
    }
    history.push_back(std::move(epoch));
  }
  return history;
}

TEST(LoggedPositionsTest, ProvenPositionIsExactWhicheverEpochsSurvive) {
  int proven_count = 0;
  int outdated_count = 0;
  for (std::uint64_t seed = 1; seed <= 3000; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<ModelEpoch> history = generate_history(random);
    const std::uint64_t graph_epoch = kEpochCount - random() % 4;
    const std::uint64_t state_epoch = random() % (graph_epoch + 1);
    LoggedPositions logged{Epoch(state_epoch), Epoch(graph_epoch)};
    std::vector<std::uint64_t> surviving_epochs;
    bool is_complete = true;
    for (std::uint64_t epoch = 1; epoch <= kEpochCount; ++epoch) {
      const bool survives = random() % 10 != 0;
      if (survives) surviving_epochs.insert(surviving_epochs.end(), 1 + random() % 2, epoch);
      const auto& [version, positions, slice] = history[epoch];
      if (epoch > state_epoch && epoch <= graph_epoch)
        is_complete = is_complete && survives && version == 4 && !(slice && slice->is_partial);
    }
    std::ranges::shuffle(surviving_epochs, random);
    for (const std::uint64_t epoch : surviving_epochs) {
      const auto& [version, positions, slice] = history[epoch];
      logged.add_cluster_version(Epoch(epoch), version);
      logged.add_epoch(Epoch(epoch - 1), Epoch(epoch), slice ? &*slice : nullptr);
    }

    const auto proven_streams = logged.list_proven_streams();
    ASSERT_EQ(!proven_streams, is_complete) << "seed " << seed;
    Positions recovered = history[state_epoch].positions;
    for (const auto& [stream, end] : logged.get_positions()) recovered[stream] = end.position;
    for (const std::string_view stream : kStreams) {
      const bool is_proven = !proven_streams || std::ranges::count(*proven_streams, stream) > 0;
      const std::uint64_t expected = history[graph_epoch].positions[stream];
      ASSERT_LE(recovered[stream], expected) << "seed " << seed;
      ASSERT_TRUE(!is_proven || recovered[stream] == expected) << "seed " << seed;
      proven_count += is_proven && proven_streams ? 1 : 0;
      outdated_count += recovered[stream] < expected ? 1 : 0;
    }
  }
  EXPECT_GT(proven_count, 1000);
  EXPECT_GT(outdated_count, 500);
}

}  // namespace
}  // namespace epochgraph
