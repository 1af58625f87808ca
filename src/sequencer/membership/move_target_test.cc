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

// Sends `report` from the server `id`, which has a process without roles.
void send_reports(TestCluster& cluster, ServerId id, ProgressReport& report, Duration duration) {
  const ServerId leader = cluster.wait_for_leader();
  for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
    ++report.report_number;
    cluster.simulator.get_server(id).get_context().messenger.send_message(leader, report);
    cluster.run_for(100ms);
  }
}

class StuckMoveTest : public testing::Test {
 protected:
  // The move of the only replica to `target_` does not finish.
  void SetUp() override {
    cluster_.wait_for_leader();
    source_ = *cluster_.catalog->topology.find_server(get_placement().replicas.front());
    cluster_.simulator.add_server(target_.id, cluster_.catalog).start_process();
    ASSERT_EQ(get_error_code(cluster_.submit_command(AddServer{target_})), std::nullopt);
    ASSERT_EQ(get_error_code(cluster_.submit_command(DrainServer{source_.id})), std::nullopt);
    send_reports(cluster_, target_.id, report_, 2s);
    ASSERT_EQ(get_placement().learners, std::vector{target_.id});
  }

  const PartitionPlacement& get_placement() {
    return cluster_.get_gateway().catalog.topology.partitions[0];
  }
  void add_spare() {
    cluster_.add_machine(spare_, false);
    ASSERT_EQ(get_error_code(cluster_.submit_command(AddServer{spare_})), std::nullopt);
  }

  TestCluster cluster_{{.storage_count = 1, .replica_count = 1}};
  ServerDescriptor source_;
  const ServerDescriptor target_{
      .id = ServerId(20), .name = "a", .is_storage = true, .address = "a:1"};
  const ServerDescriptor spare_{
      .id = ServerId(21), .name = "b", .is_storage = true, .address = "b:1"};
  ProgressReport report_{.replicas = {{PartitionId()}}};
};

TEST_F(StuckMoveTest, CancelledDrainEndsItsMove) {
  ASSERT_EQ(get_error_code(cluster_.submit_command(AddServer{source_})), std::nullopt);
  send_reports(cluster_, target_.id, report_, 2s);
  EXPECT_TRUE(get_placement().learners.empty());
  EXPECT_EQ(get_placement().replicas, std::vector{source_.id});
}

TEST_F(StuckMoveTest, CancelledDrainOfANodeWithAChangedAddressEndsItsMove) {
  source_.address = "changed:1";
  ASSERT_EQ(get_error_code(cluster_.submit_command(AddServer{source_})), std::nullopt);
  send_reports(cluster_, target_.id, report_, 2s);
  EXPECT_TRUE(get_placement().learners.empty());
}

TEST_F(StuckMoveTest, DrainingTargetThatHasCaughtUpGetsNoReplica) {
  // The spare permits the drain.
  report_.replicas[0].is_progressing = true;
  send_reports(cluster_, target_.id, report_, 200ms);
  add_spare();
  cluster_.send_request(SubmitCommand{.command = DrainServer{target_.id}});
  const Epoch epoch(1'000'000);
  report_.replicas = {{PartitionId(), ReplicaState::kServing, epoch, epoch}};
  for (int round = 0; round < 10; ++round) {
    send_reports(cluster_, target_.id, report_, 100ms);
    ASSERT_NE(get_placement().replicas, std::vector{target_.id});
  }
}

TEST_F(StuckMoveTest, BlockedTargetGivesWayOnlyToAnotherOne) {
  send_reports(cluster_, target_.id, report_, 20s);
  EXPECT_EQ(get_placement().learners, std::vector{target_.id});
  add_spare();
  send_reports(cluster_, target_.id, report_, 3s);
  EXPECT_EQ(get_placement().replicas, std::vector{spare_.id});
}

TEST_F(StuckMoveTest, SlowTargetKeepsItsMove) {
  report_.replicas[0].is_progressing = true;
  add_spare();
  send_reports(cluster_, target_.id, report_, 30s);
  EXPECT_EQ(get_placement().learners, std::vector{target_.id});
}

