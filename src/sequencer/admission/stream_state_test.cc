#include <gmock/gmock.h>

#include "sequencer/admission/replay_check.h"
#include "sequencer/admission/test_restore.h"
#include "sequencer/log/replicated_state.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

StreamState reload_stream(const StreamState& stream, ClusterVersion version) {
  return *decode_from_string<StreamState>(stream.encode_for_version(version));
}

TEST(StreamStateTest, SumTermIsStable) { EXPECT_EQ(compute_sum_term(1, 2), 0xef30b01c2974aeebU); }

TEST(StreamStateTest, OlderFormatHasASumOnlyIfItHasEveryHash) {
  StreamState stream;
  stream.append_records(make_records(1, 150'000));
  const std::optional<std::uint64_t> sum = stream.find_prefix_sum(150'000);
  ASSERT_TRUE(sum);
  EXPECT_EQ(reload_stream(stream, 2).find_prefix_sum(150'000), sum);
  stream.limit_window(StreamState::kMinWindowSize);
  EXPECT_TRUE(stream.encode_for_version(3).starts_with(std::string_view("\x80\x00\x03", 3)));
  EXPECT_EQ(reload_stream(stream, 3).find_prefix_sum(150'000), std::nullopt);
  EXPECT_EQ(reload_stream(stream, 4).find_prefix_sum(150'000), sum);
}

TEST(StreamStateTest, StoredSampleProvesNothing) {
  const std::string records = make_records(1000, 1000);
  const format::StoredStreamState stored{
      .position = 1500, .sampled_hashes = {compute_event_hash(ByteReader(records).read_string())}};
  const StreamState stream = *decode_from_string<StreamState>(encode_to_string(stored));
  EXPECT_TRUE(is_uncompared_replay(compare_replay(stream, {"s", 1000, records}).get_error()));
}

TEST(StreamStateTest, BlockChecksumsAreDerivedAtAnUpgradeAndEndAtAJump) {
  StreamState stream;
  stream.append_records(make_records(1, 10'500));
  stream = reload_stream(stream, 2);
  stream.append_records(make_records(10'501, 150'000));
  stream.limit_window(StreamState::kMinWindowSize);
  EXPECT_TRUE(compare_replay(stream, {"s", 1001, make_records(1001, 12'000)}));
  stream.jump_to(150'500);
  stream.append_records(make_records(150'501, 300'000));
  stream.limit_window(StreamState::kMinWindowSize);
  EXPECT_FALSE(compare_replay(stream, {"s", 150'001, make_records(150'001, 151'000)}));
  EXPECT_TRUE(compare_replay(stream, {"s", 151'001, make_records(151'001, 152'000)}));
}

TEST(StreamStateTest, RestoredStreamRefusesOldDifferentEventsAndCountsSkippedOnes) {
  StreamState saved;
  saved.append_records(make_records(1, 150'000));
  TestCluster cluster;
  cluster.wait_for_leader();
  restore_positions(cluster, AdvancePositions{Epoch(), {{"s", 150'000, encode_to_string(saved)}}});
  EXPECT_EQ(get_error_code(cluster.submit_events(20'001, 21'000, 7)), ErrorCode::kSequenceConflict);
  EXPECT_EQ(cluster.submit_events(20'001, 21'000).skipped_count, 1000U);
  EXPECT_EQ(cluster.submit_events(149'998, 150'010).skipped_count, 3U);
  EXPECT_EQ(cluster.submit_events(150'011, 150'020).skipped_count, 0U);
}

TEST(CopyOnWriteMapTest, CopiesKeepTheirContents) {
  using Model = std::map<std::string, int>;
  std::vector<std::pair<CopyOnWriteMap<int>, Model>> versions(1);
  Random random(1);
  for (int step = 1; step <= 20'000; ++step) {
    if (step % 2000 == 0) versions.push_back(versions.back());
    auto& [map, model] = random.draw_bool(0.8) ? versions.back() : versions[step % versions.size()];
    const std::string key = std::to_string(random.draw_integer(0, 700));
    if (random.draw_bool(step / 7000 == 1 ? 1 : 0.1)) {
      map.erase_key(key);
      model.erase(key);
    } else {
      map.edit_value(key) += step;
      model[key] += step;
    }
    ASSERT_EQ(map.find_value(key) != nullptr, model.contains(key));
  }
  for (const auto& [map, model] : versions) {
    std::vector<Model::value_type> entries;
    map.visit_entries_from("3", [&](const std::string& key, int value) {
      entries.emplace_back(key, value);
      return true;
    });
    EXPECT_THAT(entries, testing::ElementsAreArray(model.lower_bound("3"), model.end()));
    EXPECT_EQ(map.get_size(), model.size());
  }
}

TEST(CopyOnWriteMapTest, CopyOfTheStateSharesEveryUnchangedStream) {
  ReplicatedState state;
  for (int index = 0; index < 10'000; ++index) state.streams.edit_value(std::to_string(index));
  const ReplicatedState copy = state;
  state.streams.edit_value("77").jump_to(5);
  std::vector<std::string> duplicated_names;
  copy.streams.visit_entries([&](const std::string& name, const StreamState& stream) {
    if (&stream != &state.get_stream(name)) duplicated_names.push_back(name);
  });
  EXPECT_THAT(duplicated_names, testing::ElementsAre("77"));
}

}  // namespace
}  // namespace epochgraph
