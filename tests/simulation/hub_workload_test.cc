#include <gtest/gtest.h>

#include "tests/simulation/scenario.h"

namespace epochgraph::simulation {
namespace {

TEST(HubWorkloadTest, ReachesFinishedAndAbandonedMergesDuringFaults) {
  std::uint64_t merge_count = 0;
  std::uint64_t abandoned_count = 0;
  for (std::uint64_t seed = 1; merge_count < 20 || abandoned_count == 0; seed += 2) {
    ASSERT_LT(seed, 200U) << merge_count << " merges, " << abandoned_count << " abandoned";
    const ScenarioResult result = run_scenario({.seed = seed});
    ASSERT_FALSE(result.violation) << "seed " << seed << ": " << result.violation->description;
    merge_count += result.coverage_counts.at("merged_hubs");
    abandoned_count += result.coverage_counts.at("abandoned_merges");
  }
}

}  // namespace
}  // namespace epochgraph::simulation
