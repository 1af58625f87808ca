#include "gateway/view/epoch_choice.h"

#include <gtest/gtest.h>

#include "gateway/view/epoch_timeline.h"

namespace epochgraph {
namespace {

// Epoch N is committed, received and confirmed at N * 100 ms, and holds seq N * 10 of stream "s".
class EpochChoiceTest : public testing::Test {
 protected:
  static MonotonicTime get_commit_time(std::uint64_t epoch) { return MonotonicTime(epoch * 100ms); }

  EpochChoiceTest() { timeline.apply_update({.base = EpochSummary()}, now); }

  void commit_epochs(std::uint64_t last_epoch, std::uint64_t closed_epoch, bool confirms = true) {
    for (Epoch epoch = timeline.get_newest_epoch() + 1; epoch.value <= last_epoch; ++epoch) {
      now = get_commit_time(epoch.value);
      const auto timestamp = static_cast<TimestampMs>(epoch.value * 100);
      ASSERT_TRUE(timeline.apply_update({.previous_epoch = epoch - 1,
                                         .epochs = {{epoch, timestamp, {{"s", epoch.value * 10}}}},
                                         .closed_epoch = Epoch(closed_epoch),
                                         .saved_epoch = Epoch(closed_epoch)},
                                        now));
      if (confirms) freshness.add_confirmation({now, epoch});
    }
  }

  EpochChoice choose(const QueryOptions& options, std::uint64_t session_epoch = 0) const {
    return choose_epoch({options, Epoch(session_epoch), now}, timeline, freshness, now);
  }

  MonotonicTime now;
  EpochTimeline timeline{std::make_shared<Catalog>()};
  FreshnessTracker freshness;
};

class SourceAgeTest : public EpochChoiceTest {
 protected:
  void commit_watermark(std::optional<std::uint64_t> watermark, std::uint64_t closed_epoch) {
    std::vector<MetadataUpdate> updates{{make_watermark_key("orders")}, {make_lease_key("orders")}};
    if (watermark) {
      updates[0].value = encode_source_record(Epoch(*watermark));
      updates[1].value = encode_source_record(SourceLease());
    }
    commit_metadata(updates, closed_epoch);
  }

