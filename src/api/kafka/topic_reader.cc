#include "api/kafka/topic_reader.h"

#include <cstring>

#include "api/kafka/batch_builder.h"
#include "api/kafka/compaction_check.h"
#include "api/kafka/message_mapper.h"
#include "api/kafka/order_verifier.h"
#include "api/kafka/partition_merger.h"
#include "api/kafka/quarantine_replay.h"
#include "api/kafka/topic_session.h"
#include "api/kafka/unstable_reader.h"

namespace epochgraph {
namespace {

constexpr Duration kRetryDelay = 500ms;
constexpr Duration kSampleInterval = 100ms;
constexpr Duration kPollTimeout = 50ms;
// A partition never reaches a sampled end that was truncated; a new session samples it again.
constexpr Duration kMergeTimeout = 30s;
// An open transaction holds up the messages of other partitions only for this long, unless one
// deletes a node that the other upserts.
constexpr Duration kUnorderedWaitTimeout = 1s;
// A replay of the quarantine alternates with the chunks of new messages.
constexpr Duration kReplaySliceTime = 50ms;
// Lets a trickle of messages share a batch; an epoch lasts at least as long.
constexpr Duration kLingerTime = 2ms;
constexpr std::size_t kMaxChunkBytes = std::size_t{1} << 20;
// A message is atomic, and its batch, with what precedes it, must fit the sequencers' 128 MiB.
constexpr std::size_t kMaxMessageRecordBytes = std::size_t{120} << 20;
constexpr std::size_t kMaxChunkMessages = 4096;
// The merge holds thousands of messages, whose events may be much larger.
constexpr std::size_t kMaxExtraCachedBytes = 256;

Error make_stop_error() { return make_error(ErrorCode::kCancelled, "the consumer has stopped"); }

TimestampMs get_wall_time_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

bool mentions_node_delete(std::string_view value) {
  constexpr std::string_view kName = "delete_node";
  return memmem(value.data(), value.size(), kName.data(), kName.size()) != nullptr;
}

class TopicReader {
 public:
  TopicReader(SourceState source, std::vector<PartitionCursor> cursors, ReaderChannel& channel)
      : source_(std::move(source)),
        posted_binding_(source_.binding),
        cursors_(std::move(cursors)),
        channel_(channel),
        compaction_check_(!source_.definition.mapping.empty()) {
    // A source from version 0.1.0 or from a backup has no binding, although it has read the topic.
    const bool is_start_resolved = source_.definition.start_mode != StartMode::kEarliest ||
                                   !cursors_.empty() ||
                                   source_.progress.watermark != SourceWatermark();
    if (is_start_resolved && !source_.binding.earliest_offsets)
      source_.binding.earliest_offsets.emplace();
  }

  void read_topic() {
    // The barrier does not track the batches of a topic that had only one partition.
    for (Duration delay{};
         channel_.sleep_for(delay) && channel_.wait_until_batches_are_accepted();) {
      const Status status = run_session();
      // The next session may have more partitions.
      if (replay_) finish_replay(make_error(ErrorCode::kUnavailable, "the session has ended"));
      post_binding();
      delay = status ? Duration() : kRetryDelay;
      if (status) continue;
      const Error& error = status.get_error();
      if (error.code == kHaltCode) return channel_.post_event(HaltRequest{error.message});
      channel_.post_event(ReaderReport{error.message});
    }
  }

 private:
  Status compile_mapping() {
    if (mapper_ || source_.definition.mapping.empty()) return {};
    // After a takeover, this gateway's schema may be older than the one that the PUT checked.
    const CatalogPtr catalog = channel_.fetch_confirmed_catalog();
    if (!catalog) return make_stop_error();
    auto mapper = MessageMapper::compile_mapping(source_.definition.mapping, catalog);
    if (!mapper) return Error{kHaltCode, mapper.get_error().message};
    mapper_ = *std::move(mapper);
    may_delete_nodes_ = mapper_->has_node_deletes();
    return {};
  }

  Result<EventBatch> convert_to_events(const TopicEntry& message) {
    if (message.cached_events) return *message.cached_events;
    if (mapper_) return mapper_->map_message(message.get_source_message(), catalog_->schema);
    return message.value ? parse_event_message(*message.value, catalog_->schema) : EventBatch();
  }

