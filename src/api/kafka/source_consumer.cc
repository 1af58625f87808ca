#include "api/kafka/source_consumer.h"

#include <spdlog/spdlog.h>

#include "api/kafka/source_secrets.h"
#include "api/kafka/topic_entry.h"
#include "api/kafka/topic_reader.h"
#include "gateway/ingest/leader_submitter.h"
#include "rpc/replay_guard.h"

namespace epochgraph {
namespace {

constexpr Duration kHeartbeatInterval = 100ms;
constexpr Duration kSubmitTimeout = 5s;
constexpr Duration kResubmitDelay = 200ms;
constexpr Duration kBatchLimitLifetime = 10min;
constexpr std::size_t kBatchLimitDivisor = 4;
constexpr Duration kReplayRetryDelay = 2s;
constexpr std::size_t kMaxAnomalyCount = 100;
constexpr std::size_t kMaxUnreachedSamples = 256;
constexpr std::uint64_t kMaxFreshExcessCount = 9;
constexpr std::string_view kResendAdvice =
    "; send them again if they still apply, and clear the quarantine";

// The graph then lacks most of the topic, or of its recent part, although the source has not
// halted.
bool are_invalid_messages_prevalent(const std::vector<PartitionCursor>& cursors) {
  SavedInvalidCounts newest_counts;
  bool has_only_invalid_messages = true;
  for (const auto& [position, anchor, counts] : cursors) {
    if (counts.partition_counts.excess_count > kMaxFreshExcessCount) return true;
    if (counts.version > newest_counts.version) newest_counts = counts;
    if (std::cmp_greater(position, counts.partition_counts.consecutive_count))
      has_only_invalid_messages = false;
  }
  return has_only_invalid_messages ||
         newest_counts.topic_counts.excess_count > kMaxFreshExcessCount;
}

void store_position_sum(std::vector<MetadataUpdate>& quarantine_updates, std::uint64_t sum) {
  for (MetadataUpdate& update : quarantine_updates) {
    if (!update.value) continue;
    Result<QuarantinedMessage> message = decode_quarantined_message(*update.value);
    if (!message) continue;
    message->other_position_sum = sum;
    update.value = encode_quarantined_message(*message);
  }
}

}  // namespace

SourceConsumer::SourceConsumer(const SourceContext& context, SourceState source,
                               std::shared_ptr<SourceCounters> counters)
    : context_(context),
      source_(std::move(source)),
      lease_condition_(make_lease_condition(context.get_timeline(), source_.name)),
      counters_(std::move(counters)),
      end_offsets_(source_.progress.end_offsets) {
  source_.progress.handover_token.reset();
  for (const SourceAnomaly& anomaly : read_anomalies(context.get_timeline(), source_.name))
    count_anomaly(anomaly);
}

SourceConsumer::~SourceConsumer() {
  if (channel_) channel_->request_stop();
}

void SourceConsumer::start_threads(ThreadGroup& threads, const Status& admission) {
  auto post_event = [&loop = context_.loop, self = weak_from_this()](ReaderEvent event) {
    loop.post_task([self, event = std::move(event)]() mutable {
      const std::shared_ptr<SourceConsumer> consumer = self.lock();
      if (consumer)
        std::visit([&](auto& value) { consumer->handle_event(std::move(value)); }, event);
    });
  };
  channel_ =
      std::make_shared<ReaderChannel>(context_.settings.max_source_pending_bytes, post_event);
  // The previous consumer's error stands until this one has reached the brokers.
  if (source_.progress.has_client_error) monitor_error_ = source_.progress.error;
  SourceState source = source_;
  const Status decryption = decrypt_secrets(context_.keyring, source.definition);
  const auto cursors = read_cursors(context_.get_timeline(), source.name);
  if (!decryption) monitor_error_ = decryption.get_error().message;
  if (!admission) monitor_error_ = admission.get_error().message;
  if (!cursors) halt_cause_ = cursors.get_error().message;
  run_tick();
  if (!decryption || !admission || !cursors) return;
  threads.start_thread([source, cursors = *cursors, channel = channel_] {
    run_topic_reader(source, cursors, *channel);
  });
  threads.start_thread([definition = source.definition, channel = channel_] {
    run_end_offset_monitor(definition, *channel);
  });
}

void SourceConsumer::run_tick() {
  const EpochTimeline& timeline = context_.get_timeline();
  channel_->publish_view(timeline.get_newest_catalog(), timeline.get_newest_epoch());
  if (context_.loop.get_time() > counters_->batch_limit_expiry)
    counters_->max_batch_bytes = SIZE_MAX;
  channel_->set_max_batch_bytes(counters_->max_batch_bytes);
  submit_batches();
  if (!is_heartbeat_pending_ && context_.loop.get_time() - heartbeat_time_ >= kHeartbeatInterval) {
    check_quarantine();
    if (are_positions_verified_ && halt_cause_.empty() && quarantine_error_.empty())
      advance_watermark();
    send_heartbeat();
  }
}

void SourceConsumer::request_handover() {
  if (source_.is_handover_requested()) return;
  source_.progress.handover_token = source_.lease.token;
  heartbeat_time_ -= kHeartbeatInterval;
}

bool SourceConsumer::count_anomaly(const SourceAnomaly& anomaly) {
  return anomaly_counts_[anomaly.kind]++ < kMaxAnomalyCount;
}

std::string SourceConsumer::make_batch_stream_name(const PartitionBatch& batch) const {
  return batch.is_replay ? make_replay_stream_name(source_.name)
                         : make_stream_name(source_.name, batch.partition);
}

void SourceConsumer::handle_event(PartitionBatch batch) {
  if (!batch.is_replay) unsaved_anchors_.erase(batch.partition);
  std::erase_if(batch.anomalies, [&](const auto& entry) { return !count_anomaly(entry.second); });
  const std::uint64_t id = next_batch_id_++;
  PendingBatch& pending = batches_[id] = {std::move(batch)};
  if (!is_quarantine_full_ && pending.batch.quarantine_updates.empty())
    return submit_batch(id, pending);
  submit_batches();
}

void SourceConsumer::handle_event(MonitorReport report) {
  monitor_error_ = report.sample ? "" : report.sample.get_error().message;
  if (!report.sample) return;
  end_offsets_ = report.sample->end_offsets;
  // Without every second sample, a lagging source's watermark advances in larger steps.
  if (unreached_samples_.size() >= kMaxUnreachedSamples) {
    std::erase_if(unreached_samples_,
                  [index = 0](const auto&) mutable { return index++ % 2 == 1; });
  }
  unreached_samples_.push_back(*std::move(report.sample));
}

void SourceConsumer::handle_event(ReaderReport report) {
  are_positions_verified_ = report.error.empty();
  reader_error_ = std::move(report.error);
}

void SourceConsumer::handle_event(CatalogRequest request) {
  context_.gateway.fetch_catalog(
      kSubmitTimeout, bind_weakly([this, request](const Result<CatalogPtr>& catalog) {
        catalog ? channel_->confirm_catalog(*catalog) : handle_event(request);
      }));
}

// Every write carries the binding until it is committed, so no position is saved without it.
void SourceConsumer::append_binding_update(std::vector<MetadataUpdate>& updates) {
  if (!unsaved_binding_) return;
  std::string key = make_binding_key(source_.name);
  if (context_.get_timeline().get_metadata().find_value(key) == unsaved_binding_)
    return unsaved_binding_.reset();
  updates.push_back({std::move(key), unsaved_binding_});
}

void SourceConsumer::append_anchor_updates(std::vector<MetadataUpdate>& updates) {
  std::erase_if(unsaved_anchors_, [&](const auto& entry) {
    return context_.get_timeline()
        .get_metadata()
        .find_value(make_anchor_key(source_.name, entry.first))
        .has_value();
  });
  for (auto& [partition, anchor] : unsaved_anchors_) {
    anchor.is_last = false;  // A later batch may overtake the heartbeat.
    updates.push_back({make_anchor_key(source_.name, partition), encode_source_record(anchor)});
  }
}

void SourceConsumer::submit_batches() {
  const EpochTimeline& timeline = context_.get_timeline();
  const MonotonicTime now = context_.loop.get_time();
  is_quarantine_full_ = false;
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    auto& [id, pending] = *entry++;
    if (pending.is_submitted || pending.retry_time > now) continue;
    // A batch that was committed and then sent again is refused, so the position decides.
    const auto position = static_cast<std::int64_t>(
        timeline.get_position(make_batch_stream_name(pending.batch), timeline.get_newest_epoch()));
    if (position >= pending.batch.next_offset) {
      complete_batch(id);
    } else if (position > pending.batch.previous_position) {
      restart_reason_ = "another writer has moved its positions";
    } else if (pending.batch.is_replay &&
               pending.batch.other_position_sum != sum_other_positions(timeline, source_.name)) {
      restart_reason_ = "another stream has advanced during the replay of its quarantine";
    } else if (has_quarantine_space(pending.batch)) {
      submit_batch(id, pending);
    } else {
      is_quarantine_full_ = true;
      return;
    }
  }
}

