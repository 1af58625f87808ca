#include <gmock/gmock.h>

#include "model/export_format.h"
#include "rpc/transfer_messages.h"
#include "simulator/file_damage.h"
#include "storage/recovery/checkpoint_file.h"
#include "storage/recovery/transfer_source.h"
#include "storage/storage_test_fixture.h"

namespace epochgraph::storage {
namespace {

class RecoveryTest : public StorageTest {
 protected:
  SimulatedServer& get_machine() { return simulator_.get_server(kServer); }

  // Changes one byte of the first file whose path contains `path_part`.
  void corrupt_file(std::string_view path_part) {
    SimulatedDisk::Image image = get_machine().disk.take_image();
    const auto file = std::ranges::find_if(image.files, [&](const auto& entry) {
      return entry.first.find(path_part) != std::string::npos;
    });
    ASSERT_NE(file, image.files.end());
    file->second.at(100) ^= 1;
    get_machine().disk.restore_image(image);
  }

  void change_placement(PartitionPlacement placement) {
    Catalog catalog = log_.catalog;
    catalog.topology.partitions[0] = std::move(placement);
    log_.append_epoch({}, std::move(catalog));
  }

  // Returns the entries of each partition's nodes and edges.
  std::vector<std::string> export_rows(Epoch epoch) {
    std::vector<std::string> sections;
    for (PartitionId partition; partition.value < kPartitionCount; ++partition) {
      for (const ExportSection section : {ExportSection::kNodes, ExportSection::kEdges}) {
        std::string& entries = sections.emplace_back();
        std::string cursor;
        do {
          const ReceivedReply reply = wait_for_reply(
              send_read(kServer, {.partition = partition,
                                  .epoch = epoch,
                                  .is_epoch_closed = true,
                                  .kind = ReadKind::kExport,
                                  .payload = encode_to_string(ExportRequest{section, cursor})}));
          const ExportPage page = get_or_throw(decode_from_string<ExportPage>(reply.payload));
          entries += page.entries;
          cursor = page.next_cursor;
        } while (!cursor.empty());
      }
    }
    return sections;
  }

