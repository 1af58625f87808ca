// A storage server builds and keeps stored aggregates without any read.
#include "query/coordinator/query_execution.h"
#include "query/planner/planner.h"
#include "rpc/aggregate_messages.h"
#include "storage/storage_test_fixture.h"

namespace epochgraph::storage {
namespace {

class AggregateBuilderTest : public StorageTest,
                             public testing::WithParamInterface<std::string_view> {
 protected:
  static constexpr int kEdgeCount = 20'000;

  AggregateBuilderTest() {
    settings_ = {};
    start_cluster(1);
    simulator_.get_server(kGateway).get_context().messenger.register_handler<AggregateReport>(
        [this](ServerId, AggregateReport&& report) { report_ = std::move(report); });
    run_workload(1, kEdgeCount);
    EXPECT_TRUE(wait_until_durable(kServer));
  }

  std::string get_text() const {
    return fmt::format("MATCH (:Item {{id: $item}})-[:LINK]->(b) {}", GetParam());
  }

  AggregateReport send_request(bool is_proposal, std::optional<std::vector<std::string>> texts) {
    report_.reset();
    simulator_.get_server(kGateway).get_context().messenger.send_message(
        kServer, AggregateRequest{1, is_proposal, log_.get_last_epoch(), Epoch(), 1, texts});
    simulator_.scheduler.run_until([&] { return report_.has_value(); }, 10s);
    return report_.value();
  }

  // Returns the state before the build.
  AggregateBuildState build_aggregates(bool is_proposal) {
    EXPECT_TRUE(send_request(is_proposal, std::nullopt).needs_texts);
    const AggregateReport first_report = send_request(is_proposal, {{get_text()}});
    for (int count = 0; !send_request(is_proposal, {}).unbuilt_replicas.empty(); ++count) {
      GRAPH_CHECK(count < 100, "the build has not ended after {} epochs", count);
      run_workload(1);
    }
    return first_report.unbuilt_replicas.at(0).state;
  }

  // Requires the result of all edges. Returns true if the query has read few of them.
  bool is_query_warm() {
    QueryExecution query(settings_.query);
    query.start(*compile_plan(get_text(), std::make_shared<Catalog>(log_.catalog), {}),
                Value::make_map({{"item", Value::make_int(0)}}), {log_.closed_epoch});
    while (query.run(100'000) == ExecutionState::kWaiting) {
      for (const SubRequest& request : query.get_new_requests()) {
        const std::uint64_t id = send_read(kServer, {.partition = request.partition,
                                                     .epoch = log_.closed_epoch,
                                                     .is_epoch_closed = true,
                                                     .payload = request.bytes});
        query.add_reply(request.id, wait_for_reply(id).payload);
      }
    }
    EXPECT_EQ(query.get_result().values.at(0).get_int(), edge_count_);
    return query.get_counters().edge_count < kEdgeCount / 10;
  }

  std::optional<AggregateReport> report_;
};
INSTANTIATE_TEST_SUITE_P(Aggregates, AggregateBuilderTest,
                         testing::Values("RETURN sum(sign(b.id))", "RETURN count(DISTINCT b)"));

TEST_P(AggregateBuilderTest, StoredQueryIsWarmWithoutReads) {
  EXPECT_EQ(build_aggregates(false), AggregateBuildState::kCold);
  run_workload(60, 100);  // Three times the retention.
  EXPECT_TRUE(is_query_warm());
}

TEST_P(AggregateBuilderTest, BuildsWhileClosingIsStalled) {
  append_edges(10);
  ASSERT_TRUE(wait_until_durable(kServer));
  ASSERT_FALSE(send_request(false, {{get_text()}}).unbuilt_replicas.empty());
  for (int count = 0; count < 40; ++count) {
    append_edges(10);
    simulator_.scheduler.run_for(50ms);
  }
  EXPECT_EQ(get_metric(kServer, "storage_unbuilt_aggregates"), 0);
  EXPECT_EQ(send_request(false, {}).unbuilt_replicas.at(0).state,
            AggregateBuildState::kAheadOfClosedEpoch);
  log_.closed_epoch = append_edges(10);
  simulator_.scheduler.run_for(100ms);
  EXPECT_TRUE(send_request(false, {}).unbuilt_replicas.empty());
  EXPECT_TRUE(is_query_warm());
}

TEST_P(AggregateBuilderTest, ProposalExpires) {
  EXPECT_EQ(build_aggregates(true), AggregateBuildState::kBuilding);
  EXPECT_EQ(get_metric(kServer, "storage_kept_aggregates"), 1);
  simulator_.scheduler.run_for(61s);
  EXPECT_EQ(get_metric(kServer, "storage_kept_aggregates"), 0);
}

TEST_P(AggregateBuilderTest, OtherQueryStaysWarmForMinutes) {
  for (int count = 0; count < 3; ++count) {
    is_query_warm();
    run_workload(1);
  }
  run_workload(60, 100);
  EXPECT_TRUE(is_query_warm());
  simulator_.scheduler.run_for(11min);
  run_workload(30);
  EXPECT_EQ(get_metric(kServer, "storage_kept_aggregates"), 0);
}

}  // namespace
}  // namespace epochgraph::storage
