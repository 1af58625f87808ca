#include "kafka/reader/topic_reader.h"

#include "io/thread_scheduling.h"
#include "kafka/client/topic_session.h"
#include "kafka/reader/batch_builder.h"
#include "kafka/reader/converter_pool.h"
#include "kafka/reader/schema_loader.h"

namespace epochgraph {
namespace {

constexpr Duration kRetryDelay = 500ms;
constexpr Duration kSampleInterval = 100ms;
// The monitor replaces a client that fails for this long, although it has a connection.
constexpr Duration kMonitorErrorTimeout = 10s;
constexpr Duration kPollTimeout = 50ms;
// Lets a trickle of messages share a batch; an epoch lasts at least as long.
constexpr Duration kLingerTime = 2ms;
constexpr std::size_t kMaxChunkBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxChunkMessages = 4096;
// Every partition of the graph applies each of them, all in one epoch.
constexpr std::uint64_t kFullBatchNodeDeleteCount = 4096;
constexpr std::size_t kMaxPoolThreadCount = 7;

// Without a mapping, the reader's thread suffices. A halted source converts only one message.
std::size_t count_pool_threads(const SourceState& source) {
  if (source.definition.mapping.empty() || !source.lease.halt_cause.empty()) return 0;
  return std::min(kMaxPoolThreadCount, count_available_cpus() / 2);
}

Error make_stop_error() { return make_error(ErrorCode::kCancelled, "the consumer has stopped"); }

// See HaltRequest.
Error make_resume_request() { return {kHaltCode, ""}; }

class TopicReader {
 public:
  TopicReader(const KafkaClientFactory& create_client,
              const RegistryClientFactory& create_registry_client, SourceState source,
              std::vector<PartitionCursor> cursors, ReaderChannel& channel)
      : create_client_(create_client),
        source_(std::move(source)),
        halted_message_(find_halted_message(source_.lease.halt_cause)),
        posted_binding_(source_.binding),
        cursors_(std::move(cursors)),
        channel_(channel),
        schemas_(source_.definition, create_registry_client) {
    // A source from version 0.1.0 or from a backup has no binding, although it has read the topic.
    const bool is_start_resolved = source_.definition.start_mode != StartMode::kEarliest ||
                                   !cursors_.empty() ||
                                   source_.progress.watermark != SourceWatermark();
    if (is_start_resolved && !source_.binding.earliest_offsets)
      source_.binding.earliest_offsets.emplace();
  }

  void read_topic() {
    // The node deletes of a sole partition must precede the messages of partitions added later.
    for (Duration delay{};
         channel_.sleep_for(delay) && channel_.wait_until_batches_are_accepted();) {
      const Status status = run_session();
      post_binding();
      delay = {};
      if (status) continue;
      const Error& error = status.get_error();
      if (error.code != kHaltCode) {
        channel_.post_event(ReaderReport{error.message, stall_detector_.is_extending_timeout()});
        delay = kRetryDelay;
      } else if (error.message == source_.lease.halt_cause) {
        channel_.post_event(ReaderReport());
        wait_for_schema_change();
      } else {
        return channel_.post_event(HaltRequest{error.message});
      }
    }
  }

 private:
  // The cluster version also decides which events are valid.
  void wait_for_schema_change() {
    while (channel_.sleep_for(kPollTimeout)) {
      const CatalogPtr previous = std::exchange(catalog_, channel_.get_catalog());
      if (previous != catalog_ && (previous->schema != catalog_->schema ||
                                   previous->cluster_version != catalog_->cluster_version)) {
        return;
      }
    }
  }

  // A batch holds events of one catalog.
  Status set_catalog(CatalogPtr catalog) {
    if (!catalog) return make_stop_error();
    if (catalog != catalog_) post_batches();
    catalog_ = std::move(catalog);
    return converter_.set_catalog(catalog_);
  }

