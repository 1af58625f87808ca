#include "kafka/state/source_definition.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "kafka/state/client_properties.h"
#include "model/json_fields.h"

namespace epochgraph {
namespace {

using simdjson::dom::element;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
// Of the mapping and the properties, so that the fields that a backup adds never exceed it.
constexpr std::size_t kMaxDefinitionBytes = 256 << 10;
constexpr std::size_t kMaxJsonBytes = std::size_t{4} << 20;
constexpr std::size_t kMaxNameBytes = 128;
constexpr std::size_t kMaxTopicBytes = 249;
constexpr std::size_t kMaxBrokersBytes = 4096;
// No offset is this large, which KafkaClient::find_offsets_at relies on.
constexpr TimestampMs kMinStartTime = 1'009'843'200'000;

enum Field : std::uint8_t {
  kBrokers,
  kTopic,
  kStart,
  kOnInvalid,
  kCountsTowardAge,
  kProperties,
  kAllowCompaction,
  kClusterId,
  kTopicId,
  kAnchors,
  kMapping,
  kTombstones,
  kNodeDeletes,
  kKeyFormat,
  kValueFormat,
  kSchemaRegistry,
  kLegacyIds,
  kDebezium,
  kAvroBytesLength,
  kProtobufCountsMaps
};
using DefinitionFields = JsonFields<20>;
constexpr DefinitionFields::Names kFieldNames = {"brokers",
                                                 "topic",
                                                 "start",
                                                 "on_invalid",
                                                 "counts_toward_age",
                                                 "properties",
                                                 "allow_compaction",
                                                 "cluster_id",
                                                 "topic_id",
                                                 "anchors",
                                                 "mapping",
                                                 "tombstones",
                                                 "node_deletes",
                                                 "key_format",
                                                 "value_format",
                                                 "schema_registry",
                                                 "legacy_ids",
                                                 "debezium",
                                                 "avro_bytes_length",
                                                 "protobuf_counts_maps"};

// The error does not repeat `text`, since a broker list may have been given a password.
Status validate_characters(std::string_view description, std::string_view text,
                           std::size_t max_size, std::string_view punctuation) {
  const auto is_allowed = [&](char character) {
    return absl::ascii_isalnum(static_cast<unsigned char>(character)) ||
           punctuation.find(character) != std::string_view::npos;
  };
  if (!text.empty() && text.size() <= max_size && std::ranges::all_of(text, is_allowed)) return {};
  return make_error(kInvalid, "{} must be 1 to {} ASCII letters, digits and characters of \"{}\"",
                    description, max_size, punctuation);
}

PartitionOffsets parse_start_offsets(simdjson::dom::object object) {
  PartitionOffsets offsets(object.size(), -1);
  for (const auto [key, value] : object) {
    std::size_t partition = 0;
    const auto [end, error] = std::from_chars(key.begin(), key.end(), partition);
    if (error != std::errc() || end != key.end() || partition >= offsets.size() ||
        offsets[partition] >= 0) {
      throw_error(kInvalid, "\"start\" must name each topic partition from 0 on once, but has {}",
                  quote_text(key));
    }
    if (value.get(offsets[partition]) != simdjson::SUCCESS || offsets[partition] < 0) {
      throw_error(kInvalid, "the start offset of partition {} must be a non-negative integer",
                  partition);
    }
  }
  return offsets;
}

void parse_start(element start, SourceDefinition& definition) {
  const std::string_view text = start.is_string() ? start.get_string().value_unsafe() : "";
  if (text == "earliest" || text == "latest") {
    definition.start_mode = text == "latest" ? StartMode::kLatest : StartMode::kEarliest;
    return;
  }
  simdjson::dom::object object;
  if (start.get(object) != simdjson::SUCCESS || object.size() == 0) {
    throw_error(kInvalid, R"("start" must be "earliest", "latest", or an offset for each topic )"
                          R"(partition, as in {{"0": 120, "1": 98}}, or {{"timestamp": TIME}})");
  }
  definition.start_mode = StartMode::kOffsets;
  if (object.size() > 1 || object.begin().key() != "timestamp") {
    definition.start_offsets = parse_start_offsets(object);
    return;
  }
  const element time = object.begin().value();
  const Result<TimestampMs> start_time =
      time.is_string()  ? parse_timestamp(time.get_string().value_unsafe())
      : time.is_int64() ? validate_timestamp_ms(time.get_int64().value_unsafe())
                        : make_error(kInvalid, "it must be ISO 8601 text or milliseconds");
  if (!start_time)
    throw_error(kInvalid, "the start's \"timestamp\": {}", start_time.get_error().message);
  if (*start_time < kMinStartTime)
    throw_error(kInvalid, "the start's \"timestamp\" must be after 2001");
  definition.start_time = *start_time;
}

void parse_registry(element json, SourceDefinition& definition) {
  static constexpr JsonFields<4>::Names kNames = {"url", "ca_file", "username", "password"};
  const JsonFields<4> fields(json, kNames, "\"schema_registry\"", kInvalid);
  definition.registry_url = fields.get_string(0);
  get_or_throw(validate_characters("the registry's \"url\"", definition.registry_url,
                                   kMaxBrokersBytes, "._-:[]/~%"));
  if (fields.has_field(1)) definition.registry_ca_path = fields.get_string(1);
  if (!fields.has_field(2) && !fields.has_field(3)) return;
  definition.properties.emplace(kRegistryUsernameProperty, fields.get_string(2));
  definition.properties.emplace(kRegistryPasswordProperty, fields.get_string(3));
}

void write_registry(JsonWriter& writer, const SourceDefinition& definition) {
  writer.write_key("schema_registry").begin_object();
  writer.write_key("url").write_string(definition.registry_url);
  if (!definition.registry_ca_path.empty())
    writer.write_key("ca_file").write_string(definition.registry_ca_path);
  if (definition.properties.contains(std::string(kRegistryUsernameProperty))) {
    writer.write_key("username").write_string(kRedactedValue);
    writer.write_key("password").write_string(kRedactedValue);
  }
  writer.end_object();
}

ClientProperties parse_properties(simdjson::dom::object object) {
  ClientProperties properties;
  for (const auto [name, value] : object) {
    if (!value.is_string() && !value.is_int64() && !value.is_bool()) {
      throw_error(kInvalid, "property {} must be a string, an integer or a boolean",
                  quote_text(name));
    }
    const std::string text = value.is_string() ? std::string(value.get_string().value_unsafe())
                                               : simdjson::minify(value);
    if (is_registry_property(name))
      throw_error(kInvalid, "{} is no property of Kafka", quote_text(name));
    if (!properties.emplace(name, text).second) {
      throw_error(kInvalid, "\"properties\" repeats {}", quote_text(name));
    }
  }
  get_or_throw(validate_client_properties(properties));
  return properties;
}

std::string parse_optional_id(const DefinitionFields& fields, Field field) {
  if (!fields.has_field(field) || fields.get_field(field).is_null()) return "";
  return std::string(fields.get_string(field));
}

std::vector<std::string> parse_property_list(element json) {
  constexpr std::string_view kExpected =
      R"("allow_compaction" must list the properties that each upsert carries, as in ["risk"] or )"
      R"({"Account": ["risk"], "OWNS": []})";
  simdjson::dom::array array;
  if (json.get(array) != simdjson::SUCCESS) throw_error(kInvalid, "{}", kExpected);
  std::vector<std::string> names;
  for (const element name : array) {
    if (!name.is_string()) throw_error(kInvalid, "{}", kExpected);
    names.emplace_back(name.get_string().value_unsafe());
  }
  std::ranges::sort(names);
  if (const auto repeated = std::ranges::adjacent_find(names); repeated != names.end())
    throw_error(kInvalid, "\"allow_compaction\" repeats {}", quote_text(*repeated));
  return names;
}

PropertyLists parse_compacted_properties(element json) {
  if (const std::size_t byte_count = simdjson::minify(json).size();
      byte_count > kMaxDefinitionBytes) {
    throw_error(ErrorCode::kRequestTooLarge, "\"allow_compaction\" has {} bytes; the limit is {}",
                byte_count, kMaxDefinitionBytes);
  }
  simdjson::dom::object object;
  if (json.get(object) != simdjson::SUCCESS || object.size() == 0)
    return {{"", parse_property_list(json)}};
  PropertyLists lists;
  for (const auto [name, list] : object) {
    if (name.empty() || !lists.emplace(name, parse_property_list(list)).second)
      throw_error(kInvalid, "\"allow_compaction\" has the empty or repeated key {}",
                  quote_text(name));
  }
  return lists;
}

MessageRules parse_rules(const DefinitionFields& fields) {
  MessageRules rules;
  if (fields.has_field(kOnInvalid)) {
    const std::string_view policy = fields.get_string(kOnInvalid);
    // The definitions in the backups of releases up to 0.2.1 have "quarantine".
    if (policy != "halt" && policy != "skip" && policy != "quarantine")
      throw_error(kInvalid, R"("on_invalid" must be "halt" or "skip", not {})", quote_text(policy));
    rules.skips_invalid = policy == "skip";
  }
  if (fields.has_field(kTombstones)) {
    if (fields.get_string(kTombstones) != "ignore")
      throw_error(kInvalid, R"("tombstones" must be "ignore" or absent)");
    rules.ignores_tombstones = true;
  }
  if (fields.has_field(kNodeDeletes)) {
    const std::string_view text = fields.get_string(kNodeDeletes);
    if (text != "final" && text != "ordered")
      throw_error(kInvalid, R"("node_deletes" must be "final" or "ordered", not {})",
                  quote_text(text));
    rules.node_deletes = text == "final" ? NodeDeletes::kFinal : NodeDeletes::kOrdered;
  }
  if (fields.has_field(kAllowCompaction)) {
    const element json = fields.get_field(kAllowCompaction);
    if (json.get(rules.has_unlisted_compaction) != simdjson::SUCCESS)
      rules.compacted_properties = parse_compacted_properties(json);
  }
  return rules;
}

void write_property_list(JsonWriter& writer, const std::vector<std::string>& names) {
  writer.begin_array();
  for (const std::string& name : names) writer.write_string(name);
  writer.end_array();
}

// Omits an undeclared field that release 0.2.1 does not know, since that reads backups'
// definitions.
void write_rules(JsonWriter& writer, const MessageRules& rules) {
  writer.write_key("on_invalid").write_string(rules.skips_invalid ? "skip" : "halt");
  if (rules.ignores_tombstones) writer.write_key("tombstones").write_string("ignore");
  if (rules.node_deletes != NodeDeletes::kUndeclared) {
    writer.write_key("node_deletes")
        .write_string(rules.node_deletes == NodeDeletes::kFinal ? "final" : "ordered");
  }
  writer.write_key("allow_compaction");
  if (!rules.allows_compaction()) {
    writer.write_bool(rules.has_unlisted_compaction);
  } else if (rules.compacted_properties.contains("")) {
    write_property_list(writer, rules.compacted_properties.at(""));
  } else {
    writer.begin_object();
    for (const auto& [name, list] : rules.compacted_properties)
      write_property_list(writer.write_key(name), list);
    writer.end_object();
  }
}

SourceDefinition parse_fields(const DefinitionFields& fields) {
  SourceDefinition definition{.brokers = std::string(fields.get_string(kBrokers)),
                              .topic = std::string(fields.get_string(kTopic))};
  get_or_throw(validate_characters("\"brokers\", a list of HOST:PORT,", definition.brokers,
                                   kMaxBrokersBytes, "._-:[], "));
  get_or_throw(validate_characters("\"topic\"", definition.topic, kMaxTopicBytes, "._-"));
  parse_start(fields.get_field(kStart), definition);
  definition.rules = parse_rules(fields);
  if (fields.has_field(kCountsTowardAge)) {
    definition.counts_toward_age = fields.get_typed_field<bool>(kCountsTowardAge, "true or false");
  }
  if (fields.has_field(kProperties)) {
    definition.properties = parse_properties(fields.get_object(kProperties));
  }
  definition.expected_identity = {parse_optional_id(fields, kClusterId),
                                  parse_optional_id(fields, kTopicId)};
  definition.saved_anchors = parse_optional_id(fields, kAnchors);
  if (fields.has_field(kMapping)) definition.mapping = simdjson::minify(fields.get_array(kMapping));
  if (fields.has_field(kKeyFormat))
    definition.key_format = parse_message_format("key_format", fields.get_string(kKeyFormat));
  if (fields.has_field(kValueFormat))
    definition.value_format = parse_message_format("value_format", fields.get_string(kValueFormat));
  if (definition.value_format > MessageFormat::kJson && definition.mapping.empty())
    throw_error(kInvalid, R"("value_format": "{}" needs a "mapping")",
                get_format_name(definition.value_format));
  const auto parse_rule = [&](Field field) -> std::optional<bool> {
    if (!fields.has_field(field)) return std::nullopt;
    return fields.get_typed_field<bool>(field, "true or false");
  };
  definition.value_rules = {.has_legacy_ids = parse_rule(kLegacyIds),
                            .is_debezium = parse_rule(kDebezium),
                            .has_bytes_length = parse_rule(kAvroBytesLength),
                            .counts_map_entries = parse_rule(kProtobufCountsMaps)};
  if (fields.has_field(kSchemaRegistry))
    parse_registry(fields.get_field(kSchemaRegistry), definition);
  if ((needs_registry(definition.key_format) || needs_registry(definition.value_format)) &&
      definition.registry_url.empty())
    throw_error(kInvalid,
                R"(the formats "avro" and "protobuf" need "schema_registry": {{"url": ...}})");
  std::size_t byte_count = definition.mapping.size() + definition.registry_ca_path.size();
  for (const auto& [name, value] : definition.properties) byte_count += value.size();
  if (byte_count > kMaxDefinitionBytes) {
    throw_error(ErrorCode::kRequestTooLarge,
                "the source's mapping and properties have {} bytes; the limit is {}", byte_count,
                kMaxDefinitionBytes);
  }
  return definition;
}

}  // namespace

RegistryAccess SourceDefinition::get_registry_access() const {
  const auto get_property = [&](std::string_view name) {
    const auto property = properties.find(std::string(name));
    return property == properties.end() ? "" : property->second;
  };
  return {registry_url, registry_ca_path, get_property(kRegistryUsernameProperty),
          get_property(kRegistryPasswordProperty)};
}

Status validate_source_name(std::string_view name) {
  return validate_characters("a source name", name, kMaxNameBytes, "._-");
}

Result<SourceDefinition> parse_source_definition(std::string_view json) {
  if (json.size() > kMaxJsonBytes) {
    return make_error(ErrorCode::kRequestTooLarge, "the source has {} bytes; the limit is {}",
                      json.size(), kMaxJsonBytes);
  }
  simdjson::dom::parser parser;
  return catch_error([&] {
    return parse_fields({parse_json(parser, json, kInvalid), kFieldNames, "the source", kInvalid});
  });
}

void write_definition_fields(JsonWriter& writer, const SourceDefinition& definition) {
  writer.write_key("brokers").write_string(definition.brokers);
  writer.write_key("topic").write_string(definition.topic);
  writer.write_key("start");
  if (definition.start_mode == StartMode::kOffsets) {
    writer.begin_object();
    for (std::size_t partition = 0; partition < definition.start_offsets.size(); ++partition) {
      writer.write_key(std::to_string(partition))
          .write_integer(definition.start_offsets[partition]);
    }
    writer.end_object();
  } else {
    writer.write_string(definition.start_mode == StartMode::kLatest ? "latest" : "earliest");
  }
  write_rules(writer, definition.rules);
  writer.write_key("counts_toward_age").write_bool(definition.counts_toward_age);
  if (definition.key_format != MessageFormat::kUndeclared)
    writer.write_key("key_format").write_string(get_format_name(definition.key_format));
  if (definition.value_format != MessageFormat::kUndeclared)
    writer.write_key("value_format").write_string(get_format_name(definition.value_format));
  if (!definition.registry_url.empty()) write_registry(writer, definition);
  if (const ValueRules& rules = definition.value_rules; !definition.mapping.empty()) {
    if (rules.has_legacy_ids == true) writer.write_key("legacy_ids").write_bool(true);
    if (rules.is_debezium) writer.write_key("debezium").write_bool(*rules.is_debezium);
    if (rules.has_bytes_length)
      writer.write_key("avro_bytes_length").write_bool(*rules.has_bytes_length);
    if (rules.counts_map_entries)
      writer.write_key("protobuf_counts_maps").write_bool(*rules.counts_map_entries);
  }
  writer.write_key("mapping");
  definition.mapping.empty() ? writer.write_null() : writer.write_raw(definition.mapping);
  writer.write_key("properties").begin_object();
  for (const auto& [name, value] : definition.properties) {
    if (is_registry_property(name)) continue;
    writer.write_key(name).write_string(is_secret_property(name) ? kRedactedValue : value);
  }
  writer.end_object();
}

}  // namespace epochgraph
