#include "kafka/client/start_time.h"

#include "io/thread_runtime.h"
#include "kafka/client/gap_verifier.h"
#include "kafka/state/client_properties.h"

namespace epochgraph {
namespace {

// The search for the last earlier message starts this far back, and grows by this factor.
constexpr std::int64_t kSearchDistance = 16;
constexpr Duration kPollTimeout = 50ms;

// Of the offsets before a partition's start.
struct PrecedingRecords {
  bool has_message = false;
  std::optional<std::int64_t> missing_offset;  // The first without a record after the last message.
};

Result<PrecedingRecords> scan_records(KafkaClient& client, std::size_t partition,
                                      std::int64_t next_offset, std::int64_t start_offset,
                                      Duration timeout) {
  PrecedingRecords records;
  const MonotonicTime deadline = get_thread_runtime().get_time() + timeout;
  while (next_offset < start_offset) {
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
    if (record.kind == LogRecord::Kind::kMessage && record.offset < start_offset)
      records = {.has_message = true};
    next_offset = record.offset + (record.kind == LogRecord::Kind::kEndOfPartition ? 0 : 1);
  }
  return records;
}

Error make_start_refusal(std::size_t partition, std::string_view evidence) {
  return make_error(ErrorCode::kInvalidRequest,
                    "partition {} {} before the start's \"timestamp\", so the broker may have "
                    "deleted later ones; give a later time, offsets, or \"earliest\"",
                    partition, evidence);
}

// A removed record has no timestamp. It is known to be earlier only if an earlier message follows.
Status include_removed_offsets(const KafkaClientFactory& create_client, SourceDefinition definition,
                               const PartitionOffsets& earliest_offsets, Duration request_timeout,
                               PartitionOffsets& offsets) {
  divide_queue_limits(definition.properties, std::max<std::size_t>(offsets.size(), 1), 0);
  add_record_scan_properties(definition.properties);
  std::map<std::size_t, std::int64_t> first_offsets;  // Of the unresolved partitions' scans.
  for (std::size_t partition = 0; partition < offsets.size(); ++partition) {
    if (offsets[partition] > earliest_offsets[partition]) first_offsets[partition] = 0;
  }
  // Only a client's first scan of a partition shows every transaction marker.
  for (std::int64_t distance = kSearchDistance; !first_offsets.empty();
       distance *= kSearchDistance) {
    const auto client =
        create_client(definition, IsolationLevel::kReadUncommitted, request_timeout);
    RETURN_IF_ERROR(client);
    RETURN_IF_ERROR((*client)->fetch_partition_count());
    for (auto& [partition, offset] : first_offsets) {
      offset = std::max(earliest_offsets[partition], offsets[partition] - distance);
      RETURN_IF_ERROR((*client)->restart_record_scan(partition, offset));
    }
    for (const auto& [partition, first_offset] : std::exchange(first_offsets, {})) {
      const Result<PrecedingRecords> records =
          scan_records(**client, partition, first_offset, offsets[partition], 2 * request_timeout);
      RETURN_IF_ERROR(records);
      if (records->missing_offset && !definition.rules.allows_compaction()) {
        return make_start_refusal(partition,
                                  fmt::format("has no record at offset {}, after its last message",
                                              *records->missing_offset));
      }
      if (records->has_message) {
        offsets[partition] = records->missing_offset.value_or(offsets[partition]);
      } else if (first_offset > earliest_offsets[partition]) {
        first_offsets[partition] = first_offset;
      } else {
        offsets[partition] = first_offset;
      }
    }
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

}  // namespace epochgraph