  bool detect_node_delete(TopicEntry& message) {
    const std::string_view value = message.value.value_or("");
    if (!mapper_) return mentions_node_delete(value);
    if (!may_delete_nodes_ || channel_.is_stopped()) return false;
    Result<EventBatch> events = convert_to_events(message);
    if (!events) return false;
    const bool deletes_node = !list_node_accesses(events->records).deleted.empty();
    if (events->records.size() <= value.size() + kMaxExtraCachedBytes)
      message.cached_events = *std::move(events);
    return deletes_node;
  }

  // Succeeds once the consumer stops, there are more partitions to read, a sampled end is lost, or
  // the fetch size changes.
  Status run_session() {
    RETURN_IF_ERROR(compile_mapping());
    TopicSession session(
        source_.definition, source_.binding, [this] { return channel_.is_stopped(); },
        fetch_sizer_.get_min_share());
    // The unread messages of such a partition might be node deletes.
    if (!may_delete_nodes_) session.skip_leaderless_partitions();
    fetch_sizer_.start_session();
    std::optional<UnstableReader> unstable_reader;
    const Result<PartitionOffsets> start_offsets = session.start_partitions(cursors_);
    RETURN_IF_ERROR(start_offsets);
    post_binding();
    if (!is_order_verified_) order_verifier_.add_unverified_messages(cursors_, get_wall_time_ms());
    cursors_.resize(std::max(cursors_.size(), start_offsets->size()));
    is_order_verified_ = cursors_.size() > 1;
    for (std::size_t index = 0; index < start_offsets->size(); ++index) {
      if ((*start_offsets)[index] > cursors_[index].position) cursors_[index].anchor.reset();
    }
    InvalidMessageGate gate(source_, cursors_);
    gate.track_merge_offsets(*start_offsets);
    order_verifier_.start_session();
    BatchBuilder builder(cursors_);
    PartitionMerger merger(
        *start_offsets, [&](std::size_t partition) { return session.poll_entry(partition); },
        [&](const TopicEntry& message) {
          if (channel_.is_stopped()) return NodeAccesses();
          const Result<EventBatch> events = convert_to_events(message);
          return events ? list_node_accesses(events->records)
                        : NodeAccesses{.is_unknown = !mapper_};
        },
        [&](TopicEntry& message) { return detect_node_delete(message); });
    bool is_verified = false;
    is_session_outdated_ = false;
    auto progress_time = std::chrono::steady_clock::now();
    for (Duration delay{};
         channel_.sleep_for(delay) && channel_.get_partition_count() <= start_offsets->size();) {
      const Result<std::vector<TopicEntry>> chunk = poll_chunk(session, merger);
      RETURN_IF_ERROR(chunk);
      if (is_session_outdated_) break;
      gate.set_saves_merge_offsets(!mapper_ && catalog_->cluster_version >= kThirdClusterVersion);
      const Status status = add_entries(*chunk, gate, builder);
      post_batches(builder);
      RETURN_IF_ERROR(status);
      if (!is_verified && session.is_verified()) {
        post_binding();
        is_verified = true;
        channel_.post_event(ReaderReport());
      }
      if (is_verified) continue_replay();
      const auto now = std::chrono::steady_clock::now();
      if (!chunk->empty() || !merger.is_waiting()) progress_time = now;
      if (!merger.is_waiting()) {
        merger.set_passes_stalled_partitions(false);
        unstable_reader.reset();
      } else if (now - progress_time > kUnorderedWaitTimeout) {
        merger.set_passes_stalled_partitions(!may_delete_nodes_);
        if (may_delete_nodes_ && !unstable_reader) unstable_reader.emplace(source_.definition);
      }
      const Result<bool> has_unstable_entries =
          unstable_reader ? unstable_reader->read_blocked_partitions(merger) : false;
      RETURN_IF_ERROR(has_unstable_entries);
      const Result<bool> has_regained_leader = session.has_regained_leader();
      RETURN_IF_ERROR(has_regained_leader);
      if (*has_regained_leader ||
          fetch_sizer_.update_share(session.estimate_fetch_volume(), session.can_fetch_more()))
        break;
      if (now - progress_time > kMergeTimeout) {
        // librdkafka delivers nothing while it passes an aborted transaction, however large.
        const Result<PartitionOffsets> end_offsets = session.fetch_end_offsets();
        RETURN_IF_ERROR(end_offsets);
        if (merger.has_end_above(*end_offsets)) break;
        progress_time = now;
      }
      const bool is_idle =
          chunk->empty() && !merger.needs_end_offsets() && !replay_ && !*has_unstable_entries;
      session.wait_for_entries(is_idle ? kPollTimeout : Duration());
      delay = is_chunk_full_ || chunk->empty() ? Duration() : kLingerTime;
    }
    return {};
  }