  // Succeeds once the consumer stops, there are more partitions to read, the fetch size changes, or
  // the fetch client has reconnected.
  Status run_session() {
    stall_detector_.start_session();
    // Only the newest schema may halt the source. Confirming it takes two round trips.
    if (!set_catalog(channel_.get_catalog()))
      RETURN_IF_ERROR(set_catalog(channel_.fetch_confirmed_catalog()));
    if (!source_.lease.halt_cause.empty() && !halted_message_) return make_resume_request();
    TopicSession session(
        create_client_, source_.definition, source_.binding,
        [this] { return channel_.is_stopped(); }, fetch_sizer_.get_min_share());
    fetch_sizer_.start_session();
    RETURN_IF_ERROR(start_partitions(session));
    bool is_verified = false;
    for (Duration delay{}; channel_.sleep_for(delay) &&
                           channel_.get_partition_count() <= session.get_partition_count();) {
      session.set_catch_up_state(channel_.get_catch_up_state());
      const std::vector<TopicEntry> chunk = poll_chunk(session);
      const Status status = add_chunk(chunk, session);
      post_batches();
      RETURN_IF_ERROR(status);
      if (!is_verified && session.is_verified()) {
        post_binding();
        is_verified = true;
        channel_.post_event(ReaderReport());
      }
      if (session.has_reconnected()) break;
      RETURN_IF_ERROR(check_progress(session));
      const Result<bool> has_regained_leader = session.has_regained_leader();
      RETURN_IF_ERROR(has_regained_leader);
      if (*has_regained_leader ||
          fetch_sizer_.update_share(session.estimate_fetch_volume(), session.can_fetch_more()))
        break;
      session.wait_for_entries(chunk.empty() ? kPollTimeout : Duration());
      delay = is_chunk_full_ || chunk.empty() ? Duration() : kLingerTime;
    }
    return {};
  }

  Status check_progress(TopicSession& session) {
    if (is_chunk_full_) return {};
    std::optional<PartitionOffsets> end_offsets = channel_.take_end_offsets();
    if (!end_offsets) return {};
    for (std::size_t partition = 0; partition < end_offsets->size(); ++partition) {
      if (!is_polled(partition)) (*end_offsets)[partition] = 0;
    }
    return session.check_progress(stall_detector_, *end_offsets);
  }

  bool is_polled(std::size_t partition) const {
    return !halted_message_ || halted_message_->partition == partition;
  }

  Status start_partitions(TopicSession& session) {
    const Result<PartitionOffsets> start_offsets = session.start_partitions(cursors_);
    RETURN_IF_ERROR(start_offsets);
    post_binding();
    cursors_.resize(std::max(cursors_.size(), start_offsets->size()));
    for (std::size_t index = 0; index < start_offsets->size(); ++index)
      cursors_[index].anchor = cursors_[index].find_anchor((*start_offsets)[index]);
    return {};
  }

  // The partitions take turns, so that a backlog in one does not starve the others.
  std::vector<TopicEntry> poll_chunk(TopicSession& session) {
    std::vector<TopicEntry> entries;
    std::size_t byte_count = 0;
    is_chunk_full_ = false;
    for (std::size_t turn = 0; turn < session.get_partition_count(); ++turn) {
      const std::size_t partition = turn_count_++ % session.get_partition_count();
      if (!is_polled(partition)) continue;
      while (std::optional<TopicEntry> entry = session.poll_entry(partition)) {
        byte_count += entry->value.value_or("").size();
        entries.push_back(*std::move(entry));
        is_chunk_full_ = byte_count >= kMaxChunkBytes || entries.size() >= kMaxChunkMessages;
        if (is_chunk_full_ || !entries.back().status) return entries;
      }
    }
    return entries;
  }

  Status add_chunk(std::span<const TopicEntry> entries, TopicSession& session) {
    do {
      const Result<std::size_t> ready_count =
          schemas_.load_schemas(entries, converter_.get_field_names());
      if (!ready_count) return handle_missing_schema(entries.front(), ready_count.get_error());
      RETURN_IF_ERROR(add_entries(entries.first(*ready_count), session));
      entries = entries.subspan(*ready_count);
    } while (!entries.empty() && !channel_.is_stopped());
    return {};
  }

