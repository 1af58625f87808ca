#include "kafka/client/start_time.h"

#include "io/thread_runtime.h"
#include "kafka/client/gap_verifier.h"
#include "kafka/state/client_properties.h"

namespace epochgraph {
namespace {

// The search for the last earlier message starts this far back, and grows by this factor.
constexpr std::int64_t kSearchDistance = 16;
constexpr Duration kPollTimeout = 50ms;

// Of consecutive offsets of a partition.
struct ScannedRecords {
  std::optional<TimestampMs> last_message_time;
  std::optional<std::int64_t> missing_offset;  // The first without a record after the last message.
};

enum class ScanExtent : std::uint8_t { kAllOffsets, kUntilMessageOrGap };

Result<ScannedRecords> scan_records(KafkaClient& client, std::size_t partition,
                                    std::int64_t next_offset, std::int64_t end_offset,
                                    ScanExtent extent, Duration timeout) {
  ScannedRecords records;
  const MonotonicTime deadline = get_thread_runtime().get_time() + timeout;
  while (next_offset < end_offset) {
    const Result<std::optional<LogRecord>> polled = client.poll_record(partition, kPollTimeout);
    RETURN_IF_ERROR(polled);
    if (!*polled) {
      if (get_thread_runtime().get_time() < deadline) continue;
      return make_error(ErrorCode::kUnavailable, "cannot read offset {} of partition {}: timed out",
                        next_offset, partition);
    }
    const LogRecord& record = **polled;
    if (record.offset > next_offset && !records.missing_offset)
      records.missing_offset = next_offset;
    if (extent == ScanExtent::kUntilMessageOrGap && records.missing_offset) break;
    if (record.kind == LogRecord::Kind::kMessage && record.offset < end_offset)
      records = {.last_message_time = record.timestamp};
    if (extent == ScanExtent::kUntilMessageOrGap && records.last_message_time) break;
    next_offset = record.offset + (record.kind == LogRecord::Kind::kEndOfPartition ? 0 : 1);
  }
  return records;
}

// Only a client's first scan of a partition shows every transaction marker, so each call creates
// a client.
Result<std::map<std::size_t, ScannedRecords>> scan_partitions(
    const KafkaClientFactory& create_client, SourceDefinition definition,
    const std::map<std::size_t, std::int64_t>& first_offsets, const PartitionOffsets& end_offsets,
    ScanExtent extent, Duration request_timeout) {
  divide_queue_limits(definition.properties, std::max<std::size_t>(end_offsets.size(), 1), 0);
  add_record_scan_properties(definition.properties);
  const auto client = create_client(definition, IsolationLevel::kReadUncommitted, request_timeout);
  RETURN_IF_ERROR(client);
  RETURN_IF_ERROR((*client)->fetch_partition_count());
  for (const auto& [partition, offset] : first_offsets)
    RETURN_IF_ERROR((*client)->restart_record_scan(partition, offset));
  std::map<std::size_t, ScannedRecords> scans;
  for (const auto& [partition, offset] : first_offsets) {
    const Result<ScannedRecords> records = scan_records(
        **client, partition, offset, end_offsets[partition], extent, 2 * request_timeout);
    RETURN_IF_ERROR(records);
    scans[partition] = *records;
  }
  return scans;
}

// Reads each partition back from `offsets` to its last earlier message, or to its earliest offset.
Result<std::vector<ScannedRecords>> scan_preceding_records(const KafkaClientFactory& create_client,
                                                           const SourceDefinition& definition,
                                                           const PartitionOffsets& earliest_offsets,
                                                           const PartitionOffsets& offsets,
                                                           Duration request_timeout) {
  std::vector<ScannedRecords> preceding_records(offsets.size());
  std::map<std::size_t, std::int64_t> first_offsets;  // Of the unresolved partitions' scans.
  for (std::size_t partition = 0; partition < offsets.size(); ++partition) {
    if (offsets[partition] > earliest_offsets[partition]) first_offsets[partition] = 0;
  }
  for (std::int64_t distance = kSearchDistance; !first_offsets.empty();
       distance *= kSearchDistance) {
    for (auto& [partition, offset] : first_offsets)
      offset = std::max(earliest_offsets[partition], offsets[partition] - distance);
    const auto scans = scan_partitions(create_client, definition, first_offsets, offsets,
                                       ScanExtent::kAllOffsets, request_timeout);
    RETURN_IF_ERROR(scans);
    for (const auto& [partition, records] : *scans) {
      preceding_records[partition] = records;
      if (records.last_message_time || first_offsets[partition] == earliest_offsets[partition])
        first_offsets.erase(partition);
    }
  }
  return preceding_records;
}

Error make_start_refusal(std::size_t partition, std::string_view evidence) {
  return make_error(ErrorCode::kInvalidRequest,
                    "partition {} {} before the start's \"timestamp\", so the broker may have "
                    "deleted later ones; give a later time, offsets, or \"earliest\"",
                    partition, evidence);
}

// A removed record has no timestamp. It is known to be earlier only if an earlier message follows.
Status include_removed_offsets(const KafkaClientFactory& create_client,
                               const SourceDefinition& definition,
                               const PartitionOffsets& earliest_offsets, Duration request_timeout,
                               PartitionOffsets& offsets) {
  const Result<std::vector<ScannedRecords>> scans =
      scan_preceding_records(create_client, definition, earliest_offsets, offsets, request_timeout);
  RETURN_IF_ERROR(scans);
  for (std::size_t partition = 0; partition < offsets.size(); ++partition) {
    const ScannedRecords& records = (*scans)[partition];
    if (records.missing_offset && !definition.rules.allows_compaction()) {
      return make_start_refusal(partition,
                                fmt::format("has no record at offset {}, after its last message",
                                            *records.missing_offset));
    }
    offsets[partition] = records.last_message_time
                             ? records.missing_offset.value_or(offsets[partition])
                             : std::min(offsets[partition], earliest_offsets[partition]);
  }
  return {};
}

}  // namespace

Result<PartitionOffsets> resolve_start_time(const KafkaClientFactory& create_client,
                                            KafkaClient& client, const SourceDefinition& definition,
                                            const PartitionOffsets& end_offsets,
                                            Duration request_timeout) {
  Result<PartitionOffsets> offsets =
      client.find_offsets_at(definition.start_time.value(), end_offsets.size());
  RETURN_IF_ERROR(offsets);
  const Result<PartitionOffsets> earliest_offsets =
      client.fetch_offsets(LogBoundary::kEarliest, end_offsets.size());
  RETURN_IF_ERROR(earliest_offsets);
  for (std::size_t partition = 0; partition < end_offsets.size(); ++partition) {
    std::int64_t& offset = (*offsets)[partition];
    if (offset < 0 || offset > end_offsets[partition]) offset = end_offsets[partition];
  }
  RETURN_IF_ERROR(include_removed_offsets(create_client, definition, *earliest_offsets,
                                          request_timeout, *offsets));
  for (std::size_t partition = 0; partition < end_offsets.size(); ++partition) {
    if ((*offsets)[partition] > 0 && (*offsets)[partition] <= (*earliest_offsets)[partition])
      return make_start_refusal(partition, "retains no message");
  }
  return offsets;
}

Result<TimestampMs> find_min_start_time(const KafkaClientFactory& create_client,
                                        KafkaClient& client, const SourceDefinition& definition,
                                        const PartitionOffsets& end_offsets, TimestampMs max_time,
                                        Duration request_timeout) {
  const PartitionOffsets& offsets = definition.start_offsets;
  GRAPH_CHECK(offsets.size() == end_offsets.size(), "{} start offsets for {} partitions",
              offsets.size(), end_offsets.size());
  std::map<std::size_t, std::int64_t> first_offsets;
  for (std::size_t partition = 0; partition < offsets.size(); ++partition) {
    if (offsets[partition] < end_offsets[partition]) first_offsets[partition] = offsets[partition];
  }
  if (first_offsets.empty()) return max_time;
  const Result<PartitionOffsets> earliest_offsets =
      client.fetch_offsets(LogBoundary::kEarliest, offsets.size());
  RETURN_IF_ERROR(earliest_offsets);
  for (const auto& [partition, offset] : first_offsets) {
    if (offset < (*earliest_offsets)[partition]) return kUnknownStartTime;
  }
  const auto scans = scan_partitions(create_client, definition, first_offsets, end_offsets,
                                     ScanExtent::kUntilMessageOrGap, request_timeout);
  RETURN_IF_ERROR(scans);
  // The message before the start may be much older, so it counts only if the first one is removed.
  PartitionOffsets missing_offsets(offsets.size());
  for (const auto& [partition, records] : *scans)
    missing_offsets[partition] = records.missing_offset.value_or(0);
  const Result<std::vector<ScannedRecords>> preceding_scans = scan_preceding_records(
      create_client, definition, *earliest_offsets, missing_offsets, request_timeout);
  RETURN_IF_ERROR(preceding_scans);
  TimestampMs time = max_time;
  for (const auto& [partition, records] : *scans) {
    time = std::min(
        time, records.missing_offset
                  ? (*preceding_scans)[partition].last_message_time.value_or(kUnknownStartTime)
                  : records.last_message_time.value_or(max_time));
  }
  return std::max(time, kUnknownStartTime);
}

}  // namespace epochgraph
