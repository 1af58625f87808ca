// One step in the log of a topic partition.
#pragma once

#include "kafka/client/kafka_client.h"
#include "kafka/formats/source_message.h"
#include "kafka/state/halt_cause.h"
#include "kafka/state/source_records.h"

namespace epochgraph {

struct TopicEntry {
  enum class Kind : std::uint8_t { kMessage, kEndOfPartition, kError };

  Kind kind = Kind::kMessage;
  std::size_t partition = 0;
  // The end of a partition is past any trailing transaction markers and aborted messages.
  std::int64_t next_offset = 0;
  TimestampMs timestamp = 0;
  std::optional<std::string_view> value;  // Absent in a tombstone. Points into `buffer`.
  std::optional<std::string_view> key;    // Points into `buffer`.
  HeaderList headers;
  PartitionAnchor anchor;
  // At the first end of a partition that had no anchor: the last message before its start offset.
  std::optional<PartitionAnchor> preceding_anchor;
  Status status;  // Of kError.
  KafkaMessage::Buffer buffer{nullptr, nullptr};

  std::int64_t get_offset() const { return next_offset - (kind == Kind::kMessage ? 1 : 0); }
  SourceMessage get_source_message() const { return {key, value, timestamp, headers}; }
};

}  // namespace epochgraph
