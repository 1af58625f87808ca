#include "sequencer/admission/write_preconditions.h"

#include <algorithm>

#include "base/text.h"
#include "rpc/metadata/recovery_record.h"
#include "rpc/metadata/replay_guard.h"
#include "rpc/metadata/source_streams.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

Error make_nonempty_cluster_error(std::string_view cause) {
  return make_error(kInvalid, "the cluster is not empty: {}; restore into a new one", cause);
}

Error make_inactive_restore_error(std::string_view stream) {
  return make_error(kInvalid, "the restore with the stream {} is complete or was cancelled",
                    quote_text(stream));
}

bool is_run_cancellation(const MetadataUpdate& update) {
  return !update.value && update.key.starts_with(kPendingRestorePrefix);
}

Status check_load_allows_update(const format::StoredLoad& load, const MetadataUpdate& update) {
  const bool is_restore = is_restore_stream(load.stream);
  if (update.key == kRestoreRecordKey && !update.value && is_restore)
    return make_error(kInvalid, "a restore cannot be cancelled before its bulk load is aborted");
  if (!update.value) return {};
  if (update.key == kRestoreRecordKey && decode_restore_record(*update.value).stream != load.stream)
    return make_nonempty_cluster_error("it has the bulk load " + quote_text(load.stream));
  if (update.key.starts_with(kSourceLeasePrefix) && !is_restore && !load.is_committed())
    return make_error(ErrorCode::kUnavailable, "a source cannot be created during a bulk load");
  return {};
}

}  // namespace

std::optional<RestoreRecord> WritePreconditions::find_incomplete_restore() const {
  const std::optional<std::string_view> bytes = metadata_.find_value(kRestoreRecordKey);
  if (!bytes) {
    const std::optional<std::string> stream =
        streams_.find_stream(std::string(kRestoreStreamPrefix), is_restore_stream);
    if (!stream ||
        streams_.find_stream("", [&](const std::string& name) { return name != *stream; })) {
      return {};
    }
    return make_first_release_record(*stream);
  }
  if (streams_.get_position(std::string(kRestoreCompletionStream)) > 0) return {};
  return decode_restore_record(*bytes);
}

Status WritePreconditions::check_batch(const std::string& stream, StreamKind kind) const {
  const std::optional<RestoreRecord> restore = find_incomplete_restore();
  if (restore && restore->stream == stream) return {};
  if (is_restore_stream(stream)) return make_inactive_restore_error(stream);
  if (restore) return make_incomplete_restore_error(*restore);
  if (is_position_unproven(metadata_, stream)) {
    return make_error(ErrorCode::kUnavailable,
                      "stream {} is at position {}, but the recovered graph may have later events "
                      "of it; {}",
                      quote_text(stream), streams_.get_position(stream), kConfirmationRemedy);
  }
  return check_stream_owner(stream, kind);
}

Status WritePreconditions::check_stream_owner(const std::string& stream, StreamKind kind) const {
  // The replay guard does not count this stream, so a replay would overwrite its HTTP events.
  if (kind != StreamKind::kOffset && stream.ends_with(kReplayStreamSuffix)) {
    const std::string source = stream.substr(0, stream.size() - kReplayStreamSuffix.size());
    if (metadata_.find_value(make_topic_key(source)) ||
        metadata_.find_value(make_lease_key(source)))
      return make_error(kInvalid, "stream {} belongs to source {}", stream, source);
  }
  const std::optional<SourceStream> parsed = parse_source_stream(stream);
  if (!parsed) return {};
  const bool has_http_events = streams_.ends_with_event(stream);
  if (kind == StreamKind::kOffset) {
    if (!has_http_events) return {};
    return make_error(kInvalid,
                      "the position of stream {} is the seq of an HTTP event, not a Kafka offset; "
                      "use another source name",
                      quote_text(stream));
  }
  // A deleted source keeps its streams. A backup of 0.2.0 has only their positions.
  const bool is_reserved =
      !has_http_events &&
      (metadata_.find_value(make_topic_key(parsed->source)) || streams_.get_position(stream) > 0);
  if (!is_reserved && !metadata_.find_value(make_lease_key(parsed->source))) return {};
  return make_error(kInvalid, "stream {} belongs to source {}", stream, parsed->source);
}

Status WritePreconditions::check_schema_change(const Schema& current,
                                               const Schema& extended) const {
  const std::optional<RestoreRecord> restore = find_incomplete_restore();
  if (!restore || extended == current) return {};
  const auto digest = metadata_.find_value(make_restore_schema_key(restore->stream));
  // Without a digest, `epochgraph restore` compares the schemas before it loads a record.
  if (digest ? *digest == compute_schema_digest(extended) : current == Schema()) return {};
  return make_incomplete_restore_error(*restore);
}

