#include "kafka/source_registry.h"

#include "base/text.h"
#include "gateway/commands/command_runner.h"
#include "gateway/view/restore_state.h"
#include "kafka/client/kafka_client.h"
#include "kafka/client/start_time.h"
#include "kafka/mapping/message_mapper.h"
#include "kafka/state/client_properties.h"
#include "kafka/state/source_secrets.h"
#include "rpc/metadata/source_streams.h"

namespace epochgraph {
namespace {

using Updates = std::vector<MetadataUpdate>;
constexpr std::size_t kMaxConcurrentLookups = 16;
// Each request is also a bound on how long a stopping node waits for the lookup.
constexpr Duration kMaxLookupRequestTimeout = 2s;

// A repeated PUT with "latest" must not skip the messages since the first one.
bool has_same_start(const SourceDefinition& current, const SourceDefinition& requested) {
  if (requested.start_time)
    return current.topic == requested.topic && current.start_time == requested.start_time;
  return current.topic == requested.topic && current.start_mode == requested.start_mode &&
         (requested.start_mode != StartMode::kOffsets ||
          current.start_offsets == requested.start_offsets);
}

// The PUT that resolved the start found no topic, possibly because its brokers were wrong.
bool is_topic_unseen(const TopicBinding& binding) {
  return binding.identity.topic_id.empty() && binding.earliest_offsets &&
         binding.earliest_offsets->empty();
}

// A start offset holds until another replaces it, also if no message of its partition was read. The
// offset 0 replaces none, and one past the end may still be corrected.
void record_start_offsets(const PartitionOffsets& start_offsets,
                          const PartitionOffsets& end_offsets, TopicBinding& binding) {
  PartitionOffsets offsets = binding.earliest_offsets.value_or(PartitionOffsets());
  offsets.resize(std::max(offsets.size(), start_offsets.size()));
  for (std::size_t partition = 0; partition < start_offsets.size(); ++partition) {
    if (start_offsets[partition] > 0 && start_offsets[partition] <= end_offsets[partition])
      offsets[partition] = start_offsets[partition];
  }
  binding.earliest_offsets = std::move(offsets);
}

// True for valid explicit offsets, unless all are 0, which is equivalent to "earliest".
bool starts_after_messages(const SourceDefinition& definition,
                           const PartitionOffsets& end_offsets) {
  return definition.start_mode == StartMode::kOffsets &&
         definition.start_offsets.size() == end_offsets.size() &&
         std::ranges::any_of(definition.start_offsets, [](auto offset) { return offset > 0; });
}

Result<TimestampMs> read_caught_up_time(const EpochTimeline& timeline, std::string_view name) {
  return decode_source_record<TimestampMs>(
      timeline.get_metadata().find_value(make_caught_up_time_key(name)).value_or(""));
}

// The offset 0 keeps the earlier start offset in `binding`, and thus that start's caught-up time.
TimestampMs include_earlier_start(const EpochTimeline& timeline, const SourceState& source,
                                  const TopicBinding& binding, TimestampMs time) {
  const PartitionOffsets& offsets = source.definition.start_offsets;
  const PartitionOffsets earlier_offsets = binding.earliest_offsets.value_or(PartitionOffsets());
  const Result<TimestampMs> saved_time = read_caught_up_time(timeline, source.name);
  for (std::size_t partition = 0; saved_time && partition < offsets.size(); ++partition) {
    if (offsets[partition] == 0 && get_offset(earlier_offsets, partition) > 0)
      return std::min(time, *saved_time);
  }
  return time;
}

// A source that a recovery has lost is indistinguishable from a new one. Resolving its "latest"
// again would skip the messages since the failure.
Status check_latest_is_unambiguous(const EpochTimeline& timeline, std::string_view name,
                                   const PartitionOffsets& end_offsets) {
  if (!timeline.get_metadata().find_value(kLostSourcesKey) ||
      std::ranges::all_of(end_offsets, [](auto offset) { return offset == 0; })) {
    return {};
  }
  std::string start_json;
  for (std::size_t partition = 0; partition < end_offsets.size(); ++partition) {
    start_json +=
        fmt::format("{}\"{}\": {}", partition == 0 ? "" : ", ", partition, end_offsets[partition]);
  }
  return make_error(
      ErrorCode::kInvalidRequest,
      "`backup recover` may have lost an earlier source {}, for which \"latest\" "
      "would skip the messages since the failure; set \"start\" to \"earliest\" or to "
      "offsets from before the failure, or for a new source to the end offsets {{{}}}",
      quote_text(name), start_json);
}

// Increments the count by which a gateway of release 0.2.1 knows that the topic no longer shows the
// applied events. It then replays none of the messages that it has quarantined.
MetadataUpdate make_replay_barrier(const EpochTimeline& timeline, std::string_view name) {
  const std::string key = fmt::format("source/skip-count/{}", name);
  const auto count =
      decode_source_record<std::uint64_t>(timeline.get_metadata().find_value(key).value_or(""));
  return {key, encode_source_record<std::uint64_t>(count ? *count + 1 : 1)};
}

// A repeated PUT of an earlier start does not end the halt.
bool confirms_expired_tombstones(const EpochTimeline& timeline, const SourceState& current,
                                 const SourceDefinition& requested) {
  const PartitionOffsets next_offsets = compute_next_offsets(
      current, read_positions(timeline, current.name, timeline.get_newest_epoch()));
  return is_expired_tombstone_halt(current.lease.halt_cause) &&
         requested.start_mode == StartMode::kOffsets &&
         compute_lag(requested.start_offsets, next_offsets) == 0;
}

Status validate_mapping(const SourceDefinition& definition, const CatalogPtr& catalog) {
  if (definition.is_legacy &&
      (definition.key_format != MessageFormat::kUndeclared ||
       definition.value_format != MessageFormat::kUndeclared || !definition.registry_url.empty())) {
    return make_error(
        ErrorCode::kInvalidRequest,
        R"("key_format", "value_format" and "schema_registry" need cluster version {})",
        kFourthClusterVersion);
  }
  if (definition.mapping.empty()) return {};
  RETURN_IF_ERROR(MessageMapper::compile_mapping(definition.mapping, catalog,
                                                 definition.get_mapping_options()));
  return {};
}

Status validate_rules(const MessageRules& rules, const Catalog& catalog) {
  if (rules.has_unlisted_compaction) {
    return make_error(ErrorCode::kInvalidRequest,
                      R"("allow_compaction" must list the properties that each upsert carries, as )"
                      R"(in ["risk"] or {{"Account": ["risk"], "OWNS": []}}, instead of true)");
  }
  if (rules == MessageRules() || catalog.cluster_version >= kFourthClusterVersion) return {};
  return make_error(
      ErrorCode::kInvalidRequest,
      R"("node_deletes", "tombstones", "allow_compaction" and "on_invalid": "skip" )"
      "need cluster version {}, but the cluster has version {}; upgrade all nodes first",
      kFourthClusterVersion, catalog.cluster_version);
}

}  // namespace

Status SourceRegistry::fetch_topic_state(SourceDefinition& definition, bool needs_end_offsets,
                                         Duration request_timeout, TopicLookup& lookup) const {
  RETURN_IF_ERROR(check_properties_are_unredacted(definition.properties));
  if (!definition.registry_url.empty())
    RETURN_IF_ERROR(context_.create_registry_client(definition.get_registry_access()));
  // An explicit start offset may lie above an open transaction, which "latest" must not skip.
  const IsolationLevel isolation_level =
      definition.start_mode == StartMode::kOffsets && !definition.start_time
          ? IsolationLevel::kReadUncommitted
          : IsolationLevel::kReadCommitted;
  const Result<std::unique_ptr<KafkaClient>> client =
      context_.create_client(definition, isolation_level, request_timeout);
  RETURN_IF_ERROR(client);
  if (!needs_end_offsets) return {};
  lookup.end_offsets.emplace();
  const Result<TopicDescription> topic = (*client)->describe_topic();
  if (!topic) {
    if (topic.get_error().code != ErrorCode::kNotFound) return topic.get_error();
    if (definition.start_time) {
      return make_error(
          ErrorCode::kInvalidRequest,
          "topic {} does not exist, so it has no offsets at the start's \"timestamp\"",
          quote_text(definition.topic));
    }
    lookup.identity.cluster_id = (*client)->fetch_cluster_id();
    return {};
  }
  Result<PartitionOffsets> offsets =
      (*client)->fetch_offsets(LogBoundary::kEnd, topic->partition_count);
  RETURN_IF_ERROR(offsets);
  lookup.end_offsets = *std::move(offsets);
  lookup.identity = topic->identity;
  if (!definition.start_time) {
    if (lookup.has_positions || !starts_after_messages(definition, *lookup.end_offsets)) return {};
    const Result<TimestampMs> time =
        find_min_start_time(context_.create_client, **client, definition, *lookup.end_offsets,
                            lookup.min_start_time, request_timeout);
    // Without "allow_compaction", the time matters only if a later PUT adds that.
    if (definition.rules.allows_compaction()) RETURN_IF_ERROR(time);
    lookup.min_start_time = time ? *time : kUnknownStartTime;
    return {};
  }
  offsets = resolve_start_time(context_.create_client, **client, definition, *lookup.end_offsets,
                               request_timeout);
  RETURN_IF_ERROR(offsets);
  definition.start_offsets = *std::move(offsets);
  return {};
}

Duration SourceRegistry::get_remaining_time(const Change& change) const {
  return std::max(change.deadline - context_.loop.get_time(), Duration());
}

void SourceRegistry::put_source(std::string name, SourceDefinition definition,
                                const ClientCommand& client, Callback callback) {
  auto change = std::make_shared<Change>(Change{
      std::move(name), client, context_.loop.get_time() + client.timeout, std::move(callback)});
  context_.gateway.get_commands().record_arrival(change->client);
  context_.gateway.fetch_catalog(client.timeout, [this, change, definition = std::move(definition)](
                                                     const Result<CatalogPtr>& catalog) mutable {
    if (!catalog) return change->callback(catalog.get_error());
    context_.gateway.get_commands().record_synchronization(change->client);
    if (const Status status = validate_rules(definition.rules, **catalog); !status)
      return change->callback(status.get_error());
    definition.is_legacy = (*catalog)->cluster_version < kFourthClusterVersion;
    look_up_topic(std::move(change), std::move(definition), *catalog);
  });
}

void SourceRegistry::look_up_topic(std::shared_ptr<Change> change, SourceDefinition definition,
                                   const CatalogPtr& catalog) {
  if (lookup_threads_.join_finished_threads() >= kMaxConcurrentLookups) {
    return change->callback(make_error(
        ErrorCode::kThrottled, "{} sources are already being checked", kMaxConcurrentLookups));
  }
  const Result<SourceState> current = read_source(context_.get_timeline(), change->name);
  const bool needs_end_offsets =
      definition.start_mode != StartMode::kEarliest &&
      (!current || !has_same_start(current->definition, definition) ||
       (is_topic_unseen(current->binding) && current->definition.brokers != definition.brokers));
  const Duration timeout = std::min(get_remaining_time(*change) / 4, kMaxLookupRequestTimeout);
  const Epoch epoch = context_.get_timeline().get_newest_epoch();
  TopicLookup lookup{
      .watermark = epoch,
      .has_positions = !read_positions(context_.get_timeline(), change->name, epoch).empty(),
      .min_start_time = context_.loop.get_wall_time()};
  // `change` moves back to the event loop, whose thread must destroy its callback.
  lookup_threads_.start_thread([=, this, change = std::move(change)]() mutable {
    Status status = validate_mapping(definition, catalog);
    if (status) status = fetch_topic_state(definition, needs_end_offsets, timeout, lookup);
    if (status) status = encrypt_secrets(context_.keyring, definition);
    context_.loop.post_task([=, this, change = std::move(change)] {
      if (!status) return change->callback(status.get_error());
      change->build_updates = [=, this, name = change->name] {
        return build_put_updates(name, definition, lookup);
      };
      apply_change(change);
    });
  });
}

Result<Updates> SourceRegistry::build_put_updates(const std::string& name,
                                                  SourceDefinition definition,
                                                  const TopicLookup& lookup) const {
  const EpochTimeline& timeline = context_.get_timeline();
  const Result<SourceState> current = read_source(timeline, name);
  if (!current && std::ssize(list_source_names(timeline)) >= context_.settings.max_source_count) {
    return make_error(ErrorCode::kLimitExceeded, "source {} would exceed max_source_count ({})",
                      quote_text(name), context_.settings.max_source_count);
  }
  const std::string_view previous_topic =
      timeline.get_metadata().find_value(make_topic_key(name)).value_or(definition.topic);
  const bool has_positions = !read_positions(timeline, name, timeline.get_newest_epoch()).empty();
  if (previous_topic != definition.topic && has_positions) {
    return make_error(
        ErrorCode::kInvalidRequest,
        "the saved offsets of source {} belong to topic {}; use another name for topic {}",
        quote_text(name), quote_text(previous_topic), quote_text(definition.topic));
  }
  const bool is_topic_known = timeline.get_metadata().find_value(make_topic_key(name)).has_value();
  if (has_positions && !is_topic_known && definition.start_mode != StartMode::kOffsets) {
    return make_error(
        ErrorCode::kInvalidRequest,
        "the positions of the streams {}/P belong to no known topic: each is the seq of an HTTP "
        "event, or an offset of a deleted source in a backup of 0.2.0; use another source name, "
        "or confirm the offsets in \"start\"",
        name);
  }
  if (name.starts_with(kRestoreStreamPrefix) && !is_topic_known) {
    return make_error(ErrorCode::kInvalidRequest, "the name prefix {} is reserved for restores",
                      kRestoreStreamPrefix);
  }
  Result<TopicBinding> binding = read_binding(timeline, name);
  RETURN_IF_ERROR(binding);
  // A source that has read nothing may start over on another topic or Kafka cluster.
  const bool starts_over =
      !has_positions &&
      (previous_topic != definition.topic ||
       (lookup.end_offsets && lookup.identity.cluster_id != binding->identity.cluster_id &&
        !lookup.identity.cluster_id.empty() && !binding->identity.cluster_id.empty()));
  if (starts_over) *binding = {};
  const bool has_started = has_positions || binding->earliest_offsets.has_value();
  bool is_binding_changed = starts_over;
  bool has_new_offsets = false;
  SourceState source{
      name, std::move(definition), {context_.server_id, context_.loop.generate_random()}};
  // Other brokers may have another log, with a backlog of any age.
  if (current && !starts_over && current->definition.brokers == source.definition.brokers)
    source.progress.watermark = current->progress.watermark;
  TopicIdentity start_identity = lookup.identity;
  if (current && !starts_over && has_same_start(current->definition, source.definition)) {
    if (!current->definition.start_offsets.empty())
      start_identity = current->definition.expected_identity;
    source.definition.start_offsets = current->definition.start_offsets;
  } else if (source.definition.start_mode == StartMode::kEarliest) {
    // The stream positions decide where the source starts.
    if (!has_positions && is_topic_unseen(*binding)) {
      binding->identity = {};
      is_binding_changed = true;
    }
  } else if (!lookup.end_offsets) {
    return make_error(ErrorCode::kUnavailable, "source {} was changed concurrently",
                      quote_text(name));
  } else if (source.definition.start_mode == StartMode::kLatest && has_started) {
    // "latest" is resolved once for a name. Only explicit offsets skip messages.
    start_identity = {};
  } else if (source.definition.start_mode == StartMode::kLatest) {
    RETURN_IF_ERROR(check_latest_is_unambiguous(timeline, name, *lookup.end_offsets));
    source.definition.start_offsets = *lookup.end_offsets;
    source.progress.watermark = lookup.watermark;
    // Unlike the definition, the binding outlives a DELETE.
    *binding = {lookup.identity, lookup.end_offsets};
    is_binding_changed = true;
  } else if (source.definition.start_offsets.size() != lookup.end_offsets->size()) {
    return make_error(ErrorCode::kInvalidRequest,
                      "\"start\" has {} offsets, but topic {} has {} partitions",
                      source.definition.start_offsets.size(), quote_text(source.definition.topic),
                      lookup.end_offsets->size());
  } else {
    record_start_offsets(source.definition.start_offsets, *lookup.end_offsets, *binding);
    has_new_offsets = true;
    // The start may precede the messages that the watermark describes.
    if (!has_positions) source.progress.watermark = {};
    if (binding->identity == TopicIdentity()) binding->identity = lookup.identity;
    is_binding_changed = true;
  }
  source.definition.saved_anchors.clear();
  if (source.definition.expected_identity == TopicIdentity())
    source.definition.expected_identity = std::move(start_identity);
  Updates updates = make_put_updates(source);
  const Result<Updates> rule_updates = make_value_rule_updates(
      timeline, name, source.definition.value_rules, !current && !is_topic_known && !has_positions);
  RETURN_IF_ERROR(rule_updates);
  updates.insert(updates.end(), rule_updates->begin(), rule_updates->end());
  if (timeline.get_newest_catalog()->cluster_version == kThirdClusterVersion &&
      (!source.definition.mapping.empty() ||
       compute_lag(read_positions(timeline, name, timeline.get_newest_epoch()),
                   source.definition.start_offsets) > 0)) {
    updates.push_back(make_replay_barrier(timeline, name));
  }
  const bool is_confirmed =
      current && !starts_over && confirms_expired_tombstones(timeline, *current, source.definition);
  if (is_confirmed || (has_new_offsets && !has_positions)) {
    // The graph is declared to reflect the topic up to the new start.
    const TimestampMs time = source.definition.start_time.value_or(
        is_confirmed ? context_.loop.get_wall_time()
                     : include_earlier_start(timeline, source, *binding, lookup.min_start_time));
    updates.push_back({make_caught_up_time_key(name), encode_source_record(time)});
    // A repeated start keeps what the source has observed since that time.
    const Result<TimestampMs> saved_time = read_caught_up_time(timeline, name);
    if (starts_over || !saved_time || time > *saved_time)
      updates.push_back({make_tombstone_retention_key(name)});
  } else if (starts_over) {
    updates.push_back({make_caught_up_time_key(name)});
    updates.push_back({make_tombstone_retention_key(name)});
  }
  if (is_binding_changed)
    updates.push_back({make_binding_key(name), encode_source_record(*binding)});
  return updates;
}

void SourceRegistry::delete_source(std::string name, const ClientCommand& client,
                                   Callback callback) {
  UpdateBuilder build_updates = [this, name]() -> Result<Updates> {
    RETURN_IF_ERROR(read_source(context_.get_timeline(), name));
    return Updates{{make_definition_key(name)},
                   {make_lease_key(name)},
                   {make_progress_key(name)},
                   {make_watermark_key(name)}};
  };
  apply_change(std::make_shared<Change>(Change{std::move(name), client,
                                               context_.loop.get_time() + client.timeout,
                                               std::move(callback), std::move(build_updates)}));
}

void SourceRegistry::skip_message(std::string name, MessagePosition position,
                                  const ClientCommand& client, Callback callback) {
  UpdateBuilder build_updates = [this, name, position]() -> Result<Updates> {
    const EpochTimeline& timeline = context_.get_timeline();
    Result<SourceState> source = read_source(timeline, name);
    RETURN_IF_ERROR(source);
    Updates updates{make_skip_update(name, position, ErrorCode::kInvalidEvent)};
    const std::optional<MessagePosition> halted = find_halted_message(source->lease.halt_cause);
    if (halted != position) {
      // A repetition finds the message skipped by the first attempt.
      if (timeline.get_metadata().find_value(updates[0].key) == updates[0].value) return Updates();
      return make_error(
          ErrorCode::kInvalidRequest, "source {} is not halted at offset {} of partition {}{}",
          quote_text(name), position.offset, position.partition,
          halted
              ? fmt::format(", but at offset {} of partition {}", halted->offset, halted->partition)
              : "");
    }
    PartitionOffsets offsets(position.partition + 1);
    offsets.back() = position.offset + 1;
    record_start_offsets(offsets, offsets, source->binding);
    updates.push_back({make_binding_key(name), encode_source_record(source->binding)});
    const SourceLease lease{context_.server_id, context_.loop.generate_random()};
    updates.push_back({make_lease_key(name), encode_source_record(lease)});
    if (timeline.get_newest_catalog()->cluster_version == kThirdClusterVersion)
      updates.push_back(make_replay_barrier(timeline, name));
    return updates;
  };
  const Result<SourceState> source = read_source(context_.get_timeline(), name);
  const auto change = std::make_shared<Change>(
      Change{std::move(name), client, context_.loop.get_time() + client.timeout,
             std::move(callback), std::move(build_updates)});
  // The command is conditional on the halted lease, so only a refusal needs the newest state.
  change->is_optimistic = source && find_halted_message(source->lease.halt_cause) == position;
  apply_change(change);
}

void SourceRegistry::clear_quarantine(std::string name, const ClientCommand& client,
                                      Callback callback) {
  UpdateBuilder build_updates = [this, name]() -> Result<Updates> {
    const EpochTimeline& timeline = context_.get_timeline();
    Updates updates = make_quarantine_removals(timeline.get_metadata(), name);
    Result<SourceState> source = read_source(timeline, name);
    if (updates.empty()) RETURN_IF_ERROR(source);
    if (source) {
      // A new lease restarts the consumer, which has the old counts in memory.
      source->lease.token = context_.loop.generate_random();
      updates.push_back({make_lease_key(name), encode_source_record(source->lease)});
    }
    return updates;
  };
  apply_change(std::make_shared<Change>(Change{std::move(name), client,
                                               context_.loop.get_time() + client.timeout,
                                               std::move(callback), std::move(build_updates)}));
}

Result<UpdateMetadata> SourceRegistry::build_command(Change& change) const {
  const EpochTimeline& timeline = context_.get_timeline();
  RETURN_IF_ERROR(check_restore_is_complete(timeline));
  Result<Updates> updates = change.build_updates();
  RETURN_IF_ERROR(updates);
  UpdateMetadata command{*std::move(updates)};
  // An absent lease is no condition, since it may be absent again after a PUT and a DELETE.
  if (MetadataCondition lease = make_lease_condition(timeline, change.name); lease.value)
    command.condition = std::move(lease);
  return command;
}

void SourceRegistry::apply_change(const std::shared_ptr<Change>& change) {
  change->client.timeout = get_remaining_time(*change);
  context_.gateway.get_commands().run_command(
      {.subject = std::string(kSourceSubjectPrefix) + change->name,
       .client = change->client,
       .prepare_command = [this, change]() -> Result<PreparedCommand> {
         Result<UpdateMetadata> command = build_command(*change);
         RETURN_IF_ERROR(command);
         return PreparedCommand{*std::move(command)};
       },
       .is_optimistic = change->is_optimistic},
      std::move(change->callback));
}

}  // namespace epochgraph
