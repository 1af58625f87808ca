// Applies the limits on invalid messages to a whole topic that has several consumers, none of which
// sees all messages. It compares the committed positions with the quarantine, and does no I/O.
#pragma once

#include "api/kafka/source_records.h"

namespace epochgraph {

class TopicInvalidCounter {
 public:
  // Counts the messages from `cursors` on.
  TopicInvalidCounter(const SourceState& source, const std::vector<PartitionCursor>& cursors);

  // Adds the messages that were committed since the last call. Fails with kHaltCode.
  Status count_committed_messages(const EpochTimeline& timeline,
                                  const PartitionOffsets& end_offsets);

 private:
  std::size_t count_invalid_messages(const EpochTimeline& timeline, std::size_t partition);

  const std::string source_name_;
  PartitionOffsets next_offsets_;
  std::size_t consecutive_count_ = 0;
  std::size_t excess_count_ = 0;
  bool has_only_invalid_messages_ = true;
  std::string last_description_;  // Empty until this object has counted an invalid message.
};

}  // namespace epochgraph
