#include "kafka/reader/quarantine.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

TEST(QuarantineTest, CountsEverySkippedMessageAcrossConsumers) {
  MetadataTable metadata;
  std::int64_t offset = 0;
  for (std::size_t consumer = 0; consumer < 6; ++consumer) {
    std::vector<SkippedMessage> messages(SkipRecorder::kMaxListedCount / 3);
    for (SkippedMessage& message : messages) message.offset = offset++;
    SkipRecorder recorder(metadata, "orders");
    for (const MetadataUpdate& update : recorder.record_messages(consumer % 2, messages, true))
      metadata.apply_update(update);
    EXPECT_EQ(count_quarantined_messages(metadata, "orders"), offset);
  }
  const auto entries = metadata.find_entries(make_quarantine_prefix("orders"));
  EXPECT_EQ(std::ranges::distance(entries), SkipRecorder::kMaxListedCount);
  EXPECT_TRUE(decode_quarantined_message(entries.front().second)->is_skipped());

  for (const MetadataUpdate& update : make_quarantine_removals(metadata, "orders"))
    metadata.apply_update(update);
  EXPECT_EQ(metadata.get_byte_count(), 0);
}

}  // namespace
}  // namespace epochgraph
