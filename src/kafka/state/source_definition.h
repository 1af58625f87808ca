// What a user declares about a Kafka source, and its JSON form.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/json_writer.h"
#include "base/result.h"
#include "base/time.h"
#include "kafka/formats/message_format.h"
#include "kafka/formats/schema_registry.h"

namespace epochgraph {

// Indexed by topic partition.
using PartitionOffsets = std::vector<std::int64_t>;
using ClientProperties = std::map<std::string, std::string>;

// The numeric values are part of the stored format.
enum class StartMode : std::uint8_t { kEarliest, kLatest, kOffsets };
enum class NodeDeletes : std::uint8_t { kUndeclared, kFinal, kOrdered };

// Sorted property names by label or edge type. The key "" stands for every label and type.
using PropertyLists = std::map<std::string, std::vector<std::string>>;

// What the user declares about the meaning of the messages. Needs cluster version 4.
struct MessageRules {
  bool skips_invalid = false;
  bool ignores_tombstones = false;
  NodeDeletes node_deletes = NodeDeletes::kUndeclared;
  PropertyLists compacted_properties;  // What each upsert carries.
  // "allow_compaction": true, from a release up to 0.2.1. It has no effect, and a PUT refuses it.
  bool has_unlisted_compaction = false;

  bool allows_compaction() const { return !compacted_properties.empty(); }
  bool operator==(const MessageRules&) const = default;
};

// Distinguishes a topic from others of the same name. An id that is unknown is empty.
struct TopicIdentity {
  std::string cluster_id;
  std::string topic_id;

  bool operator==(const TopicIdentity&) const = default;
};

// Stored; see encode_definition before adding a field.
struct SourceDefinition {
  std::string brokers;
  std::string topic;
  StartMode start_mode = StartMode::kEarliest;
  // As given with kOffsets, as resolved at creation with kLatest, and empty with kEarliest.
  PartitionOffsets start_offsets;
  bool counts_toward_age = true;
  ClientProperties properties;  // Holds secrets, unless they are in `encrypted_secrets`.
  // As given, or that of the topic in which `start_offsets` were resolved.
  TopicIdentity expected_identity;
  std::map<std::string, std::string> encrypted_secrets;  // One ciphertext for each key id.
  std::string saved_anchors;  // From export_anchors. Only a restore applies them.
  std::string mapping;        // JSON for MessageMapper. Empty if the messages are events.
  MessageRules rules;
  // It was put before cluster version 4, and is stored in the format of release 0.2.1.
  bool is_legacy = false;
  MessageFormat key_format = MessageFormat::kUndeclared;
  MessageFormat value_format = MessageFormat::kUndeclared;
  // The registry's credentials are among `properties`, so that they are secrets like the others.
  std::string registry_url;
  std::string registry_ca_path;
  std::optional<TimestampMs> start_time;  // With kOffsets. A PUT resolves it to `start_offsets`.
  ValueRules value_rules;                 // The last field. It is not in the definition's record.

  RegistryAccess get_registry_access() const;
  MappingOptions get_mapping_options() const {
    return {key_format, value_format, is_legacy, value_rules};
  }
  bool operator==(const SourceDefinition&) const = default;
};

// Both fail with kInvalidRequest. No message repeats the value of a secret property.
Status validate_source_name(std::string_view name);
Result<SourceDefinition> parse_source_definition(std::string_view json);

// Writes the fields of `definition` into an open object, with the secrets redacted.
void write_definition_fields(JsonWriter& writer, const SourceDefinition& definition);

}  // namespace epochgraph
