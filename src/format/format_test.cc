// Golden bytes of stored structs; those of version 1 were written by release 0.1.0. If a test
// fails, stored data can no longer be read: add a format version (docs/formats.md).
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "base/codec.h"
#include "format/position_slice.h"
#include "format/sequencer_files.h"
#include "format/storage_files.h"

namespace epochgraph::format {
namespace {

template <typename T>
void expect_encoding(const T& value, std::string_view expected_hex) {
  const std::string bytes = encode_to_string(value);
  EXPECT_EQ(absl::BytesToHexString(bytes), expected_hex);
  EXPECT_EQ(encode_to_string(*decode_from_string<T>(bytes)), bytes);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_from_string<T>(std::string_view(bytes).substr(0, size))) << size;
  }
}

TEST(GoldenBytesTest, SequencerFiles) {
  expect_encoding(StoredStateFile{{3, StoredVote{ServerId(2), 500}}, true}, "030102f4030001");
  expect_encoding(StoredLogRecord{3, {ServerId(1), ServerId(2)}, "entry"}, "0302010205656e747279");
  expect_encoding(
      StoredSnapshotFile{.index = 9, .term = 3, .voters = {ServerId(1)}, .state = "state"},
      "09030101057374617465");
  expect_encoding(StoredClockFile{.boot_id = "id", .offset_ms = -1, .time_ms = 2}, "0269640104");
  expect_encoding(
      StoredHistoryFile{{{Epoch(4), 5, 3, {}, {{"s", 7}}, {{"k", "v"}}}}, {{"s", 6}}, {{"k"}}},
      "0104050600010173070101"
      "6b010176"
      "01017306"
      "01016b00");
}

TEST(GoldenBytesTest, StorageFiles) {
  const StoredWalEpoch epoch{.previous = {Epoch(6), 7},
                             .position = {Epoch(8), 9},
                             .timestamp_ms = 10,
                             .is_digest_epoch = true,
                             .slices = {{PartitionId(4), "slice"}}};
  expect_encoding(StoredWalRecord{{PartitionId(4)}, Epoch(5), epoch},
                  "01040506070809140100010405736c696365");
  expect_encoding(StoredTopologyFile{Epoch(5), {.is_rebalancing = true}}, "05000001");
  expect_encoding(StoredCheckpointHeader{PartitionId(4), {Epoch(6), 7}}, "040607");
}

TEST(GoldenBytesTest, PositionSlice) {
  StoredPositionSlice slice{.last_events = {{"s", 5, 6}}};
  slice.mark_as_changed(PartitionId(65));
  EXPECT_TRUE(slice.is_changed(PartitionId(65)));
  EXPECT_FALSE(slice.is_changed(PartitionId(1)) || slice.is_changed(PartitionId(129)));
  expect_encoding(slice, "0200020101730506");
  slice.version = 2;
  slice.sums = {7};
  slice.offsets = {{"t", 8}};
  slice.metadata = {{"k", "v"}};
  slice.is_partial = true;
  expect_encoding(slice, "80000202000201017305060101070101740801016b01017601");
}

TEST(GoldenBytesTest, StreamState) {
  expect_encoding(
      StoredStreamState{
          .position = 2001, .first_hash = 5, .recent_hashes = {6}, .sampled_hashes = {7, 8}},
      "800002d10f01050106000000020700000008000000");
  expect_encoding(
      StoredStreamState{.position = 2001, .sampled_hashes = {7}, .block_checksums = {9}},
      "800003d10f000001070000000109000000");
  expect_encoding(StoredStreamState{.position = 2001, .sum = 9, .encoding_changes = {{7, 2}}},
                  "800004d10f000000000109010702");
}

TEST(StoredStreamStateTest, Version1HasOnlyRecentHashes) {
  // Position 2001, with the hashes 6, 7 and 8 of its last three events.
  const auto state = decode_from_string<StoredStreamState>(
      absl::HexStringToBytes("d10f010503060000000700000008000000"));
  EXPECT_THAT(state->recent_hashes, testing::ElementsAre(6, 7, 8));
  EXPECT_THAT(state->sampled_hashes, testing::IsEmpty());
}

TEST(StoredStreamStateTest, MoreHashesThanEventsAreMalformed) {
  for (const StoredStreamState& state :
       {StoredStreamState{.position = 1, .recent_hashes = {1, 2}},
        StoredStreamState{.position = 999, .sampled_hashes = {1}}}) {
    EXPECT_FALSE(decode_from_string<StoredStreamState>(encode_to_string(state)));
  }
}

}  // namespace
}  // namespace epochgraph::format
