#include "storage/log/hub_detector.h"

#include <gtest/gtest.h>

namespace epochgraph::storage {
namespace {

// The first second after which `candidate`, repeated each second, is selected; 0 if none is.
int find_selection_second(const HubCandidate& candidate) {
  const StorageSettings settings;
  HubDetector detector(settings);
  for (int second = 1; second <= 60; ++second) {
    if (!detector.select_hubs({&candidate, 1}, 1s).empty()) return second;
  }
  return 0;
}

TEST(HubDetectorTest, SelectsBusierNodesSooner) {
  EXPECT_EQ(find_selection_second({.update_count = 50'000, .update_share = 0.9}), 5);
  EXPECT_EQ(find_selection_second({.update_count = 250'000, .update_share = 0.9}), 1);
  EXPECT_EQ(find_selection_second({.degree = 100'000'000, .update_count = 1}), 1);
}

TEST(HubDetectorTest, IgnoresImportsAndLoadsThatOnePartitionHandles) {
  EXPECT_EQ(
      find_selection_second({.degree = 5'000'000, .update_count = 20'000, .update_share = 0.9}), 0);
  EXPECT_EQ(find_selection_second(
                {.update_count = 300'000, .update_share = 0.9, .degree_growth = 299'000}),
            0);
}

}  // namespace
}  // namespace epochgraph::storage
