// A server deletes a replica only once the log has moved it away, whatever its topology file says.
#include <gmock/gmock.h>

#include "rpc/discovery_messages.h"
#include "storage/storage_test_fixture.h"

namespace epochgraph::storage {
namespace {

class PlacementTest : public StorageTest {
 protected:
  void change_placement(PartitionPlacement placement) {
    Catalog catalog = log_.catalog;
    catalog.topology.partitions[0] = std::move(placement);
    log_.append_epoch({}, std::move(catalog));
    run_workload(5);
  }
  void move_partition(ServerId source, ServerId target) {
    PartitionPlacement placement = log_.catalog.topology.partitions[0];
    change_placement({.replicas = placement.replicas, .learners = {target}});
    ASSERT_TRUE(wait_until_durable(target));
    std::ranges::replace(placement.replicas, source, target);
    change_placement(placement);
  }

  std::string& find_topology_file(SimulatedDisk::Image& image) {
    return image.files[std::string(SimulatedServer::kDataDirectory) + "/storage/topology"];
  }
  std::string read_topology_file(ServerId server) {
    SimulatedDisk::Image image = simulator_.get_server(server).disk.take_image();
    return find_topology_file(image);
  }
  // Empty `contents` remove the file. The log then has nothing to repair a replica from.
  void restart_with_topology_file(ServerId server, const std::string& contents) {
    SimulatedServer& machine = simulator_.get_server(server);
    machine.kill_process();
    SimulatedDisk::Image image = machine.disk.take_image();
    find_topology_file(image) = contents;
    std::erase_if(image.files, [&](const auto& file) {
      return contents.empty() && file.first.ends_with("/topology");
    });
    machine.disk.restore_image(image);
    log_.trimmed_epoch = log_.horizon;
    start_server(server);
    ASSERT_TRUE(start_status_) << start_status_.get_error().message;
    run_workload(60);
  }

  ReplicaState get_reported_state(ServerId server) {
    const std::vector<ReplicaProgress>& replicas = log_.reports[server].replicas;
    const auto replica = std::ranges::find(replicas, PartitionId(0), &ReplicaProgress::partition);
    return replica == replicas.end() ? ReplicaState::kDown : replica->state;
  }
  void expect_intact_replica(ServerId server) {
    EXPECT_EQ(get_reported_state(server), ReplicaState::kServing);
    EXPECT_EQ(get_metric(server, "storage_replica_copies_total"), 0);
    expect_correct_state(server);
  }
};

TEST_F(PlacementTest, OnlyCheckpointSurvivesACorruptMissingOrOldFile) {
  start_cluster(1);
  run_workload(200);
  log_.trimmed_epoch = log_.horizon;
  change_placement({.replicas = {kServer}, .learners = {kReplicas[1]}});
  change_placement({.replicas = {kServer}});
  const std::string old_contents = read_topology_file(kSpare);
  ASSERT_FALSE(old_contents.empty());
  move_partition(kServer, kSpare);
  for (const std::string& contents : {std::string("corrupt"), std::string(), old_contents}) {
    restart_with_topology_file(kSpare, contents);
    expect_intact_replica(kSpare);
    run_workload(100);
  }
}

TEST_F(PlacementTest, ReplicaWithoutACheckpointSurvivesACorruptFile) {
  settings_.checkpoint_min_wal_bytes = 1 << 30;
  start_cluster(1);
  run_workload(10);
  move_partition(kServer, kSpare);
  run_workload(50);
  restart_with_topology_file(kSpare, "corrupt");
  expect_intact_replica(kSpare);
}

TEST_F(PlacementTest, RelearnsThePlacementFromItsCheckpoints) {
  start_cluster();
  move_partition(kServer, kSpare);
  run_workload(400);
  for (const ServerId server : {kSpare, kServer}) restart_with_topology_file(server, "corrupt");
  expect_intact_replica(kSpare);
  EXPECT_EQ(get_reported_state(kServer), ReplicaState::kDown);
  EXPECT_NE(read_topology_file(kSpare), "corrupt");
}

TEST_F(PlacementTest, ReplicaThatHasMovedAwayIsNotReportedAsServing) {
  start_cluster(1);
  move_partition(kServer, kSpare);
  EXPECT_EQ(get_reported_state(kServer), ReplicaState::kRecovering);
  change_placement({.replicas = {kSpare}, .learners = {kServer}});
  expect_intact_replica(kServer);
}

TEST_F(PlacementTest, CheckpointOutlastsFailedCopiesUntilTheLogMovesItsPartition) {
  start_cluster();
  // With a second partition, the copy would be queued for half of the time.
  Catalog catalog = log_.catalog;
  std::erase(catalog.topology.partitions[1].replicas, kServer);
  log_.append_epoch({}, std::move(catalog));
  run_workload(200);
  SimulatedServer& machine = simulator_.get_server(kServer);
  const auto has_checkpoint = [&] {
    return std::ranges::any_of(machine.disk.take_image().files, [](const auto& file) {
      return file.first.find("/checkpoints/0000000000-") != std::string::npos;
    });
  };
  machine.kill_process();
  run_workload(100);
  log_.trimmed_epoch = log_.horizon;
  machine.memory.limit_bytes = 1024;
  machine.memory.get_used_bytes = [] { return 0; };
  start_server(kServer);
  ASSERT_TRUE(simulator_.scheduler.run_until(
      [&] { return get_metric(kServer, "replica_nodes") > 0; }, 10s));
  machine.memory.get_used_bytes = [] { return 1024; };
  // Each attempt fails after 10 s per peer.
  run_workload(500);
  ASSERT_EQ(get_metric(kServer, "storage_replica_copies_total"), 0);
  ASSERT_TRUE(has_checkpoint());
  move_partition(kServer, kSpare);
  simulator_.get_server(kGateway).get_context().messenger.send_message(
      kServer, StorageDiscoveryReply{log_.catalog});
  run_workload(1000);
  EXPECT_FALSE(has_checkpoint());
}

}  // namespace
}  // namespace epochgraph::storage
