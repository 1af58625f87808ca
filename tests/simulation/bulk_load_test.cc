// Faults at chosen points of a bulk load, which random ones rarely reach.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "rpc/stream_state_messages.h"
#include "rpc/transfer_messages.h"
#include "tests/simulation/bulk_loader.h"
#include "tests/simulation/fault_injector.h"
#include "tests/simulation/gateway_apis.h"
#include "tools/backup/backup_snapshot.h"

namespace epochgraph::simulation {
namespace {

constexpr Duration kErasureDelay = 40s;
// Its reserve is 20 MiB.
constexpr std::uint64_t kMemoryBytes = 60 << 20;

class BulkLoadTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  using DropFilter = std::function<bool(ServerId receiver, MessageType, std::string_view payload)>;

  explicit BulkLoadTest(
      std::uint64_t max_load_epoch_count = SequencerSettings().max_load_epoch_count)
      : cluster_(simulator_, history_, {.partition_count = 2},
                 make_settings(max_load_epoch_count)) {}

  void start_load(DropFilter should_drop = {}) {
    simulator_.network.message_filter = [this, should_drop = std::move(should_drop)](
                                            ServerId, ServerId receiver, MessageType type,
                                            std::string_view payload) {
      ++message_counts_[type];
      return !should_drop || !should_drop(receiver, type, payload);
    };
    ASSERT_TRUE(workload_.put_schema(true, 10s));
    ASSERT_TRUE(loader_.start_load(300s));
  }

  void wait_until(absl::FunctionRef<bool()> condition) {
    ASSERT_TRUE(simulator_.scheduler.run_until(condition, 300s));
  }

  format::StoredLoad get_load() {
    return cluster_.find_gateway(cluster_.get_gateway_ids()[0])->get_catalog()->load.value();
  }

  // Cuts the power of `server`, and applies `change` to each of its run files before its restart.
  void restart_with_run_files(ServerId server, absl::FunctionRef<void(std::string&)> change) {
    SimulatedServer& host = simulator_.get_server(server);
    host.cut_power();
    SimulatedDisk::Image image = host.disk.take_image();
    for (auto& [path, bytes] : image.files) {
      if (is_run_file(path)) change(bytes);
    }
    host.disk.restore_image(image);
    cluster_.restart_server(server);
  }

  // Leaves `free_bytes`, which are within the reserve of the disks.
  void limit_disks(std::uint64_t free_bytes) {
    const std::string path = std::string(SimulatedServer::kDataDirectory) + "/filler";
    for (const ServerId server : servers_) {
      SimulatedDisk& disk = simulator_.get_server(server).disk;
      ASSERT_TRUE((*disk.open_file(path, OpenMode::kCreate))->allocate_to(8 << 20));
      disk.set_capacity(disk.count_used_bytes() + free_bytes);
    }
  }

  void remove_disk_limits() {
    for (const ServerId server : servers_)
      simulator_.get_server(server).disk.set_capacity(std::nullopt);
  }

  void limit_memory(ServerId server, std::uint64_t free_bytes) {
    SimulatedMemory& memory = simulator_.get_server(server).memory;
    memory.limit_bytes = kMemoryBytes;
    memory.get_used_bytes = [free_bytes] { return kMemoryBytes - free_bytes; };
  }

  // Each server misses every third run.
  bool is_missed_delivery(ServerId receiver, MessageType type, std::string_view payload) const {
    return type == RunDelivery::kType &&
           receiver ==
               servers_[decode_from_string<RunDelivery>(payload)->parts[0].header.run.number % 3];
  }

  bool has_run_files(ServerId server) {
    return std::ranges::any_of(simulator_.get_server(server).disk.take_image().files,
                               [](const auto& file) { return is_run_file(file.first); });
  }

  static ClusterSettings make_settings(std::uint64_t max_load_epoch_count) {
    ClusterSettings settings;
    settings.sequencer.max_load_epoch_count = max_load_epoch_count;
    settings.sequencer.retention_ms = 1000;
    settings.sequencer.snapshot_interval_ms = 500;
    settings.storage.wal_segment_bytes = 8 << 10;
    settings.sequencer.erasure = settings.storage.erasure = {kErasureDelay / 1ms};
    return settings;
  }

  static bool is_run_file(const std::string& path) {
    return path.find("/runs/") != std::string::npos;
  }

