// Failover, restarts and damaged disks. All durations are simulated.
#include <gmock/gmock.h>

#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

constexpr const char* kDirectory = SimulatedServer::kDataDirectory;

void corrupt_files(SimulatedDisk& disk, std::string_view path_part) {
  SimulatedDisk::Image image = disk.take_image();
  for (auto& [path, contents] : image.files) {
    if (path.find(path_part) != std::string::npos && contents.size() > 100) contents[100] ^= 1;
  }
  disk.restore_image(image);
}

TEST(FailoverTest, CommitsAgainWithin750MillisecondsOnSlowNetwork) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    TestCluster cluster({.sequencer_count = seed % 2 == 0 ? 3U : 5U}, {}, seed);
    cluster.simulator.network.conditions = {.min_latency = 4ms, .max_latency = 6ms};
    cluster.cut_power(cluster.wait_for_leader());
    const Duration start_time = cluster.simulator.scheduler.get_elapsed_time();
    cluster.wait_for_leader();
    EXPECT_EQ(get_error_code(cluster.submit_events(1, 1)), std::nullopt);
    EXPECT_LT(cluster.simulator.scheduler.get_elapsed_time() - start_time, 750ms) << seed;
  }
}

TEST(FailoverTest, KeepsLeaderThroughShortPausesAndSlowDisks) {
  TestCluster cluster({.sequencer_count = 5});
  const ServerId leader = cluster.wait_for_leader();
  const double term = cluster.get_metric(leader, "sequencer_term");
  for (const auto& [id, member] : cluster.sequencers) {
    cluster.simulator.get_server(id).conditions.max_disk_latency = 600ms;
  }
  for (std::uint32_t round = 0; round < 50; ++round) {
    const ServerId id(1 + round % 5);
    cluster.simulator.get_server(id).get_loop().pause_tasks();
    cluster.run_for(id == leader ? 200ms : 900ms);
    cluster.simulator.get_server(id).get_loop().resume_tasks();
  }
  EXPECT_EQ(cluster.get_metric(leader, "sequencer_term"), term);
}

TEST(RecoveryTest, SingleMemberSurvivesPowerLossAndRefusesEmptyDisk) {
  TestCluster cluster({.sequencer_count = 1});
  const ServerId id = cluster.wait_for_leader();
  cluster.submit_events(1, 10);
  cluster.cut_power(id);
  SimulatedDisk& disk = cluster.simulator.get_server(id).disk;
  EXPECT_FALSE(format_sequencer_directory(disk, kDirectory));
  ASSERT_TRUE(cluster.start_sequencer(id));
  cluster.wait_for_leader();
  EXPECT_EQ(cluster.submit_events(1, 1).position, 10U);

  cluster.cut_power(id);
  disk.restore_image({});
  const Status status = cluster.start_sequencer(id);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, testing::HasSubstr("no other sequencer has a copy"));
}

TEST(RecoveryTest, RepairsCorruptAndEmptyDisksFromPeers) {
  for (const std::string_view damage : {"/log/", "/snapshot-", "empty"}) {
    TestCluster cluster({}, {.retention_ms = 500, .snapshot_interval_ms = 200});
    cluster.wait_for_leader();
    cluster.submit_events(1, 5000);
    cluster.run_for(3s);
    // Each member is damaged in turn, so the state survives only if the repairs are complete.
    for (const ServerId id : cluster.catalog->topology.get_sequencers()) {
      cluster.cut_power(id);
      SimulatedDisk& disk = cluster.simulator.get_server(id).disk;
      corrupt_files(disk, damage);
      if (damage == "empty") disk.restore_image({});
      ASSERT_TRUE(cluster.start_sequencer(id));
      cluster.wait_for_leader();
      // The member is active once it has stored the snapshot, and counts it after decoding it.
      const auto count_snapshots = [&] {
        return cluster.get_metric(id, "sequencer_installed_snapshots_total");
      };
      EXPECT_TRUE(cluster.run_until([&] { return count_snapshots() > 0; }, 20ms));
      EXPECT_EQ(count_snapshots(), 1) << damage;
    }
    EXPECT_EQ(get_error_code(cluster.submit_events(5000, 5000, 1)), ErrorCode::kSequenceConflict);
  }
}

