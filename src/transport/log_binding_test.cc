#include "transport/log_binding.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

constexpr LogId kNewId{1, true};
const LogClaim kOldRelease{.has_unidentified_data = true};

LogBinding make_empty_binding() {
  return {{},
          {ServerId(1), ServerId(2), ServerId(3)},
          {[](const LogId&) {}, [] {}, [] {}, [](const std::string&) {}}};
}

TEST(LogBindingTest, EmptyServerTakesNoDataFromASurvivorOfAnOldRelease) {
  LogBinding binding = make_empty_binding();
  EXPECT_EQ(binding.check_peer(ServerId(3), kOldRelease), PeerAccess::kConsensusOnly);
  EXPECT_EQ(binding.check_peer(ServerId(9), kOldRelease), PeerAccess::kConsensusOnly);
  EXPECT_EQ(binding.check_peer(ServerId(1), {.log_id = kNewId, .has_committed = true}),
            PeerAccess::kAll);
  EXPECT_EQ(binding.check_peer(ServerId(3), kOldRelease), PeerAccess::kRefused);
}

TEST(LogBindingTest, EmptyServerThatJoinsAnOldReleaseRefusesALaterCluster) {
  LogBinding binding = make_empty_binding();
  binding.check_peer(ServerId(1), kOldRelease);
  EXPECT_EQ(binding.check_peer(ServerId(2), kOldRelease), PeerAccess::kAll);
  EXPECT_EQ(binding.check_peer(ServerId(9), kOldRelease), PeerAccess::kAll);
  EXPECT_EQ(binding.check_peer(ServerId(1), {.log_id = kNewId, .has_committed = true}),
            PeerAccess::kRefused);
  EXPECT_EQ(binding.check_peer(ServerId(1), {.log_id = LogId{2, false}, .has_committed = true}),
            PeerAccess::kAll);
}

TEST(LogBindingTest, OnlyUnformattedSequencersAreLeftOutOfTheMajority) {
  for (const bool is_formatted : {false, true}) {
    LogBinding sequencer = make_empty_binding();
    EXPECT_FALSE(sequencer.get_claim().is_unformatted_sequencer);
    sequencer.set_awaiting_first_entry(is_formatted);
    LogBinding binding = make_empty_binding();
    EXPECT_EQ(binding.check_peer(ServerId(1), kOldRelease), PeerAccess::kConsensusOnly);
    const std::uint64_t generation = binding.get_generation();
    for (const ServerId id : {ServerId(2), ServerId(3)})
      binding.check_peer(id, sequencer.get_claim());
    EXPECT_EQ(binding.get_generation() == generation, is_formatted);
    EXPECT_EQ(binding.check_peer(ServerId(1), kOldRelease),
              is_formatted ? PeerAccess::kConsensusOnly : PeerAccess::kAll);
  }
}

TEST(LogBindingTest, FormattedSequencerVotesInALogThatAMajorityHas) {
  for (const LogClaim& claim : {LogClaim{.log_id = kNewId}, kOldRelease}) {
    LogBinding binding = make_empty_binding();
    binding.set_awaiting_first_entry(true);
    EXPECT_EQ(binding.check_peer(ServerId(1), claim), PeerAccess::kNone);
    const std::uint64_t generation = binding.get_generation();
    EXPECT_NE(binding.check_peer(ServerId(2), claim), PeerAccess::kNone);
    EXPECT_GT(binding.get_generation(), generation);
    EXPECT_NE(binding.check_peer(ServerId(1), claim), PeerAccess::kNone);
  }
}

}  // namespace
}  // namespace epochgraph
