#include "kafka/client/librdkafka_client.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <syslog.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <functional>
#include <limits>
#include <span>
#include <thread>

#include "base/text.h"
#include "kafka/state/client_properties.h"

namespace epochgraph {
namespace {

using ErrorBuffer = std::array<char, 512>;
using PartitionList = std::unique_ptr<rd_kafka_topic_partition_list_t,
                                      KafkaDeleter<rd_kafka_topic_partition_list_destroy>>;

constexpr Duration kConfirmationRetryDelay = 20ms;
constexpr Duration kElectionRulesLifetime = 10s;

// The id of every topic before Kafka 2.8, and of a topic whose metadata has not arrived.
constexpr std::string_view kZeroTopicId = "AAAAAAAAAAAAAAAAAAAAAA";

// Kafka's own tools print the URL-safe alphabet.
std::string format_topic_id(const rd_kafka_Uuid_t* id) {
  const char* text = rd_kafka_Uuid_base64str(id);
  return text == kZeroTopicId ? "" : absl::StrReplaceAll(text, {{"+", "-"}, {"/", "_"}});
}

bool is_topic_id_change(std::string_view log_line) {
  constexpr std::string_view kMarker = " changed id from ";
  const std::size_t index = log_line.find(kMarker);
  return index != std::string_view::npos &&
         !log_line.substr(index + kMarker.size()).starts_with(kZeroTopicId);
}

struct FetchedBatches {
  std::size_t partition = 0;
  std::uint64_t byte_count = 0;
};

// One partition's part of a fetch response. Has no bytes for any other line.
FetchedBatches parse_fetched_batches(std::string_view log_line, std::string_view size_label) {
  const std::size_t index = log_line.find(size_label);
  FetchedBatches batches;
  if (index == std::string_view::npos) return batches;
  std::from_chars(log_line.begin() + (log_line.rfind('[', index) + 1), log_line.end(),
                  batches.partition);
  std::from_chars(log_line.begin() + index + size_label.size(), log_line.end(), batches.byte_count);
  return batches;
}

// Negative before the first record.
std::int64_t read_position(rd_kafka_t* handle, const std::string& topic, std::int32_t partition) {
  const PartitionList list(rd_kafka_topic_partition_list_new(1));
  const rd_kafka_topic_partition_t* entry =
      rd_kafka_topic_partition_list_add(list.get(), topic.c_str(), partition);
  rd_kafka_position(handle, list.get());
  return entry->offset;
}

// Returns nullptr unless `event` describes one topic.
const rd_kafka_TopicDescription_t* find_topic_description(rd_kafka_event_t* event) {
  if (rd_kafka_event_error(event) != RD_KAFKA_RESP_ERR_NO_ERROR) return nullptr;
  std::size_t count = 0;
  const rd_kafka_TopicDescription_t** topics =
      rd_kafka_DescribeTopics_result_topics(rd_kafka_event_DescribeTopics_result(event), &count);
  return count == 1 && rd_kafka_TopicDescription_error(*topics) == nullptr ? *topics : nullptr;
}

// Also adds the live ones to `live_ids`. A broker that the controller has fenced has no host.
std::vector<std::int32_t> list_brokers(const rd_kafka_TopicPartitionInfo_t* partition,
                                       const auto& get_nodes, std::set<std::int32_t>& live_ids) {
  std::size_t count = 0;
  const rd_kafka_Node_t** nodes = get_nodes(partition, &count);
  std::vector<std::int32_t> ids;
  for (const rd_kafka_Node_t* node : std::span(nodes, count)) {
    ids.push_back(rd_kafka_Node_id(node));
    if (rd_kafka_Node_host(node) != nullptr) live_ids.insert(ids.back());
  }
  return ids;
}

// Also adds the live replicas to `replica_ids`.
TopicLeadership convert_leadership(const rd_kafka_TopicDescription_t* topic,
                                   std::set<std::int32_t>& replica_ids) {
  std::size_t count = 0;
  const rd_kafka_TopicPartitionInfo_t** partitions =
      rd_kafka_TopicDescription_partitions(topic, &count);
  TopicLeadership leadership(count);
  std::set<std::int32_t> live_ids;
  for (const rd_kafka_TopicPartitionInfo_t* partition : std::span(partitions, count)) {
    const auto index = static_cast<std::size_t>(rd_kafka_TopicPartitionInfo_partition(partition));
    const rd_kafka_Node_t* leader = rd_kafka_TopicPartitionInfo_leader(partition);
    if (index >= count || leader == nullptr) continue;
    leadership[index] = {rd_kafka_Node_id(leader),
                         list_brokers(partition, rd_kafka_TopicPartitionInfo_isr, live_ids),
                         list_brokers(partition, rd_kafka_TopicPartitionInfo_replicas, live_ids)};
    std::ranges::copy_if(leadership[index].replica_ids,
                         std::back_inserter(leadership[index].offline_ids),
                         [&](std::int32_t id) { return !live_ids.contains(id); });
  }
  replica_ids.merge(live_ids);
  return leadership;
}

KafkaMessage::Kind classify_message(rd_kafka_resp_err_t error) {
  switch (error) {
    case RD_KAFKA_RESP_ERR_NO_ERROR:
      return KafkaMessage::Kind::kMessage;
    case RD_KAFKA_RESP_ERR__PARTITION_EOF:
      return KafkaMessage::Kind::kEndOfPartition;
    case RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET:
      return KafkaMessage::Kind::kOffsetOutOfRange;
    case RD_KAFKA_RESP_ERR__BAD_COMPRESSION:
      return KafkaMessage::Kind::kBadCompression;
    default:
      return KafkaMessage::Kind::kOtherError;
  }
}

std::vector<MessageHeader> list_headers(void* message) {
  rd_kafka_headers_t* native = nullptr;
  const rd_kafka_resp_err_t error =
      rd_kafka_message_headers(static_cast<rd_kafka_message_t*>(message), &native);
  if (error == RD_KAFKA_RESP_ERR__NOENT) return {};
  if (error != RD_KAFKA_RESP_ERR_NO_ERROR)
    throw_error(ErrorCode::kInvalidEvent, "the headers are malformed");
  std::vector<MessageHeader> headers;
  const char* name = nullptr;
  const void* value = nullptr;
  std::size_t size = 0;
  while (rd_kafka_header_get_all(native, headers.size(), &name, &value, &size) ==
         RD_KAFKA_RESP_ERR_NO_ERROR) {
    headers.push_back({name});
    if (value != nullptr) headers.back().value.emplace(static_cast<const char*>(value), size);
  }
  return headers;
}

}  // namespace

Result<std::unique_ptr<KafkaClient>> LibrdkafkaClient::create_client(
    const SourceDefinition& definition, IsolationLevel isolation_level, Duration request_timeout) {
  std::unique_ptr<LibrdkafkaClient> client(new LibrdkafkaClient(definition.topic, request_timeout));
  client->message_event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!client->message_event_.is_open()) return make_system_error("create", "an eventfd");
  ClientProperties properties = build_client_properties(definition);
  properties["debug"] = "broker";  // For ConnectionTracker.
  if (isolation_level == IsolationLevel::kReadUncommitted) {
    properties["isolation.level"] = "read_uncommitted";
  } else {
    properties["debug"] += ",topic,msg";  // For is_topic_id_change and parse_fetched_batches.
  }
  if (const auto share = properties.find("max.partition.fetch.bytes"); share != properties.end())
    std::ignore = absl::SimpleAtoi(share->second, &client->fetch_share_);
  std::unique_ptr<rd_kafka_conf_t, KafkaDeleter<rd_kafka_conf_destroy>> config(rd_kafka_conf_new());
  ErrorBuffer error{};
  for (const auto& [name, value] : properties) {
    if (rd_kafka_conf_set(config.get(), name.c_str(), value.c_str(), error.data(), error.size()) !=
        RD_KAFKA_CONF_OK) {
      return make_error(ErrorCode::kInvalidRequest, "property {}: {}", quote_text(name),
                        is_secret_property(name) ? "invalid" : sanitize_broker_text(error.data()));
    }
  }
  rd_kafka_conf_set_opaque(config.get(), client.get());
  rd_kafka_conf_set_error_cb(config.get(), record_error);
  rd_kafka_conf_set_log_cb(config.get(), handle_log_line);
  client->handle_.reset(rd_kafka_new(RD_KAFKA_CONSUMER, config.get(), error.data(), error.size()));
  if (!client->handle_) {
    return make_error(ErrorCode::kInvalidRequest, "cannot create the Kafka client: {}",
                      sanitize_broker_text(error.data()));
  }
  std::ignore = config.release();  // The handle owns it now.
  client->topic_.reset(
      rd_kafka_topic_new(client->handle_.get(), definition.topic.c_str(), nullptr));
  if (!client->topic_) return client->make_request_error("a handle", rd_kafka_last_error());
  return std::unique_ptr<KafkaClient>(std::move(client));
}

