#include <gtest/gtest.h>

#include "storage/storage_test_fixture.h"

namespace epochgraph::storage {
namespace {

// The workload overwrites the edges of a graph that is far larger than checkpoint_max_wal_bytes.
class WriteRatioTest : public StorageTest {
 protected:
  static constexpr int kEdgeCount = 30'000;

  WriteRatioTest() {
    settings_.checkpoint_wal_percent = StorageSettings().checkpoint_wal_percent;
    settings_.checkpoint_max_wal_bytes = 16 << 10;
  }

  // Returns the bytes of the checkpoints over those of the WAL, from the end of one round to the
  // end of the third after it.
  double measure_write_ratio(ClusterVersion version = kFourthClusterVersion) {
    start_cluster(1);
    Catalog catalog = log_.catalog;
    catalog.cluster_version = version;
    log_.append_epoch({}, std::move(catalog));
    run_workload(10, kEdgeCount / 10);
    run_workload(100, 1);
    const auto run_rounds = [&](int round_count) {
      const auto get_count = [&] { return get_metric(kServer, "storage_checkpoints_total"); };
      const double end_count = get_count() + round_count * kPartitionCount;
      for (int step = 0; step < 5000 && get_count() < end_count; ++step) {
        edge_count_ %= kEdgeCount;
        run_workload(1, 30);
      }
      EXPECT_GE(get_count(), end_count);
      return std::pair(get_metric(kServer, "storage_checkpoint_written_bytes_total"),
                       get_metric(kServer, "storage_wal_written_bytes_total"));
    };
    const auto [old_checkpoint_bytes, old_wal_bytes] = run_rounds(1);
    const auto [checkpoint_bytes, wal_bytes] = run_rounds(3);
    return (checkpoint_bytes - old_checkpoint_bytes) / (wal_bytes - old_wal_bytes);
  }
};

TEST_F(WriteRatioTest, CheckpointsWriteAtMostFourTimesTheWal) {
  const double ratio = measure_write_ratio();
  EXPECT_LE(ratio, 4);
  EXPECT_GT(ratio, 2.5);
}

TEST_F(WriteRatioTest, WalKeepsItsLimitWithoutRatio) {
  settings_.checkpoint_max_write_ratio = 0;
  EXPECT_GT(measure_write_ratio(), 10);
}

TEST_F(WriteRatioTest, WalKeepsItsLimitWhileRollbackIsPossible) {
  EXPECT_GT(measure_write_ratio(kThirdClusterVersion), 10);
}

}  // namespace
}  // namespace epochgraph::storage
