#include "sequencer/admission/batch_checks.h"

#include <algorithm>
#include <map>

#include "model/record_validation.h"

namespace epochgraph {
namespace {

constexpr std::uint64_t kBatchOverheadBytes = 1024;
// A WAL record has at most 4 GiB, and a server may gain replicas before it receives the epoch.
constexpr std::int64_t kMaxBroadcastBytes = std::int64_t{1} << 30;

std::uint64_t count_node_delete_bytes(std::string_view records) {
  std::uint64_t byte_count = 0;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const std::string_view bytes = reader.read_string();
    if (peek_operation(bytes) == Operation::kDeleteNode) byte_count += bytes.size() + 1;
  }
  return byte_count;
}

}  // namespace

std::uint64_t get_held_size(const SubmitBatch& batch) {
  std::uint64_t byte_count = kBatchOverheadBytes + batch.records.size();
  if (batch.validation.value)
    byte_count += batch.validation.value->alternative_hashes.size() * sizeof(AlternativeHash);
  for (const MetadataUpdate& update : batch.metadata) {
    byte_count += update.key.size() + (update.value ? update.value->size() : 0);
  }
  return byte_count;
}

Status validate_batch(const SubmitBatch& batch, const RecordSummary& summary) {
  if (batch.stream.empty() || batch.stream.size() > kMaxStreamNameBytes) {
    return make_error(ErrorCode::kInvalidRequest, "a stream name has 1 to {} bytes, not {}",
                      kMaxStreamNameBytes, batch.stream.size());
  }
  if (const auto size = get_held_size(batch); size > kMaxBatchBytes) {
    return make_error(ErrorCode::kRequestTooLarge, "the batch has {} bytes; the limit is {}", size,
                      kMaxBatchBytes);
  }
  const bool has_valid_positions =
      batch.kind == StreamKind::kSequence
          ? batch.last_position >= batch.previous_position &&
                batch.last_position - batch.previous_position == summary.record_count
          : batch.kind == StreamKind::kOffset && batch.last_position > batch.previous_position;
  if (!summary.is_well_formed || !has_valid_positions) {
    return make_error(ErrorCode::kInvalidRequest,
                      "malformed batch of {} records from position {} to {}", summary.record_count,
                      batch.previous_position, batch.last_position);
  }
  return {};
}

Status check_metadata_size(const std::vector<MetadataUpdate>& updates, const ReplicatedState& state,
                           const SequencerSettings& settings) {
  std::uint64_t added_bytes = 0;
  for (const MetadataUpdate& update : updates) {
    if (!update.value) continue;
    const raft::SharedBytes* old_value = state.metadata.find_value(update.key);
    const std::uint64_t old_bytes = old_value ? update.key.size() + old_value->get_size() : 0;
    added_bytes += std::max(update.key.size() + update.value->size(), old_bytes) - old_bytes;
  }
  if (added_bytes > 0 &&
      std::cmp_greater(state.metadata_bytes + added_bytes, settings.max_metadata_bytes)) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the metadata would exceed max_metadata_bytes ({})",
                      settings.max_metadata_bytes);
  }
  return {};
}

Status check_broadcast_size(std::string_view records, const Catalog& catalog,
                            const SequencerSettings& settings) {
  const std::int64_t limit = std::min(settings.max_broadcast_bytes, kMaxBroadcastBytes);
  if (std::cmp_less_equal(records.size() * catalog.get_partition_count(), limit)) return {};
  std::map<ServerId, std::uint64_t> replica_counts;
  std::uint64_t max_replica_count = 0;
  for (const PartitionPlacement& placement : catalog.topology.partitions) {
    for (const ServerId server : placement.replicas) {
      max_replica_count = std::max(max_replica_count, ++replica_counts[server]);
    }
  }
  if (std::cmp_less_equal(records.size() * max_replica_count, limit)) return {};
  const std::uint64_t byte_count = count_node_delete_bytes(records);
  if (std::cmp_less_equal(byte_count * max_replica_count, limit)) return {};
  return make_error(ErrorCode::kRequestTooLarge,
                    "{} bytes of node deletes, for each of {} "
                    "replicas on one storage server, exceed max_broadcast_bytes ({}); send fewer "
                    "events per request",
                    byte_count, max_replica_count, limit);
}

Status check_node_delete_count(std::string_view records, const Catalog& catalog,
                               const SequencerSettings& settings) {
  const auto limit = static_cast<std::uint64_t>(std::max<std::int64_t>(
      settings.max_broadcast_deletes / std::max(catalog.get_partition_count(), 1U), 1));
  const std::uint64_t count = records.size() > limit ? count_node_deletes(records) : 0;
  if (count <= limit) return {};
  Error error =
      make_error(ErrorCode::kRequestTooLarge,
                 "{} node deletes, for each of {} partitions, exceed "
                 "max_broadcast_deletes ({}); send at most {} per request",
                 count, catalog.get_partition_count(), settings.max_broadcast_deletes, limit);
  error.fields.push_back({"max_node_deletes", static_cast<std::int64_t>(limit)});
  return error;
}

bool is_schema_replaced(Epoch validated_version, const Catalog& catalog) {
  return catalog.load && catalog.load->has_replaced_schema &&
         validated_version < catalog.load->commit_epoch;
}

Status check_schema_is_current(std::string_view records, Epoch validated_version,
                               const Catalog& catalog) {
  if (validated_version >= catalog.version || records.empty() ||
      (!is_schema_replaced(validated_version, catalog) &&
       are_records_still_valid(records, catalog.schema))) {
    return {};
  }
  return Error{ErrorCode::kUnavailable,
               "the schema has changed since the events were validated; send them again",
               {{kStaleSchemaErrorField, static_cast<std::int64_t>(catalog.version.value)}}};
}

}  // namespace epochgraph