  Result<std::vector<TopicEntry>> poll_chunk(TopicSession& session, PartitionMerger& merger) {
    catalog_ = channel_.get_catalog();
    is_catalog_confirmed_ = false;
    if (merger.needs_end_offsets()) {
      const Result<PartitionOffsets> end_offsets = session.fetch_end_offsets();
      RETURN_IF_ERROR(end_offsets);
      if (end_offsets->size() > merger.get_partition_count()) return end_session();
      merger.add_end_offsets(*end_offsets);
    }
    merger.poll_partitions();
    std::vector<TopicEntry> entries;
    std::size_t byte_count = 0;
    for (is_chunk_full_ = false; !is_chunk_full_ && (entries.empty() || entries.back().status);) {
      std::optional<TopicEntry> entry = merger.pop_entry();
      if (!entry) break;
      byte_count += entry->value.value_or("").size();
      entries.push_back(*std::move(entry));
      is_chunk_full_ = byte_count >= kMaxChunkBytes || entries.size() >= kMaxChunkMessages;
    }
    // The merger releases the messages of a single partition without a sample.
    if (may_delete_nodes_ && merger.get_partition_count() == 1 &&
        std::ranges::count(entries, TopicEntry::Kind::kMessage, &TopicEntry::kind) > 0) {
      const Result<std::size_t> partition_count = session.fetch_partition_count();
      RETURN_IF_ERROR(partition_count);
      if (*partition_count > 1) return end_session();
    }
    return entries;
  }

  // An added partition may hold earlier messages than those that the session has prefetched.
  std::vector<TopicEntry> end_session() {
    is_session_outdated_ = true;
    return {};
  }

