#include "api/kafka/batch_builder.h"

#include <algorithm>
#include <iterator>

#include "base/text.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxQuarantinedValueBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxQuarantinedKeyBytes = 64 << 10;
constexpr std::size_t kMaxDeferredBytes = std::size_t{1} << 20;
constexpr std::size_t kTrailingInvalidLimit = 10;
constexpr std::size_t kOnlyInvalidLimit = 3;
constexpr std::size_t kExcessInvalidLimit = 100;
// A busy partition reports no end, and its next relevant message may be hours away.
constexpr std::size_t kMaxDeferredSkipCount = 32;

}  // namespace

BatchBuilder::BatchBuilder(const SourceState& source, std::vector<PartitionCursor>& cursors)
    : source_(source), cursors_(cursors), partitions_(cursors.size()) {
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    const std::size_t count = cursors[index].trailing_invalid_count;
    partitions_[index].counts.consecutive_count = count;
    topic_counts_.consecutive_count += count;
    if (std::cmp_greater(cursors[index].position, count)) has_only_invalid_messages_ = false;
  }
}

void BatchBuilder::add_valid_message(const TopicEntry& entry, const EventBatch& events) {
  has_only_invalid_messages_ = false;
  for (InvalidCounts* counts : {&partitions_[entry.partition].counts, &topic_counts_}) {
    counts->consecutive_count = 0;
    if (counts->excess_count > 0) --counts->excess_count;
  }
  PartitionBatch& batch = advance_partition(entry.partition, entry.next_offset, entry.anchor);
  batch.records += events.records;
  batch.event_count += events.event_count;
  if (!entry.value) ++batch.tombstone_count;
}

void BatchBuilder::add_skipped_message(const TopicEntry& entry) {
  has_only_invalid_messages_ = false;
  if (++partitions_[entry.partition].skipped_count > kMaxDeferredSkipCount)
    quarantine_deferred_messages(entry.partition);
  std::optional<PartitionBatch>& deferred = partitions_[entry.partition].deferred;
  PartitionBatch& batch =
      deferred ? *deferred : advance_partition(entry.partition, entry.next_offset, entry.anchor);
  batch.next_offset = entry.next_offset;
  batch.anchor = entry.anchor;
  if (!entry.value) ++batch.tombstone_count;
}

Status BatchBuilder::add_invalid_message(const TopicEntry& entry, const std::string& cause) {
  const std::string description =
      fmt::format("the message at offset {} of partition {} is invalid: {}", entry.anchor.offset,
                  entry.partition, cause);
  if (source_.definition.halts_on_invalid) return Error{kHaltCode, description};
  Partition& partition = partitions_[entry.partition];
  partition.skipped_count = 0;
  for (InvalidCounts* counts : {&partition.counts, &topic_counts_}) {
    if (counts->consecutive_count++ == 0 || counts->first_description.empty())
      counts->first_description = description;
    ++counts->excess_count;
  }
  RETURN_IF_ERROR(
      check_invalid_count(entry.partition, &InvalidCounts::excess_count, kExcessInvalidLimit));

  const std::string_view value = entry.value.value_or("");
  QuarantinedMessage message{static_cast<std::int32_t>(entry.partition), entry.anchor.offset, cause,
                             value.size(), std::string(value.substr(0, kMaxQuarantinedValueBytes))};
  if (!source_.definition.mapping.empty()) {
    MappingInputs& inputs =
        message.mapping_inputs.emplace(MappingInputs{entry.timestamp, !entry.value});
    if (entry.key) inputs.key = truncate_text(*entry.key, kMaxQuarantinedKeyBytes);
  }
  PartitionBatch& deferred =
      partition.deferred ? *partition.deferred : partition.deferred.emplace();
  deferred.next_offset = entry.next_offset;
  deferred.anchor = entry.anchor;
  deferred.quarantine_updates.push_back(
      {make_quarantine_key(source_.name, message.partition, message.offset),
       encode_quarantined_message(message)});
  if (deferred.get_quarantine_bytes() >= kMaxDeferredBytes)
    quarantine_deferred_messages(entry.partition);
  return {};
}

Status BatchBuilder::add_end_of_partition(const TopicEntry& entry) {
  // Messages that an earlier session quarantined have no description, and alone cause no halt.
  const InvalidCounts& counts = partitions_[entry.partition].counts;
  if (counts.consecutive_count > 0 && !counts.first_description.empty()) {
    RETURN_IF_ERROR(check_invalid_count(
        entry.partition, &InvalidCounts::consecutive_count,
        has_only_invalid_messages_ ? kOnlyInvalidLimit : kTrailingInvalidLimit));
  }
  quarantine_deferred_messages(entry.partition);
  const PartitionCursor& cursor = cursors_[entry.partition];
  if (entry.next_offset > cursor.position)
    advance_partition(entry.partition, entry.next_offset, cursor.anchor);
  return {};
}

Status BatchBuilder::check_invalid_count(std::size_t partition, std::size_t InvalidCounts::* count,
                                         std::size_t limit) const {
  for (const InvalidCounts* counts : {&partitions_[partition].counts, &topic_counts_}) {
    if (counts->*count < limit) continue;
    return make_error(kHaltCode, "too many invalid messages to quarantine (at least {}); {}",
                      counts->*count, counts->first_description);
  }
  return {};
}

void BatchBuilder::quarantine_deferred_messages(std::size_t partition) {
  if (const std::optional<PartitionBatch>& deferred = partitions_[partition].deferred)
    advance_partition(partition, deferred->next_offset, deferred->anchor);
}

PartitionBatch& BatchBuilder::advance_partition(std::size_t partition, std::int64_t next_offset,
                                                std::optional<PartitionAnchor> anchor) {
  PartitionCursor& cursor = cursors_[partition];
  GRAPH_CHECK(next_offset > cursor.position, "offset {} does not advance position {}", next_offset,
              cursor.position);
  const auto [entry, is_new] = batches_.try_emplace(partition);
  PartitionBatch& batch = entry->second;
  if (is_new) batch = {partition, cursor.position};
  cursor = {next_offset, anchor};
  batch.next_offset = next_offset;
  batch.anchor = anchor;
  if (std::optional<PartitionBatch>& deferred = partitions_[partition].deferred) {
    std::ranges::move(deferred->quarantine_updates, std::back_inserter(batch.quarantine_updates));
    batch.tombstone_count += deferred->tombstone_count;
    deferred.reset();
  }
  return batch;
}

}  // namespace epochgraph
