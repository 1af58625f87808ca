// The order of epochs across the connections, workers and gateways that one client uses.
#include <gmock/gmock.h>

#include <set>

#include "gateway/fake_cluster.h"
#include "gateway/query/session.h"
#include "gateway/shared_gateway_state.h"
#include "gateway/status/gateway_directory.h"
#include "gateway/view/cluster_view.h"
#include "model/schema_json.h"

namespace epochgraph {
namespace {

SessionPtr create_client_session() {
  SessionPtr session = QueryFrontend::create_session();
  session->require_synchronization();
  return session;
}

struct TestWorker {
  TestWorker(const ServerContext& context, SharedGatewayState& shared)
      : view(context, settings, shared.publisher), frontend(context, settings, view, shared) {}

  GatewaySettings settings;
  ClusterView view;
  QueryFrontend frontend;
};

TEST(SessionOrderTest, WorkerWithAPendingUpdateReadsTheAcknowledgedEpoch) {
  FakeCluster cluster;
  SimulatedServer& server = cluster.simulator.get_server(FakeCluster::kGateway);
  auto& gateway = server.add_role<Gateway>(GatewaySettings());
  auto& worker = server.add_worker<TestWorker>(gateway.get_shared_state());
  ASSERT_TRUE(gateway.start());
  cluster.run_for(200ms);
  Epoch acknowledged_epoch;
  Outcome<QueryResponse> outcome;
  gateway.submit_command(ExtendSchema{*parse_schema_json(R"({"nodes": {"A": {"id": "int"}}})")}, 1s,
                         [&](Result<Epoch> epoch) {
                           acknowledged_epoch = *epoch;
                           ASSERT_LT(worker.view.get_timeline().get_closed_epoch(), *epoch);
                           worker.frontend.execute_queries({{{"RETURN 1"}}},
                                                           outcome.make_callback(cluster));
                         });
  const Epoch read_epoch = outcome.wait_for_result(cluster)->label.epoch;
  EXPECT_GE(read_epoch, acknowledged_epoch);
}

TEST(SessionOrderTest, IdleWorkerIsRarelyWokenAndStillReadsTheClosedEpoch) {
  FakeCluster cluster;
  SimulatedServer& server = cluster.simulator.get_server(FakeCluster::kGateway);
  auto& gateway = server.add_role<Gateway>(GatewaySettings());
  auto& worker = server.add_worker<TestWorker>(gateway.get_shared_state());
  std::set<Duration> wakeup_times;
  worker.view.add_listener(
      [&] { wakeup_times.insert(cluster.simulator.scheduler.get_elapsed_time()); });
  ASSERT_TRUE(gateway.start());
  cluster.run_for(200ms);
  wakeup_times.clear();
  cluster.run_for(1s);
  EXPECT_THAT(wakeup_times.size(), testing::AllOf(testing::Ge(8), testing::Le(13)));

  const TimelineView& timeline = gateway.get_view().get_timeline();
  ASSERT_TRUE(cluster.simulator.scheduler.run_until(
      [&] { return worker.view.get_timeline().get_closed_epoch() < timeline.get_closed_epoch(); },
      1s));
  const Epoch closed_epoch = timeline.get_closed_epoch();
  Outcome<QueryResponse> outcome;
  worker.frontend.execute_queries({{{"RETURN 1"}}}, outcome.make_callback(cluster));
  EXPECT_EQ(worker.view.get_timeline().get_closed_epoch(), closed_epoch);
  EXPECT_EQ(outcome.wait_for_result(cluster)->label.epoch, closed_epoch);

  // A waiting request is started by the update that it waits for.
  const Epoch awaited_epoch = timeline.get_newest_epoch() + 3;
  Outcome<QueryResponse> waiting;
  worker.frontend.execute_queries({{{"RETURN 1"}}, {.min_epoch = awaited_epoch}},
                                  waiting.make_callback(cluster));
  EXPECT_EQ(waiting.wait_for_result(cluster)->label.epoch, awaited_epoch);
  EXPECT_EQ(timeline.get_closed_epoch(), awaited_epoch);
}

TEST(SessionOrderTest, FirstQueryReadsWhatAnotherGatewayMayHaveReported) {
  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway();
  cluster.is_feeding = false;
  cluster.run_for(100ms);
  const Epoch closed_epoch = cluster.closed_epoch;
  const SessionPtr session = create_client_session();
  Outcome<QueryResponse> first;
  gateway.get_frontend().execute_queries({{{"RETURN 1"}}, {}, session},
                                         first.make_callback(cluster));
  cluster.run_for(50ms);
  cluster.is_feeding = true;
  EXPECT_GE(first.wait_for_result(cluster)->label.epoch, closed_epoch);
  EXPECT_FALSE(session->needs_synchronization());
}

TEST(SessionOrderTest, FirstQueriesOfOneIterationShareAProbe) {
  FakeCluster cluster;
  SimulatedServer& server = cluster.simulator.get_server(FakeCluster::kGateway);
  auto& gateway = server.add_role<Gateway>(GatewaySettings());
  auto& worker = server.add_worker<TestWorker>(gateway.get_shared_state());
  ASSERT_TRUE(gateway.start());
  cluster.commit_schema({});
  cluster.run_for(205ms);
  int probe_count = 0;
  cluster.simulator.network.message_filter = [&](ServerId, ServerId, MessageType type,
                                                 std::string_view payload) {
    if (type == FreshnessProbe::kType)
      probe_count += decode_from_string<FreshnessProbe>(payload)->is_periodic.value != true;
    return true;
  };
  std::array<Outcome<QueryResponse>, 5> outcomes;
  for (Outcome<QueryResponse>& outcome : outcomes) {
    worker.frontend.execute_queries({{{"RETURN 1"}}, {}, create_client_session()},
                                    outcome.make_callback(cluster));
  }
  for (Outcome<QueryResponse>& outcome : outcomes) EXPECT_TRUE(outcome.wait_for_result(cluster));
  cluster.run_for(10ms);
  cluster.simulator.network.message_filter = nullptr;
  EXPECT_EQ(probe_count, 1);
}

TEST(SessionOrderTest, FirstQueryIsAnsweredWithoutALeader) {
  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway();
  cluster.hint.leader.reset();
  cluster.run_for(50ms);
  Outcome<QueryResponse> short_query, late_query;
  gateway.get_frontend().execute_queries(
      {{{"RETURN 1"}}, {.timeout = 30ms}, create_client_session()},
      short_query.make_callback(cluster));
  EXPECT_TRUE(short_query.wait_for_result(cluster));
  EXPECT_LT(short_query.elapsed, 15ms);
  cluster.run_for(3s);
  gateway.get_frontend().execute_queries({{{"RETURN 1"}}, {}, create_client_session()},
                                         late_query.make_callback(cluster));
  EXPECT_TRUE(late_query.wait_for_result(cluster));
  EXPECT_LT(late_query.elapsed, 5ms);
}

Epoch read_epoch(FakeCluster& cluster, Gateway& gateway, QueryOptions options = {}) {
  Outcome<QueryResponse> outcome;
  gateway.get_frontend().execute_queries(
      {{{"RETURN 1"}}, std::move(options), create_client_session()},
      outcome.make_callback(cluster));
  return outcome.wait_for_result(cluster)->label.epoch;
}

TEST(SessionOrderTest, GatewayWaitsForTheLeaderAfterALongPause) {
  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway();
  cluster.is_feeding = false;
  cluster.get_loop(FakeCluster::kGateway).pause_tasks();
  cluster.run_for(5s);
  cluster.get_loop(FakeCluster::kGateway).resume_tasks();
  const Epoch closed_epoch = cluster.closed_epoch;
  cluster.simulator.scheduler.schedule_task(300ms, [&] { cluster.is_feeding = true; });
  EXPECT_GE(read_epoch(cluster, gateway), closed_epoch);
}

TEST(SessionOrderTest, CloseThatARestartWouldForgetIsNotRead) {
  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway();
  const Epoch saved_epoch = cluster.max_saved_epoch = cluster.closed_epoch;
  cluster.run_for(50ms);
  EXPECT_EQ(read_epoch(cluster, gateway), saved_epoch);
  // The later epochs are empty, so the recorded one has every event.
  EXPECT_EQ(read_epoch(cluster, gateway, {.max_staleness = 0ms}), saved_epoch);

  const Epoch written_epoch = cluster.commit_epoch({{"orders", 1}});
  cluster.simulator.scheduler.schedule_task(50ms, [&] { cluster.max_saved_epoch = written_epoch; });
  EXPECT_EQ(read_epoch(cluster, gateway, {.max_staleness = 0ms}), written_epoch);
}

TEST(SessionOrderTest, GatewayWithoutALeaderLearnsTheClosedEpochFromAnotherGateway) {
  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway();
  cluster.max_saved_epoch = cluster.closed_epoch;
  cluster.run_for(50ms);
  cluster.hint.leader.reset();
  cluster.run_for(3s);
  const Epoch reported_epoch = cluster.max_saved_epoch + 1;
  cluster.simulator.get_server(FakeCluster::kReplicas[0])
      .get_context()
      .messenger.send_message(FakeCluster::kGateway,
                              ReadinessAnnouncement{.closed_epoch = reported_epoch});
  cluster.run_for(10ms);
  EXPECT_EQ(read_epoch(cluster, gateway), reported_epoch);
  // A gateway of cluster version 2 reports a close before the log records it.
  EXPECT_EQ(read_epoch(cluster, gateway, {.min_epoch = cluster.closed_epoch}),
            cluster.closed_epoch);
}

class UncommittedEpochTest : public testing::Test {
 protected:
  UncommittedEpochTest() {
    cluster.is_closing = false;
    epoch = cluster.commit_epoch({{"orders", 1}});
    cluster.run_for(2s);
  }

