// A client of one topic. It uses explicit offsets and joins no consumer group. The simulation
// implements the same interface.
// Threads: one at a time, and never the event loop's: every call and the destructor may block.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/time.h"
#include "kafka/client/fetch_sizer.h"
#include "kafka/formats/source_message.h"
#include "kafka/state/source_definition.h"

namespace epochgraph {

// A message, the end of a partition or an error. Destroy it before its client.
struct KafkaMessage {
  enum class Kind : std::uint8_t {
    kMessage,
    kEndOfPartition,
    kOffsetOutOfRange,  // Also for a leader epoch that ends before the offset.
    kBadCompression,
    kOtherError,
  };
  using Buffer = std::unique_ptr<void, void (*)(void*)>;

  Kind kind = Kind::kMessage;
  std::int64_t offset = 0;
  std::int32_t leader_epoch = -1;
  TimestampMs timestamp = 0;
  std::optional<std::string_view> value;
  std::optional<std::string_view> key;
  HeaderList headers;
  std::string_view error_text;
  Buffer buffer{nullptr, nullptr};  // Owns the bytes of the three views.
};

// Decides a partition's end: the last stable offset, or the high watermark.
enum class IsolationLevel : std::uint8_t { kReadCommitted, kReadUncommitted };

// The values are the timestamps with which ListOffsets requests these offsets.
enum class LogBoundary : std::int8_t { kEarliest = -2, kEnd = -1 };

using TopicSettings = std::map<std::string, std::string>;

struct TopicDescription {
  TopicIdentity identity;
  std::size_t partition_count = 0;
};

// One offset of a partition, including those that a consumer does not see.
struct LogRecord {
  enum class Kind : std::uint8_t { kMessage, kTransactionMarker, kEndOfPartition };

  Kind kind = Kind::kMessage;
  std::int64_t offset = 0;
  std::size_t value_size = 0;
  std::uint64_t fingerprint = 0;  // Of a message.
  TimestampMs timestamp = 0;      // Of a message.
};

inline constexpr Duration kKafkaRequestTimeout = 2s;

class KafkaClient {
 public:
  virtual ~KafkaClient() = default;

  // These ask the brokers. They fail with kNotFound if the topic does not exist, and otherwise with
  // kUnavailable.
  virtual Result<std::size_t> fetch_partition_count() = 0;
  virtual Result<TopicDescription> describe_topic() = 0;
  // Call after a metadata request. Empty if the brokers report none.
  virtual std::string fetch_cluster_id() = 0;
  // Asks the topic's replicas until they prove who leads each partition, and returns the partition
  // count. Later requests go to those leaders or their successors, so an end offset then covers
  // every message that was committed before this call.
  virtual Result<std::size_t> confirm_leaders() = 0;
  // Of the answers of the last confirm_leaders that succeeded.
  virtual const std::string& get_confirmed_topic_id() const = 0;
  // The topic's delete.retention.ms as confirm_leaders last read it. Absent if it never has.
  virtual std::optional<std::int64_t> get_tombstone_retention_ms() const = 0;
  // For a client that reads messages. See ElectionRules::trusts_in_sync_set.
  virtual void trust_in_sync_sets() = 0;
  // Afterwards confirm_leaders omits the partitions without a leader, and fetch_offsets gives 0 for
  // them.
  virtual void skip_leaderless_partitions() = 0;
  virtual bool is_leaderless(std::size_t partition) const = 0;
  virtual Result<PartitionOffsets> fetch_offsets(LogBoundary boundary,
                                                 std::size_t partition_count) = 0;
  // Of each partition's first message at or after `time`, or -1 if it has none.
  virtual Result<PartitionOffsets> find_offsets_at(TimestampMs time,
                                                   std::size_t partition_count) = 0;
  virtual Result<std::int64_t> fetch_offset(LogBoundary boundary, std::size_t partition) = 0;
  // Empty if the broker has no topic configuration. Fails with kForbidden without the permission.
  virtual Result<TopicSettings> fetch_topic_settings() = 0;

  // Lets librdkafka learn of newer leaders from the topic's replicas. Does not wait.
  virtual void refresh_leaders() = 0;

  // Each partition has a prefetch queue of its own, and is started at most once.
  virtual Status start_partition(std::size_t partition, std::int64_t offset) = 0;
  // The partition yields an error if the log's `leader_epoch` now ends before `offset`.
  virtual Status seek_partition(std::size_t partition, std::int64_t offset,
                                std::int32_t leader_epoch) = 0;
  // Returns nothing if nothing is prefetched.
  virtual std::optional<KafkaMessage> poll_message(std::size_t partition) = 0;
  // Returns early once a partition for which poll_message has returned nothing has a message.
  virtual void wait_for_messages(Duration timeout) = 0;
  // These two replace the four above. They need consume.callback.max.messages to be 1.
  virtual Status restart_record_scan(std::size_t partition, std::int64_t offset) = 0;
  // May return nothing before `timeout`.
  virtual Result<std::optional<LogRecord>> poll_record(std::size_t partition, Duration timeout) = 0;
  // librdkafka follows a new topic id or cluster id at the old offsets, and reports no error. This
  // is true before the first message of such another topic can be polled.
  virtual bool has_identity_changed() const = 0;
  // True if the client had a connection to a broker, and has none now. After metadata that lists no
  // broker, librdkafka never connects again.
  virtual bool is_disconnected() const = 0;
  // True if a connection was lost after the first start_partition, and one was opened afterwards.
  // The broker may have returned with another log, which librdkafka detects only by a higher leader
  // epoch. This is true before the first message of the new connection can be polled.
  virtual bool has_reconnected() const = 0;
  // With kReadCommitted.
  virtual std::uint64_t get_fetched_bytes(std::size_t partition) const = 0;
  // With kReadCommitted. Does not set message_bytes and partition_count.
  virtual FetchVolume get_fetch_volume() const = 0;
  virtual std::size_t count_prefetched_entries() const = 0;
  // Drains the handle's own event queue, which would otherwise grow during an outage.
  virtual void poll_events() = 0;
};

// Fails with kInvalidRequest if a property is refused or a credential cannot be loaded.
using KafkaClientFactory = std::function<Result<std::unique_ptr<KafkaClient>>(
    const SourceDefinition&, IsolationLevel, Duration request_timeout)>;

std::uint64_t compute_fingerprint(TimestampMs timestamp, std::string_view value);

// Replaces every byte that is not printable ASCII, so that a broker's text is safe in JSON and
// logs.
std::string sanitize_broker_text(std::string_view text);

}  // namespace epochgraph
