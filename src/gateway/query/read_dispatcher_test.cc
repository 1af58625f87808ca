#include "gateway/query/read_dispatcher.h"

#include <gmock/gmock.h>

#include <thread>

#include "gateway/fake_cluster.h"
#include "gateway/view/cluster_follower.h"

namespace epochgraph {
namespace {

constexpr auto kReplicas = FakeCluster::kReplicas;

class ReadDispatcherTest : public testing::Test, public ReadListener {
 protected:
  ReadDispatcherTest() {
    dispatcher.start();
    context.messenger.register_handler<ServerReport>([this](ServerId sender, ServerReport&&) {
      dispatcher.record_activity(sender, context.loop.get_time());
    });
    follower.start();
    cluster.run_for(100ms);
  }

  Result<std::uint64_t> start_read(Epoch epoch = Epoch(3), Duration timeout = 10s) {
    std::string payload = "rows";
    const MonotonicTime now = context.loop.get_time();
    return dispatcher.start_read({.listener = this, .epoch = epoch, .deadline = now + timeout},
                                 payload, now);
  }
  void run_reads(int count, Duration interval = 1ms) {
    for (int index = 0; index < count; ++index) {
      ASSERT_TRUE(start_read());
      cluster.run_for(interval);
    }
  }
  std::size_t get_read_count(std::size_t replica_index) {
    return cluster.replicas[kReplicas[replica_index]].read_epochs.size();
  }

  void handle_read_reply(const ReadParameters& read, std::string_view payload,
                         MonotonicTime now) override {
    EXPECT_EQ(payload, "rows");
    ++reply_count;
    max_latency = std::max(max_latency, now - (read.deadline - 10s));
  }
  void handle_read_failure(const ReadParameters&, Error error) override {
    failures.push_back(error.code);
  }
  void handle_read_stall(const ReadParameters&) override { ++stall_count; }

  FakeCluster cluster;
  ServerContext& context = cluster.get_gateway_context();
  GatewaySettings settings;
  QueryMetrics metrics;
  ClusterFollower follower{context, settings};
  ClusterView& view = follower.get_view();

