#include "api/kafka/compaction_check.h"

#include "base/bytes.h"
#include "model/record.h"

namespace epochgraph {
namespace {

bool has_delete(std::string_view records) {
  for (ByteReader reader(records); !reader.is_at_end();) {
    Record record;
    if (decode_record_for_routing(reader.read_string(), record) &&
        (record.operation == Operation::kDeleteNode || record.operation == Operation::kDeleteEdge))
      return true;
  }
  return false;
}

bool has_partial_upsert(std::string_view records, const Schema& schema) {
  for (ByteReader reader(records); !reader.is_at_end();) {
    Record record;
    if (!decode_record(reader.read_string(), record)) continue;
    std::size_t declared_count = 0;
    if (record.operation == Operation::kUpsertNode) {
      declared_count = schema.get_label(record.node.label).properties.size();
    } else if (record.operation == Operation::kUpsertEdge) {
      declared_count = schema.get_edge_type(record.edge_type).properties.size();
    }
    if (record.properties.size() < declared_count) return true;
  }
  return false;
}

}  // namespace

void CompactionCheck::check_tombstone(PartitionStep& step, std::uint64_t key_hash) {
  bool* is_deleted = is_key_deleted_.find_value(key_hash);
  if (!step.is_tombstone) {
    if (has_delete(step.events.records)) {
      is_key_deleted_.insert_key(key_hash) = true;
    } else if (is_deleted != nullptr) {
      *is_deleted = false;
    }
  } else if (is_deleted == nullptr || !*is_deleted) {
    step.anomaly = {fmt::format("the tombstone at offset {} of partition {} was skipped, and the "
                                "source knows of no delete "
                                "with its key; send the delete, or map tombstones to deletes",
                                step.next_offset - 1, step.partition),
                    AnomalyKind::kSkippedTombstone};
  }
}

void CompactionCheck::check_step(PartitionStep& step, const Schema& schema) {
  if (!has_mapping_ && step.key_hash) check_tombstone(step, *step.key_hash);
  if (step.follows_removed_message && !reported_partitions_.contains(step.partition) &&
      has_partial_upsert(step.events.records, schema)) {
    reported_partitions_.insert(step.partition);
    step.anomaly = {
        fmt::format(
            "compaction has removed unread messages of partition {}, and an upsert at offset {} "
            "omits "
            "declared properties, which they may have set; later such upserts are not listed",
            step.partition, step.next_offset - 1),
        AnomalyKind::kPartialUpsert};
  }
}

}  // namespace epochgraph
