// The room for a replica on a server whose neighbor is copying another one.
#include "sequencer/membership/move_capacity.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

constexpr std::uint64_t kReplicaBytes = 100 << 20;

// R43. The server has room for one and a half replicas above its reserve.
class MoveCapacityTest : public testing::Test {
 protected:
  MoveCapacityTest() {
    for (const ServerId id : {kSource, kNeighbor, kTarget}) {
      topology_.servers.push_back(
          {.id = id, .is_storage = true, .address = fmt::format("host:{}", id)});
    }
    topology_.partitions = {{.replicas = {kSource}, .learners = {kNeighbor}},
                            {.replicas = {kSource}}};
    progress_.get_capacities().record_report(
        kSource, {.replicas = {{PartitionId(0), kReplicaBytes, kReplicaBytes / 2},
                               {PartitionId(1), kReplicaBytes, kReplicaBytes / 2}}});
  }

  void report_headroom(ServerId server, ResourceKind kind, std::uint64_t limit_bytes = 1 << 30,
                       std::uint64_t file_system_id = 0) {
    CapacityReport report{.file_system_id = file_system_id};
    const bool is_disk = kind == ResourceKind::kDisk;
    (is_disk ? report.headroom.disk : report.headroom.memory) = {
        kind, limit_bytes, kReplicaBytes * 3 / 2 + (1 << 20), 1 << 20};
    progress_.get_capacities().record_report(server, report);
  }
  bool has_room(ReserveUse reserve_use = ReserveUse::kNone) const {
    return !describe_shortage(topology_, progress_, PartitionId(1), kTarget, reserve_use, outages_,
                              {});
  }

  static constexpr ServerId kSource{1};
  static constexpr ServerId kNeighbor{2};
  static constexpr ServerId kTarget{3};
  Outages outages_;
  Topology topology_;
  EpochHistory history_{1000, 1000};
  ProgressTable progress_{history_, {}};
};

TEST_F(MoveCapacityTest, CopiesOnOneHostShareItsMemory) {
  report_headroom(kTarget, ResourceKind::kHostMemory);
  EXPECT_FALSE(has_room());
  EXPECT_FALSE(has_room(ReserveUse::kHalf));
  topology_.servers[1].address = "other:2";
  EXPECT_TRUE(has_room());
}

TEST_F(MoveCapacityTest, CopiesShareOnlyACgroupWithTheSameLimit) {
  report_headroom(kTarget, ResourceKind::kCgroupMemory);
  report_headroom(kNeighbor, ResourceKind::kCgroupMemory);
  EXPECT_FALSE(has_room());
  report_headroom(kNeighbor, ResourceKind::kCgroupMemory, 1 << 29);
  EXPECT_TRUE(has_room());
}

TEST_F(MoveCapacityTest, CopiesShareNoLimitOfAProcess) {
  report_headroom(kTarget, ResourceKind::kDataSegment);
  report_headroom(kNeighbor, ResourceKind::kDataSegment);
  EXPECT_TRUE(has_room());
}

TEST_F(MoveCapacityTest, CopiesOnOneFileSystemShareItsSpace) {
  report_headroom(kTarget, ResourceKind::kDisk, 1 << 30, 7);
  report_headroom(kNeighbor, ResourceKind::kDisk, 1 << 30, 7);
  EXPECT_FALSE(has_room());
  report_headroom(kNeighbor, ResourceKind::kDisk, 1 << 30, 8);
  EXPECT_TRUE(has_room());
}

// CRASH-474, CRASH-530 and CRASH-622. The neighbor is silent, as during a restart.
TEST_F(MoveCapacityTest, SpareTakesNoReserveOfAServingNeighbor) {
  topology_.partitions[0] = {.replicas = {kSource, kNeighbor}};
  CapacityReport report{.file_system_id = 7};
  report.headroom.disk = {ResourceKind::kDisk, 1 << 30, kReplicaBytes + (1 << 20), 2 << 20};
  progress_.get_capacities().record_report(kTarget, report);
  report_headroom(kNeighbor, ResourceKind::kDisk, 1 << 30, 7);
  EXPECT_FALSE(has_room(ReserveUse::kHalf));
  report_headroom(kNeighbor, ResourceKind::kDisk, 1 << 30, 8);
  EXPECT_TRUE(has_room(ReserveUse::kHalf));
  report_headroom(kNeighbor, ResourceKind::kDisk, 1 << 30, 7);
  outages_.lost_servers = {kNeighbor};
  EXPECT_TRUE(has_room(ReserveUse::kHalf));
}

}  // namespace
}  // namespace epochgraph
