#include "api/kafka/partition_merger.h"

#include <algorithm>

namespace epochgraph {
namespace {

constexpr std::size_t kMaxLookaheadCount = 16'384;
constexpr std::size_t kMaxUnstableNodeCount = 100'000;

}  // namespace

PartitionMerger::PartitionMerger(const PartitionOffsets& start_offsets, EntryPoller poll_entry,
                                 AccessLister list_accesses, DeleteDetector may_delete_node)
    : partitions_(start_offsets.size()),
      poll_entry_(std::move(poll_entry)),
      list_accesses_(std::move(list_accesses)),
      may_delete_node_(std::move(may_delete_node)) {
  for (std::size_t index = 0; index < partitions_.size(); ++index)
    partitions_[index].next_offset = start_offsets[index];
}

void PartitionMerger::poll_partitions() {
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    if (partitions_[index].buffer.empty()) extend_buffer(index);
  }
}

bool PartitionMerger::extend_buffer(std::size_t partition) {
  std::optional<TopicEntry> entry = poll_entry_(partition);
  if (!entry) return false;
  entry->may_delete_node = partitions_.size() > 1 && entry->kind == TopicEntry::Kind::kMessage &&
                           may_delete_node_(*entry);
  partitions_[partition].buffer.push_back({*std::move(entry)});
  return true;
}

void PartitionMerger::add_end_offsets(const PartitionOffsets& end_offsets) {
  needs_end_offsets_ = false;
  ++sample_count_;
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    Partition& partition = partitions_[index];
    partition.overdue_end = partition.released_end;
    partition.released_end =
        std::max(partition.sampled_end,
                 partition.buffer.empty() ? 0 : partition.buffer.back().entry.next_offset);
    partition.sampled_end = std::max(partition.released_end, end_offsets.at(index));
    if (partition.end_samples.empty() || partition.end_samples.back().first < partition.sampled_end)
      partition.end_samples.emplace_back(partition.sampled_end, sample_count_);
  }
}

bool PartitionMerger::has_end_above(const PartitionOffsets& end_offsets) const {
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    if (partitions_[index].sampled_end > end_offsets.at(index)) return true;
  }
  return false;
}

bool PartitionMerger::needs_unstable_entries(std::size_t partition) const {
  const Partition& state = partitions_[partition];
  return state.is_stalled() && state.has_popped_end && state.unstable_end < state.sampled_end &&
         state.unstable_deletes.size() + state.unstable_upserts.size() < kMaxUnstableNodeCount;
}

void PartitionMerger::add_unstable_entry(const TopicEntry& entry) {
  Partition& partition = partitions_[entry.partition];
  if (entry.next_offset <= partition.next_offset) return;
  partition.unstable_end = std::max(partition.unstable_end, entry.next_offset);
  if (entry.kind != TopicEntry::Kind::kMessage) return;
  const NodeAccesses accesses = list_accesses_(entry);
  partition.unstable_deletes.insert(accesses.deleted.begin(), accesses.deleted.end());
  partition.unstable_upserts.insert(accesses.upserted.begin(), accesses.upserted.end());
  partition.has_unknown_accesses |= accesses.is_unknown;
}

bool PartitionMerger::commutes_with_stalled_partitions(const TopicEntry& message) {
  const NodeAccesses accesses = list_accesses_(message);
  const auto intersects = [](const auto& nodes, const auto& table) {
    return std::ranges::any_of(nodes, [&](std::uint64_t node) { return table.contains(node); });
  };
  return std::ranges::none_of(partitions_, [&](const Partition& partition) {
    return partition.is_stalled() && (accesses.is_unknown || partition.has_unknown_accesses ||
                                      intersects(accesses.deleted, partition.unstable_upserts) ||
                                      intersects(accesses.upserted, partition.unstable_deletes));
  });
}

std::optional<TopicEntry> PartitionMerger::pop_entry() {
  const std::optional<std::size_t> index = select_partition();
  if (!index) return std::nullopt;
  Partition& partition = partitions_[*index];
  if (partition.analyzed_count > 0) {
    --partition.analyzed_count;
    if (partition.buffer.front().accesses.is_unknown) --partition.unknown_access_count;
    for (const std::uint64_t node : partition.buffer.front().accesses.upserted) {
      if (--partition.upsert_counts[node] == 0) partition.upsert_counts.erase(node);
    }
  }
  TopicEntry entry = std::move(partition.buffer.front().entry);
  partition.buffer.pop_front();
  partition.next_offset = entry.next_offset;
  partition.has_popped_end = entry.kind == TopicEntry::Kind::kEndOfPartition;
  if (partition.unstable_end > 0 && partition.next_offset >= partition.unstable_end) {
    partition.unstable_deletes.clear();
    partition.unstable_upserts.clear();
    partition.has_unknown_accesses = false;
  }
  auto& end_samples = partition.end_samples;
  while (!end_samples.empty() && end_samples.front().first < entry.next_offset)
    end_samples.pop_front();
  entry.order.visible_sample = end_samples.empty() ? 0 : end_samples.front().second;
  entry.order.release_sample = sample_count_;
  if (partition.buffer.empty() && entry.status) extend_buffer(*index);
  return entry;
}

