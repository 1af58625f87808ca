// Backfill beside live traffic, on storage servers that apply a million events per second.
#include <gmock/gmock.h>

#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

constexpr Duration kApplyTime = 1us;
constexpr Duration kLiveInterval = 5ms;
constexpr std::int64_t kBackfillBatchSize = 40'000;
constexpr std::int64_t kBackfillBatchesInFlight = 8;
// Tells the two streams' nodes apart, and gives all records one size.
constexpr std::int64_t kLiveIdOffset = 1'000'000'000;
constexpr std::int64_t kBackfillIdOffset = 2'000'000'000;

struct Measurement {
  Duration live_p99{};
  double live_rate = 0;
  double backfill_rate = 0;
};

class BackfillTest : public testing::Test {
 protected:
  BackfillTest() {
    for (const auto& [id, storage] : cluster.storages) {
      storage->apply_time_per_record = kApplyTime;
      storage->is_progressing = true;
    }
    cluster.wait_for_leader();
  }

  void send_backfill(const std::string& stream = "import") {
    const std::string records =
        make_records(kBackfillIdOffset + sent_backfill_count + 1,
                     kBackfillIdOffset + sent_backfill_count + kBackfillBatchSize);
    const auto previous_position = static_cast<std::uint64_t>(sent_backfill_count);
    sent_backfill_count += kBackfillBatchSize;
    last_backfill_id = cluster.send_request(
        SubmitBatch{.timeout = 10s,
                    .stream = stream,
                    .previous_position = previous_position,
                    .last_position = static_cast<std::uint64_t>(sent_backfill_count),
                    .records = records,
                    .validation = {BatchValidation()},
                    .priority = {IngestPriority::kBackfill}});
  }

  std::int64_t get_position(const std::string& stream) {
    return static_cast<std::int64_t>(gateway.positions[stream]);
  }

  // Sends `live_batch_size` events every kLiveInterval, and as much backfill as is accepted.
  Measurement measure_load(Duration duration, std::int64_t live_batch_size, bool has_backfill) {
    const Scheduler& scheduler = cluster.simulator.scheduler;
    const std::int64_t start_live_count = get_position("live");
    const std::int64_t start_backfill_count = get_position("import");
    std::deque<std::pair<std::uint64_t, Duration>> send_times;  // By request id.
    std::vector<Duration> latencies;
    const auto record_acknowledgements = [&] {
      for (; !send_times.empty(); send_times.pop_front()) {
        const auto reply = gateway.replies.find(send_times.front().first);
        if (reply == gateway.replies.end() || reply->second.epoch > gateway.saved_epoch) break;
        EXPECT_EQ(reply->second.outcome, SubmitOutcome::kAccepted);
        latencies.push_back(scheduler.get_elapsed_time() - send_times.front().second);
      }
      return false;
    };
    for (Duration elapsed{}; elapsed < duration; elapsed += kLiveInterval) {
      if (live_batch_size > 0) {
        send_times.emplace_back(
            cluster.send_events(sent_live_count + 1, sent_live_count + live_batch_size,
                                kLiveIdOffset, "live"),
            scheduler.get_elapsed_time());
        sent_live_count += live_batch_size;
      }
      while (has_backfill && sent_backfill_count - get_position("import") <
                                 kBackfillBatchesInFlight * kBackfillBatchSize) {
        send_backfill();
      }
      EXPECT_FALSE(cluster.run_until(record_acknowledgements, kLiveInterval));
    }
    std::ranges::sort(latencies);
    const double seconds = std::chrono::duration<double>(duration).count();
    return {latencies.empty() ? Duration::max() : latencies[latencies.size() * 99 / 100],
            static_cast<double>(get_position("live") - start_live_count) / seconds,
            static_cast<double>(get_position("import") - start_backfill_count) / seconds};
  }

  // Returns once a part of one batch of backfill is committed.
  void start_divided_batch() {
    measure_load(50ms, 10, false);
    send_backfill();
    ASSERT_TRUE(cluster.run_until([&] { return get_position("import") > 0; }));
    ASSERT_LT(get_position("import"), kBackfillBatchSize / 2);
  }

  void expect_backfill_applied_once(std::int64_t event_count) {
    cluster.run_for(1s);
    std::vector<std::int64_t> ids;
    for (const std::int64_t id : cluster.get_storage().node_ids) {
      if (id > kBackfillIdOffset) ids.push_back(id - kBackfillIdOffset);
    }
    EXPECT_TRUE(ids == make_id_range(event_count)) << ids.size() << " events were applied";
  }

  TestCluster cluster{{.storage_count = 1, .partition_count = 1, .replica_count = 1},
                      {.min_epoch_interval_ms = 9}};
  FakeGateway& gateway = cluster.get_gateway();
  std::int64_t sent_live_count = 0;
  std::int64_t sent_backfill_count = 0;
  std::uint64_t last_backfill_id = 0;
};