  // The first server gets no runs, the second no epochs for `delivery_delay` before the commit, and
  // the third loses its disk with the only checkpoints.
  void lose_only_checkpoints(Duration delivery_delay) {
    start_load([this](ServerId receiver, MessageType type, std::string_view) {
      if (receiver == servers_[0] && (type == RunDelivery::kType || type == RunRepairReply::kType))
        return true;
      if (type == LoadReport::kType) return delays_commit_;
      return delays_copies_ && (type == TransferBatch::kType ||
                                (receiver == servers_[1] && type == EpochDelivery::kType));
    });
    wait_until([this] { return get_load().is_sealed(); });
    simulator_.scheduler.run_for(1s);
    delays_copies_ = true;
    simulator_.scheduler.run_for(delivery_delay);
    delays_commit_ = false;
    wait_until([this] { return get_load().is_committed(); });
    simulator_.get_server(servers_[1]).cut_power();
    simulator_.scheduler.run_for(60s);
    ASSERT_FALSE(has_run_files(servers_[2]));
    simulator_.get_server(servers_[2]).cut_power();
    simulator_.get_server(servers_[2]).disk.restore_image({});
    delays_copies_ = false;
    for (const ServerId server : {servers_[1], servers_[2]}) cluster_.restart_server(server);
  }

  // Every replica must end up with the loaded graph and without run files.
  void expect_loaded_graph() {
    wait_until([this] { return loader_.is_committed(); });
    simulator_.scheduler.run_for(10s);
    std::optional<std::string> problems;
    faults_.fetch_problems([&](std::string text) { problems = std::move(text); });
    wait_until([&] { return problems.has_value(); });
    EXPECT_EQ(problems, "");
    EXPECT_EQ(workload_.verify_final_state(), std::nullopt);
    for (const ServerId server : servers_) EXPECT_FALSE(has_run_files(server));
    cluster_.check_stopped_servers();
    EXPECT_EQ(history_.get_violation().value_or(Violation()).description, "");
  }

