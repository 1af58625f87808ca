#include "gateway/scorer/aggregate_monitor.h"

#include <gmock/gmock.h>

#include "gateway/fake_cluster.h"
#include "rpc/metadata/restore_record.h"

namespace epochgraph {
namespace {

using enum AggregateBuildState;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr auto& kServers = FakeCluster::kReplicas;
// Exceeds the interval between two requests to a server that has built everything.
constexpr Duration kReportDuration = 2500ms;

class AggregateMonitorTest : public testing::Test {
 protected:
  AggregateMonitorTest() {
    for (const ServerId server : kServers) {
      ServerContext& context = cluster.simulator.get_server(server).get_context();
      context.messenger.register_handler<AggregateRequest>(
          [this, &context](ServerId sender, AggregateRequest&& request) {
            AggregateReport report{request.request_id};
            if (const AggregateBuildState state = states[context.server_id]; state != kBuilt)
              report.unbuilt_replicas.push_back({PartitionId(0), state});
            context.loop.start_timer(report_delay, [&context, sender, report] {
              context.messenger.send_message(sender, report);
            });
          });
    }
  }

  void commit_query_set() {
    const QuerySet set{{{.text = "RETURN 1"}}};
    cluster.commit_metadata(make_query_set_update("checkout", &set));
  }

  void start_gateway_with_set() {
    commit_query_set();
    gateway = &cluster.start_gateway();
    cluster.run_for(400ms);
  }

  void set_states(AggregateBuildState state) {
    for (const ServerId server : kServers) states[server] = state;
  }

  std::vector<std::string> fetch_problems() {
    Outcome<ClusterSummary> outcome;
    gateway->fetch_status(outcome.make_callback(cluster));
    return outcome.wait_for_result(cluster)->problems;
  }

  bool prepare_query_set(Duration timeout) {
    std::optional<bool> result;
    gateway->get_aggregate_monitor().prepare_query_set(
        {{{.text = "RETURN 2"}}}, gateway->get_loop().get_time() + timeout,
        [&](AggregateBuildState state) { result = state == kBuilt; });
    cluster.run_for(timeout);
    return result.value();
  }

  bool is_ready() const { return gateway->check_readiness().is_ok(); }

  FakeCluster cluster;
  std::map<ServerId, AggregateBuildState> states;
  Duration report_delay{};
  Gateway* gateway = nullptr;
};

TEST_F(AggregateMonitorTest, ServingGatewayStaysReadyWhenAllReplicasAreCold) {
  // A server that has not reported all its replicas as built may have restarted.
  set_states(kBuilding);
  start_gateway_with_set();
  ASSERT_TRUE(is_ready());
  set_states(kCold);
  cluster.run_for(kReportDuration);
  EXPECT_TRUE(is_ready());
}

TEST_F(AggregateMonitorTest, NewGatewayWaitsForOneWarmReplica) {
  set_states(kCold);
  start_gateway_with_set();
  EXPECT_FALSE(is_ready());
  states[kServers[1]] = kBuilt;
  cluster.run_for(200ms);
  EXPECT_TRUE(is_ready());
}

TEST_F(AggregateMonitorTest, GatewayThatPrecedesAllStorageServersWaitsForThem) {
  set_states(kCold);
  for (const ServerId server : kServers) cluster.get_loop(server).pause_tasks();
  start_gateway_with_set();
  cluster.run_for(kReportDuration);
  for (const ServerId server : kServers) cluster.get_loop(server).resume_tasks();
  cluster.run_for(kReportDuration);
  EXPECT_FALSE(is_ready());
  cluster.run_for(kMaxAggregateDelay);
  EXPECT_TRUE(is_ready());
}

TEST_F(AggregateMonitorTest, StatusListsAColdServerForABoundedTime) {
  states = {{kServers[0], kCold}, {kServers[1], kCold}, {kServers[2], kBuilding}};
  start_gateway_with_set();
  EXPECT_THAT(fetch_problems(), ElementsAre("building the aggregates of the query sets: n5, n6"));
  states[kServers[0]] = kBuilt;
  cluster.run_for(kMaxAggregateDelay - 1s);
  EXPECT_THAT(fetch_problems(), ElementsAre("building the aggregates of the query sets: n6"));
  cluster.run_for(1s);
  EXPECT_THAT(fetch_problems(), IsEmpty());
}

TEST_F(AggregateMonitorTest, StatusListsAServerUntilItsFirstReport) {
  report_delay = 2s;
  start_gateway_with_set();
  EXPECT_THAT(fetch_problems(), ElementsAre(testing::HasSubstr("n5, n6, n7")));
  cluster.run_for(2s);
  EXPECT_THAT(fetch_problems(), IsEmpty());
}

TEST_F(AggregateMonitorTest, ProposalWithoutReportsIsNotBuilt) {
  start_gateway_with_set();
  report_delay = 200ms;
  EXPECT_FALSE(prepare_query_set(50ms));
  report_delay = {};
  EXPECT_TRUE(prepare_query_set(50ms));
}

TEST_F(AggregateMonitorTest, ProposalThatOneReplicaCannotStoreIsNotBuilt) {
  start_gateway_with_set();
  states[kServers[1]] = kOversized;
  EXPECT_FALSE(prepare_query_set(50ms));
}

TEST_F(AggregateMonitorTest, NobodyWaitsForAReplicaThatWasBuiltDuringAStall) {
  set_states(kAheadOfClosedEpoch);
  start_gateway_with_set();
  EXPECT_TRUE(is_ready());
  EXPECT_THAT(fetch_problems(), IsEmpty());
}

TEST_F(AggregateMonitorTest, ShortProposalIgnoresAServerThatIsAlreadySilent) {
  start_gateway_with_set();
  cluster.get_loop(kServers[0]).pause_tasks();
  cluster.run_for(2 * kReportDuration);
  EXPECT_TRUE(prepare_query_set(50ms));
}

TEST_F(AggregateMonitorTest, OnlyTheSetsOfARestoreDelayAGatewayThatHadNone) {
  set_states(kCold);
  gateway = &cluster.start_gateway();
  const AggregateMonitor& monitor = gateway->get_aggregate_monitor();
  commit_query_set();
  cluster.run_for(200ms);
  EXPECT_FALSE(monitor.is_delaying_readiness());

  const RestoreRecord record{"restore", {{Epoch(1), Epoch(2)}}};
  cluster.commit_metadata(make_restore_update(record));
  commit_query_set();
  cluster.run_for(200ms);
  EXPECT_TRUE(monitor.is_delaying_readiness());
  EXPECT_TRUE(monitor.is_delaying_load(Epoch()));
  set_states(kBuilt);
  cluster.run_for(200ms);
  EXPECT_FALSE(monitor.is_delaying_readiness());
}

}  // namespace
}  // namespace epochgraph
