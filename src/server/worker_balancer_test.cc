#include "server/worker_balancer.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/shared_latch.h"
#include "config/cluster_layout.h"
#include "server/thread_counts.h"

namespace epochgraph {
namespace {

using testing::ElementsAre;

class WorkerBalancerTest : public testing::Test {
 protected:
  // Each of the 12 connections needs an equal part of `cpu_count`.
  void run_load(double cpu_count, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += WorkerBalancer::kInterval) {
      std::vector<WorkerLoad> loads;
      loads.reserve(counts_.size());
      for (const std::size_t count : counts_)
        loads.push_back({std::min(1.0, cpu_count * static_cast<double>(count) / 12), count});
      for (const ConnectionMove& move : balancer_.plan_moves(loads)) {
        counts_[move.source_index] -= move.connection_count;
        counts_[move.target_index] += move.connection_count;
      }
    }
  }

  WorkerBalancer balancer_{4};
  std::vector<std::size_t> counts_{12, 0, 0, 0};
};

TEST_F(WorkerBalancerTest, UsesOnlyTheWorkersThatTheLoadNeeds) {
  run_load(0.75, 10s);
  run_load(1, 100ms);
  run_load(0.75, 1s);
  EXPECT_THAT(counts_, ElementsAre(12, 0, 0, 0));
  run_load(1.2, 10s);
  EXPECT_THAT(counts_, ElementsAre(6, 6, 0, 0));
  EXPECT_FALSE(balancer_.should_poll());
  run_load(0.5, 10s);
  EXPECT_THAT(counts_, ElementsAre(12, 0, 0, 0));
  EXPECT_TRUE(balancer_.should_poll());
}

TEST_F(WorkerBalancerTest, SpreadsABurstAtOnceAndShrinksStepByStep) {
  run_load(3, 200ms);
  run_load(0.5, 500ms);
  EXPECT_THAT(counts_, ElementsAre(3, 3, 3, 3));
  run_load(0.5, 1s);
  EXPECT_THAT(counts_, ElementsAre(4, 4, 4, 0));
}

TEST_F(WorkerBalancerTest, SeveralWorkersPollOnlyWhileAllAreBusy) {
  run_load(3.6, 1s);
  EXPECT_TRUE(balancer_.should_poll());
  run_load(2.7, 10s);
  EXPECT_THAT(counts_, ElementsAre(3, 3, 3, 3));
  EXPECT_FALSE(balancer_.should_poll());
}

TEST_F(WorkerBalancerTest, RarelyRepeatsAShrinkThatOverloadedAWorker) {
  run_load(0.9, 100s);
  int overloaded_count = 0;
  for (int step = 0; step < 1000; ++step) {
    run_load(0.9, 100ms);
    overloaded_count += counts_[0] == 12 ? 1 : 0;
  }
  EXPECT_LE(overloaded_count, 4);
}

TEST(ThreadCountsTest, ServersOfAHostShareItsCpus) {
  const auto count_workers = [](const std::vector<HostDescriptor>& hosts, std::size_t cpu_count) {
    const ClusterConfig config = get_or_throw(plan_deployment({}, hosts));
    EXPECT_EQ(choose_thread_counts(config, config.nodes.front(), {}, cpu_count).worker_count, 0);
    return choose_thread_counts(config, config.nodes.back(), {}, cpu_count).worker_count;
  };
  EXPECT_EQ(count_workers({{"a"}, {"b"}, {"c"}}, 8), 6);
  EXPECT_EQ(count_workers({{"127.0.0.1"}, {"127.0.0.2"}, {"127.0.0.3"}}, 8), 0);
  EXPECT_EQ(count_workers({{"127.0.0.1"}, {"127.0.0.2"}, {"127.0.0.3"}}, 32), 7);
}

}  // namespace
}  // namespace epochgraph
