#include "kafka/state/halt_cause.h"

#include <gmock/gmock.h>

namespace epochgraph {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(HaltCauseTest, TextOfAMessageCannotChangeItsPosition) {
  const std::string cause =
      make_invalid_message_halt({3, 17}, make_node_delete_halt({1, 2}).message).message;
  EXPECT_EQ(find_halted_message(cause), (MessagePosition{3, 17}));
  EXPECT_EQ(classify_halt(cause), "invalid_message");
  EXPECT_THAT(describe_halt("orders", cause, true), HasSubstr("deletes a node"));
  EXPECT_THAT(describe_halt("orders", cause, false), Not(HasSubstr("deletes a node")));
  EXPECT_THAT(describe_halt("orders", cause, false), HasSubstr("source skip orders 3 17`"));
}

TEST(HaltCauseTest, ReadsTheCausesOfEarlierReleases) {
  const std::string invalid = "the message at offset 7 of partition 1 is invalid: malformed JSON";
  EXPECT_EQ(find_halted_message(invalid), (MessagePosition{1, 7}));
  // Valid messages may lie between the position and the message that this cause names.
  const std::string excess = "too many invalid messages to quarantine (at least 10); " + invalid;
  EXPECT_FALSE(find_halted_message(excess));
  EXPECT_TRUE(is_halt_retried(excess));
  EXPECT_FALSE(is_halt_retried("restored from a backup; `epochgraph source put` resumes it"));
}

}  // namespace
}  // namespace epochgraph
