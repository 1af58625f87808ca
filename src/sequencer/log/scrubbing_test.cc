// Damage to the files of a running sequencer.
#include <gtest/gtest.h>

#include "sequencer/test_cluster.h"
#include "simulator/file_damage.h"

namespace epochgraph {
namespace {

class ScrubbingTest : public testing::TestWithParam<const char*> {};

// A single member has no other copy, so it would refuse to start with the damage.
TEST_P(ScrubbingTest, OnlyMemberReplacesADamagedFile) {
  TestCluster cluster({.sequencer_count = 1}, {.retention_ms = 1000, .snapshot_interval_ms = 500});
  const ServerId member = cluster.wait_for_leader();
  // The snapshot is then so large that an idle log is not trimmed for its size.
  cluster.submit_events(1, 100'000);
  cluster.run_for(40s);
  EXPECT_EQ(cluster.get_metric(member, "sequencer_corrupt_files_total"), 0);
  ASSERT_TRUE(flip_file_bit(cluster.simulator.get_server(member).disk, GetParam(), 100));
  cluster.run_for(45s);
  EXPECT_EQ(cluster.get_metric(member, "sequencer_corrupt_files_total"), 1);
  cluster.cut_power(member);
  ASSERT_TRUE(cluster.start_sequencer(member));
  cluster.wait_for_leader();
  EXPECT_EQ(cluster.submit_events(100'001, 100'001).position, 100'001U);
}

INSTANTIATE_TEST_SUITE_P(Files, ScrubbingTest, testing::Values("/snapshot-", ".wal"));

}  // namespace
}  // namespace epochgraph
