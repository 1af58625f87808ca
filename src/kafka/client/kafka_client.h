// One librdkafka handle for one topic. It uses explicit offsets and joins no consumer group.
// Threads: one at a time, and never the event loop's: every call and the destructor may block.
#pragma once

#include <librdkafka/rdkafka.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "io/file_descriptor.h"
#include "kafka/client/fetch_sizer.h"
#include "kafka/client/leader_confirmation.h"
#include "kafka/state/source_definition.h"

namespace epochgraph {

template <auto Destroy>
struct KafkaDeleter {
  void operator()(auto* object) const { Destroy(object); }
};
// A message, the end of a partition or an error. Destroy it before its client.
using KafkaMessage = std::unique_ptr<rd_kafka_message_t, KafkaDeleter<rd_kafka_message_destroy>>;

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
};

inline constexpr Duration kKafkaRequestTimeout = 2s;

class KafkaClient {
 public:
  // Fails with kInvalidRequest if librdkafka refuses a property or cannot load a credential.
  static Result<std::unique_ptr<KafkaClient>> create_client(
      const SourceDefinition& definition, IsolationLevel isolation_level,
      Duration request_timeout = kKafkaRequestTimeout);
  ~KafkaClient();

  // These ask the brokers. They fail with kNotFound if the topic does not exist, and otherwise with
  // kUnavailable.
  Result<std::size_t> fetch_partition_count();
  Result<TopicDescription> describe_topic();
  // Call after a metadata request. Empty if the brokers report none.
  std::string fetch_cluster_id();
  // Asks the topic's replicas until they prove who leads each partition, and returns the partition
  // count. Later requests go to those leaders or their successors, so an end offset then covers
  // every message that was committed before this call.
  Result<std::size_t> confirm_leaders();
  // Of the answers of the last confirm_leaders that succeeded.
  const std::string& get_confirmed_topic_id() const { return confirmed_topic_id_; }
  // For a client that reads messages. See ElectionRules::trusts_in_sync_set.
  void trust_in_sync_sets() { election_rules_.trusts_in_sync_set = true; }
  // Afterwards confirm_leaders omits the partitions without a leader, and fetch_offsets gives 0 for
  // them.
  void skip_leaderless_partitions() { skips_leaderless_partitions_ = true; }
  bool is_leaderless(std::size_t partition) const {
    return leaderless_partitions_.contains(partition);
  }
  Result<PartitionOffsets> fetch_offsets(LogBoundary boundary, std::size_t partition_count);
  Result<std::int64_t> fetch_offset(LogBoundary boundary, std::size_t partition);
  // Empty if the broker has no topic configuration. Fails with kForbidden without the permission.
  Result<TopicSettings> fetch_topic_settings();

  // Lets librdkafka learn of newer leaders from the topic's replicas. Does not wait.
  void refresh_leaders();

  // Each partition has a prefetch queue of its own, and is started at most once.
  Status start_partition(std::size_t partition, std::int64_t offset);
  // The partition yields an error if the log's `leader_epoch` now ends before `offset`.
  Status seek_partition(std::size_t partition, std::int64_t offset, std::int32_t leader_epoch);
  // Returns nullptr if nothing is prefetched.
  KafkaMessage poll_message(std::size_t partition);
  // Returns early once a partition for which poll_message has returned nullptr has a message.
  void wait_for_messages(Duration timeout);
  // These two replace the four above. They need consume.callback.max.messages to be 1.
  Status restart_record_scan(std::size_t partition, std::int64_t offset);
  // May return nothing before `timeout`.
  Result<std::optional<LogRecord>> poll_record(std::size_t partition, Duration timeout);
  // librdkafka follows a new topic id or cluster id at the old offsets, and reports no error. This
  // is true before the first message of such another topic can be polled.
  bool has_identity_changed() const { return has_identity_changed_; }
  // With kReadCommitted. Does not set message_bytes and partition_count.
  FetchVolume get_fetch_volume() const {
    return {batch_bytes_, oversized_count_, oversized_bytes_, 0,
            full_count_,  full_bytes_,      fetch_share_};
  }
  std::size_t count_prefetched_entries() const;
  // Drains the handle's own event queue, which would otherwise grow during an outage.
  void poll_events();

