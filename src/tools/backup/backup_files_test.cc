#include "tools/backup/backup_files.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "format/stored_stream_state.h"
#include "rpc/metadata/recovery_record.h"
#include "rpc/stream_state_messages.h"
#include "tools/backup/backup_shards.h"

namespace epochgraph {
namespace {

template <typename T>
std::string encode_to_hex(const T& value) {
  return absl::BytesToHexString(encode_to_string(value));
}

TEST(BackupFormatTest, SourceMetadataExtendsTheOlderEncodings) {
  EXPECT_EQ(encode_to_hex(ManifestExtension()), "");
  const ManifestExtension extension{.source_metadata = {{"k", "v"}}};
  EXPECT_EQ(encode_to_hex(extension), "00000001016b010176");
  const auto decoded = decode_from_string<ManifestExtension>(encode_to_string(extension));
  EXPECT_EQ(decoded->source_metadata.at(0).value, "v");

  EXPECT_EQ(encode_to_hex(StreamStateCursor{Epoch(7)}), "0700");
  EXPECT_EQ(encode_to_hex(StreamStateCursor{Epoch(7), {}, {"k"}}), "0700016b");
}

TEST(BackupFormatTest, StreamEpochFollowsTheSourceMetadata) {
  const ManifestExtension extension{.stream_epoch = Epoch(7)};
  EXPECT_EQ(encode_to_hex(extension), "0000000007");
  EXPECT_EQ(decode_from_string<ManifestExtension>(encode_to_string(extension))->stream_epoch,
            Epoch(7));
}

TEST(BackupFormatTest, ShardManifestIsUnchanged) {
  const WrittenFile file{{ExportSection::kEdges, PartitionId(3), 4, 5, 6}, 8, true};
  EXPECT_EQ(encode_to_hex(ShardManifest{Epoch(7), "t", {1, 2}, {file}}),
            "07017401020101030405060801");
}

TEST(BackupFormatTest, ManifestHasTheOldestVersionThatHoldsItsContents) {
  const BackupManifest plain{.schema_json = "{}"};
  EXPECT_EQ(plain.get_format_version(), 1U);

  BackupManifest manifest = plain;
  format::StoredStreamState state{.position = 1000, .block_checksums = {1}};
  manifest.streams = {{"s", state.position, encode_to_string(state)}};
  EXPECT_EQ(manifest.get_format_version(), 2U);
  state.sum = 1;
  manifest.streams[0].state = encode_to_string(state);
  EXPECT_EQ(manifest.get_format_version(), 3U);
  EXPECT_FALSE(manifest.uses_fourth_version_features());

  manifest = plain;
  manifest.add_file({.has_suppressions = true});
  EXPECT_EQ(manifest.get_format_version(), 3U);

  for (const std::string_view key : {kLossCausesKey, kUnprovenPositionsKey}) {
    manifest = plain;
    manifest.extension.source_metadata = {{std::string(key), ""}};
    EXPECT_EQ(manifest.get_format_version(), 3U);
    EXPECT_EQ(manifest.uses_fourth_version_features(), key == kUnprovenPositionsKey);
  }
}

}  // namespace
}  // namespace epochgraph
