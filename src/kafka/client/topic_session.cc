#include "kafka/client/topic_session.h"

#include <algorithm>

#include "base/defect.h"
#include "io/thread_runtime.h"
#include "kafka/state/client_properties.h"

namespace epochgraph {
namespace {

using Kind = TopicEntry::Kind;

// The search for an anchor starts this far before a position, to pass transaction markers.
constexpr std::int64_t kAnchorSearchDistance = 64;
// Behind aborted transactions, it is repeated with a larger distance.
constexpr std::int64_t kAnchorSearchGrowthFactor = 16;
constexpr std::uint64_t kRecordHeaderBytes = 16;
// In TopicBinding::earliest_offsets, for a partition that has had no leader since the first
// contact.
constexpr std::int64_t kUnresolvedOffset = -1;
// A leader that is cut off from its controller reports no error, and no successor.
constexpr Duration kLeaderRefreshInterval = 1s;

// Takes the buffer of a `message` of the kind kMessage.
TopicEntry convert_message(std::size_t partition, KafkaMessage& message) {
  if (message.kind != KafkaMessage::Kind::kMessage) {
    const bool is_end = message.kind == KafkaMessage::Kind::kEndOfPartition;
    return {is_end ? Kind::kEndOfPartition : Kind::kError, partition, message.offset};
  }
  return {.partition = partition,
          .next_offset = message.offset + 1,
          .timestamp = message.timestamp,
          .value = message.value,
          .key = message.key,
          .headers = message.headers,
          .anchor = {message.offset, message.leader_epoch,
                     compute_fingerprint(message.timestamp, message.value.value_or(""))},
          .buffer = std::move(message.buffer)};
}

}  // namespace

Result<TopicDescription> TopicSession::connect_clients() {
  Result<std::unique_ptr<KafkaClient>> client =
      create_client_(definition_, IsolationLevel::kReadCommitted, kKafkaRequestTimeout);
  RETURN_IF_ERROR(client);
  lookup_client_ = *std::move(client);
  lookup_client_->trust_in_sync_sets();
  lookup_client_->skip_leaderless_partitions();
  const Result<std::size_t> partition_count = lookup_client_->confirm_leaders();
  RETURN_IF_ERROR(partition_count);
  SourceDefinition definition = definition_;
  can_fetch_more_ = divide_queue_limits(
      definition.properties, std::max<std::size_t>(*partition_count, 1), min_fetch_share_);
  gap_verifier_.emplace(create_client_, definition, std::move(is_stopped_));
  client = create_client_(definition, IsolationLevel::kReadCommitted, kKafkaRequestTimeout);
  RETURN_IF_ERROR(client);
  fetch_client_ = *std::move(client);
  fetch_client_->trust_in_sync_sets();
  fetch_client_->skip_leaderless_partitions();
  // A deposed leader would refuse the saved offsets, as if the log were truncated.
  RETURN_IF_ERROR(fetch_client_->confirm_leaders());
  return fetch_client_->describe_topic();
}

Status TopicSession::bind_identity(const TopicIdentity& identity) {
  RETURN_IF_ERROR(compare_identities(definition_.topic, binding_.identity, identity));
  RETURN_IF_ERROR(compare_identities(definition_.topic, definition_.expected_identity, identity));
  binding_.identity = identity;
  return {};
}

void TopicSession::resolve_earliest_offsets(const PartitionOffsets& current_offsets) {
  if (!binding_.earliest_offsets)
    binding_.earliest_offsets.emplace(current_offsets.size(), kUnresolvedOffset);
  PartitionOffsets& offsets = *binding_.earliest_offsets;
  for (std::size_t index = 0; index < std::min(offsets.size(), current_offsets.size()); ++index) {
    if (offsets[index] == kUnresolvedOffset && !lookup_client_->is_leaderless(index))
      offsets[index] = current_offsets[index];
  }
}

// A partition that was empty or absent at the first contact needs every offset from 0.
std::int64_t TopicSession::get_start_offset(const std::vector<PartitionCursor>& cursors,
                                            std::size_t partition) const {
  return std::max(
      {partition < cursors.size() ? cursors[partition].position : 0,
       get_offset(definition_.start_offsets, partition),
       binding_.earliest_offsets ? get_offset(*binding_.earliest_offsets, partition) : 0});
}

Result<PartitionOffsets> TopicSession::start_partitions(
    const std::vector<PartitionCursor>& cursors) {
  const Result<TopicDescription> topic = connect_clients();
  RETURN_IF_ERROR(topic);
  RETURN_IF_ERROR(bind_identity(topic->identity));
  std::optional<LogDivergence>& divergence = binding_.divergence;
  if (divergence && get_start_offset(cursors, divergence->partition) != divergence->offset)
    divergence.reset();
  const Result<PartitionOffsets> earliest_offsets =
      lookup_client_->fetch_offsets(LogBoundary::kEarliest, topic->partition_count);
  RETURN_IF_ERROR(earliest_offsets);
  resolve_earliest_offsets(*earliest_offsets);

  PartitionOffsets start_offsets;
  for (std::size_t index = 0; index < topic->partition_count; ++index) {
    const std::int64_t offset = start_offsets.emplace_back(get_start_offset(cursors, index));
    if (lookup_client_->is_leaderless(index) || fetch_client_->is_leaderless(index)) {
      partitions_.push_back({.next_offset = offset, .is_omitted = true});
      continue;
    }
    std::optional<PartitionAnchor> anchor;
    if (index < cursors.size()) anchor = cursors[index].find_anchor(offset);
    if (anchor && (anchor->offset < (*earliest_offsets)[index] || anchor->offset >= offset))
      anchor.reset();
    // Only the anchor can show that an earlier verdict came from a deposed leader.
    if (divergence && has_diverged(index) && !(anchor && anchor->is_last))
      return Error{kHaltCode, divergence->cause};
    const std::int64_t search_offset =
        std::min(offset, std::max(offset - kAnchorSearchDistance, (*earliest_offsets)[index]));
    partitions_.push_back({offset, anchor, anchor ? anchor->offset : search_offset});
    partitions_.back().skipped_end_offset = get_start_offset({}, index);
    partitions_.back().min_search_offset = (*earliest_offsets)[index];
    RETURN_IF_ERROR(fetch_client_->start_partition(index, partitions_.back().first_fetch_offset));
    if (anchor)
      RETURN_IF_ERROR(fetch_client_->seek_partition(index, anchor->offset, anchor->leader_epoch));
  }
  return start_offsets;
}

std::optional<TopicEntry> TopicSession::poll_entry(std::size_t partition) {
  if (partitions_[partition].is_omitted) return std::nullopt;
  while (true) {
    std::optional<KafkaMessage> message = fetch_client_->poll_message(partition);
    // The next session compares the ids, and names them.
    if (fetch_client_->has_identity_changed()) {
      return TopicEntry{.kind = Kind::kError,
                        .partition = partition,
                        .status = make_error(ErrorCode::kUnavailable,
                                             "the topic id or the cluster id has changed")};
    }
    if (!message || has_reconnected()) return std::nullopt;
    ++polled_count_;
    polled_bytes_ +=
        kRecordHeaderBytes + message->key.value_or("").size() + message->value.value_or("").size();
    TopicEntry entry = convert_message(partition, *message);
    const Result<bool> is_new = entry.kind == Kind::kError
                                    ? diagnose_fetch_error(partition, *message)
                                    : verify_entry(entry);
    if (!is_new)
      return TopicEntry{.kind = Kind::kError, .partition = partition, .status = is_new.get_error()};
    if (*is_new) return entry;
  }
}

bool TopicSession::has_diverged(std::size_t partition) const {
  return binding_.divergence && binding_.divergence->partition == partition;
}

Result<bool> TopicSession::verify_entry(TopicEntry& entry) {
  Partition& partition = partitions_[entry.partition];
  const std::int64_t offset = entry.get_offset();
  if (offset < partition.next_offset) {
    RETURN_IF_ERROR(verify_repeated_entry(entry));
    return false;
  }
  if (binding_.divergence && has_diverged(entry.partition)) {
    if (!partition.has_matched_anchor) return Error{kHaltCode, binding_.divergence->cause};
    binding_.divergence.reset();
  }
  if (entry.kind == Kind::kEndOfPartition && !partition.is_verified && !partition.anchor &&
      !partition.preceding_anchor && partition.first_fetch_offset > partition.min_search_offset) {
    const std::int64_t distance = partition.next_offset - partition.first_fetch_offset;
    partition.first_fetch_offset = std::max(
        partition.min_search_offset, partition.next_offset - kAnchorSearchGrowthFactor * distance);
    RETURN_IF_ERROR(
        fetch_client_->seek_partition(entry.partition, partition.first_fetch_offset, -1));
    return false;
  }
  if (offset > partition.next_offset) RETURN_IF_ERROR(verify_gap(entry));
  entry.preceding_anchor = partition.preceding_anchor;
  partition = {
      .next_offset = entry.next_offset,
      .first_fetch_offset = entry.next_offset,
      .is_verified = true,
      .has_removed_message = partition.has_removed_message && entry.kind == Kind::kMessage};
  return true;
}

Status TopicSession::verify_gap(const TopicEntry& entry) {
  Partition& partition = partitions_[entry.partition];
  if (!gap_verifier_ || is_defect_injected(Defect::kPassOffsetGap)) return {};
  if (partition.has_removed_message && !may_have_lost_tombstones()) return {};
  RETURN_IF_ERROR(gap_verifier_->prepare_scans(entry.partition, partition.next_offset, [&] {
    std::map<std::size_t, std::int64_t> next_offsets;
    for (std::size_t index = 0; index < partitions_.size(); ++index) {
      if (!partitions_[index].is_omitted) next_offsets[index] = partitions_[index].next_offset;
    }
    return next_offsets;
  }));
  Status status = gap_verifier_->verify_gap(partition.next_offset, entry);
  if (status || status.get_error().code != kHaltCode || !definition_.rules.allows_compaction())
    return status;
  if (may_have_lost_tombstones()) {
    return make_expired_tombstone_halt({entry.partition, partition.next_offset},
                                       gap_verifier_->get_tombstone_retention_ms());
  }
  partition.has_removed_message = true;
  return {};
}

// Any other record that compaction removes has a successor.
bool TopicSession::may_have_lost_tombstones() const {
  if (definition_.rules.ignores_tombstones) return false;
  const auto& [caught_up_time, min_retention_ms] = catch_up_state_;
  return !caught_up_time || !gap_verifier_ || min_retention_ms == 0 ||
         get_thread_runtime().get_wall_time() / 1ms - *caught_up_time >=
             std::min(min_retention_ms, gap_verifier_->get_tombstone_retention_ms());
}

// Between its last anchor and the position, the source has read no other message.
Status TopicSession::verify_repeated_entry(const TopicEntry& entry) {
  Partition& partition = partitions_[entry.partition];
  const bool is_end = entry.kind == Kind::kEndOfPartition;
  if (partition.is_verified) {
    if (is_end) return {};
    return make_error(ErrorCode::kUnavailable, "partition {} returned offset {} after offset {}",
                      entry.partition, entry.anchor.offset, partition.next_offset - 1);
  }
  const std::optional<PartitionAnchor>& anchor = partition.anchor;
  if (!anchor) {
    if (!is_end) {
      partition.preceding_anchor = entry.anchor;
      return {};
    }
    // The seek passes the messages of an open transaction.
    if (partition.preceding_anchor) partition.preceding_anchor->is_last = false;
    // The leader decides whether the start offset is past its log, or only past a lagging end.
    return fetch_client_->seek_partition(entry.partition, partition.next_offset, -1);
  }
  const bool is_at_anchor = entry.get_offset() == anchor->offset;
  if (is_end) {
    // The anchor was truncated, or a new leader's high watermark lags. Its epoch decides.
    if (!is_at_anchor) return {};
    return fetch_client_->seek_partition(entry.partition, anchor->offset + 1, anchor->leader_epoch);
  }
  if (is_at_anchor && entry.anchor.fingerprint == anchor->fingerprint) {
    partition.has_matched_anchor = entry.anchor.leader_epoch == anchor->leader_epoch;
    return {};
  }
  if (!is_at_anchor && !anchor->is_last) return {};
  // Release 0.3.0 has saved anchors with `is_last` below an open transaction.
  if (partition.has_matched_anchor && entry.get_offset() < partition.skipped_end_offset) return {};
  return record_divergence(
      entry.partition, fmt::format("the message at offset {} is not the one that the source read",
                                   entry.anchor.offset));
}

Error TopicSession::diagnose_fetch_error(std::size_t partition, const KafkaMessage& message) {
  Error error = make_error(ErrorCode::kUnavailable, "cannot read partition {}: {}", partition,
                           sanitize_broker_text(message.error_text));
  // The batch has passed its checksum, so a retry would fail in the same way.
  if (message.kind == KafkaMessage::Kind::kBadCompression) {
    return make_error(kHaltCode,
                      "{}; if the batch at offset {} is larger than the property "
                      "receive.message.max.bytes after decompression, raise that",
                      error.message, message.offset);
  }
  if (message.kind != KafkaMessage::Kind::kOffsetOutOfRange) return error;
  const Partition& state = partitions_[partition];
  const Result<std::int64_t> earliest_offset =
      lookup_client_->fetch_offset(LogBoundary::kEarliest, partition);
  RETURN_IF_ERROR(earliest_offset);
  if (state.next_offset < *earliest_offset) {
    return make_error(kHaltCode,
                      "the broker has deleted offset {} of partition {}; its earliest offset is {}",
                      state.next_offset, partition, *earliest_offset);
  }
  if (state.first_fetch_offset < *earliest_offset) return error;
  const Result<std::int64_t> end_offset =
      lookup_client_->fetch_offset(LogBoundary::kEnd, partition);
  return record_divergence(
      partition,
      end_offset ? fmt::format("the partition now ends at offset {}", *end_offset) : error.message);
}

// This holds even once the partition has grown past the offset: its messages are other ones.
Error TopicSession::record_divergence(std::size_t partition, std::string_view evidence) {
  const std::int64_t offset = partitions_[partition].next_offset;
  Error error = make_error(
      kHaltCode,
      "the log of partition {} does not lead to offset {} ({}): it was truncated, as by an unclean "
      "leader election, or re-created, or the start offset is wrong",
      partition, offset, evidence);
  binding_.divergence = {partition, offset, error.message};
  return error;
}

void TopicSession::wait_for_entries(Duration timeout) {
  if (const auto now = get_thread_runtime().get_time();
      now - leader_refresh_time_ >= kLeaderRefreshInterval) {
    leader_refresh_time_ = now;
    fetch_client_->refresh_leaders();
  }
  fetch_client_->poll_events();
  lookup_client_->poll_events();
  fetch_client_->wait_for_messages(timeout);
}

Result<bool> TopicSession::has_regained_leader() {
  const auto now = get_thread_runtime().get_time();
  if (now - leader_check_time_ < kLeaderRefreshInterval) return false;
  leader_check_time_ = now;
  if (std::ranges::none_of(partitions_, &Partition::is_omitted)) return false;
  RETURN_IF_ERROR(lookup_client_->confirm_leaders());
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    if (partitions_[index].is_omitted && !lookup_client_->is_leaderless(index)) return true;
  }
  return false;
}

Status TopicSession::check_progress(StallDetector& detector, const PartitionOffsets& end_offsets) {
  if (fetch_client_->is_disconnected())
    return make_error(ErrorCode::kUnavailable,
                      "the reader has lost its connections to the brokers");
  std::vector<PartitionProgress> progress;
  for (const Partition& partition : partitions_)
    progress.push_back({partition.next_offset, fetch_client_->get_fetched_bytes(progress.size())});
  return detector.check_progress(
      progress, end_offsets,
      [&] { return lookup_client_->fetch_offsets(LogBoundary::kEnd, partitions_.size()); },
      get_thread_runtime().get_time());
}

FetchVolume TopicSession::estimate_fetch_volume() const {
  if (polled_count_ == 0) return {};
  FetchVolume volume = fetch_client_->get_fetch_volume();
  volume.message_bytes =
      polled_bytes_ + polled_bytes_ / polled_count_ * fetch_client_->count_prefetched_entries();
  volume.partition_count = partitions_.size();
  return volume;
}

bool TopicSession::is_verified() const {
  return std::ranges::all_of(partitions_, &Partition::is_verified);
}

}  // namespace epochgraph
