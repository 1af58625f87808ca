// The multiset of the keys of those rows of one list that pass a filter and are in a time window,
// at one epoch. A read moves it to its own epoch and window, with the list's RowChangeLog, so its
// cost follows the number of changed rows and not the length of the window. The reads of a much
// older epoch, such as the closed one in a stall, move a fork of the multiset instead. See
// journal/design/sliding-distinct-counts.md. Threads: readers share the partition's latch, and
// exclude each other with `mutex_`.
#pragma once

#include <atomic>
#include <mutex>

#include "graph/distinct/key_multiset_fork.h"
#include "graph/distinct/window_shape.h"
#include "graph/partials/warming_schedule.h"

namespace epochgraph::graph_internal {

class RowChangeLog;

class SlidingWindow {
 public:
  enum class Outcome : std::uint8_t { kCounted, kSuspended, kFailed };
  struct Request {
    const DistinctRead& read;
    std::span<const DistinctKey> excluded_keys;  // Of rows that match the read, but do not count.
    std::size_t max_byte_count;
    // How often this count has moved the window. Other reads may move it back between two steps.
    int& move_count;
    // Between the log positions of the fork and of the read, after this count's last step.
    std::uint64_t& fork_distance;
  };

  // It serves the epochs from `first_epoch` on. The first count builds the multiset.
  SlidingWindow(const DistinctRead& read, Epoch first_epoch)
      : shape_(read), first_epoch_(first_epoch) {}

  const WindowShape& get_shape() const { return shape_; }
  bool has_multiset() const { return phase_ == Phase::kBuilding || is_built(); }
  bool is_built() const { return phase_ == Phase::kBuilt; }
  // True once the window has proved too large or too slow. Every count then fails.
  bool is_abandoned() const { return phase_ == Phase::kAbandoned; }
  // True if that was for its size.
  bool is_oversized() const { return is_oversized_; }
  std::size_t get_byte_count() const { return byte_count_.load(std::memory_order_relaxed); }

  // Sets `result` if it returns kCounted, except for a BackgroundBuild. All suspended counts share
  // their progress.
  Outcome count_keys(const Request& request, WorkBudget& budget, std::uint64_t& result);
  // Makes the list log its changes until the horizon passes the applied epoch.
  static void retain_changes(const DistinctRead& read);

 private:
  enum class Phase : std::uint8_t { kRecording, kBuilding, kBuilt, kAbandoned };
  // Rows that must still enter or leave the multiset, for it to match its Version.
  struct PendingScan {
    CellFilter times;
    std::int32_t difference;
    EdgeKey position = kMinEdgeKey;
  };
  // What the multiset or its fork holds.
  struct Version {
    // True if the sweep has purged no row that it has or must scan.
    bool is_retained(const DistinctRead& read) const;
    std::uint64_t measure_distance(const DistinctRead& read) const;

    Epoch epoch;
    UndoPosition end;  // Of `epoch`.
    CellRange window;
    std::vector<PendingScan> pending_scans;
  };
  struct Fork {
    Version version;
    KeyMultisetFork multiset;
  };

  // After kCounted for a query, `current_` has the read's epoch and window, or else the fork has.
  Outcome move_to_read(const Request& request, WorkBudget& budget);
  // Returns true if the read must use the fork, which it may then have replaced.
  bool select_fork(const DistinctRead& read, const RowChangeLog& log);
  // In all functions, `version` is `current_` or that of `fork_`.
  Outcome move_version(Version& version, const Request& request, WorkBudget& budget);
  bool is_fork(const Version& version) const { return fork_ && &version == &fork_->version; }
  std::uint64_t count_distinct_keys(const Request& request);
  void clear_multiset();
  void abandon_window();
  void begin_build(const DistinctRead& read);
  static void begin_shift(Version& version, const DistinctRead& read);
  // Returns true if none is left.
  bool run_pending_scans(Version& version, const DistinctRead& read, WorkBudget& budget);
  // Moves by some epochs toward that of the read. kCounted means that it has made progress.
  Outcome replay_changes(Version& version, const DistinctRead& read, WorkBudget& budget);
  // Updates the count of each of `keys`, and empties that.
  void commit_keys(const Version& version, DistinctKeys& keys, std::int32_t difference,
                   WorkBudget& budget);
  void update_byte_count();
  // Frees the fork, and then abandons the window, if it has grown beyond `max_byte_count`. Throws
  // if the process lacks the memory.
  void check_growth(std::size_t initial_byte_count, std::size_t max_byte_count);

  const WindowShape shape_;
  const Epoch first_epoch_;
  std::atomic<Phase> phase_ = Phase::kRecording;
  std::atomic<bool> is_oversized_ = false;
  std::atomic<std::size_t> byte_count_ = 0;

  std::mutex mutex_;
  bool is_moving_ = false;  // Stays set after an exception, which may leave any state behind.
  KeyMultiset multiset_;
  WarmingSchedule warming_schedule_;
  std::set<std::uint16_t> dependencies_;  // See EdgeCondition::dependencies.
  std::optional<Version> current_;
  std::optional<Fork> fork_;
  DistinctKeys keys_;
  DistinctKeys removed_keys_;
};

}  // namespace epochgraph::graph_internal
