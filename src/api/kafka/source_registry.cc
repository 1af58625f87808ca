#include "api/kafka/source_registry.h"

#include "api/kafka/client_properties.h"
#include "api/kafka/kafka_client.h"
#include "api/kafka/message_mapper.h"
#include "api/kafka/source_secrets.h"
#include "base/text.h"
#include "gateway/view/restore_state.h"

namespace epochgraph {
namespace {

using Updates = std::vector<MetadataUpdate>;
constexpr std::size_t kMaxConcurrentLookups = 16;
// Each request is also a bound on how long a stopping node waits for the lookup.
constexpr Duration kMaxLookupRequestTimeout = 2s;
constexpr Duration kConflictRetryDelay = 20ms;

// A repeated PUT with "latest" must not skip the messages since the first one.
bool has_same_start(const SourceDefinition& current, const SourceDefinition& requested) {
  return current.topic == requested.topic && current.start_mode == requested.start_mode &&
         (requested.start_mode != StartMode::kOffsets ||
          current.start_offsets == requested.start_offsets);
}

Status validate_mapping(const SourceDefinition& definition, const CatalogPtr& catalog) {
  if (!definition.mapping.empty())
    RETURN_IF_ERROR(MessageMapper::compile_mapping(definition.mapping, catalog));
  return {};
}

}  // namespace

Status SourceRegistry::fetch_topic_state(const SourceDefinition& definition, bool needs_end_offsets,
                                         Duration request_timeout, TopicLookup& lookup) {
  RETURN_IF_ERROR(check_properties_are_unredacted(definition.properties));
  const Result<std::unique_ptr<KafkaClient>> client =
      KafkaClient::create_client(definition, IsolationLevel::kReadCommitted, request_timeout);
  RETURN_IF_ERROR(client);
  if (!needs_end_offsets) return {};
  lookup.end_offsets.emplace();
  const Result<TopicDescription> topic = (*client)->describe_topic();
  if (!topic) return topic.get_error().code == ErrorCode::kNotFound ? Status() : topic.get_error();
  Result<PartitionOffsets> offsets =
      (*client)->fetch_offsets(LogBoundary::kEnd, topic->partition_count);
  RETURN_IF_ERROR(offsets);
  lookup.end_offsets = *std::move(offsets);
  lookup.identity = topic->identity;
  return {};
}

Duration SourceRegistry::get_remaining_time(const Change& change) const {
  return std::max(change.deadline - context_.loop.get_time(), Duration());
}

void SourceRegistry::put_source(std::string name, SourceDefinition definition, Duration timeout,
                                Callback callback) {
  auto change = std::make_shared<Change>(
      Change{std::move(name), context_.loop.get_time() + timeout, std::move(callback)});
  context_.gateway.fetch_catalog(timeout, [this, change, definition = std::move(definition)](
                                              const Result<CatalogPtr>& catalog) mutable {
    if (!catalog) return change->callback(catalog.get_error());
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
  const bool needs_end_offsets = definition.start_mode != StartMode::kEarliest &&
                                 !(current && has_same_start(current->definition, definition));
  const Duration timeout = std::min(get_remaining_time(*change) / 4, kMaxLookupRequestTimeout);
  TopicLookup lookup{context_.get_timeline().get_newest_epoch()};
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
  SourceState source{
      name, std::move(definition), {context_.server_id, context_.loop.generate_random()}};
  if (current && previous_topic == source.definition.topic) {
    source.progress.watermark = current->progress.watermark;
  }
  TopicIdentity start_identity = lookup.identity;
  if (current && has_same_start(current->definition, source.definition)) {
    if (!current->definition.start_offsets.empty())
      start_identity = current->definition.expected_identity;
    source.definition.start_offsets = current->definition.start_offsets;
  } else if (source.definition.start_mode == StartMode::kEarliest) {
    // The stream positions decide where the source starts.
  } else if (!lookup.end_offsets) {
    return make_error(ErrorCode::kUnavailable, "source {} was changed concurrently",
                      quote_text(name));
  } else if (source.definition.start_mode == StartMode::kLatest) {
    source.definition.start_offsets = *lookup.end_offsets;
    source.progress.watermark = lookup.watermark;
  } else if (source.definition.start_offsets.size() != lookup.end_offsets->size()) {
    return make_error(ErrorCode::kInvalidRequest,
                      "\"start\" has {} offsets, but topic {} has {} partitions",
                      source.definition.start_offsets.size(), quote_text(source.definition.topic),
                      lookup.end_offsets->size());
  }
  if (source.definition.expected_identity == TopicIdentity())
    source.definition.expected_identity = std::move(start_identity);
  Updates updates = make_put_updates(source);
  // A source that has read nothing may start over, but not by a repeated PUT.
  if (!has_positions && (lookup.end_offsets || previous_topic != source.definition.topic))
    updates.push_back({make_binding_key(name)});
  return updates;
}

void SourceRegistry::delete_source(std::string name, Duration timeout, Callback callback) {
  // A repetition may find the source removed by the first attempt.
  UpdateBuilder build_updates = [this, name, is_repetition = false]() mutable -> Result<Updates> {
    if (!std::exchange(is_repetition, true))
      RETURN_IF_ERROR(read_source(context_.get_timeline(), name));
    return Updates{{make_definition_key(name)},
                   {make_lease_key(name)},
                   {make_progress_key(name)},
                   {make_watermark_key(name)}};
  };
  apply_change(std::make_shared<Change>(Change{std::move(name), context_.loop.get_time() + timeout,
                                               std::move(callback), std::move(build_updates)}));
}

void SourceRegistry::clear_quarantine(std::string name, Duration timeout, Callback callback) {
  UpdateBuilder build_updates = [this, name]() -> Result<Updates> {
    const EpochTimeline& timeline = context_.get_timeline();
    Updates updates;
    for (const auto& [key, value] :
         timeline.get_metadata().find_entries(make_quarantine_prefix(name))) {
      updates.push_back({key});
    }
    if (updates.empty()) RETURN_IF_ERROR(read_source(timeline, name));
    return updates;
  };
  apply_change(std::make_shared<Change>(Change{std::move(name), context_.loop.get_time() + timeout,
                                               std::move(callback), std::move(build_updates)}));
}

void SourceRegistry::apply_change(const std::shared_ptr<Change>& change) {
  context_.gateway.fetch_catalog(
      get_remaining_time(*change), [this, change](const Result<CatalogPtr>& catalog) {
        if (!catalog) return change->callback(catalog.get_error());
        if (const Status status = check_restore_is_complete(context_.get_timeline()); !status)
          return change->callback(status.get_error());
        Result<Updates> updates = change->build_updates();
        if (!updates) return change->callback(updates.get_error());
        context_.gateway.submit_command(
            UpdateMetadata{*std::move(updates),
                           make_lease_condition(context_.get_timeline(), change->name)},
            get_remaining_time(*change), [this, change](Result<Epoch> epoch) {
              if (epoch || epoch.get_error().code != ErrorCode::kSequenceConflict) {
                return change->callback(std::move(epoch));
              }
              context_.loop.start_timer(kConflictRetryDelay,
                                        [this, change] { apply_change(change); });
            });
      });
}

}  // namespace epochgraph
