// The order of epochs across the connections, workers and gateways that one client uses.
#include <gmock/gmock.h>

#include "gateway/fake_cluster.h"
#include "gateway/query/session.h"
#include "gateway/view/cluster_view.h"
#include "model/schema_json.h"

namespace epochgraph {
namespace {

SessionPtr create_client_session() {
  SessionPtr session = Gateway::create_session();
  session->require_synchronization();
  return session;
}

TEST(SessionOrderTest, WorkerWithAPendingUpdateReadsTheAcknowledgedEpoch) {
  FakeCluster cluster;
  SimulatedServer& server = cluster.simulator.get_server(FakeCluster::kGateway);
  auto& primary = server.add_role<Gateway>(GatewaySettings());
  auto& worker = server.add_worker<Gateway>(GatewaySettings(), &primary);
  ASSERT_TRUE(primary.start() && worker.start());
  cluster.run_for(200ms);
  Epoch acknowledged_epoch;
  Outcome<QueryResponse> outcome;
  primary.put_schema(*parse_schema_json(R"({"nodes": {"A": {"id": "int"}}})"), 1s,
                     [&](Result<Epoch> epoch) {
                       acknowledged_epoch = *epoch;
                       ASSERT_LT(worker.get_view().get_timeline().get_closed_epoch(), *epoch);
                       worker.execute_queries({{{"RETURN 1"}}}, outcome.make_callback(cluster));
                     });
  const Epoch read_epoch = outcome.wait_for_result(cluster)->label.epoch;
  EXPECT_GE(read_epoch, acknowledged_epoch);
}

TEST(SessionOrderTest, FirstQueryReadsWhatAnotherGatewayMayHaveReported) {
  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway();
  cluster.is_feeding = false;
  cluster.run_for(100ms);
  const Epoch closed_epoch = cluster.closed_epoch;
  const SessionPtr session = create_client_session();
  Outcome<QueryResponse> first;
  gateway.execute_queries({{{"RETURN 1"}}, {}, session}, first.make_callback(cluster));
  cluster.run_for(50ms);
  cluster.is_feeding = true;
  EXPECT_GE(first.wait_for_result(cluster)->label.epoch, closed_epoch);
  EXPECT_FALSE(session->needs_synchronization());
}

TEST(SessionOrderTest, FirstQueryIsAnsweredWithoutALeader) {
  FakeCluster cluster;
  Gateway& gateway = cluster.start_gateway();
  cluster.hint.leader.reset();
  cluster.run_for(50ms);
  Outcome<QueryResponse> short_query, late_query;
  gateway.execute_queries({{{"RETURN 1"}}, {.timeout = 30ms}, create_client_session()},
                          short_query.make_callback(cluster));
  EXPECT_TRUE(short_query.wait_for_result(cluster));
  EXPECT_LT(short_query.elapsed, 15ms);
  cluster.run_for(3s);
  gateway.execute_queries({{{"RETURN 1"}}, {}, create_client_session()},
                          late_query.make_callback(cluster));
  EXPECT_TRUE(late_query.wait_for_result(cluster));
  EXPECT_LT(late_query.elapsed, 150ms);
}

}  // namespace
}  // namespace epochgraph
