// Sharing, memory and threads. partition_model_test.cc compares the values with a reference.
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "graph/test_support.h"
#include "model/slicer.h"

namespace epochgraph::graph_test {
namespace {

constexpr std::uint32_t kPartitionCount = 3;

class ReplicatedStoreTest : public testing::Test {
 protected:
  ReplicatedStoreTest() {
    for (PartitionId id; id.value < kPartitionCount; ++id) {
      partitions_.push_back(std::make_unique<Partition>(id, catalog_));
      partitions_.back()->join_pool(pool_);
    }
  }

  // Logs an epoch that sets the score of the nodes with ids below `node_count`.
  void append_epoch(std::int64_t node_count, const Scalar& score) {
    std::string& records = log_.emplace_back();
    for (std::int64_t id = 0; id < node_count; ++id) {
      append_record({.operation = Operation::kUpsertNode,
                     .node = {LabelId(), Scalar::make_int(id)},
                     .properties = {{PropertyId(), score}}},
                    records);
    }
  }

  void apply_log(Partition& partition) const {
    while (partition.get_applied_epoch().value < log_.size()) {
      const Epoch epoch = partition.get_applied_epoch() + 1;
      const SlicedRecords sliced(std::array{std::string_view(log_[epoch.value - 1])}, *catalog_,
                                 SliceLayout::kShared);
      const std::string records = sliced.copy_slice(partition.get_id());
      const std::string replicated_records = sliced.copy_slice(kReplicatedSliceId);
      const std::lock_guard lock(partition.get_latch());
      partition.begin_epoch(epoch, 1, nullptr, records, replicated_records);
      while (!partition.apply_step(500)) {
      }
    }
  }

  void apply_log_and_advance_horizons() const {
    for (const auto& partition : partitions_) {
      apply_log(*partition);
      partition->advance_horizon(partition->get_applied_epoch());
    }
  }

  static Scalar get_score(const Snapshot& snapshot, std::uint64_t id) {
    return snapshot.get_replicated_property({.low = id}, PropertyId());
  }

