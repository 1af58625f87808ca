#include "api/kafka/source_supervisor.h"

#include <spdlog/spdlog.h>

#include "api/kafka/source_secrets.h"
#include "api/kafka/source_status.h"
#include "base/metric_writer.h"
#include "gateway/ingest/leader_submitter.h"

namespace epochgraph {
namespace {

constexpr Duration kTickInterval = 25ms;
constexpr Duration kMinFailoverTimeout = 500ms;
constexpr Duration kEncryptionRetryDelay = 5s;

}  // namespace

Status SourceSupervisor::start() {
  if (context_.settings.source_failover_timeout_ms < kMinFailoverTimeout / 1ms) {
    return make_error(ErrorCode::kInvalidRequest, "source_failover_timeout_ms must be at least {}",
                      kMinFailoverTimeout / 1ms);
  }
  context_.gateway.set_problem_reporter([this](std::vector<std::string>& problems) {
    append_source_problems(context_.gateway.get_view(), context_.loop.get_time(), problems);
  });
  run_tick();
  return {};
}

bool SourceSupervisor::has_unfinished_handovers() const {
  if (!drain_start_time_ || context_.loop.get_time() - *drain_start_time_ >
                                context_.settings.source_failover_timeout_ms * 1ms) {
    return false;
  }
  const EpochTimeline& timeline = context_.get_timeline();
  return std::ranges::any_of(list_source_names(timeline), [&](const std::string& name) {
    const Result<SourceState> source = read_source(timeline, name);
    if (!source || !source->lease.halt_cause.empty()) return false;
    const std::optional<std::size_t> index = source->find_consumer_index(context_.server_id);
    return index && !source->is_handover_requested(*index);
  });
}

void SourceSupervisor::run_tick() {
  context_.loop.start_timer(kTickInterval, [this] { run_tick(); });
  threads_.join_finished_threads();
  const EpochTimeline& timeline = context_.get_timeline();
  const MonotonicTime now = context_.loop.get_time();
  // No heartbeat arrives during an election, or while this gateway is paused or cut off.
  if (now - newest_epoch_time_ > kFeedTimeout) feed_start_time_ = now;
  if (std::exchange(newest_epoch_, timeline.get_newest_epoch()) != timeline.get_newest_epoch()) {
    newest_epoch_time_ = now;
  }
  std::map<std::string, Watch> previous_watches = std::exchange(watches_, {});
  for (const std::string& name : list_source_names(timeline)) {
    watches_.insert(previous_watches.extract(name));
    if (const Result<SourceState> source = read_source(timeline, name)) {
      Watch& watch = watches_[name];
      if (!watch.member)
        watch.member = std::make_unique<SourceMember>(context_, threads_, takeover_count_);
      update_encryption(*source, watch);
      watch.member->run_tick(*source, feed_start_time_, drain_start_time_.has_value());
    }
  }
}

// Encrypts the secrets that version 0.1.0 stored, and follows a rotation of the cluster secret.
void SourceSupervisor::update_encryption(const SourceState& source, Watch& watch) {
  const MonotonicTime now = context_.loop.get_time();
  if (watch.encryption_time && now - *watch.encryption_time < kEncryptionRetryDelay) return;
  if (!needs_encryption(context_.keyring, source.definition)) return;
  watch.encryption_time = now;
  SourceDefinition definition = source.definition;
  if (const Status status = encrypt_secrets(context_.keyring, definition); !status) {
    return spdlog::warn("source {}: {}", source.name, status.get_error().message);
  }
  MetadataCondition condition{make_definition_key(source.name)};
  condition.value = context_.get_timeline().get_metadata().find_value(condition.key);
  context_.gateway.get_submitter().submit_command(
      UpdateMetadata{{{condition.key, encode_definition(definition)}}, condition},
      now + kEncryptionRetryDelay, [](const Result<Acceptance>&) {});
}

void SourceSupervisor::collect_metrics(MetricSamples& samples) const {
  MetricWriter writer(samples);
  const ClusterView& view = context_.gateway.get_view();
  writer.add_counter("source_takeovers_total",
                     "Rebalances by which this gateway replaced a consumer.", takeover_count_);
  writer.add_gauge("source_metadata_bytes", "Replicated metadata, limited by max_quarantine_bytes.",
                   view.get_timeline().get_metadata().get_byte_count());
  for (const auto& [name, watch] : watches_) {
    const Result<SourceState> source = read_source(view.get_timeline(), name);
    if (!source) continue;
    const SourceStatus status = compute_source_status(view, *source, context_.loop.get_time());
    const MetricLabels labels{{"source", name}};
    writer.add_counter("source_events_total", "Events that this gateway has consumed.",
                       watch.member->get_counters().event_count, labels);
    writer.add_counter("source_tombstones_total", "Null values that this gateway has skipped.",
                       watch.member->get_counters().tombstone_count, labels);
    writer.add_gauge("source_quarantined_messages", "Messages in the source's quarantine.",
                     count_quarantined_messages(view.get_timeline(), name), labels);
    writer.add_gauge("source_consuming", "Whether this gateway consumes the source.",
                     watch.member->is_consuming(), labels);
    writer.add_gauge("source_halted", "Whether the source is halted.",
                     !source->lease.halt_cause.empty(), labels);
    writer.add_gauge("source_lag_offsets", "Offsets that are not saved yet.", status.lag_offsets,
                     labels);
    writer.add_gauge("source_lag_seconds", "Upper bound on the age of the oldest unsaved message.",
                     status.lag_ms ? static_cast<double>(*status.lag_ms) / 1000
                                   : std::numeric_limits<double>::infinity(),
                     labels);
  }
}

}  // namespace epochgraph
