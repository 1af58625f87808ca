// Reads a topic through one librdkafka handle, and verifies that each partition continues the log
// to which the source's positions refer: the same topic, not truncated, and with no message
// removed. Threads: the reader's. After any error, destroy the session: librdkafka would continue
// behind a record batch that it cannot decode.
#pragma once

#include "kafka/client/fetch_sizer.h"
#include "kafka/client/gap_verifier.h"
#include "kafka/client/stall_detector.h"
#include "kafka/client/topic_entry.h"

namespace epochgraph {

class TopicSession {
 public:
  // Records what it learns about the topic in `binding`. The first three arguments outlive it.
  TopicSession(const KafkaClientFactory& create_client, const SourceDefinition& definition,
               TopicBinding& binding, absl::AnyInvocable<bool()> is_stopped,
               std::size_t min_fetch_share = 0)
      : create_client_(create_client),
        definition_(definition),
        binding_(binding),
        is_stopped_(std::move(is_stopped)),
        min_fetch_share_(min_fetch_share) {}

  // A session omits the partitions that have no leader at its start. Returns whether one of them
  // has a leader by now. Asks the brokers at most once a second.
  Result<bool> has_regained_leader();

  // If so, the session delivers nothing more, and the next one has to verify the logs again.
  bool has_reconnected() const { return fetch_client_->has_reconnected(); }
  // Fails if the session has stopped reading. Another client has just reported `end_offsets`.
  Status check_progress(StallDetector& detector, const PartitionOffsets& end_offsets);
  void set_catch_up_state(CatchUpState state) { catch_up_state_ = state; }

  // Starts every partition, and returns the first offset that each of them will deliver.
  Result<PartitionOffsets> start_partitions(const std::vector<PartitionCursor>& cursors);
  std::size_t get_partition_count() const { return partitions_.size(); }
  // Does not wait for messages. Destroy the result before the session.
  std::optional<TopicEntry> poll_entry(std::size_t partition);
  void wait_for_entries(Duration timeout);
  // Includes the partitions that were added since the start.
  Result<std::size_t> fetch_partition_count() { return lookup_client_->confirm_leaders(); }
  // True once every partition has delivered a new message or its end.
  bool is_verified() const;
  FetchVolume estimate_fetch_volume() const;
  bool can_fetch_more() const { return can_fetch_more_; }

 private:
  struct Partition {
    std::int64_t next_offset = 0;
    std::optional<PartitionAnchor> anchor;  // Present while it is being read again.
    std::int64_t first_fetch_offset = 0;
    std::optional<PartitionAnchor> preceding_anchor;  // Collected if there is no `anchor`.
    std::int64_t min_search_offset = 0;               // For `preceding_anchor`.
    std::int64_t skipped_end_offset = 0;  // The source has started here, and read nothing below.
    bool has_matched_anchor = false;
    bool is_verified = false;
    bool is_omitted = false;
    bool has_removed_message = false;  // Since its last end.
  };

  Result<TopicDescription> connect_clients();
  Status bind_identity(const TopicIdentity& identity);
  void resolve_earliest_offsets(const PartitionOffsets& current_offsets);
  std::int64_t get_start_offset(const std::vector<PartitionCursor>& cursors,
                                std::size_t partition) const;
  // Returns whether `entry` is new, as opposed to read again.
  Result<bool> verify_entry(TopicEntry& entry);
  Status verify_gap(const TopicEntry& entry);
  bool may_have_lost_tombstones() const;
  Status verify_repeated_entry(const TopicEntry& entry);
  bool has_diverged(std::size_t partition) const;
  Error diagnose_fetch_error(std::size_t partition, const KafkaMessage& message);
  Error record_divergence(std::size_t partition, std::string_view evidence);

  const KafkaClientFactory& create_client_;
  const SourceDefinition& definition_;
  TopicBinding& binding_;
  absl::AnyInvocable<bool()> is_stopped_;  // Until it moves to `gap_verifier_`.
  const std::size_t min_fetch_share_;
  CatchUpState catch_up_state_;
  bool can_fetch_more_ = false;
  std::uint64_t polled_count_ = 0;
  std::uint64_t polled_bytes_ = 0;
  std::optional<GapVerifier> gap_verifier_;
  std::unique_ptr<KafkaClient> fetch_client_;
  std::unique_ptr<KafkaClient> lookup_client_;  // Its requests never wait behind a fetch.
  std::vector<Partition> partitions_;
  MonotonicTime leader_refresh_time_;
  MonotonicTime leader_check_time_;
};

}  // namespace epochgraph
