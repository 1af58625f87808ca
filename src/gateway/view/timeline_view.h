// What one event loop knows about the committed epochs from the horizon on: their timestamps,
// catalogs and stream positions. It shares all of these with the other loops.
//
// An epoch is *durable* once a sequencer reports that every partition has it. A restart can forget
// that, so a gateway treats it as closed only once a committed entry records it.
//
// Invariant: once has_history(), horizon <= closed epoch <= durable epoch <= newest epoch, and none
// decreases.
//
// Threads: one event loop's.
#pragma once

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
#include "gateway/view/timeline_entries.h"
#include "rpc/gateway_messages.h"

namespace epochgraph {

struct QuerySetTable;

struct StreamChange {
  Epoch epoch;
  std::uint64_t position = 0;
  MonotonicTime receive_time;
};

// Ascending. Holds the last change at or below the horizon, and all later ones.
// A std::deque would allocate 576 bytes for each idle stream.
using StreamHistory = boost::container::devector<StreamChange>;
using StreamHistories = std::map<std::string, StreamHistory, std::less<>>;

// The position in `history` at `epoch`.
std::uint64_t get_position_at(const StreamHistory& history, Epoch epoch);

// Only the EpochTimeline writes, so it may also read without a lock. The histories may extend
// beyond a view's epochs at both ends. No stream is ever erased.
class SharedStreams {
 public:
  std::shared_lock<std::shared_mutex> lock_for_reading() const;
  std::unique_lock<std::shared_mutex> lock_for_writing();

  StreamHistories histories;
  std::size_t name_bytes = 0;  // The total size of their keys.

 private:
  // Held while waiting for mutex_, so that overlapping readers cannot starve the writer.
  mutable std::mutex admission_mutex_;
  mutable std::shared_mutex mutex_;
};

// The EpochTimeline's state after an update.
struct TimelineChanges {
  TimelineEntries new_entries;
  Epoch closed_epoch;
  Epoch horizon;
  std::shared_ptr<const SharedStreams> streams;  // Another object after each new base.
  std::string only_stream;
  std::optional<std::string> restore_record;
  std::shared_ptr<const ClusterHealth> health;
  std::shared_ptr<const QuerySetTable> query_sets;
};

class TimelineView {
 public:
  // Closing counts as stalled when a committed epoch has waited this long.
  static constexpr Duration kStallThreshold = 250ms;

  explicit TimelineView(CatalogPtr initial_catalog) : newest_catalog_(std::move(initial_catalog)) {}

  void apply_changes(const TimelineChanges& changes);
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

  // The newest durable epoch with the events of the closed one and nearly its time. Its age applies
  // to both.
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
  // The number of streams and the total size of their names, which bound every such list.
  std::pair<std::size_t, std::size_t> measure_streams() const;
  // The oldest known epoch that includes `position`; it may be below the horizon.
  std::optional<Epoch> find_epoch_with_position(std::string_view stream,
                                                std::uint64_t position) const;
  // The name of the stream if there is exactly one; otherwise empty.
  const std::string& get_only_stream() const { return only_stream_; }
  // The value of kRestoreRecordKey at the newest epoch.
  const std::optional<std::string>& get_restore_record() const { return restore_record_; }
  // At the newest epoch. May be null.
  const std::shared_ptr<const QuerySetTable>& get_query_sets() const { return query_sets_; }

 private:
  friend class EpochTimeline;

  void advance_horizon(Epoch horizon);

  TimelineEntries entries_;
  std::size_t closed_index_ = 0;
  Epoch durable_epoch_;
  CatalogPtr newest_catalog_;
  std::shared_ptr<const SharedStreams> streams_ = std::make_shared<SharedStreams>();
  std::string only_stream_;
  std::optional<std::string> restore_record_;
  std::shared_ptr<const QuerySetTable> query_sets_;
  std::shared_ptr<const ClusterHealth> health_ = std::make_shared<ClusterHealth>();
};

}  // namespace epochgraph
