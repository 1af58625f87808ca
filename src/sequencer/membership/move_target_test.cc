// The choice of a move's target by its disk space and memory.
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

void check_move_gives_way(Headroom ResourceHeadroom::* resource, ResourceKind kind) {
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
  report.headroom->resources.*resource = {kind, 1000, 0, 100};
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
  EXPECT_EQ(topology.partitions[0].replicas, std::vector{spare.id});
}

TEST(MoveTargetTest, MoveToAFullDiskGivesWayToAnotherTarget) {
  check_move_gives_way(&ResourceHeadroom::disk, ResourceKind::kDisk);
}

TEST(MoveTargetTest, MoveToANodeWithoutMemoryGivesWayToAnotherTarget) {
  check_move_gives_way(&ResourceHeadroom::memory, ResourceKind::kHostMemory);
}

}  // namespace
}  // namespace epochgraph
