#include "api/http/routes/restore_routes.h"

#include <absl/strings/numbers.h>

#include "api/http/routes/binary_body.h"
#include "api/http/routes/command_parameters.h"
#include "api/http/routes/restore_messages.h"
#include "api/http/routes/routes.h"
#include "base/text.h"
#include "gateway/commands/command_runner.h"
#include "gateway/ingest/leader_submitter.h"
#include "gateway/scorer/query_set_checks.h"
#include "kafka/state/source_backup.h"
#include "model/record_validation.h"
#include "model/schema_json.h"
#include "rpc/request_events.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

// A request at a time when `timeline` has every epoch that was committed before its arrival.
struct RestoreCall {
  Gateway& gateway;
  const EpochTimeline& timeline;
  std::string body;
  Duration timeout;
  HttpResponder responder;

  void submit_command(Command command) {
    gateway.submit_command(std::move(command), timeout, make_epoch_callback(std::move(responder)));
  }
};

// Either fails, or takes over the call's responder.
using RestoreHandler = Status (*)(RestoreCall& call);

void run_synchronized(RestoreHandler handler, Gateway& gateway, MonotonicTime deadline,
                      std::string body, HttpResponder responder) {
  const auto get_timeout = [&gateway, deadline] {
    return std::max(deadline - gateway.get_loop().get_time(), Duration());
  };
  gateway.fetch_catalog(
      get_timeout(), [handler, &gateway, get_timeout, body = std::move(body),
                      responder = std::move(responder)](const Result<CatalogPtr>& catalog) mutable {
        if (!catalog) return responder.send_error(catalog.get_error());
        RestoreCall call{gateway, gateway.get_timeline(), std::move(body), get_timeout(),
                         std::move(responder)};
        if (const Status status = handler(call); !status) {
          call.responder.send_error(status.get_error());
        }
      });
}

RouteHandler bind_synchronized(RestoreHandler handler, Gateway& gateway) {
  return [handler, &gateway](RouteCall& route_call, HttpResponder responder) {
    const Result<Duration> timeout =
        parse_timeout_parameter(route_call.request, kDefaultWriteTimeout);
    if (!timeout) return responder.send_error(timeout.get_error());
    run_synchronized(handler, gateway, gateway.get_loop().get_time() + *timeout,
                     std::move(route_call.request.body), std::move(responder));
  };
}

// Each run of `restore` has the key kPendingRestorePrefix + "STREAM/FIRST_EPOCH", because a damaged
// and an intact copy of one backup have the same stream.
std::string make_run_key(const RestoreRecord& record) {
  return fmt::format("{}{}/{}", kPendingRestorePrefix, record.stream,
                     record.gaps.back().first_epoch);
}

std::optional<std::string> find_run_key(const EpochTimeline& timeline, std::string_view stream) {
  const std::string prefix = fmt::format("{}{}/", kPendingRestorePrefix, stream);
  const auto entries = timeline.get_metadata().find_entries(prefix);
  if (entries.empty()) return std::nullopt;
  return entries.begin()->first;
}

// The leader checks this only for a command that sets the restore's record, not for a run's key.
Status check_cluster_is_empty(const EpochTimeline& timeline, const RestoreRequest& request,
                              const Schema& backup_schema) {
  const auto refuse = [](std::string_view cause) {
    return make_error(kInvalid, "the cluster is not empty: {}; restore into a new one", cause);
  };
  for (const auto& [stream, history] : timeline.get_streams()) {
    if (stream == request.record.stream) continue;
    if (stream.starts_with(kRestoreStreamPrefix)) return refuse("it has data of another restore");
    return refuse(fmt::format("its stream {} is at position {}", quote_text(stream),
                              timeline.get_position(stream, timeline.get_newest_epoch())));
  }
  if (const auto& load = timeline.get_newest_catalog()->load;
      load && load->stream != request.record.stream) {
    return refuse(fmt::format("it has the bulk load {}", quote_text(load->stream)));
  }
  if (!timeline.get_metadata().find_entries(kSourceLeasePrefix).empty()) {
    return refuse("it has a Kafka source");
  }
  // Records and the hashes of events depend on the order of the schema's declarations.
  const Catalog& catalog = *timeline.get_newest_catalog();
  if (catalog.cluster_version < kFourthClusterVersion && catalog.schema != Schema() &&
      catalog.schema != backup_schema) {
    return refuse("it has another schema, or another order of its declarations");
  }
  return {};
}