LibrdkafkaClient::~LibrdkafkaClient() {
  for (std::int32_t partition = 0; partition < std::ssize(partition_queues_); ++partition) {
    if (partition_queues_[partition]) rd_kafka_consume_stop(topic_.get(), partition);
  }
  for (const auto& [partition, position] : scan_positions_)
    rd_kafka_consume_stop(topic_.get(), partition);
}

// Runs inside poll_events.
void LibrdkafkaClient::record_error(rd_kafka_t* /*handle*/, int error, const char* reason,
                                    void* client) {
  std::string& connection_error = static_cast<LibrdkafkaClient*>(client)->connection_error_;
  if (error != RD_KAFKA_RESP_ERR__ALL_BROKERS_DOWN || connection_error.empty()) {
    connection_error = sanitize_broker_text(reason);
  }
}

// Runs on librdkafka's threads. A source's status and its own log lines report each cause once;
// librdkafka repeats it.
void LibrdkafkaClient::handle_log_line(const rd_kafka_t* handle, int level, const char* facility,
                                       const char* text) {
  LibrdkafkaClient& client = *static_cast<LibrdkafkaClient*>(rd_kafka_opaque(handle));
  client.connections_.handle_log_line(text);
  if (is_topic_id_change(text) ||
      (level < LOG_DEBUG && std::string_view(facility) == "CLUSTERID")) {
    client.has_identity_changed_ = true;
  }
  // A scan for a transaction marker is progress, but says nothing about the compression ratio.
  if (const auto [partition, byte_count] = parse_fetched_batches(text, "] scan size ");
      byte_count > 0) {
    const std::lock_guard lock(client.fetched_bytes_mutex_);
    client.fetched_bytes_[partition] += byte_count;
  }
  if (const auto [partition, byte_count] = parse_fetched_batches(text, "] MessageSet size ");
      byte_count > 0) {
    const std::lock_guard lock(client.fetched_bytes_mutex_);
    client.fetched_bytes_[partition] += byte_count;
    client.batch_bytes_ += byte_count;
    if (byte_count > client.fetch_share_ / 2) {
      client.full_bytes_ += byte_count;
      ++client.full_count_;
    }
    if (byte_count > client.fetch_share_) {
      client.oversized_bytes_ += byte_count;
      ++client.oversized_count_;
    }
  }
  if (level < LOG_DEBUG) spdlog::debug("librdkafka: {}: {}", facility, sanitize_broker_text(text));
}

