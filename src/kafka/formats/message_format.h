// How the bytes of a message's key and value are decoded.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace epochgraph {

// The numeric values are part of the stored format.
enum class MessageFormat : std::uint8_t { kUndeclared, kJson, kText, kAvro, kProtobuf };

constexpr bool needs_registry(MessageFormat format) { return format >= MessageFormat::kAvro; }

class SchemaRegistry;

// How a source's values are read. The rules belong to the source's name, so a PUT that omits one
// keeps it. Stored under their own key, from cluster version 5 on.
struct ValueRules {
  std::optional<bool> has_legacy_ids;  // Values become ids and text as in release 0.3.0.
  // If one of these is absent, a message whose reading depends on it halts the source.
  std::optional<bool> is_debezium;  // Implied by a mapping that reads Debezium's envelope.
  // has_legacy_ids implies the next one, and a cluster version below 5 the last.
  std::optional<bool> has_bytes_length;    // An Avro message of the schema "bytes" has its length.
  std::optional<bool> counts_map_entries;  // Protobuf's message indexes count each `map<>` field.

  bool operator==(const ValueRules&) const = default;
};

// What a mapping depends on besides its entries.
struct MappingOptions {
  MessageFormat key_format = MessageFormat::kUndeclared;
  MessageFormat value_format = MessageFormat::kUndeclared;
  bool is_legacy = false;  // The entries need migrate_mapping.
  ValueRules value_rules;
  // Has the schema of each message that is mapped, and outlives the mapper.
  const SchemaRegistry* registry = nullptr;
};

// Throws ErrorException, whose message names `field_name`.
MessageFormat parse_message_format(std::string_view field_name, std::string_view text);
// Empty for kUndeclared.
std::string_view get_format_name(MessageFormat format);

// Removes the zero byte and the 4-byte schema id that a schema registry's serializer prepends. No
// JSON text starts with a zero byte.
std::string_view strip_registry_prefix(std::string_view bytes);
// Returns the schema id of that prefix, and removes the prefix from `bytes`.
std::optional<std::uint32_t> take_schema_id(std::string_view& bytes);

}  // namespace epochgraph