  Status add_entries(const std::vector<TopicEntry>& entries, InvalidMessageGate& gate,
                     BatchBuilder& builder) {
    for (const TopicEntry& entry : entries) {
      RETURN_IF_ERROR(entry.status);
      if (entry.kind == TopicEntry::Kind::kEndOfPartition) {
        adopt_anchor(entry);
        RETURN_IF_ERROR(gate.add_end_of_partition(entry));
      } else {
        RETURN_IF_ERROR(add_message(entry, gate));
      }
      while (std::optional<PartitionStep> step = gate.pop_step())
        RETURN_IF_ERROR(add_step(*std::move(step), builder));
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

  Status add_message(const TopicEntry& entry, InvalidMessageGate& gate) {
    // A costly mapping takes seconds for one chunk.
    if (mapper_ && channel_.is_stopped()) return make_stop_error();
    Result<EventBatch> events = convert_to_events(entry);
    // The producer may have used a schema that this gateway has not received yet. The whole chunk
    // was produced before the confirmation is requested, so one confirmation covers it.
    if (!events && !is_catalog_confirmed_) {
      catalog_ = channel_.fetch_confirmed_catalog();
      if (!catalog_) return make_stop_error();
      is_catalog_confirmed_ = true;
      events = convert_to_events(entry);
    }
    if (!events) return gate.add_invalid_message(entry, events.get_error().message);
    if (events->records.size() > kMaxMessageRecordBytes) {
      return make_error(kHaltCode,
                        "the events of the message at offset {} of partition {} have {} bytes; the "
                        "limit is {}",
                        entry.anchor.offset, entry.partition, events->records.size(),
                        kMaxMessageRecordBytes);
    }
    if (events->event_count == 0 && (mapper_ || !entry.value)) {
      gate.add_skipped_message(entry);
    } else {
      gate.add_valid_message(entry, *std::move(events));
    }
    return {};
  }

  Status add_step(PartitionStep step, BatchBuilder& builder) {
    if (step.anchor) compaction_check_.check_step(step, catalog_->schema);
    if (step.anchor && mapper_) report_undecided_condition(step);
    if (step.anchor && may_delete_nodes_ && cursors_.size() > 1) {
      const NodeAccesses accesses = list_node_accesses(step.events.records);
      order_verifier_.verify_step(step, accesses, get_wall_time_ms());
      if (barrier_.add_message(step.partition, accesses)) {
        post_batches(builder);
        if (!channel_.wait_until_batches_are_accepted()) return make_stop_error();
      }
      if (step.quarantine_update) barrier_.add_unknown_message(step.may_delete_node);
    }
    // A mapping's records can be far larger than its messages.
    unposted_record_bytes_ += step.get_byte_count() - sizeof(step);
    builder.add_step(std::move(step));
    if (unposted_record_bytes_ >= std::min(kMaxChunkBytes, channel_.get_max_batch_bytes()))
      post_batches(builder);
    return {};
  }

  void report_undecided_condition(PartitionStep& step) {
    if (step.anomaly) return;
    const std::optional<std::string> condition = mapper_->take_undecided_condition();
    if (!condition) return;
    step.anomaly = {fmt::format("{} reads a field that all messages near offset {} of partition {} "
                                "lack, so its entry was "
                                "skipped; correct the field, or guard it with IS NOT NULL",
                                *condition, step.next_offset - 1, step.partition),
                    AnomalyKind::kUndecidedCondition};
  }

  // Call while every step up to `cursors_` is posted.
  void continue_replay() {
    if (const std::optional<ReplayRequest> request = channel_.take_replay_request()) {
      replay_ = std::make_unique<QuarantineReplay>(source_, *request, cursors_.size(),
                                                   [this] { return channel_.is_stopped(); });
    }
    if (!replay_) return;
    const Result<bool> is_complete =
        replay_->scan_topic(cursors_, catalog_->schema, kReplaySliceTime);
    if (!is_complete) return finish_replay(is_complete.get_error());
    if (!*is_complete || !channel_.wait_until_batches_are_accepted()) return;
    std::int64_t stream_position = 0;
    for (PartitionBatch& batch : replay_->build_batches()) {
      stream_position = batch.next_offset;
      channel_.post_batch(std::move(batch));
    }
    if (channel_.wait_until_batches_are_accepted()) finish_replay(stream_position);
  }

  void finish_replay(Result<std::int64_t> stream_position) {
    replay_.reset();
    channel_.post_event(ReplayReport{std::move(stream_position)});
  }

  void post_binding() {
    if (std::exchange(posted_binding_, source_.binding) != source_.binding)
      channel_.post_event(source_.binding);
  }

  void post_batches(BatchBuilder& builder) {
    unposted_record_bytes_ = 0;
    for (auto& [partition, batch] : builder.take_batches()) channel_.post_batch(std::move(batch));
  }

  SourceState source_;
  TopicBinding posted_binding_;
  std::vector<PartitionCursor> cursors_;  // Including the batches that are not accepted yet.
  ReaderChannel& channel_;
  FetchSizer fetch_sizer_;
  DeleteBarrier barrier_;
  OrderVerifier order_verifier_;
  CompactionCheck compaction_check_;
  std::unique_ptr<QuarantineReplay> replay_;
  std::unique_ptr<MessageMapper> mapper_;  // Null if the messages are events.
  std::size_t unposted_record_bytes_ = 0;
  CatalogPtr catalog_;
  bool is_catalog_confirmed_ = false;
  bool is_chunk_full_ = false;
  bool is_order_verified_ = false;  // A session of this reader has had several partitions.
  bool is_session_outdated_ = false;
  bool may_delete_nodes_ = true;
};

Result<EndOffsetSample> sample_end_offsets(KafkaClient& client, ReaderChannel& channel) {
  const SourceWatermark watermark = channel.get_newest_epoch();
  const Result<std::size_t> partition_count = client.confirm_leaders();
  RETURN_IF_ERROR(partition_count);
  channel.set_partition_count(*partition_count);
  Result<PartitionOffsets> end_offsets = client.fetch_offsets(LogBoundary::kEnd, *partition_count);
  RETURN_IF_ERROR(end_offsets);
  return EndOffsetSample{watermark, *std::move(end_offsets)};
}

}  // namespace

void run_topic_reader(SourceState source, std::vector<PartitionCursor> cursors,
                      ReaderChannel& channel) {
  TopicReader(std::move(source), std::move(cursors), channel).read_topic();
}

void run_end_offset_monitor(const SourceDefinition& definition, ReaderChannel& channel) {
  do {
    // Committed messages behind an open transaction cannot be read yet, and must count as lag.
    const Result<std::unique_ptr<KafkaClient>> client =
        KafkaClient::create_client(definition, IsolationLevel::kReadUncommitted);
    if (!client) {
      channel.post_event(MonitorReport{client.get_error()});
      continue;
    }
    do {
      channel.post_event(MonitorReport{sample_end_offsets(**client, channel)});
    } while (channel.sleep_for(kSampleInterval));
  } while (channel.sleep_for(kRetryDelay));
}

}  // namespace epochgraph