std::uint64_t LibrdkafkaClient::get_fetched_bytes(std::size_t partition) const {
  const std::lock_guard lock(fetched_bytes_mutex_);
  const auto entry = fetched_bytes_.find(partition);
  return entry == fetched_bytes_.end() ? 0 : entry->second;
}

void LibrdkafkaClient::poll_events() { rd_kafka_poll(handle_.get(), 0); }

Error LibrdkafkaClient::make_request_error(std::string_view subject, rd_kafka_resp_err_t error) {
  poll_events();
  return make_error(ErrorCode::kUnavailable, "cannot get {} of topic {}: {}{}{}", subject,
                    topic_name_, rd_kafka_err2str(error), connection_error_.empty() ? "" : "; ",
                    connection_error_);
}

Result<std::size_t> LibrdkafkaClient::fetch_partition_count() {
  const rd_kafka_metadata_t* response = nullptr;
  rd_kafka_resp_err_t error =
      rd_kafka_metadata(handle_.get(), 0, topic_.get(), &response, timeout_ms_);
  if (error != RD_KAFKA_RESP_ERR_NO_ERROR) return make_request_error("the metadata", error);
  const std::unique_ptr<const rd_kafka_metadata_t, KafkaDeleter<rd_kafka_metadata_destroy>>
      metadata(response);
  error = metadata->topic_cnt == 1 ? metadata->topics->err : RD_KAFKA_RESP_ERR__BAD_MSG;
  if (error == RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART) {
    return make_error(ErrorCode::kNotFound, "topic {} does not exist", topic_name_);
  }
  if (error != RD_KAFKA_RESP_ERR_NO_ERROR) return make_request_error("the metadata", error);
  const std::span partitions(metadata->topics->partitions,
                             static_cast<std::size_t>(metadata->topics->partition_cnt));
  live_broker_id_ = metadata->broker_cnt > 0 ? metadata->brokers->id : -1;
  for (const rd_kafka_metadata_partition_t& partition : partitions) {
    if (partition.leader < 0) continue;
    live_broker_id_ = partition.leader;
    replica_ids_.insert(partition.leader);
  }
  replica_ids_.insert(live_broker_id_);
  return partitions.size();
}

