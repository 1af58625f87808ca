#include "kafka/mapping/mapping_preview.h"

#include <absl/time/clock.h>

#include "kafka/mapping/message_mapper.h"
#include "model/json_fields.h"

namespace epochgraph {
namespace {

using simdjson::dom::element;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr std::size_t kMaxRequestBytes = std::size_t{4} << 20;
constexpr std::size_t kMaxResponseBytes = std::size_t{32} << 20;
constexpr std::size_t kMaxMessageCount = 1000;

enum RequestField : std::uint8_t {
  kMapping,
  kMessages,
  kKeyFormat,
  kValueFormat,
  kLegacyIds,
  kDebezium
};
using RequestFields = JsonFields<6>;
constexpr RequestFields::Names kRequestFieldNames = {"mapping",      "messages",   "key_format",
                                                     "value_format", "legacy_ids", "debezium"};
enum MessageField : std::uint8_t { kKey, kValue, kTimestamp, kHeaders };
using MessageFields = JsonFields<4>;
constexpr MessageFields::Names kMessageFieldNames = {"key", "value", "timestamp", "headers"};

TimestampMs parse_message_timestamp(const MessageFields& fields, std::string_view description) {
  if (!fields.has_field(kTimestamp)) return absl::ToUnixMillis(absl::Now());
  if (!fields.get_field(kTimestamp).is_string())
    return fields.get_typed_field<std::int64_t>(kTimestamp, "ISO 8601 text or milliseconds");
  const Result<TimestampMs> timestamp = parse_timestamp(fields.get_string(kTimestamp));
  if (!timestamp) throw_error(kInvalid, "{}: {}", description, timestamp.get_error().message);
  return *timestamp;
}

// The message passes through the bytes that a producer would send, as it does in a source.
void write_result(JsonWriter& writer, element json, std::string_view description,
                  const MappingOptions& options, MessageMapper& mapper, const Schema& schema) {
  const MessageFields fields(json, kMessageFieldNames, description, kInvalid);
  std::optional<std::string> key;
  if (fields.has_field(kKey)) {
    key = fields.get_field(kKey).is_string() && !needs_registry(options.key_format)
              ? std::string(fields.get_string(kKey))
              : simdjson::minify(fields.get_field(kKey));
  }
  std::optional<std::string> value;
  if (fields.has_field(kValue)) {
    const bool is_raw =
        fields.get_field(kValue).is_string() && (options.value_format == MessageFormat::kText ||
                                                 fields.get_string(kValue).starts_with('\0'));
    value = is_raw ? std::string(fields.get_string(kValue))
                   : simdjson::minify(fields.get_field(kValue));
  }
  std::vector<MessageHeader> headers;
  if (fields.has_field(kHeaders)) {
    for (const auto [name, text] : fields.get_object(kHeaders)) {
      if (!text.is_string()) throw_error(kInvalid, "{}: each header must be a string", description);
      headers.push_back({name, text.get_string().value_unsafe()});
    }
  }
  const HeaderList header_list{
      [](void* owner) { return *static_cast<std::vector<MessageHeader>*>(owner); }, &headers};
  std::string events;
  JsonWriter event_writer(events);
  const Result<EventBatch> batch =
      mapper.map_message({key, value, parse_message_timestamp(fields, description), header_list},
                         schema, &event_writer.begin_array());
  event_writer.end_array();
  writer.begin_object().write_key("events").write_raw(batch ? std::string_view(events) : "[]");
  writer.write_key("error");
  batch ? writer.write_null() : writer.write_string(batch.get_error().message);
  writer.end_object();
}

}  // namespace

Result<std::string> preview_mapping(std::string_view request_json, std::string_view stored_mapping,
                                    const MappingOptions& stored_options, const CatalogPtr& catalog,
                                    std::chrono::steady_clock::time_point deadline) {
  if (request_json.size() > kMaxRequestBytes) {
    return make_error(ErrorCode::kRequestTooLarge, "the preview has {} bytes; the limit is {}",
                      request_json.size(), kMaxRequestBytes);
  }
  return catch_error([&] {
    simdjson::dom::parser parser;
    const RequestFields fields(parse_json(parser, request_json, kInvalid), kRequestFieldNames,
                               "the preview", kInvalid);
    const simdjson::dom::array messages = fields.get_array(kMessages);
    if (messages.size() > kMaxMessageCount) {
      throw_error(ErrorCode::kRequestTooLarge, "the preview has {} messages; the limit is {}",
                  messages.size(), kMaxMessageCount);
    }
    const bool is_stored = !fields.has_field(kMapping) && !stored_mapping.empty();
    const std::string mapping =
        is_stored ? std::string(stored_mapping) : simdjson::minify(fields.get_field(kMapping));
    MappingOptions options =
        is_stored ? stored_options : MappingOptions{.value_rules = stored_options.value_rules};
    if (fields.has_field(kLegacyIds))
      options.value_rules.has_legacy_ids =
          fields.get_typed_field<bool>(kLegacyIds, "true or false");
    if (fields.has_field(kDebezium))
      options.value_rules.is_debezium = fields.get_typed_field<bool>(kDebezium, "true or false");
    if (fields.has_field(kKeyFormat))
      options.key_format = parse_message_format("key_format", fields.get_string(kKeyFormat));
    if (fields.has_field(kValueFormat))
      options.value_format = parse_message_format("value_format", fields.get_string(kValueFormat));
    const MappingOptions declared_options = options;
    // A preview has the messages of a binary format as they are after decoding.
    if (needs_registry(options.key_format)) options.key_format = MessageFormat::kJson;
    if (needs_registry(options.value_format)) options.value_format = MessageFormat::kJson;
    const auto mapper = get_or_throw(MessageMapper::compile_mapping(mapping, catalog, options));
    std::string body;
    JsonWriter writer(body);
    writer.begin_object().write_key("results").begin_array();
    std::size_t index = 0;
    for (const element message : messages) {
      if (std::chrono::steady_clock::now() > deadline)
        throw_error(ErrorCode::kDeadlineExceeded, "timeout_ms elapsed after {} messages", index);
      write_result(writer, message, fmt::format("messages[{}]", index++), declared_options, *mapper,
                   catalog->schema);
      if (body.size() > kMaxResponseBytes) {
        throw_error(ErrorCode::kLimitExceeded, "the events of the preview exceed {} bytes",
                    kMaxResponseBytes);
      }
    }
    writer.end_array().end_object();
    return body;
  });
}

}  // namespace epochgraph