TEST(RecoveryTest, StopsAfterFailedSync) {
  TestCluster cluster;
  SimulatedServer& server = cluster.simulator.get_server(cluster.wait_for_leader());
  server.disk.fail_after(0);
  EXPECT_TRUE(cluster.run_until([&] { return server.get_loop().is_stopped(); }));
}

TEST(RecoveryTest, OverrideAppliesToOneStart) {
  TestCluster cluster;
  cluster.wait_for_leader();
  cluster.cut_power(ServerId(1));
  for (const bool is_trusted : {false, true, false}) {
    cluster.cut_power(ServerId(2));
    if (is_trusted) {
      ASSERT_TRUE(
          trust_sequencer_directory(cluster.simulator.get_server(ServerId(2)).disk, kDirectory));
    }
    ASSERT_TRUE(cluster.start_sequencer(ServerId(2)));
    cluster.run_for(2s);
    EXPECT_EQ(cluster.find_leader().has_value(), is_trusted);
  }
}

// A producer replays from its last accepted event, with new batch boundaries, during faults.
void run_producer_with_faults(std::uint64_t seed) {
  TestCluster cluster({.sequencer_count = seed % 2 == 0 ? 3U : 5U, .gateway_count = 1},
                      {.retention_ms = 300, .cache_bytes = 500, .snapshot_interval_ms = 100}, seed);
  cluster.wait_for_leader();
  Simulator& simulator = cluster.simulator;
  simulator.network.conditions = {.loss_probability = 0.002, .reorder_probability = 0.01};
  const std::vector<ServerId> members = cluster.catalog->topology.get_sequencers();
  SimulatedDisk::Image old_image;
  std::int64_t accepted_seq = 0;
  for (int round = 0; round < 300; ++round) {
    const ServerId id = simulator.random.draw_element(members);
    SimulatedDisk& disk = simulator.get_server(id).disk;
    const std::size_t choice = simulator.random.draw_index(40);
    if (!cluster.sequencers.contains(id)) {
      if (id == members.front() && choice < 20) disk.restore_image(old_image);
      ASSERT_TRUE(cluster.start_sequencer(id));
    } else if (choice < 2) {
      cluster.cut_power(id);
    } else if (choice < 3) {
      simulator.isolate_servers({id});
    } else if (choice < 7) {
      simulator.network.unblock_links();
    } else if (choice < 9) {
      old_image = simulator.get_server(members.front()).disk.take_image();
    }
    cluster.send_events(std::max<std::int64_t>(1, accepted_seq - 3),
                        accepted_seq + simulator.random.draw_integer(1, 50));
    cluster.run_for(simulator.random.draw_duration(0ms, 100ms));
    for (const auto& [request, reply] : std::exchange(cluster.get_gateway().replies, {})) {
      ASSERT_NE(get_error_code(reply), ErrorCode::kSequenceConflict);
      accepted_seq = std::max(accepted_seq, static_cast<std::int64_t>(reply.position));
    }
  }
  simulator.network.conditions = {};
  simulator.network.unblock_links();
  for (const ServerId id : members) {
    cluster.cut_power(id);
    ASSERT_TRUE(cluster.start_sequencer(id));
  }
  cluster.run_for(3s);
  const SubmitReply reply = cluster.submit_events(1, accepted_seq + 100);
  ASSERT_EQ(get_error_code(reply), std::nullopt);
  ASSERT_TRUE(cluster.wait_for_close(reply.epoch));
  std::size_t complete_count = 0;
  for (const auto& [id, storage] : cluster.storages) {
    EXPECT_NE(storage->last_failure, SubscriptionFailure::kForked);
    if (storage->node_ids == make_id_range(accepted_seq + 100)) ++complete_count;
  }
  EXPECT_GE(complete_count, 2U);
}

TEST(RecoveryTest, AppliesEachEventOnceUnderRandomFaults) {
  const char* seed_count = std::getenv("SEQUENCER_SEED_COUNT");
  for (std::uint64_t seed = 1; seed <= (seed_count ? std::stoull(seed_count) : 40); ++seed) {
    run_producer_with_faults(seed);
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace epochgraph