void LibrdkafkaClient::send_admin_request(std::int32_t broker_id, rd_kafka_queue_t* queue,
                                          const auto& send_request) {
  const std::unique_ptr<rd_kafka_AdminOptions_t, KafkaDeleter<rd_kafka_AdminOptions_destroy>>
      options(rd_kafka_AdminOptions_new(handle_.get(), RD_KAFKA_ADMIN_OP_ANY));
  ErrorBuffer text{};
  rd_kafka_AdminOptions_set_request_timeout(options.get(), timeout_ms_, text.data(), text.size());
  rd_kafka_AdminOptions_set_broker(options.get(), broker_id, text.data(), text.size());
  rd_kafka_AdminOptions_set_opaque(options.get(), std::bit_cast<void*>(std::intptr_t{broker_id}));
  send_request(options.get(), queue);
}

void LibrdkafkaClient::send_describe_topic(rd_kafka_AdminOptions_t* options,
                                           rd_kafka_queue_t* queue) {
  const char* name = topic_name_.c_str();
  rd_kafka_TopicCollection_t* topics = rd_kafka_TopicCollection_of_topic_names(&name, 1);
  rd_kafka_DescribeTopics(handle_.get(), topics, options, queue);
  rd_kafka_TopicCollection_destroy(topics);
}

// librdkafka also merges the answer into its own metadata, where the highest leader epoch wins.
void LibrdkafkaClient::request_leadership(std::int32_t broker_id, rd_kafka_queue_t* queue) {
  send_admin_request(broker_id, queue,
                     std::bind_front(&LibrdkafkaClient::send_describe_topic, this));
}

void LibrdkafkaClient::refresh_leaders() {
  const Queue queue(rd_kafka_queue_new(handle_.get()));
  for (const std::int32_t broker_id : replica_ids_) request_leadership(broker_id, queue.get());
}

// Does not wait for a replica that is out of sync. Its late answer still reaches librdkafka, where
// without leader epochs it would replace the confirmed leaders. So in that case it waits for the
// brokers that answered last time.
Result<std::size_t> LibrdkafkaClient::poll_replicas(
    std::chrono::steady_clock::time_point deadline) {
  const Queue queue(rd_kafka_queue_new(handle_.get()));
  std::set<std::int32_t> asked_ids = std::exchange(replica_ids_, {});
  for (const std::int32_t broker_id : asked_ids) request_leadership(broker_id, queue.get());
  LeadershipByBroker answers;
  Result<std::size_t> partition_count = confirm_leadership(answers, false);
  std::set<std::int32_t> awaited_ids = std::exchange(responsive_ids_, {});
  std::erase_if(awaited_ids, [&](std::int32_t id) { return !asked_ids.contains(id); });
  for (std::size_t event_count = 0;
       (!partition_count || !awaited_ids.empty()) && event_count < asked_ids.size();
       ++event_count) {
    const std::int64_t timeout_ms = (deadline - std::chrono::steady_clock::now()) / 1ms;
    const Event event(
        rd_kafka_queue_poll(queue.get(), static_cast<int>(std::max<std::int64_t>(timeout_ms, 0))));
    if (!event) break;
    const auto sender_id =
        static_cast<std::int32_t>(std::bit_cast<std::intptr_t>(rd_kafka_event_opaque(event.get())));
    awaited_ids.erase(sender_id);
    const rd_kafka_TopicDescription_t* topic = find_topic_description(event.get());
    if (topic == nullptr) continue;
    responsive_ids_.insert(sender_id);
    const std::string topic_id = format_topic_id(rd_kafka_TopicDescription_topic_id(topic));
    if (std::exchange(confirmed_topic_id_, topic_id) != topic_id && !answers.empty())
      return make_error(ErrorCode::kUnavailable, "broker {} reports another topic id", sender_id);
    answers[sender_id] = convert_leadership(topic, replica_ids_);
    for (const std::int32_t broker_id : replica_ids_) {
      if (asked_ids.insert(broker_id).second) request_leadership(broker_id, queue.get());
    }
    // Every broker with topic ids has leader epochs.
    const bool has_leader_epochs = !topic_id.empty();
    if (has_leader_epochs) awaited_ids.clear();
    partition_count =
        confirm_leadership(answers, has_leader_epochs, election_rules_,
                           skips_leaderless_partitions_ ? &leaderless_partitions_ : nullptr);
  }
  return partition_count;
}

