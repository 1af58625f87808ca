#include "tools/backup/backup_files.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "rpc/stream_state_messages.h"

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

}  // namespace
}  // namespace epochgraph
