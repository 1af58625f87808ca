#include "sequencer/hubs/merge_selector.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

TEST(MergeSelectorTest, RequiresContinuouslyLowSumOverAllPartitions) {
  const NodeKey hub{7};
  Catalog catalog;
  catalog.topology.partitions.resize(2);
  catalog.split_nodes = {{hub, Epoch(1), Epoch(2)}};
  MergeSelector selector;
  MonotonicTime now;
  const auto report_and_select = [&](std::uint32_t partition, double ratio, Duration delay) {
    selector.record_load({hub, PartitionId(partition), ratio}, catalog, now);
    return selector.take_candidate(catalog, 30s, now += delay);
  };
  EXPECT_EQ(report_and_select(0, 0.3, 60s), std::nullopt);  // Partition 1 has not reported.
  EXPECT_EQ(report_and_select(1, 0.3, 60s), std::nullopt);
  EXPECT_EQ(report_and_select(1, 0.1, 20s), std::nullopt);
  EXPECT_EQ(report_and_select(1, 2.0, 1s), std::nullopt);
  EXPECT_EQ(report_and_select(1, 0.1, 20s), std::nullopt);
  EXPECT_EQ(report_and_select(0, 0.2, 10s), hub);
  EXPECT_EQ(report_and_select(0, 0.2, 60s), std::nullopt);  // A retry needs new reports.
}

}  // namespace
}  // namespace epochgraph
