// The rows that wait for one operator, and that operator's progress with the active one.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "graph/snapshot.h"
#include "query/execution/row_buffer.h"
#include "query/subrequest/wire_format.h"

namespace epochgraph {

// The slot of the node at whose owner an operator runs, or kNoSlot.
Slot get_source_slot(const OperatorAction& action);

class OperatorQueue {
 public:
  // Rows are prefetched in groups of at most this many.
  static constexpr std::size_t kPrefetchCount = 16;

  struct Progress {
    PartitionId partition;
    OperatorCursor cursor;
    Value unwound_list;
  };

  explicit OperatorQueue(ExecutionContext& context)
      : rows_(context), active_row_(context), suspended_rows_(context) {}

  // `stage` stays valid until clear().
  void start(const Stage& stage, std::uint32_t operator_index);
  void clear();

  std::uint32_t get_operator_index() const { return operator_index_; }
  const Operator& get_operator() const { return *operator_; }
  Progress& get_progress() { return progress_; }
  bool has_rows() const { return rows_.get_row_count() > 0 || has_active_row(); }

  // `cursor` may be null.
  void append_row(const Frame& frame, PartitionId partition, const OperatorCursor* cursor) {
    rows_.append_row(
        frame, slots_,
        cursor == nullptr ? Value::make_int(partition.value) : encode_position(partition, *cursor));
  }
  // The row waits outside the queue until resume_rows.
  void suspend_row(const Frame& frame);
  // Returns true if any row was suspended. The queue must then have no other rows.
  bool resume_rows();

  // Of the row that load_next_row would load.
  PartitionId get_next_partition() const;
  // Loads the active row into `frame`, or else removes the next row and starts its progress.
  void load_next_row(Frame& frame) {
    has_active_row() ? load_active_row(frame) : dequeue_row(frame);
  }
  // Keeps the row that load_next_row has loaded, until finish_active_row.
  void save_active_row(const Frame& frame);
  void load_active_row(Frame& frame) const { active_row_.load_row(0, slots_, frame); }
  void finish_active_row() {
    if (has_active_row()) active_row_.remove_last_row();
  }

  // True if the next row reads a node that has not been prefetched.
  bool needs_prefetch() const {
    return prefetched_count_ == 0 && !has_active_row() && source_ != kNoSlot;
  }
  bool has_prefetched_row() const { return prefetched_count_ > 0 && !has_active_row(); }
  bool has_full_prefetch_group() const { return rows_.get_row_count() >= kPrefetchCount; }
  void append_prefetch_keys(LocalPartitions& partitions, const Frame& frame,
                            std::vector<PrefetchKey>& keys);

 private:
  bool has_active_row() const { return active_row_.get_row_count() > 0; }
  static Value encode_position(PartitionId partition, const OperatorCursor& cursor);
  void dequeue_row(Frame& frame);
  // Loads and removes the oldest row, and returns its position.
  Value take_first_row(Frame& frame);

  const Operator* operator_ = nullptr;
  std::uint32_t operator_index_ = 0;
  Slot source_ = kNoSlot;
  std::span<const Slot> slots_;
  std::size_t dequeued_count_ = 0;  // Without a source, the rows leave in their order of arrival.
  std::size_t prefetched_count_ = 0;
  // Of the prefetched rows, by the number of those that follow.
  std::array<graph_internal::MemoryRange, kPrefetchCount> postponed_edges_;
  Progress progress_;
  // A row is its live values, then its partition as an integer, or its encoded partition and
  // cursor.
  RowBuffer rows_;
  RowBuffer active_row_;      // Only the live values.
  RowBuffer suspended_rows_;  // In the format of `rows_`.
};

}  // namespace epochgraph
