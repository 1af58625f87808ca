#include "api/kafka/batch_builder.h"

namespace epochgraph {

void BatchBuilder::add_step(PartitionStep step) {
  PartitionCursor& cursor = cursors_[step.partition];
  if (!step.anchor && step.next_offset <= cursor.position) return;
  GRAPH_CHECK(step.next_offset > cursor.position, "offset {} does not advance position {}",
              step.next_offset, cursor.position);
  const auto [entry, is_new] = batches_.try_emplace(step.partition);
  PartitionBatch& batch = entry->second;
  if (is_new) batch = {step.partition, cursor.position};
  if (step.invalid_counts.version != cursor.invalid_counts.version)
    batch.invalid_counts = step.invalid_counts;
  cursor = {step.next_offset, step.anchor ? step.anchor : cursor.anchor, step.invalid_counts};
  batch.next_offset = cursor.position;
  batch.anchor = cursor.anchor;
  batch.records += step.events.records;
  batch.event_count += step.events.event_count;
  batch.tombstone_count += step.is_tombstone ? 1 : 0;
  if (step.anomaly) batch.anomalies.emplace(step.next_offset - 1, *std::move(step.anomaly));
  if (step.quarantine_update)
    batch.quarantine_updates.push_back(*std::move(step.quarantine_update));
}

}  // namespace epochgraph