  // The message is not invalid, so "on_invalid": "skip" does not pass it.
  Status handle_missing_schema(const TopicEntry& entry, const Error& error) {
    const bool is_lost =
        error.code == ErrorCode::kNotFound && (halted_message_ || schemas_.is_schema_lost());
    if (!is_lost && error.code != kUnskippableCode) return error;
    const MessagePosition position{entry.partition, entry.anchor.offset};
    advance_to_message(position);
    return make_invalid_message_halt(position, error.message);
  }

  Status add_entries(std::span<const TopicEntry> entries, TopicSession& session) {
    RETURN_IF_ERROR(set_catalog(channel_.get_catalog()));
    is_catalog_confirmed_ = is_sole_partition_confirmed_ = false;
    const CatalogPtr pool_catalog = catalog_;
    auto converted = pool_.convert_entries(entries, pool_catalog, converter_);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      const TopicEntry& entry = entries[index];
      if (catalog_ != pool_catalog) converted[index].reset();
      RETURN_IF_ERROR(entry.status);
      if (entry.kind == TopicEntry::Kind::kMessage) {
        RETURN_IF_ERROR(add_message(entry, std::move(converted[index]), session));
      } else if (halted_message_) {
        return make_resume_request();
      } else {
        adopt_anchor(entry);
        builder_.advance_position(entry.partition, entry.next_offset);
      }
    }
    return {};
  }

  void adopt_anchor(const TopicEntry& entry) {
    PartitionCursor& cursor = cursors_[entry.partition];
    if (!entry.preceding_anchor || cursor.anchor) return;
    cursor.anchor = entry.preceding_anchor;
    if (entry.next_offset <= cursor.position)
      channel_.post_event(AnchorReport{entry.partition, *entry.preceding_anchor});
  }

  Status add_message(const TopicEntry& entry, std::optional<ConvertedMessage> converted,
                     TopicSession& session) {
    // A costly mapping takes seconds for one chunk.
    const bool has_mapping = !source_.definition.mapping.empty();
    if (has_mapping && channel_.is_stopped()) return make_stop_error();
    const MessagePosition position{entry.partition, entry.anchor.offset};
    Result<EventBatch> events = converted ? std::move(converted->events)
                                          : converter_.convert_message(entry.get_source_message());
    // The producer may have used a schema that this gateway has not received yet.
    if (!events && !std::exchange(is_catalog_confirmed_, true)) {
      post_batches();  // A halt waits for their acceptance, which overlaps with the confirmation.
      RETURN_IF_ERROR(set_catalog(channel_.fetch_confirmed_catalog()));
      events = converter_.convert_message(entry.get_source_message());
    }
    if (!events &&
        (!source_.definition.rules.skips_invalid || events.get_error().code == kUnskippableCode)) {
      advance_to_message(position);
      return entry.value || has_mapping
                 ? make_invalid_message_halt(position, events.get_error().message)
                 : make_tombstone_halt(position);
    }
    if (events && !is_sole_partition_confirmed_ && converter_.has_undeclared_node_delete(*events))
      RETURN_IF_ERROR(confirm_sole_partition(session, position));
    if (halted_message_) return make_resume_request();
    if (events) {
      builder_.add_message(
          entry, *events,
          converted ? converted->matched_entries : converter_.get_matched_entries(*events));
    } else {
      builder_.add_skipped_message(entry, events.get_error().code);
    }
    // A mapping's records can be far larger than its messages.
    if (builder_.get_record_bytes() >= std::min(kMaxChunkBytes, channel_.get_max_batch_bytes()) ||
        builder_.get_node_delete_count() >= kFullBatchNodeDeleteCount) {
      post_batches();
    }
    return {};
  }

  // A partition that was added since the session's start may hold earlier upserts of the node.
  Status confirm_sole_partition(TopicSession& session, MessagePosition delete_position) {
    const Result<std::size_t> partition_count = session.get_partition_count() == 1
                                                    ? session.fetch_partition_count()
                                                    : session.get_partition_count();
    RETURN_IF_ERROR(partition_count);
    is_sole_partition_confirmed_ = *partition_count == 1;
    if (is_sole_partition_confirmed_) return {};
    advance_to_message(delete_position);
    return make_node_delete_halt(delete_position);
  }

