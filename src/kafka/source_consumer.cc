#include "kafka/source_consumer.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/defect.h"
#include "gateway/freshness/freshness_monitor.h"
#include "gateway/ingest/leader_submitter.h"
#include "kafka/reader/topic_reader.h"
#include "kafka/state/client_properties.h"
#include "kafka/state/source_secrets.h"
#include "resources/memory_budget.h"
#include "rpc/metadata/upgrade_time.h"

namespace epochgraph {
namespace {

constexpr Duration kHeartbeatInterval = 100ms;
constexpr Duration kSubmitTimeout = 5s;
constexpr Duration kResubmitDelay = 200ms;
constexpr Duration kBatchLimitLifetime = 10min;
constexpr std::size_t kBatchLimitDivisor = 4;
// A source on a full node still has to read the deletes that free memory.
constexpr std::uint64_t kMinBufferBytes = std::uint64_t{8} << 20;
constexpr TimestampMs kCaughtUpTimeIntervalMs = 1000;
constexpr std::size_t kMaxUnreachedSamples = 256;
// Above the time of a failover.
constexpr TimestampMs kMaxLiveLagMs = 5000;
// A source that turns live sends its remaining backlog at once.
constexpr TimestampMs kCaughtUpLagMs = 1000;

bool has_error_field(const Error& error, std::string_view name) {
  return std::ranges::any_of(error.fields, [&](const auto& field) { return field.name == name; });
}

// Returns a lower bound on the wall time at which `epoch` was committed.
std::optional<TimestampMs> find_min_commit_time(const EpochTimeline& timeline, Epoch epoch,
                                                TimestampMs wall_time) {
  const TimelineEntry* entry = timeline.find_entry_from(epoch);
  const std::optional<TimestampMs> timestamp =
      entry != nullptr && entry->epoch == epoch
          ? entry->timestamp
          : find_min_timestamp(timeline.get_metadata().find_value(kUpgradeTimeKey), epoch);
  if (!timestamp) return std::nullopt;
  // Epoch time may be ahead of this gateway's wall clock.
  return *timestamp - std::max<TimestampMs>(timeline.get_newest_entry().timestamp - wall_time, 0);
}

}  // namespace

SourceConsumer::SourceConsumer(const SourceContext& context, SourceState source,
                               std::shared_ptr<SourceCounters> counters)
    : context_(context),
      source_(std::move(source)),
      lease_condition_(make_lease_condition(context.get_timeline(), source_.name)),
      counters_(std::move(counters)),
      end_offsets_(source_.progress.end_offsets),
      skip_recorder_(context.get_timeline().get_metadata(), source_.name) {
  source_.progress.handover_token.reset();
}

SourceConsumer::~SourceConsumer() {
  if (channel_) channel_->request_stop();
}

std::int64_t SourceConsumer::reserve_buffers(ClientProperties& properties) {
  const std::uint64_t byte_count =
      std::max(context_.memory.get_queue_room(MemoryConsumer::kKafkaSources), kMinBufferBytes);
  const std::uint64_t pending_bytes =
      std::min<std::uint64_t>(context_.settings.max_source_pending_bytes, byte_count / 2);
  reservation_.set_held_bytes(pending_bytes +
                              limit_default_queue_bytes(properties, byte_count - pending_bytes));
  return static_cast<std::int64_t>(pending_bytes);
}

void SourceConsumer::start_threads(ThreadGroup& threads, const Status& admission) {
  auto post_event = [&loop = context_.loop, self = weak_from_this()](ReaderEvent event) {
    loop.post_task([self, event = std::move(event)]() mutable {
      const std::shared_ptr<SourceConsumer> consumer = self.lock();
      if (consumer)
        std::visit([&](auto& value) { consumer->handle_event(std::move(value)); }, event);
    });
  };
  SourceState source = source_;
  channel_ = std::make_shared<ReaderChannel>(
      context_.runtime, reserve_buffers(source.definition.properties), post_event);
  // The previous consumer's error stands until this one has reached the brokers.
  if (source_.progress.has_client_error) monitor_error_ = source_.progress.error;
  const Status decryption = decrypt_secrets(context_.keyring, source.definition);
  const auto cursors = read_cursors(context_.get_timeline(), source.name);
  if (!decryption) monitor_error_ = decryption.get_error().message;
  if (!admission) monitor_error_ = admission.get_error().message;
  if (!cursors) next_halt_cause_ = cursors.get_error().message;
  if (cursors) initialize_caught_up_time(!cursors->empty());
  run_tick();
  if (!decryption || !admission || !cursors) return;
  threads.start_thread([&context = context_, source, cursors = *cursors, channel = channel_] {
    run_topic_reader(context.create_client, context.create_registry_client, source, cursors,
                     *channel);
  });
  threads.start_thread([&context = context_, definition = source.definition, channel = channel_] {
    run_end_offset_monitor(context.create_client, definition, *channel);
  });
}

// A gateway of release 0.3.0 advances the watermark without the saved time, so the latest of the
// lower bounds applies.
void SourceConsumer::initialize_caught_up_time(bool has_positions) {
  std::optional<TimestampMs>& time = source_.caught_up_time;
  const TimestampMs wall_time = context_.loop.get_wall_time();
  const SourceWatermark watermark = source_.progress.watermark;
  if (!has_positions) {
    // Release 0.3.0 saved no time for its start, which may be of any age.
    const bool starts_after_messages = std::ranges::any_of(source_.definition.start_offsets,
                                                           [](auto offset) { return offset > 0; });
    if (!time) time = starts_after_messages ? source_.definition.start_time : wall_time;
    if (time) return;
  }
  if (watermark == SourceWatermark()) return;
  time = std::max(time, find_min_commit_time(context_.get_timeline(), watermark, wall_time));
  const std::optional<std::int64_t> lag_ms =
      context_.gateway.get_freshness().find_source_lag_ms(watermark, context_.loop.get_time());
  if (lag_ms) time = std::max(time, std::optional(wall_time - *lag_ms));
}

void SourceConsumer::append_caught_up_time_update(std::vector<MetadataUpdate>& updates) const {
  if (!source_.caught_up_time) return;
  std::string key = make_caught_up_time_key(source_.name);
  const Result<TimestampMs> saved_time = decode_source_record<TimestampMs>(
      context_.get_timeline().get_metadata().find_value(key).value_or(""));
  if (!saved_time || std::abs(*source_.caught_up_time - *saved_time) >= kCaughtUpTimeIntervalMs)
    updates.push_back({std::move(key), encode_source_record(*source_.caught_up_time)});
}

void SourceConsumer::append_tombstone_retention_update(std::vector<MetadataUpdate>& updates) const {
  MetadataUpdate update{make_tombstone_retention_key(source_.name)};
  if (source_.min_tombstone_retention_ms != kUnknownRetentionMs)
    update.value = encode_source_record(source_.min_tombstone_retention_ms);
  if (context_.get_timeline().get_metadata().find_value(update.key) != update.value)
    updates.push_back(std::move(update));
}

void SourceConsumer::run_tick() {
  const EpochTimeline& timeline = context_.get_timeline();
  channel_->publish_view(timeline.get_newest_catalog(), timeline.get_newest_epoch(),
                         {source_.caught_up_time, source_.min_tombstone_retention_ms});
  if (context_.loop.get_time() > counters_->batch_limit_expiry)
    counters_->max_batch_bytes = SIZE_MAX;
  update_priority();
  // The leader cannot divide a source's batch.
  channel_->set_max_batch_bytes(
      std::min(counters_->max_batch_bytes,
               priority_ == IngestPriority::kLive ? SIZE_MAX : kBackfillPartBytes));
  submit_batches();
  if (!is_heartbeat_pending_ && context_.loop.get_time() - heartbeat_time_ >= kHeartbeatInterval) {
    if (are_positions_verified_ && !is_halted()) advance_watermark();
    send_heartbeat();
  }
}

// The share of backfill may be below the topic's rate. So a source that bounded queries wait for is
// backfill only for its first backlog, which is finite, and another one only while it gains.
void SourceConsumer::update_priority() {
  const EpochTimeline& timeline = context_.get_timeline();
  const SourceWatermark watermark = source_.progress.watermark;
  const TimelineEntry* entry = timeline.find_entry_from(watermark);
  const TimestampMs lag_ms =
      entry == nullptr ? 0 : timeline.get_newest_entry().timestamp - entry->timestamp;
  const bool may_lag = !source_.definition.counts_toward_age;
  if (watermark == SourceWatermark()) {
    priority_ = IngestPriority::kBackfill;
    return;
  }
  if (may_lag && (watermark < timeline.get_horizon() ||
                  lag_ms > (priority_ == IngestPriority::kLive && !catch_up_ ? kMaxLiveLagMs
                                                                             : kCaughtUpLagMs))) {
    if (!catch_up_) catch_up_.emplace();
  } else {
    catch_up_.reset();
  }
  if (const MonotonicTime now = context_.loop.get_time();
      catch_up_ && catch_up_->is_sample_due(now)) {
    const PartitionOffsets positions =
        read_positions(timeline, source_.name, timeline.get_newest_epoch());
    catch_up_->add_sample({std::reduce(positions.begin(), positions.end()),
                           std::reduce(end_offsets_.begin(), end_offsets_.end())},
                          now);
  }
  priority_ = catch_up_ ? catch_up_->get_priority() : IngestPriority::kLive;
}

void SourceConsumer::request_handover() {
  if (source_.is_handover_requested()) return;
  source_.progress.handover_token = source_.lease.token;
  heartbeat_time_ -= kHeartbeatInterval;
}

void SourceConsumer::handle_event(PartitionBatch batch) {
  unsaved_anchors_.erase(batch.partition);
  std::vector<MetadataUpdate> skip_updates = skip_recorder_.record_messages(
      batch.partition, batch.skipped_messages,
      std::cmp_less(context_.get_timeline().get_metadata().get_byte_count(),
                    context_.settings.max_quarantine_bytes));
  const std::uint64_t id = next_batch_id_++;
  submit_batch(id, batches_[id] = {std::move(batch), std::move(skip_updates)});
}

Status SourceConsumer::check_sample(const EndOffsetSample& sample) const {
  RETURN_IF_ERROR(
      compare_identities(source_.definition.topic, source_.binding.identity, sample.identity));
  if (sample.end_offsets.size() < end_offsets_.size()) {
    return make_error(ErrorCode::kUnavailable,
                      "the brokers report {} partitions, but the topic had {}",
                      sample.end_offsets.size(), end_offsets_.size());
  }
  const EpochTimeline& timeline = context_.get_timeline();
  // These positions were saved before the sample was requested.
  const PartitionOffsets positions =
      read_positions(timeline, source_.name, std::max(sample.watermark, timeline.get_horizon()));
  for (std::size_t index = 0; index < std::max(positions.size(), sample.end_offsets.size());
       ++index) {
    if (get_offset(sample.end_offsets, index) >= get_offset(positions, index)) continue;
    return make_error(
        ErrorCode::kUnavailable,
        "the brokers report the end offset {} for partition {}, below its saved offset {}",
        get_offset(sample.end_offsets, index), index, get_offset(positions, index));
  }
  return {};
}

void SourceConsumer::handle_event(MonitorReport report) {
  const Status status = report.sample ? check_sample(*report.sample) : report.sample.get_error();
  monitor_error_ = status ? "" : status.get_error().message;
  if (status) end_offsets_ = report.sample->end_offsets;
  if (!std::exchange(has_monitor_report_, true)) submit_halt_if_due();
  if (!status) return;
  // Each sample holds the lowest value since its own request.
  const std::int64_t retention_ms = report.sample->tombstone_retention_ms;
  source_.min_tombstone_retention_ms = std::min(source_.min_tombstone_retention_ms, retention_ms);
  for (EndOffsetSample& sample : unreached_samples_)
    sample.tombstone_retention_ms = std::min(sample.tombstone_retention_ms, retention_ms);
  // Without every second sample, a lagging source's watermark advances in larger steps.
  if (unreached_samples_.size() >= kMaxUnreachedSamples) {
    std::erase_if(unreached_samples_,
                  [index = 0](const auto&) mutable { return index++ % 2 == 1; });
  }
  unreached_samples_.push_back(*std::move(report.sample));
}

void SourceConsumer::handle_event(ReaderReport report) {
  are_positions_verified_ = report.error.empty();
  reader_report_ = std::move(report);
}

void SourceConsumer::handle_event(HaltRequest request) {
  next_halt_cause_ = std::move(request.cause);
  submit_halt_if_due();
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

// The leader holds a batch only until its own timeout. If each were sent again on its own schedule,
// it would expire just before its predecessor returns, and the partition would never catch up.
void SourceConsumer::submit_batches() {
  const EpochTimeline& timeline = context_.get_timeline();
  const MonotonicTime now = context_.loop.get_time();
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    auto& [id, pending] = *entry++;
    if (pending.is_submitted ||
        (pending.retry_time > now && !resumed_partitions_.contains(pending.batch.partition))) {
      continue;
    }
    resumed_partitions_.insert(pending.batch.partition);
    // A batch that was committed and then sent again is refused, so the position decides.
    const auto position = static_cast<std::int64_t>(timeline.get_position(
        make_stream_name(source_.name, pending.batch.partition), timeline.get_newest_epoch()));
    if (position >= pending.batch.next_offset) {
      complete_batch(id);
    } else if (position > pending.batch.previous_position) {
      restart_reason_ = "another writer has moved its positions";
    } else {
      submit_batch(id, pending);
    }
  }
  resumed_partitions_.clear();
}

void SourceConsumer::submit_batch(std::uint64_t id, PendingBatch& pending) {
  const PartitionBatch& batch = pending.batch;
  pending.is_submitted = true;
  std::vector<MetadataUpdate> updates = pending.skip_updates;
  updates.push_back({make_anchor_key(source_.name, batch.partition)});
  if (batch.anchor) updates.back().value = encode_source_record(*batch.anchor);
  append_binding_update(updates);
  if (batch.previous_position == 0) {
    append_caught_up_time_update(updates);
    append_tombstone_retention_update(updates);
  }
  context_.gateway.get_submitter().submit_batch(
      {.stream = make_stream_name(source_.name, batch.partition),
       .kind = StreamKind::kOffset,
       .previous_position = static_cast<std::uint64_t>(batch.previous_position),
       .last_position = static_cast<std::uint64_t>(batch.next_offset),
       .metadata = std::move(updates),
       .condition = lease_condition_,
       .validation = {BatchValidation{batch.catalog_version}},
       .priority = {priority_}},
      batch.records, context_.loop.get_time() + kSubmitTimeout,
      bind_weakly([this, id](const Result<Acceptance>& acceptance) {
        handle_outcome(id, acceptance ? Status() : acceptance.get_error());
      }));
}

void SourceConsumer::handle_outcome(std::uint64_t id, const Status& status) {
  PendingBatch& pending = batches_.at(id);
  if (status) return complete_batch(id);
  pending.is_submitted = false;
  pending.retry_time = context_.loop.get_time() + kResubmitDelay;
  // A conflict resolves itself, and a gap is the consequence of another batch's error.
  const Error& error = status.get_error();
  if (error.code != ErrorCode::kSequenceConflict && error.code != ErrorCode::kSequenceGap) {
    submit_error_ = error.message;
  }
  if (has_error_field(error, kStaleSchemaErrorField))
    restart_reason_ = "a schema change has invalidated a batch";
  // The sequencers would admit a cheaper batch. The next consumer reads the messages again.
  const std::size_t byte_limit =
      std::max<std::size_t>(pending.batch.records.size() / kBatchLimitDivisor, 1);
  if (error.code == ErrorCode::kThrottled && byte_limit < counters_->max_batch_bytes &&
      has_error_field(error, "charged_bytes")) {
    counters_->max_batch_bytes = byte_limit;
    counters_->batch_limit_expiry = context_.loop.get_time() + kBatchLimitLifetime;
    restart_reason_ = "a batch exceeds the remaining memory or disk space";
  }
}

void SourceConsumer::complete_batch(std::uint64_t id) {
  const auto node = batches_.extract(id);
  const PartitionBatch& batch = node.mapped().batch;
  resumed_partitions_.insert(batch.partition);
  counters_->event_count += batch.event_count;
  counters_->tombstone_count += batch.tombstone_count;
  for (std::size_t index = 0; index < batch.match_counts.size(); ++index)
    counters_->match_counts[index] += batch.match_counts[index];
  channel_->release_bytes(batch.get_byte_count());
  if (batches_.empty() || batches_.begin()->first > id) submit_error_.clear();
  submit_halt_if_due();
}

// The halt replaces the lease, so the leader refuses an earlier heartbeat that arrives after it.
void SourceConsumer::submit_halt_if_due() {
  if (next_halt_cause_ && batches_.empty() && has_monitor_report_) send_heartbeat();
}

void SourceConsumer::advance_watermark() {
  const EpochTimeline& timeline = context_.get_timeline();
  const PartitionOffsets next_offsets = compute_next_offsets(
      source_, read_positions(timeline, source_.name, timeline.get_newest_epoch()));
  // The newest reached sample decides: after a truncation, an older one may never be reached.
  const auto reached =
      std::find_if(unreached_samples_.rbegin(), unreached_samples_.rend(), [&](const auto& sample) {
        return compute_lag(next_offsets, sample.end_offsets) == 0 ||
               is_defect_injected(Defect::kIgnoreSourceLag);
      });
  if (reached == unreached_samples_.rend()) return;
  // The first samples arrive before the reader has reported the topic's identity.
  if (compare_identities(source_.definition.topic, source_.binding.identity, reached->identity)) {
    source_.progress.watermark = reached->watermark;
    source_.caught_up_time = reached->request_time;
    source_.min_tombstone_retention_ms = reached->tombstone_retention_ms;
  }
  unreached_samples_.erase(unreached_samples_.begin(), reached.base());
}

std::string SourceConsumer::describe_error() const {
  if (!submit_error_.empty()) return submit_error_;
  if (!monitor_error_.empty()) return monitor_error_;
  return reader_report_.error;
}

void SourceConsumer::send_heartbeat() {
  std::string error = describe_error();
  if (error.empty() != source_.progress.error.empty()) {
    spdlog::warn("source {}: {}", source_.name, error.empty() ? "recovered" : error);
  }
  // The state is "starting" while there are no end offsets.
  if (are_positions_verified_ || !error.empty() || is_halted())
    source_.progress.end_offsets = end_offsets_;
  source_.progress.error = std::move(error);
  source_.progress.has_client_error =
      !monitor_error_.empty() ||
      (!reader_report_.error.empty() && !reader_report_.is_extending_timeout);
  source_.progress.heartbeat_id = context_.loop.generate_random();
  UpdateMetadata command{make_progress_updates(source_), lease_condition_};
  append_binding_update(command.updates);
  append_anchor_updates(command.updates);
  if (source_.progress.watermark != SourceWatermark())
    append_caught_up_time_update(command.updates);
  if (next_halt_cause_ && is_expired_tombstone_halt(*next_halt_cause_))
    source_.min_tombstone_retention_ms = 0;
  append_tombstone_retention_update(command.updates);
  if (next_halt_cause_ && batches_.empty()) {
    const SourceLease lease{context_.server_id, context_.loop.generate_random(), *next_halt_cause_};
    command.updates.push_back({lease_condition_.key, encode_source_record(lease)});
    if (lease.halt_cause.empty()) {
      spdlog::info("source {} resumes", source_.name);
    } else {
      spdlog::error("source {} halts: {}", source_.name,
                    describe_halt(source_.name, lease.halt_cause, false));
    }
  }
  heartbeat_time_ = context_.loop.get_time();
  is_heartbeat_pending_ = true;
  context_.gateway.get_submitter().submit_command(
      std::move(command), heartbeat_time_ + kSubmitTimeout,
      bind_weakly([this](const Result<Acceptance>&) { is_heartbeat_pending_ = false; }));
}

}  // namespace epochgraph
