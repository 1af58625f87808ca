#include "server/cpu_assignment.h"

#include <gmock/gmock.h>

#include <map>
#include <numeric>

#include "config/cluster_layout.h"

namespace epochgraph {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;
using testing::Pair;

TEST(CpuAssignmentTest, EveryRoleGetsACpuOnAnyHost) {
  for (std::size_t cpu_count = kMinPinnedCpuCount; cpu_count <= 64; ++cpu_count) {
    for (const std::size_t gateway_count : {0, 1, 8, 100}) {
      for (const std::size_t storage_count : {0, 1, 15, 180}) {
        const CpuBudget budget = divide_cpus(cpu_count, gateway_count, storage_count);
        EXPECT_EQ(budget.gateway_count > 0, gateway_count > 0);
        EXPECT_EQ(budget.storage_count > 0, storage_count > 0);
        EXPECT_GE(budget.shared_count, 1);
        EXPECT_EQ(budget.gateway_count + budget.storage_count + budget.shared_count,
                  cpu_count - cpu_count / 10);
      }
    }
  }
}

TEST(CpuAssignmentTest, GatewaysGetTheirOwnCpusAndFirstReplicasAreSpreadEvenly) {
  const ClusterConfig config =
      get_or_throw(plan_cluster({.partition_count = 60, .gateway_count = 8}, {{"127.0.0.1"}}, 8));
  std::vector<int> cpus(32);
  std::iota(cpus.begin(), cpus.end(), 100);
  std::map<int, int> node_counts;
  std::map<ServerId, int> loop_cpus;
  for (const NodeConfig& node : config.nodes) {
    const CpuAssignment assignment = assign_cpus(config, node, cpus);
    EXPECT_THAT(assignment.shared_cpus, testing::ElementsAre(103, 104, 105));
    ASSERT_EQ(assignment.loop_cpu.has_value(), !node.server.is_sequencer);
    if (assignment.loop_cpu) ++node_counts[loop_cpus[node.server.id] = *assignment.loop_cpu];
  }
  ASSERT_EQ(node_counts.size(), 26);
  for (const auto& [cpu, node_count] : node_counts) EXPECT_EQ(node_count, cpu >= 124 ? 1 : 10);

  std::map<int, int> first_replica_counts;
  for (const PartitionPlacement& placement : config.partitions) {
    ++first_replica_counts[loop_cpus[placement.replicas[0]]];
  }
  EXPECT_EQ(first_replica_counts.size(), 18);
  EXPECT_THAT(first_replica_counts, Each(Pair(testing::_, AllOf(Ge(3), Le(4)))));
}

}  // namespace
}  // namespace epochgraph
