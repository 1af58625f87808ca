#include "tests/simulation/kafka/simulated_topic.h"

#include <algorithm>
#include <deque>

#include "io/thread_runtime.h"
#include "simulator/random.h"

namespace epochgraph::simulation {
namespace {

using RecordKind = TopicRecord::Kind;

KafkaMessage copy_message(const TopicRecord& record, std::int64_t offset) {
  KafkaMessage message{
      .offset = offset, .leader_epoch = record.leader_epoch, .timestamp = record.timestamp};
  if (!record.value) return message;
  auto value = std::make_unique<std::string>(*record.value);
  message.value = *value;
  message.buffer = {value.release(), [](void* text) { delete static_cast<std::string*>(text); }};
  return message;
}

class SimulatedKafkaClient final : public KafkaClient {
 public:
  SimulatedKafkaClient(SimulatedTopic& topic, ServerId gateway, IsolationLevel isolation_level,
                       Duration request_timeout)
      : topic_(topic),
        gateway_(gateway),
        isolation_level_(isolation_level),
        request_timeout_(request_timeout) {}

  Result<std::size_t> fetch_partition_count() override {
    RETURN_IF_ERROR(wait_for_brokers([] { return true; }));
    return delay_reply(topic_.partitions.size());
  }
  Result<TopicDescription> describe_topic() override {
    RETURN_IF_ERROR(wait_for_brokers([] { return true; }));
    described_topic_id_ = topic_.id;
    return delay_reply(TopicDescription{{fetch_cluster_id(), topic_.id}, topic_.partitions.size()});
  }
  std::string fetch_cluster_id() override { return "simulated"; }

  Result<std::size_t> confirm_leaders() override {
    RETURN_IF_ERROR(wait_for_brokers([&] {
      return skips_leaderless_partitions_ ||
             std::ranges::all_of(topic_.partitions, &TopicPartition::has_leader);
    }));
    leaderless_partitions_.clear();
    for (std::size_t index = 0; index < topic_.partitions.size(); ++index) {
      if (!topic_.partitions[index].has_leader) leaderless_partitions_.insert(index);
    }
    confirmed_topic_id_ = topic_.id;
    return delay_reply(topic_.partitions.size());
  }
  const std::string& get_confirmed_topic_id() const override { return confirmed_topic_id_; }
  std::optional<std::int64_t> get_tombstone_retention_ms() const override {
    return topic_.tombstone_retention / 1ms;
  }
  void skip_leaderless_partitions() override { skips_leaderless_partitions_ = true; }
  bool is_leaderless(std::size_t partition) const override {
    return leaderless_partitions_.contains(partition);
  }

  Result<PartitionOffsets> fetch_offsets(LogBoundary boundary,
                                         std::size_t partition_count) override {
    PartitionOffsets offsets(partition_count);
    for (std::size_t index = 0; index < partition_count; ++index) {
      const Result<std::int64_t> offset =
          is_leaderless(index) ? std::int64_t{0} : fetch_offset(boundary, index);
      RETURN_IF_ERROR(offset);
      offsets[index] = *offset;
    }
    return offsets;
  }
  Result<PartitionOffsets> find_offsets_at(TimestampMs, std::size_t) override {
    return make_error(ErrorCode::kInvalidRequest, "the simulated topic has no index of times");
  }
  Result<std::int64_t> fetch_offset(LogBoundary boundary, std::size_t partition) override {
    RETURN_IF_ERROR(wait_for_brokers([&] { return is_readable(partition); }));
    const TopicPartition& log = topic_.partitions[partition];
    return delay_reply(boundary == LogBoundary::kEarliest ? log.earliest_offset
                                                          : get_end_offset(log));
  }
  Result<TopicSettings> fetch_topic_settings() override {
    RETURN_IF_ERROR(fetch_partition_count());
    return TopicSettings{{"cleanup.policy", topic_.is_compacted ? "compact" : "delete"},
                         {"delete.retention.ms", std::to_string(topic_.tombstone_retention / 1ms)}};
  }

  Status start_partition(std::size_t partition, std::int64_t offset) override {
    return seek_partition(partition, offset, -1);
  }
  Status seek_partition(std::size_t partition, std::int64_t offset,
                        std::int32_t leader_epoch) override {
    fetchers_[partition] = {offset, leader_epoch};
    return {};
  }
  std::optional<KafkaMessage> poll_message(std::size_t partition) override {
    std::deque<KafkaMessage>& queue = fetchers_.at(partition).queue;
    if (queue.empty()) return std::nullopt;
    KafkaMessage message = std::move(queue.front());
    queue.pop_front();
    return message;
  }
  void wait_for_messages(Duration timeout) override {
    const Duration latency = random_.draw_duration(1ms, 40ms + topic_.max_latency);
    get_thread_runtime().sleep_for(std::min(latency, timeout));
    for (auto& [partition, fetcher] : fetchers_) {
      if (latency <= timeout && is_readable(partition) &&
          fetch_generation_ == topic_.fetch_generation)
        fetch_records(topic_.partitions[partition], fetcher);
    }
  }

  Status restart_record_scan(std::size_t partition, std::int64_t offset) override {
    return start_partition(partition, offset);
  }
  Result<std::optional<LogRecord>> poll_record(std::size_t partition, Duration timeout) override {
    const Result<std::optional<LogRecord>> record =
        is_readable(partition) ? scan_record(partition) : std::optional<LogRecord>();
    if (record && !*record) get_thread_runtime().sleep_for(timeout);
    return record;
  }

