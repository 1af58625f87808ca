// The KafkaClient of a real process: one librdkafka handle.
#pragma once

#include <librdkafka/rdkafka.h>

#include <atomic>
#include <mutex>
#include <set>
#include <vector>

#include "io/file_descriptor.h"
#include "kafka/client/connection_tracker.h"
#include "kafka/client/kafka_client.h"
#include "kafka/client/leader_confirmation.h"

namespace epochgraph {

template <auto Destroy>
struct KafkaDeleter {
  void operator()(auto* object) const { Destroy(object); }
};

class LibrdkafkaClient final : public KafkaClient {
 public:
  // A KafkaClientFactory.
  static Result<std::unique_ptr<KafkaClient>> create_client(const SourceDefinition& definition,
                                                            IsolationLevel isolation_level,
                                                            Duration request_timeout);
  ~LibrdkafkaClient() override;

  Result<std::size_t> fetch_partition_count() override;
  Result<TopicDescription> describe_topic() override;
  std::string fetch_cluster_id() override;
  Result<std::size_t> confirm_leaders() override;
  const std::string& get_confirmed_topic_id() const override { return confirmed_topic_id_; }
  std::optional<std::int64_t> get_tombstone_retention_ms() const override {
    return tombstone_retention_ms_;
  }
  void trust_in_sync_sets() override { election_rules_.trusts_in_sync_set = true; }
  void skip_leaderless_partitions() override { skips_leaderless_partitions_ = true; }
  bool is_leaderless(std::size_t partition) const override {
    return leaderless_partitions_.contains(partition);
  }
  Result<PartitionOffsets> fetch_offsets(LogBoundary boundary,
                                         std::size_t partition_count) override;
  Result<PartitionOffsets> find_offsets_at(TimestampMs time, std::size_t partition_count) override;
  Result<std::int64_t> fetch_offset(LogBoundary boundary, std::size_t partition) override;
  Result<TopicSettings> fetch_topic_settings() override;
  void refresh_leaders() override;
  Status start_partition(std::size_t partition, std::int64_t offset) override;
  Status seek_partition(std::size_t partition, std::int64_t offset,
                        std::int32_t leader_epoch) override;
  std::optional<KafkaMessage> poll_message(std::size_t partition) override;
  void wait_for_messages(Duration timeout) override;
  Status restart_record_scan(std::size_t partition, std::int64_t offset) override;
  Result<std::optional<LogRecord>> poll_record(std::size_t partition, Duration timeout) override;
  bool has_identity_changed() const override { return has_identity_changed_; }
  bool is_disconnected() const override { return connections_.is_disconnected(); }
  bool has_reconnected() const override { return connections_.has_reconnected(); }
  std::uint64_t get_fetched_bytes(std::size_t partition) const override;
  FetchVolume get_fetch_volume() const override {
    return {batch_bytes_, oversized_count_, oversized_bytes_, 0,
            full_count_,  full_bytes_,      fetch_share_};
  }
  std::size_t count_prefetched_entries() const override;
  void poll_events() override;

 private:
  using Queue = std::unique_ptr<rd_kafka_queue_t, KafkaDeleter<rd_kafka_queue_destroy>>;
  using Event = std::unique_ptr<rd_kafka_event_t, KafkaDeleter<rd_kafka_event_destroy>>;

  LibrdkafkaClient(std::string topic_name, Duration request_timeout)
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
  std::optional<std::int64_t> tombstone_retention_ms_;
  bool has_settings_reply_ = false;
  bool are_settings_forbidden_ = false;
  std::chrono::steady_clock::time_point election_rules_expiry_;
  std::atomic<bool> has_identity_changed_ = false;
  ConnectionTracker connections_;
  mutable std::mutex fetched_bytes_mutex_;
  std::map<std::size_t, std::uint64_t> fetched_bytes_;  // By partition.
  std::uint64_t fetch_share_ = UINT64_MAX;              // The property max.partition.fetch.bytes.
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

}  // namespace epochgraph
