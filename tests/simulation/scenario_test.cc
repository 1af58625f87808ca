#include "tests/simulation/scenario.h"

#include <gtest/gtest.h>

namespace epochgraph::simulation {
namespace {

TEST(ScenarioTest, SameSeedGivesSameRun) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    const ScenarioResult first = run_scenario({.seed = seed});
    EXPECT_GT(first.coverage_counts.at("checked_answers"), 0U);
    EXPECT_EQ(first.coverage_counts, run_scenario({.seed = seed}).coverage_counts) << seed;
  }
}

TEST(ScenarioTest, SameSeedGivesSameRunWithSourceAndRestore) {
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    const ScenarioOptions options{.seed = seed, .has_source_and_restore = true};
    const ScenarioResult first = run_scenario(options);
    EXPECT_EQ(first.coverage_counts.at("restores"), 1U);
    EXPECT_EQ(first.coverage_counts, run_scenario(options).coverage_counts) << seed;
  }
}

TEST(ScenarioTest, KeepsPromisesIfReplicasReplayInShards) {
  for (std::uint64_t seed = 0; seed < 15; ++seed) {
    const ScenarioResult result =
        run_scenario({.seed = seed, .replay_threads = static_cast<std::int64_t>(2 + seed % 3)});
    EXPECT_FALSE(result.violation) << "seed " << seed << ": " << result.violation->description;
  }
}

class DefectTest : public testing::TestWithParam<ScenarioOptions> {};

// A failed GRAPH_CHECK in a server is a detection too, so the search runs in a child process.
TEST_P(DefectTest, IsDetected) {
  const auto search_for_violation = [] {
    for (std::uint64_t seed = 0; seed < 2000; ++seed) {
      ScenarioOptions options = GetParam();
      options.seed = seed;
      const std::optional<Violation> violation = run_scenario(options).violation;
      GRAPH_CHECK(!violation || violation->kind == ViolationKind::kNoProgress, "seed {}: {}", seed,
                  violation->description);
    }
  };
  EXPECT_DEATH(search_for_violation(), "check failed");
}

// Each search has only the faults and workloads that expose its defect.
const std::vector<ScenarioOptions> kSearches = {
    {.defect = Defect::kAcknowledgeBeforeSync, .fault_kinds = {"cut_all_power_with_slow_disks"}},
    {.defect = Defect::kSkipReverseEdgeDelete, .has_faults = false},
    {.defect = Defect::kApplyRepeatedBatch},
    {.defect = Defect::kReadHopAtLatestEpoch, .has_faults = false},
    {.defect = Defect::kOrdinaryVoteAfterRollback, .fault_kinds = {"forget_acknowledged_writes"}},
    {.defect = Defect::kAcknowledgeUnrecordedClose,
     .fault_kinds = {"restart_after_acknowledgement"}},
    {.defect = Defect::kLoseKafkaMessage,
     .fault_kinds = {"kill_server"},
     .has_source_and_restore = true},
    {.defect = Defect::kRepeatKafkaMessage,
     .fault_kinds = {"kill_server"},
     .has_source_and_restore = true},
    {.defect = Defect::kPassOffsetGap,
     .fault_kinds = {"kill_server"},
     .has_source_and_restore = true},
    {.defect = Defect::kIgnoreSourceLag,
     .fault_kinds = {"kill_server"},
     .has_source_and_restore = true},
    {.defect = Defect::kReadPartialRestore,
     .fault_kinds = {"kill_server"},
     .has_source_and_restore = true},
};

INSTANTIATE_TEST_SUITE_P(AllDefects, DefectTest, testing::ValuesIn(kSearches));

}  // namespace
}  // namespace epochgraph::simulation
