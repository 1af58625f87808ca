#include "api/kafka/source_records.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/text.h"
#include "rpc/replay_guard.h"

namespace epochgraph {
namespace {

constexpr char kDefinitionVersion = 2;
constexpr char kSecondQuarantineVersion = 2;
constexpr char kQuarantineVersion = 3;

struct DefinitionVersion1 {
  std::string brokers;
  std::string topic;
  StartMode start_mode = StartMode::kEarliest;
  PartitionOffsets start_offsets;
  bool halts_on_invalid = false;
  bool counts_toward_age = true;
  ClientProperties properties;
};

struct QuarantinedMessageVersion1 {
  std::int32_t partition = 0;
  std::int64_t offset = 0;
  std::string cause;
  std::uint64_t value_size = 0;
  std::string value;
};

struct QuarantinedMessageVersion2 {
  QuarantinedMessageVersion1 base;
  std::optional<MappingInputs> mapping_inputs;
};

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

std::string_view remove_message_values(std::string_view halt_cause) {
  const std::size_t index = halt_cause.find(kInvalidMessageMarker);
  return index == std::string_view::npos
             ? halt_cause
             : halt_cause.substr(0, index + kInvalidMessageMarker.size());
}

std::string make_definition_key(std::string_view name) {
  return fmt::format("{}{}", kSourceDefinitionPrefix, name);
}

std::string make_progress_key(std::string_view name) {
  return fmt::format("source/progress/{}", name);
}

std::string make_binding_key(std::string_view name) {
  return fmt::format("source/binding/{}", name);
}

std::string make_anchor_key(std::string_view name, std::size_t partition) {
  return fmt::format("source/anchor/{}/{}", name, partition);
}

std::string make_command_key(std::string_view name) {
  return fmt::format("source/command/{}", name);
}

std::string make_skip_count_key(std::string_view name) {
  return fmt::format("source/skip-count/{}", name);
}

std::string make_invalid_counts_prefix(std::string_view name) {
  return fmt::format("source/invalid/{}/", name);
}

std::string make_invalid_counts_key(std::string_view name, std::size_t partition) {
  return make_invalid_counts_prefix(name) + std::to_string(partition);
}

std::string make_quarantine_prefix(std::string_view name) {
  return fmt::format("{}{}/", kQuarantinePrefix, name);
}

std::string make_quarantine_key(std::string_view name, std::int64_t partition,
                                std::int64_t offset) {
  return fmt::format("{}{:08x}{:016x}", make_quarantine_prefix(name), partition, offset);
}

std::string make_anomaly_prefix(std::string_view name) {
  return fmt::format("source/anomaly/{}/", name);
}

std::string make_anomaly_key(std::string_view name, std::size_t partition, std::int64_t offset) {
  return fmt::format("{}{:08x}{:016x}", make_anomaly_prefix(name), partition, offset);
}

std::string make_replay_stream_name(std::string_view name) {
  return fmt::format("{}{}", name, kReplayStreamSuffix);
}

std::string make_stream_name(std::string_view name, std::size_t partition) {
  return fmt::format("{}/{}", name, partition);
}

std::string encode_definition(const SourceDefinition& definition) {
  return kDefinitionVersion + encode_to_string(definition);
}

Result<SourceDefinition> decode_definition(std::string_view bytes) {
  if (bytes.starts_with(kDefinitionVersion))
    return decode_from_string<SourceDefinition>(bytes.substr(1));
  const Result<DefinitionVersion1> old = decode_source_record<DefinitionVersion1>(bytes);
  RETURN_IF_ERROR(old);
  return SourceDefinition{old->brokers,          old->topic,
                          old->start_mode,       old->start_offsets,
                          old->halts_on_invalid, old->counts_toward_age,
                          old->properties};
}

std::string encode_quarantined_message(const QuarantinedMessage& message) {
  if (!message.merge_offsets.empty()) return kQuarantineVersion + encode_to_string(message);
  return kSecondQuarantineVersion +
         encode_to_string(QuarantinedMessageVersion2{
             {message.partition, message.offset, message.cause, message.value_size, message.value},
             message.mapping_inputs});
}

Result<QuarantinedMessage> decode_quarantined_message(std::string_view bytes) {
  if (bytes.starts_with(kQuarantineVersion))
    return decode_from_string<QuarantinedMessage>(bytes.substr(1));
  if (bytes.starts_with(kSecondQuarantineVersion)) {
    const auto old = decode_from_string<QuarantinedMessageVersion2>(bytes.substr(1));
    RETURN_IF_ERROR(old);
    const auto& [partition, offset, cause, value_size, value] = old->base;
    return QuarantinedMessage{partition, offset, cause, value_size, value, old->mapping_inputs};
  }
  const auto old = decode_source_record<QuarantinedMessageVersion1>(bytes);
  RETURN_IF_ERROR(old);
  return QuarantinedMessage{old->partition, old->offset, old->cause, old->value_size, old->value};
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
  SourceState source{name, *std::move(definition)};
  RETURN_IF_ERROR(read_record(timeline, make_lease_key(name), source.lease));
  RETURN_IF_ERROR(read_record(timeline, make_progress_key(name), source.progress));
  Result<TopicBinding> binding = read_binding(timeline, name);
  RETURN_IF_ERROR(binding);
  source.binding = *std::move(binding);
  return source;
}

Result<TopicBinding> read_binding(const EpochTimeline& timeline, std::string_view name) {
  const auto bytes = timeline.get_metadata().find_value(make_binding_key(name));
  return bytes ? decode_source_record<TopicBinding>(*bytes) : TopicBinding();
}

Result<std::vector<PartitionCursor>> read_cursors(const EpochTimeline& timeline,
                                                  std::string_view name) {
  std::vector<PartitionCursor> cursors;
  for (const std::int64_t position : read_positions(timeline, name, timeline.get_newest_epoch())) {
    const std::string anchor_key = make_anchor_key(name, cursors.size());
    const std::string counts_key = make_invalid_counts_key(name, cursors.size());
    PartitionCursor& cursor = cursors.emplace_back(PartitionCursor{position});
    if (timeline.get_metadata().find_value(anchor_key))
      RETURN_IF_ERROR(read_record(timeline, anchor_key, cursor.anchor.emplace()));
    if (timeline.get_metadata().find_value(counts_key))
      RETURN_IF_ERROR(read_record(timeline, counts_key, cursor.invalid_counts));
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

std::int64_t count_quarantined_messages(const EpochTimeline& timeline, std::string_view name) {
  return std::ranges::distance(timeline.get_metadata().find_entries(make_quarantine_prefix(name)));
}

std::vector<SourceAnomaly> read_anomalies(const EpochTimeline& timeline, std::string_view name) {
  std::vector<SourceAnomaly> anomalies;
  for (const auto& [key, value] : timeline.get_metadata().find_entries(make_anomaly_prefix(name))) {
    const Result<SourceAnomaly> anomaly = decode_source_record<SourceAnomaly>(value);
    anomalies.push_back(anomaly ? *anomaly : SourceAnomaly{anomaly.get_error().message});
  }
  return anomalies;
}

MetadataCondition make_lease_condition(const EpochTimeline& timeline, std::string_view name) {
  MetadataCondition condition{make_lease_key(name)};
  if (const auto value = timeline.get_metadata().find_value(condition.key))
    condition.value = *value;
  return condition;
}

std::uint64_t sum_other_positions(const EpochTimeline& timeline, std::string_view name) {
  std::uint64_t sum = 0;
  for (const auto& [stream, history] : timeline.get_streams()) {
    if (!is_stream_of_source(stream, name))
      sum += get_position_at(history, timeline.get_newest_epoch());
  }
  return sum;
}

std::uint64_t read_skip_count(const EpochTimeline& timeline, std::string_view name) {
  std::uint64_t count = 0;
  return read_record(timeline, make_skip_count_key(name), count) ? count : 0;
}

PartitionOffsets read_positions(const EpochTimeline& timeline, std::string_view name, Epoch epoch) {
  PartitionOffsets positions;
  const std::string prefix = fmt::format("{}/", name);
  const EpochTimeline::StreamMap& streams = timeline.get_streams();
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