  ReadDispatcher dispatcher{context, settings, view, metrics};
  int reply_count = 0;
  int stall_count = 0;
  Duration max_latency{};
  std::vector<ErrorCode> failures;
};

TEST_F(ReadDispatcherTest, StaysOnOneHealthyReplica) {
  run_reads(200);
  EXPECT_EQ(get_read_count(0), 200);
  EXPECT_EQ(get_read_count(1) + get_read_count(2), 0);
}

TEST_F(ReadDispatcherTest, HedgesAroundAPausedReplicaAndReturnsToIt) {
  cluster.get_loop(kReplicas[0]).pause_tasks();
  run_reads(1000);
  cluster.run_for(10ms);
  EXPECT_EQ(reply_count, 1000);
  EXPECT_LT(max_latency, 10ms);
  EXPECT_LT(metrics.hedged_read_count, 10);
  EXPECT_THAT(cluster.replicas[kReplicas[1]].read_epochs, testing::Each(Epoch(3)));

  cluster.get_loop(kReplicas[0]).resume_tasks();
  run_reads(300);
  const std::size_t substitute_count = get_read_count(1);
  run_reads(100);
  EXPECT_EQ(get_read_count(1), substitute_count);
}

TEST_F(ReadDispatcherTest, DeclinedReadFailsOnlyIfEveryReplicaDeclines) {
  const FakeCluster::ReplicaBehavior declining{ReadStatus::kDeclined,
                                               make_error(ErrorCode::kUnavailable, "declined")};
  cluster.replicas[kReplicas[0]] = cluster.replicas[kReplicas[1]] = declining;
  run_reads(1, 20ms);
  EXPECT_EQ(reply_count, 1);
  cluster.replicas[kReplicas[2]] = declining;
  run_reads(1, 20ms);
  EXPECT_THAT(failures, testing::ElementsAre(ErrorCode::kUnavailable));
}

TEST_F(ReadDispatcherTest, DoesNotPassOnAReadAfterWhichTwoReplicasHaveEnded) {
  for (const ServerId id : kReplicas) cluster.replicas[id] = {.delay = 1s, .defers_reads = true};
  run_reads(1, 20ms);
  for (std::size_t index = 0; index < 2; ++index) {
    ASSERT_EQ(get_read_count(index), 1);
    cluster.simulator.get_server(kReplicas[index]).kill_process();
    cluster.run_for(20ms);
  }
  EXPECT_THAT(failures, testing::ElementsAre(ErrorCode::kUnavailable));
  EXPECT_EQ(get_read_count(2), 0);

  run_reads(3, 2s);
  EXPECT_EQ(reply_count, 3);
}

TEST_F(ReadDispatcherTest, AvoidsASlowReplica) {
  cluster.replicas[kReplicas[0]].delay = 30ms;
  run_reads(1000);
  EXPECT_LT(max_latency, 10ms);
  EXPECT_LT(get_read_count(0), 25);
}

TEST_F(ReadDispatcherTest, HedgesAHeldReadAtOnceAndKeepsItsReplica) {
  cluster.replicas[kReplicas[0]] = {.delay = 4ms, .holds_reads = true};
  run_reads(20, 10ms);
  EXPECT_EQ(reply_count, 20);
  EXPECT_LT(max_latency, 4ms);
  EXPECT_EQ(get_read_count(0), 20);
}

TEST_F(ReadDispatcherTest, HedgesASecondHoldAtOnce) {
  cluster.replicas[kReplicas[0]] =
      cluster.replicas[kReplicas[1]] = {.delay = 20ms, .holds_reads = true};
  run_reads(20, 30ms);
  EXPECT_EQ(reply_count, 20);
  EXPECT_LT(max_latency, 4ms);
}

TEST_F(ReadDispatcherTest, HedgesAllReadsOfASilentServerTogether) {
  cluster.get_loop(kReplicas[0]).pause_tasks();
  run_reads(5);
  cluster.run_for(3ms);
  EXPECT_EQ(reply_count, 5);
}

TEST_F(ReadDispatcherTest, HedgeLeavesTimeBeforeTheDeadline) {
  for (const auto& [delay, count] : {std::pair(120ms, 2000), std::pair(2ms, 400)}) {
    for (const ServerId server : kReplicas) cluster.replicas[server].delay = delay;
    run_reads(count);
    cluster.run_for(1s);
  }
  ASSERT_GT(dispatcher.get_hedge_delay(), 100ms);

  const int previous_count = reply_count;
  cluster.simulator.network.message_filter = [](ServerId, ServerId, MessageType type, auto) {
    return type != ReadRequest::kType;
  };
  ASSERT_TRUE(start_read(Epoch(3), 100ms));
  cluster.run_for(1ms);
  cluster.simulator.network.message_filter = nullptr;
  cluster.run_for(40ms);
  EXPECT_EQ(reply_count, previous_count + 1);
}

class ReplicaDelayTest : public testing::Test {
 protected:
  static ReplicaSelector make_selector(ServerId own_server, std::size_t gateway_index) {
    ReplicaSelector selector(own_server, gateway_index);
    selector.set_placement({.partitions = {{.replicas = {kReplicas.begin(), kReplicas.end()}}}});
    return selector;
  }
  static ServerId select_replica(ReplicaSelector& selector, std::array<Duration, 3> delays,
                                 Duration read_latency = {}) {
    selector.set_server_delays(
        {{kReplicas[0], delays[0]}, {kReplicas[1], delays[1]}, {kReplicas[2], delays[2]}},
        [&](ServerId) { return read_latency; }, MonotonicTime());
    return *selector.select_replica(PartitionId(0), [](ServerId) { return true; });
  }