Status check_restore_is_recorded(const EpochTimeline& timeline, std::string_view stream) {
  const std::optional<RestoreRecord> record = find_restore_record(timeline);
  if (record && record->stream == stream) return {};
  return make_error(kInvalid, "no restore with the stream {} has begun", quote_text(stream));
}

Status send_status(RestoreCall& call) {
  RestoreStatus status{call.timeline.get_newest_epoch(), find_restore_record(call.timeline)};
  status.is_complete = status.record && check_no_restore_is_running(call.timeline);
  call.responder.send_response(make_binary_response(encode_to_string(status)));
  return {};
}

// Makes `prepared` fail if the backup's schema would break a query set that the backup lacks.
void add_query_set_check(const Gateway& gateway, const Schema& backup_schema,
                         const std::vector<std::string>& replaced_names,
                         PreparedCommand& prepared) {
  const QuerySetTablePtr current_table = gateway.get_timeline().get_query_sets();
  if (!current_table) return;
  QuerySetTable table = *current_table;
  for (const std::string& name : replaced_names) table.sets.erase(name);
  if (table.sets.empty()) return;
  Catalog restored = *gateway.get_catalog();
  restored.schema = backup_schema;
  restored.replicated_properties.clear();
  restored.promoted_property.reset();
  prepared.check = [table = std::move(table), current = gateway.get_catalog(),
                    restored = std::make_shared<const Catalog>(std::move(restored)),
                    settings = gateway.get_settings().query]() -> Status {
    const Status status = check_sets_stay_valid(table, current, restored, settings);
    if (status) return {};
    return make_error(ErrorCode::kInvalidSchema,
                      "the backup's schema replaces the cluster's, and {}",
                      status.get_error().message);
  };
}

Result<PreparedCommand> prepare_restore_start(const Gateway& gateway, std::string_view body) {
  const EpochTimeline& timeline = gateway.get_timeline();
  const Result<RestoreRequest> request = decode_binary_body<RestoreRequest>(body);
  RETURN_IF_ERROR(request);
  const RestoreRecord& record = request->record;
  if (!is_restore_stream(record.stream) || record.stream == kRestoreCompletionStream ||
      record.gaps.empty()) {
    return make_error(kInvalid, "a restore needs an epoch gap and a stream with the prefix {}",
                      kRestoreStreamPrefix);
  }
  const Result<Schema> schema =
      request->schema_json.empty() ? Schema() : parse_schema_json(request->schema_json);
  RETURN_IF_ERROR(schema);
  RETURN_IF_ERROR(check_cluster_is_empty(timeline, *request, *schema));
  const std::optional<RestoreRecord> current = find_restore_record(timeline);
  UpdateMetadata command{{{make_restore_schema_key(record.stream), compute_schema_digest(*schema)}},
                         make_restore_condition(timeline)};
  if (current && current->stream == record.stream) {
    // Another run may already have raised the epoch to the recorded first_epoch.
    const MetadataUpdate record_update = make_restore_update(current);
    command.updates.push_back(record_update);
    command.updates.push_back({make_run_key(record), record_update.value});
    // A run that began on 0.2.0 has no key.
    if (!find_run_key(timeline, record.stream)) {
      command.updates.push_back({make_run_key(*current), record_update.value});
    }
  } else {
    const MetadataUpdate record_update = make_restore_update(record);
    command.updates.push_back({make_run_key(record), record_update.value});
    if (!current || !request->is_unverified.value.value_or(false)) {
      command.updates.push_back(record_update);
    }
  }
  PreparedCommand prepared{std::move(command)};
  if (const auto& names = request->query_set_names.value;
      names && (!current || current->stream != record.stream))
    add_query_set_check(gateway, *schema, *names, prepared);
  return prepared;
}

void begin_restore(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<ClientCommand> client = parse_client_command(call.request, responder);
  if (!client) return responder.send_error(client.get_error());
  gateway.get_commands().run_command({.subject = std::string(kRestoreSubject),
                                      .client = *client,
                                      .prepare_command =
                                          [&gateway, body = std::move(call.request.body)] {
                                            return prepare_restore_start(gateway, body);
                                          },
                                      .dependency_prefix = std::string(kQuerySetSubjectPrefix)},
                                     make_epoch_callback(std::move(responder)));
}

