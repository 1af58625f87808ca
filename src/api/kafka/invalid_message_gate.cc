#include "api/kafka/invalid_message_gate.h"

#include <absl/hash/hash.h>
#include <simdjson.h>

#include "base/text.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxQuarantinedValueBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxQuarantinedKeyBytes = 64 << 10;
// Above this size, the oldest undecided message is quarantined.
constexpr std::size_t kMaxHeldBytes = std::size_t{8} << 20;
constexpr std::size_t kTrailingInvalidLimit = 10;
constexpr std::size_t kOnlyInvalidLimit = 3;
constexpr std::size_t kExcessInvalidLimit = 100;
// A busy partition reports no end, and its next relevant message may be hours away.
constexpr std::size_t kMaxUndecidedSkipCount = 32;

bool is_json(std::string_view text) {
  simdjson::dom::parser parser;
  return parser.parse(text.data(), text.size()).error() == simdjson::SUCCESS;
}

MetadataUpdate make_quarantine_update(const SourceState& source, const TopicEntry& entry,
                                      const std::string& cause, PartitionOffsets merge_offsets) {
  const std::string_view value = entry.value.value_or("");
  QuarantinedMessage message{static_cast<std::int32_t>(entry.partition), entry.anchor.offset, cause,
                             value.size(), std::string(value.substr(0, kMaxQuarantinedValueBytes))};
  // A later mapping may need them, also if the source has none now.
  MappingInputs& inputs =
      message.mapping_inputs.emplace(MappingInputs{entry.timestamp, !entry.value});
  if (entry.key) inputs.key = truncate_text(*entry.key, kMaxQuarantinedKeyBytes);
  if (!merge_offsets.empty()) merge_offsets[entry.partition] = entry.next_offset;
  message.merge_offsets = std::move(merge_offsets);
  return {make_quarantine_key(source.name, message.partition, message.offset),
          encode_quarantined_message(message)};
}

}  // namespace

std::size_t PartitionStep::get_byte_count() const {
  return sizeof(PartitionStep) + events.records.size() +
         (quarantine_update && quarantine_update->value ? quarantine_update->value->size() : 0);
}

InvalidMessageGate::InvalidMessageGate(const SourceState& source,
                                       const std::vector<PartitionCursor>& cursors)
    : source_(source), partitions_(cursors.size()) {
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    const SavedInvalidCounts& saved = cursors[index].invalid_counts;
    partitions_[index].tally.counts = saved.partition_counts;
    if (saved.version > count_version_) {
      count_version_ = saved.version;
      topic_tally_.counts = saved.topic_counts;
    }
    if (std::cmp_greater(cursors[index].position, saved.partition_counts.consecutive_count))
      has_only_invalid_messages_ = false;
  }
}

PartitionStep& InvalidMessageGate::append_step(const TopicEntry& entry, EventBatch events,
                                               std::optional<MetadataUpdate> quarantine_update) {
  PartitionStep& step = steps_.emplace_back(
      PartitionStep{.partition = entry.partition,
                    .next_offset = entry.next_offset,
                    .events = std::move(events),
                    .quarantine_update = std::move(quarantine_update),
                    .invalid_counts = {count_version_, partitions_[entry.partition].tally.counts,
                                       topic_tally_.counts}});
  if (entry.kind == TopicEntry::Kind::kMessage) {
    step.anchor = entry.anchor;
    step.is_tombstone = !entry.value && !step.quarantine_update;
    step.may_delete_node = entry.may_delete_node;
    step.order = entry.order;
    if (entry.key) step.key_hash = absl::HashOf(*entry.key);
    step.follows_removed_message = entry.follows_removed_message;
  }
  if (!merge_offsets_.empty()) merge_offsets_[entry.partition] = entry.next_offset;
  held_bytes_ += step.get_byte_count();
  return step;
}

void InvalidMessageGate::add_valid_message(const TopicEntry& entry, EventBatch events) {
  has_only_invalid_messages_ = false;
  Partition& partition = partitions_[entry.partition];
  partition.decided_end = entry.next_offset;
  for (InvalidCounts* counts : {&partition.tally.counts, &topic_tally_.counts}) {
    if (*counts == InvalidCounts()) continue;
    ++count_version_;
    counts->consecutive_count = 0;
    if (counts->excess_count > 0) --counts->excess_count;
  }
  append_step(entry, std::move(events));
}

void InvalidMessageGate::add_skipped_message(const TopicEntry& entry) {
  has_only_invalid_messages_ = false;
  Partition& partition = partitions_[entry.partition];
  if (++partition.skipped_count > kMaxUndecidedSkipCount) partition.decided_end = entry.next_offset;
  append_step(entry);
}

Status InvalidMessageGate::add_invalid_message(const TopicEntry& entry, const std::string& cause) {
  const std::string description =
      fmt::format("the message at offset {} of partition {}{}: {}", entry.anchor.offset,
                  entry.partition, kInvalidMessageMarker, cause);
  if (source_.definition.halts_on_invalid) return Error{kHaltCode, description};
  // The quarantine would cut a message that another schema or mapping may accept.
  if (const std::string_view value = entry.value.value_or("");
      value.size() > kMaxQuarantinedValueBytes && is_json(value)) {
    return make_error(kHaltCode, "JSON of over {} bytes cannot be quarantined; {}",
                      kMaxQuarantinedValueBytes, description);
  }
  Partition& partition = partitions_[entry.partition];
  partition.skipped_count = 0;
  ++count_version_;
  for (Tally* tally : {&partition.tally, &topic_tally_}) {
    if (tally->counts.consecutive_count++ == 0 || tally->first_description.empty())
      tally->first_description = description;
    ++tally->counts.excess_count;
  }
  RETURN_IF_ERROR(
      check_invalid_count(entry.partition, &InvalidCounts::excess_count, kExcessInvalidLimit));
  append_step(entry, {},
              make_quarantine_update(source_, entry, cause,
                                     saves_merge_offsets_ ? merge_offsets_ : PartitionOffsets()));
  return {};
}

Status InvalidMessageGate::add_end_of_partition(const TopicEntry& entry) {
  // Messages that an earlier session quarantined have no description, and alone cause no halt.
  Partition& partition = partitions_[entry.partition];
  if (partition.tally.counts.consecutive_count > 0 && !partition.tally.first_description.empty()) {
    RETURN_IF_ERROR(check_invalid_count(
        entry.partition, &InvalidCounts::consecutive_count,
        has_only_invalid_messages_ ? kOnlyInvalidLimit : kTrailingInvalidLimit));
  }
  partition.decided_end = entry.next_offset;
  append_step(entry);
  return {};
}

Status InvalidMessageGate::check_invalid_count(std::size_t partition,
                                               std::uint64_t InvalidCounts::* count,
                                               std::size_t limit) const {
  for (const Tally* tally : {&partitions_[partition].tally, &topic_tally_}) {
    if (tally->counts.*count < limit) continue;
    return make_error(kHaltCode, "too many invalid messages to quarantine (at least {}); {}",
                      tally->counts.*count, tally->first_description);
  }
  return {};
}

std::optional<PartitionStep> InvalidMessageGate::pop_step() {
  if (steps_.empty()) return std::nullopt;
  PartitionStep& head = steps_.front();
  const bool is_undecided =
      head.quarantine_update && head.next_offset > partitions_[head.partition].decided_end;
  if (is_undecided && held_bytes_ <= kMaxHeldBytes) return std::nullopt;
  held_bytes_ -= head.get_byte_count();
  PartitionStep step = std::move(head);
  steps_.pop_front();
  return step;
}

}  // namespace epochgraph
