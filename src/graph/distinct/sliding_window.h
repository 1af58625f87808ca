// The multiset of the keys of those rows of one list that pass a filter and are in a time window,
// at one epoch. A read moves it to its own epoch and window, so its cost follows the number of
// changed rows and not the length of the window. See journal/design/sliding-distinct-counts.md.
// Threads: readers share the partition's latch, and exclude each other with `mutex_`. The functions
// for the writer need that latch exclusively.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "graph/distinct/key_multiset.h"
#include "graph/distinct/window_shape.h"
#include "graph/partials/row_change_log.h"

namespace epochgraph::graph_internal {

class SlidingWindow {
 public:
  enum class Outcome : std::uint8_t { kCounted, kSuspended, kFailed };
  struct Request {
    const DistinctRead& read;
    const std::deque<Tombstone>& tombstones;     // All from `first_epoch` and the horizon on.
    std::span<const DistinctKey> excluded_keys;  // Of rows that match the read, but do not count.
    std::size_t max_byte_count;
    // How often this count has moved the window. Other reads may move it back between two steps.
    int& move_count;
  };

  // It receives the changes of all epochs after `first_epoch`. The first count builds the multiset.
  SlidingWindow(const DistinctRead& read, Epoch first_epoch)
      : shape_(read), first_epoch_(first_epoch) {}

  const WindowShape& get_shape() const { return shape_; }
  bool has_multiset() const { return phase_ == Phase::kBuilding || is_built(); }
  bool is_built() const { return phase_ == Phase::kBuilt; }
  // True once the window has proved too large or too slow. Every count then fails.
  bool is_abandoned() const { return phase_ == Phase::kAbandoned; }
  std::size_t get_byte_count() const { return byte_count_.load(std::memory_order_relaxed); }

  // Sets `result` if it returns kCounted. All suspended counts share their progress.
  Outcome count_keys(const Request& request, WorkBudget& budget, std::uint64_t& result);

  // For the writer: `row` replaces the live row `old_row`. Either may be null.
  void record_change(Store& store, const NodeRecord& record, const EdgeRowView* old_row,
                     const EdgeRowView* row);

 private:
  enum class Phase : std::uint8_t { kRecording, kBuilding, kBuilt, kAbandoned };
  struct Change {
    UndoPosition position;
    std::int64_t time;  // kNoTime for null.
    DistinctKey key;
    DistinctKey neighbor;
    std::int32_t difference;
    // Set if the shape has a condition, which only a read can evaluate.
    std::unique_ptr<RowChange> row;

    std::size_t measure_bytes() const {
      return sizeof(Change) + (row ? sizeof(RowChange) + row->encoded_row.size() : 0);
    }
  };
  struct Update {
    DistinctKey key;
    std::int32_t difference;
  };
  // What the multiset holds, or has held.
  struct Version {
    Epoch epoch;
    UndoPosition end;  // Of `epoch`.
    CellRange window;
    std::uint64_t update_count;  // The number of updates before it, trimmed ones included.
  };
  // Rows that must still enter or leave the multiset, for it to match `current_`.
  struct PendingScan {
    CellFilter times;
    std::int32_t difference;
    EdgeKey position = kMinEdgeKey;
  };

  Outcome move_to_read(const Request& request, WorkBudget& budget);
  void clear_multiset();
  void abandon_window();
  void begin_build(const DistinctRead& read);
  void begin_shift(const DistinctRead& read);
  // Returns true if none is left.
  bool run_pending_scans(const DistinctRead& read, WorkBudget& budget);
  // Returns to the newest version that is not after the read's epoch. False if there is none.
  bool roll_back(const DistinctRead& read, WorkBudget& budget);
  // Applies some epochs, up to that of the read. These two return false if that takes too long.
  bool roll_forward(const Request& request, WorkBudget& budget);
  bool scan_neighbor(const DistinctRead& read, const EpochState& state, const NodeKey& neighbor,
                     std::int32_t difference, WorkBudget& budget);
  void update_count(const DistinctKey& key, std::int64_t difference);
  // Updates the count of each of `keys_`, and empties that.
  void commit_keys(std::int32_t difference, WorkBudget& budget);
  // Appends `current_` to the history, and trims that.
  void save_version(const DistinctRead& read);
  void trim_changes(UndoPosition start);
  void update_byte_count();

  const WindowShape shape_;
  const Epoch first_epoch_;
  std::atomic<Phase> phase_ = Phase::kRecording;
  std::atomic<std::size_t> byte_count_ = 0;

  std::mutex mutex_;
  bool is_moving_ = false;  // Stays set after an exception, which may leave any state behind.
  KeyMultiset multiset_;
  std::set<std::uint16_t> dependencies_;  // See EdgeCondition::dependencies.
  std::optional<Version> current_;
  std::vector<PendingScan> pending_scans_;
  // Of rows of any time that pass the filter, by position. A delete of a neighbor is none.
  std::deque<Change> changes_;
  std::size_t change_byte_count_ = 0;
  UndoPosition changes_start_ = kBeforeAll;  // The changes before it are trimmed.
  std::deque<Version> history_;
  std::deque<Update> updates_;  // Since the first version of `history_`.
  std::uint64_t update_count_ = 0;
  DistinctKeys keys_;
};

}  // namespace epochgraph::graph_internal