  // Passes the transaction markers before a halt, so that the anchor still applies after a skip.
  void advance_to_message(MessagePosition position) {
    if (!halted_message_ && cursors_[position.partition].anchor)
      builder_.advance_position(position.partition, position.offset);
  }

  void post_binding() {
    if (std::exchange(posted_binding_, source_.binding) != source_.binding)
      channel_.post_event(source_.binding);
  }

  void post_batches() {
    for (auto& [partition, batch] : builder_.take_batches()) {
      batch.catalog_version = catalog_->version;
      channel_.post_batch(std::move(batch));
    }
  }

  const KafkaClientFactory& create_client_;
  SourceState source_;
  const std::optional<MessagePosition> halted_message_;  // Then only this message is read.
  TopicBinding posted_binding_;
  std::vector<PartitionCursor> cursors_;  // Including the batches that are not accepted yet.
  ReaderChannel& channel_;
  FetchSizer fetch_sizer_;
  StallDetector stall_detector_;
  SchemaLoader schemas_;
  MessageConverter converter_{source_.definition, &schemas_.get_registry()};
  ConverterPool pool_{source_.definition, &schemas_.get_registry(), channel_,
                      count_pool_threads(source_)};
  BatchBuilder builder_{cursors_};
  CatalogPtr catalog_;
  std::size_t turn_count_ = 0;
  bool is_chunk_full_ = false;
  // The whole chunk was produced before a confirmation is requested, so one covers it.
  bool is_catalog_confirmed_ = false;
  bool is_sole_partition_confirmed_ = false;
};

Result<EndOffsetSample> sample_end_offsets(KafkaClient& client, ReaderChannel& channel) {
  const SourceWatermark watermark = channel.get_newest_epoch();
  const TimestampMs request_time = get_thread_runtime().get_wall_time() / 1ms;
  const Result<std::size_t> partition_count = client.confirm_leaders();
  RETURN_IF_ERROR(partition_count);
  channel.set_partition_count(*partition_count);
  Result<PartitionOffsets> end_offsets = client.fetch_offsets(LogBoundary::kEnd, *partition_count);
  RETURN_IF_ERROR(end_offsets);
  channel.set_end_offsets(*end_offsets);
  return EndOffsetSample{watermark,
                         *std::move(end_offsets),
                         {client.fetch_cluster_id(), client.get_confirmed_topic_id()},
                         request_time,
                         client.get_tombstone_retention_ms().value_or(kUnknownRetentionMs)};
}

// Returns once the consumer stops, or `client` has to be replaced.
void report_samples(KafkaClient& client, ReaderChannel& channel) {
  MonotonicTime success_time = get_thread_runtime().get_time();
  do {
    Result<EndOffsetSample> sample = sample_end_offsets(client, channel);
    const MonotonicTime now = get_thread_runtime().get_time();
    if (sample) success_time = now;
    const bool has_failed =
        !sample && (client.is_disconnected() || now - success_time > kMonitorErrorTimeout);
    channel.post_event(MonitorReport{std::move(sample)});
    if (has_failed) return;
  } while (channel.sleep_for(kSampleInterval));
}

}  // namespace

void run_topic_reader(const KafkaClientFactory& create_client,
                      const RegistryClientFactory& create_registry_client, SourceState source,
                      std::vector<PartitionCursor> cursors, ReaderChannel& channel) {
  TopicReader(create_client, create_registry_client, std::move(source), std::move(cursors), channel)
      .read_topic();
}

void run_end_offset_monitor(const KafkaClientFactory& create_client,
                            const SourceDefinition& definition, ReaderChannel& channel) {
  do {
    // Committed messages behind an open transaction cannot be read yet, and must count as lag.
    const Result<std::unique_ptr<KafkaClient>> client =
        create_client(definition, IsolationLevel::kReadUncommitted, kKafkaRequestTimeout);
    if (!client) {
      channel.post_event(MonitorReport{client.get_error()});
      continue;
    }
    report_samples(**client, channel);
  } while (channel.sleep_for(kRetryDelay));
}

}  // namespace epochgraph
