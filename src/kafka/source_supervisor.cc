#include "kafka/source_supervisor.h"

#include <spdlog/spdlog.h>

#include "base/metric_writer.h"
#include "gateway/ingest/leader_submitter.h"
#include "kafka/mapping/message_mapper.h"
#include "kafka/source_status.h"
#include "kafka/state/source_secrets.h"

namespace epochgraph {
namespace {

constexpr Duration kTickInterval = 25ms;
constexpr Duration kMinFailoverTimeout = 500ms;
// Separates the attempts of successive gateways.
constexpr Duration kTakeoverStagger = 250ms;
constexpr Duration kTakeoverTimeout = 1s;
// A consumer that cannot read for this long moves, in case only its gateway is affected.
constexpr Duration kClientErrorTimeout = 10s;
constexpr Duration kEncryptionRetryDelay = 5s;
constexpr Duration kAdmissionRetryDelay = 1s;

}  // namespace

Status SourceSupervisor::start() {
  if (context_.settings.source_failover_timeout_ms < kMinFailoverTimeout / 1ms) {
    return make_error(ErrorCode::kInvalidRequest, "source_failover_timeout_ms must be at least {}",
                      kMinFailoverTimeout / 1ms);
  }
  context_.gateway.set_problem_reporter([this](std::vector<std::string>& problems) {
    append_source_problems(context_.gateway, context_.loop.get_time(), problems);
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
    return source && source->lease.gateway == context_.server_id &&
           source->lease.halt_cause.empty() && !source->is_handover_requested();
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
      update_encryption(*source, watches_[name]);
      supervise_source(*source, watches_[name]);
    }
  }
}

void SourceSupervisor::supervise_source(const SourceState& source, Watch& watch) {
  const MonotonicTime now = context_.loop.get_time();
  const bool is_new_lease = std::exchange(watch.token, source.lease.token) != source.lease.token;
  const bool is_new_heartbeat = std::exchange(watch.heartbeat_id, source.progress.heartbeat_id) !=
                                source.progress.heartbeat_id;
  if (is_new_lease || is_new_heartbeat) watch.heartbeat_time = now;
  if (is_new_lease || !source.progress.has_client_error) watch.healthy_time = now;
  if (is_new_lease || !source.is_handover_requested()) watch.settled_time = now;
  if (is_new_lease) watch.consumer.reset();
  if (!source.lease.halt_cause.empty() && !is_halt_retried(source.lease.halt_cause)) return;

  if (source.lease.gateway != context_.server_id) {
    if (drain_start_time_) return;
    const Duration delay = compute_takeover_delay(source.lease);
    if (now - watch.settled_time > delay) {
      request_takeover(source, watch, "its gateway is stopping");
    } else if (now - std::max(watch.heartbeat_time, feed_start_time_) >
               delay + std::chrono::milliseconds(context_.settings.source_failover_timeout_ms)) {
      request_takeover(source, watch, "its consumer sends no heartbeat");
    } else if (now - watch.healthy_time > delay + kClientErrorTimeout) {
      if (descriptor_budget_.check_capacity(now)) {
        request_takeover(source, watch, "its consumer cannot read the topic");
      } else {
        watch.healthy_time = now;
      }
    }
  } else if (!watch.consumer ||
             (watch.refusal_time && now - *watch.refusal_time > kAdmissionRetryDelay)) {
    start_consumer(source, watch);
  } else if (!watch.consumer->get_restart_reason().empty()) {
    request_takeover(source, watch, watch.consumer->get_restart_reason());
  } else {
    if (drain_start_time_) watch.consumer->request_handover();
    watch.consumer->run_tick();
  }
}

// A consumer that was refused has submitted no batch, so its successor needs no new lease.
void SourceSupervisor::start_consumer(const SourceState& source, Watch& watch) {
  const MonotonicTime now = context_.loop.get_time();
  const Status admission = descriptor_budget_.check_capacity(now);
  watch.refusal_time = admission ? std::nullopt : std::optional(now);
  if (admission) {
    spdlog::info("source {}: consuming topic {}", source.name, source.definition.topic);
    descriptor_budget_.record_start(now);
  } else if (watch.consumer) {
    return;
  }
  watch.consumer = std::make_shared<SourceConsumer>(context_, source, watch.counters);
  watch.consumer->start_threads(threads_, admission);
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

// The gateways try in the cyclic order of their ids, starting after the holder of `lease`.
Duration SourceSupervisor::compute_takeover_delay(const SourceLease& lease) const {
  const auto get_rank = [&](ServerId id) { return std::pair(id <= lease.gateway, id); };
  return kTakeoverStagger *
         std::ranges::count_if(context_.gateway.get_view().get_topology().servers,
                               [&](const ServerDescriptor& server) {
                                 return server.is_gateway &&
                                        get_rank(server.id) < get_rank(context_.server_id);
                               });
}

void SourceSupervisor::request_takeover(const SourceState& source, Watch& watch,
                                        std::string_view reason) {
  const MonotonicTime now = context_.loop.get_time();
  if (now - watch.takeover_time < kTakeoverTimeout) return;
  watch.takeover_time = now;
  const SourceLease lease{context_.server_id, context_.loop.generate_random(),
                          source.lease.halt_cause};
  context_.gateway.get_submitter().submit_command(
      UpdateMetadata{{{make_lease_key(source.name), encode_source_record(lease)}},
                     make_lease_condition(context_.get_timeline(), source.name)},
      now + kTakeoverTimeout,
      [this, name = source.name, reason](const Result<Acceptance>& acceptance) {
        if (!acceptance) return;
        ++takeover_count_;
        spdlog::warn("source {}: taken over because {}", name, reason);
      });
}

void SourceSupervisor::collect_metrics(MetricSamples& samples) const {
  MetricWriter writer(samples);
  const Gateway& gateway = context_.gateway;
  writer.add_counter("source_takeovers_total", "Sources that this gateway has taken over.",
                     takeover_count_);
  writer.add_gauge("source_metadata_bytes", "Replicated metadata, limited by max_quarantine_bytes.",
                   gateway.get_timeline().get_metadata().get_byte_count());
  for (const auto& [name, watch] : watches_) {
    const Result<SourceState> source = read_source(gateway.get_timeline(), name);
    if (!source) continue;
    const SourceStatus status = compute_source_status(gateway, *source, context_.loop.get_time());
    const MetricLabels labels{{"source", name}};
    writer.add_counter("source_events_total", "Events that this gateway has consumed.",
                       watch.counters->event_count, labels);
    writer.add_counter("source_tombstones_total", "Null values that this gateway has skipped.",
                       watch.counters->tombstone_count, labels);
    const std::size_t entry_count = count_mapping_entries(source->definition.mapping);
    for (std::size_t index = 0; index < entry_count; ++index) {
      writer.add_counter("source_mapping_matches_total",
                         "Consumed messages that match an entry of the mapping.",
                         watch.counters->match_counts[index],
                         {{"source", name}, {"entry", std::to_string(index)}});
    }
    writer.add_gauge(
        "source_quarantined_messages", "Messages that the source has passed without applying them.",
        count_quarantined_messages(gateway.get_timeline().get_metadata(), name), labels);
    writer.add_gauge("source_consuming", "Whether this gateway consumes the source.",
                     watch.consumer && source->lease.halt_cause.empty(), labels);
    writer.add_gauge("source_halted", "Whether the source is halted.",
                     !source->lease.halt_cause.empty(), labels);
    if (const std::string& cause = source->lease.halt_cause; !cause.empty()) {
      const std::optional<MessagePosition> message = find_halted_message(cause);
      writer.add_gauge("source_halt_info", "The cause of a halt, and its message if there is one.",
                       1,
                       {{"source", name},
                        {"cause", std::string(classify_halt(cause))},
                        {"partition", message ? std::to_string(message->partition) : ""},
                        {"offset", message ? std::to_string(message->offset) : ""}});
    }
    writer.add_gauge("source_lag_offsets", "Offsets that are not saved yet.", status.lag_offsets,
                     labels);
    writer.add_gauge("source_lag_seconds", "Upper bound on the age of the oldest unsaved message.",
                     status.lag_ms ? static_cast<double>(*status.lag_ms) / 1000
                                   : std::numeric_limits<double>::infinity(),
                     labels);
  }
}

}  // namespace epochgraph
