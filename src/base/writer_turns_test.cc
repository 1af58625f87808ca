#include "base/writer_turns.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

class WriterTurnsTest : public testing::Test {
 protected:
  void wait_for_readers(Duration duration, ReaderPriority priority = ReaderPriority::kScan) {
    for (const auto end = now_ + duration; now_ < end; now_ += 50us)
      turns_.record_slow_reader(priority, now_);
    turns_.record_lock(now_, priority == ReaderPriority::kNormal);
  }
  // Runs steps of the writer, and returns the length of its turn.
  Duration run_writer_turn() {
    const auto start = now_;
    for (; turns_.try_begin_step(now_); now_ += 50us) {
      if (!is_refused(ReaderPriority::kScan)) return {};
    }
    return now_ - start;
  }
  bool is_refused(ReaderPriority priority, Duration delay = {}) {
    return turns_.may_refuse_readers() && turns_.refuse_reader(priority, now_ + delay);
  }

  WriterTurns turns_;
  WriterTurns::TimePoint now_{1h};
};

TEST_F(WriterTurnsTest, WriterAndScansAlternateWhileShortReadsEnter) {
  for (int count = 0; count < 3; ++count) {
    wait_for_readers(500us);
    EXPECT_FALSE(is_refused(ReaderPriority::kNormal));
    EXPECT_EQ(run_writer_turn(), 2ms);
    EXPECT_FALSE(is_refused(ReaderPriority::kScan));
    EXPECT_FALSE(turns_.try_begin_step(now_ + 999us));
    EXPECT_TRUE(turns_.try_begin_step(now_ += 1ms));
    EXPECT_FALSE(turns_.is_active());
  }
}

TEST_F(WriterTurnsTest, TurnGrowsWithTheWaitUpToALimit) {
  wait_for_readers(3ms);
  EXPECT_EQ(run_writer_turn(), 6ms);
  ASSERT_TRUE(turns_.try_begin_step(now_ += 1s));
  wait_for_readers(1s);
  EXPECT_EQ(run_writer_turn(), WriterTurns::kMaxTurn);
}

TEST_F(WriterTurnsTest, ScansGetNoTurnUnlessOneWasRefused) {
  wait_for_readers(500us);
  EXPECT_TRUE(turns_.try_begin_step(now_ + 2ms));
  EXPECT_FALSE(turns_.is_active());
}

TEST_F(WriterTurnsTest, ScansEnterOnceTheWriterHasEndedOrIsAbsent) {
  turns_.record_slow_reader(ReaderPriority::kScan, now_);
  EXPECT_TRUE(is_refused(ReaderPriority::kScan));
  EXPECT_FALSE(is_refused(ReaderPriority::kScan, WriterTurns::kWriterTimeout));
  turns_.record_lock(now_, false);
  EXPECT_FALSE(is_refused(ReaderPriority::kScan, 2ms + WriterTurns::kWriterTimeout));
  turns_.end_turn(now_);
  EXPECT_FALSE(turns_.may_refuse_readers());
}

TEST_F(WriterTurnsTest, OtherReadsYieldOnlyWhileTheWriterIsLate) {
  for (int count = 0; count < 2; ++count) {
    wait_for_readers(3ms, ReaderPriority::kContinued);
    EXPECT_FALSE(is_refused(ReaderPriority::kContinued));
    wait_for_readers(3ms, ReaderPriority::kContinued);
    EXPECT_TRUE(is_refused(ReaderPriority::kContinued));
    turns_.end_backlog(now_);
    EXPECT_EQ(turns_.take_wait_time(), 6ms);
  }
}

TEST_F(WriterTurnsTest, CompetingShortReadsWaitForAsLongAsTheWriterHas) {
  wait_for_readers(4800us, ReaderPriority::kNormal);
  EXPECT_FALSE(is_refused(ReaderPriority::kNormal));
  wait_for_readers(300us, ReaderPriority::kNormal);
  EXPECT_TRUE(is_refused(ReaderPriority::kNormal, 299us));
  EXPECT_FALSE(is_refused(ReaderPriority::kNormal, 300us));
  wait_for_readers(1s, ReaderPriority::kNormal);
  EXPECT_TRUE(is_refused(ReaderPriority::kNormal));
  EXPECT_FALSE(is_refused(ReaderPriority::kNormal, WriterTurns::kMaxExclusiveTime));
  turns_.record_slow_reader(ReaderPriority::kScan, now_);
  EXPECT_FALSE(is_refused(ReaderPriority::kNormal));
}

}  // namespace
}  // namespace epochgraph