  std::size_t count_files(ServerId server, std::string_view path_part) {
    return std::ranges::count_if(
        simulator_.get_server(server).disk.take_image().files,
        [&](const auto& entry) { return entry.first.find(path_part) != std::string::npos; });
  }
};

TEST_F(RecoveryTest, BoundsWalAndKeepsRetainedEpochsAcrossRestart) {
  start_cluster(1);
  run_workload(600);
  EXPECT_GT(get_metric(kServer, "storage_checkpoints_total"), 4);
  EXPECT_LT(get_metric(kServer, "storage_wal_bytes"),
            get_metric(kServer, "storage_wal_written_bytes_total") / 2);
  EXPECT_EQ(count_files(kServer, "/checkpoints/"), kPartitionCount);

  log_.trimmed_epoch = log_.get_last_epoch();
  get_machine().cut_power();
  start_server(kServer);
  simulator_.scheduler.run_for(1s);
  for (Epoch epoch = log_.horizon; epoch <= log_.get_last_epoch(); ++epoch) {
    EXPECT_EQ(probe_epoch(kServer, epoch), ReadStatus::kOk) << "epoch " << epoch.value;
  }
  run_workload(1);
  expect_correct_state(kServer);
}

TEST_F(RecoveryTest, LoadsCheckpointsDuringReplayWhenMemoryIsLow) {
  start_cluster(1);
  for (const int epoch_count : {200, 7, 31, 64, 0}) {
    run_workload(epoch_count);
    ASSERT_TRUE(wait_until_durable(kServer));
    const std::vector<std::string> expected_rows = export_rows(log_.get_last_epoch());
    log_.trimmed_epoch = log_.get_last_epoch();
    get_machine().cut_power();
    get_machine().memory.get_used_bytes = [] { return 0; };
    get_machine().memory.limit_bytes = 1000;
    start_server(kServer);
    simulator_.scheduler.run_for(1s);
    EXPECT_EQ(probe_epoch(kServer, log_.horizon), ReadStatus::kOk);
    EXPECT_EQ(probe_epoch(kServer, log_.get_last_epoch()), ReadStatus::kOk);
    get_machine().memory.limit_bytes.reset();
    EXPECT_EQ(export_rows(log_.get_last_epoch()), expected_rows);
    run_workload(1);  // The fake sequencer reports its last epoch only with a delivery.
    expect_correct_state(kServer);
  }
}

TEST_F(RecoveryTest, DefersCheckpointsUntilHorizonPassesMostOfBurst) {
  start_cluster(1);
  log_.closed_epoch = append_edges(0);
  // The horizon trails by 4 s, so it passes the burst in several checks of the WAL's size.
  for (int count = 0; count < 240; ++count) {
    log_.closed_epoch = append_edges(count < 80 ? 40 : 0);
    simulator_.scheduler.run_for(50ms);
    if (count >= 80) log_.horizon = log_.closed_epoch - 80;
    if (count == 120) {
      EXPECT_EQ(get_metric(kServer, "storage_checkpoints_total"), 0);
    }
  }
  EXPECT_GE(get_metric(kServer, "storage_checkpoints_total"), kPartitionCount);
  EXPECT_LE(get_metric(kServer, "storage_checkpoints_total"), 2 * kPartitionCount);
}

TEST_F(RecoveryTest, OverdueCheckpointIgnoresRateLimit) {
  settings_.checkpoint_bytes_per_second = 1;
  settings_.checkpoint_max_wal_bytes = 16 << 10;
  start_cluster(1);
  run_workload(100, 100);
  run_workload(100, 0);
  EXPECT_GE(get_metric(kServer, "storage_checkpoints_total"), kPartitionCount);
  EXPECT_LT(get_metric(kServer, "storage_wal_bytes"), 64 << 10);
}

TEST_F(RecoveryTest, PacedCheckpointEndsBeforeWalReachesItsLimit) {
  settings_.wal_segment_bytes = 64 << 10;
  settings_.checkpoint_max_wal_bytes = 1 << 20;
  settings_.checkpoint_bytes_per_second = 20'000;
  start_cluster(1);
  run_workload(10, 20'000);
  run_workload(200, 1);
  const auto old_count = get_metric(kServer, "storage_checkpoints_total");
  for (int step = 0; step < 100; ++step) {
    run_workload(20, 100);
    ASSERT_LT(get_metric(kServer, "storage_wal_bytes"), kPartitionCount << 20);
  }
  EXPECT_GE(get_metric(kServer, "storage_checkpoints_total"), old_count + kPartitionCount);
}

TEST_F(RecoveryTest, RestartsFromCheckpointOfSeveralStepsAndRegions) {
  settings_.wal_segment_bytes = 1 << 20;
  settings_.checkpoint_max_wal_bytes = 1 << 20;
  start_cluster(1);
  run_workload(32, 20'000);
  run_workload(200, 1);
  ASSERT_LT(get_metric(kServer, "storage_wal_bytes"), 4 << 20);
  std::size_t max_file_bytes = 0;
  for (const auto& [path, bytes] : get_machine().disk.take_image().files) {
    if (path.find("/checkpoints/") == std::string::npos) continue;
    max_file_bytes = std::max(max_file_bytes, bytes.size());
  }
  ASSERT_GT(max_file_bytes, CheckpointFileReader::kStepBytes + 2 * MemoryRegion::kBytes);
  // The partitions grow by several regions during the replay of these epochs.
  run_workload(18, 30'000);
  ASSERT_TRUE(wait_until_durable(kServer));
  log_.trimmed_epoch = log_.horizon;
  get_machine().cut_power();
  start_server(kServer);
  run_workload(1);
  expect_correct_state(kServer);
  EXPECT_EQ(get_metric(kServer, "replica_half_edges"), 2 * edge_count_);
}

TEST_F(RecoveryTest, RestartsFromReportedRestartEpochAfterAnyPowerLoss) {
  start_cluster(1);
  for (int crash_count = 0; crash_count < 100; ++crash_count) {
    get_machine().disk.fail_after(simulator_.random.draw_index(150));
    run_workload(40, crash_count % 5 == 0 ? 0 : 5);
    Epoch restart_epoch = log_.get_last_epoch();
    for (const ReplicaProgress& replica : log_.reports[kServer].replicas) {
      restart_epoch = std::min(restart_epoch, replica.restart_epoch);
    }
    if (!log_.reports[kServer].replicas.empty()) {
      log_.trimmed_epoch = std::max(log_.trimmed_epoch, restart_epoch);
    }
    get_machine().cut_power();
    get_machine().disk.clear_failure();
    start_server(kServer);
    ASSERT_TRUE(start_status_);
    run_workload(1);
    ASSERT_TRUE(wait_until_durable(kServer)) << crash_count << get_stop_reason(kServer);
  }
  expect_correct_state(kServer);
}

TEST_F(RecoveryTest, CopiesFromPeerAfterEmptyOrOldDisk) {
  start_cluster();
  run_workload(100);
  const SimulatedDisk::Image old_image = get_machine().disk.take_image();
  for (const SimulatedDisk::Image& image : {old_image, SimulatedDisk::Image()}) {
    run_workload(100);
    log_.trimmed_epoch = log_.horizon;
    get_machine().cut_power();
    get_machine().disk.restore_image(image);
    start_server(kServer);
    EXPECT_EQ(probe_epoch(kServer, log_.get_last_epoch()), ReadStatus::kRecovering);
    run_workload(10);
    EXPECT_EQ(get_metric(kServer, "storage_replica_copies_total"), kPartitionCount);
    EXPECT_EQ(probe_epoch(kServer, log_.horizon), ReadStatus::kOk);
    expect_correct_state(kServer);
  }
  EXPECT_EQ(log_.reports[kServer].subscriptions.size(), 1U);
}

class ParallelCopyTest : public RecoveryTest {
 protected:
  // Restarts kServer with an empty disk, and counts what each peer sends to it.
  void start_copy() {
    start_cluster();
    run_workload(100, 200);
    log_.trimmed_epoch = log_.horizon;
    get_machine().cut_power();
    get_machine().disk.restore_image({});
    simulator_.network.message_filter = [this](ServerId sender, ServerId, MessageType type,
                                               std::string_view payload) {
      if (type == TransferBatch::kType) sent_bytes_[sender] += payload.size();
      if (type == TransferRequest::kType &&
          !decode_from_string<TransferRequest>(payload)->section.value)
        ++whole_request_count_;
      return type != TransferBatch::kType || sender != silent_peer_;
    };
    start_server(kServer);
  }

  std::map<ServerId, std::size_t> sent_bytes_;
  int whole_request_count_ = 0;
  ServerId silent_peer_;  // Its batches are lost.
};

TEST_F(ParallelCopyTest, EachPeerSendsAboutHalf) {
  start_copy();
  run_workload(20);
  EXPECT_EQ(whole_request_count_, 0);
  EXPECT_LT(sent_bytes_[kReplicas[1]], 2 * sent_bytes_[kReplicas[2]]);
  EXPECT_LT(sent_bytes_[kReplicas[2]], 2 * sent_bytes_[kReplicas[1]]);
  expect_correct_state(kServer);
  // The merged checkpoints are the only source of this state.
  get_machine().cut_power();
  start_server(kServer);
  run_workload(20);
  EXPECT_EQ(get_metric(kServer, "storage_replica_copies_total"), 0);
  expect_correct_state(kServer);
}

TEST_F(ParallelCopyTest, ContinuesWithOnePeerIfTheOtherStopsAfterItsOffer) {
  silent_peer_ = kReplicas[1];
  start_copy();
  run_workload(600, 1);
  EXPECT_GT(whole_request_count_, 0);
  expect_correct_state(kServer);
}

TEST(TransferRateTest, OnlyDefaultGrowsWithReplica) {
  constexpr std::uint64_t kGibibyte = 1 << 30;
  EXPECT_EQ(compute_transfer_rate({}, kGibibyte), 64 << 20);
  EXPECT_EQ(compute_transfer_rate({}, 25 * kGibibyte), 160 << 20);
  EXPECT_EQ(compute_transfer_rate({.transfer_bytes_per_second = 1000}, 25 * kGibibyte), 1000);
  EXPECT_EQ(compute_transfer_rate({.transfer_bytes_per_second = 0}, 25 * kGibibyte), 0);
}

TEST_F(RecoveryTest, CopyOnABlockedDiskReportsNoProgress) {
  settings_.transfer_bytes_per_second = 20'000;
  start_cluster();
  run_workload(100, 200);
  log_.trimmed_epoch = log_.horizon;
  get_machine().cut_power();
  get_machine().disk.restore_image({});
  start_server(kServer);
  run_workload(20, 1);
  const auto has_progress = [&] {
    return std::ranges::any_of(log_.reports[kServer].replicas, &ReplicaProgress::is_progressing);
  };
  get_machine().conditions = {.min_disk_latency = 1000s, .max_disk_latency = 1000s};
  simulator_.scheduler.run_for(20s);
  EXPECT_TRUE(has_progress());
  simulator_.scheduler.run_for(60s);
  EXPECT_FALSE(has_progress());
}

TEST_F(RecoveryTest, CopiesDespiteDeadPeerAndLostMessages) {
  settings_.transfer_bytes_per_second = 20'000;
  start_cluster();
  run_workload(100, 200);
  log_.trimmed_epoch = log_.horizon;
  simulator_.get_server(kReplicas[1]).cut_power();
  get_machine().cut_power();
  get_machine().disk.restore_image({});
  simulator_.network.conditions.loss_probability = 0.2;
  start_server(kServer);
  run_workload(1200, 1);
  simulator_.network.conditions = {};
  run_workload(20);
  expect_correct_state(kServer);
}

TEST_F(RecoveryTest, RepairsCorruptCheckpointWhileOtherPartitionContinues) {
  start_cluster();
  run_workload(200);
  log_.trimmed_epoch = log_.horizon;
  get_machine().cut_power();
  corrupt_file("/checkpoints/");
  simulator_.network.message_filter = [](ServerId, ServerId, MessageType type, std::string_view) {
    return type != TransferBatch::kType;
  };
  start_server(kServer);
  run_workload(20);
  const std::vector<ReplicaProgress> replicas = log_.reports[kServer].replicas;
  EXPECT_EQ(replicas.at(0).state, ReplicaState::kRecovering);
  EXPECT_EQ(replicas.at(1).durable_epoch, log_.get_last_epoch());

  simulator_.network.message_filter = nullptr;
  run_workload(100);
  EXPECT_EQ(get_metric(kServer, "storage_corrupt_files_total"), 1);
  EXPECT_EQ(get_metric(kServer, "storage_replica_copies_total"), 1);
  expect_correct_state(kServer);
}

TEST_F(RecoveryTest, RepairsCorruptWal) {
  start_cluster();
  run_workload(200);
  log_.trimmed_epoch = log_.horizon;
  get_machine().cut_power();
  corrupt_file(".wal");
  start_server(kServer);
  run_workload(20);
  EXPECT_EQ(get_metric(kServer, "storage_corrupt_files_total"), 1);
  expect_correct_state(kServer);
}

TEST_F(RecoveryTest, RepairsFilesOfOnlyReplicaWhileRunning) {
  start_cluster(1);
  run_workload(200);
  settings_.checkpoint_min_wal_bytes = 1 << 30;
  for (const std::string_view path_part : {"/checkpoints/", ".wal"}) {
    get_machine().cut_power();
    start_server(kServer);
    run_workload(800, 1);
    EXPECT_EQ(get_metric(kServer, "storage_corrupt_files_total"), 0);
    ASSERT_TRUE(flip_file_bit(get_machine().disk, path_part, 100));
    run_workload(1600, 1);
    EXPECT_EQ(get_metric(kServer, "storage_corrupt_files_total"), 1);
    log_.trimmed_epoch = log_.horizon;
    get_machine().cut_power();
    start_server(kServer);
    run_workload(20);
    expect_correct_state(kServer);
  }
}

TEST_F(RecoveryTest, KeepsCorruptFilesOfOnlyReplica) {
  start_cluster(1);
  run_workload(200);
  get_machine().cut_power();
  corrupt_file(".wal");
  const SimulatedDisk::Image image = get_machine().disk.take_image();
  start_server(kServer);
  simulator_.scheduler.run_for(1s);
  EXPECT_THAT(get_stop_reason(kServer), testing::HasSubstr("no other replica"));
  EXPECT_EQ(get_machine().disk.take_image().files, image.files);
}

TEST_F(RecoveryTest, BuildsFragmentBeforeApplyingCutover) {
  start_cluster(1);
  run_workload(5, 5000);
  Catalog catalog = log_.catalog;
  const NodeKey hub = catalog.make_key(LabelId(0), Scalar::make_int(0));
  catalog.split_nodes = {{hub, log_.get_last_epoch() + 1, Epoch()}};
  log_.append_epoch({}, catalog);
  catalog.split_nodes[0].cutover_epoch = log_.get_last_epoch() + 1;
  const Epoch cutover_epoch = log_.append_epoch({}, catalog);

  for (const bool is_replayed : {false, true}) {
    if (is_replayed) {
      get_machine().cut_power();
      start_server(kServer);
    }
    run_workload(1);
    ASSERT_TRUE(wait_until_durable(kServer));
    std::uint64_t edge_count = 0;
    for (PartitionId partition; partition.value < kPartitionCount; ++partition) {
      const ReceivedReply reply = wait_for_reply(
          send_read(kServer, {.partition = partition,
                              .epoch = cutover_epoch,
                              .kind = ReadKind::kExport,
                              .payload = encode_to_string(ExportRequest{ExportSection::kEdges})}));
      edge_count += decode_from_string<ExportPage>(reply.payload)->entry_count;
    }
    EXPECT_EQ(edge_count, 25'000U);
  }
}

TEST_F(RecoveryTest, MovesReplicaToSpareServer) {
  start_cluster();
  run_workload(200);
  log_.trimmed_epoch = log_.horizon;
  change_placement({.replicas = {kReplicas.begin(), kReplicas.end()}, .learners = {kSpare}});
  run_workload(20);
  expect_correct_state(kSpare);

  const Epoch epoch_before_move = log_.get_last_epoch();
  change_placement({.replicas = {kSpare, kReplicas[1], kReplicas[2]}});
  run_workload(15);
  EXPECT_EQ(probe_epoch(kServer, epoch_before_move), ReadStatus::kOk);
  run_workload(40);
  EXPECT_EQ(probe_epoch(kServer, log_.get_last_epoch()), ReadStatus::kNotHosted);
  EXPECT_EQ(count_files(kServer, "/checkpoints/"), 1U);

  for (const ServerId server : {kServer, kSpare}) {
    simulator_.get_server(server).cut_power();
    start_server(server);
    run_workload(10);
    expect_correct_state(server);
    EXPECT_EQ(log_.reports[server].replicas.size(), 1U);
    EXPECT_EQ(get_metric(server, "storage_replica_copies_total"), 0);
  }
}

}  // namespace
}  // namespace epochgraph::storage