// A broker without min.insync.replicas does not maintain an in-sync set, so a majority decides
// there.
void LibrdkafkaClient::update_election_rules() {
  if (std::chrono::steady_clock::now() < election_rules_expiry_) return;
  Result<TopicSettings> settings = fetch_topic_settings();
  election_rules_expiry_ = std::chrono::steady_clock::now() + kElectionRulesLifetime;
  // A broker has failed, which is when the last known rules are needed.
  if (!settings && settings.get_error().code == ErrorCode::kUnavailable) {
    if (!has_settings_reply_)
      election_rules_expiry_ = std::chrono::steady_clock::now() + kKafkaRequestTimeout;
    return;
  }
  has_settings_reply_ = true;
  are_settings_forbidden_ = !settings && settings.get_error().code == ErrorCode::kForbidden;
  election_rules_ = {.trusts_in_sync_set = election_rules_.trusts_in_sync_set};
  if (!settings) return;
  if (std::int64_t value = 0; absl::SimpleAtoi((*settings)["delete.retention.ms"], &value))
    tombstone_retention_ms_ = value;
  const std::string& text = (*settings)["min.insync.replicas"];
  if (!absl::SimpleAtoi(text, &election_rules_.min_in_sync_count))
    election_rules_.min_in_sync_count = text.empty() ? std::numeric_limits<std::size_t>::max() : 1;
  election_rules_.allows_unclean_election =
      (*settings)["unclean.leader.election.enable"] != "false";
}

Result<std::size_t> LibrdkafkaClient::confirm_leaders() {
  if (replica_ids_.empty()) RETURN_IF_ERROR(fetch_partition_count());
  update_election_rules();
  const auto deadline = std::chrono::steady_clock::now() + timeout_ms_ * 1ms;
  while (true) {
    const Result<std::size_t> partition_count = poll_replicas(deadline);
    if (partition_count) return partition_count;
    if (std::chrono::steady_clock::now() + 2 * kConfirmationRetryDelay >= deadline) {
      replica_ids_.clear();
      poll_events();
      return make_error(
          ErrorCode::kUnavailable, "cannot confirm the leaders of topic {}: {}{}{}{}", topic_name_,
          partition_count.get_error().message,
          are_settings_forbidden_ ? " (grant DescribeConfigs to tolerate a silent replica)" : "",
          connection_error_.empty() ? "" : "; ", connection_error_);
    }
    // The brokers disagree for a moment after each election.
    std::this_thread::sleep_for(kConfirmationRetryDelay);
    if (replica_ids_.empty()) RETURN_IF_ERROR(fetch_partition_count());
  }
}

Result<LibrdkafkaClient::Event> LibrdkafkaClient::run_admin_request(std::string_view subject,
                                                                    const auto& send_request) {
  const Queue queue(rd_kafka_queue_new(handle_.get()));
  send_admin_request(live_broker_id_, queue.get(), send_request);
  // The request's timeout also produces an event.
  Event event(rd_kafka_queue_poll(queue.get(), -1));
  const rd_kafka_resp_err_t error = rd_kafka_event_error(event.get());
  if (error == RD_KAFKA_RESP_ERR__UNSUPPORTED_FEATURE) return Event();
  if (error != RD_KAFKA_RESP_ERR_NO_ERROR) return make_request_error(subject, error);
  return event;
}

std::string LibrdkafkaClient::fetch_cluster_id() {
  char* text = rd_kafka_clusterid(handle_.get(), timeout_ms_);
  if (text == nullptr) return {};
  std::string cluster_id = sanitize_broker_text(text);
  rd_kafka_mem_free(handle_.get(), text);
  return cluster_id;
}