// An empty quarantine takes any batch, so that clearing it always lets the source continue.
bool SourceConsumer::has_quarantine_space(const PartitionBatch& batch) const {
  const MetadataTable& metadata = context_.get_timeline().get_metadata();
  return batch.quarantine_updates.empty() || batch.is_replay ||
         std::cmp_less_equal(
             metadata.get_byte_count() + submitted_quarantine_bytes_ + batch.get_quarantine_bytes(),
             context_.settings.max_quarantine_bytes) ||
         (submitted_quarantine_bytes_ == 0 && metadata.find_entries(kQuarantinePrefix).empty());
}

void SourceConsumer::submit_batch(std::uint64_t id, PendingBatch& pending) {
  const PartitionBatch& batch = pending.batch;
  pending.is_submitted = true;
  submitted_quarantine_bytes_ += batch.get_quarantine_bytes();
  std::vector<MetadataUpdate> updates = batch.quarantine_updates;
  if (!updates.empty()) {
    const EpochTimeline& timeline = context_.get_timeline();
    store_position_sum(updates, sum_other_positions(timeline, source_.name) +
                                    read_skip_count(timeline, source_.name));
  }
  for (const auto& [offset, anomaly] : batch.anomalies) {
    updates.push_back(
        {make_anomaly_key(source_.name, batch.partition, offset), encode_source_record(anomaly)});
  }
  if (!batch.is_replay) updates.push_back({make_anchor_key(source_.name, batch.partition)});
  if (batch.anchor) updates.back().value = encode_source_record(*batch.anchor);
  if (batch.invalid_counts) {
    updates.push_back({make_invalid_counts_key(source_.name, batch.partition),
                       encode_source_record(*batch.invalid_counts)});
  }
  append_binding_update(updates);
  if (batch.is_replay) {  // The leader looks only at the last update.
    updates.push_back({fmt::format("{}{}", kReplayGuardPrefix, source_.name),
                       std::to_string(batch.other_position_sum)});
  }
  context_.gateway.get_submitter().submit_batch(
      {.stream = make_batch_stream_name(batch),
       .kind = StreamKind::kOffset,
       .previous_position = static_cast<std::uint64_t>(batch.previous_position),
       .last_position = static_cast<std::uint64_t>(batch.next_offset),
       .metadata = std::move(updates),
       .condition = lease_condition_},
      batch.records, context_.loop.get_time() + kSubmitTimeout,
      bind_weakly([this, id](const Result<Acceptance>& acceptance) {
        handle_outcome(id, acceptance ? Status() : acceptance.get_error());
      }));
}

