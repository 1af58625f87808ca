// What a gateway knows about the committed epochs from the horizon on: their timestamps, catalogs
// and stream positions, and the newest metadata.
//
// An epoch is *durable* once a sequencer reports that every partition has it. A restart can forget
// that, so a gateway treats it as closed only once a committed entry records it.
//
// Invariant: once has_history(), horizon <= closed epoch <= durable epoch <= newest epoch, and none
// decreases.
//
// Threads: one event loop's. A worker's timeline is a *mirror* of the main loop's, the *primary*.
// It shares the primary's catalogs and streams, and of the metadata it has only the restore record.
#pragma once

#include <absl/container/btree_set.h>

#include <boost/container/devector.hpp>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/freshness/source_watermark.h"
#include "gateway/query/query_types.h"
#include "rpc/gateway_messages.h"

namespace epochgraph {

struct TimelineEntry {
  Epoch epoch;
  TimestampMs timestamp = 0;
  CatalogPtr catalog;
  MonotonicTime receive_time;
  std::shared_ptr<const SourceWatermarks> watermarks;  // Not null.
  bool is_time_unconfirmed = false;                    // See kUnconfirmedTimeKey.
  bool is_empty = false;            // Changes no stream position, metadata or catalog.
  std::int64_t time_offset_ms = 0;  // See kUnconfirmedTimeKey.
};

struct StreamChange {
  Epoch epoch;
  std::uint64_t position = 0;
  MonotonicTime receive_time;
};

class EpochTimeline {
 public:
  // Ascending. Holds the last change at or below the horizon, and all later ones.
  // A std::deque would allocate 576 bytes for each idle stream.
  using StreamHistory = boost::container::devector<StreamChange>;
  using StreamMap = std::map<std::string, StreamHistory, std::less<>>;

  // Only the primary writes, so it may also read without a lock. The histories may extend beyond a
  // mirror's epochs at both ends. No stream is ever erased.
  class SharedStreams {
   public:
    std::shared_lock<std::shared_mutex> lock_for_reading() const;
    std::unique_lock<std::shared_mutex> lock_for_writing();

    StreamMap histories;

   private:
    // Held while waiting for mutex_, so that overlapping readers cannot starve the primary.
    mutable std::mutex admission_mutex_;
    mutable std::shared_mutex mutex_;
  };

  // The primary's state after an update.
  struct MirrorChanges {
    std::vector<TimelineEntry> new_entries;
    Epoch closed_epoch;
    Epoch horizon;
    std::shared_ptr<SharedStreams> streams;  // Another object if a base has replaced the history.
    std::string only_stream;
    std::optional<std::string> restore_record;
    std::shared_ptr<const ClusterHealth> health;
  };

  // Closing counts as stalled when a committed epoch has waited this long.
  static constexpr Duration kStallThreshold = 250ms;

  explicit EpochTimeline(CatalogPtr initial_catalog)
      : newest_catalog_(std::move(initial_catalog)) {}

  // Returns false, and changes nothing, if `update` does not continue the known history.
  bool apply_update(FeedUpdate update, MonotonicTime now);
  // For the primary, once it has history. Each entry is exported once, so every mirror must apply
  // every result, in order.
  MirrorChanges export_changes();
  void apply_mirror_changes(const MirrorChanges& changes, MonotonicTime now);
  // The primary keeps the positions from `horizon` on, the lowest horizon of its mirrors.
  void set_mirror_horizon(Epoch horizon) { mirror_horizon_ = horizon; }
  // For both, `epoch` may be newer than the history.
  void advance_closed_epoch(Epoch epoch);
  void advance_durable_epoch(Epoch epoch);

  bool has_history() const { return !entries_.empty(); }
  // Each is 0 without history.
  Epoch get_horizon() const { return has_history() ? entries_.front().epoch : Epoch(); }
  // The newest epoch that the log records as closed. Only it may be acknowledged.
  Epoch get_saved_epoch() const { return get_closed_epoch(); }
  Epoch get_closed_epoch() const { return has_history() ? get_closed_entry().epoch : Epoch(); }
  Epoch get_durable_epoch() const { return std::max(durable_epoch_, get_closed_epoch()); }
  Epoch get_newest_epoch() const { return has_history() ? entries_.back().epoch : Epoch(); }
  const CatalogPtr& get_newest_catalog() const { return newest_catalog_; }

  // Entries are valid until the next update.
  const TimelineEntry& get_closed_entry() const { return entries_[closed_index_]; }
  const TimelineEntry& get_newest_entry() const { return entries_.back(); }
  // The oldest entry at or after `epoch`, or nullptr.
  const TimelineEntry* find_entry_from(Epoch epoch) const;

  // The newest durable epoch with the same events as the closed one, whose age applies to both.
  Epoch find_last_equivalent_epoch() const;

  bool is_closing_stalled(MonotonicTime now) const;
  // Whether no epoch has been committed for several intervals, so that no close gets recorded.
  bool is_log_stalled(MonotonicTime now) const;
  const ClusterHealth& get_health() const { return *health_; }
  // Whether the sequencers report that no replica of `partition` has durably applied `epoch`.
  bool is_partition_stalled_below(PartitionId partition, Epoch epoch) const;

  // `epoch` is at least the horizon. A stream without events has the position 0.
  std::uint64_t get_position(std::string_view stream, Epoch epoch) const;
  std::vector<StreamSeq> list_positions(Epoch epoch) const;
  // The oldest known epoch that includes `position`; it may be below the horizon.
  std::optional<Epoch> find_epoch_with_position(std::string_view stream,
                                                std::uint64_t position) const;
  // The name of the stream if there is exactly one; otherwise empty.
  const std::string& get_only_stream() const { return only_stream_; }
  // This and list_recent_streams are only for the primary.
  const StreamMap& get_streams() const;
  // All streams if there are at most `max_count`; otherwise up to that many of those that advanced
  // last. Sorted by name. The work does not depend on the number of streams.
  std::vector<const StreamMap::value_type*> list_recent_streams(std::size_t max_count) const;
  // At the newest epoch.
  const MetadataTable& get_metadata() const { return metadata_; }

 private:
  void append_epoch(EpochSummary& summary, MonotonicTime now);
  void advance_horizon(Epoch horizon);
  void discard_expired_changes();

  std::deque<TimelineEntry> entries_;
  std::size_t closed_index_ = 0;
  Epoch durable_epoch_;
  CatalogPtr newest_catalog_;
  std::shared_ptr<SharedStreams> streams_ = std::make_shared<SharedStreams>();
  std::string only_stream_;
  MetadataTable metadata_;
  // The epoch and the stream of each change after the horizon, in epoch order.
  std::deque<std::pair<Epoch, StreamMap::iterator>> changes_;
  // The epoch of the last change and the name of each stream.
  absl::btree_set<std::pair<Epoch, std::string_view>> last_changes_;
  std::shared_ptr<const ClusterHealth> health_ = std::make_shared<ClusterHealth>();
  bool is_mirror_ = false;
  Epoch first_unexported_epoch_;
  std::optional<Epoch> mirror_horizon_;
};

// The position in `history` at `epoch`.
std::uint64_t get_position_at(const EpochTimeline::StreamHistory& history, Epoch epoch);

}  // namespace epochgraph