Result<TopicDescription> LibrdkafkaClient::describe_topic() {
  // From this request on, has_identity_changed covers a change.
  const Result<std::size_t> partition_count = fetch_partition_count();
  RETURN_IF_ERROR(partition_count);
  TopicDescription description{.partition_count = *partition_count};
  description.identity.cluster_id = fetch_cluster_id();
  const Result<Event> event =
      run_admin_request("the id", std::bind_front(&LibrdkafkaClient::send_describe_topic, this));
  RETURN_IF_ERROR(event);
  if (!*event) return description;
  std::size_t count = 0;
  const rd_kafka_TopicDescription_t** topics = rd_kafka_DescribeTopics_result_topics(
      rd_kafka_event_DescribeTopics_result(event->get()), &count);
  if (count != 1) return make_request_error("the id", RD_KAFKA_RESP_ERR__BAD_MSG);
  if (const rd_kafka_error_t* error = rd_kafka_TopicDescription_error(*topics)) {
    return make_request_error("the id", rd_kafka_error_code(error));
  }
  description.identity.topic_id = format_topic_id(rd_kafka_TopicDescription_topic_id(*topics));
  return description;
}

Result<TopicSettings> LibrdkafkaClient::fetch_topic_settings() {
  const std::string_view subject = "the settings";
  RETURN_IF_ERROR(fetch_partition_count());
  const Result<Event> event = run_admin_request(subject, [&](auto* options, auto* queue) {
    rd_kafka_ConfigResource_t* resource =
        rd_kafka_ConfigResource_new(RD_KAFKA_RESOURCE_TOPIC, topic_name_.c_str());
    rd_kafka_DescribeConfigs(handle_.get(), &resource, 1, options, queue);
    rd_kafka_ConfigResource_destroy(resource);
  });
  RETURN_IF_ERROR(event);
  if (!*event) return TopicSettings();
  std::size_t count = 0;
  const rd_kafka_ConfigResource_t** resources = rd_kafka_DescribeConfigs_result_resources(
      rd_kafka_event_DescribeConfigs_result(event->get()), &count);
  const rd_kafka_resp_err_t code =
      count == 1 ? rd_kafka_ConfigResource_error(*resources) : RD_KAFKA_RESP_ERR__BAD_MSG;
  if (code != RD_KAFKA_RESP_ERR_NO_ERROR) {
    Error error = make_request_error(subject, code);
    if (code == RD_KAFKA_RESP_ERR_TOPIC_AUTHORIZATION_FAILED) error.code = ErrorCode::kForbidden;
    return error;
  }
  const rd_kafka_ConfigEntry_t** entries = rd_kafka_ConfigResource_configs(*resources, &count);
  TopicSettings settings;
  for (const rd_kafka_ConfigEntry_t* entry : std::span(entries, count)) {
    const char* value = rd_kafka_ConfigEntry_value(entry);
    if (value != nullptr) settings[rd_kafka_ConfigEntry_name(entry)] = sanitize_broker_text(value);
  }
  return settings;
}

// Sends one request to each leader.
Result<PartitionOffsets> LibrdkafkaClient::fetch_offsets(LogBoundary boundary,
                                                         std::size_t partition_count) {
  const PartitionList list(rd_kafka_topic_partition_list_new(static_cast<int>(partition_count)));
  for (std::int32_t partition = 0; std::cmp_less(partition, partition_count); ++partition) {
    if (is_leaderless(partition)) continue;
    rd_kafka_topic_partition_list_add(list.get(), topic_name_.c_str(), partition)->offset =
        static_cast<std::int64_t>(boundary);
  }
  const rd_kafka_resp_err_t error =
      rd_kafka_offsets_for_times(handle_.get(), list.get(), timeout_ms_);
  if (error != RD_KAFKA_RESP_ERR_NO_ERROR) return make_request_error("the offsets", error);
  const std::span entries(list->elems, static_cast<std::size_t>(list->cnt));
  // librdkafka leaves the entry of a partition without a leader or a reply unchanged. Separate
  // requests then give the offsets, or the cause.
  const bool is_complete = std::ranges::all_of(entries, [](const auto& entry) {
    return entry.err == RD_KAFKA_RESP_ERR_NO_ERROR && entry.offset >= 0;
  });
  PartitionOffsets offsets(partition_count);
  for (const rd_kafka_topic_partition_t& entry : entries) {
    const auto partition = static_cast<std::size_t>(entry.partition);
    const Result<std::int64_t> offset =
        is_complete ? entry.offset : fetch_offset(boundary, partition);
    RETURN_IF_ERROR(offset);
    offsets.at(partition) = *offset;
  }
  poll_events();
  connection_error_.clear();
  return offsets;
}

