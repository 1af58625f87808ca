#include "kafka/state/source_backup.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include "kafka/mapping/mapping_migration.h"
#include "kafka/state/client_properties.h"
#include "rpc/metadata/query_set_keys.h"
#include "rpc/metadata/recovery_record.h"
#include "rpc/stream_state_messages.h"

namespace epochgraph {
namespace {

using Updates = std::vector<MetadataUpdate>;

// An older backup has the ids and the anchors in its definition, from shortly before its epoch.
Status append_older_state(const std::string& name, const SourceDefinition& definition,
                          Updates& updates) {
  // The meaning of "earliest" is lost, so a partition without a position needs every offset.
  if (definition.expected_identity != TopicIdentity()) {
    updates.push_back(
        {make_binding_key(name),
         encode_source_record(TopicBinding{definition.expected_identity, PartitionOffsets()})});
  }
  if (definition.saved_anchors.empty()) return {};
  std::string bytes;
  absl::Base64Unescape(definition.saved_anchors, &bytes);
  auto anchors = decode_source_record<std::vector<std::optional<PartitionAnchor>>>(bytes);
  RETURN_IF_ERROR(anchors);
  for (std::size_t partition = 0; partition < anchors->size(); ++partition) {
    std::optional<PartitionAnchor>& anchor = (*anchors)[partition];
    if (!anchor) continue;
    anchor->is_last = false;
    updates.push_back({make_anchor_key(name, partition), encode_source_record(*anchor)});
  }
  return {};
}

std::string format_definition(const SourceDefinition& definition, const TopicIdentity& identity) {
  std::string json;
  JsonWriter writer(json);
  write_definition_fields(writer.begin_object(), definition);
  if (!identity.cluster_id.empty())
    writer.write_key("cluster_id").write_string(identity.cluster_id);
  if (!identity.topic_id.empty()) writer.write_key("topic_id").write_string(identity.topic_id);
  writer.end_object();
  return json;
}

}  // namespace

Status redact_source_metadata(Updates& metadata) {
  for (MetadataUpdate& entry : metadata) {
    if (!entry.key.starts_with(make_definition_key(""))) continue;
    Result<SourceDefinition> definition = decode_definition(entry.value.value_or(""));
    RETURN_IF_ERROR(definition);
    definition->encrypted_secrets.clear();
    for (auto& [name, value] : definition->properties) {
      if (is_secret_property(name)) value = kRedactedValue;
    }
    entry.value = encode_definition(*definition);
  }
  return {};
}

bool is_restorable_key(std::string_view key) {
  if (key.starts_with(kQuerySetPrefix) || key == kBackupRequestTimeKey) return true;
  return key.starts_with(kSourceMetadataPrefix) && key != kLossCausesKey &&
         !key.starts_with(kSourceLeasePrefix) && !key.starts_with(make_progress_key("")) &&
         !key.starts_with(make_watermark_key(""));
}

Result<std::map<std::string, std::string>> format_saved_definitions(const Updates& metadata) {
  const std::string prefix = make_definition_key("");
  std::map<std::string, std::string> definitions;
  for (const auto& [key, value] : metadata) {
    if (!key.starts_with(prefix)) continue;
    const std::string name = key.substr(prefix.size());
    const Result<SourceDefinition> definition = decode_definition(value.value_or(""));
    RETURN_IF_ERROR(definition);
    TopicIdentity identity = definition->expected_identity;
    const auto entry = std::ranges::find(metadata, make_binding_key(name), &MetadataUpdate::key);
    if (entry != metadata.end()) {
      const auto binding = decode_source_record<TopicBinding>(entry->value.value_or(""));
      RETURN_IF_ERROR(binding);
      if (binding->identity != TopicIdentity()) identity = binding->identity;
    }
    definitions[name] = format_definition(*definition, identity);
  }
  return definitions;
}

std::string migrate_saved_definition(const std::string& name, const std::string& definition_json,
                                     const Updates& metadata) {
  // Only the backups of releases before 0.2.1 lack the record.
  const auto record = std::ranges::find(metadata, make_definition_key(name), &MetadataUpdate::key);
  if (record != metadata.end()) {
    const Result<SourceDefinition> stored = decode_definition(record->value.value_or(""));
    if (!stored || !stored->is_legacy) return definition_json;
  }
  Result<SourceDefinition> definition = parse_source_definition(definition_json);
  if (!definition || definition->mapping.empty()) return definition_json;
  const Result<std::string> mapping = migrate_mapping(definition->mapping);
  if (!mapping) return definition_json;
  // A saved definition is minified.
  return absl::StrReplaceAll(definition_json, {{definition->mapping, *mapping}});
}

Result<Updates> make_restored_source_updates(const std::string& name,
                                             std::string_view definition_json,
                                             std::optional<std::string_view> definition_record) {
  RETURN_IF_ERROR(validate_source_name(name));
  Result<SourceDefinition> definition = definition_record
                                            ? decode_definition(*definition_record)
                                            : parse_source_definition(definition_json);
  RETURN_IF_ERROR(definition);
  definition->is_legacy |= !definition_record;
  Updates updates = make_put_updates(
      {name,
       *definition,
       {.halt_cause = "restored from a backup; `epochgraph source put` resumes it"}});
  if (!definition_record) RETURN_IF_ERROR(append_older_state(name, *definition, updates));
  return updates;
}

}  // namespace epochgraph
