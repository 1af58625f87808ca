// /v1/sources, /v1/sources/{name}, and its /skip, /quarantine and /preview.
#include "api/http/routes/source_routes.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <simdjson.h>

#include "api/http/routes/command_parameters.h"
#include "api/http/routes/routes.h"
#include "kafka/kafka_sources.h"
#include "kafka/mapping/mapping_migration.h"
#include "kafka/mapping/mapping_preview.h"
#include "kafka/source_status.h"
#include "model/json_fields.h"

namespace epochgraph {
namespace {

constexpr std::int64_t kDefaultPageEntries = 100;
constexpr std::int64_t kMaxPageEntries = 10'000;
constexpr std::size_t kMaxPageBytes = std::size_t{4} << 20;
constexpr std::size_t kMaxSkipRequestBytes = 4096;

using BodyBuilder = absl::AnyInvocable<Result<std::string>()>;

void write_optional_text(JsonWriter& writer, std::string_view text) {
  text.empty() ? writer.write_null() : writer.write_string(text);
}

void write_halt(JsonWriter& writer, const SourceState& source) {
  const std::string& cause = source.lease.halt_cause;
  if (cause.empty()) {
    writer.write_null();
    return;
  }
  writer.begin_object().write_key("cause").write_string(classify_halt(cause));
  if (const std::optional<MessagePosition> message = find_halted_message(cause)) {
    writer.write_key("partition").write_unsigned(message->partition);
    writer.write_key("offset").write_integer(message->offset);
  }
  writer.end_object();
}

void write_source(JsonWriter& writer, const SourceContext& context, const SourceState& source,
                  bool is_admin) {
  const Gateway& gateway = context.gateway;
  const SourceStatus status = compute_source_status(gateway, source, context.loop.get_time());
  writer.begin_object().write_key("name").write_string(source.name);
  SourceDefinition definition = source.definition;
  const bool needs_review = needs_mapping_review(gateway, definition);
  if (needs_review) {
    if (Result<std::string> mapping = migrate_mapping(definition.mapping))
      definition.mapping = *std::move(mapping);
  }
  // The reply is also a valid definition for a gateway of release 0.3.0.
  if (gateway.get_timeline().get_newest_catalog()->cluster_version < kFifthClusterVersion)
    definition.value_rules = {};
  write_definition_fields(writer, definition);
  if (needs_review) writer.write_key("mapping_needs_review").write_bool(true);
  const TopicIdentity& identity = source.binding.identity == TopicIdentity()
                                      ? source.definition.expected_identity
                                      : source.binding.identity;
  write_optional_text(writer.write_key("cluster_id"), identity.cluster_id);
  write_optional_text(writer.write_key("topic_id"), identity.topic_id);
  writer.write_key("anchors").write_string(export_anchors(gateway.get_timeline(), source.name));
  writer.write_key("state").write_string(status.state);
  write_optional_text(writer.write_key("error"),
                      source.lease.halt_cause.empty()
                          ? status.error
                          : describe_halt(source.name, source.lease.halt_cause, is_admin));
  write_halt(writer.write_key("halt"), source);
  writer.write_key("node").write_string(gateway.get_view().get_server_name(source.lease.gateway));
  writer.write_key("lag_ms");
  status.lag_ms ? writer.write_integer(*status.lag_ms) : writer.write_null();
  writer.write_key("lag_offsets").write_integer(status.lag_offsets);
  const MetadataTable& metadata = gateway.get_timeline().get_metadata();
  writer.write_key("quarantined_count")
      .write_integer(count_quarantined_messages(metadata, source.name));
  writer.write_key("anomalies").begin_array();
  for (const std::string& anomaly : read_anomalies(metadata, source.name))
    writer.write_string(anomaly);
  writer.end_array().write_key("partitions").begin_array();
  for (std::size_t partition = 0; partition < status.next_offsets.size(); ++partition) {
    writer.begin_object().write_key("partition").write_unsigned(partition);
    writer.write_key("next_offset").write_integer(status.next_offsets[partition]);
    writer.write_key("end_offset");
    partition < source.progress.end_offsets.size()
        ? writer.write_integer(source.progress.end_offsets[partition])
        : writer.write_null();
    writer.end_object();
  }
  writer.end_array().end_object();
}

void write_bytes_field(JsonWriter& writer, const std::string& name,
                       const std::optional<std::string>& bytes) {
  if (!bytes) {
    writer.write_key(name).write_null();
  } else if (simdjson::validate_utf8(*bytes)) {
    writer.write_key(name).write_string(*bytes);
  } else {
    writer.write_key(name + "_base64").write_string(absl::Base64Escape(*bytes));
  }
}

// The graph may have deleted what a message holds, so a read token does not get it.
void write_quarantined_message(JsonWriter& writer, const QuarantinedMessage& message,
                               bool is_admin) {
  writer.begin_object().write_key("partition").write_integer(message.partition);
  writer.write_key("offset").write_integer(message.offset);
  message.is_skipped() ? writer.write_key("code").write_string(message.cause)
                       : writer.write_key("size").write_unsigned(message.value_size);
  if (!is_admin || message.is_skipped()) {
    writer.end_object();
    return;
  }
  writer.write_key("cause").write_string(message.cause);
  writer.write_key("truncated").write_bool(message.value_size > message.value.size());
  std::optional<std::string> value = message.value;
  if (const std::optional<MappingInputs>& inputs = message.mapping_inputs) {
    writer.write_key("timestamp").write_integer(inputs->timestamp);
    write_bytes_field(writer, "key", inputs->key);
    if (inputs->is_tombstone) value.reset();
  }
  write_bytes_field(writer, "value", value);
  writer.end_object();
}

Result<std::string> format_quarantine(const EpochTimeline& timeline, const std::string& name,
                                      const std::string& after_key, std::int64_t limit,
                                      bool is_admin) {
  const std::int64_t total_count = count_quarantined_messages(timeline.get_metadata(), name);
  if (total_count == 0) RETURN_IF_ERROR(read_source(timeline, name));
  std::string body;
  JsonWriter writer(body);
  writer.begin_object()
      .write_key("count")
      .write_integer(total_count)
      .write_key("messages")
      .begin_array();
  std::string cursor;
  bool has_next_page = false;
  for (const auto& [key, value] :
       timeline.get_metadata().find_entries(make_quarantine_prefix(name), after_key)) {
    has_next_page = limit-- == 0 || body.size() >= kMaxPageBytes;
    if (has_next_page) break;
    const Result<QuarantinedMessage> message = decode_quarantined_message(value);
    RETURN_IF_ERROR(message);
    write_quarantined_message(writer, *message, is_admin);
    cursor = fmt::format("{}:{}", message->partition, message->offset);
  }
  writer.end_array().write_key("next");
  has_next_page ? writer.write_string(cursor) : writer.write_null();
  writer.end_object();
  return body;
}

void send_result(HttpResponder& responder, const Result<std::string>& body) {
  body ? responder.send_json(*body) : responder.send_error(body.get_error());
}

// Builds the body from a state with every change that was acknowledged before the request.
void send_synchronized(KafkaSources& sources, Duration timeout, HttpResponder responder,
                       BodyBuilder build_body) {
  sources.context.gateway.fetch_catalog(
      timeout, [responder = std::move(responder),
                build_body = std::move(build_body)](const Result<CatalogPtr>& catalog) mutable {
        if (!catalog) return responder.send_error(catalog.get_error());
        send_result(responder, build_body());
      });
}

// A handler that fails has not used `responder`.
Status handle_list_sources(KafkaSources& sources, RouteCall& call, HttpResponder& responder) {
  const Result<Duration> timeout = parse_timeout_parameter(call.request, kDefaultLookupTimeout);
  RETURN_IF_ERROR(timeout);
  send_synchronized(
      sources, *timeout, std::move(responder),
      [&context = sources.context, is_admin = call.is_admin]() -> Result<std::string> {
        std::string body;
        JsonWriter writer(body);
        writer.begin_object().write_key("sources").begin_array();
        for (const std::string& name : list_source_names(context.get_timeline())) {
          const Result<SourceState> source = read_source(context.get_timeline(), name);
          RETURN_IF_ERROR(source);
          write_source(writer, context, *source, is_admin);
        }
        writer.end_array().end_object();
        return body;
      });
  return {};
}

Status handle_get_source(KafkaSources& sources, RouteCall& call, HttpResponder& responder) {
  const Result<Duration> timeout = parse_timeout_parameter(call.request, kDefaultLookupTimeout);
  RETURN_IF_ERROR(timeout);
  send_synchronized(sources, *timeout, std::move(responder),
                    [&context = sources.context, name = call.path_parameters[0],
                     is_admin = call.is_admin]() -> Result<std::string> {
                      const Result<SourceState> source = read_source(context.get_timeline(), name);
                      RETURN_IF_ERROR(source);
                      std::string body;
                      JsonWriter writer(body);
                      write_source(writer, context, *source, is_admin);
                      return body;
                    });
  return {};
}

Status handle_put_source(KafkaSources& sources, RouteCall& call, HttpResponder& responder) {
  const Result<ClientCommand> client = parse_client_command(call.request, responder);
  RETURN_IF_ERROR(client);
  Result<SourceDefinition> definition = parse_source_definition(call.request.body);
  RETURN_IF_ERROR(definition);
  sources.registry.put_source(call.path_parameters[0], *std::move(definition), *client,
                              make_epoch_callback(std::move(responder)));
  return {};
}

Status handle_preview(KafkaSources& sources, RouteCall& call, HttpResponder& responder) {
  const Result<Duration> timeout = parse_timeout_parameter(call.request, kDefaultWriteTimeout);
  RETURN_IF_ERROR(timeout);
  sources.context.gateway.fetch_catalog(
      *timeout, [&context = sources.context, name = call.path_parameters[0],
                 request_json = std::move(call.request.body),
                 deadline = std::chrono::steady_clock::now() + *timeout,
                 responder = std::move(responder)](const Result<CatalogPtr>& catalog) mutable {
        if (!catalog) return responder.send_error(catalog.get_error());
        const Result<SourceState> source = read_source(context.get_timeline(), name);
        const auto body = std::make_shared<Result<std::string>>(std::string());
        context.loop.run_on_worker(
            WorkerQueue::kQuery,
            [body, deadline, request_json = std::move(request_json), catalog = *catalog,
             stored = source ? source->definition : SourceDefinition()] {
              *body = preview_mapping(request_json, stored.mapping, stored.get_mapping_options(),
                                      catalog, deadline);
            },
            [body, responder = std::move(responder)]() mutable { send_result(responder, *body); });
      });
  return {};
}

Result<MessagePosition> parse_message_position(std::string_view json) {
  constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
  static constexpr JsonFields<2>::Names kNames = {"partition", "offset"};
  if (json.size() > kMaxSkipRequestBytes) {
    return make_error(ErrorCode::kRequestTooLarge, "the request has {} bytes; the limit is {}",
                      json.size(), kMaxSkipRequestBytes);
  }
  return catch_error([&] {
    simdjson::dom::parser parser;
    const JsonFields<2> fields(parse_json(parser, json, kInvalid), kNames, "the request", kInvalid);
    const MessagePosition position{
        fields.get_typed_field<std::uint64_t>(0, "a non-negative integer"),
        fields.get_typed_field<std::int64_t>(1, "an integer")};
    if (!std::in_range<std::int32_t>(position.partition))
      throw_error(kInvalid, "there is no partition {}", position.partition);
    return position;
  });
}

Status handle_skip(KafkaSources& sources, RouteCall& call, HttpResponder& responder) {
  const Result<ClientCommand> client = parse_client_command(call.request, responder);
  RETURN_IF_ERROR(client);
  const Result<MessagePosition> position = parse_message_position(call.request.body);
  RETURN_IF_ERROR(position);
  sources.registry.skip_message(call.path_parameters[0], *position, *client,
                                make_epoch_callback(std::move(responder)));
  return {};
}

template <auto Remove>
Status handle_delete(KafkaSources& sources, RouteCall& call, HttpResponder& responder) {
  const Result<ClientCommand> client = parse_client_command(call.request, responder);
  RETURN_IF_ERROR(client);
  (sources.registry.*Remove)(call.path_parameters[0], *client,
                             make_epoch_callback(std::move(responder)));
  return {};
}

Result<std::string> parse_cursor(std::string_view name, const std::string& cursor) {
  if (cursor.empty()) return cursor;
  const std::size_t separator = cursor.find(':');
  std::int32_t partition = -1;
  std::int64_t offset = -1;
  if (separator == std::string::npos ||
      !absl::SimpleAtoi(cursor.substr(0, separator), &partition) ||
      !absl::SimpleAtoi(cursor.substr(separator + 1), &offset) || partition < 0 || offset < 0) {
    return make_error(ErrorCode::kInvalidRequest, "after must have the form PARTITION:OFFSET");
  }
  return make_quarantine_key(name, partition, offset);
}

Status handle_get_quarantine(KafkaSources& sources, RouteCall& call, HttpResponder& responder) {
  const Result<UrlParameters> parameters =
      UrlParameters::parse_request(call.request, {"after", "limit", "timeout_ms"});
  RETURN_IF_ERROR(parameters);
  const Result<Duration> timeout = parameters->get_timeout(kDefaultLookupTimeout);
  RETURN_IF_ERROR(timeout);
  const std::string& name = call.path_parameters[0];
  const Result<std::string> after_key =
      parse_cursor(name, std::string(parameters->get_text("after", "")));
  RETURN_IF_ERROR(after_key);
  std::int64_t limit = kDefaultPageEntries;
  const std::string limit_text(parameters->get_text("limit", ""));
  if (!limit_text.empty() &&
      (!absl::SimpleAtoi(limit_text, &limit) || limit < 1 || limit > kMaxPageEntries)) {
    return make_error(ErrorCode::kInvalidRequest, "limit must be from 1 to {}", kMaxPageEntries);
  }
  send_synchronized(sources, *timeout, std::move(responder),
                    [&sources, name, after_key = *after_key, limit, is_admin = call.is_admin] {
                      return format_quarantine(sources.context.get_timeline(), name, after_key,
                                               limit, is_admin);
                    });
  return {};
}

}  // namespace

void add_source_routes(Router& router, KafkaSources& sources) {
  const auto add_route = [&](std::string method, std::string pattern, AccessRole role,
                             auto* handler) {
    router.add_route({std::move(method), std::move(pattern), role,
                      [handler, &sources](RouteCall& call, HttpResponder responder) {
                        Status status = call.path_parameters.empty()
                                            ? Status()
                                            : validate_source_name(call.path_parameters[0]);
                        if (status) status = handler(sources, call, responder);
                        if (!status) responder.send_error(status.get_error());
                      }});
  };
  add_route("GET", "/v1/sources", AccessRole::kAny, handle_list_sources);
  add_route("GET", "/v1/sources/*", AccessRole::kAny, handle_get_source);
  add_route("PUT", "/v1/sources/*", AccessRole::kAdmin, handle_put_source);
  add_route("DELETE", "/v1/sources/*", AccessRole::kAdmin,
            handle_delete<&SourceRegistry::delete_source>);
  add_route("POST", "/v1/sources/*/skip", AccessRole::kAdmin, handle_skip);
  add_route("POST", "/v1/sources/*/preview", AccessRole::kRead, handle_preview);
  add_route("GET", "/v1/sources/*/quarantine", AccessRole::kRead, handle_get_quarantine);
  add_route("DELETE", "/v1/sources/*/quarantine", AccessRole::kAdmin,
            handle_delete<&SourceRegistry::clear_quarantine>);
}

}  // namespace epochgraph
