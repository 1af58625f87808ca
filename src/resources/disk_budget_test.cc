#include "resources/disk_budget.h"

#include <gmock/gmock.h>

#include "simulator/simulated_disk.h"

namespace epochgraph {
namespace {

constexpr std::uint64_t kMebibyte = 1 << 20;

// The disk has 128 MiB, of which 32 are the reserve; the ballast would have 4.
class DiskBudgetTest : public testing::Test {
 protected:
  DiskBudgetTest() {
    disk_.set_capacity(128 * kMebibyte);
    storage_.measure_space();
    sequencer_.measure_space();
  }

  static void expect_room(const DiskAccount& account, DiskPriority priority,
                          std::uint64_t mebibytes) {
    EXPECT_TRUE(account.has_room(priority, mebibytes * kMebibyte)) << mebibytes;
    EXPECT_FALSE(account.has_room(priority, mebibytes * kMebibyte + 1)) << mebibytes;
  }

  SimulatedDisk disk_;
  DiskBudget budget_{disk_};
  DiskAccount& storage_ = budget_.get_account("/storage");
  DiskAccount& sequencer_ = budget_.get_account("/sequencer");
};

TEST_F(DiskBudgetTest, OnlyCheckpointsUseTheClaimsOfAllRolesAndNeighbors) {
  DiskReservation checkpoints = storage_.create_claim("checkpoints");
  DiskReservation snapshot = sequencer_.create_claim("the snapshot");
  checkpoints.set_bytes(10 * kMebibyte);
  snapshot.set_bytes(3 * kMebibyte);
  storage_.set_neighbor_bytes(7 * kMebibyte);
  expect_room(storage_, DiskPriority::kOptional, 44);
  expect_room(storage_, DiskPriority::kGrowth, 76);
  expect_room(storage_, DiskPriority::kLog, 106);
  expect_room(storage_, DiskPriority::kCheckpoint, 127);
  EXPECT_EQ(storage_.get_claimed_bytes(), 10 * kMebibyte);
  EXPECT_EQ(storage_.get_foreign_bytes(), 10 * kMebibyte);
  EXPECT_EQ(storage_.compute_headroom(2).growth_log_bytes, 38 * kMebibyte);
  EXPECT_EQ(storage_.compute_headroom(2).total_log_bytes, 53 * kMebibyte);

  const auto refused = storage_.reserve_bytes(DiskPriority::kGrowth, "runs", 77 * kMebibyte);
  ASSERT_FALSE(refused);
  EXPECT_TRUE(is_disk_full(refused.get_error()));
  EXPECT_THAT(refused.get_error().message,
              testing::HasSubstr("10485760 of that are for checkpoints"));
}

TEST_F(DiskBudgetTest, WrittenBytesCountUntilTheNextMeasurement) {
  {
    const auto reservation = storage_.reserve_bytes(DiskPriority::kGrowth, "runs", 90 * kMebibyte);
    ASSERT_TRUE(reservation);
    sequencer_.measure_space();
    expect_room(sequencer_, DiskPriority::kGrowth, 6);
    EXPECT_THAT(budget_.list_writers(), testing::ElementsAre("runs"));
  }
  EXPECT_TRUE(budget_.list_writers().empty());
  expect_room(sequencer_, DiskPriority::kGrowth, 6);
  sequencer_.measure_space();
  expect_room(sequencer_, DiskPriority::kGrowth, 96);
}

TEST_F(DiskBudgetTest, RolesOnDifferentFileSystemsAreIndependent) {
  disk_.set_file_system_id(2);
  sequencer_.measure_space();
  DiskReservation checkpoints = storage_.create_claim("checkpoints");
  checkpoints.set_bytes(10 * kMebibyte);
  storage_.record_written_bytes(kMebibyte);
  expect_room(storage_, DiskPriority::kGrowth, 85);
  expect_room(sequencer_, DiskPriority::kGrowth, 96);
}

}  // namespace
}  // namespace epochgraph
