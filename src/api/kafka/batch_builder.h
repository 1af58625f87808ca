// Turns a topic's entries into one chain of batches for each partition. It quarantines isolated
// invalid messages, and halts where they are the rule. It does no I/O.
//
// Invalid messages are deferred until a valid one, many skipped ones or the partition's end
// follows. A halt therefore leaves the position before them, and they are read again once the
// schema is corrected.
#pragma once

#include <map>

#include "api/kafka/reader_channel.h"
#include "api/kafka/topic_entry.h"
#include "model/event_parser.h"

namespace epochgraph {

class BatchBuilder {
 public:
  // Advances `cursors`, which has an element for each partition. Both arguments outlive it.
  BatchBuilder(const SourceState& source, std::vector<PartitionCursor>& cursors);

  void add_valid_message(const TopicEntry& entry, const EventBatch& events);
  // For a tombstone without events, or a message that matches no entry of the mapping. It counts as
  // neither valid nor invalid, so it cannot hide that all relevant messages are invalid.
  void add_skipped_message(const TopicEntry& entry);
  // These two fail with kHaltCode.
  Status add_invalid_message(const TopicEntry& entry, const std::string& cause);
  Status add_end_of_partition(const TopicEntry& entry);

  std::map<std::size_t, PartitionBatch> take_batches() { return std::exchange(batches_, {}); }

 private:
  struct InvalidCounts {
    std::size_t consecutive_count = 0;
    std::size_t excess_count = 0;   // Of invalid over valid messages, in the worst suffix.
    std::string first_description;  // Of the consecutive ones.
  };
  struct Partition {
    InvalidCounts counts;
    std::optional<PartitionBatch> deferred;
    std::size_t skipped_count = 0;  // Since the last invalid message.
  };

  // Both quarantine the partition's deferred messages.
  PartitionBatch& advance_partition(std::size_t partition, std::int64_t next_offset,
                                    std::optional<PartitionAnchor> anchor);
  void quarantine_deferred_messages(std::size_t partition);
  // Applies `limit` to the partition's count, and to that of the whole topic.
  Status check_invalid_count(std::size_t partition, std::size_t InvalidCounts::* count,
                             std::size_t limit) const;

  const SourceState& source_;
  std::vector<PartitionCursor>& cursors_;
  std::vector<Partition> partitions_;
  InvalidCounts topic_counts_;
  bool has_only_invalid_messages_ = true;  // Since the start of the topic.
  std::map<std::size_t, PartitionBatch> batches_;
};

}  // namespace epochgraph
