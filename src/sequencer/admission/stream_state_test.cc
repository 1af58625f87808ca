#include <gmock/gmock.h>

#include "sequencer/admission/test_restore.h"
#include "sequencer/log/replicated_state.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

TEST(StreamStateTest, AnyThousandConsecutiveEventsIncludeAComparedOne) {
  StreamState original;
  original.append_records(make_records(1, 150'500));
  const StreamState stream = *decode_from_string<StreamState>(encode_to_string(original));
  EXPECT_EQ(stream.find_conflict(1, make_records(1, 150'500)), std::nullopt);
  const std::string different_records = make_records(-1000, -1);
  for (std::uint64_t first_seq = 2; first_seq < 150'000; first_seq += 333) {
    ASSERT_TRUE(stream.find_conflict(first_seq, different_records)) << first_seq;
  }
}

TEST(StreamStateTest, SamplesCoverTheLastBillionEventsInBoundedSpace) {
  constexpr std::uint64_t kPosition = 1'200'000'000;
  const format::StoredStreamState stored{
      .position = kPosition, .sampled_hashes = std::vector<EventHash>(kPosition / 1000)};
  StreamState stream = *decode_from_string<StreamState>(encode_to_string(stored));
  const std::string records = make_records(1, 1000);
  for (int count = 0; count < 200; ++count) stream.append_records(records);
  EXPECT_EQ(stream.find_conflict(kPosition + 1, records), std::nullopt);
  const std::uint64_t oldest_seq = stream.get_position() - StreamState::kSampledEventCount + 1;
  EXPECT_EQ(stream.find_conflict(oldest_seq, records), oldest_seq + 999);
  EXPECT_EQ(stream.find_conflict(2, records), std::nullopt);
  EXPECT_LT(encode_to_string(stream).size(), 4'500'000U);
}

TEST(StreamStateTest, OneDifferentEventInAWholeOldBlockIsFound) {
  // An upgrade in the middle of a block.
  StreamState old_stream;
  old_stream.append_records(make_records(1, 10'500));
  const std::string old_bytes = old_stream.encode_for_version(2);
  EXPECT_TRUE(old_bytes.starts_with(std::string_view("\x80\x00\x02", 3)));
  StreamState upgraded = *decode_from_string<StreamState>(old_bytes);
  upgraded.append_records(make_records(10'501, 1'200'300));
  const StreamState stream = *decode_from_string<StreamState>(encode_to_string(upgraded));

  EXPECT_EQ(stream.find_conflicting_block(1, make_records(1, 1'200'400)), std::nullopt);
  for (std::int64_t seq = 1502; seq < 120'000; seq += 333) {
    const std::int64_t first_seq = seq - 1001;
    const auto find_conflict = [&](std::int64_t id) {
      const std::string records = make_records(first_seq, seq - 1) + make_records(id, id) +
                                  make_records(seq + 1, seq + 999);
      return stream.find_conflict(first_seq, records) ||
             stream.find_conflicting_block(first_seq, records);
    };
    ASSERT_FALSE(find_conflict(seq)) << seq;
    ASSERT_TRUE(find_conflict(-1)) << seq;
  }
}

TEST(StreamStateTest, BlockWithoutAllHashesIsNotCompared) {
  StreamState stream;
  stream.append_records(make_records(1, 2000));
  stream.jump_to(5500);
  stream.append_records(make_records(5501, 1'200'000));
  EXPECT_EQ(stream.find_conflicting_block(1, make_records(-5999, 0)), std::nullopt);
  EXPECT_EQ(stream.find_conflicting_block(1, make_records(-6999, 0)), 6001U);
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