  void announce_epoch() {
    bool is_announced = false;
    gateway.get_frontend().announce_uncommitted_epoch(epoch, [&] { is_announced = true; });
    ASSERT_TRUE(cluster.simulator.scheduler.run_until([&] { return is_announced; }, 3s));
  }
  Epoch read_pooled_epoch() {
    const SessionPtr session = create_client_session();
    session->mark_pooled();
    Outcome<QueryResponse> outcome;
    gateway.get_frontend().execute_queries({{{"RETURN 1"}}, {}, session},
                                           outcome.make_callback(cluster));
    return outcome.wait_for_result(cluster)->label.epoch;
  }

  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway();
  Epoch epoch;
};

TEST_F(UncommittedEpochTest, BindsOnlyPooledSessionsAlsoWithoutALeader) {
  EXPECT_LT(read_pooled_epoch(), epoch);
  announce_epoch();
  EXPECT_EQ(read_pooled_epoch(), epoch);
  EXPECT_LT(read_epoch(cluster, gateway), epoch);
  cluster.hint.leader.reset();
  cluster.run_for(3s);
  EXPECT_EQ(read_pooled_epoch(), epoch);
}

TEST_F(UncommittedEpochTest, DoesNotStopTheQueriesOfAPartitionThatLacksIt) {
  cluster.health.stalled_partitions = {{PartitionId(0), cluster.closed_epoch}};
  cluster.run_for(100ms);
  announce_epoch();
  EXPECT_EQ(read_pooled_epoch(), cluster.closed_epoch);
}

TEST_F(UncommittedEpochTest, BindsBeforeTheSequencersReportTheStoppedReplicas) {
  for (const ServerId id : FakeCluster::kReplicas) cluster.simulator.get_server(id).kill_process();
  cluster.health.stalled_partitions = {{PartitionId(0), cluster.closed_epoch}};
  cluster.run_for(100ms);
  announce_epoch();
  EXPECT_EQ(read_pooled_epoch(), epoch);
}

TEST_F(UncommittedEpochTest, DoesNotStopTheQueriesOfARestartedReplicaThatLacksIt) {
  for (const ServerId id : FakeCluster::kReplicas) cluster.simulator.get_server(id).kill_process();
  cluster.health.stalled_partitions = {{PartitionId(0), cluster.closed_epoch}};
  cluster.run_for(100ms);
  announce_epoch();
  Messenger& messenger =
      cluster.simulator.get_server(FakeCluster::kReplicas[0]).start_process().messenger;
  messenger.register_handler<ServerReportRequest>([&](ServerId sender, ServerReportRequest&&) {
    messenger.send_message(sender, ServerReport{});
  });
  cluster.run_for(500ms);
  EXPECT_EQ(read_pooled_epoch(), cluster.closed_epoch);
}

}  // namespace
}  // namespace epochgraph
