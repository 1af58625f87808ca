#include "kafka/state/source_records.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/text.h"
#include "kafka/state/halt_cause.h"

namespace epochgraph {
namespace {

constexpr char kSecondDefinitionVersion = 2;
constexpr char kDefinitionVersion = 3;
// The encoding of ValueRules(), which ends that of a SourceDefinition but not its record.
constexpr std::string_view kAbsentValueRules("\0\0\0\0", 4);

struct DefinitionVersion1 {
  std::string brokers;
  std::string topic;
  StartMode start_mode = StartMode::kEarliest;
  PartitionOffsets start_offsets;
  bool halts_on_invalid = false;
  bool counts_toward_age = true;
  ClientProperties properties;
};

struct DefinitionVersion2 {
  DefinitionVersion1 base;
  bool allows_compaction = false;
  TopicIdentity expected_identity;
  std::map<std::string, std::string> encrypted_secrets;
  std::string saved_anchors;
  std::string mapping;
};

Result<DefinitionVersion2> decode_legacy_definition(std::string_view bytes) {
  if (bytes.starts_with(kSecondDefinitionVersion))
    return decode_from_string<DefinitionVersion2>(bytes.substr(1));
  const Result<DefinitionVersion1> base = decode_source_record<DefinitionVersion1>(bytes);
  RETURN_IF_ERROR(base);
  return DefinitionVersion2{*base};
}

template <typename Record>
Status read_record(const EpochTimeline& timeline, const std::string& key, Record& record) {
  const std::optional<std::string_view> bytes = timeline.get_metadata().find_value(key);
  Result<Record> decoded = decode_source_record<Record>(bytes.value_or(""));
  RETURN_IF_ERROR(decoded);
  record = *std::move(decoded);
  return {};
}

using Anchors = std::vector<std::optional<PartitionAnchor>>;

}  // namespace

std::optional<PartitionAnchor> PartitionCursor::find_anchor(std::int64_t start_offset) const {
  if (!anchor || start_offset - position > 1) return std::nullopt;
  PartitionAnchor result = *anchor;
  result.is_last &= start_offset == position;
  return result;
}

Status compare_identities(std::string_view topic, const TopicIdentity& expected,
                          const TopicIdentity& actual) {
  if (!expected.cluster_id.empty() && expected.cluster_id != actual.cluster_id) {
    return make_error(
        kHaltCode,
        "the brokers belong to the Kafka cluster {}, but the source's offsets belong to "
        "the cluster {}; correct \"brokers\", or use a new source name",
        quote_text(actual.cluster_id), quote_text(expected.cluster_id));
  }
  if (!expected.topic_id.empty() && expected.topic_id != actual.topic_id) {
    return make_error(
        kHaltCode,
        "topic {} was re-created: its topic id is {}, but the source's offsets belong "
        "to {}; use a new source name",
        topic, quote_text(actual.topic_id), quote_text(expected.topic_id));
  }
  return {};
}

std::string make_definition_key(std::string_view name) {
  return fmt::format("{}{}", kSourceDefinitionPrefix, name);
}

std::string make_binding_key(std::string_view name) {
  return fmt::format("{}{}", kSourceBindingPrefix, name);
}

std::string make_caught_up_time_key(std::string_view name) {
  return fmt::format("source/caught-up-time/{}", name);
}

std::string make_value_rules_key(std::string_view name) {
  return fmt::format("source/value-rules/{}", name);
}

std::string make_tombstone_retention_key(std::string_view name) {
  return fmt::format("source/tombstone-retention/{}", name);
}

std::string make_anchor_key(std::string_view name, std::size_t partition) {
  return fmt::format("{}{}/{}", kSourceAnchorPrefix, name, partition);
}

std::string make_stream_name(std::string_view name, std::size_t partition) {
  return fmt::format("{}/{}", name, partition);
}

std::string encode_definition(const SourceDefinition& definition) {
  if (!definition.is_legacy) {
    std::string bytes = kDefinitionVersion + encode_to_string(definition);
    bytes.resize(bytes.size() - encode_to_string(definition.value_rules).size());
    return bytes;
  }
  return kSecondDefinitionVersion +
         encode_to_string(
             DefinitionVersion2{.base = {.brokers = definition.brokers,
                                         .topic = definition.topic,
                                         .start_mode = definition.start_mode,
                                         .start_offsets = definition.start_offsets,
                                         .halts_on_invalid = true,
                                         .counts_toward_age = definition.counts_toward_age,
                                         .properties = definition.properties},
                                .allows_compaction = definition.rules.has_unlisted_compaction,
                                .expected_identity = definition.expected_identity,
                                .encrypted_secrets = definition.encrypted_secrets,
                                .saved_anchors = definition.saved_anchors,
                                .mapping = definition.mapping});
}

Result<SourceDefinition> decode_definition(std::string_view bytes) {
  if (bytes.starts_with(kDefinitionVersion))
    return decode_from_string<SourceDefinition>(
        std::string(bytes.substr(1)).append(kAbsentValueRules));
  const Result<DefinitionVersion2> old = decode_legacy_definition(bytes);
  RETURN_IF_ERROR(old);
  return SourceDefinition{.brokers = old->base.brokers,
                          .topic = old->base.topic,
                          .start_mode = old->base.start_mode,
                          .start_offsets = old->base.start_offsets,
                          .counts_toward_age = old->base.counts_toward_age,
                          .properties = old->base.properties,
                          .expected_identity = old->expected_identity,
                          .encrypted_secrets = old->encrypted_secrets,
                          .saved_anchors = old->saved_anchors,
                          .mapping = old->mapping,
                          .rules = {.has_unlisted_compaction = old->allows_compaction},
                          .is_legacy = true};
}

std::vector<MetadataUpdate> make_progress_updates(const SourceState& source) {
  MetadataUpdate watermark{make_watermark_key(source.name)};
  if (source.definition.counts_toward_age) {
    watermark.value = encode_source_record(source.progress.watermark);
  }
  return {{make_progress_key(source.name), encode_source_record(source.progress)}, watermark};
}

std::vector<MetadataUpdate> make_put_updates(const SourceState& source) {
  std::vector<MetadataUpdate> updates = make_progress_updates(source);
  updates.push_back({make_definition_key(source.name), encode_definition(source.definition)});
  updates.push_back({make_lease_key(source.name), encode_source_record(source.lease)});
  updates.push_back({make_topic_key(source.name), source.definition.topic});
  return updates;
}

std::vector<std::string> list_source_names(const EpochTimeline& timeline) {
  std::vector<std::string> names;
  for (const auto& [key, value] : timeline.get_metadata().find_entries(kSourceLeasePrefix)) {
    names.push_back(key.substr(kSourceLeasePrefix.size()));
  }
  return names;
}

Result<SourceState> read_source(const EpochTimeline& timeline, const std::string& name) {
  if (!timeline.get_metadata().find_value(make_lease_key(name))) {
    return make_error(ErrorCode::kNotFound, "there is no source {}", quote_text(name));
  }
  Result<SourceDefinition> definition =
      decode_definition(timeline.get_metadata().find_value(make_definition_key(name)).value_or(""));
  RETURN_IF_ERROR(definition);
  const Result<ValueRules> value_rules = read_value_rules(timeline, name);
  RETURN_IF_ERROR(value_rules);
  definition->value_rules = *value_rules;
  SourceState source{name, *std::move(definition)};
  RETURN_IF_ERROR(read_record(timeline, make_lease_key(name), source.lease));
  RETURN_IF_ERROR(read_record(timeline, make_progress_key(name), source.progress));
  Result<TopicBinding> binding = read_binding(timeline, name);
  RETURN_IF_ERROR(binding);
  source.binding = *std::move(binding);
  if (const std::string key = make_caught_up_time_key(name);
      timeline.get_metadata().find_value(key))
    RETURN_IF_ERROR(read_record(timeline, key, source.caught_up_time.emplace()));
  if (const std::string key = make_tombstone_retention_key(name);
      timeline.get_metadata().find_value(key))
    RETURN_IF_ERROR(read_record(timeline, key, source.min_tombstone_retention_ms));
  return source;
}

Result<TopicBinding> read_binding(const EpochTimeline& timeline, std::string_view name) {
  const auto bytes = timeline.get_metadata().find_value(make_binding_key(name));
  return bytes ? decode_source_record<TopicBinding>(*bytes) : TopicBinding();
}

Result<ValueRules> read_value_rules(const EpochTimeline& timeline, std::string_view name) {
  const auto bytes = timeline.get_metadata().find_value(make_value_rules_key(name));
  return bytes ? decode_source_record<ValueRules>(*bytes)
               : ValueRules{.has_legacy_ids = true, .is_debezium = true};
}

Result<std::vector<MetadataUpdate>> make_value_rule_updates(const EpochTimeline& timeline,
                                                            std::string_view name,
                                                            const ValueRules& requested,
                                                            bool is_new_name) {
  const ClusterVersion version = timeline.get_newest_catalog()->cluster_version;
  if (version < kFifthClusterVersion) {
    if (requested == ValueRules()) return std::vector<MetadataUpdate>();
    return make_error(
        ErrorCode::kInvalidRequest,
        R"("legacy_ids", "debezium", "avro_bytes_length" and "protobuf_counts_maps" need )"
        "cluster version {}, but the cluster has version {}",
        kFifthClusterVersion, version);
  }
  Result<ValueRules> rules = is_new_name ? ValueRules() : read_value_rules(timeline, name);
  RETURN_IF_ERROR(rules);
  if (requested.has_legacy_ids) rules->has_legacy_ids = requested.has_legacy_ids;
  if (requested.is_debezium) rules->is_debezium = requested.is_debezium;
  if (requested.has_bytes_length) rules->has_bytes_length = requested.has_bytes_length;
  if (requested.counts_map_entries) rules->counts_map_entries = requested.counts_map_entries;
  return std::vector<MetadataUpdate>{{make_value_rules_key(name), encode_source_record(*rules)}};
}

Result<std::vector<PartitionCursor>> read_cursors(const EpochTimeline& timeline,
                                                  std::string_view name) {
  std::vector<PartitionCursor> cursors;
  for (const std::int64_t position : read_positions(timeline, name, timeline.get_newest_epoch())) {
    const std::string anchor_key = make_anchor_key(name, cursors.size());
    PartitionCursor& cursor = cursors.emplace_back(PartitionCursor{position});
    if (timeline.get_metadata().find_value(anchor_key))
      RETURN_IF_ERROR(read_record(timeline, anchor_key, cursor.anchor.emplace()));
  }
  return cursors;
}

std::string export_anchors(const EpochTimeline& timeline, std::string_view name) {
  Anchors anchors;
  if (const auto cursors = read_cursors(timeline, name)) {
    for (const PartitionCursor& cursor : *cursors) anchors.push_back(cursor.anchor);
  }
  return absl::Base64Escape(encode_source_record(anchors));
}

MetadataCondition make_lease_condition(const EpochTimeline& timeline, std::string_view name) {
  MetadataCondition condition{make_lease_key(name)};
  if (const auto value = timeline.get_metadata().find_value(condition.key))
    condition.value = *value;
  return condition;
}

PartitionOffsets read_positions(const EpochTimeline& timeline, std::string_view name, Epoch epoch) {
  PartitionOffsets positions;
  const std::string prefix = fmt::format("{}/", name);
  const StreamHistories& streams = timeline.get_streams();
  for (auto stream = streams.lower_bound(prefix);
       stream != streams.end() && stream->first.starts_with(prefix); ++stream) {
    const std::optional<SourceStream> parsed = parse_source_stream(stream->first);
    const std::uint64_t position = get_position_at(stream->second, epoch);
    if (!parsed || parsed->source != name || position == 0) continue;
    positions.resize(std::max(positions.size(), parsed->partition + 1));
    positions[parsed->partition] = static_cast<std::int64_t>(position);
  }
  return positions;
}

std::int64_t get_offset(const PartitionOffsets& offsets, std::size_t partition) {
  return partition < offsets.size() ? offsets[partition] : 0;
}

PartitionOffsets compute_next_offsets(const SourceState& source, PartitionOffsets positions) {
  for (const PartitionOffsets& start_offsets :
       {source.definition.start_offsets,
        source.binding.earliest_offsets.value_or(PartitionOffsets())}) {
    positions.resize(std::max(positions.size(), start_offsets.size()));
    for (std::size_t partition = 0; partition < start_offsets.size(); ++partition)
      positions[partition] = std::max(positions[partition], start_offsets[partition]);
  }
  return positions;
}

std::int64_t compute_lag(const PartitionOffsets& next_offsets,
                         const PartitionOffsets& end_offsets) {
  std::int64_t lag = 0;
  for (std::size_t partition = 0; partition < end_offsets.size(); ++partition) {
    lag += std::max<std::int64_t>(0, end_offsets[partition] - get_offset(next_offsets, partition));
  }
  return lag;
}

}  // namespace epochgraph
