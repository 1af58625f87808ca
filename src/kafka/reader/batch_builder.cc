#include "kafka/reader/batch_builder.h"

#include "base/defect.h"
#include "model/record.h"

namespace epochgraph {

PartitionBatch& BatchBuilder::extend_batch(std::size_t partition, std::int64_t next_offset,
                                           const std::optional<PartitionAnchor>& anchor) {
  PartitionCursor& cursor = cursors_[partition];
  GRAPH_CHECK(next_offset > cursor.position, "offset {} does not advance position {}", next_offset,
              cursor.position);
  const auto [entry, is_new] = batches_.try_emplace(partition);
  PartitionBatch& batch = entry->second;
  if (is_new) batch = {partition, cursor.position};
  batch.next_offset = next_offset;
  batch.anchor = anchor;
  cursor = {next_offset, batch.anchor};
  return batch;
}

void BatchBuilder::add_message(const TopicEntry& message, const EventBatch& events,
                               std::span<const std::size_t> matched_entries) {
  PartitionBatch& batch = extend_batch(message.partition, message.next_offset, message.anchor);
  if (!is_defect_injected(Defect::kLoseKafkaMessage) || message.next_offset % 16 != 0)
    batch.records += events.records;
  if (is_defect_injected(Defect::kRepeatKafkaMessage) && message.next_offset % 16 == 0)
    batch.records += events.records;
  batch.event_count += events.event_count;
  batch.tombstone_count += message.value ? 0 : 1;
  for (const std::size_t index : matched_entries) {
    if (index >= batch.match_counts.size()) batch.match_counts.resize(index + 1);
    ++batch.match_counts[index];
  }
  record_bytes_ += events.records.size();
  node_delete_count_ += count_node_deletes(events.records);
}

void BatchBuilder::add_skipped_message(const TopicEntry& message, ErrorCode code) {
  extend_batch(message.partition, message.next_offset, message.anchor)
      .skipped_messages.push_back({message.next_offset - 1, code});
}

void BatchBuilder::advance_position(std::size_t partition, std::int64_t next_offset) {
  if (next_offset > cursors_[partition].position)
    extend_batch(partition, next_offset, cursors_[partition].anchor);
}

std::map<std::size_t, PartitionBatch> BatchBuilder::take_batches() {
  record_bytes_ = node_delete_count_ = 0;
  return std::exchange(batches_, {});
}

}  // namespace epochgraph