Result<PartitionOffsets> LibrdkafkaClient::find_offsets_at(TimestampMs time,
                                                           std::size_t partition_count) {
  const PartitionList list(rd_kafka_topic_partition_list_new(static_cast<int>(partition_count)));
  for (std::int32_t partition = 0; std::cmp_less(partition, partition_count); ++partition)
    rd_kafka_topic_partition_list_add(list.get(), topic_name_.c_str(), partition)->offset = time;
  const rd_kafka_resp_err_t error =
      rd_kafka_offsets_for_times(handle_.get(), list.get(), timeout_ms_);
  if (error != RD_KAFKA_RESP_ERR_NO_ERROR) return make_request_error("the offsets", error);
  PartitionOffsets offsets(partition_count);
  for (const auto& entry : std::span(list->elems, static_cast<std::size_t>(list->cnt))) {
    // An entry without a reply is unchanged.
    if (entry.err != RD_KAFKA_RESP_ERR_NO_ERROR || entry.offset == time) {
      return make_request_error(
          fmt::format("the offsets of partition {}", entry.partition),
          entry.err != RD_KAFKA_RESP_ERR_NO_ERROR ? entry.err : RD_KAFKA_RESP_ERR__TIMED_OUT);
    }
    offsets.at(static_cast<std::size_t>(entry.partition)) = entry.offset;
  }
  return offsets;
}

Result<std::int64_t> LibrdkafkaClient::fetch_offset(LogBoundary boundary, std::size_t partition) {
  std::int64_t earliest_offset = 0;
  std::int64_t end_offset = 0;
  const rd_kafka_resp_err_t error = rd_kafka_query_watermark_offsets(
      handle_.get(), topic_name_.c_str(), static_cast<std::int32_t>(partition), &earliest_offset,
      &end_offset, timeout_ms_);
  if (error != RD_KAFKA_RESP_ERR_NO_ERROR) {
    return make_request_error(fmt::format("the offsets of partition {}", partition), error);
  }
  return boundary == LogBoundary::kEarliest ? earliest_offset : end_offset;
}

Status LibrdkafkaClient::start_partition(std::size_t partition, std::int64_t offset) {
  connections_.start_fetching();
  Queue queue(rd_kafka_queue_new(handle_.get()));
  const eventfd_t increment = 1;
  rd_kafka_queue_io_event_enable(queue.get(), message_event_.get_number(), &increment,
                                 sizeof(increment));
  if (rd_kafka_consume_start_queue(topic_.get(), static_cast<std::int32_t>(partition), offset,
                                   queue.get()) != 0) {
    return make_request_error("the messages", rd_kafka_last_error());
  }
  partition_queues_.resize(std::max(partition_queues_.size(), partition + 1));
  partition_queues_[partition] = std::move(queue);
  return {};
}

std::size_t LibrdkafkaClient::count_prefetched_entries() const {
  std::size_t count = 0;
  for (const Queue& queue : partition_queues_)
    count += queue ? rd_kafka_queue_length(queue.get()) : 0;
  return count;
}

Status LibrdkafkaClient::seek_partition(std::size_t partition, std::int64_t offset,
                                        std::int32_t leader_epoch) {
  const PartitionList list(rd_kafka_topic_partition_list_new(1));
  rd_kafka_topic_partition_t* entry = rd_kafka_topic_partition_list_add(
      list.get(), topic_name_.c_str(), static_cast<std::int32_t>(partition));
  entry->offset = offset;
  rd_kafka_topic_partition_set_leader_epoch(entry, leader_epoch);
  const std::unique_ptr<rd_kafka_error_t, KafkaDeleter<rd_kafka_error_destroy>> failure(
      rd_kafka_seek_partitions(handle_.get(), list.get(), timeout_ms_));
  const rd_kafka_resp_err_t error = failure ? rd_kafka_error_code(failure.get()) : entry->err;
  if (error != RD_KAFKA_RESP_ERR_NO_ERROR) return make_request_error("the messages", error);
  return {};
}

