// The production roles on a network that is slow enough for storage servers to forward hops.
#include <gtest/gtest.h>

#include "query/subrequest/fragment_execution.h"
#include "query/subrequest/shared_values.h"
#include "rpc/read_messages.h"
#include "tests/simulation/fault_injector.h"

namespace epochgraph::simulation {
namespace {

constexpr NetworkConditions kSlowNetwork{.min_latency = 1ms, .max_latency = 2ms};
constexpr int kStartNodeCount = 8;

struct QueryBatchOutcome {
  std::vector<std::int64_t> path_counts;
  Duration total_latency{};
  std::uint64_t branch_count = 0;
};

class HopForwardingTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  explicit HopForwardingTest(const ClusterShape& shape = {.storage_count = 12,
                                                          .partition_count = 8})
      : cluster_(simulator_, history_, shape, {.max_worker_count = 3}) {
    simulator_.network.conditions = kSlowNetwork;
    simulator_.network.message_filter = [this](ServerId, ServerId, MessageType type,
                                               std::string_view payload) {
      if (type != ReadRequest::kType) return true;
      const Result<ReadRequest> request = decode_from_string<ReadRequest>(payload);
      if (!request->is_branch()) return true;
      ++branch_count_;
      // The workload may read the same epoch.
      if (request->epoch == epoch_ && find_plan_fingerprint(request->payload) == batch_fingerprint_)
        ++epoch_branch_count_;
      return !drops_branches_;
    };
    EXPECT_TRUE(workload_.put_schema(true, 10s));
    workload_.start_clients();
    simulator_.scheduler.run_for(3s);
  }

  void TearDown() override {
    cluster_.check_stopped_servers();
    if (const auto& violation = history_.get_violation()) FAIL() << violation->description;
  }

  // Counts the paths of three hops from each start node, one query after another.
  QueryBatchOutcome run_query_batch(std::string_view prefix) {
    const std::string text = std::string(prefix) +
                             " MATCH (:Account {id: $id})-[:SENT]->()-[:USED]->()<-[:USED]-() "
                             "RETURN count(*)";
    QueryBatchOutcome outcome;
    epoch_branch_count_ = 0;
    batch_fingerprint_ = compute_digest(text);
    const Duration start_time = simulator_.scheduler.get_elapsed_time();
    for (std::int64_t index = 0; index < 8L * kStartNodeCount; ++index) {
      const Value parameters = Value::make_map({{"id", Value::make_int(index % kStartNodeCount)}});
      cluster_.call_worker(cluster_.get_gateway_ids()[0], 0, [&](QueryFrontend& frontend) {
        frontend.execute_queries(
            {{{text, parameters}}, {.at_epoch = epoch_}}, [&](Result<QueryResponse> response) {
              outcome.path_counts.push_back(response->results.at(0)->values.at(0).get_int());
            });
      });
      EXPECT_TRUE(simulator_.scheduler.run_until(
          [&] { return std::ssize(outcome.path_counts) > index; }, 60s));
    }
    outcome.total_latency = simulator_.scheduler.get_elapsed_time() - start_time;
    outcome.branch_count = epoch_branch_count_;
    return outcome;
  }

  // Selects an epoch at which at least half of the start nodes have paths, and returns the outcome
  // without forwarding, which PROFILE disables.
  QueryBatchOutcome measure_baseline() {
    for (int attempt = 0; attempt < 50; ++attempt) {
      epoch_ = history_.get_acknowledged_epoch();
      const std::vector<std::int64_t> path_counts = run_query_batch("").path_counts;
      if (2 * std::ranges::count(path_counts, 0) <= std::ssize(path_counts))
        return run_query_batch("PROFILE");
    }
    ADD_FAILURE() << "in none of 50 epochs do half of the start nodes have paths";
    return {{0}};
  }

  Simulator simulator_{GetParam()};
  History history_{1, 60s};
  SimulatedCluster cluster_;
  Workload workload_{simulator_, cluster_, history_};
  FaultInjector faults_{simulator_, cluster_, workload_};
  std::uint64_t branch_count_ = 0;
  Epoch epoch_;
  std::uint64_t epoch_branch_count_ = 0;  // Of the running batch.
  PlanFingerprint batch_fingerprint_{};
  bool drops_branches_ = false;
};
INSTANTIATE_TEST_SUITE_P(Seeds, HopForwardingTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(HopForwardingTest, SavesTripsAndKeepsAnswers) {
  const QueryBatchOutcome baseline = measure_baseline();
  const QueryBatchOutcome forwarded = run_query_batch("");
  EXPECT_EQ(forwarded.path_counts, baseline.path_counts);
  EXPECT_GT(std::ranges::max(baseline.path_counts), 0);
  EXPECT_EQ(baseline.branch_count, 0U);
  EXPECT_GE(forwarded.branch_count, forwarded.path_counts.size() / 2);
  EXPECT_LT(forwarded.total_latency, baseline.total_latency * 0.9);
}

class WideHopForwardingTest : public HopForwardingTest {
 protected:
  WideHopForwardingTest()
      : HopForwardingTest({.storage_count = 16, .partition_count = 16, .replica_count = 1}) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, WideHopForwardingTest, testing::Values(1));

TEST_P(WideHopForwardingTest, SavesTripsAmongSixteenServers) {
  const QueryBatchOutcome baseline = measure_baseline();
  const QueryBatchOutcome forwarded = run_query_batch("");
  EXPECT_EQ(forwarded.path_counts, baseline.path_counts);
  EXPECT_LT(forwarded.total_latency, baseline.total_latency * 0.9);
}

TEST_P(HopForwardingTest, SuspendsForwardingWhileBranchesAreLost) {
  const QueryBatchOutcome baseline = measure_baseline();
  drops_branches_ = true;
  QueryBatchOutcome outcome = run_query_batch("");
  EXPECT_GT(outcome.branch_count, 0U);
  EXPECT_GT(outcome.total_latency, baseline.total_latency);
  // Forwarding is retried after 0.25, 1 and 4 s, and then suspended for 16 s.
  for (Duration elapsed{}; elapsed < 10s; elapsed += outcome.total_latency) {
    EXPECT_EQ(outcome.path_counts, baseline.path_counts);
    outcome = run_query_batch("");
  }
  EXPECT_EQ(outcome.path_counts, baseline.path_counts);
  EXPECT_EQ(outcome.branch_count, 0U);
  EXPECT_LT(outcome.total_latency, baseline.total_latency * 1.1);
}

TEST_P(HopForwardingTest, AnswersStayExactDuringFaults) {
  const std::uint64_t initial_branch_count = branch_count_;
  faults_.start_faults();
  for (int count = 0; count < 100; ++count) {
    simulator_.scheduler.run_for(100ms);
    NetworkConditions& conditions = simulator_.network.conditions;  // A repair resets them.
    conditions.min_latency = kSlowNetwork.min_latency;
    conditions.max_latency = std::max(conditions.max_latency, kSlowNetwork.max_latency);
  }
  EXPECT_GT(branch_count_, initial_branch_count);
}

}  // namespace
}  // namespace epochgraph::simulation
