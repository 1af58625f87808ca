#include "storage/log/hub_detector.h"

#include <gtest/gtest.h>

namespace epochgraph::storage {
namespace {

// The time after which a node with the per-second `candidate` is selected; 0 if it never is.
Duration find_selection_time(const HubCandidate& node, WriterLoad writer = {}) {
  HubSample candidate{node, writer};
  const StorageSettings settings;
  HubDetector detector(settings);
  candidate.update_count /= 4;
  candidate.degree_growth /= 4;
  for (Duration time = 250ms; time <= 60s; time += 250ms) {
    if (!detector.select_hubs({&candidate, 1}, 250ms).empty()) return time;
  }
  return 0s;
}

TEST(HubDetectorTest, SelectsBusierNodesSooner) {
  EXPECT_EQ(find_selection_time({.update_count = 100'000, .update_share = 0.9}), 500ms);
  EXPECT_EQ(find_selection_time({.update_count = 200'000, .update_share = 0.9}), 250ms);
  EXPECT_EQ(find_selection_time({.degree = 100'000'000, .update_count = 4}), 250ms);
}

TEST(HubDetectorTest, IgnoresImportsAndLoadsThatOnePartitionHandles) {
  EXPECT_EQ(find_selection_time({.degree = 5'000'000, .update_count = 20'000, .update_share = 0.9}),
            0s);
  EXPECT_EQ(
      find_selection_time({.update_count = 300'000, .update_share = 0.9, .degree_growth = 299'000}),
      0s);
}

TEST(HubDetectorTest, MeasuresTheRateOfACatchUpInEpochTime) {
  const HubCandidate node{.update_count = 400'000, .update_share = 0.9};
  // 20,000 updates/s, applied at 20 times that rate.
  EXPECT_EQ(find_selection_time(node, {.late_time = 250ms, .applied_time = 5s}), 0s);
  EXPECT_EQ(find_selection_time(node, {.applied_time = 500ms}), 250ms);
  // A replica that is falling behind keeps the elapsed time.
  EXPECT_EQ(
      find_selection_time({.update_count = 20'000, .update_share = 0.9}, {.applied_time = 10ms}),
      0s);
}

TEST(HubDetectorTest, SelectsASlowerNodeThatSaturatesItsPartition) {
  const HubCandidate updated{.update_count = 30'000, .update_share = 0.8};
  const WriterLoad saturated{.late_time = 200ms};
  EXPECT_EQ(find_selection_time(updated, saturated), 2s);
  EXPECT_EQ(find_selection_time(updated, {.late_time = 125ms}), 0s);
  EXPECT_EQ(find_selection_time(updated, {.late_time = 250ms, .is_behind_majority = true}), 0s);
  EXPECT_EQ(find_selection_time({.update_count = 30'000, .update_share = 0.3}, saturated), 0s);
  EXPECT_EQ(find_selection_time({.update_count = 10'000, .update_share = 0.8}, saturated), 0s);
}

TEST(HubDetectorTest, SelectsAGrowingNodeOnlyIfReadersSaturateItsPartition) {
  const HubCandidate growing{.update_count = 60'000, .update_share = 0.8, .degree_growth = 60'000};
  EXPECT_EQ(find_selection_time(growing, {.late_time = 200ms, .reader_wait_time = 10ms}), 0s);
  EXPECT_EQ(find_selection_time(growing, {.late_time = 200ms, .reader_wait_time = 90ms}), 2s);
}

}  // namespace
}  // namespace epochgraph::storage