std::optional<KafkaMessage> LibrdkafkaClient::poll_message(std::size_t partition) {
  rd_kafka_message_t* native = rd_kafka_consume_queue(partition_queues_[partition].get(), 0);
  if (native == nullptr) return std::nullopt;
  const auto destroy_message = [](void* pointer) {
    rd_kafka_message_destroy(static_cast<rd_kafka_message_t*>(pointer));
  };
  KafkaMessage message{.kind = classify_message(native->err),
                       .offset = native->offset,
                       .buffer = {native, destroy_message}};
  if (message.kind != KafkaMessage::Kind::kMessage) {
    message.error_text = rd_kafka_message_errstr(native);
    return message;
  }
  message.headers = {list_headers, native};
  message.leader_epoch = rd_kafka_message_leader_epoch(native);
  message.timestamp = rd_kafka_message_timestamp(native, nullptr);
  if (native->payload != nullptr)
    message.value.emplace(static_cast<const char*>(native->payload), native->len);
  if (native->key != nullptr)
    message.key.emplace(static_cast<const char*>(native->key), native->key_len);
  return message;
}

Status LibrdkafkaClient::restart_record_scan(std::size_t partition, std::int64_t offset) {
  const auto index = static_cast<std::int32_t>(partition);
  if (scan_positions_.erase(index) > 0) {
    rd_kafka_consume_stop(topic_.get(), index);
    // librdkafka discards outdated messages, but an outdated marker would move the position.
    const auto ignore_message = [](rd_kafka_message_t*, void*) {};
    while (rd_kafka_consume_callback(topic_.get(), index, 0, ignore_message, nullptr) > 0) {
    }
  }
  if (rd_kafka_consume_start(topic_.get(), index, offset) != 0)
    return make_request_error("the messages", rd_kafka_last_error());
  scan_positions_[index] = read_position(handle_.get(), topic_name_, index);
  return {};
}

// librdkafka handles one queue element for each call. For a marker, it only moves the position.
Result<std::optional<LogRecord>> LibrdkafkaClient::poll_record(std::size_t partition,
                                                               Duration timeout) {
  using Outcome = Result<std::optional<LogRecord>>;
  const auto convert_message = [](rd_kafka_message_t* message, void* opaque) {
    Outcome& outcome = *static_cast<Outcome*>(opaque);
    if (message->err == RD_KAFKA_RESP_ERR_NO_ERROR) {
      const TimestampMs timestamp = rd_kafka_message_timestamp(message, nullptr);
      const std::string_view value(static_cast<const char*>(message->payload), message->len);
      *outcome = {LogRecord::Kind::kMessage, message->offset, message->len,
                  compute_fingerprint(timestamp, value), timestamp};
    } else if (message->err == RD_KAFKA_RESP_ERR__PARTITION_EOF) {
      *outcome = {LogRecord::Kind::kEndOfPartition, message->offset};
    } else {
      outcome =
          make_error(ErrorCode::kUnavailable, "cannot read partition {}: {}", message->partition,
                     sanitize_broker_text(rd_kafka_message_errstr(message)));
    }
  };
  const auto index = static_cast<std::int32_t>(partition);
  Outcome outcome = std::optional<LogRecord>();
  if (rd_kafka_consume_callback(topic_.get(), index, static_cast<int>(timeout / 1ms),
                                convert_message, &outcome) < 0) {
    return make_request_error("the messages", rd_kafka_last_error());
  }
  RETURN_IF_ERROR(outcome);
  std::int64_t& position = scan_positions_[index];
  if (const std::optional<LogRecord>& record = *outcome) {
    if (record->kind == LogRecord::Kind::kMessage) position = record->offset + 1;
    return outcome;
  }
  const std::int64_t old_position =
      std::exchange(position, read_position(handle_.get(), topic_name_, index));
  if (position != old_position && position > 0)
    *outcome = {LogRecord::Kind::kTransactionMarker, position - 1};
  return outcome;
}

void LibrdkafkaClient::wait_for_messages(Duration timeout) {
  pollfd request{message_event_.get_number(), POLLIN};
  eventfd_t count = 0;
  if (poll(&request, 1, static_cast<int>(timeout / 1ms)) > 0) eventfd_read(request.fd, &count);
}

}  // namespace epochgraph