TEST(MoveTargetTest, RebuildReplacesABlockedTargetWithASpareThatHasAReplica) {
  TestCluster cluster({.storage_count = 3, .partition_count = 2, .replica_count = 3},
                      {.rebuild_delay_ms = 1000});
  cluster.wait_for_leader();
  cluster.run_for(1s);
  const auto get_placement = [&](std::size_t index) {
    return cluster.get_gateway().catalog.topology.partitions[index];
  };
  const ServerDescriptor blocked{
      .id = ServerId(20), .name = "a", .is_storage = true, .address = "a:1"};
  const ServerDescriptor spare{
      .id = ServerId(21), .name = "b", .is_storage = true, .address = "b:1"};
  cluster.simulator.add_server(blocked.id, cluster.catalog).start_process();
  ASSERT_EQ(get_error_code(cluster.submit_command(AddServer{blocked})), std::nullopt);
  cluster.cut_power(get_placement(0).replicas.back());
  ProgressReport report{.replicas = {{PartitionId()}}};
  send_reports(cluster, blocked.id, report, 6s);
  ASSERT_EQ(get_placement(0).learners, std::vector{blocked.id});

  cluster.add_machine(spare, false);
  ASSERT_EQ(get_error_code(cluster.submit_command(AddServer{spare})), std::nullopt);
  send_reports(cluster, blocked.id, report, 30s);
  EXPECT_EQ(std::ranges::count(get_placement(0).replicas, spare.id), 1);
  EXPECT_EQ(std::ranges::count(get_placement(1).replicas, spare.id), 1);
}

void check_drain_waits(Headroom ResourceHeadroom::* resource, ResourceKind kind) {
  TestCluster cluster({.storage_count = 2, .partition_count = 2, .replica_count = 1});
  cluster.wait_for_leader();
  cluster.run_for(1s);
  const Topology& topology = cluster.get_gateway().catalog.topology;
  const ServerId target = topology.partitions[1].replicas.front();
  cluster.cut_power(target);
  cluster.simulator.get_server(target).start_process();
  ProgressReport report{.incarnation = 1, .headroom = HeadroomReport()};
  Headroom& headroom = report.headroom->resources.*resource;
  headroom = {kind, 300 << 20, 50 << 20, 100 << 20, 0, 1 << 20};
  send_reports(cluster, target, report, 1s);
  cluster.send_request(SubmitCommand{.command = DrainServer{topology.partitions[0].replicas[0]}});
  send_reports(cluster, target, report, 2s);
  EXPECT_TRUE(topology.partitions[0].learners.empty());
  headroom.available_bytes = 150 << 20;
  send_reports(cluster, target, report, 2s);
  EXPECT_EQ(topology.partitions[0].learners, std::vector{target});
}

TEST(MoveTargetTest, DrainWaitsForATargetWhoseReplicasAreShortOfMemory) {
  check_drain_waits(&ResourceHeadroom::memory, ResourceKind::kHostMemory);
}

TEST(MoveTargetTest, DrainWaitsForATargetWhoseReplicasAreShortOfDiskSpace) {
  check_drain_waits(&ResourceHeadroom::disk, ResourceKind::kDisk);
}