  bool has_identity_changed() const override { return has_identity_changed_; }
  bool is_disconnected() const override { return !is_connected(); }
  bool has_reconnected() const override { return false; }
  std::uint64_t get_fetched_bytes(std::size_t partition) const override {
    return fetchers_.contains(partition) ? fetchers_.at(partition).offset : 0;
  }
  FetchVolume get_fetch_volume() const override { return {}; }
  std::size_t count_prefetched_entries() const override { return 0; }
  void trust_in_sync_sets() override {}
  void refresh_leaders() override {}
  void poll_events() override {}

 private:
  struct Fetcher {
    std::int64_t offset = 0;
    std::int32_t leader_epoch = -1;  // Of the last fetched record, or as given to the seek.
    std::int64_t reported_end_offset = -1;
    std::deque<KafkaMessage> queue;

    bool is_in_range(const TopicPartition& log) const {
      return offset >= log.earliest_offset && offset <= log.get_end_offset() &&
             (leader_epoch < 0 || offset == 0 ||
              log.records[offset - 1].leader_epoch <= leader_epoch);
    }
    bool mark_end_as_reported() { return std::exchange(reported_end_offset, offset) != offset; }
  };

  bool is_connected() const { return !topic_.disconnected_gateways.contains(gateway_); }
  bool is_readable(std::size_t partition) const {
    return is_connected() && topic_.partitions[partition].has_leader;
  }
  std::int64_t get_end_offset(const TopicPartition& log) const {
    if (isolation_level_ == IsolationLevel::kReadUncommitted) return log.get_end_offset();
    return log.open_transaction_offset.value_or(log.get_end_offset());
  }

  void sleep_for_latency() {
    get_thread_runtime().sleep_for(random_.draw_duration(0ms, topic_.max_latency));
  }
  template <typename Reply>
  Reply delay_reply(Reply reply) {
    sleep_for_latency();
    return reply;
  }
  Status wait_for_brokers(absl::FunctionRef<bool()> can_answer) {
    ThreadRuntime& runtime = get_thread_runtime();
    const MonotonicTime deadline = runtime.get_time() + request_timeout_;
    for (sleep_for_latency(); runtime.get_time() < deadline; runtime.sleep_for(100ms)) {
      if (is_connected() && can_answer()) return {};
    }
    return make_error(ErrorCode::kUnavailable, "a request to the brokers has timed out");
  }

  void fetch_records(TopicPartition& log, Fetcher& fetcher) {
    has_identity_changed_ |= described_topic_id_ != topic_.id;
    if (!fetcher.is_in_range(log))
      return fetcher.queue.push_back({KafkaMessage::Kind::kOffsetOutOfRange, fetcher.offset});
    const std::int64_t end_offset = get_end_offset(log);
    for (auto count = random_.draw_integer(1, 50); count > 0 && fetcher.offset < end_offset;
         --count, ++fetcher.offset) {
      const TopicRecord& record = log.records[fetcher.offset];
      fetcher.leader_epoch = record.leader_epoch;
      if (record.kind == RecordKind::kMessage)
        fetcher.queue.push_back(copy_message(record, fetcher.offset));
    }
    log.first_unfetched_offset = std::max(log.first_unfetched_offset, fetcher.offset);
    if (fetcher.offset == end_offset && fetcher.mark_end_as_reported())
      fetcher.queue.push_back({KafkaMessage::Kind::kEndOfPartition, end_offset});
  }

  Result<std::optional<LogRecord>> scan_record(std::size_t partition) {
    const TopicPartition& log = topic_.partitions[partition];
    Fetcher& fetcher = fetchers_.at(partition);
    if (!fetcher.is_in_range(log))
      return make_error(ErrorCode::kUnavailable, "offset {} is out of range", fetcher.offset);
    while (fetcher.offset < log.get_end_offset()) {
      ++topic_.scanned_record_count;
      const std::int64_t offset = fetcher.offset++;
      const TopicRecord& record = log.records[offset];
      if (record.kind == RecordKind::kCompacted) continue;
      if (record.kind == RecordKind::kTransactionMarker)
        return std::optional(LogRecord{LogRecord::Kind::kTransactionMarker, offset});
      const std::string value = record.value.value_or("");
      return std::optional(LogRecord{LogRecord::Kind::kMessage, offset, value.size(),
                                     compute_fingerprint(record.timestamp, value),
                                     record.timestamp});
    }
    if (!fetcher.mark_end_as_reported()) return std::optional<LogRecord>();
    return std::optional(LogRecord{LogRecord::Kind::kEndOfPartition, fetcher.offset});
  }

  SimulatedTopic& topic_;
  const ServerId gateway_;
  const IsolationLevel isolation_level_;
  const Duration request_timeout_;
  const std::uint64_t fetch_generation_ = topic_.fetch_generation;
  Random random_{get_thread_runtime().generate_random()};
  bool skips_leaderless_partitions_ = false;
  std::set<std::size_t> leaderless_partitions_;
  std::string confirmed_topic_id_;
  std::string described_topic_id_;
  bool has_identity_changed_ = false;
  std::map<std::size_t, Fetcher> fetchers_;
};

}  // namespace

KafkaClientFactory make_client_factory(SimulatedTopic& topic, ServerId gateway) {
  return [&topic, gateway](const SourceDefinition&, IsolationLevel level, Duration timeout) {
    return std::unique_ptr<KafkaClient>(
        std::make_unique<SimulatedKafkaClient>(topic, gateway, level, timeout));
  };
}

}  // namespace epochgraph::simulation
