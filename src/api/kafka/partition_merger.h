// Merges the partitions of a topic by message timestamp, so that a backlog is applied in the order
// in which a live consumer would have seen it. Each partition keeps its offset order. It does no
// I/O.
//
// A partition without a prefetched message may be at its end, or merely slow. So a message is
// released only by a sample of the end offsets that was requested after the message was known to
// exist, and once every partition has a prefetched message or has reached its sampled end.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/any_invocable.h>

#include <deque>

#include "api/kafka/delete_barrier.h"
#include "api/kafka/topic_entry.h"

namespace epochgraph {

class PartitionMerger {
 public:
  using EntryPoller = absl::AnyInvocable<std::optional<TopicEntry>(std::size_t partition)>;
  using AccessLister = absl::AnyInvocable<NodeAccesses(const TopicEntry& message)>;
  // Called once for each message; may set its cached_events. False positives are harmless.
  using DeleteDetector = absl::AnyInvocable<bool(TopicEntry& message)>;

  PartitionMerger(const PartitionOffsets& start_offsets, EntryPoller poll_entry,
                  AccessLister list_accesses, DeleteDetector may_delete_node);

  std::size_t get_partition_count() const { return partitions_.size(); }
  // Polls the partitions that had no entry.
  void poll_partitions();
  // Returns nothing if a partition has to be polled again, or if needs_end_offsets().
  std::optional<TopicEntry> pop_entry();
  // True if a partition has no entry, although it has not reached its sampled end.
  bool is_waiting() const { return is_waiting_; }
  // While set, the other partitions pass one for which the merger is waiting.
  void set_passes_stalled_partitions(bool passes) { passes_stalled_partitions_ = passes; }
  // True if the partition waits at what is probably an open transaction. Once add_unstable_entry
  // has reached its sampled end, the messages that commute with all of its own pass it.
  bool needs_unstable_entries(std::size_t partition) const;
  std::int64_t get_next_offset(std::size_t partition) const {
    return partitions_[partition].next_offset;
  }
  // `entry` is the next one that read_uncommitted returns for its partition.
  void add_unstable_entry(const TopicEntry& entry);
  // True if a sampled end is above its element of `end_offsets`, so the log was truncated.
  bool has_end_above(const PartitionOffsets& end_offsets) const;
  bool needs_end_offsets() const { return needs_end_offsets_; }
  // `end_offsets` were requested after the last call of any other method.
  void add_end_offsets(const PartitionOffsets& end_offsets);

 private:
  struct BufferedEntry {
    TopicEntry entry;
    NodeAccesses accesses;  // Only in the analyzed prefix.
  };
  struct Partition {
    std::deque<BufferedEntry> buffer;
    std::int64_t next_offset = 0;
    std::int64_t sampled_end = 0;
    std::int64_t released_end = 0;  // Messages below it existed before the newest sample.
    std::int64_t overdue_end = 0;   // Messages below it existed before the previous sample.
    // Each increase of `sampled_end` beyond the popped entries, and the number of its sample.
    std::deque<std::pair<std::int64_t, std::uint64_t>> end_samples;
    // The analyzed prefix of `buffer`, and how often it upserts each node.
    std::size_t analyzed_count = 0;
    absl::flat_hash_map<std::uint64_t, std::size_t> upsert_counts;
    std::size_t unknown_access_count = 0;  // The invalid messages in that prefix.
    bool has_popped_end = false;           // As its last entry.
    // These include the nodes of all messages from next_offset up to unstable_end.
    std::int64_t unstable_end = 0;
    absl::flat_hash_set<std::uint64_t> unstable_deletes;
    absl::flat_hash_set<std::uint64_t> unstable_upserts;
    bool has_unknown_accesses = false;

    bool is_stalled() const { return buffer.empty() && next_offset < sampled_end; }
    const TopicEntry& get_head() const { return buffer.front().entry; }
    bool is_head_released() const { return get_head().next_offset <= released_end; }
  };

  bool extend_buffer(std::size_t partition);
  std::optional<std::size_t> select_partition();
  bool commutes_with_stalled_partitions(const TopicEntry& message);
  std::optional<std::size_t> break_delete_tie(std::size_t default_partition);
  // Returns false if more messages with the head's timestamp may exist, but are not prefetched yet.
  bool analyze_equal_timestamps(std::size_t partition);

  std::vector<Partition> partitions_;
  EntryPoller poll_entry_;
  AccessLister list_accesses_;
  DeleteDetector may_delete_node_;
  std::uint64_t sample_count_ = 0;
  bool is_waiting_ = false;
  bool needs_end_offsets_ = false;
  bool passes_stalled_partitions_ = false;
};

}  // namespace epochgraph
