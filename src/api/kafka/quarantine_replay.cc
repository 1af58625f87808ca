#include "api/kafka/quarantine_replay.h"

#include <algorithm>
#include <numeric>

namespace epochgraph {
namespace {

constexpr std::size_t kMaxReplayBatchBytes = 256 << 10;
constexpr std::size_t kMaxEntriesPerPoll = 1024;
constexpr Duration kPollTimeout = 5ms;

struct ValidMessage {
  std::int64_t rank = 0;  // In the merged order.
  std::size_t partition = 0;
  std::string key;
  std::string records;
  PartitionOffsets merge_offsets;
  TimestampMs timestamp = 0;
};

}  // namespace

QuarantineReplay::QuarantineReplay(SourceState source, const ReplayRequest& request,
                                   std::size_t partition_count,
                                   absl::AnyInvocable<bool()> is_stopped)
    : source_(std::move(source)),
      stream_position_(request.stream_position),
      other_position_sum_(request.other_position_sum),
      request_positions_(request.positions),
      next_offsets_(partition_count, std::numeric_limits<std::int64_t>::max()),
      min_positions_(partition_count),
      session_(source_.definition, source_.binding, std::move(is_stopped)) {
  source_.definition.start_offsets.clear();
  source_.definition.allows_compaction = false;
  source_.binding = {source_.binding.identity, PartitionOffsets()};
  std::vector<ValidMessage> messages;
  std::map<std::int32_t, std::int64_t> ranks;
  for (const std::string& record : request.records) {
    Result<QuarantinedMessage> message = decode_quarantined_message(record);
    if (!message) continue;
    quarantined_offsets_.emplace(message->partition, message->offset);
    PartitionOffsets& offsets = message->merge_offsets;
    Result<EventBatch> events = parse_event_message(message->value, request.catalog->schema);
    if (!events || offsets.empty() || !message->mapping_inputs ||
        message->other_position_sum != other_position_sum_ + request.skip_count)
      continue;
    // A failover may have set the other partitions back.
    std::int64_t& rank = ranks[message->partition];
    rank = std::max(rank, std::reduce(offsets.begin(), offsets.end()));
    messages.push_back({rank, static_cast<std::size_t>(message->partition),
                        make_quarantine_key(source_.name, message->partition, message->offset),
                        std::move(events->records), std::move(offsets),
                        message->mapping_inputs->timestamp});
  }
  std::ranges::stable_sort(messages, {}, &ValidMessage::rank);
  for (ValidMessage& message : messages) {
    for (std::size_t partition = 0; partition < partition_count; ++partition) {
      const std::int64_t offset = get_offset(message.merge_offsets, partition);
      next_offsets_[partition] = std::min(next_offsets_[partition], offset);
      min_positions_[partition] = std::max(min_positions_[partition], offset);
    }
    late_keys_.push_back(std::move(message.key));
    late_messages_.add_late_message(message.partition, std::move(message.records),
                                    std::move(message.merge_offsets), request.catalog->schema,
                                    message.timestamp);
  }
}

Status QuarantineReplay::start_session() {
  std::vector<PartitionCursor> cursors;
  for (const std::int64_t offset : next_offsets_) cursors.push_back({offset});
  const Result<PartitionOffsets> start_offsets = session_.start_partitions(cursors);
  RETURN_IF_ERROR(start_offsets);
  if (start_offsets->size() < next_offsets_.size())
    return make_error(ErrorCode::kUnavailable, "the brokers report too few partitions");
  is_started_ = true;
  return {};
}

Result<bool> QuarantineReplay::scan_entry(std::size_t partition, std::int64_t position,
                                          const Schema& schema) {
  auto unapplied = unapplied_entries_.extract(partition);
  std::optional<TopicEntry> entry =
      unapplied ? std::move(unapplied.mapped()) : session_.poll_entry(partition);
  if (!entry) return false;
  RETURN_IF_ERROR(entry->status);
  if (entry->kind == TopicEntry::Kind::kMessage && entry->next_offset > position) {
    next_offsets_[partition] = entry->anchor.offset;
    unapplied_entries_.emplace(partition, *std::move(entry));
    return false;
  }
  next_offsets_[partition] = entry->next_offset;
  const std::int64_t offset = entry->anchor.offset;
  if (!entry->value || quarantined_offsets_.contains({partition, offset})) return true;
  const Result<EventBatch> events = parse_event_message(*entry->value, schema);
  if (events)
    late_messages_.add_applied_message(partition, offset, events->records, entry->timestamp);
  // A newer invalid message has been quarantined since the request.
  if (!events && offset < get_offset(request_positions_, partition)) {
    return make_error(kHaltCode, "the message at offset {} of partition {} was mapped or skipped",
                      offset, partition);
  }
  return true;
}

Result<bool> QuarantineReplay::scan_topic(const std::vector<PartitionCursor>& cursors,
                                          const Schema& schema, Duration duration) {
  if (late_keys_.empty()) return true;
  if (!is_started_) RETURN_IF_ERROR(start_session());
  const auto deadline = std::chrono::steady_clock::now() + duration;
  do {
    bool is_complete = true;
    bool has_progress = false;
    for (std::size_t partition = 0; partition < next_offsets_.size(); ++partition) {
      const std::int64_t position = cursors[partition].position;
      for (std::size_t count = 0; count < kMaxEntriesPerPoll && next_offsets_[partition] < position;
           ++count) {
        const Result<bool> has_entry = scan_entry(partition, position, schema);
        RETURN_IF_ERROR(has_entry);
        if (!*has_entry) break;
        has_progress = true;
      }
      is_complete &= next_offsets_[partition] >= position && position >= min_positions_[partition];
    }
    if (is_complete) return true;
    session_.wait_for_entries(has_progress ? Duration() : kPollTimeout);
  } while (std::chrono::steady_clock::now() < deadline);
  return false;
}

std::vector<PartitionBatch> QuarantineReplay::build_batches() const {
  std::vector<PartitionBatch> batches;
  std::int64_t position = stream_position_;
  std::size_t byte_count = kMaxReplayBatchBytes;
  for (std::size_t index = 0; index < late_keys_.size(); ++index) {
    const std::optional<std::string> records = late_messages_.build_records(index);
    if (!records) continue;
    if (byte_count >= kMaxReplayBatchBytes) {
      batches.push_back({.previous_position = position,
                         .is_replay = true,
                         .other_position_sum = other_position_sum_});
      byte_count = 0;
    }
    byte_count += records->size() + late_keys_[index].size();
    batches.back().next_offset = ++position;
    batches.back().records += *records;
    batches.back().quarantine_updates.push_back({late_keys_[index]});
  }
  return batches;
}

}  // namespace epochgraph
