// Applies the quarantined messages that a schema change has made valid, for a source without a
// mapping. It reads the topic again from the oldest of them up to the source's positions, to learn
// which of their effects later messages have overwritten.
// Threads: the reader's. After any error, destroy it.
#pragma once

#include <set>

#include "api/kafka/late_messages.h"
#include "api/kafka/reader_channel.h"
#include "api/kafka/topic_session.h"

namespace epochgraph {

class QuarantineReplay {
 public:
  QuarantineReplay(SourceState source, const ReplayRequest& request, std::size_t partition_count,
                   absl::AnyInvocable<bool()> is_stopped);

  // Reads for about `duration`, and returns whether it has reached `cursors`. `schema` covers every
  // applied message. Fails with kHaltCode if the topic no longer shows what the source has applied.
  Result<bool> scan_topic(const std::vector<PartitionCursor>& cursors, const Schema& schema,
                          Duration duration);
  // Each batch removes its messages from the quarantine. Submit them once scan_topic has returned
  // true, after every batch up to its `cursors` and before any other.
  std::vector<PartitionBatch> build_batches() const;

 private:
  Status start_session();
  // Returns whether it has consumed an entry.
  Result<bool> scan_entry(std::size_t partition, std::int64_t position, const Schema& schema);

  SourceState source_;
  const std::int64_t stream_position_;
  const std::uint64_t other_position_sum_;
  const PartitionOffsets request_positions_;
  LateMessages late_messages_;
  std::vector<std::string> late_keys_;  // Indexed like `late_messages_`.
  std::set<std::pair<std::size_t, std::int64_t>> quarantined_offsets_;
  PartitionOffsets next_offsets_;
  PartitionOffsets min_positions_;  // Every message below these precedes a late one.
  TopicSession session_;
  bool is_started_ = false;
  std::map<std::size_t, TopicEntry> unapplied_entries_;  // Read ahead of the source.
};

}  // namespace epochgraph
