#include "api/kafka/leader_confirmation.h"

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
  EXPECT_TRUE(confirm_leadership({{1, kOldLeadership}, {3, kOldLeadership}}, true, 2));
  EXPECT_FALSE(confirm_leadership({{1, kOldLeadership}}, true, 3));
  // Broker 3 can bring broker 1 back in sync.
  EXPECT_FALSE(confirm_leadership({{2, kNewLeadership}}, true, 2));
}

TEST(LeaderConfirmationTest, OutdatedAnswerIsIgnoredOnlyWithLeaderEpochs) {
  const LeadershipByBroker answers = {
      {1, kOldLeadership}, {2, kNewLeadership}, {3, kNewLeadership}};
  EXPECT_TRUE(confirm_leadership(answers, true));
  EXPECT_FALSE(confirm_leadership(answers, false));
}

TEST(LeaderConfirmationTest, OneAnswerRevealsAnAddedPartition) {
  const TopicLeadership extended = {{2, {2, 3}}, {4, {4}}};
  EXPECT_FALSE(confirm_leadership({{2, kNewLeadership}, {3, extended}}, true));
  EXPECT_EQ(*confirm_leadership({{2, kNewLeadership}, {3, extended}, {4, extended}}, true), 2);
}

}  // namespace
}  // namespace epochgraph