TEST_F(BackfillTest, LiveLatencyAtMostDoublesWhileBackfillGetsMostOfTheSpareCapacity) {
  const Measurement alone = measure_load(1s, 1000, false);
  const Measurement start = measure_load(500ms, 1000, true);
  const Measurement beside = measure_load(1500ms, 1000, true);
  const double spare_rate = 1s / kApplyTime - alone.live_rate;
  RecordProperty("alone_p99_us", static_cast<int>(alone.live_p99 / 1us));
  RecordProperty("beside_p99_us", static_cast<int>(beside.live_p99 / 1us));
  RecordProperty("spare_percent", static_cast<int>(100 * beside.backfill_rate / spare_rate));
  EXPECT_LE(start.live_p99, 2 * alone.live_p99);
  EXPECT_LE(beside.live_p99, 2 * alone.live_p99);
  EXPECT_GE(beside.backfill_rate, 0.7 * spare_rate);
}

TEST_F(BackfillTest, LiveEventsDoNotWaitForTheBackfillOfTheirInterval) {
  const Measurement alone = measure_load(1s, 1000, false);
  measure_load(1s, 1000, true);
  const Epoch start_epoch = gateway.saved_epoch;
  const Measurement beside = measure_load(1500ms, 1000, true);
  EXPECT_NEAR(gateway.saved_epoch.value - start_epoch.value, 2 * (1500ms / 9ms), 20);
  EXPECT_LE(beside.live_p99, alone.live_p99 * 3 / 2);
  EXPECT_GE(beside.backfill_rate, 0.9 * (1s / kApplyTime - alone.live_rate));
}

TEST_F(BackfillTest, BackfillYieldsToLiveTrafficThatStartsLater) {
  EXPECT_GE(measure_load(1s, 0, true).backfill_rate, 0.9 * (1s / kApplyTime));
  // The backlog that the throttle has allowed drains, and the epoch interval shrinks again.
  measure_load(2500ms, 1000, true);
  const Measurement beside = measure_load(500ms, 1000, true);
  measure_load(1s, 1000, false);
  EXPECT_LE(beside.live_p99, 2 * measure_load(500ms, 1000, false).live_p99);
  EXPECT_GE(beside.backfill_rate, 0.7 * (1s / kApplyTime - beside.live_rate));
}

TEST_F(BackfillTest, BackfillGetsATenthBesideLiveTrafficThatExceedsTheCapacity) {
  cluster.settings.max_held_bytes = 1 << 30;
  measure_load(1s, 7500, true);
  const Measurement overload = measure_load(1s, 7500, true);
  const double share = overload.backfill_rate / (overload.backfill_rate + overload.live_rate);
  EXPECT_GE(share, 0.09);
  EXPECT_LE(share, 0.15);
}

TEST_F(BackfillTest, DividedBatchIsAnsweredWithItsLastPart) {
  start_divided_batch();
  const SubmitReply reply = cluster.wait_for_reply(last_backfill_id);
  EXPECT_EQ(reply.position, kBackfillBatchSize);
  EXPECT_EQ(reply.skipped_count, 0);
  expect_backfill_applied_once(kBackfillBatchSize);
}

TEST_F(BackfillTest, LiveBatchOfTheSameStreamFollowsTheLastPart) {
  start_divided_batch();
  const std::int64_t seq = kBackfillBatchSize + 1;
  EXPECT_EQ(
      cluster.wait_for_reply(cluster.send_events(seq, seq, kBackfillIdOffset, "import")).position,
      seq);
  expect_backfill_applied_once(seq);
}

TEST_F(BackfillTest, SchemaChangeFollowsTheLastPart) {
  start_divided_batch();
  Schema schema = gateway.catalog.schema;
  schema.labels.push_back({.name = "Card"});
  const SubmitReply reply = cluster.submit_command(ExtendSchema{schema});
  ASSERT_EQ(reply.outcome, SubmitOutcome::kAccepted);
  EXPECT_LE(cluster.wait_for_reply(last_backfill_id).epoch, reply.epoch);
}

TEST_F(BackfillTest, NextLeaderContinuesADividedBatch) {
  start_divided_batch();
  cluster.cut_power(*cluster.find_leader());
  cluster.wait_for_leader();
  sent_backfill_count = 0;
  send_backfill();
  const SubmitReply reply = cluster.wait_for_reply(last_backfill_id);
  EXPECT_EQ(reply.position, kBackfillBatchSize);
  EXPECT_THAT(reply.skipped_count, testing::AllOf(testing::Gt(0), testing::Lt(kBackfillBatchSize)));
  expect_backfill_applied_once(kBackfillBatchSize);
}

}  // namespace
}  // namespace epochgraph
