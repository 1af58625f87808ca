// Real sequencers and storage servers in the simulator, with limited memory, disks and links.
#include <gmock/gmock.h>

#include <random>
#include <set>
#include <span>

#include "sequencer/test_cluster.h"
#include "storage/recovery/copy_source_file.h"
#include "storage/storage_server.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

constexpr std::array kSequencers{ServerId(1), ServerId(2), ServerId(3)};
constexpr std::array kReplicas{ServerId(6), ServerId(7), ServerId(8)};
constexpr std::uint64_t kMebibyte = 1 << 20;
constexpr std::int64_t kBatchEventCount = 50;

class ResourceLimitsTest : public testing::Test {
 protected:
  void start_cluster(SequencerSettings settings = {.retention_ms = 1000},
                     std::int64_t snapshot_interval_ms = 250) {
    settings.snapshot_interval_ms = snapshot_interval_ms;
    cluster_.emplace(ClusterShape{}, settings);
    cluster_->storages.clear();
    for (const ServerId id : kReplicas) restart_storage(id);
    cluster_->wait_for_leader();
    Schema schema = cluster_->catalog->schema;
    schema.labels[0].properties.push_back({"note", ScalarType::kString});
    ASSERT_TRUE(cluster_->wait_for_close(cluster_->submit_command(ExtendSchema{schema}).epoch));
  }

  SimulatedServer& get_machine(ServerId id) { return cluster_->simulator.get_server(id); }

  void restart_storage(ServerId id) {
    get_machine(id).kill_process();
    get_machine(id).start_process();
    storage_servers_[id] = &get_machine(id).add_role<StorageServer>(storage_settings_);
    ASSERT_TRUE(storage_servers_[id]->start());
  }

  void restart_with_empty_disk(ServerId id) {
    get_machine(id).kill_process();
    get_machine(id).disk.restore_image({});
    restart_storage(id);
  }

  std::uint64_t get_metric(ServerId id, std::string_view name) {
    MetricSamples samples;
    storage_servers_.at(id)->collect_metrics(samples);
    const auto sample = std::ranges::find(samples, name, &MetricSample::name);
    return sample == samples.end() ? 0 : static_cast<std::uint64_t>(sample->value);
  }

  // Each upsert has about 1 KB.
  SubmitReply submit_events(Operation operation, std::int64_t first_id,
                            std::int64_t event_count = kBatchEventCount) {
    std::string records;
    for (std::int64_t id = first_id; id < first_id + event_count; ++id) {
      Record record{.operation = operation, .node = {LabelId(), Scalar::make_int(id)}};
      if (operation == Operation::kUpsertNode)
        record.properties.push_back({PropertyId(), Scalar::make_string(note_)});
      append_record(record, records);
    }
    SubmitReply reply = cluster_->wait_for_reply(
        cluster_->send_request(SubmitBatch{.timeout = 3s,
                                           .stream = "s",
                                           .previous_position = position_,
                                           .last_position = position_ + event_count,
                                           .records = records}));
    if (!get_error_code(reply)) position_ += event_count;
    return reply;
  }

  void expect_closed(const SubmitReply& reply, Duration timeout = 10s) {
    ASSERT_EQ(get_error_code(reply), std::nullopt) << reply.error.value_or(Error()).message;
    EXPECT_TRUE(cluster_->wait_for_close(reply.epoch, timeout));
  }

  // Returns the message of the refusal.
  std::string add_nodes_until_throttled() {
    for (; node_count_ < 40'000; node_count_ += kBatchEventCount) {
      const SubmitReply reply = submit_events(Operation::kUpsertNode, node_count_);
      if (!reply.error) continue;
      EXPECT_EQ(reply.error->code, ErrorCode::kThrottled);
      return reply.error->message;
    }
    return "";
  }

  // Returns the message of the refusal. Each delete has 12 bytes.
  std::string delete_absent_nodes_until_throttled() {
    std::string message;
    for (std::int64_t event_count = 20'000; event_count > 0;) {
      const SubmitReply reply = submit_events(Operation::kDeleteNode, 1LL << 60, event_count);
      if (!reply.error) continue;
      message = reply.error->message;
      event_count /= 100;
    }
    return message;
  }

  void update_nodes_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration && !HasFailure(); elapsed += 100ms) {
      expect_closed(submit_events(Operation::kUpsertNode, 0));
      cluster_->run_for(100ms);
    }
  }

  void limit_memory(ServerId id, std::uint64_t limit_bytes) {
    get_machine(id).memory.limit_bytes = limit_bytes;
    get_machine(id).memory.get_used_bytes = [this, id] {
      return get_metric(id, "replica_graph_used_bytes") + get_metric(id, "replica_version_bytes");
    };
    cluster_->run_for(1s);
  }

  // The reserve is 2 MiB.
  void set_available_memory(ServerId id, std::uint64_t reserve_percent) {
    get_machine(id).memory.limit_bytes = 6 * kMebibyte;
    get_machine(id).memory.get_used_bytes = [reserve_percent] {
      return 6 * kMebibyte - 2 * kMebibyte * reserve_percent / 100;
    };
  }

  void set_free_space(std::span<const ServerId> servers, std::uint64_t free_bytes) {
    for (const ServerId id : servers) {
      get_machine(id).disk.set_capacity(get_machine(id).disk.count_used_bytes() + free_bytes);
    }
    cluster_->run_for(1s);
  }

  // Leaves more than the disk's reserve free, but less than the twice that a SpillQueue needs.
  void fill_half_of_disk(ServerId id) {
    const auto file = get_machine(id).disk.open_file(
        get_machine(id).get_context().data_directory + "/filler", OpenMode::kCreate);
    ASSERT_TRUE(file && (*file)->allocate_to(150 * kMebibyte));
    set_free_space(std::array{id}, 140 * kMebibyte);
  }

  void TearDown() override {
    for (const ServerDescriptor& server : cluster_->catalog->topology.servers) {
      EXPECT_EQ(get_machine(server.id).get_loop().get_stop_reason(), std::nullopt);
    }
  }

  StorageSettings storage_settings_{.wal_segment_bytes = 64 << 10};
  std::optional<TestCluster> cluster_;
  std::map<ServerId, StorageServer*> storage_servers_;
  std::string note_ = std::string(1000, 'x');
  std::uint64_t position_ = 0;
  std::int64_t node_count_ = 0;
};

