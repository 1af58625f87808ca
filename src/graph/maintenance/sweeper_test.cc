// Bounds on the work of the sweep, and on the memory that remains after it.
#include <gmock/gmock.h>

#include "graph/test_partition.h"

namespace epochgraph::graph_test::single_partition {
namespace {

using testing::ElementsAre;

TEST_F(PartitionTest, DeletesHubInOneStepAndPurgesItIncrementally) {
  const Epoch old_epoch = create_hub();
  delete_node(kHub);
  upsert_edge(1, kHub, 7, 0, 70);
  partition_.begin_epoch(old_epoch + 1, ++timestamp_, nullptr, records_);
  ASSERT_TRUE(partition_.apply_step(100));
  records_.clear();
  EXPECT_THAT(read_amounts(old_epoch + 1, make_incoming_scan(kHub)), ElementsAre(70));
  EXPECT_LT(work_, 100);
  EXPECT_EQ(read_amounts(old_epoch, make_incoming_scan(kHub)).size(), kHubDegree);

  partition_.advance_horizon(commit_epoch());
  while (partition_.has_maintenance_work()) {
    const std::uint64_t old_count = partition_.get_statistics().half_edge_count;
    partition_.run_maintenance_step(1000);
    ASSERT_LT(old_count - partition_.get_statistics().half_edge_count, 4000U);
  }
  EXPECT_EQ(partition_.get_statistics().half_edge_count, 2U);
}

TEST_F(PartitionTest, SpreadsSweepOverQuarterOfRetention) {
  constexpr std::uint64_t kRetainedEpochCount = 400;
  const auto advance_epoch = [&] {
    const Epoch epoch = commit_epoch();
    if (epoch.value > kRetainedEpochCount) partition_.advance_horizon(epoch - kRetainedEpochCount);
    finish_maintenance(partition_);
  };
  create_hub();
  for (std::uint64_t index = 0; index < 2 * kRetainedEpochCount; ++index) advance_epoch();
  delete_node(kHub);
  std::uint64_t purging_epoch_count = 0;
  for (std::uint64_t index = 0; index < 3 * kRetainedEpochCount / 2; ++index) {
    const std::uint64_t old_count = partition_.get_statistics().half_edge_count;
    advance_epoch();
    purging_epoch_count += partition_.get_statistics().half_edge_count < old_count ? 1 : 0;
  }
  EXPECT_EQ(partition_.get_statistics().tombstone_count, 0U);
  EXPECT_GT(purging_epoch_count, kRetainedEpochCount / 16);
}

TEST_F(PartitionTest, EvacuationKeepsEdgesAndReleasesMemory) {
  // Short lists and trees, in enough memory for huge pages. The odd targets are deleted.
  constexpr std::int64_t kEdgeCount = 600'000;
  constexpr std::int64_t kTargetCount = 400;
  std::vector<std::vector<std::int64_t>> expected_amounts(kTargetCount);
  std::int64_t next_id = 0;
  const auto add_edge = [&](std::int64_t target) {
    const std::int64_t id = next_id++;
    upsert_edge(kTargetCount + id % 60'001, target, id, id, id);
    expected_amounts[target].push_back(id);
  };
  while (next_id < kEdgeCount) add_edge(next_id % kTargetCount);
  commit_epoch();
  const std::uint64_t loaded_bytes = partition_.get_statistics().graph_bytes;
  for (std::int64_t target = 1; target < kTargetCount; target += 2) {
    delete_node(target);
    expected_amounts[target].clear();
  }
  commit_epoch();
  partition_.advance_horizon(commit_epoch());
  while (partition_.has_maintenance_work()) {
    partition_.run_maintenance_step(5000);
    add_edge(next_id * 2 % kTargetCount);
    commit_epoch();
  }
  const PartitionStatistics statistics = partition_.get_statistics();
  EXPECT_LT(statistics.graph_bytes + (3 << 20), loaded_bytes);
  // The reserve for writes, 1 MiB of scattered empty slabs, and partly filled slabs.
  EXPECT_LT(statistics.graph_bytes, statistics.graph_used_bytes * 17 / 16 + (2 << 20));
  const Epoch epoch = partition_.get_applied_epoch();
  for (std::int64_t target = 0; target < kTargetCount; ++target) {
    ASSERT_EQ(read_amounts(epoch, make_incoming_scan(target)), expected_amounts[target]);
  }
  for (std::int64_t id = kTargetCount; id < kTargetCount + 60'001; ++id) {
    ASSERT_TRUE(partition_.get_snapshot(epoch)->find_node(make_key(id))) << id;
  }
}

TEST_F(PartitionTest, GrowingListsReuseMemoryWithoutSweep) {
  // Each round moves most lists to the next size class, and leaves the others in sparse slabs.
  constexpr std::int64_t kNodeCount = 40'000;
  constexpr std::int64_t kRoundCount = 16;
  std::int64_t edge_count = 0;
  for (std::int64_t round = 0; round < kRoundCount; ++round) {
    for (std::int64_t node = 0; node < kNodeCount; ++node) {
      if (node % kRoundCount < round) continue;
      upsert_edge(node, node, ++edge_count, 0, (round + 1) << (3 * round));
    }
    commit_epoch();
    finish_maintenance(partition_);
  }
  const PartitionStatistics statistics = partition_.get_statistics();
  // Without compaction, the ratio is above 4.
  EXPECT_LT(statistics.graph_bytes, 2 * statistics.graph_used_bytes);
  for (std::int64_t node = 0; node < kNodeCount; ++node) {
    std::vector<std::int64_t> expected_amounts;
    for (std::int64_t round = 0; round <= node % kRoundCount; ++round) {
      expected_amounts.push_back((round + 1) << (3 * round));
    }
    ASSERT_EQ(read_amounts(partition_.get_applied_epoch(), make_incoming_scan(node)),
              expected_amounts);
  }
}

TEST_F(PartitionTest, MemoryIsConstantUnderSlidingWindow) {
  create_hub();
  collect_garbage();
  const PartitionStatistics initial = partition_.get_statistics();
  for (std::int64_t id = 0; id < 3 * kHubDegree; ++id) {
    delete_edge(1 + id % 5000, kHub, id);
    upsert_edge(1 + id % 5000, kHub, id + kHubDegree, id + kHubDegree, id);
    if (id % 50'000 == 0) collect_garbage();
  }
  collect_garbage();
  const PartitionStatistics final = partition_.get_statistics();
  EXPECT_EQ(final.half_edge_count, initial.half_edge_count);
  EXPECT_LT(final.graph_used_bytes, initial.graph_used_bytes * 5 / 4);
  EXPECT_LT(final.version_bytes, 1U << 20);
}

TEST_F(PartitionTest, DeletingAllNodesFreesTheirHashSegments) {
  constexpr std::int64_t kNodeCount = 100'000;
  const std::uint64_t empty_bytes = partition_.get_statistics().graph_used_bytes;
  for (std::int64_t id = 0; id < kNodeCount; ++id)
    append_record({Operation::kUpsertNode, make_node(id)}, records_);
  commit_epoch();
  const std::uint64_t full_bytes = partition_.get_statistics().graph_used_bytes;
  for (std::int64_t id = 0; id < kNodeCount; ++id) {
    if (id % 100 != 0) delete_node(id);
  }
  collect_garbage();
  EXPECT_LT(partition_.get_statistics().graph_used_bytes - empty_bytes, full_bytes / 50);
  for (std::int64_t id = 0; id < kNodeCount; ++id)
    ASSERT_EQ(bool(partition_.get_latest_snapshot().find_node(make_key(id))), id % 100 == 0);

  for (std::int64_t id = 0; id < kNodeCount; id += 100) delete_node(id);
  collect_garbage();
  EXPECT_EQ(partition_.get_statistics().graph_used_bytes, empty_bytes);
}

TEST_F(PartitionTest, NodeScanContinuesAcrossMergedSegments) {
  constexpr std::int64_t kNodeCount = 20'000;
  for (std::int64_t id = 0; id < kNodeCount; ++id)
    append_record({Operation::kUpsertNode, make_node(id)}, records_);
  for (std::int64_t id = 0; id < kNodeCount; ++id) {
    if (id % 10 != 0) delete_node(id);
  }
  commit_epoch();
  const Epoch epoch = commit_epoch();
  partition_.advance_horizon(epoch);
  std::vector<std::uint64_t> keys;
  for (ScanCursor cursor; !cursor.is_done();) {
    WorkBudget budget = kLargeBudget;
    partition_.get_snapshot(epoch)->scan_nodes(LabelId(), cursor, budget,
                                               [&](const NodeView& node) {
                                                 keys.push_back(node.get_key().low);
                                                 return false;
                                               });
    partition_.run_maintenance_step(200);
  }
  EXPECT_EQ(partition_.get_statistics().node_count, kNodeCount / 10);
  std::vector<std::uint64_t> expected_keys;
  for (std::int64_t id = 0; id < kNodeCount; id += 10) expected_keys.push_back(make_key(id).low);
  std::ranges::sort(keys);
  std::ranges::sort(expected_keys);
  EXPECT_EQ(keys, expected_keys);
}

}  // namespace
}  // namespace epochgraph::graph_test::single_partition
