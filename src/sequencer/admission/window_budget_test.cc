#include "sequencer/admission/window_budget.h"

#include <gmock/gmock.h>

#include "sequencer/admission/batch_queue.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

constexpr std::uint64_t kMinSize = StreamState::kMinWindowSize;

std::string make_noops(std::uint64_t count) {
  std::string noop;
  append_record({}, noop);
  std::string records;
  while (records.size() < count * noop.size()) records += noop;
  return records;
}

void apply_entry(EpochEntry entry, ReplicatedState& state) {
  entry.epoch = state.position.epoch + 1;
  entry.timestamp = state.timestamp + 1;
  state.apply_entry(entry, "");
}

EpochEntry make_budget_entry(std::int64_t budget_bytes) {
  return {.metadata = {{std::string(kWindowBudgetKey), std::to_string(budget_bytes)}}};
}

TEST(WindowBudgetTest, EvictionKeepsTheBudgetAndTheMinimumWhereverASnapshotIsTaken) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    ReplicatedState state{.catalog = std::make_shared<const Catalog>()};
    ReplicatedState reloaded = state;
    bool has_evicted = false;
    for (int step = 0; step < 40; ++step) {
      const std::string name = std::to_string(random.draw_integer(0, 3));
      const std::uint64_t event_count = random.draw_integer(1, 60'000);
      const std::string records = make_noops(event_count);
      EpochEntry entry;
      if (step % 8 == 0) entry = make_budget_entry(random.draw_integer(1'700'000, 3'000'000));
      entry.batches = {{.stream = name,
                        .last_position = state.get_stream(name).get_position() + event_count,
                        .records = records}};
      apply_entry(entry, state);
      apply_entry(entry, reloaded);
      if (random.draw_bool(0.2))
        reloaded = *decode_from_string<ReplicatedState>(encode_to_string(reloaded));
      ASSERT_LE(state.stream_bytes, state.get_window_budget());
      state.streams.visit_entries([&](const std::string&, const StreamState& stream) {
        EXPECT_GE(stream.get_window_size(), std::min(stream.get_position(), kMinSize));
        has_evicted = has_evicted || stream.get_window_size() < stream.get_position();
      });
    }
    EXPECT_TRUE(has_evicted);
    EXPECT_TRUE(encode_to_string(state) == encode_to_string(reloaded));
  }
}

TEST(WindowBudgetTest, UncommittedBatchesCountAndAFullWindowIsNeverThrottled) {
  ReplicatedState state{.catalog = std::make_shared<const Catalog>()};
  apply_entry(make_budget_entry(500'000), state);
  const SequencerSettings settings;
  const PendingMetadata metadata(state);
  BatchQueue queue(state, settings, metadata);
  const auto is_admitted = [&](const std::string& stream, std::uint64_t event_count) {
    const std::uint64_t position = queue.get_position(stream);
    queue.add_batch({ServerId(1)},
                    {.timeout = 1s,
                     .stream = stream,
                     .previous_position = position,
                     .last_position = position + event_count,
                     .records = make_noops(event_count)},
                    {});
    queue.check_batches();
    return queue.admit_batch({}).has_value();
  };
  EXPECT_TRUE(is_admitted("a", kMinSize));
  EXPECT_FALSE(is_admitted("b", 20'000));
  EXPECT_EQ(get_error_code(queue.take_replies().at(0).reply), ErrorCode::kThrottled);
  EXPECT_TRUE(is_admitted("a", kMinSize));
  apply_entry(
      {.batches = {{.stream = "a", .last_position = kMinSize, .records = make_noops(kMinSize)}}},
      state);
  queue.handle_commit("a");
  EXPECT_FALSE(is_admitted("b", 20'000));
  EXPECT_TRUE(is_admitted("b", 10'000));
}

}  // namespace
}  // namespace epochgraph