TEST_F(ResourceLimitsTest, ReplicaWithoutMemoryFallsBehindAndCatchesUp) {
  start_cluster();
  limit_memory(kReplicas[1], 6 * kMebibyte);
  for (; node_count_ < 10'000 && !HasFailure(); node_count_ += kBatchEventCount)
    expect_closed(submit_events(Operation::kUpsertNode, node_count_));
  EXPECT_LT(get_machine(kReplicas[1]).memory.get_used_bytes(), 6 * kMebibyte);
  EXPECT_EQ(get_metric(kReplicas[1], "storage_waiting_work"), 1U);
  get_machine(kReplicas[1]).memory.limit_bytes.reset();
  cluster_->run_for(10s);
  EXPECT_EQ(get_metric(kReplicas[1], "replica_nodes"), 10'000U);
}

TEST_F(ResourceLimitsTest, MinorityLeavesMemoryForTheOtherRolesOfItsProcess) {
  start_cluster();
  // The reserve is 2 MiB.
  limit_memory(kReplicas[1], 6 * kMebibyte);
  for (; node_count_ < 8000 && !HasFailure(); node_count_ += kBatchEventCount)
    expect_closed(submit_events(Operation::kUpsertNode, node_count_));
  EXPECT_NEAR(get_machine(kReplicas[1]).memory.get_used_bytes(), 5 * kMebibyte, 0.25 * kMebibyte);
}

TEST_F(ResourceLimitsTest, ReplicasBelowHalfOfTheReserveApplyDeletes) {
  start_cluster();
  for (; node_count_ < 5000 && !HasFailure(); node_count_ += kBatchEventCount)
    expect_closed(submit_events(Operation::kUpsertNode, node_count_));
  cluster_->run_for(5s);
  // A tenth of the limit is 0.3 reserves.
  limit_memory(kReplicas[1], get_metric(kReplicas[1], "replica_graph_used_bytes") * 10 / 9);
  expect_closed(submit_events(Operation::kDeleteNode, 0, 1000));
  cluster_->run_for(5s);
  EXPECT_EQ(get_metric(kReplicas[1], "replica_nodes"), 4000U);
}

TEST_F(ResourceLimitsTest, MemoryOfMajorityStopsGrowthUntilDeletesFreeIt) {
  start_cluster();
  limit_memory(kReplicas[1], 6 * kMebibyte);
  limit_memory(kReplicas[2], 5 * kMebibyte);
  EXPECT_THAT(add_nodes_until_throttled(), HasSubstr("node n7 is low on memory"));
  EXPECT_NEAR(get_machine(kReplicas[1]).memory.get_used_bytes(), 3.5 * kMebibyte, 0.5 * kMebibyte);
  expect_closed(submit_events(Operation::kDeleteNode, 0, node_count_ / 2));
  cluster_->run_for(5s);
  expect_closed(submit_events(Operation::kUpsertNode, 0));
}

TEST_F(ResourceLimitsTest, BacklogOfStoppedReplicasFitsTheirMemory) {
  start_cluster();
  for (const ServerId id : kReplicas) limit_memory(id, 6 * kMebibyte);
  for (const ServerId id : kReplicas) get_machine(id).kill_process();
  cluster_->run_for(10s);
  EXPECT_THAT(add_nodes_until_throttled(), HasSubstr("is low on memory"));
  EXPECT_GT(node_count_, 0);
  EXPECT_LT(node_count_, 4000);
  for (const ServerId id : kReplicas) restart_storage(id);
  expect_closed(submit_events(Operation::kUpsertNode, 0));
}

TEST_F(ResourceLimitsTest, DisksOfReplicasStopGrowthUntilDeletesFreeThem) {
  start_cluster();
  set_free_space(kReplicas, 8 * kMebibyte);
  EXPECT_THAT(add_nodes_until_throttled(), HasSubstr("is low on disk space"));
  for (const ServerId id : kReplicas) restart_storage(id);
  expect_closed(submit_events(Operation::kDeleteNode, 0, node_count_));
  cluster_->run_for(10s);
  expect_closed(submit_events(Operation::kUpsertNode, 0, 4 * kBatchEventCount));
}

// Each of a server's 24 checkpoints holds the whole replicated index.
class ReplicatedIndexDiskTest : public ResourceLimitsTest {
 protected:
  void SetUp() override {
    cluster_.emplace(ClusterShape{.partition_count = 24},
                     SequencerSettings{.retention_ms = retention_ms_, .snapshot_interval_ms = 250});
    cluster_->storages.clear();
    for (const ServerId id : kReplicas) restart_storage(id);
    cluster_->wait_for_leader();
  }

  void declare_note(bool is_indexed) {
    Schema schema = cluster_->catalog->schema;
    schema.labels[0].properties.push_back(
        {.name = "note", .type = ScalarType::kString, .is_indexed = is_indexed});
    expect_closed(cluster_->submit_command(ExtendSchema{schema}));
  }

  // Node 0 has a note of `byte_count` bytes, and each partition has short ones.
  void promote_long_note(std::size_t byte_count) {
    declare_note(false);
    note_.resize(byte_count, 'x');
    expect_closed(submit_events(Operation::kUpsertNode, 0, 1));
    note_.resize(10);
    expect_closed(submit_events(Operation::kUpsertNode, 1, 500));
    set_free_space(kReplicas, 32 * kMebibyte);
    declare_note(true);
    cluster_->run_for(20s);
  }

  double count_replicated_indexes() {
    return cluster_->get_metric(cluster_->wait_for_leader(), "sequencer_replicated_indexes");
  }

  void expect_recovery_after_deletes() {
    cluster_->run_for(5s);
    EXPECT_GT(get_metric(kReplicas[0], "storage_replicated_index_bytes"), 200'000);
    expect_closed(submit_events(Operation::kDeleteNode, 0, node_count_));
    cluster_->run_for(20s);
    expect_closed(submit_events(Operation::kUpsertNode, 0));
  }

  std::int64_t retention_ms_ = 1000;
};

TEST_F(ReplicatedIndexDiskTest, FastLoadLeavesRoomForTheCheckpoints) {
  declare_note(true);
  set_free_space(kReplicas, 32 * kMebibyte);
  for (std::int64_t event_count = 3200; event_count >= kBatchEventCount;) {
    if (submit_events(Operation::kUpsertNode, node_count_, event_count).error) {
      event_count /= 2;
    } else {
      node_count_ += event_count;
    }
  }
  EXPECT_GE(node_count_, 600);  // About 900 fit above the reserve.
  expect_recovery_after_deletes();
}

TEST_F(ReplicatedIndexDiskTest, NewLeaderChargesTheBacklogOfEarlierTerms) {
  declare_note(true);
  set_free_space(kReplicas, 32 * kMebibyte);
  for (const ServerId id : {kReplicas[0], kReplicas[1]}) get_machine(id).kill_process();
  cluster_->run_for(3s);
  ASSERT_THAT(add_nodes_until_throttled(), HasSubstr("is low on disk space"));
  const std::int64_t admitted_count = node_count_;
  const ServerId leader = cluster_->wait_for_leader();
  cluster_->cut_power(leader);
  cluster_->wait_for_leader();
  ASSERT_TRUE(cluster_->start_sequencer(leader));
  EXPECT_THAT(add_nodes_until_throttled(), HasSubstr("is low on disk space"));
  ASSERT_LE(node_count_, admitted_count + kBatchEventCount);
  for (const ServerId id : {kReplicas[0], kReplicas[1]}) restart_storage(id);
  cluster_->run_for(5s);
  expect_closed(submit_events(Operation::kDeleteNode, 0, node_count_));
}

// No checkpoint is written before the throttle has stopped the load.
class SharedDiskTest : public ReplicatedIndexDiskTest {
 protected:
  SharedDiskTest() { retention_ms_ = 30'000; }
};

TEST_F(SharedDiskTest, CheckpointsOfServersThatShareAFileSystemFit) {
  declare_note(true);
  std::vector<const SimulatedDisk*> disks(kReplicas.size());
  std::ranges::transform(kReplicas, disks.begin(),
                         [&](ServerId id) { return &get_machine(id).disk; });
  for (const ServerId id : kReplicas) {
    get_machine(id).disk.set_file_system_id(1, disks);
    get_machine(id).disk.set_capacity(64 * kMebibyte);
  }
  cluster_->run_for(2s);
  EXPECT_THAT(add_nodes_until_throttled(), HasSubstr("is low on disk space"));
  EXPECT_GE(node_count_, 500);  // About 650 fit above the reserve.
  cluster_->run_for(80s);
  for (const ServerId id : kReplicas) {
    EXPECT_GT(get_metric(id, "storage_checkpoints_total"), 0U);
    EXPECT_EQ(get_metric(id, "storage_checkpoint_failures_total"), 0U);
  }
  expect_closed(submit_events(Operation::kDeleteNode, 0, node_count_));
}

TEST_F(ReplicatedIndexDiskTest, PromotionLeavesRoomForTheCheckpoints) {
  declare_note(false);
  note_.resize(10'000, 'x');
  node_count_ = 400;
  expect_closed(submit_events(Operation::kUpsertNode, 0, node_count_));
  note_.resize(100);
  set_free_space(kReplicas, 24 * kMebibyte);
  declare_note(true);
  // Each request starts an epoch, which can hold a page.
  for (int count = 0; count < 500; ++count) submit_events(Operation::kNoop, 0, 1);
  expect_recovery_after_deletes();
}

TEST_F(ReplicatedIndexDiskTest, PageThatExceedsTheRoomWaitsUntilItsValueIsDeleted) {
  promote_long_note(2'000'000);
  EXPECT_LT(get_metric(kReplicas[0], "storage_replicated_index_bytes"), 2'000'000);
  EXPECT_EQ(count_replicated_indexes(), 0);
  expect_closed(submit_events(Operation::kDeleteNode, 0, 1));
  cluster_->run_for(20s);
  EXPECT_EQ(count_replicated_indexes(), 1);
}

TEST_F(ReplicatedIndexDiskTest, PromotionContinuesAfterAPageThatFitsOnlyOnce) {
  promote_long_note(180'000);
  EXPECT_EQ(count_replicated_indexes(), 1);
}

// Each server has the only replicas of two partitions, of about 1 MiB each.
class MoveCapacityTest : public ResourceLimitsTest {
 protected:
  void SetUp() override {
    cluster_.emplace(ClusterShape{.storage_count = 3, .partition_count = 6, .replica_count = 1},
                     SequencerSettings{.retention_ms = 1000});
    cluster_->storages.clear();
    for (const ServerId id : kReplicas) restart_storage(id);
    cluster_->wait_for_leader();
    Schema schema = cluster_->catalog->schema;
    schema.labels[0].properties.push_back({"note", ScalarType::kString});
    expect_closed(cluster_->submit_command(ExtendSchema{schema}));
    expect_closed(submit_events(Operation::kUpsertNode, 0, 6000));
  }

  // The reserve is a third of the limit.
  void set_spare_memory(ServerId id, std::uint64_t byte_count) {
    get_machine(id).memory.get_used_bytes = [this, id] {
      MetricSamples samples;
      storage_servers_.at(id)->collect_metrics(samples);
      double used_bytes = 200 * kMebibyte;
      for (const MetricSample& sample : samples)
        used_bytes += sample.name == "replica_graph_used_bytes" ? sample.value : 0;
      return static_cast<std::uint64_t>(used_bytes);
    };
    get_machine(id).memory.limit_bytes =
        (get_machine(id).memory.get_used_bytes() + byte_count) / 2 * 3;
    cluster_->run_for(1s);
  }
  std::string submit_drain() {
    return cluster_->submit_command(DrainServer{kReplicas[0]}).error.value_or(Error()).message;
  }
  std::size_t count_remaining_replicas() {
    cluster_->run_for(20s);
    return cluster_->get_gateway().catalog.topology.get_hosted_partitions(kReplicas[0]).size();
  }
};

TEST_F(MoveCapacityTest, DrainIsRefusedIfAReplicaFitsNowhere) {
  set_free_space(std::array{kReplicas[1], kReplicas[2]}, 4 * kMebibyte);
  EXPECT_THAT(submit_drain(), HasSubstr("MiB of disk space"));
  get_machine(kReplicas[1]).disk.set_capacity(std::nullopt);
  set_spare_memory(kReplicas[1], kMebibyte / 2);
  EXPECT_THAT(submit_drain(), HasSubstr("MiB of memory"));
  EXPECT_EQ(count_remaining_replicas(), 2U);
}

TEST_F(MoveCapacityTest, DrainWaitsOnceItsNextReplicaFitsNowhere) {
  set_spare_memory(kReplicas[1], kMebibyte / 2);
  set_spare_memory(kReplicas[2], kMebibyte * 3 / 2);
  ASSERT_EQ(submit_drain(), "");
  EXPECT_EQ(count_remaining_replicas(), 1U);
  EXPECT_THAT(cluster_->fetch_status().clock_problems,
              testing::Contains(HasSubstr("waits: its replica of partition")));
  expect_closed(submit_events(Operation::kUpsertNode, 0));

  set_spare_memory(kReplicas[1], 2 * kMebibyte);
  EXPECT_EQ(count_remaining_replicas(), 0U);
  EXPECT_THAT(cluster_->fetch_status().clock_problems, testing::IsEmpty());
}

TEST_F(ResourceLimitsTest, DeletesLeaveRoomForTheCheckpointsOfReplicas) {
  start_cluster({.retention_ms = 60'000});
  set_free_space(kReplicas, 16 * kMebibyte);
  expect_closed(submit_events(Operation::kUpsertNode, 0, 1000));
  EXPECT_THAT(delete_absent_nodes_until_throttled(), HasSubstr("is low on disk space"));
  cluster_->run_for(80s);
  expect_closed(submit_events(Operation::kUpsertNode, 0));
}

TEST_F(ResourceLimitsTest, DeletesLeaveRoomForTheSnapshotsOfSequencers) {
  start_cluster({.retention_ms = 60'000});
  set_free_space(kSequencers, 4 * kMebibyte);
  // The hashes of the stream's events take 400 KB.
  EXPECT_THAT(delete_absent_nodes_until_throttled(), HasSubstr("is low on disk space"));
  cluster_->run_for(80s);
  expect_closed(submit_events(Operation::kUpsertNode, 0));
}

TEST_F(ResourceLimitsTest, MinorityWithSmallDiskKeepsRoomForItsCheckpoints) {
  start_cluster({.retention_ms = 10'000});
  set_free_space(std::array{kReplicas[0]}, 4 * kMebibyte);
  expect_closed(submit_events(Operation::kUpsertNode, 0, 1000));
  update_nodes_for(10s);
  cluster_->run_for(60s);
  const Epoch epoch = submit_events(Operation::kUpsertNode, 0).epoch;
  cluster_->run_for(5s);
  EXPECT_GE(get_metric(kReplicas[0], "replica_durable_epoch"), epoch.value);
}

TEST_F(ResourceLimitsTest, StreamPositionsLeaveRoomForTheCheckpointsOfAMinority) {
  start_cluster({.retention_ms = 10'000});
  expect_closed(submit_events(Operation::kUpsertNode, 0, 1000));
  set_free_space(std::array{kReplicas[0]}, 32 * kMebibyte);
  restart_storage(kReplicas[0]);  // Sizes the WAL's segments for the small disk.
  std::string records;
  append_record({.operation = Operation::kNoop}, records);
  // The positions of each round take 100 KB.
  for (std::uint64_t seq = 1; seq <= 400; ++seq) {
    std::uint64_t request_id = 0;
    for (int index = 0; index < 200; ++index) {
      request_id = cluster_->send_request(SubmitBatch{.timeout = 3s,
                                                      .stream = fmt::format("{:0500}", index),
                                                      .previous_position = seq - 1,
                                                      .last_position = seq,
                                                      .records = records});
    }
    expect_closed(cluster_->wait_for_reply(request_id));
  }
  cluster_->run_for(60s);
  const Epoch epoch = submit_events(Operation::kUpsertNode, 0).epoch;
  cluster_->run_for(5s);
  EXPECT_GE(get_metric(kReplicas[0], "replica_durable_epoch"), epoch.value);
}

TEST_F(ResourceLimitsTest, RestartReleasesAWalThatLeavesNoRoomForACheckpoint) {
  start_cluster();
  // The graph has 2 MB, and the WAL four times as much.
  for (std::int64_t first_id = 0; first_id < 2000; first_id += 10) {
    for (int count = 0; count < 4; ++count) submit_events(Operation::kUpsertNode, first_id, 10);
  }
  cluster_->run_for(10s);
  for (const ServerId id : kReplicas) {
    get_machine(id).kill_process();
    SimulatedDisk& disk = get_machine(id).disk;
    for (const auto& [path, bytes] : disk.take_image().files) {
      if (!path.ends_with(".spare") && !path.ends_with("ballast")) continue;
      ASSERT_TRUE(disk.remove_file(path));
    }
    disk.set_capacity(disk.count_used_bytes() + 200'000);
    restart_storage(id);
  }
  cluster_->run_for(30s);
  expect_closed(submit_events(Operation::kUpsertNode, 2000, 10));
  for (const ServerId id : kReplicas) restart_storage(id);
  cluster_->run_for(10s);
  for (const ServerId id : kReplicas) {
    EXPECT_EQ(get_metric(id, "replica_nodes"), 2010U);
    EXPECT_EQ(get_metric(id, "storage_replica_copies_total"), 0U);
  }
}

TEST_F(ResourceLimitsTest, LeaderThatAloneIsShortOfMemoryHandsOver) {
  start_cluster();
  const ServerId leader = cluster_->wait_for_leader();
  // 1 MiB is available, and the reserve is 2 MiB.
  get_machine(leader).memory.limit_bytes = 6 * kMebibyte;
  get_machine(leader).memory.get_used_bytes = [] { return 5 * kMebibyte; };
  cluster_->run_for(1s);
  const SubmitReply reply = submit_events(Operation::kUpsertNode, 0, 200);
  EXPECT_THAT(reply.error.value_or(Error()).message, HasSubstr("is low on memory"));
  cluster_->run_for(15s);
  EXPECT_NE(cluster_->wait_for_leader(), leader);
  expect_closed(submit_events(Operation::kUpsertNode, 0, 200));
}

TEST_F(ResourceLimitsTest, ReplicasLeaveASequencerThatAloneIsShortOfMemory) {
  start_cluster();
  const auto count_switches = [&] {
    std::uint64_t count = 0;
    for (const ServerId id : kReplicas) count += get_metric(id, "storage_sequencer_switches_total");
    return count;
  };
  const std::uint64_t initial_count = count_switches();
  const ServerId leader = cluster_->wait_for_leader();
  for (const ServerId id : kSequencers) {
    if (id == leader) continue;
    set_available_memory(id, 50);
    cluster_->run_for(3s);
    expect_closed(submit_events(Operation::kDeleteNode, 0));
    get_machine(id).memory.limit_bytes.reset();
    cluster_->run_for(1s);
  }
  EXPECT_GT(count_switches(), initial_count);
}

TEST_F(ResourceLimitsTest, EpochsCloseWithoutTheOnlySequencerThatHasMemory) {
  start_cluster();
  const ServerId follower = kSequencers[cluster_->wait_for_leader() == kSequencers[0] ? 1 : 0];
  for (const ServerId id : kSequencers) {
    if (id != follower) set_available_memory(id, 80);
  }
  cluster_->run_for(2s);
  get_machine(follower).kill_process();
  expect_closed(submit_events(Operation::kDeleteNode, 0), 2s);
  get_machine(follower).start_process();
}

TEST_F(ResourceLimitsTest, EachLeaderWithoutMemoryHandsOverToAFollowerWithSome) {
  start_cluster();
  // The fourth leader has already resigned once.
  for (int round = 0; round < 4 && !HasFailure(); ++round) {
    const ServerId leader = cluster_->wait_for_leader();
    for (const ServerId id : kSequencers) set_available_memory(id, id == leader ? 20 : 180);
    cluster_->run_for(15s);
    EXPECT_NE(cluster_->wait_for_leader(), leader);
    expect_closed(submit_events(Operation::kUpsertNode, 0));
  }
}

TEST_F(ResourceLimitsTest, SequencerWithSmallDiskKeepsFollowingTheLog) {
  start_cluster({.retention_ms = 30'000});
  const ServerId member = kSequencers[cluster_->wait_for_leader() == kSequencers[0] ? 1 : 0];
  set_free_space(std::array{member}, 6 * kMebibyte);
  // The retained epochs take 15 MB.
  update_nodes_for(40s);
  cluster_->run_for(60s);
  const ServerId leader = cluster_->wait_for_leader();
  get_machine(leader).kill_process();
  cluster_->run_for(10s);
  expect_closed(submit_events(Operation::kUpsertNode, 0));
  get_machine(leader).start_process();
}

class RandomResourceLimitsTest : public ResourceLimitsTest,
                                 public testing::WithParamInterface<std::uint64_t> {};

TEST_P(RandomResourceLimitsTest, IngestionResumesOnSmallDisksOnceDataIsDeleted) {
  std::mt19937_64 random(GetParam());
  start_cluster({.retention_ms = GetParam() % 2 == 0 ? 1000 : 10'000});
  set_free_space(kSequencers, (3 + random() % 6) * kMebibyte);
  set_free_space(kReplicas, (4 + random() % 6) * kMebibyte);
  std::set<std::int64_t> live_ids;
  const auto submit_range = [&](Operation operation, std::int64_t first_id, std::int64_t count) {
    const SubmitReply reply = submit_events(operation, first_id, count);
    if (reply.error) {
      EXPECT_EQ(reply.error->code, ErrorCode::kThrottled) << reply.error->message;
      return;
    }
    expect_closed(reply, 30s);
    live_ids.erase(live_ids.lower_bound(first_id), live_ids.lower_bound(first_id + count));
    for (std::int64_t index = 0; operation == Operation::kUpsertNode && index < count; ++index)
      live_ids.insert(first_id + index);
  };
  constexpr std::int64_t kIdCount = 4000;
  for (int step = 0; step < 80 && !HasFailure(); ++step) {
    const auto first_id = static_cast<std::int64_t>(random() % (kIdCount - 200));
    const auto count = static_cast<std::int64_t>(1 + random() % 200);
    if (const std::uint64_t choice = random() % 20; choice < 12) {
      submit_range(Operation::kUpsertNode, first_id, count);
    } else if (choice < 14) {
      submit_range(Operation::kDeleteNode, first_id, count);
    } else if (choice < 17) {
      submit_range(Operation::kDeleteNode, std::int64_t{1} << 60, 100 * count);
    } else if (choice < 19) {
      restart_storage(kReplicas.at(random() % kReplicas.size()));
    } else {
      Schema schema = cluster_->catalog->schema;
      schema.labels[0].properties.push_back({"note", ScalarType::kString, true});
      cluster_->submit_command(ExtendSchema{schema});
    }
  }
  cluster_->run_for(40s);
  for (const ServerId id : kReplicas) EXPECT_EQ(get_metric(id, "replica_nodes"), live_ids.size());
  expect_closed(submit_events(Operation::kDeleteNode, 0, kIdCount));
  cluster_->run_for(40s);
  expect_closed(submit_events(Operation::kUpsertNode, 0));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomResourceLimitsTest, testing::Range<std::uint64_t>(0, 6));

TEST_F(ResourceLimitsTest, LogsShrinkToFitSmallDisks) {
  start_cluster();
  set_free_space(kSequencers, 4 * kMebibyte);
  set_free_space(kReplicas, 4 * kMebibyte);
  update_nodes_for(20s);
}

TEST_F(ResourceLimitsTest, EpochsCloseAfterAnotherProgramFillsAllDisks) {
  start_cluster();
  set_free_space(kSequencers, 16 * kMebibyte);
  set_free_space(kReplicas, 16 * kMebibyte);
  expect_closed(submit_events(Operation::kUpsertNode, 0));
  for (const auto& servers : {kSequencers, kReplicas}) {
    for (const ServerId id : servers) {
      SimulatedDisk& disk = get_machine(id).disk;
      ASSERT_TRUE(
          (*disk.open_file("/data/other", OpenMode::kCreate))
              ->allocate_to(disk.read_disk_space("/").value_or(DiskSpace()).available_bytes));
    }
  }
  for (const ServerId id : kReplicas) restart_storage(id);
  cluster_->run_for(3s);
  cluster_->wait_for_leader();
  EXPECT_THAT(add_nodes_until_throttled(), HasSubstr("is low on disk space"));
  expect_closed(submit_events(Operation::kDeleteNode, 0));
  for (const auto& servers : {kSequencers, kReplicas}) {
    for (const ServerId id : servers) ASSERT_TRUE(get_machine(id).disk.remove_file("/data/other"));
  }
  expect_closed(submit_events(Operation::kUpsertNode, 0));
}

TEST_F(ResourceLimitsTest, MinorityWithFullDiskFallsBehindAndCatchesUp) {
  start_cluster();
  const std::array servers{kReplicas[0], cluster_->wait_for_leader()};
  set_free_space(servers, 0);
  cluster_->run_for(3s);
  update_nodes_for(3s);
  set_free_space(servers, 64 * kMebibyte);
  const Epoch closed_epoch = cluster_->get_gateway().closed_epoch;
  cluster_->run_for(3s);
  EXPECT_GE(get_metric(kReplicas[0], "replica_durable_epoch"), closed_epoch.value);
}

TEST_F(ResourceLimitsTest, SlowPartitionIsThrottled) {
  start_cluster({.min_backlog_bytes = 200'000});
  for (const ServerId id : kReplicas) {
    get_machine(id).conditions = {.min_disk_latency = 1s, .max_disk_latency = 1s};
  }
  for (int count = 0; count < 40; ++count) {
    submit_events(Operation::kUpsertNode, 0);
    ASSERT_LT(cluster_->fetch_status().unclosed_bytes, 300'000U);
  }
}

TEST_F(ResourceLimitsTest, RetentionBeyondMaxLogBytesNeitherThrottlesNorEndsEarly) {
  start_cluster({.retention_ms = 30'000, .max_log_bytes = 4 * kMebibyte});
  const Epoch first_epoch = submit_events(Operation::kUpsertNode, 0).epoch;
  update_nodes_for(20s);
  EXPECT_LE(cluster_->get_gateway().horizon, first_epoch);
  update_nodes_for(15s);
  EXPECT_GT(cluster_->get_gateway().horizon, first_epoch);
}

TEST_F(ResourceLimitsTest, LogIsKeptForCopyThatOutlastsCatchUpBudget) {
  storage_settings_.transfer_bytes_per_second = 100'000;
  start_cluster({.retention_ms = 1000, .catch_up_log_bytes = 100'000});
  expect_closed(submit_events(Operation::kUpsertNode, 0, 2000));
  update_nodes_for(5s);
  restart_with_empty_disk(kReplicas[0]);
  update_nodes_for(25s);
  EXPECT_EQ(get_metric(kReplicas[0], "replica_serving"), 1U);
  EXPECT_EQ(get_metric(kReplicas[0], "storage_replica_copies_total"), 1U);
  cluster_->run_for(10s);
  EXPECT_LT(cluster_->get_metric(kSequencers[0], "sequencer_log_bytes"), 100'000);
}

TEST_F(ResourceLimitsTest, WalBelowTheHorizonIsBoundedDuringABulkLoad) {
  storage_settings_.checkpoint_max_wal_bytes = kMebibyte;
  start_cluster({.retention_ms = 10'000});
  // The retained epochs take at most 5.2 MB. Two checks of the WAL's size add 1 MB.
  for (int second = 0; second < 35; ++second) {
    update_nodes_for(1s);
    ASSERT_LT(get_metric(kReplicas[0], "storage_wal_bytes"), 8 * kMebibyte);
  }
}

TEST_F(ResourceLimitsTest, SourceThatASlowCopyHasFilledCatchesUp) {
  // The copy takes 30 s, and its source keeps all versions since its start.
  storage_settings_.transfer_bytes_per_second = 100'000;
  start_cluster({.retention_ms = 1000, .catch_up_log_bytes = 100'000});
  expect_closed(submit_events(Operation::kUpsertNode, 0, 3000));
  update_nodes_for(5s);
  for (const ServerId id : {kReplicas[1], kReplicas[2]}) {
    limit_memory(id, 12 * kMebibyte);
    fill_half_of_disk(id);
    // Such a source ignores the rate limit.
    cluster_->simulator.network.set_bandwidth(id, 100'000);
  }
  restart_with_empty_disk(kReplicas[0]);
  for (int count = 0; count < 400; ++count) {
    note_[count] = 'y';  // An unchanged value would create no version.
    const SubmitReply reply = submit_events(Operation::kUpsertNode, 0);
    if (reply.error) {
      EXPECT_EQ(reply.error->code, ErrorCode::kThrottled);
    }
    cluster_->run_for(100ms);
  }
  update_nodes_for(5s);
  EXPECT_EQ(get_metric(kReplicas[0], "replica_serving"), 1U);
  EXPECT_EQ(get_metric(kReplicas[0], "storage_replica_copies_total"), 1U);
  const Epoch epoch = submit_events(Operation::kUpsertNode, 0).epoch;
  cluster_->run_for(5s);
  for (const ServerId id : kReplicas)
    EXPECT_GE(get_metric(id, "replica_durable_epoch"), epoch.value);
}

TEST_F(ResourceLimitsTest, SourceWithoutSpareMemorySendsASlowCopyFromItsDisk) {
  // The copy from two peers takes 60 s, in which the versions would take 30 MB.
  storage_settings_.transfer_bytes_per_second = 50'000;
  start_cluster({.retention_ms = 1000, .catch_up_log_bytes = 100'000});
  for (const std::int64_t first_id : {0, 3000})
    expect_closed(submit_events(Operation::kUpsertNode, first_id, 3000));
  update_nodes_for(5s);
  for (const ServerId id : {kReplicas[1], kReplicas[2]}) limit_memory(id, 20 * kMebibyte);
  restart_with_empty_disk(kReplicas[0]);
  for (int count = 0; count < 400 && !HasFailure(); ++count) {
    note_[count] = 'y';
    expect_closed(submit_events(Operation::kUpsertNode, 0), 3s);
    cluster_->run_for(100ms);
  }
  // The rate limit still applies.
  EXPECT_EQ(get_metric(kReplicas[0], "storage_replica_copies_total"), 0U);
  update_nodes_for(40s);
  EXPECT_EQ(get_metric(kReplicas[0], "replica_serving"), 1U);
  EXPECT_EQ(get_metric(kReplicas[0], "replica_nodes"), 6000U);
  EXPECT_EQ(get_metric(kReplicas[0], "storage_replica_copies_total"), 1U);
}

TEST_F(ResourceLimitsTest, SourceWithoutSpareMemoryOrDiskSpaceIgnoresTheRateLimit) {
  storage_settings_.transfer_bytes_per_second = 50'000;
  start_cluster({.retention_ms = 1000, .catch_up_log_bytes = 100'000});
  for (const std::int64_t first_id : {0, 3000})
    expect_closed(submit_events(Operation::kUpsertNode, first_id, 3000));
  update_nodes_for(5s);
  for (const ServerId id : {kReplicas[1], kReplicas[2]}) {
    limit_memory(id, 20 * kMebibyte);
    fill_half_of_disk(id);
  }
  restart_with_empty_disk(kReplicas[0]);
  for (int count = 0; count < 400 && !HasFailure(); ++count) {
    note_[count] = 'y';
    expect_closed(submit_events(Operation::kUpsertNode, 0), 3s);
    cluster_->run_for(100ms);
  }
  EXPECT_EQ(get_metric(kReplicas[0], "replica_serving"), 1U);
  EXPECT_EQ(get_metric(kReplicas[0], "replica_nodes"), 6000U);
}

TEST(CopySourceFileTest, EncodingIsUnchanged) {
  EXPECT_EQ(storage::encode_copy_sources({{PartitionId(3), ServerId(7)}}), "\x01\x03\x07");
}

class SlowCopyTest : public ResourceLimitsTest {
 protected:
  // One copy from two peers takes 20 s, in which the log grows by twice max_log_bytes.
  void SetUp() override {
    storage_settings_.transfer_bytes_per_second = 200'000;
    start_cluster({.retention_ms = 1000, .max_log_bytes = 4 * kMebibyte});
    for (std::int64_t first_id = 0; first_id < 8000; first_id += 1000)
      expect_closed(submit_events(Operation::kUpsertNode, first_id, 1000));
    update_nodes_for(10s);
    restart_with_empty_disk(kReplicas[0]);
  }

  void expect_caught_up() {
    expect_closed(submit_events(Operation::kUpsertNode, 8000, 1));
    cluster_->run_for(5s);
    EXPECT_EQ(get_metric(kReplicas[0], "replica_nodes"), 8001U);
  }
};

TEST_F(SlowCopyTest, RepeatedCopyBuffersTheLog) {
  update_nodes_for(50s);
  EXPECT_EQ(get_metric(kReplicas[0], "replica_serving"), 1U);
  EXPECT_EQ(get_metric(kReplicas[0], "storage_replica_copies_total"), 2U);
  expect_caught_up();
  // The buffered epochs are in the WAL.
  restart_storage(kReplicas[0]);
  expect_caught_up();
  EXPECT_EQ(get_metric(kReplicas[0], "storage_replica_copies_total"), 0U);
}

TEST_F(SlowCopyTest, BufferStartsAgainWithAnotherSource) {
  update_nodes_for(25s);
  ASSERT_EQ(get_metric(kReplicas[0], "storage_replica_copies_total"), 1U);
  for (const ServerId id : {kReplicas[1], kReplicas[2]}) restart_storage(id);
  update_nodes_for(45s);
  EXPECT_EQ(get_metric(kReplicas[0], "replica_serving"), 1U);
  expect_caught_up();
}

TEST_F(SlowCopyTest, BufferBeyondTheSpareMemoryMovesToTheDisk) {
  limit_memory(kReplicas[0], 15 * kMebibyte);
  update_nodes_for(50s);
  EXPECT_EQ(get_metric(kReplicas[0], "replica_serving"), 1U);
  EXPECT_EQ(get_metric(kReplicas[0], "storage_replica_copies_total"), 2U);
  expect_caught_up();
}

TEST_F(SlowCopyTest, CopyAfterADroppedBufferIgnoresTheRateLimit) {
  fill_half_of_disk(kReplicas[0]);
  limit_memory(kReplicas[0], 15 * kMebibyte);
  update_nodes_for(50s);
  EXPECT_EQ(get_metric(kReplicas[0], "replica_serving"), 1U);
  EXPECT_EQ(get_metric(kReplicas[0], "storage_replica_copies_total"), 3U);
  expect_caught_up();
}

TEST_F(ResourceLimitsTest, EpochsThatOutlastTheTimeoutAreDeliveredOnce) {
  start_cluster({.max_delivery_bytes = 3 * kMebibyte});
  for (const ServerId id : kSequencers) cluster_->simulator.network.set_bandwidth(id, 2'500'000);
  // The first is one message, and the second has four parts.
  expect_closed(submit_events(Operation::kUpsertNode, 0, 2000));
  expect_closed(submit_events(Operation::kUpsertNode, 0, 4000), 20s);
  cluster_->run_for(15s);
  for (const ServerId id : kReplicas) EXPECT_EQ(get_metric(id, "storage_slice_parts_total"), 4U);
}

TEST_F(ResourceLimitsTest, CopyOverSlowLinkSendsEachBatchOnce) {
  start_cluster();
  expect_closed(submit_events(Operation::kUpsertNode, 0, 1500));
  cluster_->run_for(10s);
  // One batch takes longer than kTransferLease.
  for (const ServerId id : kReplicas) cluster_->simulator.network.set_bandwidth(id, 40'000);
  restart_with_empty_disk(kReplicas[0]);
  cluster_->run_for(60s);
  EXPECT_EQ(get_metric(kReplicas[0], "replica_nodes"), 1500U);
  EXPECT_LT(get_metric(kReplicas[1], "storage_transfer_sent_bytes_total") +
                get_metric(kReplicas[2], "storage_transfer_sent_bytes_total"),
            1'700'000U);
}

TEST_F(ResourceLimitsTest, DeletedValueLeavesAllDisksOfIdleCluster) {
  SequencerSettings settings{.retention_ms = 1000};
  settings.erasure = storage_settings_.erasure = {60'000};
  start_cluster(settings);
  const auto count_disks_with_value = [&] {
    return std::ranges::count_if(cluster_->catalog->topology.servers, [&](const auto& server) {
      return std::ranges::any_of(
          get_machine(server.id).disk.take_image().files, [&](const auto& file) {
            return file.second.find(note_.substr(0, 20)) != std::string::npos;
          });
    });
  };
  for (const Duration lifetime : {0s, 27s, 55s}) {
    expect_closed(submit_events(Operation::kUpsertNode, 0, 20));
    cluster_->run_for(lifetime + 100ms);
    EXPECT_GE(count_disks_with_value(), 3);
    expect_closed(submit_events(Operation::kDeleteNode, 0, 20));
    cluster_->run_for(60s);
    EXPECT_EQ(count_disks_with_value(), 0);
  }
}

class ErasureTest : public ResourceLimitsTest {
 protected:
  void start_with_delay(std::int64_t erasure_delay_ms) {
    SequencerSettings settings{.retention_ms = erasure_delay_ms / 4};
    settings.erasure = storage_settings_.erasure = {erasure_delay_ms};
    start_cluster(settings, /*snapshot_interval_ms=*/5000);
  }

  // Deletes a value at several phases of the periodic work.
  void expect_erasure_within_delay() {
    const Duration delay = storage_settings_.erasure.erasure_delay_ms * 1ms;
    note_ = "the deleted value";
    for (int round = 0; round < 8; ++round) {
      cluster_->run_for(delay * round / 23);
      expect_closed(submit_events(Operation::kUpsertNode, -1, 1));
      expect_closed(submit_events(Operation::kDeleteNode, -1, 1));
      cluster_->run_for(delay);
      for (const ServerDescriptor& server : cluster_->catalog->topology.servers) {
        for (const auto& [path, bytes] : get_machine(server.id).disk.take_image().files)
          ASSERT_EQ(bytes.find(note_), std::string::npos) << round << ": " << path;
      }
    }
  }
};

TEST_F(ErasureTest, ShortDelayIsMet) {
  start_with_delay(3000);
  expect_erasure_within_delay();
}

TEST_F(ErasureTest, SpreadOfCheckpointsDoesNotDelayErasure) {
  start_with_delay(12'000);
  for (; node_count_ < 4000; node_count_ += kBatchEventCount)
    expect_closed(submit_events(Operation::kUpsertNode, node_count_));
  expect_erasure_within_delay();
}

TEST_F(ResourceLimitsTest, LongSnapshotIntervalDoesNotDelayErasure) {
  SequencerSettings settings{.retention_ms = 1000};
  settings.erasure = storage_settings_.erasure = {9000};
  start_cluster(settings, /*snapshot_interval_ms=*/60'000);
  for (int round = 0; round < 8; ++round) {
    cluster_->run_for(round * 450ms);
    expect_closed(submit_events(Operation::kUpsertNode, 0, 1));
    expect_closed(submit_events(Operation::kDeleteNode, 0, 1));
    cluster_->run_for(9s);
    for (const ServerId id : kSequencers) {
      for (const auto& [path, bytes] : get_machine(id).disk.take_image().files)
        ASSERT_EQ(bytes.find(note_.substr(0, 20)), std::string::npos) << round << ": " << path;
    }
  }
}

}  // namespace
}  // namespace epochgraph
