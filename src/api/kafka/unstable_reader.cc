#include "api/kafka/unstable_reader.h"

#include "api/kafka/topic_session.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxEntriesPerPoll = 4096;

}  // namespace

UnstableReader::UnstableReader(SourceDefinition definition) : definition_(std::move(definition)) {
  definition_.properties["queued.min.messages"] = std::to_string(kMaxEntriesPerPoll);
}

Result<bool> UnstableReader::read_blocked_partitions(PartitionMerger& merger) {
  bool has_progress = false;
  for (std::size_t partition = 0; partition < merger.get_partition_count(); ++partition) {
    if (!merger.needs_unstable_entries(partition)) continue;
    if (!client_) {
      auto client = KafkaClient::create_client(definition_, IsolationLevel::kReadUncommitted);
      RETURN_IF_ERROR(client);
      client_ = *std::move(client);
      RETURN_IF_ERROR(client_->confirm_leaders());
    }
    if (started_partitions_.insert(partition).second)
      RETURN_IF_ERROR(client_->start_partition(partition, merger.get_next_offset(partition)));
    for (std::size_t count = 0; count < kMaxEntriesPerPoll; ++count) {
      KafkaMessage message = client_->poll_message(partition);
      if (!message) break;
      const TopicEntry entry = convert_message(partition, std::move(message));
      if (entry.kind == TopicEntry::Kind::kError) {
        return make_error(ErrorCode::kUnavailable, "cannot read partition {}: {}", partition,
                          sanitize_broker_text(rd_kafka_message_errstr(entry.message.get())));
      }
      merger.add_unstable_entry(entry);
      has_progress = true;
    }
  }
  if (client_) client_->poll_events();
  return has_progress;
}

}  // namespace epochgraph
