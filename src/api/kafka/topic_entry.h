// One step in the log of a topic partition.
#pragma once

#include "api/kafka/kafka_client.h"
#include "api/kafka/source_message.h"
#include "api/kafka/source_records.h"
#include "model/event_parser.h"

namespace epochgraph {

// The evidence of a message's order. A session numbers its samples of the end offsets from 1.
struct MessageOrder {
  TimestampMs timestamp = 0;
  bool is_broker_time = false;       // The timestamp's type is LogAppendTime.
  std::uint64_t visible_sample = 0;  // The first that includes the message.
  std::uint64_t release_sample = 0;  // One that was requested after the message was known to exist.
};

struct TopicEntry {
  enum class Kind : std::uint8_t { kMessage, kEndOfPartition, kError };

  Kind kind = Kind::kMessage;
  std::size_t partition = 0;
  // The end of a partition is past any trailing transaction markers and aborted messages.
  std::int64_t next_offset = 0;
  TimestampMs timestamp = 0;
  std::optional<std::string_view> value;  // Absent in a tombstone. Points into `message`.
  std::optional<std::string_view> key;    // Points into `message`.
  PartitionAnchor anchor;
  // At the first end of a partition that had no anchor: the last message before its start offset.
  std::optional<PartitionAnchor> preceding_anchor;
  Status status;  // Of kError.
  KafkaMessage message;
  std::optional<EventBatch> cached_events;  // If the message was mapped for the merge.
  bool may_delete_node = false;             // Set by a merge of several partitions.
  MessageOrder order;
  // With allow_compaction: compaction has removed an unread message since the partition's last end.
  bool follows_removed_message = false;

  SourceMessage get_source_message() const { return {key, value, timestamp}; }
};

// In the reader, an error with this code halts the source, and any other is retried.
inline constexpr ErrorCode kHaltCode = ErrorCode::kDataLoss;

}  // namespace epochgraph