  void commit_metadata(const std::vector<MetadataUpdate>& updates, std::uint64_t closed_epoch) {
    const Epoch epoch = timeline.get_newest_epoch() + 1;
    now = get_commit_time(epoch.value);
    ASSERT_TRUE(timeline.apply_update({.previous_epoch = epoch - 1,
                                       .epochs = {{.epoch = epoch, .metadata = updates}},
                                       .closed_epoch = Epoch(closed_epoch),
                                       .saved_epoch = Epoch(closed_epoch)},
                                      now));
    freshness.add_confirmation({now, epoch});
  }
};

TEST_F(EpochChoiceTest, EpochFromBeforeAnOutageDoesNotShareTheAgeOfAnEmptyOne) {
  commit_epochs(10, 10);
  const auto commit_empty_epoch = [&](Duration delay) {
    now += delay;
    const Epoch epoch = timeline.get_newest_epoch() + 1;
    ASSERT_TRUE(timeline.apply_update({.previous_epoch = epoch - 1,
                                       .epochs = {{epoch, now.time_since_epoch() / 1ms}},
                                       .closed_epoch = epoch,
                                       .saved_epoch = Epoch(10)},
                                      now));
    freshness.add_confirmation({now, epoch});
  };
  commit_empty_epoch(100ms);
  EXPECT_EQ(choose({}).age_ms, 0);
  commit_empty_epoch(8s);
  EXPECT_GE(choose({}).age_ms, 8000);
  EXPECT_EQ(choose({.max_staleness = 1s}).outcome, EpochOutcome::kAwaitingFreshness);
}

TEST_F(EpochChoiceTest, IgnoresTheStallReportOfAPartitionThatHasCaughtUp) {
  commit_epochs(50, 10);
  ASSERT_TRUE(timeline.apply_update(
      {.previous_epoch = Epoch(50),
       .closed_epoch = Epoch(10),
       .saved_epoch = Epoch(10),
       .health = ClusterHealth{.stalled_partitions = {{PartitionId(0), Epoch(10)}}}},
      now));
  EXPECT_TRUE(timeline.is_closing_stalled(now));
  commit_epochs(51, 50);
  EXPECT_FALSE(timeline.is_closing_stalled(now));
  EXPECT_EQ(choose({.max_staleness = 0s}).outcome, EpochOutcome::kAwaitingFreshness);
}

TEST_F(EpochChoiceTest, WaitsForTheFeedToReachTheFirstConfirmedEpoch) {
  commit_epochs(10, 2, false);
  freshness.add_confirmation({now, Epoch(12)});
  EXPECT_EQ(choose({}).outcome, EpochOutcome::kAwaitingContact);
  commit_epochs(12, 5, false);
  ASSERT_EQ(choose({}).outcome, EpochOutcome::kChosen);
  EXPECT_EQ(choose({}).entry->epoch, Epoch(5));
}

TEST_F(SourceAgeTest, AgeIncludesTheWatermarkOfTheChosenEpoch) {
  commit_epochs(49, 49);
  commit_watermark(0, 50);
  EXPECT_EQ(choose({}).age_ms, kUnknownAgeMs);
  commit_watermark(22, 51);
  EXPECT_EQ(choose({}).age_ms, 3003);
  EXPECT_EQ(choose({.max_staleness = 2s}).outcome, EpochOutcome::kAwaitingFreshness);
  commit_watermark(std::nullopt, 52);
  EXPECT_EQ(choose({}).age_ms, 0);
  EXPECT_EQ(choose({.at_epoch = Epoch(51)}).age_ms, 3104);
}

TEST_F(SourceAgeTest, FreshSourcesReplaceThoseThatCountTowardAge) {
  commit_epochs(49, 49);
  commit_watermark(22, 50);
  EXPECT_EQ(choose({.fresh_sources = {"auth"}}).outcome, EpochOutcome::kUnknownSource);
  commit_metadata({{make_lease_key("auth"), encode_source_record(SourceLease())},
                   {make_progress_key("auth"), encode_source_record(SourceProgress{0, Epoch(42)})}},
                  51);
  EXPECT_EQ(choose({}).age_ms, 3003);
  EXPECT_EQ(choose({.max_staleness = 2s, .fresh_sources = {"auth"}}).age_ms, 1001);
  EXPECT_EQ(choose({.fresh_sources = {"auth", "orders"}}).age_ms, 3003);
  EXPECT_EQ(choose({.at_epoch = Epoch(50), .fresh_sources = {"auth"}}).age_ms, kUnknownAgeMs);
}

TEST_F(SourceAgeTest, HaltedSourceEndsTheWaitOnceItIsBeyondTheBound) {
  commit_epochs(49, 49);
  commit_watermark(22, 50);
  commit_metadata(
      {{make_lease_key("orders"), encode_source_record(SourceLease{.halt_cause = "x"})}}, 51);
  EXPECT_EQ(choose({.max_staleness = 4s}).outcome, EpochOutcome::kChosen);
  EXPECT_EQ(choose({.max_staleness = 2s}).outcome, EpochOutcome::kSourceHalted);
  EXPECT_EQ(choose({.min_positions = {{"orders/0", 9}}, .max_staleness = 2s}).outcome,
            EpochOutcome::kSourceHalted);
}

TEST_F(SourceAgeTest, WatermarkBelowTheHorizonKeepsAnUpperBound) {
  commit_epochs(999, 999);
  commit_watermark(31, 1000);
  freshness.discard_before(Epoch(900));
  EXPECT_GE(choose({}).age_ms, 97'000);
  EXPECT_LE(choose({}).age_ms, 99'100);
}

TEST_F(SourceAgeTest, StallSkipsEpochsWhoseWatermarkIsTooOld) {
  commit_epochs(5, 5);
  for (std::uint64_t epoch = 6; epoch <= 100; ++epoch) commit_watermark(epoch - 4, 5);
  const EpochChoice choice = choose({.max_staleness = 2s});
  ASSERT_EQ(choice.outcome, EpochOutcome::kChosen);
  EXPECT_GT(choice.entry->epoch, Epoch(86));
  EXPECT_LE(choice.age_ms, 1800);
}

TEST_F(EpochChoiceTest, WaitsForTheFirstConfirmation) {
  commit_epochs(3, 3, false);
  EXPECT_EQ(choose({}).outcome, EpochOutcome::kAwaitingContact);
}

TEST_F(EpochChoiceTest, DefaultIsTheClosedEpochHoweverOld) {
  commit_epochs(100, 5);
  const EpochChoice choice = choose({});
  EXPECT_EQ(choice.entry->epoch, Epoch(5));
  EXPECT_TRUE(choice.is_closed);
  EXPECT_EQ(choice.age_ms, 9510);
}

TEST_F(EpochChoiceTest, KeepsTheClosedEpochWithinNineTenthsOfTheBound) {
  commit_epochs(22, 5);
  EXPECT_EQ(choose({.max_staleness = 2s}).entry->epoch, Epoch(5));
}

TEST_F(EpochChoiceTest, StallReadsTheOldestCommittedEpochWithinTheBound) {
  commit_epochs(100, 5);
  const EpochChoice choice = choose({.max_staleness = 2s});
  EXPECT_EQ(choice.entry->epoch, Epoch(83));
  EXPECT_FALSE(choice.is_closed);
  EXPECT_LE(choice.age_ms, 1800);
}

TEST_F(EpochChoiceTest, StallReadsANewerEpochOnceTheStalledPartitionsAreBeyondTheBound) {
  commit_epochs(100, 5);
  const auto report_stall = [&](std::uint64_t durable_epoch) {
    const ClusterHealth health{
        .stalled_partitions = {{PartitionId(0), Epoch(5)}, {PartitionId(1), Epoch(durable_epoch)}}};
    ASSERT_TRUE(timeline.apply_update({.previous_epoch = Epoch(100), .health = health}, now));
  };
  report_stall(83);
  EXPECT_EQ(choose({.max_staleness = 2s}).entry->epoch, Epoch(83));
  report_stall(82);
  EXPECT_EQ(choose({.max_staleness = 2s}).entry->epoch, Epoch(89));
  EXPECT_EQ(choose({.max_staleness = 2s}, 85).entry->epoch, Epoch(89));
  EXPECT_EQ(choose({.max_staleness = 2s}, 95).entry->epoch, Epoch(95));
}

TEST_F(EpochChoiceTest, HealthyClusterNeverReadsAnUnclosedEpoch) {
  commit_epochs(6, 5);
  EXPECT_EQ(choose({.max_staleness = 50ms}).outcome, EpochOutcome::kAwaitingFreshness);
  EXPECT_EQ(choose({.min_epoch = Epoch(6)}).outcome, EpochOutcome::kAwaitingClose);
  EXPECT_EQ(choose({.at_epoch = Epoch(6)}).outcome, EpochOutcome::kAwaitingClose);
}

TEST_F(EpochChoiceTest, NoEpochIsFreshWithoutRecentConfirmations) {
  commit_epochs(5, 5);
  commit_epochs(100, 100, false);
  EXPECT_EQ(choose({.max_staleness = 2s}).outcome, EpochOutcome::kAwaitingFreshness);
  EXPECT_GE(choose({}).age_ms, 9500);
}

TEST_F(EpochChoiceTest, SessionEpochIsReadUnclosedDuringAStall) {
  commit_epochs(100, 5);
  EXPECT_EQ(choose({}, 50).entry->epoch, Epoch(50));
  EXPECT_EQ(choose({.min_epoch = Epoch(60)}, 50).entry->epoch, Epoch(60));
  EXPECT_EQ(choose({.min_epoch = Epoch(101)}).outcome, EpochOutcome::kAwaitingCommit);
}

TEST_F(EpochChoiceTest, MinPositionsPassTheClosedEpochOnlyWithAStalenessBound) {
  commit_epochs(10, 5);
  EXPECT_EQ(choose({.min_positions = {{"s", 50}, {"new", 0}}}).entry->epoch, Epoch(5));
  EXPECT_EQ(choose({.min_positions = {{"s", 61}}}).outcome, EpochOutcome::kAwaitingClose);
  EXPECT_EQ(choose({.min_positions = {{"s", 61}}, .max_staleness = 2s}).entry->epoch, Epoch(7));
  EXPECT_EQ(choose({.min_positions = {{"s", 101}}}).outcome, EpochOutcome::kAwaitingPositions);
  EXPECT_EQ(choose({.min_positions = {{"new", 1}}}).outcome, EpochOutcome::kAwaitingPositions);
}

TEST_F(EpochChoiceTest, EpochBelowTheHorizonIsExpired) {
  commit_epochs(10, 10);
  timeline.apply_update({.previous_epoch = Epoch(10), .horizon = Epoch(4)}, now);
  freshness.discard_before(Epoch(4));
  EXPECT_EQ(choose({.at_epoch = Epoch(3)}).outcome, EpochOutcome::kExpired);
  EXPECT_EQ(choose({.at_epoch = Epoch(4)}).age_ms, 601);
  EXPECT_EQ(timeline.list_positions(Epoch(4)), (std::vector<StreamSeq>{{"s", 40}}));
  EXPECT_EQ(timeline.get_streams().at("s").size(), 7);
}

TEST_F(EpochChoiceTest, AgeOfAnEpochBeforeTheFirstProbeIsUnknown) {
  commit_epochs(99, 5, false);
  commit_epochs(100, 5);
  EXPECT_EQ(choose({}).age_ms, kUnknownAgeMs);
  EXPECT_EQ(choose({.max_staleness = 60s}).entry->epoch, Epoch(100));
}

TEST_F(EpochChoiceTest, TimelineRefusesAGapAndIgnoresAnOverlap) {
  commit_epochs(3, 3);
  EXPECT_FALSE(timeline.apply_update({.previous_epoch = Epoch(4), .epochs = {{Epoch(5)}}}, now));
  EXPECT_TRUE(timeline.apply_update(
      {.previous_epoch = Epoch(2), .epochs = {{Epoch(3), 0, {{"s", 1}}}, {Epoch(9)}}}, now));
  EXPECT_EQ(timeline.get_position("s", Epoch(9)), 30);
  EXPECT_EQ(timeline.get_closed_epoch(), Epoch(3));
  EXPECT_EQ(choose({.at_epoch = Epoch(5)}).outcome, EpochOutcome::kExpired);
}

TEST_F(EpochChoiceTest, OldPausesOfASlewedClockDoNotCountTowardARecentEpoch) {
  for (std::uint64_t epoch = 1; epoch <= 600; ++epoch) {
    commit_epochs(epoch, epoch);
    for (int index = 1; index < 50; ++index) freshness.record_pause(now + index * 2ms, 1ms);
  }
  now += 100ms;
  const std::int64_t age_ms = choose({.at_epoch = Epoch(591)}).age_ms;
  EXPECT_GE(age_ms, 1490);
  EXPECT_LT(age_ms, 1800);
}

TEST_F(EpochChoiceTest, LateReplyToAnOldProbeDoesNotLowerAnAge) {
  commit_epochs(10, 5);
  const std::int64_t age_ms = choose({}).age_ms;
  freshness.add_confirmation({get_commit_time(2), Epoch(2)});
  EXPECT_EQ(choose({}).age_ms, age_ms);
}

}  // namespace
}  // namespace epochgraph
