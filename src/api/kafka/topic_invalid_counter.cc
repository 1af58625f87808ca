#include "api/kafka/topic_invalid_counter.h"

#include "api/kafka/batch_builder.h"

namespace epochgraph {

TopicInvalidCounter::TopicInvalidCounter(const SourceState& source,
                                         const std::vector<PartitionCursor>& cursors)
    : source_name_(source.name) {
  for (const PartitionCursor& cursor : cursors) {
    consecutive_count_ += cursor.trailing_invalid_count;
    has_only_invalid_messages_ &= cursor.has_only_invalid_messages();
  }
  const std::size_t partition_count = std::max(cursors.size(), source.progress.end_offsets.size());
  for (std::size_t partition = 0; partition < partition_count; ++partition)
    next_offsets_.push_back(
        get_start_offset(source.definition, source.binding, cursors, partition));
}

Status TopicInvalidCounter::count_committed_messages(const EpochTimeline& timeline,
                                                     const PartitionOffsets& end_offsets) {
  const PartitionOffsets positions =
      read_positions(timeline, source_name_, timeline.get_newest_epoch());
  next_offsets_.resize(std::max(next_offsets_.size(), positions.size()));
  const auto offset_count = static_cast<std::size_t>(compute_lag(next_offsets_, positions));
  std::size_t invalid_count = 0;
  for (std::size_t partition = 0; partition < positions.size(); ++partition) {
    if (positions[partition] <= next_offsets_[partition]) continue;
    invalid_count += count_invalid_messages(timeline, partition);
    next_offsets_[partition] = positions[partition];
  }
  // Skipped messages and transaction markers cannot be told from valid messages here.
  const std::size_t valid_count = offset_count - invalid_count;
  has_only_invalid_messages_ &= valid_count == 0;
  consecutive_count_ = valid_count == 0 ? consecutive_count_ + invalid_count : 0;
  excess_count_ = std::max(excess_count_ + invalid_count, valid_count) - valid_count;
  if (excess_count_ >= kExcessInvalidLimit)
    return make_invalid_count_error(excess_count_, last_description_);
  if (last_description_.empty() || compute_lag(next_offsets_, end_offsets) > 0 ||
      consecutive_count_ < get_trailing_invalid_limit(has_only_invalid_messages_)) {
    return {};
  }
  return make_invalid_count_error(consecutive_count_, last_description_);
}

std::size_t TopicInvalidCounter::count_invalid_messages(const EpochTimeline& timeline,
                                                        std::size_t partition) {
  const auto index = static_cast<std::int64_t>(partition);
  const std::int64_t offset = next_offsets_[partition];
  const auto entries = timeline.get_metadata().find_entries(
      make_quarantine_prefix(source_name_, index),
      offset == 0 ? "" : make_quarantine_key(source_name_, index, offset - 1));
  if (entries.empty()) return 0;
  if (const Result<QuarantinedMessage> message = decode_quarantined_message(entries.front().second))
    last_description_ = describe_invalid_message(partition, message->offset, message->cause);
  return static_cast<std::size_t>(std::ranges::distance(entries));
}

}  // namespace epochgraph