std::optional<std::size_t> PartitionMerger::select_partition() {
  // Among equal timestamps, node deletes come last.
  const auto keep_earlier = [&](std::optional<std::size_t>& earliest, std::size_t candidate) {
    const auto get_key = [&](std::size_t index) {
      const TopicEntry& head = partitions_[index].get_head();
      return std::pair(head.timestamp, head.may_delete_node);
    };
    if (!earliest || get_key(candidate) < get_key(*earliest)) earliest = candidate;
  };
  std::optional<std::size_t> earliest;
  std::optional<std::size_t> earliest_released;
  is_waiting_ = false;
  bool has_overdue_message = false;
  bool has_unknown_messages = false;
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    const Partition& partition = partitions_[index];
    if (partition.buffer.empty()) {
      is_waiting_ |= partition.is_stalled();
      has_unknown_messages |=
          partition.is_stalled() && partition.unstable_end < partition.sampled_end;
      continue;
    }
    if (partition.get_head().kind != TopicEntry::Kind::kMessage || partitions_.size() == 1)
      return index;
    keep_earlier(earliest, index);
    if (partition.is_head_released()) keep_earlier(earliest_released, index);
    has_overdue_message |= partition.get_head().next_offset <= partition.overdue_end;
  }
  // Every unreleased message was appended after an overdue one, whatever their timestamps say. So a
  // timestamp in the future does not starve its partition.
  std::optional<std::size_t> selected = has_overdue_message ? earliest_released : earliest;
  if ((has_unknown_messages && !passes_stalled_partitions_) || !selected) return std::nullopt;
  if (partitions_[*selected].get_head().may_delete_node) selected = break_delete_tie(*selected);
  if (selected && is_waiting_ && !passes_stalled_partitions_ &&
      !commutes_with_stalled_partitions(partitions_[*selected].get_head()))
    return std::nullopt;
  needs_end_offsets_ = selected && !partitions_[*selected].is_head_released();
  return needs_end_offsets_ ? std::nullopt : selected;
}

// A producer sends many messages in one millisecond. If several partitions are at a node delete
// with the same timestamp, selects one whose node no other partition upserts with that timestamp.
// Among those, it prefers one with an invalid message, which may upsert any node when replayed.
std::optional<std::size_t> PartitionMerger::break_delete_tie(std::size_t default_partition) {
  const TimestampMs timestamp = partitions_[default_partition].get_head().timestamp;
  absl::InlinedVector<std::size_t, 32> tied;
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    if (!partitions_[index].buffer.empty() && partitions_[index].get_head().timestamp == timestamp)
      tied.push_back(index);
  }
  if (tied.size() == 1) return default_partition;
  for (const std::size_t index : tied) {
    if (!analyze_equal_timestamps(index)) return std::nullopt;
  }
  std::ranges::stable_partition(
      tied, [&](std::size_t index) { return partitions_[index].unknown_access_count > 0; });
  for (const std::size_t index : tied) {
    const auto is_upserted_elsewhere = [&](std::uint64_t node) {
      return std::ranges::any_of(tied, [&](std::size_t other) {
        return other != index && partitions_[other].upsert_counts.contains(node);
      });
    };
    if (std::ranges::none_of(partitions_[index].buffer.front().accesses.deleted,
                             is_upserted_elsewhere))
      return index;
  }
  return default_partition;
}

bool PartitionMerger::analyze_equal_timestamps(std::size_t partition) {
  Partition& state = partitions_[partition];
  while (state.analyzed_count < kMaxLookaheadCount) {
    if (state.analyzed_count == state.buffer.size() && !extend_buffer(partition))
      return state.buffer.back().entry.next_offset >= state.sampled_end;
    BufferedEntry& next = state.buffer[state.analyzed_count];
    if (next.entry.kind != TopicEntry::Kind::kMessage ||
        next.entry.timestamp != state.get_head().timestamp)
      break;
    next.accesses = list_accesses_(next.entry);
    for (const std::uint64_t node : next.accesses.upserted) ++state.upsert_counts[node];
    if (next.accesses.is_unknown) ++state.unknown_access_count;
    ++state.analyzed_count;
  }
  return true;
}

}  // namespace epochgraph
