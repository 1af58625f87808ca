// Servers that are both gateway and storage, and so read their own replicas by direct calls.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "rpc/read_messages.h"
#include "tests/simulation/fault_injector.h"

namespace epochgraph::simulation {
namespace {

class DirectReadTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  DirectReadTest() {
    spdlog::default_logger()->set_level(spdlog::level::off);
    simulator_.network.message_filter = [this](ServerId sender, ServerId receiver, MessageType type,
                                               std::string_view) {
      if (type == ReadRequest::kType) ++(sender == receiver ? own_count_ : remote_count_);
      return true;
    };
    EXPECT_TRUE(workload_.put_schema(true, 10s));
    simulator_.scheduler.run_for(1s);
  }

  void TearDown() override {
    cluster_.check_stopped_servers();
    if (const auto& violation = history_.get_violation()) FAIL() << violation->description;
  }

  Simulator simulator_{GetParam()};
  History history_{1, 60s};
  // Each server has half of the partitions.
  SimulatedCluster cluster_{simulator_,
                            history_,
                            {.gateway_count = 0, .storage_count = 6, .partition_count = 4},
                            {.has_colocated_gateways = true, .max_worker_count = 2}};
  Workload workload_{simulator_, cluster_, history_};
  FaultInjector faults_{simulator_, cluster_, workload_};
  // Of ReadRequest messages.
  std::uint64_t own_count_ = 0;
  std::uint64_t remote_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, DirectReadTest, testing::Range<std::uint64_t>(1, 5));

TEST_P(DirectReadTest, OnlyReadsOfOtherServersAreMessages) {
  constexpr std::int64_t kStatementCount = 40;
  QueryRequest request;
  for (std::int64_t id = 0; id < kStatementCount; ++id) {
    request.statements.push_back({"MATCH (:Account {id: $id})-[:SENT]->(b) RETURN collect(b.id)",
                                  Value::make_map({{"id", Value::make_int(id)}})});
  }
  std::optional<Result<QueryResponse>> response;
  cluster_.call_worker(cluster_.get_gateway_ids()[0], 0, [&](QueryFrontend& frontend) {
    frontend.execute_queries(std::move(request),
                             [&](Result<QueryResponse> result) { response = std::move(result); });
  });
  ASSERT_TRUE(simulator_.scheduler.run_until([&] { return response.has_value(); }, 10s));
  for (const Result<StatementResult>& result : (*response)->results) EXPECT_TRUE(result);
  EXPECT_EQ(own_count_, 0U);
  EXPECT_GT(remote_count_, 0U);
  EXPECT_LT(remote_count_, kStatementCount);
}

TEST_P(DirectReadTest, AnswersStayExactDuringFaults) {
  workload_.start_clients();
  simulator_.scheduler.run_for(1s);
  faults_.start_faults();
  simulator_.scheduler.run_for(10s);
  EXPECT_GT(remote_count_, 100U);
}

}  // namespace
}  // namespace epochgraph::simulation
