#include <gtest/gtest.h>

#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

// Sends a batch every 20 ms for a second, nothing during `interruption`, and then `batch_count`
// batches at once. Returns the simulated time until the last of those is accepted.
Duration measure_catch_up(const SequencerSettings& settings, std::int64_t batch_size,
                          Duration interruption, int batch_count = 20) {
  TestCluster cluster({.storage_count = 1, .replica_count = 1}, settings);
  cluster.wait_for_leader();
  cluster.run_for(1s);
  std::int64_t last_seq = 0;
  const auto send_batch = [&] {
    last_seq += batch_size;
    return cluster.send_events(last_seq - batch_size + 1, last_seq);
  };
  for (int index = 0; index < 50; ++index) {
    send_batch();
    cluster.run_for(20ms);
  }
  cluster.run_for(interruption);
  const Duration start_time = cluster.simulator.scheduler.get_elapsed_time();
  std::uint64_t request_id = 0;
  for (int index = 0; index < batch_count; ++index) request_id = send_batch();
  EXPECT_EQ(cluster.wait_for_reply(request_id).position, static_cast<std::uint64_t>(last_seq));
  return cluster.simulator.scheduler.get_elapsed_time() - start_time;
}

constexpr std::int64_t kLargeBatchSize = 5000;

TEST(CatchUpPacerTest, SpreadsTheBacklogOfAShortInterruption) {
  // The 19 batches before the last take 20 ms / 1.5 each.
  const Duration duration = measure_catch_up({}, kLargeBatchSize, 400ms);
  EXPECT_GE(duration, 240ms);
  EXPECT_LE(duration, 300ms);
}

TEST(CatchUpPacerTest, EndsOnceTheBacklogOfTheInterruptionIsRepaid) {
  // Twice the gap of 280 ms. All 60 batches would take 790 ms.
  const Duration duration = measure_catch_up({}, 2 * kLargeBatchSize, 260ms, 60);
  EXPECT_GE(duration, 540ms);
  EXPECT_LE(duration, 600ms);
}

TEST(CatchUpPacerTest, DoesNotProlongABriefStallOfTheStream) {
  EXPECT_LE(measure_catch_up({}, 4 * kLargeBatchSize, 150ms), 50ms);
}

TEST(CatchUpPacerTest, DoesNotDelayLightIngestionOrALongBacklog) {
  EXPECT_LE(measure_catch_up({}, 10, 400ms), 50ms);
  EXPECT_LE(measure_catch_up({}, kLargeBatchSize, 1500ms), 50ms);
  EXPECT_LE(measure_catch_up({.catch_up_rate_percent = 0}, kLargeBatchSize, 400ms), 50ms);
}

}  // namespace
}  // namespace epochgraph
