// Turns the entries of a topic into one chain of batches for each partition. It does no I/O.
#pragma once

#include <map>
#include <span>

#include "kafka/client/topic_entry.h"
#include "kafka/reader/reader_channel.h"
#include "model/event_parser.h"

namespace epochgraph {

class BatchBuilder {
 public:
  // Advances `cursors`, which has an element for each partition and outlives the builder.
  explicit BatchBuilder(std::vector<PartitionCursor>& cursors) : cursors_(cursors) {}

  void add_message(const TopicEntry& message, const EventBatch& events,
                   std::span<const std::size_t> matched_entries = {});
  void add_skipped_message(const TopicEntry& message, ErrorCode code);
  // The offsets from the position of `partition` up to `next_offset` hold no message to apply.
  void advance_position(std::size_t partition, std::int64_t next_offset);

  // Of the batches that were not taken yet.
  std::size_t get_record_bytes() const { return record_bytes_; }
  std::uint64_t get_node_delete_count() const { return node_delete_count_; }
  std::map<std::size_t, PartitionBatch> take_batches();

 private:
  PartitionBatch& extend_batch(std::size_t partition, std::int64_t next_offset,
                               const std::optional<PartitionAnchor>& anchor);

  std::vector<PartitionCursor>& cursors_;
  std::map<std::size_t, PartitionBatch> batches_;
  std::size_t record_bytes_ = 0;
  std::uint64_t node_delete_count_ = 0;
};

}  // namespace epochgraph