// If the record's last run is cancelled, removes the record or replaces it with another run's.
Status release_restore_record(RestoreCall& call) {
  UpdateMetadata command{{}, make_restore_condition(call.timeline)};
  std::optional<RestoreRecord> record = find_restore_record(call.timeline);
  if (record && (call.body.empty() || call.body.substr(0, call.body.find('/')) == record->stream) &&
      !find_run_key(call.timeline, record->stream)) {
    command.updates.push_back({make_restore_schema_key(record->stream)});
    record.reset();
    const auto& metadata = call.timeline.get_metadata();
    if (const auto runs = metadata.find_entries(kPendingRestorePrefix); !runs.empty()) {
      record = decode_restore_record(*metadata.find_value(runs.begin()->first));
    }
  }
  command.updates.push_back(make_restore_update(record));
  call.submit_command(std::move(command));
  return {};
}

// The body is "STREAM/FIRST_EPOCH" to cancel that run, a stream to cancel one of its runs, or empty
// to cancel all. The run's key is removed first, so the last of concurrent cancellations sees none.
Result<PreparedCommand> prepare_cancellation(const EpochTimeline& timeline,
                                             const std::string& body) {
  if (!timeline.get_streams().empty()) {
    return make_error(kInvalid, "a restore cannot be cancelled once the cluster has data");
  }
  if (const auto& load = timeline.get_newest_catalog()->load;
      load && is_restore_stream(load->stream)) {
    return make_error(kInvalid, "a restore cannot be cancelled before its bulk load is aborted");
  }
  UpdateMetadata command;
  if (body.empty()) {
    for (const auto& [key, value] : timeline.get_metadata().find_entries(kPendingRestorePrefix)) {
      command.updates.push_back({key});
    }
  } else {
    command.updates.push_back(
        {find_run_key(timeline, body).value_or(std::string(kPendingRestorePrefix) + body)});
  }
  return PreparedCommand{std::move(command)};
}

void cancel_restore(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<ClientCommand> client = parse_client_command(call.request, responder);
  if (!client) return responder.send_error(client.get_error());
  const std::string& body = call.request.body;
  gateway.get_commands().run_command(
      {std::string(kRestoreSubject), *client,
       [&gateway, body] { return prepare_cancellation(gateway.get_timeline(), body); }},
      [&gateway, deadline = gateway.get_loop().get_time() + client->timeout, body,
       responder = std::move(responder)](const Result<Epoch>& epoch) mutable {
        if (!epoch) return responder.send_error(epoch.get_error());
        run_synchronized(release_restore_record, gateway, deadline, body, std::move(responder));
      });
}

Status load_records(RestoreCall& call) {
  const Result<RestoreBatch> batch = decode_binary_body<RestoreBatch>(call.body);
  RETURN_IF_ERROR(batch);
  RETURN_IF_ERROR(check_restore_is_recorded(call.timeline, batch->stream));
  if (check_no_restore_is_running(call.timeline)) {
    return make_error(kInvalid, "the restore is already complete");
  }
  std::uint64_t seq = batch->first_seq;
  Record record;
  for (ByteReader reader(batch->records); !reader.is_at_end(); ++seq) {
    if (!decode_record(reader.read_string(), record) ||
        !is_valid_upsert(record, call.timeline.get_newest_catalog()->schema)) {
      return make_error(kInvalid, "record {} is no upsert that conforms to the schema", seq);
    }
  }
  if (batch->first_seq == 0 || seq <= batch->first_seq) {
    return make_error(kInvalid, "a batch needs a record and a first seq of at least 1");
  }
  call.gateway.get_submitter().submit_batch(
      {.stream = batch->stream,
       .previous_position = batch->first_seq - 1,
       .last_position = seq - 1,
       .condition = make_restore_condition(call.timeline),
       .priority = {IngestPriority::kBackfill}},
      std::string(batch->records),
      compute_reply_deadline(call.gateway.get_loop().get_time(), call.timeout),
      [reply = make_epoch_callback(std::move(call.responder))](
          const Result<Acceptance>& acceptance) mutable {
        acceptance ? reply(acceptance->epoch) : reply(acceptance.get_error());
      });
  return {};
}

Status advance_positions(RestoreCall& call) {
  Result<AdvancePositions> command = decode_binary_body<AdvancePositions>(call.body);
  RETURN_IF_ERROR(command);
  if (check_no_restore_is_running(call.timeline)) {
    return make_error(kInvalid, "positions can be advanced only during a restore");
  }
  call.submit_command(*std::move(command));
  return {};
}

