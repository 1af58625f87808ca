#include "storage/log/preview_buffer.h"

#include <gtest/gtest.h>

namespace epochgraph::storage {
namespace {

class PreviewBufferTest : public testing::Test {
 protected:
  // Each character of `log` is the content of one epoch.
  static EpochPosition get_position(std::string_view log) {
    return {Epoch(log.size()), std::hash<std::string_view>()(log)};
  }
  void add_preview(std::string_view log) {
    const std::string records(1, log.back());
    buffer.add_preview({.previous = get_position(log.substr(0, log.size() - 1)),
                        .position = get_position(log),
                        .slices = {{PartitionId(), records}}});
  }
  std::string take_committed_records() {
    std::string records;
    for (const auto& preview : buffer.take_committed_previews())
      records += preview.epoch.slices.at(0).records;
    return records;
  }

  PreviewBuffer buffer;
};

TEST_F(PreviewBufferTest, ReleasesThePrefixOfACommit) {
  for (const char* log : {"a", "ab", "abc"}) add_preview(log);
  EXPECT_EQ(take_committed_records(), "");
  buffer.record_commit(get_position("ab"));
  EXPECT_EQ(take_committed_records(), "ab");
  EXPECT_EQ(take_committed_records(), "");
}

TEST_F(PreviewBufferTest, ReleasesAPreviewThatFollowsItsCommit) {
  buffer.record_commit(get_position("a"));
  buffer.record_commit(get_position("ab"));
  add_preview("a");
  EXPECT_EQ(take_committed_records(), "a");
}

TEST_F(PreviewBufferTest, NeverReleasesAReplacedEntry) {
  add_preview("a");
  buffer.record_commit(get_position("x"));
  EXPECT_EQ(take_committed_records(), "");
  add_preview("xy");
  buffer.record_commit(get_position("xy"));
  EXPECT_EQ(take_committed_records(), "y");
}

}  // namespace
}  // namespace epochgraph::storage
