// The committed epochs that the log still holds: the state after the last one, a small record for
// each, and copies of the state at the points to which the log can be trimmed.
// Invariant: the first record is the log's base. It may be after the horizon.
//
// There is one record for each log index. That of a close record (epoch_entry.h) repeats the
// position, the times, the catalog and the end offset of its epoch, and has no changes.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "sequencer/log/replicated_state.h"

namespace epochgraph {

// A stream's state after an epoch that advances it.
struct StreamEnd {
  std::optional<std::uint64_t> sum;
  std::optional<EventHash> hash;  // Of the last event.
  bool is_restored = false;
};

struct EpochRecord {
  EpochPosition position;
  TimestampMs timestamp = 0;
  CatalogPtr catalog;
  bool has_records = false;
  std::vector<StreamPosition> positions;
  std::vector<MetadataUpdate> metadata;
  // Local to this member: the cumulative size of entries, and when it learned of the commit.
  std::uint64_t end_offset = 0;
  MonotonicTime commit_time;
  std::vector<StreamEnd> stream_ends;  // For each of `positions`, while the log has the entry.
  Surcharge surcharge;
  bool is_close_record = false;
};

struct TrimPoint {
  raft::LogIndex index = 0;
  std::shared_ptr<const ReplicatedState> state;
};

// The state at one epoch, as an earlier state and the changes since. It may be read on any thread.
struct StateAtEpoch {
  std::shared_ptr<const ReplicatedState> base;
  EpochSummary changes;  // In log order, with the catalog.

  // All positions and metadata, and the catalog. Takes time in proportion to all streams.
  EpochSummary summarize_state() const;
};

class EpochHistory {
 public:
  // Trim points are about `trim_interval_ms` apart in epoch time.
  // A trim point follows each interval of epoch time, and each of log bytes.
  EpochHistory(TimestampMs trim_interval_ms, std::uint64_t trim_interval_bytes)
      : trim_interval_ms_(trim_interval_ms), trim_interval_bytes_(trim_interval_bytes) {}

  void reset_to(raft::LogIndex index, ReplicatedState state, MonotonicTime now);
  // Applies the entry after get_last_index(). Fails if `payload` is malformed.
  Status apply_entry(std::string_view payload, MonotonicTime now);

  const ReplicatedState& get_state() const { return state_; }
  const RequestIdIndex& get_request_index() const { return request_index_; }
  const Catalog& get_catalog() const { return *state_.catalog; }
  Epoch get_first_epoch() const { return records_.front().position.epoch; }
  Epoch get_last_epoch() const { return state_.position.epoch; }
  raft::LogIndex get_first_index() const { return base_.index; }
  raft::LogIndex get_last_index() const { return base_.index + records_.size() - 1; }
  const EpochRecord& get_record(raft::LogIndex index) const;
  const EpochRecord& get_last_record() const { return records_.back(); }
  // The cumulative size of all entries. A close record counts toward the next epoch's end_offset.
  std::uint64_t get_end_offset() const { return end_offset_; }
  // The record of the epoch itself, if `index` is that of a close record.
  const EpochRecord& get_epoch_record(raft::LogIndex index) const;
  // Both return the last record at or before the argument, or the first record if there is none.
  // The record after it is thus that of an epoch.
  raft::LogIndex find_index(Epoch epoch) const;
  raft::LogIndex find_index_at_time(TimestampMs timestamp) const;
  bool contains_position(const EpochPosition& position) const {
    return get_record(find_index(position.epoch)).position == position;
  }
  // An epoch at or before `timestamp`, or 0. It is the last such epoch unless that was trimmed.
  Epoch find_epoch_at_time(TimestampMs timestamp) const;

  // As their counterparts above, but these include the trimmed epochs from the horizon on, as far
  // as this process has seen or restored them.
  Epoch get_first_retained_epoch() const;
  const EpochRecord& get_retained_record(raft::LogIndex index) const;
  raft::LogIndex find_retained_index(Epoch epoch) const;

  // What the retained epoch at `index`, which is after the first, changes.
  EpochSummary summarize_epoch(raft::LogIndex index) const;
  StateAtEpoch capture_state(raft::LogIndex index) const;

  // The last trim point after the first record and at or before `max_index`.
  std::optional<TrimPoint> find_trim_point(raft::LogIndex max_index) const;
  // Frees the streams' hashes, so that a snapshot can be decoded. Until reset_to, the state must
  // not be read for its streams.
  void release_streams();
  void trim_to(const TrimPoint& point);
  // A StoredHistoryFile of the records from the first one through `point`, unless it is too large.
  std::optional<std::string> encode_trimmed_epochs(const TrimPoint& point) const;
  // Prepends such a file, which must end at the first retained epoch, and subtracts its records'
  // memory from `remaining_bytes`. Requires that no entry was applied since reset_to.
  Status restore_trimmed_epochs(std::string_view bytes, std::uint64_t& remaining_bytes);

 private:
  // The epochs that precede records_, for gateways that start while those are still readable.
  struct TrimmedPrefix {
    // With the two maps of later changes, this is the state at the first of `records`.
    std::shared_ptr<const ReplicatedState> state;
    std::map<std::string, std::uint64_t> positions;
    std::map<std::string, std::optional<std::string>> metadata;
    std::deque<EpochRecord> records;
  };

  void add_trim_point();
  void discard_expired_prefix();
  raft::LogIndex get_first_retained_index() const { return base_.index - prefix_.records.size(); }

  const TimestampMs trim_interval_ms_;
  const std::uint64_t trim_interval_bytes_;
  ReplicatedState state_;
  RequestIdIndex request_index_;
  TrimPoint base_;
  std::uint64_t end_offset_ = 0;
  std::deque<EpochRecord> records_;
  std::deque<TrimPoint> trim_points_;
  TrimmedPrefix prefix_;
  // Former first records that are above the horizon.
  std::map<TimestampMs, Epoch> trimmed_epochs_;
};

}  // namespace epochgraph
