// Finds out whether offsets at which a read_committed consumer got no message still hold a record.
// librdkafka hides transaction markers and aborted messages, so their offsets look like those that
// compaction has removed. This class reads them again, with read_uncommitted.
// Threads: the reader's. After any error but kHaltCode, destroy it.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "kafka/client/topic_entry.h"

namespace epochgraph {

// For a client that calls restart_record_scan.
void add_record_scan_properties(ClientProperties& properties);

class GapVerifier {
 public:
  // `definition` has the prefetch limits of one partition. `create_client` outlives the verifier.
  GapVerifier(const KafkaClientFactory& create_client, SourceDefinition definition,
              absl::AnyInvocable<bool()> is_stopped);

  // Call before verify_gap, with the session's next offset of each partition that it reads. Starts
  // the other partitions' scans together if they are not running, or are far behind. A later start
  // would wait for the running fetch.
  Status prepare_scans(std::size_t gap_partition, std::int64_t gap_offset,
                       absl::FunctionRef<std::map<std::size_t, std::int64_t>()> list_next_offsets);
  // Succeeds if each offset from `first_offset` up to that of `next_entry` holds a transaction
  // marker or an aborted message. Fails with kHaltCode if one holds nothing. Blocks.
  Status verify_gap(std::int64_t first_offset, const TopicEntry& next_entry);
  // The topic's delete.retention.ms as of the last verify_gap, or Kafka's default if it is unknown.
  std::int64_t get_tombstone_retention_ms() const { return tombstone_retention_ms_; }

 private:
  struct GapScan {
    std::optional<std::int64_t> missing_offset;
    bool has_messages = false;
  };

  Status connect_client();
  std::int64_t count_unscanned_offsets(std::size_t partition, std::int64_t end_offset) const;
  Result<GapScan> restart_scan(std::int64_t first_offset, const TopicEntry& next_entry);
  // Continues the partition's current read, which has not passed `first_offset`.
  Result<GapScan> scan_gap(std::int64_t first_offset, const TopicEntry& next_entry);
  Result<LogRecord> wait_for_record(std::size_t partition);
  Status update_cleanup_policy();
  bool may_be_compacted() const;

  const KafkaClientFactory& create_client_;
  SourceDefinition definition_;
  absl::AnyInvocable<bool()> is_stopped_;
  std::unique_ptr<KafkaClient> client_;               // Created at the first gap.
  std::map<std::size_t, std::int64_t> next_offsets_;  // Of the partitions that are being read.
  std::optional<std::string> cleanup_policy_;         // Absent without the permission to read it.
  std::int64_t tombstone_retention_ms_ = 0;
  MonotonicTime cleanup_policy_expiry_;
};

}  // namespace epochgraph