void SourceConsumer::handle_outcome(std::uint64_t id, const Status& status) {
  PendingBatch& pending = batches_.at(id);
  submitted_quarantine_bytes_ -= pending.batch.get_quarantine_bytes();
  if (status) return complete_batch(id);
  pending.is_submitted = false;
  pending.retry_time = context_.loop.get_time() + kResubmitDelay;
  // A conflict resolves itself, and a gap is the consequence of another batch's error.
  const Error& error = status.get_error();
  if (error.code != ErrorCode::kSequenceConflict && error.code != ErrorCode::kSequenceGap) {
    submit_error_ = error.message;
  }
  // The sequencers would admit a cheaper batch. The next consumer reads the messages again.
  const std::size_t byte_limit =
      std::max<std::size_t>(pending.batch.records.size() / kBatchLimitDivisor, 1);
  if (error.code == ErrorCode::kThrottled && !pending.batch.is_replay &&
      byte_limit < counters_->max_batch_bytes &&
      std::ranges::any_of(
          error.fields, [](const auto& field) { return field.name == "charged_bytes"; })) {
    counters_->max_batch_bytes = byte_limit;
    counters_->batch_limit_expiry = context_.loop.get_time() + kBatchLimitLifetime;
    restart_reason_ = "a batch exceeds the remaining memory or disk space";
  }
}

