// The choice of a move's target by its disk space and memory.
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

void check_move(Headroom ResourceHeadroom::* resource, const Headroom& headroom, bool gives_way) {
  TestCluster cluster({.storage_count = 1, .replica_count = 1});
  const ServerId leader = cluster.wait_for_leader();
  const Topology& topology = cluster.get_gateway().catalog.topology;
  const ServerId source = topology.partitions[0].replicas.front();
  const ServerDescriptor full{
      .id = ServerId(20), .name = "a", .is_storage = true, .address = "a:1"};
  const ServerDescriptor spare{
      .id = ServerId(21), .name = "b", .is_storage = true, .address = "b:1"};
  ServerContext& context = cluster.simulator.add_server(full.id, cluster.catalog).start_process();
  ProgressReport report{.headroom = HeadroomReport()};
  report.headroom->resources.*resource = headroom;
  const auto send_reports = [&] {
    for (int count = 0; count < 20; ++count) {
      ++report.report_number;
      context.messenger.send_message(leader, report);
      cluster.run_for(100ms);
    }
  };
  ASSERT_EQ(get_error_code(cluster.submit_command(AddServer{full})), std::nullopt);
  cluster.submit_command(DrainServer{source});
  send_reports();
  ASSERT_EQ(topology.partitions[0].learners, std::vector{full.id});

  cluster.add_machine(spare, false);
  ASSERT_EQ(get_error_code(cluster.submit_command(AddServer{spare})), std::nullopt);
  send_reports();
  EXPECT_EQ(topology.partitions[0].replicas, std::vector{gives_way ? spare.id : source});
}

TEST(MoveTargetTest, MoveToAFullDiskGivesWayToAnotherTarget) {
  check_move(&ResourceHeadroom::disk, {ResourceKind::kDisk, 1000, 0, 100}, true);
}

TEST(MoveTargetTest, MoveToANodeWithoutMemoryGivesWayToAnotherTarget) {
  check_move(&ResourceHeadroom::memory, {ResourceKind::kHostMemory, 1000, 0, 100}, true);
}

TEST(MoveTargetTest, MoveThatProceedsInsideTheMemoryReserveIsKept) {
  check_move(&ResourceHeadroom::memory, {ResourceKind::kHostMemory, 300 << 20, 50 << 20, 100 << 20},
             false);
}

}  // namespace
}  // namespace epochgraph
