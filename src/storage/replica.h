// One hosted partition: its graph, its position in the log and how much of it is on the disk.
// Threads: the main loop's, unless a function says otherwise. Other threads apply epochs to the
// partition, so it may be ahead of the position that is recorded here.
// Invariant: checkpoint epoch <= restart epoch <= durable epoch <= applied epoch.
#pragma once

#include <atomic>
#include <compare>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "rpc/log_messages.h"
#include "storage/partition_lock.h"

namespace epochgraph::storage {

// A boundary between two records of the server's WAL.
struct WalPosition {
  std::uint64_t next_index = 0;
  std::uint64_t byte_offset = 0;  // Counted from the first record that this run has read.
  auto operator<=>(const WalPosition&) const = default;
};

struct RetainedEpoch {
  EpochPosition position;
  WalPosition wal_position;  // The replica's later epochs are after it.
};

// What a Replica publishes to its readers. The partition has an epoch before it appears here, and
// keeps it until it has left this range and the readers' pins.
struct ReadableEpochs {
  std::atomic<Epoch> oldest_epoch;
  std::atomic<Epoch> durable_epoch;
  std::atomic<Epoch> applied_epoch;
  std::atomic<TimestampMs> applied_time = 0;  // Of `applied_epoch`, or of its successor.
  std::atomic<bool> is_serving = false;
  std::atomic<bool> is_disputed = false;
};

class Replica {
 public:
  // `partition` is at `start.position`, which is epoch 0 or a checkpoint on the disk.
  Replica(std::unique_ptr<Partition> partition, const RetainedEpoch& start);

  // Any thread may call these four.
  PartitionId get_id() const { return partition_->get_id(); }
  PartitionLock lock_partition() const { return {writer_mutex_, *partition_}; }
  // For a thread that holds the read latch or a PartitionLock, or has the only reference.
  Partition& get_partition() const { return *partition_; }
  const ReadableEpochs& get_readable_epochs() const { return readable_; }

  // The writer calls this after it has applied an epoch, and after maintenance.
  void publish_partition_state();
  // For the writer too. Also applies `limits` to the partition's caches.
  void publish_maintenance_needs(const MaintenanceLimits& limits);
  bool needs_maintenance() const { return needs_maintenance_; }
  bool needs_region() const { return needs_region_; }

  const EpochPosition& get_position() const { return history_.back().position; }
  Epoch get_applied_epoch() const { return get_position().epoch; }
  Epoch get_oldest_epoch() const { return history_.front().position.epoch; }
  Epoch get_durable_epoch() const;
  const RetainedEpoch& get_checkpoint() const { return checkpoint_; }
  std::uint64_t get_graph_bytes() const { return graph_bytes_; }
  // get_graph_bytes() when the checkpoint was written or loaded.
  std::uint64_t get_checkpoint_graph_bytes() const { return checkpoint_graph_bytes_; }
  // The greatest get_graph_bytes() after a retained epoch, which bounds the graph's part of any
  // checkpoint that the replica can write.
  std::uint64_t get_peak_graph_bytes() const { return graph_sizes_.front().second; }
  // 0 without a checkpoint.
  std::uint64_t get_checkpoint_file_bytes() const { return checkpoint_file_bytes_; }
  void set_checkpoint_file_bytes(std::uint64_t byte_count) { checkpoint_file_bytes_ = byte_count; }
  // The epoch time from the checkpoint, or from the first epoch if there is none, to `horizon`.
  TimestampMs get_checkpoint_age_ms(Epoch horizon) const;
  // The newest retained epoch that is at most `epoch`, or the oldest one if there is none.
  const RetainedEpoch& find_retained_epoch(Epoch epoch) const { return find_history_entry(epoch); }
  ReplicaProgress get_progress() const;
  // For the writer. True if `next_catalog` cuts over a split node whose fragment is not built. A
  // cutover waits only for a majority, and a replay or a catch-up waits for nobody.
  bool lacks_fragment(const Catalog& next_catalog) const;