void SourceConsumer::complete_batch(std::uint64_t id) {
  const auto node = batches_.extract(id);
  const PartitionBatch& batch = node.mapped().batch;
  counters_->event_count += batch.event_count;
  counters_->tombstone_count += batch.tombstone_count;
  for (const MetadataUpdate& update : batch.quarantine_updates) {
    if (update.value) {
      unchecked_keys_.insert(update.key);
    } else {
      unchecked_keys_.erase(update.key);
    }
  }
  channel_->release_bytes(batch.get_byte_count());
  if (batches_.empty() || batches_.begin()->first > id) submit_error_.clear();
}

std::int64_t SourceConsumer::read_replay_position() const {
  const EpochTimeline& timeline = context_.get_timeline();
  return static_cast<std::int64_t>(
      timeline.get_position(make_replay_stream_name(source_.name), timeline.get_newest_epoch()));
}

std::vector<std::string> SourceConsumer::read_quarantine() const {
  std::vector<std::string> records;
  for (const auto& [key, value] :
       context_.get_timeline().get_metadata().find_entries(make_quarantine_prefix(source_.name))) {
    records.push_back(value);
  }
  return records;
}

void SourceConsumer::check_quarantine() {
  const EpochTimeline& timeline = context_.get_timeline();
  if (is_quarantine_check_pending_ || is_replay_pending_ ||
      read_replay_position() < recheck_position_) {
    return;
  }
  const CatalogPtr& catalog = timeline.get_newest_catalog();
  std::vector<std::string> records;
  if (!checked_catalog_ || context_.loop.get_time() >= recheck_time_ ||
      (checked_catalog_ != catalog && checked_catalog_->schema != catalog->schema)) {
    is_schema_checked_ = false;
    recheck_time_ = MonotonicTime::max();
    records = read_quarantine();
  }
  // A batch's acceptance may precede its epoch.
  std::erase_if(unchecked_keys_, [&](const std::string& key) {
    const std::optional<std::string_view> record = timeline.get_metadata().find_value(key);
    if (record) records.emplace_back(*record);
    return record.has_value();
  });
  checked_catalog_ = catalog;
  is_quarantine_check_pending_ = !records.empty();
  if (!is_quarantine_check_pending_) {
    if (!std::exchange(is_schema_checked_, true)) quarantine_error_.clear();
    return;
  }
  const auto valid_message = std::make_shared<std::optional<QuarantinedMessage>>();
  context_.loop.run_on_worker(
      WorkerQueue::kLargeInput,
      [valid_message, catalog, mapping = source_.definition.mapping, records = std::move(records)] {
        *valid_message = find_valid_message(records, mapping, catalog);
      },
      bind_weakly([this, valid_message, catalog] {
        is_quarantine_check_pending_ = false;
        if (!std::exchange(is_schema_checked_, true)) quarantine_error_.clear();
        if (*valid_message) handle_valid_message(**valid_message, catalog);
      }));
}

