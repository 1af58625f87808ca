// The move of a partition to a server that still has a replica from before.
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

TEST(MoveBackTest, ReportFromBeforeTheMoveDoesNotCompleteIt) {
  TestCluster cluster({.storage_count = 2, .partition_count = 2, .replica_count = 1});
  const ServerId leader = cluster.wait_for_leader();
  cluster.run_for(1s);
  const Topology& topology = cluster.get_gateway().catalog.topology;
  const ServerId source = topology.partitions[0].replicas.front();
  const ServerId target = topology.partitions[1].replicas.front();
  const Epoch epoch = cluster.storages[target]->position.epoch;
  ProgressReport report{.incarnation = 1};
  for (const PartitionId partition : {PartitionId(0), PartitionId(1)})
    report.replicas.push_back({partition, ReplicaState::kServing, epoch, epoch, epoch, epoch});
  cluster.cut_power(target);
  ServerContext& context = cluster.simulator.get_server(target).start_process();

  cluster.send_request(SubmitCommand{.command = DrainServer{source}});
  for (int count = 0; count < 20; ++count) {
    ++report.report_number;
    context.messenger.send_message(leader, report);
    cluster.run_for(100ms);
  }
  EXPECT_EQ(topology.partitions[0].learners, std::vector{target});
  EXPECT_EQ(topology.partitions[0].replicas, std::vector{source});
}

}  // namespace
}  // namespace epochgraph