// Three replicas and a spare. The memory of the sequencers takes no second catalog.
class CatalogMemoryTest : public testing::Test {
 protected:
  explicit CatalogMemoryTest(const ClusterShape& shape = {})
      : cluster_(shape, {.retention_ms = 10'000}) {}

  void SetUp() override {
    cluster_.wait_for_leader();
    cluster_.add_machine(spare_, false);
    for (const auto& [id, sequencer] : cluster_.sequencers) {
      cluster_.simulator.get_server(id).memory.limit_bytes = 8 << 20;
      cluster_.simulator.get_server(id).memory.get_used_bytes = [] { return 4 << 20; };
    }
    cluster_.run_for(1s);
    Schema schema = cluster_.catalog->schema;
    for (int label = 0; label < 100; ++label) {
      auto& properties = schema.labels.emplace_back().properties;
      schema.labels.back().name = fmt::format("L{}", label);
      for (int index = 0; index < 100; ++index)
        properties.push_back({fmt::format("p{}", index), ScalarType::kString});
    }
    cluster_.run_for(11s);
    ASSERT_EQ(get_error_code(cluster_.submit_command(ExtendSchema{schema})), std::nullopt);
    ASSERT_EQ(get_error_code(cluster_.submit_command(AddServer{spare_})), std::nullopt);
  }

  const PartitionPlacement& get_placement() {
    return cluster_.get_gateway().catalog.topology.partitions[0];
  }
  bool has_moved_to_spare() { return std::ranges::count(get_placement().replicas, spare_.id) > 0; }

  TestCluster cluster_;
  const ServerDescriptor spare_{
      .id = ServerId(20), .name = "a", .is_storage = true, .address = "a:1"};
};

TEST_F(CatalogMemoryTest, MoveWaitsUntilRetainedCatalogsAreReleased) {
  cluster_.submit_command(DrainServer{get_placement().replicas.front()});
  cluster_.run_for(5s);
  EXPECT_TRUE(get_placement().learners.empty());
  EXPECT_FALSE(has_moved_to_spare());
  // The start of the move retains a catalog too, for which its completion does not wait.
  EXPECT_TRUE(cluster_.run_until([&] { return has_moved_to_spare(); }, 10s));
}

TEST_F(CatalogMemoryTest, MoveOfAStalledPartitionDoesNotWait) {
  const std::vector<ServerId> replicas = get_placement().replicas;
  cluster_.cut_power(replicas[0]);
  cluster_.cut_power(replicas[1]);
  cluster_.submit_command(DrainServer{replicas[0]});
  EXPECT_TRUE(cluster_.run_until([&] { return has_moved_to_spare(); }, 30s));
}

TEST_F(CatalogMemoryTest, MoveDoesNotWaitForANodeInsideAReserveThatHoldsManyCatalogs) {
  for (const auto& [id, sequencer] : cluster_.sequencers)
    cluster_.simulator.get_server(id).memory.limit_bytes = 1 << 30;
  // The reserve is at least 256 MiB.
  const ServerId follower(cluster_.wait_for_leader() == ServerId(1) ? 2 : 1);
  cluster_.simulator.get_server(follower).memory.get_used_bytes = [] { return 800 << 20; };
  cluster_.run_for(1s);
  cluster_.submit_command(DrainServer{get_placement().replicas.front()});
  EXPECT_TRUE(cluster_.run_until([&] { return has_moved_to_spare(); }, 5s));
}

class SplitCatalogMemoryTest : public CatalogMemoryTest {
 protected:
  SplitCatalogMemoryTest() : CatalogMemoryTest({.partition_count = 2}) {}

  void SetUp() override {
    cluster_.wait_for_leader();
    cluster_.run_for(1s);
    cluster_.get_storage().propose_splits(
        {cluster_.catalog->make_key(LabelId(), Scalar::make_int(kHubId))});
    cluster_.run_for(1s);
    CatalogMemoryTest::SetUp();
    ASSERT_EQ(cluster_.get_gateway().catalog.split_nodes.size(), 1U);
  }

  SubmitReply submit_delete(const std::string& stream, std::int64_t id) {
    std::string records;
    append_record({.operation = Operation::kDeleteNode, .node = {LabelId(), Scalar::make_int(id)}},
                  records);
    return cluster_.wait_for_reply(cluster_.send_request(
        SubmitBatch{.timeout = 2s, .stream = stream, .last_position = 1, .records = records}));
  }

  static constexpr std::int64_t kHubId = 9;
};

TEST_F(SplitCatalogMemoryTest, DeleteOfASplitNodeWaitsUntilRetainedCatalogsAreReleased) {
  EXPECT_EQ(get_error_code(submit_delete("other", kHubId + 1)), std::nullopt);
  EXPECT_EQ(get_error_code(submit_delete("hub", kHubId)), ErrorCode::kThrottled);
  cluster_.run_for(12s);
  EXPECT_EQ(get_error_code(submit_delete("hub", kHubId)), std::nullopt);
  cluster_.run_for(1s);
  EXPECT_TRUE(cluster_.get_gateway().catalog.split_nodes.empty());
}

}  // namespace
}  // namespace epochgraph
