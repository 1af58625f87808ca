#include "sequencer/admission/batch_cost.h"

#include <algorithm>
#include <map>

#include "model/edge_copy.h"
#include "model/edge_isolation_cost.h"
#include "model/suppression.h"
#include "resources/resource_sampler.h"

namespace epochgraph {
namespace {

// The memory of src/graph, with the versions that an update leaves for one retention period.
constexpr std::uint64_t kNodeBytes = 96;
constexpr std::uint64_t kNodePropertyBytes = 16;
// A cell of an undo record.
constexpr std::uint64_t kColumnBytes = 12;
constexpr std::uint64_t kUndoRecordBytes = 48;
constexpr std::uint64_t kIndexEntryBytes = 48;
constexpr std::uint64_t kRetiredIndexEntryBytes = 40;
// See TextDirectory.
constexpr std::uint64_t kListedTextBytes = 176;
constexpr std::uint64_t kReplicatedValueBytes = 128;
constexpr std::uint64_t kTombstoneBytes = 72;
// A deadline is a replicated value, and an element of the set that orders the deadlines.
constexpr std::uint64_t kSuppressionBytes = kReplicatedValueBytes + 32;
// A server holds each slice for the applier, for the WAL's queue and in the WAL's frame.
constexpr std::uint64_t kCopiesPerSlice = 3;
// In a checkpoint, beyond the size of the record.
constexpr std::uint64_t kStoredElementBytes = 16;
// In a checkpoint, beyond its text; see ReplicatedColumn::estimate_checkpoint_bytes.
constexpr std::uint64_t kStoredReplicatedValueBytes = 28;

// Of the servers that have any; at least 1.
std::uint64_t count_min_server_replicas(const Topology& topology) {
  std::map<ServerId, std::uint64_t> replica_counts;
  for (const PartitionPlacement& placement : topology.partitions) {
    for (const ServerId server : placement.replicas) ++replica_counts[server];
  }
  std::uint64_t min_count = std::max<std::uint64_t>(topology.partitions.size(), 1);
  for (const auto& [server, count] : replica_counts) min_count = std::min(min_count, count);
  return min_count;
}

}  // namespace

BatchRoom BatchRoom::subtract_cost(const BatchCost& cost) const {
  BatchRoom room = *this;
  for (BatchCost* limit : {&room.growth, &room.any_batch}) {
    for (const auto field :
         {&BatchCost::log_bytes, &BatchCost::memory_bytes, &BatchCost::disk_bytes}) {
      limit->*field -= std::min(limit->*field, cost.*field);
    }
  }
  return room;
}

void BatchCostEstimator::adopt_catalog(const CatalogPtr& catalog) {
  catalog_ = catalog;
  // The amplification follows a host's share of the partitions, but has a minimum.
  const std::uint64_t replica_count = count_max_host_replicas(catalog->topology);
  const auto compute_factor = [&](std::uint64_t amplification) {
    return std::max<std::uint64_t>(
        1, std::min<std::uint64_t>(catalog->get_partition_count(),
                                   replica_count * amplification / kMinAmplification));
  };
  broadcast_memory_factor_ = compute_factor(kGraphBytesPerLogByte);
  broadcast_disk_factor_ = compute_factor(kWalBytesPerLogByte);
  server_factor_ = std::clamp<std::uint64_t>(
      catalog->get_partition_count() / count_min_server_replicas(catalog->topology), 1,
      kGraphBytesPerLogByte / kMinAmplification);
  timed_edge_types_.clear();
  for (const EdgeTypeDefinition& edge_type : catalog->schema.edge_types)
    timed_edge_types_.push_back(edge_type.find_time_property().has_value());
  index_counts_.clear();
  for (const LabelDefinition& label : catalog->schema.labels) {
    index_counts_.push_back(static_cast<std::uint64_t>(
        std::ranges::count_if(label.properties, &PropertyDefinition::is_indexed)));
  }
}

BatchCost BatchCostEstimator::estimate_cost(std::string_view records, const CatalogPtr& catalog) {
  if (catalog != catalog_) adopt_catalog(catalog);
  const Schema& schema = catalog->schema;
  // Of a server that has a replica of every partition.
  std::uint64_t memory_bytes = 0;
  std::uint64_t disk_bytes = 0;
  Record record;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const std::string_view bytes = reader.read_string();
    const bool is_decoded = is_edge_copy(bytes) ? decode_edge_copy(bytes, record).has_value()
                                                : decode_record(bytes, record);
    if (!is_decoded || record.operation == Operation::kNoop) continue;
    const std::uint64_t size = bytes.size() + 1;
    const LabelId label = record.node.label;
    const bool is_declared = label.value < schema.labels.size();
    if (is_suppression(record)) {
      memory_bytes += server_factor_ * kSuppressionBytes;
      disk_bytes += broadcast_disk_factor_ * kStoredReplicatedValueBytes;
    }
    if (record.is_edge_operation()) {
      const std::uint64_t last_column =
          record.properties.empty() ? 0 : record.properties.back().property.value;
      const std::uint64_t column_count =
          record.edge_type.value < schema.edge_types.size()
              ? schema.get_edge_type(record.edge_type).properties.size()
              : last_column;
      memory_bytes += 2 * (size + kColumnBytes * column_count);
      disk_bytes += 2 * size;
      if (record.operation == Operation::kDeleteEdge) {
        memory_bytes += 2 * kUndoRecordBytes;
      } else {
        // That exceeds a new node with a new list, which is the other case.
        const std::uint64_t block_bytes = compute_isolation_block_bytes(column_count);
        memory_bytes +=
            2 * (kUndoRecordBytes + block_bytes + compute_isolation_branch_bytes(column_count));
        if (record.edge_type.value < timed_edge_types_.size() &&
            timed_edge_types_[record.edge_type.value] &&
            (record.edge_id.type == ScalarType::kString || is_wide_id(record.edge_id.bits))) {
          memory_bytes += 2 * kIsolationIndexBytes;
        }
        disk_bytes += 2 * (size + block_bytes);
      }
    } else if (record.operation == Operation::kDeleteNode) {
      memory_bytes += broadcast_memory_factor_ * (kTombstoneBytes + kCopiesPerSlice * size);
      if (is_declared) {
        memory_bytes += index_counts_[label.value] *
                        (kRetiredIndexEntryBytes + server_factor_ * kReplicatedValueBytes);
      }
      disk_bytes += broadcast_disk_factor_ * size;
    } else {
      memory_bytes += kNodeBytes + size + kNodePropertyBytes * record.properties.size();
      disk_bytes += 2 * size + kStoredElementBytes;
      if (!is_declared || index_counts_[label.value] == 0) continue;
      const std::vector<PropertyDefinition>& definitions = schema.get_label(label).properties;
      for (const auto& [property, value] : record.properties) {
        if (property.value >= definitions.size() || !definitions[property.value].is_indexed)
          continue;
        memory_bytes += kIndexEntryBytes + kRetiredIndexEntryBytes +
                        server_factor_ * (kReplicatedValueBytes + value.text.size());
        if (!value.text.empty()) memory_bytes += kListedTextBytes + value.text.size();
        // The checkpoint of every replica holds the whole replicated index.
        if (!value.is_null() && catalog->is_copied(label, property))
          disk_bytes += broadcast_disk_factor_ * (kStoredReplicatedValueBytes + value.text.size());
      }
    }
  }
  const std::uint64_t log_bytes = records.size();
  return {log_bytes, std::max(log_bytes, memory_bytes / kGraphBytesPerLogByte),
          std::max(log_bytes, disk_bytes / kWalBytesPerLogByte)};
}

void CostLedger::record_surcharge(std::uint64_t offset, const Surcharge& surcharge) {
  if (surcharge.memory_bytes == 0 && surcharge.disk_bytes == 0) return;
  if (entries_.empty() || entries_.back().offset < offset) entries_.push_back({offset, total_});
  total_.memory_bytes += surcharge.memory_bytes;
  total_.disk_bytes += surcharge.disk_bytes;
}

Surcharge CostLedger::compute_surcharge(std::uint64_t offset) const {
  const auto first = std::ranges::lower_bound(entries_, offset, {}, &Entry::offset);
  if (first == entries_.end()) return {};
  return {.memory_bytes = total_.memory_bytes - first->preceding_total.memory_bytes,
          .disk_bytes = total_.disk_bytes - first->preceding_total.disk_bytes};
}

void CostLedger::trim_to(std::uint64_t offset) {
  while (!entries_.empty() && entries_.front().offset < offset) entries_.pop_front();
}

}  // namespace epochgraph