Status WritePreconditions::check_metadata_update(const UpdateMetadata& command,
                                                 const Catalog& catalog) const {
  for (const MetadataUpdate& update : command.updates) {
    if (catalog.load) RETURN_IF_ERROR(check_load_allows_update(*catalog.load, update));
  }
  const auto record_update =
      std::ranges::find(command.updates, kRestoreRecordKey, &MetadataUpdate::key);
  if (record_update != command.updates.end()) {
    if (!record_update->value) return check_restore_cancellation(command);
    return check_restore_start(decode_restore_record(*record_update->value), command, catalog);
  }
  const bool is_restore_step = command.condition && command.condition->key == kRestoreRecordKey;
  if (const std::optional<RestoreRecord> restore = find_incomplete_restore()) {
    if (is_restore_step || std::ranges::all_of(command.updates, is_run_cancellation)) return {};
    return make_incomplete_restore_error(*restore);
  }
  if (is_restore_step) return make_error(kInvalid, "the restore is already complete");
  for (const auto& [key, value] : command.updates) {
    if (!value || !key.starts_with(kSourceTopicPrefix)) continue;
    RETURN_IF_ERROR(check_source_streams(key.substr(kSourceTopicPrefix.size()), *value));
  }
  return {};
}

Status WritePreconditions::check_restore_start(const RestoreRecord& record,
                                               const UpdateMetadata& command,
                                               const Catalog& catalog) const {
  const std::optional<std::string> stream =
      streams_.find_stream("", [&](const std::string& name) { return name != record.stream; });
  if (stream && is_restore_stream(*stream)) {
    return make_nonempty_cluster_error("it has data of another restore");
  }
  if (stream) {
    return make_nonempty_cluster_error(fmt::format(
        "its stream {} is at position {}", quote_text(*stream), streams_.get_position(*stream)));
  }
  if (metadata_.find_key_with_prefix(kSourceLeasePrefix)) {
    return make_nonempty_cluster_error("it has a Kafka source");
  }
  const auto digest = std::ranges::find(command.updates, make_restore_schema_key(record.stream),
                                        &MetadataUpdate::key);
  // From cluster version 4 on, the restore's bulk load replaces the schema.
  if (catalog.cluster_version < kFourthClusterVersion && catalog.schema != Schema() &&
      digest != command.updates.end() && digest->value != compute_schema_digest(catalog.schema)) {
    return make_nonempty_cluster_error(
        "it has another schema, or another order of its declarations");
  }
  return {};
}

Status WritePreconditions::check_restore_cancellation(const UpdateMetadata& command) const {
  if (streams_.find_stream("", [](const std::string&) { return true; })) {
    return make_error(kInvalid, "a restore cannot be cancelled once the cluster has data");
  }
  const std::optional<std::string> key = metadata_.find_key_with_prefix(kPendingRestorePrefix);
  if (key && std::ranges::count(command.updates, *key, &MetadataUpdate::key) == 0) {
    return make_error(ErrorCode::kSequenceConflict, "another restore has begun");
  }
  return {};
}

Status WritePreconditions::check_source_streams(std::string_view source,
                                                std::string_view topic) const {
  const std::string_view previous_topic =
      metadata_.find_value(make_topic_key(source)).value_or(topic);
  const std::optional<std::string> stream =
      streams_.find_stream(fmt::format("{}/", source), [&](const std::string& name) {
        const std::optional<SourceStream> parsed = parse_source_stream(name);
        return parsed && parsed->source == source &&
               (previous_topic != topic || streams_.ends_with_event(name));
      });
  if (!stream) return {};
  RETURN_IF_ERROR(check_stream_owner(*stream, StreamKind::kOffset));
  return make_error(
      kInvalid, "the saved offsets of source {} belong to topic {}; use another name for topic {}",
      quote_text(source), quote_text(previous_topic), quote_text(topic));
}

Status WritePreconditions::check_load_start(const std::string& load_stream) const {
  RETURN_IF_ERROR(check_loaded_stream(load_stream));
  if (streams_.find_stream("", [](const std::string&) { return true; }))
    return make_load_refusal("the cluster is not empty");
  if (metadata_.find_key_with_prefix(kSourceLeasePrefix))
    return make_load_refusal("the cluster has a Kafka source");
  return {};
}

Status WritePreconditions::check_load_commit(const std::string& load_stream,
                                             const AdvancePositions& positions) const {
  if (is_restore_stream(load_stream)) return check_position_advance(positions, Epoch());
  for (const SavedStream& saved : positions.streams)
    RETURN_IF_ERROR(check_loaded_stream(saved.stream));
  return {};
}

Status WritePreconditions::check_loaded_stream(const std::string& stream) const {
  // A source that is created later would take the position for its offset, and skip messages.
  if (parse_source_stream(stream)) {
    return make_error(kInvalid,
                      "a bulk load cannot set the position of stream {}: names of the form "
                      "SOURCE/PARTITION are reserved for Kafka sources",
                      quote_text(stream));
  }
  return check_batch(stream, StreamKind::kSequence);
}

Status WritePreconditions::check_position_advance(const AdvancePositions& command,
                                                  Epoch open_epoch) const {
  const std::optional<std::string_view> bytes = metadata_.find_value(kRestoreRecordKey);
  const std::string recorded_stream = bytes ? decode_restore_record(*bytes).stream : "";
  bool has_effect = command.epoch > open_epoch;
  for (const auto& [stream, position, state] : command.streams) {
    if (is_restore_stream(stream) && stream != kRestoreCompletionStream &&
        stream != recorded_stream) {
      return make_inactive_restore_error(stream);
    }
    if (is_position_unproven(metadata_, stream)) continue;
    has_effect = has_effect || position > streams_.get_position(stream);
  }
  // A command that is repeated after the completion has no effect.
  if (!has_effect || find_incomplete_restore()) return {};
  return make_error(kInvalid, "positions can be advanced only during a restore");
}

}  // namespace epochgraph
