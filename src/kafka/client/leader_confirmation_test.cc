#include "kafka/client/leader_confirmation.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

const TopicLeadership kOldLeadership = {{1, {1, 2, 3}, {1, 2, 3}}};
const TopicLeadership kNewLeadership = {{2, {2, 3}, {1, 2, 3}}};

TEST(LeaderConfirmationTest, LeaderDoesNotConfirmItself) {
  EXPECT_FALSE(confirm_leadership({}, true));
  EXPECT_FALSE(confirm_leadership({{1, kOldLeadership}}, true));
  EXPECT_FALSE(confirm_leadership({{1, kOldLeadership}, {3, kOldLeadership}}, true));
  EXPECT_TRUE(
      confirm_leadership({{1, kOldLeadership}, {2, kOldLeadership}, {3, kOldLeadership}}, true));
}

TEST(LeaderConfirmationTest, SilentReplicasMustBeUnableToCommit) {
  EXPECT_TRUE(confirm_leadership({{1, kOldLeadership}, {3, kOldLeadership}}, true, {2}));
  EXPECT_FALSE(confirm_leadership({{1, kOldLeadership}}, true, {3}));
  // Broker 3 can bring broker 1 back in sync.
  EXPECT_FALSE(confirm_leadership({{2, kNewLeadership}}, true, {2}));
}

TEST(LeaderConfirmationTest, SilentReplicasOutOfSyncMustBeIneligible) {
  const LeadershipByBroker offline = {{1, {{1, {1}, {1, 2, 3}, {2, 3}}}}};
  const LeadershipByBroker registered = {{1, {{1, {1}, {1, 2, 3}, {3}}}}};
  const ElectionRules clean{.allows_unclean_election = false};
  EXPECT_TRUE(confirm_leadership(offline, true, clean));
  // The controller may have added broker 2 to the in-sync set.
  EXPECT_FALSE(confirm_leadership(registered, true, clean));
  EXPECT_FALSE(confirm_leadership(offline, true, {.allows_unclean_election = true}));
  // Brokers 2 and 3 may be eligible leader replicas.
  EXPECT_FALSE(confirm_leadership(offline, true,
                                  {.min_in_sync_count = 2, .allows_unclean_election = false}));
  EXPECT_TRUE(confirm_leadership(registered, true, {.trusts_in_sync_set = true}));
}

TEST(LeaderConfirmationTest, OnlyTheLeaderKnowsItsInSyncSet) {
  const TopicLeadership outdated = {{1, {1, 3}, {1, 2, 3}, {2}}};
  EXPECT_FALSE(confirm_leadership({{1, kOldLeadership}, {3, outdated}}, true,
                                  {.allows_unclean_election = false}));
}

TEST(LeaderConfirmationTest, OutdatedAnswerIsIgnoredOnlyWithLeaderEpochs) {
  const LeadershipByBroker answers = {
      {1, kOldLeadership}, {2, kNewLeadership}, {3, kNewLeadership}};
  EXPECT_TRUE(confirm_leadership(answers, true, {2}));
  EXPECT_FALSE(confirm_leadership(answers, false, {2}));
}

TEST(LeaderConfirmationTest, OneAnswerRevealsAnAddedPartition) {
  const TopicLeadership extended = {{2, {2, 3}}, {4, {4}}};
  EXPECT_FALSE(confirm_leadership({{2, kNewLeadership}, {3, extended}}, true, {2}));
  EXPECT_EQ(*confirm_leadership({{2, kNewLeadership}, {3, extended}, {4, extended}}, true, {2}), 2);
}

}  // namespace
}  // namespace epochgraph