// `backup recover` ends the request times with ",:LAST", by the clock of its own machine. Since
// that may be ahead, the range ends no later than the times that this cluster accepts now.
void limit_assumed_request_time(std::string& times, TimestampMs cluster_time) {
  const std::size_t index = times.rfind(",:");
  TimestampMs last_ms = 0;
  if (index == std::string::npos || !absl::SimpleAtoi(times.substr(index + 2), &last_ms)) return;
  times = fmt::format("{},{}", times.substr(0, index),
                      std::min(last_ms, cluster_time + kRequestTimeToleranceMs));
}

Status load_source_metadata(RestoreCall& call) {
  Result<RestoreSourceMetadata> page = decode_binary_body<RestoreSourceMetadata>(call.body);
  RETURN_IF_ERROR(page);
  RETURN_IF_ERROR(check_restore_is_recorded(call.timeline, page->stream));
  if (check_no_restore_is_running(call.timeline)) {
    return make_error(kInvalid, "the restore is already complete");
  }
  std::erase_if(page->metadata,
                [](const MetadataUpdate& entry) { return !is_restorable_key(entry.key); });
  for (auto& [key, value] : page->metadata) {
    if (key == kBackupRequestTimeKey && value)
      limit_assumed_request_time(*value, call.timeline.get_newest_entry().get_read_time());
  }
  call.submit_command(
      UpdateMetadata{std::move(page->metadata), make_restore_condition(call.timeline)});
  return {};
}

// No source has caught up, so age_ms is unknown until each is resumed or deleted.
Result<std::vector<MetadataUpdate>> make_source_updates(const EpochTimeline& timeline,
                                                        const std::vector<SavedSource>& sources) {
  std::vector<MetadataUpdate> updates;
  for (const SavedSource& source : sources) {
    auto source_updates = make_restored_source_updates(
        source.name, source.definition_json,
        timeline.get_metadata().find_value(make_definition_key(source.name)));
    RETURN_IF_ERROR(source_updates);
    std::ranges::move(*source_updates, std::back_inserter(updates));
  }
  return updates;
}

Status complete_restore(RestoreCall& call) {
  const Result<RestoreCompletion> completion = decode_binary_body<RestoreCompletion>(call.body);
  RETURN_IF_ERROR(completion);
  RETURN_IF_ERROR(check_restore_is_recorded(call.timeline, completion->stream));
  const std::uint64_t position =
      call.timeline.get_position(completion->stream, call.timeline.get_newest_epoch());
  if (position != completion->last_seq) {
    return make_error(kInvalid, "the restore has loaded {} of {} records", position,
                      completion->last_seq);
  }
  AdvancePositions command{
      .streams = {{completion->stream}, {std::string(kRestoreCompletionStream), 1}}};
  // A repeated request must not halt a source that has been resumed since.
  if (check_no_restore_is_running(call.timeline)) {
    call.submit_command(std::move(command));
    return {};
  }
  Result<std::vector<MetadataUpdate>> updates =
      make_source_updates(call.timeline, completion->sources);
  RETURN_IF_ERROR(updates);
  const Duration step_timeout = call.timeout / 2;
  call.gateway.submit_command(
      UpdateMetadata{*std::move(updates), make_restore_condition(call.timeline)}, step_timeout,
      [&gateway = call.gateway, step_timeout, command = std::move(command),
       reply = make_epoch_callback(std::move(call.responder))](const Result<Epoch>& epoch) mutable {
        if (!epoch) return reply(epoch);
        gateway.submit_command(std::move(command), step_timeout, std::move(reply));
      });
  return {};
}

}  // namespace

void add_restore_routes(Router& router, Gateway& gateway) {
  const auto add_route = [&](const char* method, const char* path, RestoreHandler handler) {
    router.add_route({method, path, AccessRole::kAdmin, bind_synchronized(handler, gateway)});
  };
  add_route("GET", "/v1/restore", send_status);
  router.add_route(
      {"PUT", "/v1/restore", AccessRole::kAdmin, bind_gateway(begin_restore, gateway)});
  router.add_route(
      {"DELETE", "/v1/restore", AccessRole::kAdmin, bind_gateway(cancel_restore, gateway)});
  add_route("POST", "/v1/restore/records", load_records);
  add_route("POST", "/v1/restore/positions", advance_positions);
  add_route("POST", "/v1/restore/sources", load_source_metadata);
  add_route("POST", "/v1/restore/completion", complete_restore);
}

}  // namespace epochgraph
