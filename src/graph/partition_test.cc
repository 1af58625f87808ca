// Named cases of the semantics, and bounds on work and memory. Work is counted in budget units.
#include "graph/partition.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "graph/test_partition.h"

namespace epochgraph::graph_test::single_partition {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(PartitionTest, OrdersNodeDeleteWithinItsEpoch) {
  upsert_edge(1, 2, 1, 0, 10);
  delete_node(1);
  upsert_edge(1, 2, 2, 0, 20);
  const Epoch epoch = commit_epoch();
  EXPECT_THAT(read_amounts(epoch, make_incoming_scan(2)), ElementsAre(20));
  collect_garbage();
  EXPECT_THAT(read_amounts(partition_.get_applied_epoch(), make_incoming_scan(2)), ElementsAre(20));
  EXPECT_EQ(partition_.get_statistics().half_edge_count, 2U);
}

TEST_F(PartitionTest, UpsertOfDeadUnpurgedEdgeStartsEmpty) {
  upsert_edge(1, 2, 1, 0, 10);
  const Epoch created = commit_epoch();
  delete_node(1);
  const Epoch deleted = commit_epoch();
  upsert_edge(1, 2, 1, 0);
  const Epoch recreated = commit_epoch();
  EXPECT_THAT(read_amounts(created, make_incoming_scan(2)), ElementsAre(10));
  EXPECT_THAT(read_amounts(deleted, make_incoming_scan(2)), IsEmpty());
  EXPECT_THAT(read_amounts(recreated, make_incoming_scan(2)), ElementsAre(-1));
}

TEST_F(PartitionTest, EdgeExpiresAtItsDeadlineAndRestartsEmpty) {
  upsert_edge(1, 2, 1, 5, 10);
  timestamp_ = 5 + kTtlMs - 2;
  const Epoch last_live = commit_epoch();
  const Epoch expired = commit_epoch();
  upsert_edge(1, 2, 1, timestamp_);
  const Epoch recreated = commit_epoch();
  EXPECT_THAT(read_amounts(last_live, make_incoming_scan(2)), ElementsAre(10));
  EXPECT_THAT(read_amounts(expired, make_incoming_scan(2)), IsEmpty());
  EXPECT_THAT(read_amounts(recreated, make_incoming_scan(2)), ElementsAre(-1));
}

TEST_F(PartitionTest, PurgesExpiredEdgesOnIdleStream) {
  upsert_edge(1, 2, 1, 0, 10);
  collect_garbage();
  partition_.advance_horizon(commit_epoch());
  EXPECT_FALSE(partition_.has_maintenance_work());
  timestamp_ = kTtlMs;
  collect_garbage();
  EXPECT_EQ(partition_.get_statistics().half_edge_count, 0U);
}

TEST_F(PartitionTest, RefusesEpochsOutsideRetainedRange) {
  const Epoch first = commit_epoch();
  partition_.apply_epoch(first + 5, ++timestamp_, nullptr, {});
  EXPECT_EQ(partition_.get_snapshot(first + 2).get_error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(partition_.get_snapshot(first + 6).get_error().code, ErrorCode::kUnavailable);
  partition_.advance_horizon(first + 100);
  EXPECT_EQ(partition_.get_horizon(), first + 5);
  EXPECT_EQ(partition_.get_snapshot(first).get_error().code, ErrorCode::kSnapshotExpired);
}

TEST_F(PartitionTest, TimeWindowAndIdLookupDoNotScanHub) {
  const Epoch old_epoch = create_hub();
  for (std::int64_t id = 0; id < kHubDegree; id += 2) upsert_edge(1 + id % 5000, kHub, id, id, -5);
  commit_epoch();
  const PropertyFilter window{kAt, {Scalar::make_timestamp(kHubDegree - 3)}};
  EdgeScan scan = make_incoming_scan(kHub);
  scan.filters = {&window, 1};
  EXPECT_THAT(read_amounts(old_epoch, scan),
              ElementsAre(kHubDegree - 3, kHubDegree - 2, kHubDegree - 1));
  EXPECT_LT(work_, 1000);
  scan = make_incoming_scan(kHub);
  scan.edge_id = ValueRange::make_equal(Scalar::make_int(1234));
  EXPECT_THAT(read_amounts(old_epoch, scan), ElementsAre(1234));
  EXPECT_LT(work_, 1000);
}

TEST_F(PartitionTest, RecentWindowReadsOneBlockPerMatchWithRandomIds) {
  for (std::int64_t at = 0; at < kHubDegree; ++at) {
    upsert_edge(1 + at % 5000, kHub, static_cast<std::int64_t>(make_key(at).get_hash()), at, at);
  }
  const Epoch epoch = commit_epoch();
  constexpr std::int64_t kMatchCount = 100;
  const PropertyFilter window{kAt, {Scalar::make_timestamp(kHubDegree - kMatchCount)}};
  EdgeScan scan = make_incoming_scan(kHub);
  scan.filters = {&window, 1};
  EXPECT_EQ(read_amounts(epoch, scan).size(), kMatchCount);
  EXPECT_LT(work_, 40 * kMatchCount);  // A scan of the list costs over 50,000.
}

TEST_F(PartitionTest, IndexCursorResumesOnAnotherReplicaOnceItsIndexIsReady) {
  constexpr PropertyId kRank(0);
  Catalog unindexed = *catalog_;
  unindexed.schema.labels[0].properties[0].is_indexed = false;
  Partition lagging(PartitionId(), std::make_shared<const Catalog>(unindexed));
  for (std::int64_t id = 0; id < 10; ++id) {
    append_record({.operation = Operation::kUpsertNode,
                   .node = make_node(id),
                   .properties = {{kRank, Scalar::make_int(id)}}},
                  records_);
  }
  lagging.apply_epoch(Epoch(1), 1, nullptr, records_);
  commit_epoch();
  lagging.apply_epoch(commit_epoch(), 2, catalog_, {});

  std::vector<std::int64_t> ids;
  ScanCursor cursor;
  const auto scan_index = [&](const Partition& replica) {
    WorkBudget budget = kLargeBudget;
    replica.get_latest_snapshot().scan_index(LabelId(), {kRank, {Scalar::make_int(5)}}, cursor,
                                             budget, [&](const NodeView& node) {
                                               ids.push_back(node.get_id().bits);
                                               return ids.size() != 2;
                                             });
  };
  scan_index(partition_);
  EXPECT_FALSE(lagging.get_latest_snapshot().can_scan_index(LabelId(), kRank, cursor));
  finish_maintenance(lagging);
  lagging.apply_epoch(commit_epoch(), 3, nullptr, {});
  ASSERT_TRUE(lagging.get_latest_snapshot().can_scan_index(LabelId(), kRank, cursor));
  scan_index(lagging);
  EXPECT_THAT(ids, ElementsAre(5, 6, 7, 8, 9));
}

TEST_F(PartitionTest, SplitByAppendKeepsDeletedHigherKeyReadable) {
  for (std::int64_t id = 0; id < 127; ++id) upsert_edge(1, kHub, id, 0, id);
  upsert_edge(1, kHub, 1000, 0, 1000);
  const Epoch old_epoch = commit_epoch();
  delete_edge(1, kHub, 1000);
  for (std::int64_t id = 127; id < 129; ++id) upsert_edge(1, kHub, id, 0, id);
  commit_epoch();
  EdgeScan scan = make_incoming_scan(kHub);
  scan.edge_id = ValueRange::make_equal(Scalar::make_int(1000));
  EXPECT_THAT(read_amounts(old_epoch, scan), ElementsAre(1000));
}

TEST_F(PartitionTest, IncreasingEdgeIdsNeedNoVersionsAndEveryEpochStaysReadable) {
  constexpr std::int64_t kEpochCount = 40;
  constexpr std::int64_t kEdgesPerEpoch = 2500;
  for (std::int64_t id = 0; id < kEpochCount * kEdgesPerEpoch; ++id) {
    upsert_edge(1 + id % 100, kHub, id, id, id);
    if ((id + 1) % kEdgesPerEpoch == 0) commit_epoch();
  }
  EXPECT_LE(partition_.get_statistics().version_bytes, 256U << 10);
  delete_edge(1, kHub, 50'000);
  upsert_edge(1, kHub, 60'000, 60'000, -5);
  commit_epoch();
  std::vector<std::int64_t> expected_amounts;
  for (Epoch epoch; epoch.value <= kEpochCount; ++epoch) {
    ASSERT_EQ(read_amounts(epoch, make_incoming_scan(kHub)), expected_amounts) << epoch.value;
    const auto restored = get_or_throw(load_checkpoint(write_checkpoint(partition_, epoch)));
    ASSERT_EQ(restored->get_statistics().half_edge_count, 2 * expected_amounts.size());
    for (std::int64_t count = 0; count < kEdgesPerEpoch; ++count) {
      expected_amounts.push_back(std::ssize(expected_amounts));
    }
  }
}

TEST_F(PartitionTest, InsertEpochsReplaceVersionsOfNewListsUntilSweep) {
  constexpr std::int64_t kEpochCount = 20;
  constexpr std::int64_t kEdgesPerEpoch = 2500;
  upsert_edge(-1, -2, kLargeEdgeId, 0);
  const Epoch empty_epoch = commit_epoch();
  for (std::int64_t id = 0; id < kEpochCount * kEdgesPerEpoch; ++id) {
    upsert_edge(1 + id % 100, kHub, -id, 0, id);
    if ((id + 1) % kEdgesPerEpoch == 0) commit_epoch();
  }
  const PartitionStatistics loaded = partition_.get_statistics();
  EXPECT_LE(loaded.version_bytes, 256U << 10);
  delete_edge(1, kHub, -30'000);
  upsert_edge(1, kHub, -40'000, 0, -5);
  commit_epoch();
  std::deque<std::int64_t> expected_amounts;
  for (Epoch epoch = empty_epoch; epoch <= empty_epoch + kEpochCount; ++epoch) {
    partition_.advance_horizon(epoch);
    finish_maintenance(partition_);
    ASSERT_TRUE(std::ranges::equal(read_amounts(epoch, make_incoming_scan(kHub)), expected_amounts))
        << epoch.value;
    const auto restored = get_or_throw(load_checkpoint(write_checkpoint(partition_, epoch)));
    ASSERT_EQ(restored->get_statistics().half_edge_count, 2 * expected_amounts.size() + 2);
    for (std::int64_t count = 0; count < kEdgesPerEpoch; ++count) {
      expected_amounts.push_front(std::ssize(expected_amounts));
    }
  }
  collect_garbage();
  // Each of about 800 blocks loses a descriptor.
  EXPECT_LT(partition_.get_statistics().graph_used_bytes + 4096, loaded.graph_used_bytes);
}

TEST_F(PartitionTest, AppendWithInsertEpochKeepsUndoRecordsOfMergedBlock) {
  const auto insert_edges = [&](std::int64_t begin, std::int64_t end) {
    for (std::int64_t id = begin; id < end; ++id) upsert_edge(1, kHub, id, 0, id);
  };
  const auto delete_edges = [&](std::int64_t begin, std::int64_t end) {
    for (std::int64_t id = begin; id < end; ++id) delete_edge(1, kHub, id);
  };
  const auto sweep_at = [&](Epoch horizon) {
    commit_epoch();
    partition_.advance_horizon(horizon);
    finish_maintenance(partition_);
  };
  upsert_edge(-1, -2, kLargeEdgeId, 0);
  commit_epoch();
  // Two blocks, of 28 and 81 rows. Only the second keeps its insert epochs.
  insert_edges(0, 208);
  delete_edges(0, 100);
  const Epoch loaded_epoch = commit_epoch();
  insert_edges(208, 209);
  sweep_at(loaded_epoch);
  // They are merged while the first has the undo records of two inserts.
  delete_edges(150, 200);
  const Epoch epoch = commit_epoch();
  const std::vector<std::int64_t> expected_amounts = read_amounts(epoch, make_incoming_scan(kHub));
  insert_edges(0, 2);
  insert_edges(209, 210);
  sweep_at(epoch);
  insert_edges(210, 300);
  commit_epoch();
  EXPECT_EQ(read_amounts(epoch, make_incoming_scan(kHub)), expected_amounts);
}

TEST_F(PartitionTest, CheckpointResumesInsideMergedBlock) {
  constexpr std::int64_t kEdgeCount = 1280;
  for (std::int64_t id = 0; id < kEdgeCount; ++id) upsert_edge(kHub, kHub, id, 0, id);
  for (std::int64_t id = 0; id < kEdgeCount; ++id) {
    if (id % 8 != 0) delete_edge(kHub, kHub, id);
  }
  const Epoch epoch = commit_epoch();
  partition_.advance_horizon(epoch);
  CheckpointWriter writer(partition_, epoch);
  std::vector<std::string> chunks{writer.write_chunk(1), writer.write_chunk(1)};
  finish_maintenance(partition_);
  while (!writer.is_done()) chunks.push_back(writer.write_chunk(1));
  const Result<std::unique_ptr<Partition>> restored = load_checkpoint(chunks);
  ASSERT_TRUE(restored.is_ok()) << restored.get_error().message;
  EXPECT_EQ((*restored)->get_statistics().half_edge_count, 2 * kEdgeCount / 8);
}

TEST_F(PartitionTest, IndexScanVisitsOnlyMatchesAndDropsOldValues) {
  const auto set_ranks = [&](std::int64_t offset) {
    for (std::int64_t id = 0; id < 10'000; ++id) {
      append_record({.operation = Operation::kUpsertNode,
                     .node = make_node(id),
                     .properties = {{PropertyId(), Scalar::make_int(id + offset)}}},
                    records_);
    }
    collect_garbage();
  };
  set_ranks(0);
  const std::uint64_t index_bytes = partition_.get_statistics().index_bytes;
  set_ranks(3);
  EXPECT_EQ(partition_.get_statistics().index_bytes, index_bytes);
  ScanCursor cursor;
  WorkBudget budget = 100;
  std::vector<std::int64_t> ids;
  partition_.get_latest_snapshot().scan_index(
      LabelId(), {PropertyId(), ValueRange::make_equal(Scalar::make_int(10))}, cursor, budget,
      [&](const NodeView& node) {
        ids.push_back(node.get_id().bits);
        return true;
      });
  EXPECT_TRUE(cursor.is_done());
  EXPECT_THAT(ids, ElementsAre(7));
}

TEST_F(PartitionTest, ReportsLargeAndFrequentlyUpdatedNodes) {
  const auto take_busiest_candidate = [&] {
    return std::ranges::max(partition_.take_hub_candidates(), {}, &HubCandidate::update_count);
  };
  create_hub();
  const HubCandidate large = take_busiest_candidate();
  EXPECT_EQ(large.key, make_key(kHub));
  EXPECT_EQ(large.degree, kHubDegree);
  EXPECT_NEAR(large.update_share, 0.5, 0.02);
  EXPECT_THAT(partition_.take_hub_candidates(), IsEmpty());

  for (std::int64_t index = 0; index < 10'000; ++index) upsert_edge(-1, 1 + index % 10, 0, index);
  commit_epoch();
  const HubCandidate small = take_busiest_candidate();
  EXPECT_EQ(small.key, make_key(-1));
  EXPECT_EQ(small.degree, 10U);
  EXPECT_NEAR(static_cast<double>(small.update_count), 10'000, 1500);
}

TEST_F(PartitionTest, DigestDependsOnStoredState) {
  Partition other(PartitionId(), catalog_);
  upsert_edge(1, 2, 1, 0, 11);
  other.apply_epoch(Epoch(1), 1, nullptr, std::exchange(records_, {}));
  upsert_edge(1, 2, 1, 0, 10);
  commit_epoch();
  EXPECT_NE(other.get_latest_snapshot().get_digest(),
            partition_.get_latest_snapshot().get_digest());
}

}  // namespace
}  // namespace epochgraph::graph_test::single_partition