void SourceConsumer::handle_valid_message(const QuarantinedMessage& message,
                                          const CatalogPtr& catalog) {
  // The graph lacks that message, however old it is.
  source_.progress.watermark = {};
  // The events of the later messages under an earlier mapping are unknown.
  is_replay_pending_ = source_.definition.mapping.empty();
  quarantine_error_ = fmt::format(
      "the quarantined message at offset {} of partition {} is valid now, and the graph lacks its "
      "events{}",
      message.offset, message.partition, is_replay_pending_ ? "" : kResendAdvice);
  if (!is_replay_pending_) return;
  const EpochTimeline& timeline = context_.get_timeline();
  channel_->request_replay({read_quarantine(), catalog, read_replay_position(),
                            read_positions(timeline, source_.name, timeline.get_newest_epoch()),
                            sum_other_positions(timeline, source_.name),
                            read_skip_count(timeline, source_.name)});
}

void SourceConsumer::handle_event(const ReplayReport& report) {
  is_replay_pending_ = false;
  const Result<std::int64_t>& position = report.stream_position;
  if (position && *position > 0) {
    recheck_time_ = context_.loop.get_time();
    recheck_position_ = *position;
  } else if (!position && position.get_error().code != kHaltCode) {
    recheck_time_ = context_.loop.get_time() + kReplayRetryDelay;
  } else {
    quarantine_error_ += fmt::format(". It cannot be applied in its order ({}){}",
                                     position ? "another stream has written since, later messages "
                                                "were skipped or mapped, a later message "
                                                "conflicts with it, or its order was not saved"
                                              : position.get_error().message,
                                     kResendAdvice);
  }
}

void SourceConsumer::advance_watermark() {
  if (!is_schema_checked_) return;
  const EpochTimeline& timeline = context_.get_timeline();
  if (!timeline.get_metadata().find_entries(make_quarantine_prefix(source_.name)).empty()) {
    const Result<std::vector<PartitionCursor>> cursors = read_cursors(timeline, source_.name);
    if (!cursors || are_invalid_messages_prevalent(*cursors)) return;
  }
  const PartitionOffsets next_offsets = compute_next_offsets(
      source_, read_positions(timeline, source_.name, timeline.get_newest_epoch()));
  while (!unreached_samples_.empty() &&
         compute_lag(next_offsets, unreached_samples_.front().end_offsets) == 0) {
    source_.progress.watermark = unreached_samples_.front().watermark;
    unreached_samples_.pop_front();
  }
}

std::string SourceConsumer::describe_error() const {
  if (is_quarantine_full_) {
    return fmt::format("the quarantine is full (max_quarantine_bytes is {}); clear it to continue",
                       context_.settings.max_quarantine_bytes);
  }
  if (!submit_error_.empty()) return submit_error_;
  if (!monitor_error_.empty()) return monitor_error_;
  if (!reader_error_.empty()) return reader_error_;
  return quarantine_error_;
}

void SourceConsumer::send_heartbeat() {
  std::string error = describe_error();
  if (error.empty() != source_.progress.error.empty()) {
    spdlog::warn("source {}: {}", source_.name, error.empty() ? "recovered" : error);
  }
  // The state is "starting" while there are no end offsets.
  if (are_positions_verified_ || !error.empty() || !halt_cause_.empty())
    source_.progress.end_offsets = end_offsets_;
  source_.progress.error = std::move(error);
  source_.progress.has_client_error = !monitor_error_.empty() || !reader_error_.empty();
  source_.progress.heartbeat_id = context_.loop.generate_random();
  UpdateMetadata command{make_progress_updates(source_), lease_condition_};
  append_binding_update(command.updates);
  append_anchor_updates(command.updates);
  if (!halt_cause_.empty() && batches_.empty()) {
    const SourceLease lease{context_.server_id, context_.loop.generate_random(), halt_cause_};
    command.updates.push_back({lease_condition_.key, encode_source_record(lease)});
    spdlog::error("source {} halts: {}", source_.name, remove_message_values(halt_cause_));
  }
  heartbeat_time_ = context_.loop.get_time();
  is_heartbeat_pending_ = true;
  context_.gateway.get_submitter().submit_command(
      std::move(command), heartbeat_time_ + kSubmitTimeout,
      bind_weakly([this](const Result<Acceptance>&) { is_heartbeat_pending_ = false; }));
}

}  // namespace epochgraph