  // Called after the partition has applied `epoch`. `has_changes` is false for an empty slice.
  void record_applied_epoch(const RetainedEpoch& epoch, TimestampMs timestamp,
                            std::uint64_t graph_bytes, bool has_changes);
  // Called when the replica has applied a live epoch.
  void record_apply_time(MonotonicTime arrival_time, MonotonicTime now);
  // The time since the previous call during which it was applying late epochs.
  Duration take_late_time() { return std::exchange(late_time_, {}); }
  // All WAL records before `synced_position` are durable.
  void record_wal_sync(WalPosition synced_position);
  void record_checkpoint(const RetainedEpoch& epoch);
  // Ends the reads of the epochs that are below `horizon` and below every EpochPin. The writer
  // frees them later.
  void release_epochs(Epoch horizon);
  // Releases and frees them, in a replica that no other thread uses.
  void advance_horizon(Epoch horizon);
  // True from the time that memory has grown by an eighth since maintenance was last idle until it
  // is idle again. A replay must then run maintenance before it applies more, or it
  // would accumulate garbage that the running node had collected.
  bool is_collection_overdue(const MaintenanceLimits& limits);

  // True once the replica has caught up with the closed epoch.
  bool is_serving() const { return readable_.is_serving; }
  void mark_serving() {
    if (!is_serving()) readable_.is_serving = true;
  }
  void mark_recovering() { readable_.is_serving = false; }
  // See DisputeNotice. It still applies epochs, but is neither read, copied nor checkpointed.
  bool is_disputed() const { return readable_.is_disputed; }
  void mark_disputed() { readable_.is_disputed = true; }
  // The peer from which the replica was copied, until the samples have covered it.
  std::optional<ServerId> get_copy_source() const { return copy_source_; }
  void set_copy_source(std::optional<ServerId> source) { copy_source_ = source; }
  // Called after each graph hash of a sample.
  void record_hashed_sample();
  // A dropped replica gets no further epoch or checkpoint. It has left the ReplicaSet, unless a
  // bulk load is about to replace it. It stays readable through its pins.
  bool is_dropped() const { return is_dropped_; }
  void mark_dropped() { is_dropped_ = true; }

 private:
  friend class EpochPin;

  struct HistoryEntry : RetainedEpoch {
    TimestampMs timestamp = 0;
  };
  struct UnsyncedChange {
    Epoch previous_epoch;
    WalPosition wal_position;
  };

  void publish_progress();
  std::uint64_t count_collectable_bytes() const;
  const HistoryEntry& find_history_entry(Epoch epoch) const;

  std::unique_ptr<Partition> partition_;
  ReadableEpochs readable_;
  alignas(kCacheLineAlignment) mutable WriterMutex writer_mutex_;
  // The writer publishes these four.
  std::atomic<std::uint64_t> graph_bytes_ = 0;
  std::atomic<Epoch> prepared_epoch_;
  std::atomic<bool> needs_maintenance_ = false;
  std::atomic<bool> needs_region_ = false;
  std::deque<HistoryEntry> history_;  // Never empty.
  std::deque<RetainedEpoch> unsynced_epochs_;
  std::deque<UnsyncedChange> unsynced_changes_;
  RetainedEpoch checkpoint_;
  std::uint64_t checkpoint_graph_bytes_ = 0;
  std::uint64_t checkpoint_file_bytes_ = 0;
  // The retained epochs whose graph is larger than that of every later one. Never empty.
  std::deque<std::pair<Epoch, std::uint64_t>> graph_sizes_;
  TimestampMs checkpoint_timestamp_ = 0;
  Epoch restart_epoch_;
  std::multiset<Epoch> pinned_epochs_;
  std::uint64_t collected_memory_bytes_ = 0;
  std::optional<ServerId> copy_source_;
  std::uint64_t hashed_sample_count_ = 0;
  MonotonicTime last_late_apply_time_;
  Duration late_time_{};
  bool is_collection_overdue_ = false;
  bool is_dropped_ = false;
};

using ReplicaPtr = std::shared_ptr<Replica>;

// Keeps a replica alive and one of its retained epochs readable. Only for the main loop.
class EpochPin {
 public:
  EpochPin(ReplicaPtr replica, Epoch epoch)
      : replica_(std::move(replica)), entry_(replica_->pinned_epochs_.insert(epoch)) {}
  EpochPin(EpochPin&&) noexcept = default;
  EpochPin& operator=(EpochPin&&) = delete;
  ~EpochPin() {
    if (replica_) replica_->pinned_epochs_.erase(entry_);
  }

  Replica& get_replica() const { return *replica_; }

 private:
  ReplicaPtr replica_;
  std::multiset<Epoch>::iterator entry_;
};

}  // namespace epochgraph::storage
