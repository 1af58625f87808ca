// Decides whether an invalid message is quarantined or halts the source. It does no I/O.
//
// An invalid message is undecided until a valid one, many skipped ones or the end of its partition
// follows. Meanwhile the later entries of all partitions are held. A halt therefore leaves the
// positions at one point of the merged order, from which the order continues once the schema is
// corrected.
#pragma once

#include <deque>

#include "api/kafka/topic_entry.h"

namespace epochgraph {

// What one entry of the topic adds to its partition's batch.
struct PartitionStep {
  std::size_t partition = 0;
  std::int64_t next_offset = 0;
  std::optional<PartitionAnchor> anchor;  // Absent at the end of a partition.
  bool is_tombstone = false;
  bool may_delete_node = false;
  EventBatch events;
  std::optional<MetadataUpdate> quarantine_update;
  SavedInvalidCounts invalid_counts;  // After this entry.
  MessageOrder order;
  std::optional<std::uint64_t> key_hash;
  bool follows_removed_message = false;
  std::optional<SourceAnomaly> anomaly;

  std::size_t get_byte_count() const;
};

class InvalidMessageGate {
 public:
  // `cursors` has an element for each partition. `source` outlives the gate.
  InvalidMessageGate(const SourceState& source, const std::vector<PartitionCursor>& cursors);

  // Makes each quarantined message record its merge_offsets, which start at `start_offsets`.
  void track_merge_offsets(PartitionOffsets start_offsets) {
    merge_offsets_ = std::move(start_offsets);
  }
  // Gateways before cluster version 3 cannot decode them.
  void set_saves_merge_offsets(bool saves) { saves_merge_offsets_ = saves; }

  void add_valid_message(const TopicEntry& entry, EventBatch events);
  // For a tombstone without events, or a message that matches no entry of the mapping. It counts as
  // neither valid nor invalid, so it cannot hide that all relevant messages are invalid.
  void add_skipped_message(const TopicEntry& entry);
  // These two fail with kHaltCode, after which only pop_step may be called.
  Status add_invalid_message(const TopicEntry& entry, const std::string& cause);
  Status add_end_of_partition(const TopicEntry& entry);

  // Returns the steps in the order of their entries, up to the first undecided message.
  std::optional<PartitionStep> pop_step();

 private:
  struct Tally {
    InvalidCounts counts;
    std::string first_description;  // Of the consecutive invalid messages in this session.
  };
  struct Partition {
    Tally tally;
    std::int64_t decided_end = 0;   // The invalid messages below this offset are quarantined.
    std::size_t skipped_count = 0;  // Since the last invalid message.
  };

  PartitionStep& append_step(const TopicEntry& entry, EventBatch events = {},
                             std::optional<MetadataUpdate> quarantine_update = {});
  // Applies `limit` to the partition's count, and to that of the whole topic.
  Status check_invalid_count(std::size_t partition, std::uint64_t InvalidCounts::* count,
                             std::size_t limit) const;

  const SourceState& source_;
  std::vector<Partition> partitions_;
  Tally topic_tally_;
  std::uint64_t count_version_ = 0;
  bool has_only_invalid_messages_ = true;  // Since the start of the topic.
  std::deque<PartitionStep> steps_;
  std::size_t held_bytes_ = 0;
  PartitionOffsets merge_offsets_;
  bool saves_merge_offsets_ = false;
};

}  // namespace epochgraph