  Simulator simulator_{GetParam()};
  History history_{1, 1s};
  SimulatedCluster cluster_;
  Workload workload_{simulator_, cluster_, history_};
  FaultInjector faults_{simulator_, cluster_, workload_};
  BulkLoader loader_{simulator_, cluster_, history_};
  const std::vector<ServerId> servers_ = cluster_.get_topology().partitions[0].replicas;
  std::map<MessageType, std::uint64_t> message_counts_;
  bool delays_commit_ = true;
  bool delays_copies_ = false;
};
INSTANTIATE_TEST_SUITE_P(Seeds, BulkLoadTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(BulkLoadTest, BackupTakesNoSnapshotBeforeTheCommit) {
  SimulatedTopic topic;
  GatewayApis apis(simulator_, cluster_, topic);
  apis.install_apis();
  bool drops_runs = false;
  start_load([&](ServerId, MessageType type, std::string_view) {
    return drops_runs && type == RunDelivery::kType;
  });
  drops_runs = true;
  Epoch snapshot_epoch;
  const ClientProcess backup(simulator_, [&] {
    ApiClient client(apis.make_client_options());
    snapshot_epoch = fetch_closed_snapshot(client, 300s, /*includes_sources=*/true).epoch;
  });
  simulator_.scheduler.run_for(2s);
  EXPECT_EQ(message_counts_[StreamStateRequest::kType], 0);
  drops_runs = false;
  wait_until([&] { return backup.get_exit_status().has_value(); });
  expect_loaded_graph();
  EXPECT_GE(snapshot_epoch, get_load().commit_epoch);
}

TEST_P(BulkLoadTest, RepairsRunsIfNoReplicaHasAll) {
  start_load([this](ServerId receiver, MessageType type, std::string_view payload) {
    return is_missed_delivery(receiver, type, payload);
  });
  expect_loaded_graph();
  EXPECT_GT(message_counts_[RunRepairReply::kType], 0U);
}

TEST_P(BulkLoadTest, ReportsNoConflictAtAnyMomentOfARepair) {
  std::set<std::string> errors;
  start_load([&](ServerId receiver, MessageType type, std::string_view payload) {
    if (type == LoadReport::kType) {
      const LoadReport report = *decode_from_string<LoadReport>(payload);
      for (const ReplicaLoadReport& replica : report.replicas) {
        if (replica.error) errors.insert(replica.error->message);
      }
    }
    return is_missed_delivery(receiver, type, payload);
  });
  wait_until([this] { return message_counts_[RunRepairRequest::kType] > 0; });
  Messenger& messenger =
      simulator_.get_server(cluster_.get_gateway_ids()[0]).get_context().messenger;
  for (int count = 0; count < 2000; ++count, simulator_.scheduler.run_for(100us)) {
    for (const ServerId server : servers_)
      messenger.send_message(server, LoadReportRequest{0, get_load().begin_epoch});
  }
  expect_loaded_graph();
  EXPECT_THAT(errors, testing::IsEmpty());
}

TEST_P(BulkLoadTest, CopiesThePartitionsToAServerWithoutRuns) {
  start_load([this](ServerId receiver, MessageType type, std::string_view) {
    return receiver == servers_[0] && (type == RunDelivery::kType || type == RunRepairReply::kType);
  });
  expect_loaded_graph();
}

TEST_P(BulkLoadTest, GatewayThatHasNotSeenTheCommitWaitsForIt) {
  bool is_feed_lost = false;
  start_load([&](ServerId receiver, MessageType type, std::string_view) {
    return is_feed_lost && receiver == cluster_.get_gateway_ids()[1] && type == FeedUpdate::kType;
  });
  wait_until([this] { return get_load().is_committed(); });
  is_feed_lost = true;
  const auto send_query = [this](std::size_t index) {
    auto outcome = std::make_shared<std::optional<bool>>();
    cluster_.find_gateway(cluster_.get_gateway_ids()[index])
        ->get_frontend()
        .execute_queries({{{"RETURN 1"}}}, [outcome](const Result<QueryResponse>& response) {
          *outcome = response.is_ok();
        });
    return outcome;
  };
  for (bool is_answered = false; !is_answered;) {
    const auto outcome = send_query(0);
    wait_until([&] { return outcome->has_value(); });
    is_answered = **outcome;
    simulator_.scheduler.run_for(1ms);
  }
  const auto outcome = send_query(1);
  is_feed_lost = false;
  wait_until([&] { return outcome->has_value(); });
  EXPECT_EQ(*outcome, true);
}

TEST_P(BulkLoadTest, BuildsAgainAfterAPowerLossAtTheCommit) {
  start_load();
  wait_until([this] { return get_load().is_committed(); });
  for (const ServerId server : servers_) restart_with_run_files(server, [](std::string&) {});
  expect_loaded_graph();
}

TEST_P(BulkLoadTest, ReplacesCorruptRunsOfAReplicaThatTheMajorityNeeds) {
  start_load();
  wait_until([this] { return get_load().is_sealed(); });
  simulator_.get_server(servers_[0]).cut_power();
  restart_with_run_files(servers_[1], [](std::string& bytes) { bytes[bytes.size() / 3] ^= 1; });
  wait_until([this] { return loader_.is_committed(); });
  cluster_.restart_server(servers_[0]);
  expect_loaded_graph();
  EXPECT_GT(message_counts_[RunRepairReply::kType], 0U);
}

TEST_P(BulkLoadTest, IsNotCommittedWhileTheGraphDoesNotFitInMemory) {
  start_load();
  for (const ServerId server : servers_) limit_memory(server, 0);
  wait_until([this] { return loader_.get_last_error().code == ErrorCode::kLimitExceeded; });
  EXPECT_FALSE(get_load().is_committed());
  for (const ServerId server : servers_) simulator_.get_server(server).memory.limit_bytes.reset();
  expect_loaded_graph();
}

TEST_P(BulkLoadTest, IsNotCommittedWhileTheDisksAreFull) {
  start_load();
  limit_disks(1 << 20);
  wait_until([this] { return loader_.get_last_error().code == ErrorCode::kLimitExceeded; });
  EXPECT_FALSE(get_load().is_committed());
  remove_disk_limits();
  expect_loaded_graph();
}

// The build may use half of the reserve before the commit, and more after it.
TEST_P(BulkLoadTest, BuildRespectsTheMemoryGuard) {
  bool delays_seal = true;
  start_load([&](ServerId, MessageType type, std::string_view payload) {
    if (!delays_seal || type != SubmitCommand::kType) return false;
    const Command command = decode_from_string<SubmitCommand>(payload)->command;
    const auto* load = std::get_if<ChangeLoad>(&command);
    if (load == nullptr || !std::holds_alternative<FinishLoadShare>(load->change)) return false;
    for (const ServerId server : servers_) limit_memory(server, 8 << 20);
    return std::exchange(delays_seal, false);
  });
  wait_until([this] { return loader_.get_last_error().code == ErrorCode::kLimitExceeded; });
  EXPECT_THAT(loader_.get_last_error().message, testing::HasSubstr("the graph does not fit"));
  EXPECT_FALSE(get_load().is_committed());
  for (const ServerId server : servers_) limit_memory(server, kMemoryBytes);
  wait_until([this] { return get_load().is_committed(); });
  for (const ServerId server : servers_) {
    limit_memory(server, 8 << 20);
    restart_with_run_files(server, [](std::string&) {});
  }
  expect_loaded_graph();
}

TEST_P(BulkLoadTest, IsNotCommittedUnlessTheCheckpointsFitBesideTheDiskReserve) {
  bool delays_commit = true;
  start_load([&](ServerId, MessageType type, std::string_view) {
    return delays_commit && type == LoadReport::kType;
  });
  wait_until([this] { return get_load().is_sealed(); });
  simulator_.scheduler.run_for(2s);
  limit_disks(1 << 20);
  simulator_.scheduler.run_for(2s);
  delays_commit = false;
  wait_until([this] { return loader_.get_last_error().code == ErrorCode::kLimitExceeded; });
  EXPECT_FALSE(get_load().is_committed());
  remove_disk_limits();
  expect_loaded_graph();
}

TEST_P(BulkLoadTest, RunsOfAnAbandonedLoadAreErased) {
  start_load();
  ASSERT_TRUE(has_run_files(servers_[0]));
  for (const ServerId id : cluster_.get_gateway_ids()) simulator_.get_server(id).kill_process();
  simulator_.scheduler.run_for(kErasureDelay);
  for (const ServerId server : servers_) EXPECT_FALSE(has_run_files(server));
}

TEST_P(BulkLoadTest, ServerThatCannotBuildKeepsItsRunsUntilItIsDrained) {
  start_load();
  wait_until([this] { return get_load().is_committed(); });
  limit_memory(servers_[0], 0);
  restart_with_run_files(servers_[0], [](std::string&) {});
  simulator_.scheduler.run_for(kErasureDelay);
  ASSERT_TRUE(has_run_files(servers_[0]));
  Gateway& gateway = *cluster_.find_gateway(cluster_.get_gateway_ids()[0]);
  for (const Command& command : {Command(AddServer{cluster_.add_server_like(servers_[0])}),
                                 Command(DrainServer{servers_[0]})}) {
    gateway.submit_command(command, 1s, [](const Result<Epoch>& epoch) { EXPECT_TRUE(epoch); });
    simulator_.scheduler.run_for(10s);
  }
  EXPECT_FALSE(has_run_files(servers_[0]));
  simulator_.get_server(servers_[0]).memory.limit_bytes.reset();
  expect_loaded_graph();
}

// Of the three servers, the first has no runs, the second loses the log after its build, and the
// third loses its disk with the only checkpoints.
TEST_P(BulkLoadTest, FinishesAfterTheLossOfItsOnlyCheckpoints) {
  lose_only_checkpoints(17s);
  expect_loaded_graph();
}

// An expected failure: the open part of R26. The default limit takes 90 simulated minutes.
class StrandedLoadTest : public BulkLoadTest {
 protected:
  StrandedLoadTest() : BulkLoadTest(/*max_load_epoch_count=*/10) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, StrandedLoadTest, testing::Values(1));

TEST_P(StrandedLoadTest, FinishesAfterAReplicaHasMissedMoreEpochsThanTheLogKeeps) {
  ASSERT_NO_FATAL_FAILURE(lose_only_checkpoints(17s));
  const bool is_load_finished =
      simulator_.scheduler.run_until([this] { return loader_.is_committed(); }, 60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_load_finished), "is_load_finished");
}

// A server with a full disk trims its WAL, although the log no longer starts at epoch 0.
TEST_P(BulkLoadTest, RestartsAfterFullDisksHavePreventedTheCheckpoints) {
  bool delays_commit = true;
  start_load([&](ServerId, MessageType type, std::string_view) {
    return delays_commit && type == LoadReport::kType;
  });
  simulator_.scheduler.run_for(60s);
  delays_commit = false;
  wait_until([this] { return get_load().is_committed(); });
  limit_disks(0);
  simulator_.scheduler.run_for(3s);
  ASSERT_FALSE(loader_.is_committed());
  remove_disk_limits();
  for (const ServerId server : servers_) cluster_.restart_server(server);
  expect_loaded_graph();
}

}  // namespace
}  // namespace epochgraph::simulation