 private:
  using Queue = std::unique_ptr<rd_kafka_queue_t, KafkaDeleter<rd_kafka_queue_destroy>>;
  using Event = std::unique_ptr<rd_kafka_event_t, KafkaDeleter<rd_kafka_event_destroy>>;

  KafkaClient(std::string topic_name, Duration request_timeout)
      : topic_name_(std::move(topic_name)), timeout_ms_(static_cast<int>(request_timeout / 1ms)) {}
  static void record_error(rd_kafka_t* handle, int error, const char* reason, void* client);
  static void handle_log_line(const rd_kafka_t* handle, int level, const char* facility,
                              const char* text);
  Error make_request_error(std::string_view subject, rd_kafka_resp_err_t error);
  // The result's opaque value is `broker_id`.
  void send_admin_request(std::int32_t broker_id, rd_kafka_queue_t* queue,
                          const auto& send_request);
  void send_describe_topic(rd_kafka_AdminOptions_t* options, rd_kafka_queue_t* queue);
  void request_leadership(std::int32_t broker_id, rd_kafka_queue_t* queue);
  void update_election_rules();
  Result<std::size_t> poll_replicas(std::chrono::steady_clock::time_point deadline);
  // Calls send_request(options, queue) for the broker `live_broker_id_`, and waits for the result.
  // The event is null if the broker does not implement the request.
  Result<Event> run_admin_request(std::string_view subject, const auto& send_request);

  const std::string topic_name_;
  const int timeout_ms_;
  // The newest cause of a connection failure since the last successful request. librdkafka's
  // results name only the symptom, such as a timeout.
  std::string connection_error_;
  std::int32_t live_broker_id_ = -1;       // A partition's leader, as of fetch_partition_count.
  std::set<std::int32_t> replica_ids_;     // The live brokers with a replica, as last reported.
  std::set<std::int32_t> responsive_ids_;  // The brokers that answered the last poll_replicas.
  bool skips_leaderless_partitions_ = false;
  std::set<std::size_t> leaderless_partitions_;  // As of confirm_leaders.
  std::string confirmed_topic_id_;
  ElectionRules election_rules_;
  bool has_settings_reply_ = false;
  bool are_settings_forbidden_ = false;
  std::chrono::steady_clock::time_point election_rules_expiry_;
  std::atomic<bool> has_identity_changed_ = false;
  std::uint64_t fetch_share_ = UINT64_MAX;  // The property max.partition.fetch.bytes.
  std::atomic<std::uint64_t> batch_bytes_ = 0;
  std::atomic<std::uint64_t> oversized_count_ = 0;
  std::atomic<std::uint64_t> oversized_bytes_ = 0;
  std::atomic<std::uint64_t> full_count_ = 0;
  std::atomic<std::uint64_t> full_bytes_ = 0;
  FileDescriptor message_event_;  // An eventfd.
  std::unique_ptr<rd_kafka_t, KafkaDeleter<rd_kafka_destroy>> handle_;
  std::unique_ptr<rd_kafka_topic_t, KafkaDeleter<rd_kafka_topic_destroy>> topic_;
  std::vector<Queue> partition_queues_;  // Null for a partition that is not started.
  // For each scanned partition, librdkafka's position: the offset after the last polled record.
  std::map<std::int32_t, std::int64_t> scan_positions_;
};

// Of the timestamp and the value.
std::uint64_t compute_fingerprint(const rd_kafka_message_t& message);

// Replaces every byte that is not printable ASCII, so that a broker's text is safe in JSON and
// logs.
std::string sanitize_broker_text(std::string_view text);

}  // namespace epochgraph