  const CatalogPtr catalog_ = std::make_shared<const Catalog>(make_catalog(
      R"({"nodes": {"A": {"id": "int", "props": {"score": "int"}, "index": ["score"]}}})",
      kPartitionCount));
  const std::shared_ptr<ReplicatedStorePool> pool_ = std::make_shared<ReplicatedStorePool>();
  std::vector<std::unique_ptr<Partition>> partitions_;
  std::vector<std::string> log_;
};

TEST_F(ReplicatedStoreTest, SharedCopyGrowsAndShrinksWithValues) {
  constexpr std::int64_t kNodeCount = 50'000;
  append_epoch(kNodeCount, Scalar::make_int(7));
  apply_log_and_advance_horizons();
  EXPECT_EQ(pool_->get_statistics().copy_count, 1U);
  EXPECT_LT(pool_->get_statistics().byte_count, 36U * kNodeCount);
  for (std::uint64_t id = 0; id < 2 * kNodeCount; ++id) {
    ASSERT_EQ(get_score(partitions_[2]->get_latest_snapshot(), id),
              id < kNodeCount ? Scalar::make_int(7) : Scalar());
  }
  append_epoch(kNodeCount, {});
  for (int round = 0; round < 30; ++round) {
    apply_log_and_advance_horizons();
    append_epoch(0, {});
  }
  EXPECT_LT(pool_->get_statistics().byte_count, 3U * kNodeCount);
}

TEST_F(ReplicatedStoreTest, CheckpointEstimateExcludesEmptySlotsAndOldVersions) {
  constexpr std::int64_t kNodeCount = 500;
  for (std::int64_t score = 1; score <= 5; ++score)
    append_epoch(kNodeCount, Scalar::make_int(score));
  for (const auto& partition : partitions_) apply_log(*partition);
  EXPECT_GE(pool_->get_statistics().checkpoint_bytes, 22U * kNodeCount);
  EXPECT_LE(pool_->get_statistics().checkpoint_bytes, 28U * kNodeCount);
  append_epoch(kNodeCount, {});
  for (int round = 0; round < 30; ++round) {
    apply_log_and_advance_horizons();
    append_epoch(0, {});
  }
  EXPECT_EQ(pool_->get_statistics().checkpoint_bytes, 0U);
}

TEST_F(ReplicatedStoreTest, LaggingReplicaKeepsOwnCopyUntilItCatchesUp) {
  append_epoch(10, Scalar::make_int(1));
  apply_log_and_advance_horizons();
  const std::vector<std::string> checkpoint = write_checkpoint(*partitions_[1], Epoch(1));
  for (std::int64_t score = 2; score <= 5; ++score) {
    append_epoch(10, Scalar::make_int(score));
    apply_log_and_advance_horizons();
  }
  partitions_[1] = *load_checkpoint(checkpoint);
  partitions_[1]->join_pool(pool_);
  apply_log(*partitions_[1]);
  EXPECT_EQ(pool_->get_statistics().copy_count, 2U);
  EXPECT_EQ(get_score(*partitions_[1]->get_snapshot(Epoch(1)), 4), Scalar::make_int(1));

  partitions_[1]->advance_horizon(Epoch(5));
  append_epoch(10, Scalar::make_int(6));
  apply_log(*partitions_[1]);
  EXPECT_EQ(pool_->get_statistics().copy_count, 1U);
  EXPECT_EQ(get_score(partitions_[1]->get_latest_snapshot(), 4), Scalar::make_int(6));
  EXPECT_EQ(get_score(partitions_[0]->get_latest_snapshot(), 4), Scalar::make_int(5));
}

TEST_F(ReplicatedStoreTest, ReadsStayAtTheirEpochWhilePartitionsApplyInParallel) {
  for (std::int64_t epoch = 1; epoch <= 100; ++epoch)
    append_epoch(20 * epoch, Scalar::make_int(epoch));
  std::vector<std::jthread> writers;
  writers.reserve(partitions_.size());
  for (const auto& partition : partitions_) writers.emplace_back([&] { apply_log(*partition); });
  for (std::uint64_t epoch = 0; epoch < log_.size();) {
    const ReadLatchScope scope;
    partitions_[0]->get_latch().hold_shared();
    const Snapshot snapshot = partitions_[0]->get_latest_snapshot();
    epoch = snapshot.get_epoch().value;
    for (std::uint64_t id = 0; id < 2000; ++id) {
      ASSERT_EQ(get_score(snapshot, id),
                id < 20 * epoch ? Scalar::make_int(static_cast<std::int64_t>(epoch)) : Scalar());
    }
  }
}

TEST_F(ReplicatedStoreTest, UpdatesDoNotWaitForReaders) {
  constexpr std::int64_t kNodeCount = 50;
  for (std::int64_t score = 1; score <= 2; ++score)
    append_epoch(kNodeCount, Scalar::make_int(score));
  apply_log(*partitions_[0]);
  append_epoch(kNodeCount, Scalar::make_int(3));
  append_epoch(kNodeCount, {});
  const Snapshot snapshot = partitions_[0]->get_latest_snapshot();
  const std::array<NodeKey, 2> keys{{{.low = 0}, {.low = 1}}};
  std::future<void> writer;
  std::vector<Scalar> scores;
  // The visitor runs under the latch of the replicated values.
  snapshot.read_replicated_property(
      keys, PropertyId(), [&](std::size_t index, const Scalar& score) {
        scores.push_back(score);
        if (index > 0) return;
        writer = std::async(std::launch::async, [&] { apply_log(*partitions_[1]); });
        EXPECT_EQ(writer.wait_for(20s), std::future_status::ready);
      });
  writer.get();
  EXPECT_EQ(scores, std::vector(keys.size(), Scalar::make_int(2)));
  EXPECT_EQ(get_score(partitions_[1]->get_latest_snapshot(), 1), Scalar());
}

// The reader's partition is at most two epochs behind, so that old versions and slots expire.
TEST_F(ReplicatedStoreTest, ReadsStayAtTheirEpochWhileValuesAreClearedAndExpire) {
  constexpr std::int64_t kNodeCount = 700;
  const auto get_expected_score = [](std::int64_t epoch) {
    return epoch % 8 < 4 ? Scalar() : Scalar::make_int(epoch);
  };
  for (std::int64_t epoch = 0; epoch < 120; epoch += 2) {
    append_epoch(kNodeCount, get_expected_score(epoch + 1));
    append_epoch(kNodeCount, get_expected_score(epoch + 2));
    const Snapshot snapshot = partitions_[0]->get_latest_snapshot();
    std::future<void> writer = std::async(std::launch::async, [&] { apply_log(*partitions_[1]); });
    do {
      for (std::uint64_t id = 0; id < kNodeCount; ++id)
        ASSERT_EQ(get_score(snapshot, id), get_expected_score(epoch)) << id << " at " << epoch;
    } while (writer.wait_for(0s) != std::future_status::ready);
    apply_log_and_advance_horizons();
  }
  EXPECT_EQ(pool_->get_statistics().copy_count, 1U);
}

}  // namespace
}  // namespace epochgraph::graph_test