  ReplicaSelector selector = make_selector(ServerId(), 0);
};

TEST_F(ReplicaDelayTest, LeavesASlowReplicaAndReturnsWellBelowTheTolerance) {
  EXPECT_EQ(select_replica(selector, {9500us, 20ms, 8ms}), kReplicas[0]);
  EXPECT_EQ(select_replica(selector, {11ms, 20ms, 8ms}), kReplicas[2]);
  EXPECT_EQ(select_replica(selector, {9500us, 20ms, 8ms}), kReplicas[2]);
  EXPECT_EQ(select_replica(selector, {8500us, 20ms, 8ms}), kReplicas[0]);
}

TEST_F(ReplicaDelayTest, SubstituteOfTheFastestIsTheSecondFastest) {
  selector.avoid_server(kReplicas[1], MonotonicTime());
  EXPECT_EQ(select_replica(selector, {30ms, 1ms, 20ms}), kReplicas[2]);
}

TEST_F(ReplicaDelayTest, KeepsItsOwnReplicaAndDoesNotJoinALongQueue) {
  ReplicaSelector local_selector = make_selector(kReplicas[0], 0);
  EXPECT_EQ(select_replica(local_selector, {30ms, 1ms, 1ms}), kReplicas[0]);
  EXPECT_EQ(select_replica(selector, {10ms, 1ms, 20ms}, 5ms), kReplicas[1]);
  EXPECT_EQ(select_replica(selector, {10ms, 1ms, 20ms}, 12ms), kReplicas[0]);
}

TEST_F(ReplicaDelayTest, GatewaysLeaveAReplicaOneAfterAnother) {
  std::set<int> remaining_counts;
  for (Duration delay = 9ms; delay < 13ms; delay += 100us) {
    int remaining_count = 0;
    for (std::size_t gateway_index = 0; gateway_index < 21; gateway_index += 3) {
      ReplicaSelector other_selector = make_selector(ServerId(), gateway_index);
      remaining_count += select_replica(other_selector, {delay, 8ms, 8ms}) == kReplicas[0] ? 1 : 0;
    }
    remaining_counts.insert(remaining_count);
  }
  EXPECT_EQ(remaining_counts.size(), 8);
}

TEST(SharedServerDelaysTest, WorkersFetchWhileTheMainLoopPublishes) {
  constexpr Duration kLastDelay = 2000us;
  SharedServerDelays shared_delays;
  const auto fetch_until_last = [&] {
    std::uint64_t version = 0;
    for (Duration delay{}; delay < kLastDelay; std::this_thread::yield()) {
      const std::optional<ServerDelays> delays = shared_delays.fetch_newer_delays(version);
      if (!delays) continue;
      EXPECT_GT(delays->at(kReplicas[0]), delay);
      delay = delays->at(kReplicas[0]);
    }
  };
  const std::array workers = {std::jthread(fetch_until_last), std::jthread(fetch_until_last)};
  for (Duration delay = 1us; delay <= kLastDelay; delay += 1us)
    shared_delays.publish_delays({{kReplicas[0], delay}});
}

TEST(ReplicaSelectorTest, PrefersItsOwnServerAndThenItsFailureDomain) {
  Topology topology{.partitions = {{{ServerId(1), ServerId(2), ServerId(3)}}}};
  for (const char* domain : {"a", "b", "c", "c"}) {
    const ServerId id(static_cast<std::uint32_t>(topology.servers.size()) + 1);
    topology.servers.push_back({.id = id, .failure_domain = domain});
  }
  for (const auto& [own_server, expected_server] : {std::pair(2U, 2U), std::pair(4U, 3U)}) {
    ReplicaSelector selector(ServerId(own_server), 0);
    selector.set_placement(topology);
    EXPECT_EQ(selector.select_replica(PartitionId(), [](ServerId) { return true; }),
              ServerId(expected_server));
  }
}

TEST(ReplicaSelectorTest, SurvivorsShareTheLoadOfAFailedReplica) {
  std::map<ServerId, int> gateway_counts;
  for (std::size_t gateway_index = 0; gateway_index < 6; ++gateway_index) {
    ReplicaSelector selector(ServerId(), gateway_index);
    selector.set_placement({.partitions = {{.replicas = {kReplicas.begin(), kReplicas.end()}}}});
    selector.avoid_server(kReplicas[0], MonotonicTime());
    ++gateway_counts[*selector.select_replica(PartitionId(0), [](ServerId) { return true; })];
  }
  EXPECT_EQ(gateway_counts, (std::map<ServerId, int>{{kReplicas[1], 3}, {kReplicas[2], 3}}));
}

TEST_F(ReadDispatcherTest, RetriesAtOnceAfterAConnectionLossOrARefusal) {
  cluster.replicas[kReplicas[1]].status = ReadStatus::kNotYetApplied;
  ASSERT_TRUE(start_read());
  cluster.simulator.get_server(kReplicas[0]).kill_process();
  cluster.run_for(4ms);
  EXPECT_EQ(reply_count, 1);
  EXPECT_EQ(metrics.hedged_read_count, 0);
}

TEST_F(ReadDispatcherTest, HedgingFadesWhenEveryReplicaIsSlow) {
  for (const ServerId server : kReplicas) cluster.replicas[server].delay = 20ms;
  run_reads(20'000, 100us);
  cluster.run_for(100ms);
  EXPECT_EQ(reply_count, 20'000);
  EXPECT_LT(get_read_count(0) + get_read_count(1) + get_read_count(2), 21'500);
}

TEST_F(ReadDispatcherTest, LongReadIsHedgedOnlyIfItsServerFallsSilent) {
  cluster.replicas[kReplicas[0]] = {.delay = 5s, .defers_reads = true};
  ASSERT_TRUE(start_read());
  cluster.run_for(2s);
  EXPECT_EQ(get_read_count(1), 0);
  cluster.get_loop(kReplicas[0]).pause_tasks();
  cluster.run_for(300ms);
  EXPECT_EQ(reply_count, 1);
}

TEST_F(ReadDispatcherTest, LongReadLeavesAPausedServerBeforeItsDeadline) {
  cluster.replicas[kReplicas[0]] = {.delay = 150ms, .defers_reads = true};
  ASSERT_TRUE(start_read(Epoch(3), 200ms));
  cluster.run_for(200ms);
  EXPECT_EQ(get_read_count(1), 0);

  ASSERT_TRUE(start_read(Epoch(3), 200ms));
  cluster.run_for(5ms);
  cluster.get_loop(kReplicas[0]).pause_tasks();
  cluster.run_for(70ms);
  EXPECT_EQ(reply_count, 2);
}

TEST_F(ReadDispatcherTest, LongReadIsHedgedWhileOnlyItsReplicaIsCold) {
  const auto report_outage = [&](std::span<const ServerId> servers) {
    for (const ServerId server : servers)
      cluster.health.impaired_replicas.push_back({PartitionId(0), server, ReplicaState::kDown});
    cluster.run_for(2s);
    cluster.health = {};
    cluster.run_for(100ms);
  };
  cluster.replicas[kReplicas[0]] = {.delay = 100ms, .defers_reads = true};
  report_outage(kReplicas);
  run_reads(1, 30s);
  EXPECT_EQ(metrics.hedged_read_count, 0);

  max_latency = {};
  report_outage(std::span(kReplicas).first(1));
  run_reads(1000);
  cluster.run_for(30s);
  EXPECT_EQ(reply_count, 1001);
  EXPECT_LT(max_latency, 10ms);
  EXPECT_LT(metrics.hedged_read_count, 100);

  run_reads(300);
  cluster.run_for(1s);
  const std::size_t substitute_count = get_read_count(1);
  run_reads(1, 1s);
  EXPECT_EQ(get_read_count(1), substitute_count);
}

TEST_F(ReadDispatcherTest, CancellationReachesTheServerOfALongRead) {
  cluster.replicas[kReplicas[0]] = {.delay = 1s, .defers_reads = true};
  const Result<std::uint64_t> read_id = start_read();
  cluster.run_for(10ms);
  dispatcher.cancel_read(*read_id);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.replicas[kReplicas[0]].cancel_count, 1);
  EXPECT_EQ(reply_count, 0);
}

TEST_F(ReadDispatcherTest, LateReadIsRepeatedRarelyAndCancelledOnTheOtherReplicas) {
  for (const ServerId server : kReplicas) cluster.replicas[server].delay = 9s;
  ASSERT_TRUE(start_read());
  cluster.run_for(9100ms);
  EXPECT_EQ(reply_count, 1);
  int cancel_count = 0;
  for (std::size_t index = 0; index < kReplicas.size(); ++index) {
    EXPECT_LE(get_read_count(index), 8U);
    cancel_count += cluster.replicas[kReplicas[index]].cancel_count;
  }
  EXPECT_EQ(cancel_count, 2);
}

TEST_F(ReadDispatcherTest, WaitsForAPausedPartitionAndReportsTheStall) {
  for (const ServerId server : kReplicas) cluster.get_loop(server).pause_tasks();
  const Result<std::uint64_t> read_id = start_read();
  cluster.run_for(100ms);
  EXPECT_EQ(stall_count, 1);
  EXPECT_EQ(dispatcher.find_stalled_partition(*read_id), PartitionId(0));
  cluster.get_loop(kReplicas[2]).resume_tasks();
  cluster.run_for(5ms);
  EXPECT_EQ(reply_count, 1);
}

TEST_F(ReadDispatcherTest, FailsAtOnceAboveTheEpochOfAStalledPartition) {
  cluster.is_closing = false;
  cluster.health.stalled_partitions = {{PartitionId(0), cluster.closed_epoch}};
  cluster.run_for(100ms);
  EXPECT_TRUE(start_read(cluster.closed_epoch));
  EXPECT_EQ(start_read(cluster.closed_epoch + 1).get_error().code, ErrorCode::kUnavailable);
}

TEST_F(ReadDispatcherTest, ReadsAboveTheReportedEpochOfAReplicaThatFollowsTheLog) {
  cluster.is_closing = false;
  cluster.run_for(1s);
  cluster.health.stalled_partitions = {{PartitionId(0), cluster.get_committed_epoch()}};
  const Epoch epoch = cluster.commit_epoch({{"orders", 1}});
  cluster.run_for(100ms);
  EXPECT_TRUE(start_read(epoch));
  cluster.run_for(300ms);
  EXPECT_EQ(start_read(epoch).get_error().code, ErrorCode::kUnavailable);
}

TEST_F(ReadDispatcherTest, ResendsAfterEveryRequestWasLost) {
  cluster.simulator.network.message_filter = [](ServerId, ServerId, MessageType type, auto) {
    return type != ReadRequest::kType;
  };
  ASSERT_TRUE(start_read());
  cluster.run_for(100ms);
  cluster.simulator.network.message_filter = nullptr;
  cluster.run_for(1s);
  EXPECT_EQ(reply_count, 1);
}

TEST_F(ReadDispatcherTest, ReportsAnExpiredEpoch) {
  cluster.replicas[kReplicas[0]].status = ReadStatus::kExpired;
  run_reads(1, 10ms);
  EXPECT_THAT(failures, testing::ElementsAre(ErrorCode::kSnapshotExpired));
}

}  // namespace
}  // namespace epochgraph
